//! Long runs of skipped windows, which the model of single slots cannot reach.
//!
//! A validator takes a window to be ready when it holds the end of a long run, though it lacks the beginning. Were a slot
//! before that still without a certificate, all might move on and forget it, and no block would ever have a parent again.
//!
//! The real [`Votor`] is shown every subset of the certificates that exist, and says which window is ready. The worst case
//! is that any one honest vote makes a certificate, for any slot within reach, in any order.

use std::collections::BTreeSet;

use tidewater_chain::{Certificate, Claim, Verified, Window};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, Votor};

use crate::world::{Bits, World, members};

/// Each has two bits, one for its first slot and one for the rest, so that runs begin and end within windows too.
const WINDOWS: u64 = SKIP_AHEAD_WINDOWS + 4;

fn shown(world: &World, skips: Bits) -> Votor {
    let mut votor = world.start(0, 0);
    for bit in members(skips) {
        let slots = Window(bit as u64 / 2 + 1).slots();
        for slot in slots.filter(|&slot| Window::starts_at(slot) == (bit % 2 == 0)) {
            let claim = Claim::Skip(slot);
            votor.on_verified(Verified::assume(Certificate { claim, votes: None, fallback_votes: None }));
        }
    }
    votor
}

/// Whether every window that anyone takes to be ready has a parent, if validators vote so many windows `ahead` of theirs.
fn ready_windows_have_parents(ahead: u64) -> bool {
    let world = World::new(&[81], 19, 1..=1);
    // For each set of certificates, the furthest that any part of it takes a validator.
    let mut furthest: Vec<Window> = Vec::new();
    for skips in 0..1 << (2 * WINDOWS) {
        let parts = members(skips).map(|bit| furthest[(skips ^ 1 << bit) as usize]);
        furthest.push(parts.fold(shown(&world, skips).ready_window(), Window::max));
    }
    let (mut seen, mut stack) = (BTreeSet::from([0]), vec![0 as Bits]);
    while let Some(skips) = stack.pop() {
        let ready = furthest[skips as usize];
        if ready.0 > u64::from(skips.trailing_ones()) / 2 + 1 {
            return false;
        }
        let votes = 0..2 * ready.plus(ahead).0.min(WINDOWS);
        stack.extend(votes.map(|bit| skips | 1 << bit).filter(|&next| seen.insert(next)));
    }
    println!("{} states", seen.len());
    true
}

#[test]
fn a_run_of_skips_makes_no_window_ready_that_has_no_parent() {
    assert!(ready_windows_have_parents(SKIP_AHEAD_WINDOWS));
}

#[test]
fn it_would_if_validators_voted_a_window_further_ahead() {
    assert!(!ready_windows_have_parents(SKIP_AHEAD_WINDOWS + 1));
}
