//! Which validators share a machine, and what that machine has.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use tidewater_chain::ValidatorId;
use tidewater_report::record::machine::Second;
use tidewater_scenario::machines::{MOST_STOLEN, Machines, Weakness};
use tidewater_scenario::plan::{Host, Plan};
use tidewater_scenario::{files, seed};

use super::MS;
use super::processors::Supply;

/// One machine.
pub(super) struct Site {
    pub(super) validators: Vec<ValidatorId>,
    /// None if every thread has a core of its own, at all times.
    pub(super) supply: Option<Supply>,
    /// Whether its validators have one way out, with the scenario's limits, and see from the genesis that they are together.
    pub(super) shares_uplink: bool,
}

/// Places the validators of `plan`, and tells it their addresses.
pub(super) fn sites(plan: &mut Plan, machines: &Machines) -> Result<Vec<Site>> {
    let sound = Vec::from_iter(plan.ids().filter(|&id| plan.weakness(id).is_none()));
    let groups = match machines.cores {
        Some(_) => deal(plan, &sound, machines.per_machine),
        None => sound.chunks(machines.per_machine).map(Vec::from).collect(),
    };
    let mut stolen = vec![Vec::new(); groups.len()];
    if let Some(file) = &machines.recorded {
        stolen = sample(&read_stolen(file)?, groups.len());
        stolen.shuffle(&mut seed::rng(plan.scenario.seed, "recorded machines", 0));
    }
    let site = |(validators, stolen)| {
        let Machines { cores, cost_factor, burst_ms, .. } = *machines;
        let burst = burst_ms * MS;
        let supply = cores.map(|cores| Supply { cores, cost_factor, stolen, burst, stops_whole: false });
        Site { validators, supply, shares_uplink: true }
    };
    let mut sites = Vec::from_iter(groups.into_iter().zip(stolen).map(site));
    for (Weakness { cores, stolen_percent, burst_ms, .. }, validators) in plan.weak_machines() {
        let supply = Supply {
            cores: cores.map_or(f64::INFINITY, |cores| cores.get() as f64),
            cost_factor: machines.cost_factor,
            stolen: vec![stolen_percent / 100.0],
            burst: burst_ms * MS,
            stops_whole: true,
        };
        sites.push(Site { validators, supply: Some(supply), shares_uplink: false });
    }
    if machines.per_machine > 1 {
        name(plan, &sites);
    }
    Ok(sites)
}

/// As a fleet does: a machine has validators of one region and group, both large and small ones.
fn deal(plan: &Plan, validators: &[ValidatorId], per_machine: usize) -> Vec<Vec<ValidatorId>> {
    let mut pools = BTreeMap::<_, Vec<_>>::new();
    for &id in validators {
        pools.entry((plan.role(id).region, &plan.role(id).group)).or_default().push(id);
    }
    let hands = |pool: Vec<ValidatorId>| {
        let count = pool.len().div_ceil(per_machine);
        (0..count).map(move |first| pool.iter().copied().skip(first).step_by(count).collect())
    };
    pools.into_values().flat_map(hands).collect()
}

fn name(plan: &mut Plan, sites: &[Site]) {
    plan.hosts.clear();
    for site in sites {
        for together in site.validators.chunks(if site.shares_uplink { usize::MAX } else { 1 }) {
            together.iter().for_each(|&id| plan.placement[usize::from(id)] = plan.hosts.len());
            plan.hosts.push(Host { address: format!("machine-{}", plan.hosts.len()), ..Host::local() });
        }
    }
}

/// For each machine that ran validators, the share of its busy time that was stolen in each second. The best come first.
fn read_stolen(file: &Path) -> Result<Vec<Vec<f64>>> {
    let hosts: BTreeMap<String, Vec<Second>> = files::read_json(file)?;
    // Those that only offered load spoke TCP.
    let ran_validators = |seconds: &&Vec<Second>| seconds.iter().any(|it| it.datagrams_out > 100);
    let share = |it: &Second| (it.stolen_percent as f64 / it.busy_percent.max(1) as f64).min(MOST_STOLEN);
    let shares = |seconds: &Vec<Second>| Vec::from_iter(seconds.iter().map(share));
    let mut machines = Vec::from_iter(hosts.values().filter(ran_validators).map(shares));
    ensure!(!machines.is_empty(), "no machine in {} has sent datagrams, as validators do", file.display());
    let mean = |shares: &Vec<f64>| shares.iter().sum::<f64>() / shares.len() as f64;
    machines.sort_by(|a, b| mean(a).total_cmp(&mean(b)));
    Ok(machines)
}

/// So many of the `ranked`, with the same spread.
fn sample<T: Clone>(ranked: &[T], count: usize) -> Vec<T> {
    (0..count).map(|place| ranked[(2 * place + 1) * ranked.len() / (2 * count)].clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fewer_or_more_machines_than_were_recorded_have_the_same_spread() {
        assert_eq!(sample(&[1, 2, 3, 4, 5, 6], 2), [2, 5]);
        assert_eq!(sample(&[1, 2, 3], 3), [1, 2, 3]);
        assert_eq!(sample(&[1, 2], 4), [1, 1, 2, 2]);
    }
}
