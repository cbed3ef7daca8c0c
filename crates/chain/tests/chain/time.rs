//! What leaders can and cannot do to a block's time.

use proptest::prelude::*;
use serde::Serialize;
use tidewater_chain::*;

use crate::fixture::{chain, edited};

const STEP_MS: u64 = 800;
const MINUTE_MS: u64 = 60_000;
const FAR_MS: UnixMs = 1 << 40;
const NOW_MS: UnixMs = 1_800_000_000_000;

const FIRST: TimeRule = TimeRule { protocol: 1, slot_ms: 400, start_ms: 1 };
const SECOND: TimeRule = TimeRule { protocol: 2, ..FIRST };

/// The time after a run of windows on the genesis block. Each is skipped, or has four blocks with this clock.
fn after(rule: TimeRule, windows: impl IntoIterator<Item = Option<UnixMs>>) -> BlockTime {
    let slots =
        (1..).zip(windows).flat_map(|(window, clock)| Window(window).slots().zip(clock.into_iter().cycle()));
    slots.fold(Header::GENESIS, |parent, (slot, clock)| child(rule, &parent, slot, clock)).time
}

fn child(rule: TimeRule, parent: &Header, slot: Slot, clock_ms: UnixMs) -> Header {
    Header { slot, time: rule.after(parent, slot, clock_ms), ..*parent }
}

/// So many windows of right clocks.
fn truth(rule: TimeRule, windows: u64) -> impl Iterator<Item = Option<UnixMs>> {
    (0..windows).map(move |window| Some(NOW_MS + window * 4 * u64::from(rule.slot_ms)))
}

#[test]
fn a_block_has_its_leaders_time_as_far_as_one_step_reaches() {
    for rule in [FIRST, SECOND] {
        let parent = child(rule, &Header::GENESIS, 1, 500);
        let times = [0, 500, 900, 500 + STEP_MS, u64::MAX].map(|clock| rule.after(&parent, 2, clock).unix_ms);
        assert_eq!(times, [500, 500, 900, 500 + STEP_MS, 500 + STEP_MS]);
        // Liars can have slots skipped in no time.
        assert_eq!(rule.after(&parent, 1_000, u64::MAX).unix_ms, 500 + STEP_MS);
    }
}

/// The first block's time if its leader's clock is in 1970, and if it is right.
fn first_times(protocol: u16, start_ms: UnixMs) -> [UnixMs; 2] {
    let genesis =
        edited(chain().genesis(), |it| (it.protocol, it.parameters.start_ms) = (protocol, start_ms));
    let chain = Chain::reopen(genesis).unwrap();
    [0, NOW_MS].map(|clock| chain.time_after(&Header::GENESIS, 1, clock).unix_ms)
}

#[test]
fn the_first_block_steps_from_the_start_in_the_genesis() {
    for protocol in PROTOCOLS {
        assert_eq!(first_times(protocol, FAR_MS), [FAR_MS, FAR_MS + STEP_MS]);
        assert_eq!(first_times(protocol, 0), [0, STEP_MS]);
    }
}

#[test]
fn a_leap_takes_24_windows_more_for_it_than_against_or_skipped() {
    let far = |windows| vec![Some(FAR_MS); windows];
    for rule in [FIRST, SECOND, TimeRule { start_ms: 2 * FAR_MS, ..SECOND }] {
        let has_leapt = |windows: &[&[Option<UnixMs>]]| {
            after(rule, windows.concat()).unix_ms.abs_diff(FAR_MS) < MINUTE_MS
        };
        assert!(!has_leapt(&[&far(23)]) && has_leapt(&[&far(24)]));
        for against in [Some(0), Some(rule.start_ms), Some(FAR_MS - 1), None] {
            assert!(!has_leapt(&[&far(20), &[against; 5], &far(8)]), "{against:?}");
            assert!(has_leapt(&[&far(20), &[against; 5], &far(9)]), "{against:?}");
        }
        assert!(!has_leapt(&[&[Some(FAR_MS), None].repeat(1_000)]));
    }
}

