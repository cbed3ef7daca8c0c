//! Starting from a log, or behind a fence.

use tidewater_chain::testing::TestChain;
use tidewater_chain::{BlockId, Claim, Vote};

use crate::harness::{Node, bare, block};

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
    let mut node = restarted(Some(block(2, 1)), &[Vote::Notar(block(2, 1))], &[Claim::Notar(block(2, 1))]);
    node.with(|votor| votor.vote_from(1));
    node.blocks(1..=3);
    node.timeout(4);
    assert_eq!(node.cast(), [Vote::Notar(block(3, 1)), Vote::Skip(4)]);
}

#[test]
fn restored_certificates_finalize_but_are_not_announced_again() {
    let node = restarted(None, &[], &[Claim::Final(3), Claim::Notar(block(3, 1))]);
    assert_eq!((node.finalized().len(), node.certified().len()), (1, 0));
    assert_eq!(node.votor.highest_certified(), 3);
}

#[test]
fn an_observer_casts_what_is_due_beyond_its_fence_and_nothing_before() {
    let mut node = restarted(None, &[], &[Claim::Notar(block(4, 1))]);
    node.blocks(1..=6);
    node.timeout(7);
    assert_eq!(node.cast(), []);
    node.with(|votor| votor.vote_from(5));
    node.timeout(1);
    assert_eq!(
        node.cast(),
        [Vote::Notar(block(5, 1)), Vote::Notar(block(6, 1)), Vote::Skip(7), Vote::Skip(8)]
    );
}
