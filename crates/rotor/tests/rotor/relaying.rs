//! A relay forwards a piece once, after checking it, and only so many.

use crate::fixture::{Receiver, pieces, slice};

#[test]
fn a_relay_forwards_a_piece_once() {
    let (piece, mut relay) = (slice(0, false, 200).piece(3), Receiver::new());
    assert!(relay.relays(&piece));
    assert!(!relay.relays(&piece));
}

#[test]
fn only_what_the_leader_asked_for_is_forwarded_even_if_a_copy_came_first() {
    let (piece, mut relay) = (slice(0, false, 200).piece(3), Receiver::new());
    assert!(!relay.take(&piece).unwrap().forward);
    assert!(relay.relays(&piece));
}

#[test]
fn a_relay_that_has_the_slice_still_checks_and_forwards() {
    let (coded, mut relay) = (slice(0, false, 200), Receiver::new());
    let rebuilt = relay.take_all(&pieces(&coded)[..8]).unwrap().run().unwrap();
    relay.0.keep(Default::default(), rebuilt);
    for index in [0, 20] {
        let forged = coded.piece(index).altered(|parts| parts.data = coded.piece(21).data.clone());
        assert!(!relay.relays(&forged));
        assert!(relay.relays(&coded.piece(index)));
    }
}

#[test]
fn a_relay_forwards_no_more_than_its_allowance_for_a_slot() {
    let mut relay = Receiver::with_allowance(40);
    let offered: Vec<_> = (0..3).flat_map(|index| pieces(&slice(index, false, 200))).collect();
    assert_eq!(offered.iter().filter(|piece| relay.relays(piece)).count(), 40);
}

#[test]
fn a_slot_that_was_forgotten_is_never_relayed_again() {
    let (piece, mut relay) = (slice(0, false, 200).piece(3), Receiver::new());
    assert!(relay.relays(&piece));
    for live in [2..=8, 1..=8] {
        relay.0.set_live(live);
        assert!(!relay.relays(&piece));
    }
}
