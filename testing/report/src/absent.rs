//! The hosts that did not do their part, and the faults from outside that did not come. Without them the record is that
//! of a smaller or an easier run, which could well pass.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use tidewater_chain::ValidatorId;
use tidewater_scenario::clock::{Micros, SECOND, from_seconds};
use tidewater_scenario::fault::{Fault, Timed};
use tidewater_scenario::plan::Plan;

use super::history::History;
use crate::record::trace::Mark;
use crate::record::{Entry, LOG_SUFFIX, client_path, host_log, load_log, read_entries};

/// Transfers come at random times, so a host that is to offer fewer than this may offer none by chance.
const FEWEST_EXPECTED: f64 = 20.0;

/// How late a power cut, or the return from one, may come.
const LATE_US: Micros = 10 * SECOND;
/// And how early it may be recorded. The lab looks for validators to come back only from the time of their restart.
const EARLY_US: Micros = 2 * SECOND;

/// A line for each part of the plan of which `dir` holds no record. The `sick` hosts count as crashed, and owe none.
pub(super) fn find(
    plan: &Plan,
    history: &History,
    dir: &Path,
    sick: &BTreeMap<String, String>,
) -> Result<Vec<String>> {
    let has_log = |name: String| dir.join(name + LOG_SUFFIX).exists();
    let mut absent = Vec::new();
    for (place, host) in plan.hosts.iter().enumerate().filter(|(_, host)| !sick.contains_key(&host.address)) {
        let address = &host.address;
        if plan.placement.contains(&place) && !has_log(host_log(address)) {
            absent.push(format!("{address} left no record of its validators"));
        }
        if host.load && !has_log(load_log(address)) {
            absent.push(format!("{address} left no record of its load"));
        } else if withheld_load(plan, place, dir)? {
            absent.push(format!("{address} offered no load"));
        }
    }
    for Timed { at_s, fault, .. } in plan.faults.iter().filter(|timed| timed.outside) {
        let mut spared = spared(plan, history, history.load.start + from_seconds(*at_s), fault);
        spared.retain(|&id| !sick.contains_key(&plan.hosts[plan.placement[usize::from(id)]].address));
        if !spared.is_empty() {
            let hosts = plan.name_hosts(plan.hosts_of(&spared));
            absent.push(format!("the fault from outside at {at_s} s, {fault}, left no sign on {hosts}"));
        }
    }
    Ok(absent)
}

/// The validators that should show a sign of `fault`, and do not.
fn spared(plan: &Plan, history: &History, at_us: Micros, fault: &Fault) -> Vec<ValidatorId> {
    let until_us = history.faults().find_map(|(later_us, later)| {
        let ends = matches!(
            (fault, later),
            (Fault::Partition { .. }, Fault::Partition { .. } | Fault::Heal)
                | (Fault::Pause { .. }, Fault::Resume { .. })
        );
        (ends && later_us > at_us).then_some(later_us)
    });
    let during = at_us..until_us.unwrap_or(history.load.end).max(at_us);
    let did = |id: &ValidatorId| {
        history.faults().any(|(seen_us, seen)| {
            discriminant(seen) == discriminant(fault)
                && (at_us - EARLY_US..=at_us + LATE_US).contains(&seen_us)
                && seen.victims().contains(id)
        })
    };
    let stood_still = |id: &ValidatorId| stood_still(&history.traces[usize::from(*id)], &during);
    match fault {
        Fault::Kill { validators } | Fault::Restart { validators, .. } => {
            validators.iter().copied().filter(|id| !did(id)).collect()
        }
        Fault::Pause { validators } => validators.iter().copied().filter(|id| !stood_still(id)).collect(),
        // A validator on no side would pass certificates on, and with `one_way` only the last side is deaf.
        Fault::Partition { sides, one_way } if sides.concat().len() == plan.roles.len() => {
            let deaf = sides[if *one_way { sides.len() - 1 } else { 0 }..].concat().into_iter();
            let halfway = during.start.midpoint(during.end);
            deaf.filter(|id| history.was_cut_off(plan, *id, &(halfway..halfway)) && !stood_still(id))
                .collect()
        }
        _ => Vec::new(),
    }
}

/// Whether it got no certificate for a third of that time on end. The fault may have been slow to come, and gone early.
fn stood_still(trace: &[(Micros, Mark)], during: &Range<Micros>) -> bool {
    let certified =
        trace.iter().filter(|(at_us, mark)| matches!(mark, Mark::Certified(_)) && during.contains(at_us));
    let times: Vec<_> =
        [during.start].into_iter().chain(certified.map(|(at_us, _)| *at_us)).chain([during.end]).collect();
    times.windows(2).any(|pair| 3 * pair[1].saturating_sub(pair[0]) >= during.end - during.start)
}

fn withheld_load(plan: &Plan, host: usize, dir: &Path) -> Result<bool> {
    let mut share = 0.0;
    for (number, merchant) in plan.merchants.iter().enumerate().filter(|(_, it)| it.host == host) {
        let path = client_path(dir, number);
        if path.exists() && read_entries(&path)?.any(|entry| matches!(entry, Entry::Offered { .. })) {
            return Ok(false);
        }
        share += merchant.share;
    }
    Ok(share * plan.scenario.transfers() >= FEWEST_EXPECTED)
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Claim;

    use super::*;
    use crate::record::{Happening, Line};
    use tidewater_scenario::Scenario;
    use tidewater_scenario::plan::Host;

    /// The fault lasts from 100 to 200. Three validators get a certificate at every tick but those of `quiet`.
    fn spared_by(fault: Fault, end: Fault, quiet: Range<Micros>) -> Vec<ValidatorId> {
        let scenario = Scenario { validators: 3, ..Scenario::default() };
        let plan = Plan::new(scenario, vec![Host::local()], vec![1, 2, 3], "".into()).unwrap();
        let ticks = (0..300).filter(|tick| !quiet.contains(tick));
        let trace = ticks.map(|tick| (tick, Mark::Certified(Claim::Skip(tick)))).collect();
        let lines = [(100, fault.clone()), (200, end)]
            .map(|(at_us, it)| Line { at_us, happening: Happening::Fault(it) });
        let history = History {
            lines: lines.into(),
            boundaries_us: Vec::new(),
            traces: vec![trace; 3],
            load: 0..300,
            outages: Vec::new(),
            spared: Vec::new(),
        };
        spared(&plan, &history, 100, &fault)
    }

    #[test]
    fn a_partition_or_a_pause_must_have_kept_its_victims_from_certificates() {
        let partition = Fault::Partition { sides: vec![vec![2], vec![0, 1]], one_way: false };
        let pause = (Fault::Pause { validators: vec![2] }, Fault::Resume { validators: vec![2] });
        for (fault, end) in [(partition, Fault::Heal), pause] {
            let spared = |quiet| spared_by(fault.clone(), end.clone(), quiet);
            assert!(spared(130..170).is_empty(), "{fault} came late and went early");
            assert_eq!(spared(130..150), [2], "{fault} was too short");
            assert_eq!(spared(200..300), [2], "{fault} came after its time");
        }
    }
}
