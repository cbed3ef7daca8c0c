//! How each slot went, over all the validators that are honest and never killed.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use tidewater_chain::{Slot, TRANSFER_BYTES, ValidatorId, Window};
use tidewater_report::{Windows, Yielded};
use tidewater_scenario::stake::TOTAL_STAKE;

use super::diary::{Diary, Milestones};
use super::stage::Stage;
use super::uplink::{self, Split};
use super::{MS, Nanos, SECOND};

/// The promise of two seconds.
pub(super) const LONGEST_SLOT_MS: u64 = 2_000;

/// The last slots of any run are undecided. One that has waited longer than is promised has stalled.
const STALL_MS: u64 = 2_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Leader {
    Honest,
    Absent,
    Lying,
}

/// The median, the 99th percentile and the largest, in milliseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Spread {
    pub(super) p50: u64,
    pub(super) p99: u64,
    pub(super) max: u64,
}

impl Spread {
    pub(super) fn of(times: impl Iterator<Item = Nanos>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let at = |percent: usize| {
            times.get((times.len() * percent).div_ceil(100).max(1) - 1).map_or(0, |at| at / MS)
        };
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{} / {} / {}", self.p50, self.p99, self.max))
    }
}

#[derive(Debug, PartialEq)]
pub(super) struct Row {
    pub(super) slot: Slot,
    leader_id: ValidatorId,
    pub(super) leader: Leader,
    yielded: Option<Yielded>,
    closed_ms: Option<u64>,
    /// None if it was skipped.
    pub(super) transfers: Option<u32>,
    pub(super) leader_bytes: u64,
    pub(super) one_round: bool,
    /// From the block's closing.
    pub(super) held: Spread,
    pub(super) certified: Spread,
    /// From when all earlier slots were certified, at the slowest validator.
    pub(super) certified_after_start_ms: u64,
    pub(super) decided_after_start_ms: u64,
}

/// What the honest validators hold that trail or are down `at` that time. Over a fifth of that excuses none of them.
fn absent_stake(stage: &Stage, diaries: &[Diary], at: Nanos) -> u64 {
    let is_absent = |diary: &Diary| diary.trailed(at, at) || !diary.was_present(at);
    let honest = stage.plan.ids().filter(|&id| stage.plan.is_honest(id));
    stage.plan.stake_of(honest.filter(|&id| is_absent(&diaries[usize::from(id)])))
}

/// Whether the scenario takes processor time from a validator, by itself or as a recorded fleet lost it.
fn is_starved(stage: &Stage, id: ValidatorId) -> bool {
    stage.plan.is_starved(id) || stage.plan.scenario.forecast.as_ref().is_some_and(|it| it.recorded.is_some())
}

