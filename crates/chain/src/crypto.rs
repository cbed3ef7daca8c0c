//! Signing and checking, behind two traits so that a simulator can afford millions of slots.

use std::sync::Arc;

use blst::{BLST_ERROR, MultiPoint};
use borsh::BorshSerialize;
use tidewater_ed25519::Signed;
use zerocopy::IntoBytes;

use crate::keys::{VOTE_SUITE, parse_point};
use crate::{
    Aggregate, Approval, BlockId, Chain, Committee, Domain, Epoch, Hash, Payment, ProofError, Proposal, Seal,
    Signature, SignedSlice, SignedVote, SliceHeader, Slot, Transfer, ValidatorId, ValidatorKeys, Vote,
    VoteSignature,
};

/// A value whose signatures have been checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// Vouches for `value`: it was just checked, was built from checked parts, or comes from our own log.
    pub fn assume(value: T) -> Self {
        Self(value)
    }

    /// Gives up the mark.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Checks signatures for one chain. [`Chain`] is the real thing.
pub trait Verifier: Send + Sync {
    /// The chain whose keys are used.
    fn chain(&self) -> &Chain;

    /// The epoch by which it is judged who has retired.
    fn present(&self) -> &Epoch {
        self.chain().begun()
    }

    /// Whether hashes are known to tie `block` to the present, so that it does not matter who has certified it.
    fn has_tied(&self, _block: &BlockId) -> bool {
        false
    }

    /// The rule that every block must pass, if all that speaks for it are signatures made for `slot`.
    fn check_not_retired(&self, slot: Slot) -> Result<(), ProofError> {
        let chain = self.chain();
        if chain.is_retired_by(chain.epoch_at(slot), self.present()) {
            Err(ProofError::Untied)
        } else {
            Ok(())
        }
    }

    /// The same for a snapshot. No honest validator attests to a false one, so there are no honest signatures to complete.
    fn check_not_overturned(&self, slot: Slot) -> Result<(), ProofError> {
        let is_overturned = self.chain().is_overturned_by(self.chain().epoch_at(slot), self.present());
        (!is_overturned).then_some(()).ok_or(ProofError::Untied)
    }

    /// The sum of `signatures`, or `None` if there are none or one is malformed.
    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature>;

    /// Whether `votes` is the sum of its signers' signatures over `vote`.
    ///
    /// A yes says nothing of any subset, for two bad signatures can cancel. A no blames nobody until it is said of
    /// a single signer, for good keys can sum to the identity, which is refused.
    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool;

    /// Whether `attested` is the sum of its signers' attestations of `digest`, in the epoch of `slot`. What is said of
    /// [`Self::check_votes`] holds.
    fn check_attested(&self, slot: Slot, digest: &Hash, attested: &Aggregate) -> bool {
        let committee = self.chain().committee(slot);
        committee.has_signed(&Domain::Attestation.message(&committee.id(), digest), attested)
    }

    /// Validators whose attestations of `digest` are bad. As [`Self::find_bad_votes`], it may miss some.
    fn find_bad_attestations(
        &self,
        slot: Slot,
        digest: &Hash,
        signatures: &[(ValidatorId, VoteSignature)],
    ) -> Vec<ValidatorId> {
        let is_bad = |&&(signer, signature): &&_| {
            let signers = self.chain().committee(slot).signers([signer]);
            !self.check_attested(slot, digest, &Aggregate { signers, signature })
        };
        signatures.iter().filter(is_bad).map(|&(signer, _)| signer).collect()
    }

    /// Whether the slot's leader signed `slice`.
    fn check_slice(&self, slice: &SignedSlice) -> bool;

    /// Whether the slot's leader signed `seal`.
    fn check_seal(&self, seal: &Seal) -> bool {
        self.chain().has_leader_signed(seal.block.slot, Domain::Seal, &seal.block, &seal.signature)
    }

    /// For each transfer, whether its sender signed it.
    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool>;

    /// Whether every transfer's sender signed it.
    fn check_all_transfers(&self, transfers: &[Transfer]) -> bool {
        !self.check_transfers(transfers).contains(&false)
    }

    /// Whether these are one run of [halves](crate::halves), each of which its sender signed.
    fn check_run(&self, run: &[Transfer]) -> bool {
        self.chain().check_run_knowing(run, &self.passed_signatures(run))
    }

    /// For the first of these `halves`, the whole signature if that is known to be good. It saves work, and changes no verdict.
    fn passed_signatures(&self, _halves: &[Transfer]) -> Vec<Option<Signature>> {
        Vec::new()
    }

    /// Whether `voter` signed `signed`.
    fn check_vote(&self, voter: ValidatorId, signed: &SignedVote) -> bool {
        let signers = self.chain().committee(signed.vote.slot()).signers([voter]);
        let votes = Aggregate { signers, signature: signed.signature };
        self.check_votes(&signed.vote, &votes)
    }

    /// Up to `limit` voters whose signatures over `vote` are bad. It may miss some, such as two that cancel, so the
    /// rest are not thereby good.
    fn find_bad_votes(
        &self,
        vote: &Vote,
        signatures: &[(ValidatorId, VoteSignature)],
        limit: usize,
    ) -> Vec<ValidatorId> {
        let is_bad =
            |&&(voter, signature): &&_| !self.check_vote(voter, &SignedVote { vote: *vote, signature });
        signatures.iter().filter(is_bad).map(|&(voter, _)| voter).take(limit).collect()
    }
}

/// Signs as one validator of one chain. [`KeySigner`] is the real thing.
pub trait Signer: Send + Sync {
    /// Signs a vote.
    fn sign_vote(&self, vote: Vote) -> SignedVote;

