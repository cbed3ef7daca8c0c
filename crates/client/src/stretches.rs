//! After a stretch without finality, each block's only proof lists all the rest of the stretch, which may be more than any
//! answer holds. So blocks are asked for with a gap in such a proof, and its headers are fetched once, in pages.

use std::collections::HashMap;
use std::iter::once;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::{Code, FinalBlock};
use tidewater_chain::{AsOf, FinalityProof, Header, Height, ProofError, Verifier};
use tokio::time::{sleep, timeout};

use crate::ancestry::Ancestry;
use crate::backoff::RETRY_PAUSE;
use crate::location::Location;
use crate::{Endpoint, Fault, Frames, Timing, check_proof, within};

/// So many descendants come with a block.
const FEW: u32 = 16;
/// So many come in a page, which is 0.6 MB.
const PAGE: u32 = 4096;

#[derive(Debug, Default)]
struct Stretch {
    /// Final headers, each followed by its parent.
    headers: Vec<Header>,
    /// Later walks may extend it down to here, which is twice as far as the first one went.
    floor: Height,
}

#[derive(Debug, Default)]
pub(crate) struct Walks {
    /// One page of ancestors is asked for at a time.
    pub(crate) descent: tokio::sync::Mutex<()>,
    kept: tokio::sync::Mutex<Stretch>,
    /// How many pages of true headers have come.
    pub(crate) pages: AtomicU64,
}

/// Fetches blocks with their whole proofs, however long those are. The caller must still check them.
///
/// It keeps the last stretch of each validator apart, so that a liar neither holds up nor spoils another's.
#[derive(Debug, Default)]
pub struct Stretches {
    walks: Mutex<HashMap<Arc<Location>, Arc<Walks>>>,
    pub(crate) ancestry: Ancestry,
}

impl Stretches {
    /// Gives `work` another `limit` for as long as pages come from `validator`, since no one limit is enough for every stretch.
    ///
    /// A liar can prove any old block through the whole chain. So `work` must end once another has given the same proof, and
    /// must keep asking the others for it.
    pub async fn within<T>(
        &self,
        validator: &Endpoint,
        limit: Duration,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let (mut work, walks) = (pin!(work), self.walks_at(validator));
        loop {
            let before = walks.pages.load(Relaxed);
            match timeout(limit, &mut work).await {
                Ok(answer) => return answer,
                Err(_) if walks.pages.load(Relaxed) == before => return Err(Fault::TimedOut),
                Err(_) => {}
            }
        }
    }

    /// A final block, with or without its transfers.
    pub async fn block(
        &self,
        validator: &Endpoint,
        verifier: &dyn Verifier,
        height: Height,
        transfers: bool,
    ) -> Result<FinalBlock, Fault> {
        let block = Self::abridged(validator, height, transfers).await?;
        Ok(FinalBlock { proof: self.fill(validator, verifier, height, block.proof).await?, ..block })
    }

    /// The unchecked proof of the block at `height`.
    pub(crate) async fn whole_proof(
        &self,
        validator: &Endpoint,
        verifier: &dyn Verifier,
        height: Height,
    ) -> Result<FinalityProof, Fault> {
        let block = within(Timing::of(verifier.chain()).request, Self::abridged(validator, height, false));
        self.fill(validator, verifier, height, block.await?.proof).await
    }

    /// Checks by an abridged `proof` that the chain has come to `height`, and gives a final header that is at least so high.
    /// That needs no stretch, which would be as long as a liar likes, for it names the height.
    ///
    /// Nor does it need a tie, for keys retire only once the chain has passed all their heights. But their header may be forged.
    pub fn reached(proof: &FinalityProof, height: Height, verifier: &dyn Verifier) -> Result<Header, Fault> {
        let verifier = &AsOf::genesis(verifier);
        match beyond_gap(proof, height) {
            Some(end) => Ok(end.verify(verifier).map(|_| end.header)?),
            None => check_proof(proof, height, verifier).map(|()| proof.header),
        }
    }

    /// A final block whose proof may have a gap.
    pub async fn abridged(
        validator: &Endpoint,
        height: Height,
        transfers: bool,
    ) -> Result<FinalBlock, Fault> {
        validator.abridged_block(height, transfers, FEW).await
    }

