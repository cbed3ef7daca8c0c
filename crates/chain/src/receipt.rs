//! Proofs that anyone can check offline against the genesis file.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Chain, Finality, Hash, Header, Slot, Transfer, Verifier, merkle};

/// Why a proof proves nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The certificates are of the wrong kind, or about different slots.
    #[error("the certificates are not of a kind that proves this")]
    WrongCertificate,
    /// The set of signers is empty, padded, or reaches beyond the committee.
    #[error("the certificate's signers are not a set of this chain's validators")]
    UnknownSigner,
    /// The signers hold less stake than the certificate needs.
    #[error("the certificate's signers hold too little stake")]
    TooLittleStake,
    /// A signature is wrong.
    #[error("a signature is wrong: the proof is forged or damaged, or the genesis is another chain's")]
    BadSignature,
    /// The headers are not a chain that ends at the certified block.
    #[error("the headers do not lead to the certified block: the proof is forged, or from another chain")]
    BrokenChain,
    /// The Merkle path does not lead to the header's root.
    #[error("the transfer is not at that place in that block")]
    NotIncluded,
    /// The page is not of that snapshot or register, or does not speak for that address or transfer.
    #[error("the page is not the one that would list the account or the transfer")]
    WrongPage,
    /// The block neither fills nor passes over the slot.
    #[error("the proof is about another slot")]
    WrongSlot,
    /// A correct validator could have signed both messages.
    #[error("the two messages do not conflict")]
    NoConflict,
    /// The signatures are for an epoch that is not known, and are not the latest committee's. Fetch the epochs, and try again.
    #[error("the proof is of a later epoch than is known here; fetch the chain's epochs, and try again")]
    UnknownEpoch,
    /// A header is a suffix block's, or its height or its transfer is not of its slot's epoch.
    #[error("a header is of no block that the chain can have: the proof is forged")]
    WrongEpoch,
    /// The signatures are good, but their committee has retired, and no hashes tie the block to a later one.
    #[error(
        "the block is signed by a committee that has since retired, and nothing ties it to a later one, so it may be forged; \
         renew the proof at a node"
    )]
    Untied,
    /// The path does not lead to the root of history in the change that it names.
    #[error("the block is not in the chain's history: the proof is forged or damaged")]
    NotInHistory,
    /// The reader has been shown two proven changes to this epoch, and believes no signature since.
    #[error("{}", crate::EpochError::Rival(*.0))]
    Rival(crate::EpochNumber),
}

/// Proves a block final.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct FinalityProof {
    /// The block.
    pub header: Header,
    /// Where finality came through a descendant, the headers from the block's child up to that descendant.
    pub descendants: Vec<Header>,
    /// The certificates of the last descendant, or of the block if there is none.
    pub finality: Finality,
}

impl FinalityProof {
    /// Checks the proof, and returns the id of the block in `header`. A retired committee's certificates do not pass.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<BlockId, ProofError> {
        let (chain, certified) = (verifier.chain(), self.certified());
        if let Finality::History(path) = &self.finality {
            // The places of the headers may depend on the epoch that it names.
            path.verify(chain, certified.height)?;
            return self.check_headers(chain);
        }
        let block = self.verify_signed(verifier)?;
        match verifier.check_not_retired(certified.slot) {
            Err(_) if verifier.has_tied(&certified.id(&chain.id())) => Ok(block),
            verdict => verdict.map(|()| block),
        }
    }

    /// Checks only that a committee's keys have certified the block, which retired keys can do too. That is enough where
    /// something else ties the block to the present.
    pub fn verify_signed(&self, verifier: &dyn Verifier) -> Result<BlockId, ProofError> {
        let block = self.check_headers(verifier.chain())?;
        self.finality.verify(verifier).map(|_| block)
    }

    /// The header that `finality` is about.
    pub fn certified(&self) -> &Header {
        self.descendants.last().unwrap_or(&self.header)
    }

    fn check_headers(&self, chain: &Chain) -> Result<BlockId, ProofError> {
        let chain_id = chain.id();
        let block = self.header.id(&chain_id);
        let certified = self.finality.block().ok_or(ProofError::WrongCertificate)?;
        let reached = self
            .descendants
            .iter()
            .try_fold(&self.header, |parent, header| header.is_child_of(parent, &chain_id).then_some(header));
        if reached.map(|last| last.id(&chain_id)) != Some(certified) {
            return Err(ProofError::BrokenChain);
        }
        std::iter::once(&self.header).chain(&self.descendants).try_for_each(|it| chain.check_place(it))?;
        Ok(block)
    }

    /// Checks the proof, and returns what it says of `slot`.
    ///
    /// Only a final block's parent link skips a slot for good. A skip certificate does not: the slot may also hold
    /// a notar-fallback certificate, and its block may yet become final as an ancestor.
    pub fn verify_slot(&self, slot: Slot, verifier: &dyn Verifier) -> Result<SlotOutcome, ProofError> {
        let block = self.verify(verifier)?;
        if slot == block.slot {
            Ok(SlotOutcome::Final(block))
        } else if self.header.parent.slot < slot && slot < block.slot {
            Ok(SlotOutcome::Skipped)
        } else {
            Err(ProofError::WrongSlot)
        }
    }
}

