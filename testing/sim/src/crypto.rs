//! Signatures that cost nanoseconds. Anyone could forge them, but no liar tries anything that real ones would stop.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use foldhash::quality::FixedState;
use tidewater_chain::{
    Aggregate, Approval, BlockId, Chain, Payment, Proposal, Seal, Signature, SignedSlice, SignedVote, Signer,
    SliceHeader, Slot, Transfer, ValidatorId, Verifier, Vote, VoteSignature,
};

/// Where a vote's signature keeps its tag. A real point and its negative agree in these bytes, so a liar's offsets
/// cancel under exclusive or just as they do on the curve.
const TAG: std::ops::Range<usize> = 8..16;

/// No uncompressed point begins with these bits.
const MALFORMED: u8 = 0xa0;

fn tag(signed: impl Hash) -> u64 {
    FixedState::with_seed(0).hash_one(signed)
}

fn vote_signature(tag: u64) -> VoteSignature {
    let mut signature = VoteSignature([0; 96]);
    signature.0[TAG].copy_from_slice(&tag.to_le_bytes());
    signature
}

fn tag_of(signature: &VoteSignature) -> Option<u64> {
    (signature.0[0] & MALFORMED == 0).then_some(u64::from_le_bytes(signature.0[TAG].try_into().ok()?))
}

fn signature(tag: u64) -> Signature {
    let mut signature = Signature([0; 64]);
    signature.0[..8].copy_from_slice(&tag.to_le_bytes());
    signature
}

fn slice_signature(signer: ValidatorId, header: SliceHeader) -> Signature {
    let SliceHeader { slot, index, last, needed, spare, piece_bytes, root } = header;
    signature(tag((signer, slot, index, last, needed, spare, piece_bytes, root)))
}

/// Signs as the payment's sender.
pub(super) fn sign_payment(payment: Payment) -> Transfer {
    let Payment { sender, receiver, amount, reference, expires } = payment;
    Transfer { payment, signature: signature(tag((sender, receiver, amount, reference, expires))) }
}

pub(super) struct StandInSigner(pub(super) ValidatorId);

impl Signer for StandInSigner {
    fn sign_vote(&self, vote: Vote) -> SignedVote {
        SignedVote { vote, signature: vote_signature(tag((self.0, vote))) }
    }

    fn attest(&self, _: Slot, digest: &tidewater_chain::Hash) -> VoteSignature {
        vote_signature(tag((self.0, digest)))
    }

    /// Approvals are rare, and are checked with real keys.
    fn approve(&self, chain_id: &tidewater_chain::Hash, proposal: &Proposal) -> Approval {
        Approval::new(chain_id, proposal, &tidewater_chain::testing::validator_keys(self.0))
    }

    fn sign_slice(&self, header: SliceHeader) -> SignedSlice {
        SignedSlice { header, signature: slice_signature(self.0, header) }
    }

    fn seal(&self, block: BlockId) -> Seal {
        Seal { block, signature: signature(tag((self.0, block))) }
    }
}

pub(super) struct StandInVerifier(pub(super) Arc<Chain>);

impl Verifier for StandInVerifier {
    fn chain(&self) -> &Chain {
        &self.0
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        let sum = signatures.iter().try_fold(0, |sum, signature| Some(sum ^ tag_of(signature)?))?;
        (!signatures.is_empty()).then(|| vote_signature(sum))
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        let committee = self.0.committee(vote.slot());
        let expected = committee.ids_of(&votes.signers).fold(0, |sum, signer| sum ^ tag((signer, *vote)));
        committee.knows(&votes.signers) && tag_of(&votes.signature) == Some(expected)
    }

    fn check_attested(&self, slot: Slot, digest: &tidewater_chain::Hash, attested: &Aggregate) -> bool {
        let committee = self.0.committee(slot);
        let expected = committee.ids_of(&attested.signers).fold(0, |sum, signer| sum ^ tag((signer, digest)));
        committee.knows(&attested.signers) && tag_of(&attested.signature) == Some(expected)
    }

    fn check_seal(&self, seal: &Seal) -> bool {
        *seal == StandInSigner(self.0.leader(seal.block.slot)).seal(seal.block)
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        slice.signature == slice_signature(self.0.leader(slice.header.slot), slice.header)
    }

    /// Liars sign for their own accounts with real keys.
    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        let check = |transfer: &Transfer| match transfer.signature.0[32..] == [0; 32] {
            true => *transfer == sign_payment(transfer.payment),
            false => self.0.check_transfers(&[*transfer]) == [true],
        };
        transfers.iter().map(check).collect()
    }

    /// A stand-in's `R` shows by itself whether it is good, and its `S` is zero. So the real sum has only the liars' terms.
    fn passed_signatures(&self, halves: &[Transfer]) -> Vec<Option<Signature>> {
        halves.iter().map(|it| Some(sign_payment(it.payment).signature)).collect()
    }
}