    /// Every final block from height `from` on. Each proof is for [`Self::fill`].
    pub async fn blocks(validator: &Endpoint, from: Height, transfers: bool) -> Result<Frames, Fault> {
        validator.abridged_blocks(from, transfers, FEW).await
    }

    /// Fills the gap, if there is one, in what `validator` sent as the proof of the block at `height`.
    pub async fn fill(
        &self,
        validator: &Endpoint,
        verifier: &dyn Verifier,
        height: Height,
        proof: FinalityProof,
    ) -> Result<FinalityProof, Fault> {
        let Some(mut end) = beyond_gap(&proof, height) else { return Ok(proof) };
        if height == 0 {
            // No honest node gives that proof, so none would end the walk.
            return Err(Fault::Wrong("the proof is of the genesis"));
        }
        // The whole proof gets its tie afterwards.
        let verifier = &AsOf::genesis(verifier);
        end.verify(verifier)?;
        let last = end.header;

        let walks = self.walks_at(validator);
        let mut kept = walks.kept.lock().await;
        // A walk that is given up is forgotten, and one that passes the floor begins anew. Otherwise a liar could fill our memory
        // with the whole chain, a little at each turn.
        let Stretch { mut headers, floor } = Some(mem::take(&mut *kept))
            .filter(|it| it.headers.first() == Some(&last) && it.floor <= height)
            .unwrap_or(Stretch { headers: vec![last], floor: height.saturating_sub(last.height - height) });
        while let Some(lowest) = headers.last().filter(|lowest| lowest.height > height).copied() {
            let from = height.max(lowest.height.saturating_sub(PAGE.into()));
            let page = page_from(validator, from).await?;
            let wanted = (lowest.height - from) as usize;
            let mut below: Vec<_> =
                once(&page.header).chain(&page.descendants).take(wanted).copied().collect();
            below.reverse();
            if below.len() < wanted {
                // It has nearer certificates for this page than it had for the block.
                check_proof(&page, from, verifier)?;
                (headers, end) = (below, page);
            } else {
                check_ancestors(&lowest, &below, verifier)?;
                headers.extend(below);
            }
            walks.pages.fetch_add(1, Relaxed);
        }
        let descendants = headers[..(headers[0].height - height) as usize].iter().rev().copied().collect();
        *kept = Stretch { headers, floor };
        Ok(FinalityProof { header: proof.header, descendants, finality: end.finality })
    }

    pub(crate) fn walks_at(&self, validator: &Endpoint) -> Arc<Walks> {
        self.walks.lock().entry(validator.location.clone()).or_default().clone()
    }
}

/// To give up at a busy moment would lose all the pages before, and a long enough walk always meets one.
async fn page_from(validator: &Endpoint, from: Height) -> Result<FinalityProof, Fault> {
    loop {
        match validator.abridged_block(from, false, PAGE).await {
            Err(fault) if fault.code() == Some(Code::Busy) => sleep(RETRY_PAUSE).await,
            page => return Ok(page?.proof),
        }
    }
}

/// Whether `proof` leaves descendants out.
pub(crate) fn has_gap(proof: &FinalityProof) -> bool {
    beyond_gap(proof, proof.header.height).is_some()
}

/// If the proof of the block at `height` has a gap, the unchecked proof of its last descendant, which is higher.
fn beyond_gap(proof: &FinalityProof, height: Height) -> Option<FinalityProof> {
    let reached = height.saturating_add(proof.descendants.len() as Height);
    let header = *proof.descendants.last().filter(|last| last.height > reached)?;
    Some(FinalityProof { header, descendants: Vec::new(), finality: proof.finality.clone() })
}

/// Checks that `ancestors` are the parent of `child`, and its parent, and so on.
fn check_ancestors(child: &Header, ancestors: &[Header], verifier: &dyn Verifier) -> Result<(), ProofError> {
    let mut links = once(child).chain(ancestors).zip(ancestors);
    let are_linked = links.all(|(child, parent)| child.is_child_of(parent, &verifier.chain().id()));
    are_linked.then_some(()).ok_or(ProofError::BrokenChain)
}
