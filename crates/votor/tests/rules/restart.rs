//! Starting from a log, or behind a fence.

use tidewater_chain::testing::TestChain;
use tidewater_chain::{BlockId, Claim, Vote};

use crate::harness::{END, Node, bare, block, skips_from};

fn restarted(tip: Option<BlockId>, votes: &[Vote], claims: &[Claim]) -> Node {
    let mut node = Node::observer(TestChain::new(&[10; 10]), tip);
    let votes: Vec<_> = votes.iter().map(|&vote| node.sign(0, vote)).collect();
    let certificates: Vec<_> = claims.iter().copied().map(bare).collect();
    node.with(|votor| votor.restore(&votes, &certificates));
    node
}

#[test]
fn our_own_votes_go_back_into_the_pool() {
    let mut node = restarted(None, &[Vote::Skip(1)], &[]);
    node.hear(1..=5, Vote::Skip(1));
    assert_eq!(node.certified(), [Claim::Skip(1)]);
    assert_eq!(node.votor.votes_of(0, 1), [node.sign(0, Vote::Skip(1))]);
}

#[test]
fn restored_votes_bind_us_and_are_not_cast_again() {
    let log = [Vote::Notar(block(1, 1)), Vote::SkipFallback(1), Vote::Skip(2)];
    let mut node = restarted(None, &log, &[Claim::Notar(block(1, 1))]);
    node.with(|votor| votor.vote_from(1));
    node.block(block(1, 2), node.genesis);
    node.blocks(2..=2);
    assert!(node.outputs.is_empty());
}

#[test]
fn the_vote_for_the_tip_lets_us_go_on_in_its_window() {
    let (tip, next) = (block(END + 1, 1), block(END + 2, 1));
    let start = || {
        let mut node = restarted(Some(tip), &[Vote::Notar(tip)], &[Claim::Notar(tip)]);
        node.with(|votor| votor.vote_from(1));
        node
    };
    let (mut fed, mut starved) = (start(), start());
    fed.blocks(1..=next.slot);
    assert_eq!(fed.cast(), [Vote::Notar(next)]);
    starved.timeout(next.slot);
    assert_eq!(starved.cast(), skips_from(next.slot));
}

#[test]
fn restored_certificates_finalize_but_are_not_announced_again() {
    let node = restarted(None, &[], &[Claim::Final(3), Claim::Notar(block(3, 1))]);
    assert_eq!((node.finalized().len(), node.certified().len()), (1, 0));
    assert_eq!(node.votor.highest_certified(), 3);
}

#[test]
fn an_observer_casts_what_is_due_beyond_its_fence_and_nothing_before() {
    let (fence, late) = (END + 1, 2 * END);
    let mut node = restarted(None, &[], &[Claim::Notar(block(END, 1))]);
    node.blocks(1..=late - 1);
    node.timeout(late);
    assert_eq!(node.cast(), []);
    node.with(|votor| votor.vote_from(fence));
    node.timeout(1);
    let due = (fence..late).map(|slot| Vote::Notar(block(slot, 1))).chain([Vote::Skip(late)]);
    assert_eq!(node.cast(), Vec::from_iter(due));
}
