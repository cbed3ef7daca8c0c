//! Windows and their leaders.

use tidewater_chain::testing::TestChain;
use tidewater_chain::*;

use crate::fixture::*;

#[test]
fn windows_tile_the_slots() {
    let length = SLOTS_PER_WINDOW;
    assert_eq!([0, 1, 2].map(|window| Window(window).slots()), [0..=0, 1..=length, length + 1..=2 * length]);
    for slot in (1..20).chain(u64::MAX - 9..=u64::MAX) {
        let window = Window::of(slot);
        assert!(window.slots().contains(&slot));
        assert_eq!(Window::starts_at(slot), slot == window.first(), "{slot}");
        assert_eq!(chain().leader(slot), chain().leader(window.first()));
    }
}

#[test]
fn leaders_follow_stake() {
    const WINDOWS: u64 = 50_000;
    // With stakes of 1 and 2, a draw that is off by one unit is off by a third.
    for chain in [&TEST.chain, &TestChain::new(&[1, 2]).chain] {
        let committee = chain.committee(1);
        let mut turns = vec![0.0; committee.size()];
        (1..=WINDOWS).for_each(|window| turns[usize::from(chain.leader(Window(window).first()))] += 1.0);
        for (validator, turns) in committee.ids().zip(turns) {
            let expected = (WINDOWS * committee.stake(validator)) as f64 / committee.total() as f64;
            assert!((turns - expected).abs() < 4.0 * expected.sqrt(), "{validator}: {turns} for {expected}");
        }
    }
}

#[test]
fn each_chain_has_its_own_schedule() {
    let other = other_chain();
    assert!((1..100).any(|slot| chain().leader(slot) != other.leader(slot)));
}
