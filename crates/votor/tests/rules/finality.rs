//! Notar and final votes, `ParentReady`, and the two ways to finality.

use std::ops::RangeInclusive;

use tidewater_chain::{Claim, Finality, Slot, Vote, Window};

use crate::harness::{END, Node, block, skips_from};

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
    let (last, next) = (block(END, 1), block(END + 1, 1));
    node.blocks(1..=next.slot);
    assert_eq!(node.votor.first_vote(next.slot), None);
    node.certify([Claim::FastFinal(last)]);
    assert!(node.has_cast(Vote::Final(END)) && node.has_cast(Vote::Notar(next)));
    node.certify([Claim::Notar(last), Claim::NotarFallback(last), Claim::Final(END)]);
    assert_eq!(node.certified(), [Claim::FastFinal(last)]);
}

#[test]
fn finality_yields_parent_ready_by_itself() {
    let (mut node, last) = (Node::new(), block(Window(100).last(), 1));
    node.certify([Claim::FastFinal(last)]);
    assert_eq!(node.votor.ready_parents(Window(101)), [last]);
}

#[test]
fn finality_in_mid_window_lets_the_rest_be_voted_for_or_time_out() {
    let [first, second] = [0, 1].map(|place| block(Window(103).first() + place, 1));
    for times_out in [false, true] {
        let mut node = Node::new();
        node.certify([Claim::FastFinal(first)]);
        assert_eq!(node.votor.ready_window(), Window(103));
        node.block(first, block(first.slot - 7, 1));
        if times_out {
            node.timeout(second.slot);
        }
        node.block(second, first);
        let rest = if times_out { skips_from(second.slot) } else { vec![Vote::Notar(second)] };
        assert_eq!(node.cast(), [vec![Vote::Notar(first), Vote::Final(first.slot)], rest].concat());
    }
}

#[test]
fn parent_ready_needs_every_skip_certificate_in_whatever_order() {
    let (mut node, parent, hole) = (Node::new(), block(1, 1), Window(3).first());
    let (even, odd): (Vec<_>, _) =
        (2..=Window(4).last()).filter(|&slot| slot != hole).partition(|slot| slot % 2 == 0);
    node.certify(even.into_iter().rev().chain(odd).map(Claim::Skip));
    assert_eq!(node.votor.ready_window(), Window(1));
    node.certify([Claim::Notar(parent)]);
    assert_eq!(node.votor.ready_window(), Window(3));
    node.certify([Claim::Skip(hole)]);
    assert_eq!(node.votor.ready_window(), Window(5));
    assert_eq!(node.votor.ready_parents(Window(5)), [parent]);
    assert!(!node.votor.is_parent_ready(Window(5), node.genesis));
}

#[test]
fn blocks_may_come_in_any_order_and_only_one_of_a_slot_gets_our_vote() {
    let mut node = Node::new();
    node.block(block(2, 2), block(1, 2));
    node.blocks(2..=END);
    assert_eq!(node.cast(), []);
    node.blocks(1..=1);
    node.block(block(1, 2), node.genesis);
    assert_eq!(node.cast(), Vec::from_iter((1..=END).map(|slot| Vote::Notar(block(slot, 1)))));
}

#[test]
fn no_notar_vote_for_a_pending_block_after_a_skip_vote() {
    let (mut node, slot) = (Node::new(), END + 1);
    node.blocks(slot..=slot);
    node.certify((1..=END).map(Claim::Skip));
    node.timeout(slot);
    node.certify([Claim::NotarFallback(block(END, 1))]);
    node.blocks(slot..=slot);
    assert_eq!(node.cast(), skips_from(slot));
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
    node.certify((1..=7).map(|number| Claim::NotarFallback(block(END, number))));
    node.certify([Claim::Notar(block(END, 3)), Claim::Skip(END)]);
    let parents = node.votor.ready_parents(Window(2));
    assert_eq!((parents.len(), parents[0]), (7, block(END, 3)));
    assert!(node.votor.is_skip_certified(END) && node.finalized().is_empty());

    node.block(block(END + 1, 1), block(END, 6));
    node.hear(1..=7, Vote::Notar(block(END + 1, 1)));
    assert_eq!(node.votor.finalized(), block(END + 1, 1));
}

/// Six of ten have voted for each block of `slots`.
fn notarized(slots: RangeInclusive<Slot>) -> Node {
    let mut node = Node::new();
    for slot in slots {
        node.blocks(slot..=slot);
        node.hear(1..=5, Vote::Notar(block(slot, 1)));
    }
    node
}

fn assert_final_in_one_round(node: &Node, slots: RangeInclusive<Slot>) {
    for slot in slots.rev() {
        let is_certified = node.certified().contains(&Claim::FastFinal(block(slot, 1)));
        assert!(is_certified, "slot {slot} has no one-round certificate");
    }
}

/// Stake that comes back votes for many blocks at once. Their checks can end in any order.
#[test]
fn blocks_that_get_their_last_votes_together_are_all_final_in_one_round() {
    for slots in [1..=24, 1..=60] {
        let mut node = notarized(slots.clone());
        node.held = Some(Vec::new());
        slots.clone().for_each(|slot| node.hear(6..=7, Vote::Notar(block(slot, 1))));
        node.held.iter_mut().for_each(|checks| checks.reverse());
        node.release_checks();
        assert_final_in_one_round(&node, slots);
    }
}

/// A peer has had the same votes a moment sooner.
#[test]
fn last_votes_that_a_later_certificate_overtakes_still_count() {
    let mut node = notarized(1..=60);
    node.certify([Claim::FastFinal(block(60, 1))]);
    (1..=60).for_each(|slot| node.hear(6..=7, Vote::Notar(block(slot, 1))));
    assert_final_in_one_round(&node, 1..=60);
    assert_eq!((1..=60).filter(|&slot| !node.votor.votes_of(1, slot).is_empty()).count(), 17);
}

#[test]
fn last_votes_that_never_come_are_awaited_for_only_so_long() {
    let mut node = Node::new();
    for slot in 1..=200 {
        node.blocks(slot..=slot);
        node.hear(1..=5, Vote::Notar(block(slot, 1)));
        node.hear(1..=5, Vote::Final(slot));
    }
    assert_eq!(node.votor.finalized().slot, 200);
    assert_eq!((1..=200).filter(|&slot| !node.votor.votes_of(1, slot).is_empty()).count(), 64);
}

mod known_issues {
    use super::*;

    /// The votes were cast while their slot was within 64 of the voter's ready window, and it is not within 64 of ours.
    #[test]
    #[should_panic(expected = "slot 16 has no one-round certificate")]
    fn last_votes_count_though_the_chain_has_run_far_ahead_of_them() {
        let mut node = notarized(1..=80);
        (1..=80).for_each(|slot| node.hear(6..=7, Vote::Notar(block(slot, 1))));
        assert_final_in_one_round(&node, 1..=80);
    }
}
