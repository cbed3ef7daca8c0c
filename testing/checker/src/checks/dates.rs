//! Blocks' times: by the rule of `docs/reference/formats.md`, and against the clocks of the clients that saw them.

use super::Case;
use crate::format::{Epochs, Header, Time};
use crate::report::Rule;

const LATEST_MS: u64 = 253_402_300_799_999;
const LEAP_SUPPORT: u8 = 24;

/// How far the hosts' clocks may differ.
const SKEW_MS: u64 = 1_000;

pub(super) fn check(case: &Case) {
    let Case { record, findings, .. } = case;
    let (epochs, seen) = (&record.epochs, case.witness.seen());
    let Epochs { start_ms, .. } = *epochs;
    let (mut least_delay_ms, mut most_ahead_ms) = (None::<u64>, 0);
    for (parent, header) in case.chain.headers.iter().zip(&case.chain.headers[1..]) {
        let Header { height, time, .. } = *header;
        let dating = Dating {
            protocol: epochs.at(header.slot).parameters.protocol,
            slot_ms: epochs.at(header.slot).parameters.slot_ms,
            start_ms,
        };
        let parent = (parent.slot, parent.time);
        let (was, due) = (dating.was(parent), dating.time_after(parent, header.slot, time.leader_ms));
        findings.require(Rule::Dated, time == due, || format!("height {height} has {time:?} for {due:?}"));
        // The rule allows that after most clocks were wrong, which in a recorded run they must never be.
        if time.unix_ms < was {
            findings
                .violate(Rule::Dated, format!("height {height} goes back from {was} to {}", time.unix_ms));
        }
        let Some(seen_ms) = seen.blocks.get(&header.id(&epochs.chain)).map(|it| it.first_us / 1_000) else {
            continue;
        };
        let require_past = |what, ms: u64| {
            if ms > seen_ms + SKEW_MS {
                findings
                    .violate(Rule::Dated, format!("height {height} {what} {ms}, and was seen at {seen_ms}"));
            }
        };
        if time.unix_ms > was + 2 * dating.slot_ms {
            require_past("leaps to", time.unix_ms);
            findings.note(Rule::Dated, format!("a leap at height {height}"));
        }
        if record.is_honest(epochs.leader(header.slot)) {
            require_past("has an honest leader whose clock read", time.leader_ms);
            let delay_ms = seen_ms.saturating_sub(time.leader_ms);
            least_delay_ms = Some(least_delay_ms.map_or(delay_ms, |least| least.min(delay_ms)));
        }
        most_ahead_ms = most_ahead_ms.max(time.unix_ms.saturating_sub(seen_ms));
    }
    // Any one block may have been seen long after it was made.
    if let Some(delay_ms) = least_delay_ms.filter(|&least| least > 60_000) {
        findings.violate(Rule::Dated, format!("every honest leader's clock is {delay_ms} ms or more behind"));
    }
    if most_ahead_ms > 0 {
        findings.note(Rule::Dated, format!("up to {most_ahead_ms} ms ahead of the clients' clocks"));
    }
}

/// What the genesis says of time.
#[cfg_attr(test, derive(serde::Deserialize))]
struct Dating {
    protocol: u16,
    slot_ms: u64,
    start_ms: u64,
}

impl Dating {
    /// The time that a child of this block steps from.
    fn was(&self, (slot, time): (u64, Time)) -> u64 {
        if slot == 0 { self.start_ms } else { time.unix_ms }.min(LATEST_MS)
    }

    fn time_after(&self, parent: (u64, Time), slot: u64, clock_ms: u64) -> Time {
        let (leader_ms, far_ms) = (clock_ms.min(LATEST_MS), 1_500 * self.slot_ms.max(400));
        let was = self.was(parent);
        let mut unix_ms = leader_ms.max(was).min(was + 2 * self.slot_ms);
        let Time { mut leap_ms, mut leap_support, .. } = parent.1;
        let mut back = self.protocol >= 2 && leap_support > 0 && leap_ms < was;
        let windows = slot.div_ceil(4).saturating_sub(parent.0.div_ceil(4));
        if windows > 0 {
            let support = leap_support.saturating_sub(u8::try_from(windows - 1).unwrap_or(u8::MAX));
            let clocks_for = leap_ms..if back { leap_ms + far_ms } else { u64::MAX };
            let is_for = support > 0 && clocks_for.contains(&leader_ms);
            leap_support = support.saturating_add_signed(if is_for { 1 } else { -1 });
            match leap_support {
                0 => {
                    (leap_ms, leap_support) = (leader_ms, 1);
                    back = self.protocol >= 2 && leader_ms + 2 * far_ms < unix_ms;
                }
                LEAP_SUPPORT.. if back => (unix_ms, back) = (leap_ms, false),
                LEAP_SUPPORT.. => unix_ms = unix_ms.max(leap_ms),
                _ => {}
            }
        }
        if !back && leap_ms <= unix_ms {
            (leap_ms, leap_support) = (0, 0);
        }
        Time { unix_ms, leader_ms, leap_ms, leap_support }
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use serde_json::Value;

    use super::*;

    #[test]
    fn the_checker_dates_blocks_as_the_published_vectors_do() {
        let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
        for case in vectors["times"].as_array().unwrap() {
            let [parent, time] = ["parent", "time"].map(|name| Time::deserialize(&case[name]).unwrap());
            let [parent_slot, slot] = ["parent_slot", "slot"].map(|name| case[name].as_u64().unwrap());
            let dating = Dating::deserialize(case).unwrap();
            assert_eq!(dating.time_after((parent_slot, parent), slot, time.leader_ms), time, "{case}");
        }
    }
}
