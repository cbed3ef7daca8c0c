//! What is fixed in one model: the stakes, the blocks that lying leaders offer, and every possible vote.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Aggregate, BlockId, Chain, Claim, Hash, SignedSlice, SignedVote, Signer, SliceHeader, Slot, Stake,
    Transfer, ValidatorId, Verifier, Vote, VoteSignature, Window,
};
use tidewater_votor::{Output, Votor};

/// A set of votes or of claims: bit `k` stands for entry `k` of [`World::votes`] or [`World::claims`].
pub(crate) type Bits = u64;

/// The votes that each honest validator has cast.
pub(crate) type State = [Bits; 4];

pub(crate) struct World {
    chain: Arc<Chain>,
    /// The honest validators' stakes. The liar comes after them.
    pub(crate) honest: Vec<Stake>,
    /// The slots explored. The one before them holds a final block that all have voted for.
    pub(crate) slots: RangeInclusive<Slot>,
    pub(crate) tip: BlockId,
    /// Each block and its parent.
    pub(crate) blocks: Vec<(BlockId, BlockId)>,
    pub(crate) votes: Vec<Vote>,
    pub(crate) claims: Vec<Claim>,
    /// A planted fault: a validator that lost its disk votes at once.
    pub(crate) unfenced: bool,
}

impl World {
    pub(crate) fn new(honest: &[Stake], liar: Stake, slots: RangeInclusive<Slot>) -> Self {
        let chain = TestChain::new(&[honest, &[liar]].concat()).chain;
        let tip = BlockId { slot: slots.start() - 1, hash: Hash::ZERO };
        let blocks = equivocate(tip, slots.clone());
        let ids = || blocks.iter().map(|&(block, _)| block);
        let votes: Vec<_> = (ids().flat_map(|b| [Vote::Notar(b), Vote::NotarFallback(b)]))
            .chain(slots.clone().flat_map(|s| [Vote::Skip(s), Vote::SkipFallback(s), Vote::Final(s)]))
            .collect();
        let claims: Vec<_> = (ids()
            .flat_map(|b| [Claim::FastFinal(b), Claim::Notar(b), Claim::NotarFallback(b)]))
        .chain(slots.clone().flat_map(|s| [Claim::Skip(s), Claim::Final(s)]))
        .collect();
        assert!(votes.len().max(claims.len()) <= Bits::BITS as usize, "too many slots");
        Self { chain, honest: honest.to_vec(), slots, tip, blocks, votes, claims, unfenced: false }
    }

    pub(crate) fn liar(&self) -> usize {
        self.honest.len()
    }

    pub(crate) fn windows(&self) -> impl Iterator<Item = Window> {
        (Window::of(*self.slots.start()).0..=Window::of(*self.slots.end()).0).map(Window)
    }

    pub(crate) fn votes_where(&self, keep: impl Fn(Vote) -> bool) -> Bits {
        self.votes.iter().enumerate().map(|(k, &vote)| Bits::from(keep(vote)) << k).sum()
    }

    pub(crate) fn claims_where(&self, keep: impl Fn(Claim) -> bool) -> Bits {
        self.claims.iter().enumerate().map(|(k, &claim)| Bits::from(keep(claim)) << k).sum()
    }

    pub(crate) fn votes_in(&self, set: Bits) -> impl Iterator<Item = Vote> {
        members(set).map(|k| self.votes[k])
    }

    pub(crate) fn claims_in(&self, set: Bits) -> impl Iterator<Item = Claim> {
        members(set).map(|k| self.claims[k])
    }

    pub(crate) fn parent(&self, block: BlockId) -> Option<BlockId> {
        self.blocks.iter().find(|(id, _)| *id == block).map(|&(_, parent)| parent)
    }

    pub(crate) fn descends(&self, block: BlockId, ancestor: BlockId) -> bool {
        std::iter::successors(Some(block), |&block| self.parent(block)).any(|block| block == ancestor)
    }

