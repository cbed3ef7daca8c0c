//! One small chain: genesis, then blocks in slots 1, 4 and 5.

use std::fmt::Debug;
use std::sync::LazyLock;

use tidewater_chain::testing::TestChain;
use tidewater_chain::*;

/// Percentages, over enough validators that a set of signers takes two bytes.
pub(crate) const STAKES: [Stake; 10] = [30, 25, 20, 11, 5, 4, 2, 1, 1, 1];
pub(crate) const P59: &[ValidatorId] = &[0, 1, 5];
pub(crate) const P60: &[ValidatorId] = &[0, 1, 5, 9];
pub(crate) const P79: &[ValidatorId] = &[0, 1, 2, 5];
pub(crate) const P80: &[ValidatorId] = &[0, 1, 2, 5, 9];

pub(crate) static TEST: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(&STAKES));

/// Five transfers, then none, then one.
pub(crate) static BLOCKS: LazyLock<[Block; 3]> = LazyLock::new(|| {
    let mut parent = Header::GENESIS;
    [(1, 0..5), (4, 0..0), (5, 5..6)].map(|(slot, senders)| {
        let transfers = senders.map(|n| TEST.transfer(n, n + 1, 100 + n, 7 + u128::from(n), 200)).collect();
        let body = Body::from(&Batch::new(&chain().id(), transfers));
        let time = chain().time_after(&parent, slot, 1_800_000_000_000 + 400 * slot);
        let block = Block::seal_at(&chain().id(), slot, &parent, time, 1, body);
        parent = *block.header();
        block
    })
});

pub(crate) fn chain() -> &'static Chain {
    &TEST.chain
}

/// The same validators and keys under another name.
pub(crate) fn other_chain() -> Chain {
    Chain::reopen(Genesis { name: "other".to_owned(), ..chain().genesis().clone() }).unwrap()
}

pub(crate) fn one_round(block: BlockId) -> Finality {
    Finality::OneRound(TEST.certificate(Claim::FastFinal(block), P80))
}

pub(crate) fn pair(first: Claim, second: Claim) -> Finality {
    let [notarization, finalization] = [first, second].map(|claim| TEST.certificate(claim, P60));
    Finality::TwoRounds { notarization, finalization }
}

pub(crate) fn two_rounds(block: BlockId) -> Finality {
    pair(Claim::Notar(block), Claim::Final(block.slot))
}

/// Proves `BLOCKS[block]` final through the certificates of `BLOCKS[certified]`.
pub(crate) fn proof(block: usize, certified: usize, finality: fn(BlockId) -> Finality) -> FinalityProof {
    FinalityProof {
        header: *BLOCKS[block].header(),
        descendants: BLOCKS[block + 1..=certified].iter().map(|block| *block.header()).collect(),
        finality: finality(BLOCKS[certified].id()),
    }
}

pub(crate) fn receipt(block: FinalityProof, index: usize) -> Receipt {
    let body = BLOCKS[block.header.height as usize - 1].body();
    Receipt { transfer: body.transfers()[index], index: index as u32, path: body.tree().path(index), block }
}

/// A copy of `value` after `edit`.
pub(crate) fn edited<T: Clone>(value: &T, edit: impl FnOnce(&mut T)) -> T {
    let mut copy = value.clone();
    edit(&mut copy);
    copy
}

/// A name, an input, and the verdict that it must get.
pub(crate) type Case<T, V = ()> = (&'static str, T, Result<V, ProofError>);

pub(crate) fn check<T, V>(cases: Vec<Case<T, V>>, judge: impl Fn(T) -> Result<V, ProofError>)
where
    V: PartialEq + Debug,
{
    for (name, input, verdict) in cases {
        assert_eq!(judge(input), verdict, "{name}");
    }
}

/// The signature of `voter` over `vote`.
pub(crate) fn signature(voter: ValidatorId, vote: Vote) -> VoteSignature {
    TEST.signer(voter).sign_vote(vote).signature
}
