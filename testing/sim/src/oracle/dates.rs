//! The final blocks' times, against the true time.

use std::collections::BTreeMap;

use tidewater_chain::{BlockId, Header, Parameters, UnixMs, ValidatorId};

use super::{Verdict, require};
use crate::paths::Paths;
use crate::plan::Plan;
use crate::wall_clocks::true_time;
use crate::{MS, Micros};

/// Leaders with this share of the stake make a false leap once in 680 million windows.
const MOST_FALSE_CLOCKS_PERCENT: u64 = 30;

/// A leap back is over twice this long, and a right clock is for it only if it lands less than this behind.
const FAR_MS: u64 = 600_000;

pub(super) struct Dates<'a> {
    plan: &'a Plan,
    /// That of the last final block.
    time: UnixMs,
    /// Whether the first block was dated far ahead, and the time has not come back yet.
    has_false_start: bool,
    /// When honest leaders with right clocks closed their blocks.
    closed_at: BTreeMap<BlockId, Micros>,
}

impl<'a> Dates<'a> {
    pub(super) fn new(plan: &'a Plan, parameters: &Parameters) -> Self {
        Self { plan, time: parameters.start_ms, has_false_start: false, closed_at: BTreeMap::new() }
    }

    pub(super) fn on_closed(&mut self, now: Micros, leader: ValidatorId, block: BlockId) {
        if self.plan.wall_clocks.is_always_right(leader) {
            self.closed_at.insert(block, now);
        }
    }

    /// Sees each block when it first becomes final.
    pub(super) fn on_final(
        &mut self,
        now: Micros,
        id: BlockId,
        (header, slot_ms): (&Header, u32),
        paths: &mut Paths,
    ) -> Verdict {
        let step_ms = 2 * u64::from(slot_ms);
        if header.height == 1 {
            self.has_false_start = header.time.unix_ms > true_time(now) + FAR_MS;
        }
        let (time, before) = (header.time.unix_ms, std::mem::replace(&mut self.time, header.time.unix_ms));
        // Between two looks at its wall clock a validator counts by one that drifts, and it may be paused for long.
        let slack_ms = 1 + now / MS / 100;
        if time < before {
            paths.reach("time: leapt back");
            let is_mended = std::mem::take(&mut self.has_false_start)
                && (true_time(0) - FAR_MS..=true_time(now) + slack_ms).contains(&time);
            let is_leap = self.plan.protocol >= 2 && time + 2 * FAR_MS < before;
            require!(
                is_leap && (is_mended || self.are_clocks_outnumbered()),
                "time",
                "it goes back from {before} in {header:?}"
            );
        } else if time > before + step_ms {
            paths.reach("time: leapt");
            let is_past = time <= true_time(now) + slack_ms;
            require!(
                is_past || self.are_clocks_outnumbered(),
                "time",
                "it leaps to the future in {header:?}"
            );
        } else if let Some(&closed_at) = self.closed_at.get(&id) {
            let due = true_time(closed_at).clamp(before, before + step_ms);
            require!(time.abs_diff(due) <= slack_ms, "time", "it should be {due} in {header:?}");
        }
        if time > true_time(now) + slack_ms {
            paths.reach("time: ahead of the truth");
        }
        self.closed_at.retain(|block, _| block.slot > id.slot);
        Ok(())
    }

    fn are_clocks_outnumbered(&self) -> bool {
        let Plan { stakes, byzantine, wall_clocks, .. } = self.plan;
        let is_false = |id: &ValidatorId| byzantine.contains(id) || !wall_clocks.is_always_right(*id);
        let false_clocks = Vec::from_iter((0..stakes.len() as ValidatorId).filter(is_false));
        self.plan.stake_of(&false_clocks) > self.plan.under(MOST_FALSE_CLOCKS_PERCENT)
    }
}
