//! The forced repair storm: when it comes, and the limits that it must keep.

use anyhow::{Context, Result};
use tidewater_chain::{DEFAULT_BLOCK_LIMIT, Slot, Window};
use tidewater_scenario::lie::Lie;

use super::diary::{Diary, most_served};
use super::slots::{LONGEST_SLOT_MS, Leader, Row};
use super::stage::Stage;

/// From a withheld block's closing until every honest validator holds it.
const LONGEST_FETCH_MS: u64 = 1_000;

/// The load begins when the slot this far before the storm is decided.
const LEAD_SLOTS: Slot = 3;
const SEARCHED_WINDOWS: u64 = 1_000;

fn is_forced(stage: &Stage) -> bool {
    stage.plan.roles.iter().any(|role| role.lie == Some(Lie::RepairStorm))
}

/// The slot that the load waits for. Heavy load is too dear to play for long, so the chain idles until a liar is about
/// to lead between two honest leaders. Every seed then has a storm to measure.
pub(super) fn cue(stage: &Stage) -> Result<Slot> {
    if !is_forced(stage) {
        return Ok(0);
    }
    let honest = |window: Window| stage.plan.is_honest(stage.chain.leader(window.first()));
    let mut windows = (0..SEARCHED_WINDOWS).map(|count| Window::of(LEAD_SLOTS).plus(count));
    let before = windows.find(|&window| honest(window) && !honest(window.plus(1)) && honest(window.plus(2)));
    let storm =
        before.context("no liar leads between two honest leaders; give the liars more stake")?.plus(1);
    Ok(storm.first() - LEAD_SLOTS)
}

/// The limits that a forced storm missed. To have had no storm is a miss too.
pub(super) fn misses(stage: &Stage, rows: &[Row], diaries: &[Diary]) -> Vec<String> {
    if !is_forced(stage) {
        return Vec::new();
    }
    let mut misses = Vec::new();
    let is_full =
        |row: &Row| row.leader == Leader::Lying && row.transfers == Some(DEFAULT_BLOCK_LIMIT as u32);
    let next_leader_seen = |storm: &Row| {
        let last = Window::of(storm.slot).plus(1).last();
        rows.iter().any(|row| row.slot == last && row.leader == Leader::Honest)
    };
    if !rows.iter().any(|row| is_full(row) && next_leader_seen(row)) {
        misses.push("no withheld full block was followed by an honest leader's whole window".into());
    }
    for Row { slot, leader, transfers, held, decided_after_start_ms: decided, .. } in rows {
        if *leader == Leader::Lying && held.max > LONGEST_FETCH_MS {
            misses.push(format!("the block of slot {slot} was held only after {} ms", held.max));
        }
        if *leader == Leader::Honest && transfers.is_none() {
            misses.push(format!("slot {slot}, an honest leader's, was skipped"));
        }
        if *decided > LONGEST_SLOT_MS {
            misses.push(format!("slot {slot} was decided only after {decided} ms"));
        }
    }
    let ((to_one, to_all), tuning) = (most_served(diaries), stage.tunings[0]);
    for (bytes, mb_per_s) in [(to_one, tuning.repair_peer_mb_per_s), (to_all, tuning.repair_total_mb_per_s)] {
        if bytes > u64::from(mb_per_s) * 1_000_000 {
            misses.push(format!("{bytes} bytes were served in a second, on a budget of {mb_per_s} MB"));
        }
    }
    misses
}
