//! Retired keys can certify any block of their own time. So such a block counts only once hashes tie it to a later committee: a
//! path to the root of history in a change, or else the headers up to that committee's first block.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_chain::{AsOf, Epoch, FinalityProof, Height, ProofError, Verifier};

use crate::ancestry::PAGE;
use crate::{CachingVerifier, Endpoint, Fault, Stretches, Timing, check_proof, within};

impl Stretches {
    /// If a retired committee has certified the whole `proof`, has `node` tie its block. The proof then passes with `verifier`.
    pub async fn tie(
        &self,
        node: &Endpoint,
        verifier: &CachingVerifier,
        proof: &FinalityProof,
    ) -> Result<(), Fault> {
        let (chain, certified) = (verifier.chain(), proof.certified());
        // If it fails in another way, the caller's own check says so.
        if verifier.check_not_retired(certified.slot).is_ok()
            || proof.verify(verifier) != Err(ProofError::Untied)
        {
            return Ok(());
        }
        verifier.on_certified(certified);
        if verifier.check_not_retired(certified.slot).is_ok() {
            return Ok(());
        }
        let (height, heir) = (certified.height, heir(verifier, certified.height).first_height);
        let tied = if let Some(ancestor) = self.ancestry.known(heir, height) {
            ancestor
        } else if let Some(proof) = path_from(node, verifier, height).await {
            proof.header.id(&chain.id())
        } else {
            let ancestor = self.ancestor(node, verifier, height, heir).await.map_err(untied)?;
            verifier.on_final(heir);
            ancestor
        };
        if tied != certified.id(&chain.id()) {
            return Err(ProofError::NotInHistory.into());
        }
        verifier.on_tied(tied);
        Ok(())
    }

    /// A checked proof of the true block at `height`, which a retired committee has certified, that passes offline. It fails if
    /// that would take more than `most` headers.
    pub(crate) async fn tied_proof(
        &self,
        node: &Endpoint,
        verifier: &dyn Verifier,
        height: Height,
        most: Height,
    ) -> Result<FinalityProof, Fault> {
        let verifier = &AsOf::latest(verifier);
        if let Some(proof) = path_from(node, verifier, height).await {
            return Ok(proof);
        }
        let heir = heir(verifier, height).first_height;
        if heir.saturating_sub(height) > most {
            return Err(Fault::Untied);
        }
        let proof = self.proof_through(node, verifier, height, heir).await.map_err(untied)?;
        check_proof(&proof, height, verifier).map(|()| proof)
    }

    /// The unchecked proof of the block at `height` by that of the block at `top`.
    async fn proof_through(
        &self,
        node: &Endpoint,
        verifier: &dyn Verifier,
        height: Height,
        top: Height,
    ) -> Result<FinalityProof, Fault> {
        let (silence, walks) = (Timing::of(verifier.chain()).request, self.walks_at(node));
        let end = self.whole_proof(node, verifier, top).await?;
        check_proof(&end, top, verifier)?;
        let mut frames = within(silence, Self::blocks(node, height, false)).await?;
        let mut headers = Vec::new();
        for at in height..top {
            headers.push(frames.next(silence).await?.ok_or(Fault::Absent)?.proof.header);
            walks.pages.fetch_add((at % PAGE == 0).into(), Relaxed);
        }
        headers.push(end.header);
        headers.extend(end.descendants);
        Ok(FinalityProof { header: headers.remove(0), descendants: headers, finality: end.finality })
    }
}

/// The first epoch after that of the block at `height` whose committee has not retired.
pub(crate) fn heir(verifier: &dyn Verifier, height: Height) -> &Epoch {
    let (chain, present) = (verifier.chain(), verifier.present());
    let mut later = chain.epochs().skip(chain.epoch_at_height(height).number as usize + 1);
    later.find(|epoch| !chain.is_retired_by(epoch, present)).unwrap_or(present)
}

/// The checked proof of the block at `height` by the root of history. A node may lack that and still have the headers.
async fn path_from(node: &Endpoint, verifier: &dyn Verifier, height: Height) -> Option<FinalityProof> {
    verifier.chain().history_root_over(height)?;
    let timing = Timing::of(verifier.chain());
    let proof = within(timing.request / 2, timing.persist(|| node.history(height))).await.ok()?;
    // Offline, for the block may be one that was tied before.
    check_proof(&proof, height, &AsOf::latest(verifier)).is_ok().then_some(proof)
}

/// That a node lacks the later blocks must not pass for its lacking the block that was asked for.
fn untied(fault: Fault) -> Fault {
    if fault.is_absence() { Fault::Untied } else { fault }
}