/// So a liar cannot ride on the support that the honest give to a true leap.
#[test]
fn a_leap_goes_where_its_first_leader_proposed() {
    for rule in [FIRST, SECOND] {
        let windows = [&[Some(FAR_MS)][..], &[Some(u64::MAX); 23]].concat();
        assert_eq!(after(rule, windows).unix_ms, FAR_MS + 3 * STEP_MS);
    }
}

/// Most validators start with clocks that are decades fast, which are put right 24 windows later.
#[test]
fn a_time_that_has_leapt_too_far_comes_right() {
    for rule in [50, 400, 7_000, 60_000].map(|slot_ms| TimeRule { slot_ms, ..SECOND }) {
        let time = after(rule, [Some(2 * NOW_MS); 24].into_iter().chain(truth(rule, 50)));
        assert_eq!(time.bounds(), time.leader_ms..=time.leader_ms, "{rule:?}");
    }
}

#[test]
fn a_time_that_has_leapt_too_far_stays_there_under_protocol_1() {
    assert_eq!(
        after(FIRST, [Some(2 * NOW_MS); 24].into_iter().chain(truth(FIRST, 1_000))).unix_ms,
        2 * NOW_MS
    );
}

#[test]
fn the_time_leaps_back_from_a_start_in_the_future_and_stays_back() {
    let time = after(TimeRule { start_ms: 10 * NOW_MS, ..SECOND }, truth(SECOND, 50));
    assert_eq!(time.bounds(), time.leader_ms..=time.leader_ms);
}

#[test]
fn right_clocks_give_no_support_to_a_liars_leap_back() {
    for (ahead_ms, lie_ms) in [(0, 0), (0, NOW_MS - 21 * MINUTE_MS), (FAR_MS, NOW_MS - 10 * MINUTE_MS)] {
        let rule = TimeRule { start_ms: NOW_MS + ahead_ms, ..SECOND };
        assert_eq!(after(rule, [Some(lie_ms)]).leap_support, 1);
        for windows in 0..50 {
            assert!(after(rule, [Some(lie_ms)].into_iter().chain(truth(rule, windows))).unix_ms >= NOW_MS);
        }
    }
}

/// One application of the rule, for the published vectors.
#[derive(Serialize)]
pub(crate) struct TimeCase {
    name: &'static str,
    protocol: u16,
    slot_ms: u32,
    start_ms: UnixMs,
    parent_slot: Slot,
    parent: BlockTime,
    slot: Slot,
    time: BlockTime,
}

/// A block's `unix_ms`, `leap_ms` and `leap_support`.
type State = (UnixMs, UnixMs, u8);

fn time((unix_ms, leap_ms, leap_support): State, leader_ms: UnixMs) -> BlockTime {
    BlockTime { unix_ms, leader_ms, leap_ms, leap_support }
}

pub(crate) fn cases() -> Vec<TimeCase> {
    const T: UnixMs = NOW_MS;
    const TEN: u64 = 10 * MINUTE_MS;
    let (past, future, still) = (T - 6 * TEN, T + 6 * TEN, (T, 0, 0));
    // The slots of the parent and the child, the parent, the clock, and the child under each protocol.
    let rows = [
        ("the first block", [0, 1], (0, 0, 0), T, [(800, T, 1); 2]),
        ("a step", [4, 5], still, T + 400, [(T + 400, 0, 0); 2]),
        ("a leap is proposed", [4, 5], still, future, [(T + 800, future, 1); 2]),
        ("two windows are skipped", [4, 13], (T, future, 9), future, [(T + 800, future, 8); 2]),
        ("a leap", [4, 5], (T, future, 23), future + TEN, [(future, 0, 0); 2]),
        ("too near for a leap back", [4, 5], still, T - 2 * TEN, [still; 2]),
        ("a leap back is proposed", [4, 5], still, T - 2 * TEN - 1, [still, (T, T - 2 * TEN - 1, 1)]),
        ("a leap back to 0 is proposed", [4, 5], still, 0, [still, (T, 0, 1)]),
        ("a window has one say", [5, 6], (T, past, 9), past, [still, (T, past, 9)]),
        ("a clock too far past a leap back", [4, 5], (T, past, 9), past + TEN, [still, (T, past, 8)]),
        ("a clock before a leap back", [4, 5], (T, past, 9), past - 1, [still, (T, past, 8)]),
        ("a leap back", [4, 5], (T, past, 23), past + TEN - 1, [still, (past, 0, 0)]),
    ];
    let cases = rows.into_iter().flat_map(|(name, [parent_slot, slot], parent, clock_ms, children)| {
        PROTOCOLS.zip(children).map(move |(protocol, child)| {
            let (parent, time) = (time(parent, parent.0), time(child, clock_ms));
            TimeCase { name, protocol, slot_ms: 400, start_ms: 0, parent_slot, parent, slot, time }
        })
    });
    cases.collect()
}

