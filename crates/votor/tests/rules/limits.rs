//! What is refused, and what is forgotten.

use tidewater_chain::{Claim, Slot, Vote, Window};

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
    assert_eq!(node.votor.ready_parents(Window::of(4001)).len(), 16);
    assert!(node.votor.is_parent_ready(Window::of(4001), block(1, 1)));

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
