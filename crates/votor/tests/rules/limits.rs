//! What is refused, and what is forgotten.

use tidewater_chain::{Claim, Slot, Vote, Window};
use tidewater_votor::Votor;

use crate::harness::{Node, block};

#[test]
fn votes_are_taken_only_near_the_highest_certificate() {
    let mut node = Node::new();
    for slot in [0, 100, Slot::MAX] {
        node.hear(1..=1, Vote::Skip(slot));
        node.block(block(slot, 1), node.genesis);
        node.timeout(slot);
        assert_eq!(node.votor.votes_of(1, slot), []);
    }
    node.with(|votor| votor.skip_ahead(Window(u64::MAX)));
    node.certify([Claim::Skip(90)]);
    node.hear(1..=1, Vote::Skip(100));
    assert_eq!((node.votor.votes_of(1, 100).len(), node.cast().len()), (1, 0));
}

#[test]
fn a_stranger_is_not_heard() {
    let mut node = Node::new();
    node.hear(10..=10, Vote::Skip(1));
    assert_eq!(node.votor.first_round(1), []);
}

#[test]
fn a_voter_has_room_for_six_votes_in_a_slot() {
    let mut node = Node::new();
    for number in 1..=9 {
        let rival = block(1, 100 + number);
        for vote in
            [Vote::Notar(block(1, number)), Vote::NotarFallback(rival), Vote::SkipFallback(1), Vote::Final(1)]
        {
            node.hear(1..=1, vote);
        }
    }
    assert_eq!(node.votor.votes_of(1, 1).len(), 6);
}

#[test]
fn only_certificates_pile_up_while_nothing_finalizes() {
    let mut node = Node::new();
    let noise = node.sign(1, Vote::Skip(1));
    for slot in 1..=4000 {
        node.with(|votor| votor.on_vote(1, tidewater_chain::SignedVote { vote: Vote::Skip(slot), ..noise }));
        node.certify([Claim::NotarFallback(block(slot, 1)), Claim::Skip(slot)]);
    }
    assert!((1..=4000).filter(|&slot| !node.votor.votes_of(1, slot).is_empty()).count() <= 64);
    assert_eq!(node.votor.ready_parents(Window(1001)).len(), 16);
    assert!(node.votor.is_parent_ready(Window(1001), block(1, 1)));

    node.certify([Claim::FastFinal(block(4001, 1))]);
    assert_eq!((1..=4001).filter(|&slot| node.votor.certificates(slot).next().is_some()).count(), 17);
}

#[test]
fn a_forgotten_slot_is_never_voted_in_again() {
    let mut node = Node::new();
    node.blocks(1..=1);
    node.certify((1..=200).map(Claim::Skip));
    node.timeout(1);
    node.with(|votor| votor.skip_ahead(Window(1)));
    node.block(block(1, 2), node.genesis);
    assert_eq!(node.cast(), [Vote::Notar(block(1, 1))]);
}

/// Slot 1 has a block with only a notar-fallback certificate, and the chain has skipped 999 slots since.
fn leave_slot_1_far_behind(node: &mut Node) {
    node.certify([Claim::NotarFallback(block(1, 1))]);
    node.certify((2..=1000).map(Claim::Skip));
    assert_eq!(node.votor.obstacle(), Some(1));
}

#[test]
fn a_block_that_may_be_lost_can_be_skipped_however_far_back() {
    let mut node = Node::new();
    node.hear(1..=3, Vote::Skip(1));
    leave_slot_1_far_behind(&mut node);
    node.hear(4..=5, Vote::Skip(1));
    node.with(Votor::time_out_obstacle);
    assert_eq!(node.votor.obstacle(), None);
    assert!(node.votor.is_parent_ready(Window::of(1001), node.genesis));
    assert_eq!(node.votor.first_round(1), [], "a settled window is forgotten");
}

#[test]
fn our_vote_in_an_unsettled_slot_binds_us_however_far_back() {
    let mut node = Node::new();
    node.blocks(1..=1);
    leave_slot_1_far_behind(&mut node);
    node.with(Votor::time_out_obstacle);
    node.timeout(1);
    assert_eq!(node.cast(), [Vote::Notar(block(1, 1))]);

    let mut restarted = Node::new();
    let certificates: Vec<_> = (1..=1000).flat_map(|slot| node.votor.certificates(slot)).cloned().collect();
    restarted.with(|votor| votor.restore(&node.votor.votes_of(0, 1), &certificates));
    restarted.with(Votor::time_out_obstacle);
    assert_eq!((restarted.votor.obstacle(), restarted.cast()), (Some(1), vec![]));
}

#[test]
fn unsettled_slots_have_a_limit_and_are_not_voted_in_beyond_it() {
    let mut node = Node::new();
    node.blocks(1..=1);
    for slot in 1..=1000 {
        node.hear(1..=1, Vote::Final(slot));
        node.certify([Claim::NotarFallback(block(slot, 1))]);
    }
    assert_eq!((1..=1000).filter(|&slot| !node.votor.votes_of(1, slot).is_empty()).count(), 64 + 128);
    node.certify((2..=1000).map(Claim::Skip));
    node.with(Votor::time_out_obstacle);
    assert_eq!((node.votor.obstacle(), node.cast()), (Some(1), vec![Vote::Notar(block(1, 1))]));
}

#[test]
fn a_gap_in_our_certificates_cannot_be_filled_with_votes() {
    let mut node = Node::new();
    node.certify([Claim::Notar(block(1000, 1))]);
    node.hear(1..=1, Vote::Skip(500));
    assert_eq!(node.votor.votes_of(1, 500), []);
}
