//! Turns the proof of a retired committee's block into one that passes offline.

use std::collections::HashMap;

use tidewater_chain::{AsOf, Finality, FinalityProof, Header, Height, ProofError, Receipt, Verifier};

use crate::ties::heir;
use crate::{Client, Endpoint, Error};

/// A receipt that is looked up comes renewed if that takes no more headers than these, which are 2 MB of JSON.
const MOST_HEADERS_UNASKED: Height = 4096;

/// Why a proof was not renewed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RenewError {
    /// It proves nothing, and never will.
    #[error(transparent)]
    Forged(ProofError),
    /// Its committee is about to retire, and nothing can tie its block until the next has made one, at this height.
    #[error("it cannot be renewed until the next committee has begun, at height {0}; try again then")]
    NotYet(Height),
    /// No node gave what it takes. That says nothing of the proof.
    #[error(transparent)]
    Unanswered(#[from] Error),
}

impl Client {
    /// The same receipt with a proof that passes offline, for one that fails with [`ProofError::Untied`]. One that passes already
    /// comes back as it is. Its reader needs the epochs that [`Self::chain`] has afterwards.
    pub async fn renew(&self, receipt: &Receipt) -> Result<Receipt, RenewError> {
        let block = self.renew_proofs(std::slice::from_ref(&receipt.block)).await?.remove(0);
        let renewed = Receipt { block, ..receipt.clone() };
        match renewed.verify(self.lease().await?.verifier()) {
            Ok(()) => Ok(renewed),
            // News of a change has come meanwhile.
            Err(error @ (ProofError::Untied | ProofError::Rival(_))) => {
                Err(self.fail_all(&error.into()).into())
            }
            Err(error) => Err(RenewError::Forged(error)),
        }
    }

    /// Like [`Self::renew`], for the proofs of blocks, slots or many receipts.
    pub async fn renew_proofs(&self, proofs: &[FinalityProof]) -> Result<Vec<FinalityProof>, RenewError> {
        let lease = self.fresh_lease().await?;
        let (mut renewed, mut places) = (Vec::<FinalityProof>::new(), HashMap::new());
        for proof in proofs {
            let block = proof.header.id(&self.chain().id());
            renewed.push(match (proof.verify(&AsOf::latest(lease.verifier())), places.get(&block)) {
                (Ok(_), _) => proof.clone(),
                (Err(ProofError::Untied), Some(&place)) => FinalityProof::clone(&renewed[place]),
                (Err(ProofError::Untied), None) => {
                    places.insert(block, renewed.len());
                    self.tied_proof(&proof.header).await?
                }
                (Err(error @ (ProofError::UnknownEpoch | ProofError::Rival(_))), _) => {
                    return Err(self.fail_all(&error.into()).into());
                }
                (Err(error), _) => return Err(RenewError::Forged(error)),
            });
        }
        Ok(renewed)
    }

    async fn tied_proof(&self, header: &Header) -> Result<FinalityProof, RenewError> {
        let (height, verifier) = (header.height, &*self.unleased);
        let question = |node| self.roster.stretches.tied_proof(node, verifier, height, Height::MAX);
        let heir = heir(&AsOf::latest(verifier), height).first_height;
        match self.roster.ask(&self.timing, question).await {
            Ok(proof) if proof.header == *header => Ok(proof),
            Ok(_) => Err(RenewError::Forged(ProofError::NotInHistory)),
            Err(_)
                if self.epochs.least_height() < heir && self.chain().history_root_over(height).is_none() =>
            {
                Err(RenewError::NotYet(heir))
            }
            Err(faults) => Err(Error::Unanswered(faults).into()),
        }
    }

    /// Spares the caller a renewal of a checked `receipt`, if `node` can make a short one. It is as true without.
    pub(crate) async fn renew_if_short(&self, node: &Endpoint, receipt: Receipt) -> Receipt {
        let (verifier, height) = (&*self.unleased, receipt.block.header.height);
        let is_path = matches!(receipt.block.finality, Finality::History(_));
        if is_path || verifier.check_not_retired(receipt.block.certified().slot).is_ok() {
            return receipt;
        }
        let renewal = self.roster.stretches.tied_proof(node, verifier, height, MOST_HEADERS_UNASKED);
        match crate::within(self.timing.request / 4, renewal).await {
            Ok(block) if block.header == receipt.block.header => Receipt { block, ..receipt },
            _ => receipt,
        }
    }
}
