//! Notar and final votes, `ParentReady`, and the two ways to finality.

use tidewater_chain::{Claim, Finality, Vote, Window};

use crate::harness::{Node, block};

#[test]
fn a_one_round_certificate_still_forms_after_two_rounds_and_a_final_descendant() {
    let (mut node, first) = (Node::new(), block(1, 1));
    node.blocks(1..=1);
    node.hear(1..=5, Vote::Notar(first));
    assert_eq!(node.cast(), [Vote::Notar(first), Vote::Final(1)]);
    node.hear(1..=5, Vote::Final(1));
    assert!(matches!(node.finalized()[..], [Finality::TwoRounds { .. }]));

    node.certify([Claim::FastFinal(block(9, 1))]);
    node.hear(6..=7, Vote::Notar(first));
    let last = node.finalized().pop().unwrap();
    assert!(matches!(last, Finality::OneRound(_)));
    assert_eq!(last.verify(&*node.test.chain), Ok(first));
    assert_eq!(node.votor.certificates(1).count(), 1);
    assert_eq!(node.votor.finalized(), block(9, 1));
}

#[test]
fn stake_is_compared_exactly() {
    let unit = 1 << 48;
    let mut node = Node::with_stakes(&[2 * unit, 3 * unit - 1, 1]);
    node.hear(1..=1, Vote::Skip(1));
    assert_eq!(node.checks(), 0);
    node.hear(2..=2, Vote::Skip(1));
    assert_eq!(node.certified(), [Claim::Skip(1)]);
}

#[test]
fn a_final_certificate_needs_the_notarization_too() {
    let mut node = Node::new();
    node.blocks(1..=1);
    node.certify([Claim::Final(1), Claim::NotarFallback(block(1, 1))]);
    assert!(node.finalized().is_empty());
    node.certify([Claim::Notar(block(1, 1))]);
    assert_eq!(node.votor.finality().and_then(|proof| proof.block()), Some(block(1, 1)));
}

#[test]
fn a_late_certificate_never_overwrites_a_final_outcome() {
    let (mut node, rival) = (Node::new(), block(2, 2));
    let proof = [Claim::Notar(block(2, 1)), Claim::Final(2)];
    node.certify(proof);
    node.certify([Claim::Skip(2), Claim::NotarFallback(rival), Claim::Notar(rival), Claim::FastFinal(rival)]);
    assert_eq!(node.certified(), proof);
    assert_eq!(node.votor.finalized(), block(2, 1));
}

#[test]
fn a_stronger_certificate_and_genesis_count_for_a_weaker_one() {
    let mut node = Node::new();
    assert_eq!(node.votor.ready_parents(Window(1)), [node.genesis]);
    node.blocks(1..=5);
    assert_eq!(node.votor.first_vote(5), None);
    node.certify([Claim::FastFinal(block(4, 1))]);
    assert!(node.has_cast(Vote::Final(4)) && node.has_cast(Vote::Notar(block(5, 1))));
    node.certify([Claim::Notar(block(4, 1)), Claim::NotarFallback(block(4, 1)), Claim::Final(4)]);
    assert_eq!(node.certified(), [Claim::FastFinal(block(4, 1))]);
}

#[test]
fn finality_yields_parent_ready_by_itself() {
    let mut node = Node::new();
    node.certify([Claim::FastFinal(block(400, 1))]);
    assert_eq!(node.votor.ready_parents(Window(101)), [block(400, 1)]);

    // In mid-window it lets the rest of the window time out, and the final blocks be voted on from.
    node.certify([Claim::FastFinal(block(409, 1))]);
    assert_eq!(node.votor.ready_window(), Window(103));
    node.block(block(409, 1), block(402, 1));
    node.block(block(410, 1), block(409, 1));
    node.timeout(411);
    assert!(node.has_cast(Vote::Notar(block(410, 1))) && node.has_cast(Vote::Skip(412)));
}

#[test]
fn parent_ready_needs_every_skip_certificate_in_whatever_order() {
    let mut node = Node::new();
    node.certify([8, 3, 6, 4, 7].map(Claim::Skip));
    assert_eq!(node.votor.ready_window(), Window(1));
    node.certify([Claim::Notar(block(2, 1))]);
    assert_eq!(node.votor.ready_window(), Window(2));
    node.certify([Claim::Skip(5)]);
    assert_eq!(node.votor.ready_window(), Window(3));
    assert_eq!(node.votor.ready_parents(Window(3)), [block(2, 1)]);
    assert!(!node.votor.is_parent_ready(Window(3), node.genesis));
}

#[test]
fn blocks_may_come_in_any_order_and_only_one_of_a_slot_gets_our_vote() {
    let mut node = Node::new();
    node.block(block(2, 2), block(1, 2));
    node.blocks(2..=3);
    assert_eq!(node.cast(), []);
    node.blocks(1..=1);
    node.block(block(1, 2), node.genesis);
    assert_eq!(node.cast(), [1, 2, 3].map(|slot| Vote::Notar(block(slot, 1))));
}

#[test]
fn no_notar_vote_for_a_pending_block_after_a_skip_vote() {
    let mut node = Node::new();
    node.blocks(5..=5);
    node.certify((1..=4).map(Claim::Skip));
    node.timeout(5);
    node.certify([Claim::NotarFallback(block(4, 1))]);
    node.blocks(5..=5);
    assert_eq!(node.cast(), [5, 6, 7, 8].map(Vote::Skip));
}

#[test]
fn a_late_block_gets_our_votes_below_the_final_slot() {
    let mut node = Node::new();
    node.certify([Claim::Notar(block(1, 1)), Claim::FastFinal(block(2, 1))]);
    node.timeout(1);
    node.blocks(1..=1);
    assert_eq!(node.cast(), [Vote::Notar(block(1, 1)), Vote::Final(1)]);
}

#[test]
fn a_slot_can_have_seven_fallback_certificates_and_its_notarized_block_can_lose() {
    let mut node = Node::new();
    node.certify((1..=7).map(|number| Claim::NotarFallback(block(4, number))));
    node.certify([Claim::Notar(block(4, 3)), Claim::Skip(4)]);
    let parents = node.votor.ready_parents(Window(2));
    assert_eq!((parents.len(), parents[0]), (7, block(4, 3)));
    assert!(node.votor.is_skip_certified(4) && node.finalized().is_empty());

    node.block(block(5, 1), block(4, 6));
    node.hear(1..=7, Vote::Notar(block(5, 1)));
    assert_eq!(node.votor.finalized(), block(5, 1));
}
