//! Signatures that cost a hash. Like real ones they add up, and the liar can make only its own.

use std::sync::LazyLock;

use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Aggregate, Approval, BlockId, Chain, Hash, Proposal, Seal, Signature, SignedSlice, SignedVote, Signer,
    SliceHeader, Slot, Transfer, ValidatorId, Verifier, Vote, VoteSignature, Window,
};

/// The validator that the script plays. It has just under a fifth of the stake.
pub(crate) const LIAR: ValidatorId = 3;

/// A chain on which the liar leads the second window, and neither the first nor the third.
pub(crate) static TEST: LazyLock<TestChain> = LazyLock::new(|| {
    let mut chains = (0..).map(|extra| TestChain::new(&[2700 + extra, 2700, 2700, 1900]));
    let suits = |test: &TestChain| {
        [1, 2, 3].map(|window| test.chain.leader(Window(window).first()) == LIAR) == [false, true, false]
    };
    chains.find(suits).expect("one chain in eight suits")
});

fn mark(signer: ValidatorId, message: &impl borsh::BorshSerialize) -> u128 {
    let hash = Hash::of(&[&borsh::to_vec(&(signer, message)).expect("writing to memory cannot fail")]);
    read(&hash.0)
}

fn read(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*bytes.first_chunk().expect("hashes and signatures are longer"))
}

fn write<const N: usize>(mark: u128) -> [u8; N] {
    std::array::from_fn(|place| mark.to_le_bytes().get(place).copied().unwrap_or(0))
}

/// Compares through a hash, for libFuzzer watches comparisons and would learn to forge.
fn same(one: &[u8], other: &[u8]) -> bool {
    Hash::of(&[one]) == Hash::of(&[other])
}

fn is_sum_over(slot: Slot, message: &impl borsh::BorshSerialize, claimed: &Aggregate) -> bool {
    let committee = TEST.chain.committee(slot);
    let sum =
        committee.ids_of(&claimed.signers).map(|signer| mark(signer, message)).reduce(u128::wrapping_add);
    committee.knows(&claimed.signers) && sum.is_some_and(|sum| same(&write::<96>(sum), &claimed.signature.0))
}

pub(crate) struct Stamp(pub(crate) ValidatorId);

impl Signer for Stamp {
    fn sign_vote(&self, vote: Vote) -> SignedVote {
        SignedVote { vote, signature: VoteSignature(write(mark(self.0, &vote))) }
    }

    fn attest(&self, _: Slot, digest: &Hash) -> VoteSignature {
        VoteSignature(write(mark(self.0, digest)))
    }

    /// Approvals are rare, and are checked with real keys.
    fn approve(&self, chain_id: &Hash, proposal: &Proposal) -> Approval {
        Approval::new(chain_id, proposal, &tidewater_chain::testing::validator_keys(self.0))
    }

    fn sign_slice(&self, header: SliceHeader) -> SignedSlice {
        SignedSlice { header, signature: Signature(write(mark(self.0, &header))) }
    }

    fn seal(&self, block: BlockId) -> Seal {
        Seal { block, signature: Signature(write(mark(self.0, &block))) }
    }
}

pub(crate) struct Checker;

impl Verifier for Checker {
    fn chain(&self) -> &Chain {
        &TEST.chain
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        let marks = signatures.iter().map(|it| Some(read(&it.0)).filter(|&mark| write(mark) == it.0));
        marks
            .collect::<Option<Vec<_>>>()?
            .into_iter()
            .reduce(u128::wrapping_add)
            .map(write)
            .map(VoteSignature)
    }

    fn check_votes(&self, vote: &Vote, votes: &Aggregate) -> bool {
        is_sum_over(vote.slot(), vote, votes)
    }

    fn check_attested(&self, slot: Slot, digest: &Hash, attested: &Aggregate) -> bool {
        is_sum_over(slot, digest, attested)
    }

    fn check_seal(&self, seal: &Seal) -> bool {
        same(&Stamp(TEST.chain.leader(seal.block.slot)).seal(seal.block).signature.0, &seal.signature.0)
    }

    fn check_slice(&self, slice: &SignedSlice) -> bool {
        same(
            &Stamp(TEST.chain.leader(slice.header.slot)).sign_slice(slice.header).signature.0,
            &slice.signature.0,
        )
    }

    /// Anyone may spend from any account: a signature is good if it begins with a zero.
    fn check_transfers(&self, transfers: &[Transfer]) -> Vec<bool> {
        transfers.iter().map(|transfer| transfer.signature.0[0] == 0).collect()
    }
}