/// A [`FinalityProof`] that shares its headers with those of the block's ancestors. One certificate can settle thousands of
/// blocks, each of whose proofs lists all the later ones, and few of those are ever needed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SharedProof {
    ancestor: Arc<FinalityProof>,
    /// How many blocks ours comes after that one's.
    depth: usize,
}

impl SharedProof {
    /// The certificates of the last descendant, or of the block if there is none.
    pub fn finality(&self) -> &Finality {
        &self.ancestor.finality
    }

    /// Whether those are the block's own.
    pub fn is_direct(&self) -> bool {
        self.depth == self.ancestor.descendants.len()
    }

    /// The proof of `child`, if that is the first descendant.
    pub fn of_child(&self, child: &Header) -> Option<Self> {
        let is_next = self.ancestor.descendants.get(self.depth) == Some(child);
        is_next.then(|| Self { ancestor: self.ancestor.clone(), depth: self.depth + 1 })
    }

    /// The proof by itself.
    pub fn whole(&self) -> Arc<FinalityProof> {
        let Some(last) = self.depth.checked_sub(1) else { return self.ancestor.clone() };
        let headers = &self.ancestor.descendants;
        let (header, descendants) = (headers[last], headers[self.depth..].to_vec());
        Arc::new(FinalityProof { header, descendants, finality: self.finality().clone() })
    }
}

impl From<Arc<FinalityProof>> for SharedProof {
    fn from(ancestor: Arc<FinalityProof>) -> Self {
        Self { ancestor, depth: 0 }
    }
}

/// The irrevocable outcome of a slot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SlotOutcome {
    /// This block is final.
    Final(BlockId),
    /// No block of the slot will ever be final.
    Skipped,
}

/// Proves that a transfer has taken effect for good. Blocks hold only transfers that succeed, so to be included is
/// to be paid.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Receipt {
    /// The transfer.
    pub transfer: Transfer,
    /// Its place in the block.
    pub index: u32,
    /// The Merkle path from its leaf to the header's root.
    pub path: Vec<Hash>,
    /// The block, and why it is final.
    pub block: FinalityProof,
}

impl Receipt {
    /// Checks the whole receipt. It is for the caller to see that `transfer` is the payment that it awaits.
    pub fn verify(&self, verifier: &dyn Verifier) -> Result<(), ProofError> {
        verifier.chain().check_inclusion(&self.block.header, &self.transfer, self.index, &self.path)?;
        self.block.verify(verifier).map(drop)
    }

    /// What the sender of a checked receipt paid besides the amount. `None` if `chain` does not know its epoch.
    pub fn fee(&self, chain: &Chain) -> Option<u64> {
        Some(chain.epoch(crate::epoch_of(self.block.header.slot))?.money.fee_on(&self.transfer.payment))
    }
}

impl Chain {
    /// [`Header::check_inclusion`] and [`Self::check_could_hold`].
    pub fn check_inclusion(
        &self,
        header: &Header,
        transfer: &Transfer,
        index: u32,
        path: &[Hash],
    ) -> Result<(), ProofError> {
        header.check_inclusion(transfer, index, path)?;
        self.check_could_hold(header, transfer)
    }

    /// Refuses a transfer that only a later epoch could hold. Otherwise the keys of a retired committee could put a payment of
    /// today into a block of their own time.
    pub fn check_could_hold(&self, header: &Header, transfer: &Transfer) -> Result<(), ProofError> {
        let lowest = self.first_height_for(transfer.payment.last_height());
        let is_inside = self.epoch_after(header.slot).is_none_or(|next| lowest < next.first_height);
        is_inside.then_some(()).ok_or(ProofError::WrongEpoch)
    }
}

impl Header {
    /// Checks that `path` proves `transfer` to be at `index` in this block.
    pub fn check_inclusion(&self, transfer: &Transfer, index: u32, path: &[Hash]) -> Result<(), ProofError> {
        let root = merkle::climb(transfer.leaf(), index as usize, self.transfers as usize, path);
        (root == Some(self.root)).then_some(()).ok_or(ProofError::NotIncluded)
    }
}
