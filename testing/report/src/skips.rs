//! Which honest leaders were skipped, and whether they had been cut off.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;
use tidewater_chain::{Chain, Header, Slot, ValidatorId, Window};
use tidewater_scenario::clock::{Micros, to_seconds};
use tidewater_scenario::plan::Plan;

use super::history::History;
use super::measure::percent;
use crate::record::trace::Mark;

#[derive(Serialize)]
pub(super) struct Skips {
    pub(super) honest_slots_skipped_percent: Option<f64>,
    pub(super) connected_slots_skipped_percent: Option<f64>,
    pub(super) connected_leaders_skipped_in_a_row: usize,
    pub(super) skipped_leaders: Vec<Skipped>,
    /// The honest validators that trailed at some time. Their slots do not count meanwhile.
    pub(super) trailed: Vec<ValidatorId>,
    /// The first slot of each window whose leader says that it resigned ahead of time, because it was starved.
    resigned_slots: Vec<Slot>,
    /// The validators that the scenario starves. The windows that these resigned do not count.
    starved: Vec<ValidatorId>,
    #[serde(flatten)]
    pub(super) windows: Windows,
}

/// What became of the windows. Each counts for one of these ends at most.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Windows {
    windows: usize,
    /// Its leader could not keep up, and voted to skip it.
    windows_resigned: usize,
    /// It lost a slot otherwise, whether or not its leader was running.
    windows_skipped: usize,
    /// Its leader could not keep up, and closed its blocks early.
    windows_given_up: usize,
}

/// What a leader said that it did with its window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Yielded {
    /// It was starved, and voted to skip it ahead of time. Only that is an excuse.
    Resigned,
    /// It voted to skip it, but in its turn, or only because it trailed.
    BrokeOff,
    /// It closed its blocks early.
    GaveUp,
}

impl Yielded {
    /// What a resignation counts as.
    pub fn resigned(is_timely: bool) -> Self {
        if is_timely { Self::Resigned } else { Self::BrokeOff }
    }
}

impl Windows {
    /// `slots` are in order, each with whether it was skipped.
    pub fn count(slots: &[(Slot, bool)], yielded: impl Fn(Window) -> Option<Yielded>) -> Self {
        let mut it = Self::default();
        for slots in slots.chunk_by(|a, b| Window::of(a.0) == Window::of(b.0)) {
            it.windows += 1;
            match (slots.iter().any(|&(_, is_skipped)| is_skipped), yielded(Window::of(slots[0].0))) {
                (true, Some(Yielded::Resigned | Yielded::BrokeOff)) => it.windows_resigned += 1,
                (true, _) => it.windows_skipped += 1,
                (false, Some(Yielded::GaveUp)) => it.windows_given_up += 1,
                (false, _) => {}
            }
        }
        it
    }
}

impl fmt::Display for Windows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            windows,
            windows_resigned: resigned,
            windows_skipped: skipped,
            windows_given_up: given_up,
        } = self;
        write!(f, "{windows}: {resigned} resigned, {given_up} given up early, {skipped} skipped otherwise")
    }
}

/// A window of which some slots were skipped.
#[derive(Serialize)]
pub(super) struct Skipped {
    /// When the last block before them became final.
    pub(super) second: f64,
    pub(super) first_slot: Slot,
    pub(super) slots: usize,
    pub(super) leader: ValidatorId,
    pub(super) cut_off: bool,
}

/// A slot whose leader was honest, running and voting.
struct Turn {
    slot: Slot,
    since_us: Micros,
    skipped: bool,
    cut_off: bool,
}

/// `finals` are the final blocks in order, each with the time that it was first seen.
pub(super) fn measure(plan: &Plan, chain: &Chain, history: &History, finals: &[(Micros, Header)]) -> Skips {
    let (mut turns, mut slots, yielded) = (Vec::new(), Vec::new(), yielded(history));
    for pair in finals.windows(2).filter(|pair| pair[0].1.height + 1 == pair[1].1.height) {
        let [(since_us, _), (to_us, child)] = [pair[0], pair[1]];
        for slot in child.skipped_slots().chain([child.slot]) {
            let (leader, during) = (chain.leader(slot), since_us..to_us);
            slots.push((slot, slot != child.slot));
            let has_resigned =
                plan.is_starved(leader) && yielded.get(&Window::of(slot)) == Some(&Yielded::Resigned);
            if plan.is_honest(leader) && !has_resigned && could_lead(history, leader, slot, &during) {
                let cut_off = history.was_cut_off(plan, leader, &during);
                turns.push(Turn { slot, since_us, skipped: slot != child.slot, cut_off });
            }
        }
    }
    let describe = |window: &[Turn]| {
        let first = window.iter().find(|turn| turn.skipped)?;
        Some(Skipped {
            second: to_seconds(first.since_us - history.load.start),
            first_slot: first.slot,
            slots: window.iter().filter(|turn| turn.skipped).count(),
            leader: chain.leader(first.slot),
            cut_off: first.cut_off,
        })
    };
    let skipped_leaders = windows(&turns).filter_map(describe).collect();
    let honest_slots_skipped_percent = skipped_percent(&turns);
    turns.retain(|turn| !turn.cut_off);
    Skips {
        honest_slots_skipped_percent,
        connected_slots_skipped_percent: skipped_percent(&turns),
        connected_leaders_skipped_in_a_row: longest_run(&turns),
        skipped_leaders,
        trailed: plan.ids().filter(|&id| plan.is_honest(id) && !history.trailed(id).is_empty()).collect(),
        resigned_slots: yielded
            .iter()
            .filter(|it| *it.1 == Yielded::Resigned)
            .map(|it| it.0.first())
            .collect(),
        starved: plan.ids().filter(|&id| plan.is_starved(id)).collect(),
        windows: Windows::count(&slots, |window| yielded.get(&window).copied()),
    }
}