    /// Says, with the vote key and in the epoch of `slot`, that what hashes to `digest` is so. The digest's own [`Domain`] tells
    /// what that is.
    fn attest(&self, slot: Slot, digest: &Hash) -> VoteSignature;

    /// Signs a slice.
    fn sign_slice(&self, header: SliceHeader) -> SignedSlice;

    /// Signs a block's id.
    fn seal(&self, block: BlockId) -> Seal;

    /// Approves a proposal, which its operator must have asked for.
    fn approve(&self, chain_id: &Hash, proposal: &Proposal) -> Approval;
}

impl Committee {
    /// Whether `sum` is that of its signers' signatures over `message`.
    pub(crate) fn has_signed(&self, message: &[u8], sum: &Aggregate) -> bool {
        if !self.knows(&sum.signers) {
            return false;
        }
        let (Some(key), Some(signature)) = (self.key_of(&sum.signers), parse_point(&sum.signature)) else {
            return false;
        };
        signature.fast_aggregate_verify_pre_aggregated(true, message, VOTE_SUITE, &key)
            == BLST_ERROR::BLST_SUCCESS
    }
}

impl Chain {
    fn has_leader_signed(
        &self,
        slot: Slot,
        domain: Domain,
        value: &impl BorshSerialize,
        signature: &Signature,
    ) -> bool {
        let Some(entry) = self.committee(slot).entry(self.leader(slot)) else { return false };
        tidewater_ed25519::verify(&Signed {
            key: &entry.slice_key.0,
            message: &domain.message(&self.id(), value),
            signature: &signature.0,
        })
    }
}

impl Verifier for Chain {
    fn chain(&self) -> &Chain {
        self
    }

    fn present(&self) -> &Epoch {
        self.taken_as_begun()
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        let points: Vec<_> = signatures.iter().map(parse_point).collect::<Option<_>>()?;
        // The subgroup check is made once, on the sum, when it is verified.
        (!points.is_empty()).then(|| VoteSignature(points.add().to_signature().serialize()))
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        let committee = self.committee(vote.slot());
        committee.has_signed(&Domain::Vote.message(&committee.id(), vote), votes)
    }

    fn find_bad_votes(
        &self,
        vote: &Vote,
        signatures: &[(ValidatorId, VoteSignature)],
        limit: usize,
    ) -> Vec<ValidatorId> {
        let committee = self.committee(vote.slot());
        crate::bad_votes::find(committee, &Domain::Vote.message(&committee.id(), vote), signatures, limit)
    }

    fn find_bad_attestations(
        &self,
        slot: Slot,
        digest: &Hash,
        signatures: &[(ValidatorId, VoteSignature)],
    ) -> Vec<ValidatorId> {
        let committee = self.committee(slot);
        let message = Domain::Attestation.message(&committee.id(), digest);
        crate::bad_votes::find(committee, &message, signatures, signatures.len())
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        self.has_leader_signed(slice.header.slot, Domain::Slice, &slice.header, &slice.signature)
    }

    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        with_signed(&self.id(), transfers, tidewater_ed25519::verify_each)
    }

    fn check_all_transfers(&self, transfers: &[Transfer]) -> bool {
        with_signed(&self.id(), transfers, tidewater_ed25519::verify_all)
    }
}

pub(crate) fn with_signed<T>(
    chain_id: &Hash,
    transfers: &[Transfer],
    verify: impl FnOnce(&[Signed]) -> T,
) -> T {
    let prefix = Domain::Transfer.message(chain_id, &());
    let length = prefix.len() + size_of::<Payment>();
    let mut messages = Vec::with_capacity(transfers.len() * length);
    for transfer in transfers {
        messages.extend_from_slice(&prefix);
        messages.extend_from_slice(transfer.payment.as_bytes());
    }
    let signed = transfers.iter().zip(messages.chunks(length)).map(|(transfer, message)| Signed {
        key: &transfer.payment.sender.0,
        message,
        signature: &transfer.signature.0,
    });
    verify(&signed.collect::<Vec<_>>())
}

/// Signs with a validator's secret keys.
pub struct KeySigner {
    chain: Arc<Chain>,
    keys: ValidatorKeys,
}

impl KeySigner {
    /// A signer whose signatures count only on `chain`, which must know an epoch before anything is signed in it.
    pub fn new(chain: Arc<Chain>, keys: ValidatorKeys) -> Self {
        Self { chain, keys }
    }
}

impl Signer for KeySigner {
    fn sign_vote(&self, vote: Vote) -> SignedVote {
        let message = Domain::Vote.message(&self.chain.committee(vote.slot()).id(), &vote);
        SignedVote { vote, signature: self.keys.sign_with_vote_key(&message) }
    }

    fn attest(&self, slot: Slot, digest: &Hash) -> VoteSignature {
        self.keys.sign_with_vote_key(&Domain::Attestation.message(&self.chain.committee(slot).id(), digest))
    }

    fn approve(&self, chain_id: &Hash, proposal: &Proposal) -> Approval {
        Approval::new(chain_id, proposal, &self.keys)
    }

    fn sign_slice(&self, header: SliceHeader) -> SignedSlice {
        let signature = self.keys.slice.sign(&Domain::Slice.message(&self.chain.id(), &header));
        SignedSlice { header, signature: Signature(signature) }
    }

    fn seal(&self, block: BlockId) -> Seal {
        Seal {
            block,
            signature: Signature(self.keys.slice.sign(&Domain::Seal.message(&self.chain.id(), &block))),
        }
    }
}