/// The slots that began during `run`, as far as some validator has decided them, and any later one that stalled.
/// Whatever a validator has not reached by the end counts as reached then.
pub(super) fn rows(stage: &Stage, diaries: &[Diary], run: &Range<Nanos>) -> Vec<Row> {
    let blocks: BTreeMap<_, _> =
        stage.finals.read().iter().map(|it| (it.block.id().slot, it.block.header().transfers)).collect();
    let at = |id: ValidatorId, slot| diaries[usize::from(id)].slots.get(&slot).copied().unwrap_or_default();
    // No time is promised while the network is split.
    let splits = uplink::splits(&stage.plan, run.start);
    let while_whole = |from: Nanos, to: Option<Nanos>| {
        let to = to.unwrap_or(run.end);
        let healed = splits.iter().filter(|it| it.during.start <= to).map(|it| it.during.end);
        to.saturating_sub(healed.fold(from, Nanos::max))
    };
    let (mut starts, mut window_start, mut rows) = (vec![0; stage.steady.len()], 0, Vec::new());
    let decided = blocks.keys().max().copied().unwrap_or(0);
    let heard_of =
        diaries.iter().filter_map(|diary| diary.slots.keys().max().copied()).fold(decided, Slot::max);
    let timeline = stage.chain.timeline();
    for slot in timeline.after(0).take_while(|&slot| slot <= timeline.next(heard_of)) {
        let seen: Vec<_> = stage.steady.iter().map(|&id| at(id, slot)).collect();
        let leader_id = stage.chain.leader(slot);
        let Milestones { closed, leader_bytes, .. } = at(leader_id, slot);
        let since = |from: Nanos, to: Option<Nanos>| to.unwrap_or(run.end).saturating_sub(from);
        let after_close = |when: fn(&Milestones) -> Option<Nanos>| {
            Spread::of(seen.iter().filter_map(|it| Some(since(closed?, when(it)))))
        };
        let start = starts.iter().copied().max().unwrap_or(0);
        let are_few = absent_stake(stage, diaries, start) * 5 <= TOTAL_STAKE;
        let is_spared = |id: ValidatorId, from, to| are_few && diaries[usize::from(id)].trailed(from, to);
        let after_start = |when: fn(&Milestones) -> Option<Nanos>| {
            let all = stage.steady.iter().zip(seen.iter().zip(&starts));
            let owing = all.filter(|&(&id, (_, &start))| !is_spared(id, start, start + STALL_MS * MS));
            Spread::of(owing.map(|(_, (it, &start))| while_whole(start, when(it)))).max
        };
        window_start = if Window::starts_at(slot) { start } else { window_start };
        // At one who was cut off, the slots that the others have skipped meanwhile start only after the heal.
        let first_certified = seen.iter().filter_map(|it| it.certified).min().unwrap_or(run.end);
        let was_cut_off = |Split { during, cut_off }: &Split| {
            cut_off.contains(leader_id)
                && during.contains(&first_certified)
                && at(leader_id, slot).certified.is_none_or(|it| it >= during.end)
        };
        let yielded = diaries[usize::from(leader_id)].yielded.get(&Window::of(slot)).copied();
        let present = diaries[usize::from(leader_id)].was_present(start)
            && (yielded != Some(Yielded::Resigned) || !is_starved(stage, leader_id))
            // It resigns during the window before.
            && (blocks.contains_key(&slot) || !is_spared(leader_id, window_start.saturating_sub(STALL_MS * MS), start))
            && (blocks.contains_key(&slot) || !splits.iter().any(was_cut_off))
            && !splits.iter().any(|it| it.during.start <= start + SECOND && window_start < it.during.end);
        let row = Row {
            slot,
            leader_id,
            leader: match (stage.plan.is_honest(leader_id), present) {
                (false, _) => Leader::Lying,
                (true, false) => Leader::Absent,
                (true, true) => Leader::Honest,
            },
            yielded,
            closed_ms: closed.map(|at| at / MS),
            transfers: blocks.get(&slot).copied(),
            leader_bytes,
            one_round: seen.iter().filter(|it| it.one_round).count() * 2 > seen.len(),
            held: if blocks.contains_key(&slot) { after_close(|it| it.held) } else { Spread::default() },
            certified: after_close(|it| it.certified),
            certified_after_start_ms: after_start(|it| it.certified),
            decided_after_start_ms: after_start(|it| it.decided),
        };
        let has_stalled = row.certified_after_start_ms > STALL_MS;
        rows.extend((start >= run.start && (slot <= decided || has_stalled)).then_some(row));
        for (start, it) in starts.iter_mut().zip(&seen) {
            *start = it.certified.unwrap_or(run.end).max(*start);
        }
    }
    rows
}

/// How many honest leaders lost a slot, and the most in a row.
pub(super) fn honest_leaders_skipped(rows: &[Row]) -> (usize, usize) {
    let honest: Vec<_> = rows.iter().filter(|row| row.leader == Leader::Honest).collect();
    let windows = honest.chunk_by(|a, b| Window::of(a.slot) == Window::of(b.slot));
    let skipped: Vec<_> = windows.map(|rows| rows.iter().any(|row| row.transfers.is_none())).collect();
    let runs: Vec<_> = skipped.split(|skipped| !skipped).map(<[bool]>::len).collect();
    (runs.iter().sum(), runs.into_iter().max().unwrap_or(0))
}

pub(super) fn windows(rows: &[Row]) -> Windows {
    let slots = Vec::from_iter(rows.iter().map(|row| (row.slot, row.transfers.is_none())));
    Windows::count(&slots, |window| rows.iter().find(|row| Window::of(row.slot) == window)?.yielded)
}

impl Row {
    pub(super) const HEADING: &str = "slot  leader       closed  transfers  rounds  upload   \
        closed to held  closed to certified  start to certified, decided";

    /// The leader's bytes on the wire, its relay duty aside, for each byte of its block.
    pub(super) fn upload(&self) -> f64 {
        self.leader_bytes as f64 / (self.transfers.unwrap_or(0).max(1) as usize * TRANSFER_BYTES) as f64
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (leader, closed) = (format!("{:?}", self.leader), self.closed_ms.map(|ms| ms.to_string()));
        write!(f, "{:4}  {:4} {leader:6} {:>7}  ", self.slot, self.leader_id, closed.unwrap_or_default())?;
        match self.transfers {
            Some(transfers) => {
                write!(f, "{transfers:9}  {:6}  {:6.2}", 2 - u8::from(self.one_round), self.upload())
            }
            None => write!(f, "{:>9}  {:14}", "skipped", ""),
        }?;
        let Self { held, certified, certified_after_start_ms, decided_after_start_ms, .. } = self;
        write!(f, " {held:>16} {certified:>20} {certified_after_start_ms:19} {decided_after_start_ms:8}")
    }
}
