//! What ran, and what was done to it, in sentences.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_chain::ValidatorId;
use tidewater_scenario::fault::{Disk, Fault};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::{Machines, stake};

use super::counted;
use crate::markup::{folded, number};

/// More faults than this are folded away.
const MAX_SHOWN: usize = 8;

/// `machines` are a forecast's, and null in a run.
pub(super) fn what_ran(plan: &Plan, machines: &Value) -> String {
    let (scenario, profile) = (&plan.scenario, &plan.scenario.profile);
    let validators = match scenario.followers {
        0 => counted(plan.founders().len(), "validator"),
        count => {
            format!(
                "{} and {}",
                counted(plan.founders().len(), "validator"),
                counted(count.into(), "follower")
            )
        }
    };
    let cluster = match Machines::deserialize(machines) {
        Ok(Machines { per_machine, link_mbit, .. }) => format!(
            "{validators} ran in simulated time, {per_machine} to a machine, with links of {} Mbit/s and modelled processors.",
            number(link_mbit.into(), 0)
        ),
        Err(_) => {
            let mut hosts = plan.placement.clone();
            hosts.sort_unstable();
            hosts.dedup();
            format!("{validators} ran as real processes on {}.", counted(hosts.len(), "machine"))
        }
    };
    let longest_ms = profile.rtt_ms.iter().flatten().copied().fold(0.0, f64::max);
    let loss = (profile.loss_percent > 0.0).then(|| format!(" and {}% loss", profile.loss_percent));
    let network = match longest_ms > 0.0 {
        true => format!(
            "The network of {} was emulated, with round trips of up to {longest_ms} ms{}.",
            counted(profile.regions.len(), "region"),
            loss.unwrap_or_default()
        ),
        false => "No delay was added between them.".to_owned(),
    };
    let load = match &scenario.steps()[..] {
        [step] => format!("{} transfers a second", number(step.rate, 0)),
        steps => {
            format!("up to {} transfers a second, in {} steps,", number(scenario.peak_rate(), 0), steps.len())
        }
    };
    let seconds = scenario.load_seconds();
    format!("{cluster} {network} Clients offered {load} for {seconds} s. The seed was {}.", scenario.seed)
}

/// The liars, the floods and the faults.
pub(super) fn what_went_wrong(plan: &Plan, faults: &[(f64, Fault)]) -> String {
    let mut liars = BTreeMap::<_, Vec<_>>::new();
    for (id, role) in plan.ids().zip(&plan.roles) {
        role.lie.into_iter().for_each(|lie| liars.entry(lie).or_default().push(id));
    }
    let lies = liars
        .iter()
        .map(|(lie, ids)| format!("From the start, {} told the lie <i>{lie}</i>.", who(plan, ids)));
    let floods = plan.scenario.floods.iter().map(|flood| {
        format!("The flood <i>{}</i> ran beside the load.", json!(flood).as_str().unwrap_or_default())
    });
    let faults = faults.iter().map(|(at_s, fault)| format!("At {at_s:.0} s, {}.", describe(plan, fault)));
    let items: Vec<_> = lies.chain(floods).chain(faults).map(|text| format!("<li>{text}")).collect();
    let listed = |items: &[String]| format!("<ul>{}</ul>", items.concat());
    match items.split_at_checked(MAX_SHOWN) {
        _ if items.is_empty() => "<p>Nobody lied, and nothing was made to fail.</p>".to_owned(),
        Some((first, rest)) if rest.len() > 1 => {
            listed(first) + &folded(&format!("{} more", rest.len()), &listed(rest))
        }
        _ => listed(&items),
    }
}

fn describe(plan: &Plan, fault: &Fault) -> String {
    let victims = who(plan, fault.victims());
    match fault {
        Fault::Kill { .. } => format!("{victims} went down"),
        Fault::Pause { .. } => format!("{victims} froze"),
        Fault::Resume { .. } => format!("{victims} went on again"),
        Fault::Backup { .. } => format!("a backup was made of {victims}"),
        Fault::Restart { disk, reboot, .. } => {
            let disk = match disk {
                Disk::Intact => "an intact disk",
                Disk::Old => "an old disk",
                Disk::Empty => "an empty disk",
                Disk::Damaged => "a damaged disk",
            };
            format!("{victims} {} with {disk}", if *reboot { "rebooted" } else { "restarted" })
        }
        Fault::Partition { sides, one_way } => {
            let sides: Vec<_> = sides.iter().map(|side| who(plan, side)).collect();
            let way = if *one_way { ", in one direction," } else { "" };
            format!("the network was cut{way} between {}", sides.join(" and "))
        }
        Fault::Degrade { validators, delay_ms, loss_percent } => {
            format!(
                "the links of {} gained {delay_ms} ms of delay and {loss_percent}% loss",
                who(plan, validators)
            )
        }
        Fault::Heal => "the network healed".to_owned(),
        Fault::Slow { us_per_transfer: 0, .. } => "all ran at full speed again".to_owned(),
        Fault::Slow { validators, us_per_transfer } => {
            let us = number((*us_per_transfer).into(), 0);
            format!("{} slowed down by {us} µs for each transfer checked", who(plan, validators))
        }
    }
}

/// "3 validators (19.5% of the stake)". Some of `ids` may be followers.
fn who(plan: &Plan, ids: &[ValidatorId]) -> String {
    let (validators, followers): (Vec<_>, Vec<_>) = ids.iter().partition(|id| plan.ids().contains(id));
    let percent = stake::to_percent(plan.stake_of(validators.iter().copied()));
    let named = match validators.len() {
        count if count == plan.roles.len() => "every validator".to_owned(),
        count => format!("{} ({percent:.1}% of the stake)", counted(count, "validator")),
    };
    match (validators.len(), followers.len()) {
        (_, 0) => named,
        (0, count) => counted(count, "follower"),
        (_, count) => format!("{named} and {}", counted(count, "follower")),
    }
}
