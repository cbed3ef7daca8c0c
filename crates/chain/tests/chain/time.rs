//! What leaders can and cannot do to a block's time.

use proptest::prelude::*;
use tidewater_chain::*;

use crate::fixture::chain;

const STEP_MS: u64 = 800;
const FAR_MS: UnixMs = 1 << 40;

/// The header after a run of windows on the genesis block. Each is skipped, or has four blocks with this clock.
fn after(windows: impl IntoIterator<Item = Option<UnixMs>>) -> Header {
    let slots =
        (1..).zip(windows).flat_map(|(window, clock)| Window(window).slots().zip(clock.into_iter().cycle()));
    slots.fold(Header::GENESIS, |parent, (slot, clock)| child(&parent, slot, clock))
}

fn child(parent: &Header, slot: Slot, clock_ms: UnixMs) -> Header {
    Header { slot, time: chain().time_after(parent, slot, clock_ms), ..*parent }
}

fn has_leapt(windows: &[&[Option<UnixMs>]]) -> bool {
    after(windows.concat()).time.unix_ms >= FAR_MS
}

#[test]
fn a_block_has_its_leaders_time_as_far_as_one_step_reaches() {
    let parent = child(&Header::GENESIS, 1, 500);
    let times = [0, 500, 900, 500 + STEP_MS, u64::MAX].map(|clock| child(&parent, 2, clock).time.unix_ms);
    assert_eq!(times, [500, 500, 900, 500 + STEP_MS, 500 + STEP_MS]);
    // Liars can have slots skipped in no time.
    assert_eq!(child(&parent, 1_000, u64::MAX).time.unix_ms, 500 + STEP_MS);
}

#[test]
fn the_first_block_steps_from_the_start_in_the_genesis() {
    let parameters = Parameters { start_ms: FAR_MS, ..Parameters::default() };
    let chain = Chain::reopen(Genesis { parameters, ..chain().genesis().clone() }).unwrap();
    let times = [0, u64::MAX].map(|clock| chain.time_after(&Header::GENESIS, 1, clock).unix_ms);
    assert_eq!(times, [FAR_MS, FAR_MS + STEP_MS]);
}

#[test]
fn a_leap_takes_24_windows_more_for_it_than_against_or_skipped() {
    let far = |windows| vec![Some(FAR_MS); windows];
    assert!(!has_leapt(&[&far(23)]) && has_leapt(&[&far(24)]));
    for against in [Some(0), Some(FAR_MS - 1), None] {
        assert!(!has_leapt(&[&far(20), &[against; 5], &far(8)]), "{against:?}");
        assert!(has_leapt(&[&far(20), &[against; 5], &far(9)]), "{against:?}");
    }
    assert!(!has_leapt(&[&[Some(FAR_MS), None].repeat(1_000)]));
}

/// So a liar cannot ride on the support that the honest give to a true leap.
#[test]
fn a_leap_goes_where_its_first_leader_proposed() {
    let windows = [&[Some(FAR_MS)][..], &[Some(u64::MAX); 23]].concat();
    assert_eq!(after(windows).time.unix_ms, FAR_MS + 3 * STEP_MS);
}

/// Each block's distance in slots from its parent, and its clock.
fn blocks() -> impl Strategy<Value = Vec<(Slot, UnixMs)>> {
    let clock = prop_oneof![9 => Just(u64::MAX), 1 => any::<u64>(), 1 => 0..99_999u64];
    prop::collection::vec((prop_oneof![9 => Just(1), 1 => 1..9u64], clock), 0..400)
}

proptest! {
    #[test]
    fn no_clock_turns_it_back_or_makes_it_unreadable(blocks in blocks()) {
        let mut parent = Header::GENESIS;
        for (slots, clock) in blocks {
            let header = child(&parent, parent.slot + slots, clock);
            let BlockTime { unix_ms, leader_ms, leap_ms, leap_support } = header.time;
            prop_assert!(unix_ms >= parent.time.unix_ms && leap_support < LEAP_SUPPORT);
            prop_assert!(unix_ms <= parent.time.unix_ms + STEP_MS || unix_ms == parent.time.leap_ms);
            prop_assert!(unix_ms.max(leader_ms).max(leap_ms) <= LATEST_TIME_MS);
            prop_assert_eq!(header.time, child(&parent, header.slot, leader_ms).time);
            parent = header;
        }
    }
}

mod known_issues {
    use super::*;

    /// Most validators start with clocks that are decades fast, and are restarted with right ones 24 windows later.
    #[test]
    #[should_panic(expected = "the time stays ahead")]
    fn a_time_that_has_leapt_too_far_comes_right() {
        let truth = (0..1_000).map(|window| Some(window * 1_600));
        let time = after([Some(FAR_MS); 24].into_iter().chain(truth)).time;
        assert!(time.unix_ms < time.leader_ms + 60_000, "the time stays ahead");
    }
}