    /// A real [`Votor`] that has just started from a log of `votes`. It only observes so far.
    pub(crate) fn start(&self, node: usize, votes: Bits) -> Votor {
        let signer = Arc::new(Trusting(self.chain.clone()));
        let mut votor =
            Votor::new(self.chain.genesis_committee().clone(), 1, node as ValidatorId, signer, self.tip);
        let log: Vec<_> = self.votes_in(votes).chain([Vote::Notar(self.tip)]).map(sign).collect();
        votor.restore(&log, &[]);
        votor
    }

    /// Serves `votor` until it is quiet, and returns the votes that it cast in the slots explored. Checks are run
    /// only if `run_checks`: otherwise they are still on their way.
    pub(crate) fn drain(&self, votor: &mut Votor, run_checks: bool) -> Vec<Bits> {
        let mut cast = Vec::new();
        while let Some(output) = votor.poll() {
            match output {
                Output::Cast(signed) => {
                    cast.extend(Some(self.votes_where(|v| v == signed.vote)).filter(|&v| v != 0))
                }
                Output::Check(check) if run_checks => {
                    votor.on_checked(check.run(&Trusting(self.chain.clone())))
                }
                Output::Fetch(block) => {
                    votor.on_header(block, self.parent(block).expect("no other block exists"))
                }
                _ => {}
            }
        }
        cast
    }
}

/// Two blocks in the first slot. After that, a child of every block of the slot before, or at the start of a window
/// a child of every earlier block.
fn equivocate(tip: BlockId, slots: RangeInclusive<Slot>) -> Vec<(BlockId, BlockId)> {
    let mut blocks: Vec<(BlockId, BlockId)> = Vec::new();
    for slot in slots {
        let earlier = blocks.iter().map(|&(block, _)| block).chain([tip]);
        let mut parents: Vec<_> = earlier.filter(|b| Window::starts_at(slot) || b.slot + 1 == slot).collect();
        parents.resize(parents.len().max(2), tip);
        for (number, parent) in (1..).zip(parents) {
            blocks.push((BlockId { slot, hash: Hash([number; 32]) }, parent));
        }
    }
    blocks
}

pub(crate) fn members(set: Bits) -> impl Iterator<Item = usize> {
    let remaining = std::iter::successors(Some(set), |set| Some(set & set.wrapping_sub(1)));
    remaining.take_while(|&set| set != 0).map(|set| set.trailing_zeros() as usize)
}

pub(crate) fn sign(vote: Vote) -> SignedVote {
    SignedVote { vote, signature: VoteSignature([1; 96]) }
}

/// Stands in for BLS. Nobody forges in the model, so every signature is good.
struct Trusting(Arc<Chain>);

impl Signer for Trusting {
    fn sign_vote(&self, vote: Vote) -> SignedVote {
        sign(vote)
    }

    fn attest(&self, _: Slot, _: &tidewater_chain::Hash) -> VoteSignature {
        unreachable!("Votor signs only votes")
    }

    fn approve(&self, _: &tidewater_chain::Hash, _: &tidewater_chain::Proposal) -> tidewater_chain::Approval {
        unreachable!("Votor signs only votes")
    }

    fn sign_slice(&self, _: SliceHeader) -> SignedSlice {
        unreachable!("Votor signs only votes")
    }

    fn seal(&self, _: BlockId) -> tidewater_chain::Seal {
        unreachable!("Votor signs only votes")
    }
}

impl Verifier for Trusting {
    fn chain(&self) -> &Chain {
        &self.0
    }

    fn sum(&self, signatures: &[VoteSignature]) -> Option<VoteSignature> {
        Some(VoteSignature([signatures.iter().map(|signature| signature.0[0]).sum(); 96]))
    }

    fn check_votes(&self, _: &Vote, _: &Aggregate) -> bool {
        true
    }

    fn check_slice(&self, _: &SignedSlice) -> bool {
        unreachable!("Votor checks only votes")
    }

    fn check_transfers(&self, _: &[Transfer]) -> Vec<bool> {
        unreachable!("Votor checks only votes")
    }
}