#[test]
fn each_protocol_gives_the_times_of_the_published_cases() {
    for TimeCase { name, protocol, slot_ms, start_ms, parent_slot, parent, slot, time } in cases() {
        let parent = Header { slot: parent_slot, time: parent, ..Header::GENESIS };
        let rule = TimeRule { protocol, slot_ms, start_ms };
        assert_eq!(rule.after(&parent, slot, time.leader_ms), time, "{name}, under protocol {protocol}");
    }
}

pub(crate) fn bounds() -> [(BlockTime, [UnixMs; 2]); 6] {
    const T: UnixMs = NOW_MS;
    [
        (time((T, 0, 0), T), [T, T]),
        (time((T, T + 90_000, 5), T + 96_400), [T, T + 96_400]),
        (time((T, T + 90_000, 5), T), [T, T + 90_000]),
        (time((2 * T, T, 5), T + 6_400), [T, 2 * T]),
        (time((T, 0, 1), T), [0, T]),
        (time((T + MINUTE_MS, 0, 0), T), [T, T + MINUTE_MS]),
    ]
}

#[test]
fn a_dates_bounds_take_in_the_leaders_clock_and_a_proposed_leap() {
    for (time, [earliest_ms, latest_ms]) in bounds() {
        assert_eq!(time.bounds(), earliest_ms..=latest_ms, "{time:?}");
    }
}

/// Each block's distance in slots from its parent, and its clock, which is mostly `usual`.
fn blocks(usual: UnixMs) -> impl Strategy<Value = Vec<(Slot, UnixMs)>> {
    let clock = prop_oneof![9 => Just(usual), 1 => any::<u64>(), 1 => 0..99_999u64];
    prop::collection::vec((prop_oneof![9 => Just(1), 1 => 1..9u64], clock), 0..400)
}

proptest! {
    #[test]
    fn the_time_moves_by_steps_or_supported_leaps_and_stays_readable(fast in blocks(u64::MAX), slow in blocks(0)) {
        for rule in [FIRST, SECOND] {
            let mut parent = child(rule, &Header::GENESIS, 1, 0);
            for &(slots, clock) in fast.iter().chain(&slow) {
                let (was, header) = (parent.time, child(rule, &parent, parent.slot + slots, clock));
                let BlockTime { unix_ms, leader_ms, leap_ms, leap_support } = header.time;
                let is_leap = unix_ms == was.leap_ms && was.leap_support == LEAP_SUPPORT - 1;
                prop_assert!(is_leap || (was.unix_ms..=was.unix_ms + STEP_MS).contains(&unix_ms));
                prop_assert!((unix_ms >= was.unix_ms || rule == SECOND) && leap_support < LEAP_SUPPORT);
                prop_assert!(unix_ms.max(leader_ms).max(leap_ms) <= LATEST_TIME_MS);
                prop_assert_eq!(header.time, rule.after(&parent, header.slot, leader_ms));
                parent = header;
            }
        }
    }
}
