//! Blocks' times: by the rule of `docs/formats.md`, and against the clocks of the clients that saw them.

use super::Case;
use crate::format::{Committee, Header, Time};
use crate::report::Rule;

const LATEST_MS: u64 = 253_402_300_799_999;
const LEAP_SUPPORT: u8 = 24;

/// How far the hosts' clocks may differ.
const SKEW_MS: u64 = 1_000;

pub(super) fn check(case: &Case) {
    let Case { record, findings, .. } = case;
    let (committee, seen) = (&record.committee, case.witness.seen());
    let (mut least_delay_ms, mut most_ahead_ms) = (None::<u64>, 0);
    for (parent, header) in case.chain.headers.iter().zip(&case.chain.headers[1..]) {
        let Header { height, time, .. } = *header;
        let due = time_after(committee, parent, header);
        findings.require(Rule::Dated, time == due, || format!("height {height} has {time:?} for {due:?}"));
        let Some(seen_ms) = seen.blocks.get(&header.id(&committee.chain)).map(|it| it.first_us / 1_000)
        else {
            continue;
        };
        let require_past = |what, ms: u64| {
            if ms > seen_ms + SKEW_MS {
                findings
                    .violate(Rule::Dated, format!("height {height} {what} {ms}, and was seen at {seen_ms}"));
            }
        };
        if time.unix_ms > earliest(committee, parent) + step_ms(committee) {
            require_past("leaps to", time.unix_ms);
            findings.note(Rule::Dated, format!("a leap at height {height}"));
        }
        if record.is_honest(committee.leader(header.slot)) {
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

fn earliest(committee: &Committee, parent: &Header) -> u64 {
    parent.time.unix_ms.max(committee.start_ms).min(LATEST_MS)
}

fn step_ms(committee: &Committee) -> u64 {
    2 * u64::from(committee.slot_ms)
}

fn time_after(committee: &Committee, parent: &Header, header: &Header) -> Time {
    let (leader_ms, earliest) = (header.time.leader_ms.min(LATEST_MS), earliest(committee, parent));
    let mut unix_ms = leader_ms.max(earliest).min(earliest + step_ms(committee));
    let Time { mut leap_ms, mut leap_support, .. } = parent.time;
    let windows = header.slot.div_ceil(4).saturating_sub(parent.slot.div_ceil(4));
    if windows > 0 {
        let support = leap_support.saturating_sub(u8::try_from(windows - 1).unwrap_or(u8::MAX));
        let is_for = support > 0 && leader_ms >= leap_ms;
        leap_support = support.saturating_add_signed(if is_for { 1 } else { -1 });
        match leap_support {
            0 => (leap_ms, leap_support) = (leader_ms, 1),
            LEAP_SUPPORT.. => unix_ms = unix_ms.max(leap_ms),
            _ => {}
        }
    }
    if leap_ms <= unix_ms {
        (leap_ms, leap_support) = (0, 0);
    }
    Time { unix_ms, leader_ms, leap_ms, leap_support }
}