fn yielded(history: &History) -> BTreeMap<Window, Yielded> {
    let said = history.traces.iter().flatten().filter_map(|(_, mark)| match mark {
        Mark::Resigned(slot, is_timely) => Some((Window::of(*slot), Yielded::resigned(*is_timely))),
        Mark::GaveWay(slot) => Some((Window::of(*slot), Yielded::GaveUp)),
        _ => None,
    });
    said.collect()
}

/// A leader that has restarted may lead from its fence on, and not before. The clock cannot tell which slots those are:
/// the certificate that ends its wait also opens every window that was skipped ahead.
fn could_lead(history: &History, leader: ValidatorId, slot: Slot, during: &Range<Micros>) -> bool {
    let fence = history.traces[usize::from(leader)].iter().rev().find_map(|(at_us, mark)| match mark {
        Mark::Fenced(fence) if *at_us <= during.end => Some((*at_us, *fence)),
        _ => None,
    });
    let (fenced_us, fence) = fence.unwrap_or_default();
    slot >= fence && history.was_up(leader, &(during.start.max(fenced_us)..during.end))
}

fn windows(turns: &[Turn]) -> impl Iterator<Item = &[Turn]> {
    turns.chunk_by(|a, b| Window::of(a.slot) == Window::of(b.slot))
}

fn skipped_percent(turns: &[Turn]) -> Option<f64> {
    percent(turns.iter().filter(|turn| turn.skipped).count() as u64, turns.len() as u64)
}

/// The most leaders in a row that each lost a slot. Dead and lying leaders between them do not break the row.
fn longest_run(turns: &[Turn]) -> usize {
    let lost: Vec<_> = windows(turns).map(|window| window.iter().any(|turn| turn.skipped)).collect();
    lost.split(|lost| !lost).map(<[_]>::len).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Validator 0 is killed at 100. Its fence is slot 41, and it votes again at 200.
    fn history(outages: &[(Micros, Micros)]) -> History {
        let trace = vec![(0, Mark::Voting), (200, Mark::Voting), (200, Mark::Fenced(41))];
        let outages = outages.iter().map(|&(from, to)| from..to).collect();
        History {
            lines: Vec::new(),
            boundaries_us: Vec::new(),
            traces: vec![trace],
            load: 0..1000,
            outages: vec![outages],
            spared: Vec::new(),
        }
    }

    #[test]
    fn a_leader_that_has_restarted_could_lead_from_its_fence_on() {
        let history = history(&[(100, 200)]);
        let could = |slot, during| could_lead(&history, 0, slot, &during);
        assert!(could(5, 10..50), "a fence to come excuses nothing");
        assert!(!could(9, 90..110) && !could(41, 150..190), "it was down");
        assert!(!could(40, 190..210) && !could(40, 201..210), "the slot is before its fence");
        assert!(could(41, 190..210), "it was back in time, though the last block is older");
        assert!(could(45, 300..400));
    }

    #[test]
    fn a_leader_that_is_down_again_could_not_lead_beyond_its_fence() {
        assert!(!could_lead(&history(&[(100, 200), (205, 300)]), 0, 41, &(190..210)));
    }

    #[test]
    fn a_window_counts_once_and_as_resigned_only_if_it_lost_a_slot() {
        let slots = Vec::from_iter((1..=Window(6).last()).map(|slot| (slot, [2, 3, 8, 12].contains(&slot))));
        let yielded = |window: Window| match window.0 {
            1 | 4 => Some(Yielded::Resigned),
            2 | 5 => Some(Yielded::GaveUp),
            _ => None,
        };
        let text = Windows::count(&slots, yielded).to_string();
        assert_eq!(text, "6: 1 resigned, 1 given up early, 2 skipped otherwise");
    }

    #[test]
    fn a_row_is_broken_only_by_an_honest_leader_who_lost_nothing() {
        let turns = |skipped: &[Slot]| -> Vec<_> {
            let honest = (1..=Window(5).last()).filter(|&slot| Window::of(slot) != Window(3));
            honest
                .map(|slot| Turn { slot, since_us: 0, skipped: skipped.contains(&slot), cut_off: false })
                .collect()
        };
        assert_eq!(longest_run(&turns(&[])), 0);
        let [first, second, fourth] = [1, 2, 4].map(Window);
        assert_eq!(longest_run(&turns(&Vec::from_iter(first.slots().chain([fourth.first()])))), 1);
        assert_eq!(longest_run(&turns(&Vec::from_iter(fourth.slots().chain([second.last()])))), 2);
    }
}
