//! How far ahead a validator votes. A restarted peer's fence rests on these.

use tidewater_chain::{Claim, Vote, Window};
use tidewater_votor::{Output, SKIP_AHEAD_WINDOWS};

use crate::harness::{END, Node, block};

#[test]
fn it_votes_no_further_than_skip_ahead_allows_beyond_its_highest_certificate() {
    let mut node = Node::new();
    for slot in 1..=12 {
        node.certify([if slot % 3 == 0 { Claim::FastFinal(block(slot, 1)) } else { Claim::Skip(slot) }]);
        node.blocks(1..=40);
        (1..=40).for_each(|slot| node.timeout(slot));
        let furthest = |node: &Node| node.cast().iter().map(|vote| Window::of(vote.slot())).max().unwrap();
        (1..=40).for_each(|window| node.with(|votor| votor.skip_ahead(Window(window))));
        assert_eq!(furthest(&node), Window::of(slot + 1).plus(SKIP_AHEAD_WINDOWS));
    }
}

#[test]
fn a_timeout_beyond_the_ready_window_is_ignored() {
    let mut node = Node::new();
    node.timeout(END + 1);
    node.certify([Claim::Notar(block(END, 1))]);
    assert_eq!(node.cast(), []);
}

#[test]
fn a_certificate_comes_out_before_the_vote_that_it_allows() {
    let mut node = Node::new();
    node.blocks(END + 1..=END + 1);
    node.hear(1..=6, Vote::Notar(block(END, 1)));
    assert!(matches!(node.outputs[..], [Output::Check(_), Output::Certified(_), Output::Cast(_)]));
}

#[test]
fn a_window_skipped_ahead_costs_no_time_when_it_comes_up() {
    let mut node = Node::new();
    node.with(|votor| votor.skip_ahead(Window(2)));
    Window(2).slots().for_each(|slot| node.hear(1..=5, Vote::Skip(slot)));
    assert_eq!(node.votor.ready_window(), Window(1));
    node.certify([Claim::Notar(block(END, 1))]);
    assert_eq!(node.votor.ready_parents(Window(3)), [block(END, 1)]);
}

#[test]
fn a_run_of_skips_that_is_longer_than_skipping_ahead_allows_makes_the_next_window_ready_for_timeouts_only() {
    let (mut node, next) = (Node::new(), Window(20));
    for window in (next.0 - SKIP_AHEAD_WINDOWS - 2..next.0).rev() {
        assert_eq!(node.votor.ready_window(), Window(1));
        node.certify(Window(window).slots().map(Claim::Skip));
    }
    assert_eq!((node.votor.ready_window(), node.votor.ready_parents(next)), (next, Vec::new()));
    node.blocks(next.first()..=next.first());
    assert_eq!(node.cast(), []);
    node.timeout(next.first());
    assert_eq!(node.cast(), Vec::from_iter(next.slots().map(Vote::Skip)));
}
