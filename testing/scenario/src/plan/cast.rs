//! Who is where with what stake, who lies, and whom each fault strikes.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_chain::{Stake, ValidatorId};

use super::Plan;
use crate::fault::{Disk, Fault, Timed, Who};
use crate::lie::Lie;
use crate::profile::{Profile, Region};
use crate::scenario::{Group, Scenario};
use crate::seed;
use crate::stake::{self, TOTAL_STAKE};

/// A validator's part in a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Role {
    /// Where it is.
    pub region: Region,
    /// Its stake in the genesis. Keys that a change brings have none there.
    pub stake: Stake,
    /// Its group.
    pub group: Option<String>,
    /// How it lies.
    pub lie: Option<Lie>,
}

/// Every validator's role: the groups first, then the rest.
pub(super) fn roles(scenario: &Scenario) -> Result<Vec<Role>> {
    let mut roles = Vec::new();
    for group in &scenario.groups {
        roles.extend(group_roles(&scenario.profile, group)?);
    }
    let count = scenario.validators.checked_sub(roles.len() as u64);
    let count = count.context("the groups have more members than `validators` allows")?;
    let left = TOTAL_STAKE.checked_sub(roles.iter().map(|role| role.stake).sum());
    let left = left.context("the groups hold more than all the stake")?;
    ensure!((count == 0) == (left == 0), "the groups must leave both validators and stake over, or neither");
    let rest = stake::spread(&scenario.profile, count, left).into_iter();
    roles.extend(rest.map(|(region, stake)| Role { region, stake, group: None, lie: None }));
    ensure!(roles.iter().all(|role| role.stake > 0), "a validator would have no stake; give its group more");
    let lie = scenario.lie.unwrap_or(default_lie(scenario));
    for liar in honest_share(&roles, scenario.byzantine_percent, scenario.seed, "liars") {
        roles[usize::from(liar)].lie = Some(lie);
    }
    Ok(roles)
}

/// Where stake crashes, the seed picks liars that equivocate or liars that withhold. `example-44` does both.
fn default_lie(scenario: &Scenario) -> Lie {
    match (scenario.crash_percent > 0.0, scenario.seed % 2) {
        (false, _) => Lie::Mix,
        (true, 1) => Lie::Equivocating,
        (true, _) => Lie::Withholding,
    }
}

fn group_roles(profile: &Profile, group: &Group) -> Result<Vec<Role>> {
    let sound = (1..=2048).contains(&group.count) && (0.0..=100.0).contains(&group.stake_percent);
    ensure!(sound, "group {:?} needs a count from 1 to 2048 and a stake_percent up to 100", group.name);
    let stake = stake::of_percent(group.stake_percent);
    let stake_zipf = group.stake_zipf.unwrap_or(profile.stake_zipf);
    let profile = Profile { stake_zipf, ..profile.clone() };
    profile.check()?;
    let members = match &group.region {
        None => stake::spread(&profile, group.count, stake),
        Some(name) => {
            let region = profile.region(name)?;
            stake::zipf(stake, group.count, stake_zipf).into_iter().map(|stake| (region, stake)).collect()
        }
    };
    let role = |(region, stake)| Role { region, stake, group: Some(group.name.clone()), lie: group.lie };
    Ok(members.into_iter().map(role).collect())
}

/// Whom a fault strikes that names so much of the stake.
pub(super) fn victims(roles: &[Role], percent: f64, seed: u64) -> Vec<ValidatorId> {
    honest_share(roles, percent, seed, "victims")
}

fn honest_share(roles: &[Role], percent: f64, seed: u64, purpose: &str) -> Vec<ValidatorId> {
    let honest = (0..)
        .zip(roles)
        .filter(|(_, role)| role.lie.is_none() && role.stake > 0)
        .map(|(id, role)| (id, role.stake));
    let limit = stake::of_percent(percent).min(TOTAL_STAKE);
    stake::closest(honest.collect(), limit, &mut seed::rng(seed, purpose, 0))
}

/// The scenario's faults, in order of time and with their victims named.
pub(super) fn faults(plan: &Plan) -> Result<Vec<Timed>> {
    let scenario = &plan.scenario;
    let mut asked = scenario.faults.clone();
    if scenario.crash_percent > 0.0 {
        let fault = Fault::Kill { validators: Who::Percent(scenario.crash_percent) };
        asked.push(Timed { at_s: scenario.load_seconds() / 3.0, outside: false, fault });
    }
    asked.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let (mut faults, mut backed_up) = (Vec::new(), Vec::new());
    for Timed { at_s, outside, fault } in asked {
        let mut fault = resolve(plan, &fault).with_context(|| format!("in the fault at {at_s} s"))?;
        if let Fault::Restart { reboot, .. } = &mut fault {
            // From outside it is the whole host that comes back, also where the lab only plays that.
            *reboot |= outside;
        }
        let is_spared = |party: &&[ValidatorId]| party.iter().all(|id| plan.ids().contains(id));
        ensure!(
            !fault.is_about_links() || fault.parties().iter().all(is_spared),
            "the fault at {at_s} s names a follower, but those speak HTTP, which the lab does not shape"
        );
        match &fault {
            Fault::Backup { validators } => backed_up.extend(validators.iter().copied()),
            Fault::Restart { validators, disk: Disk::Old, .. } => ensure!(
                validators.iter().all(|id| backed_up.contains(id)),
                "the restart at {at_s} s wants an old disk; put a `backup` of the same validators before it"
            ),
            _ => {}
        }
        // One machine that plays all regions has no outside.
        faults.push(Timed { at_s, outside: outside && !plan.is_shaped(), fault });
    }
    for (place, timed) in faults.iter().enumerate().filter(|_| !plan.is_shaped()) {
        check_on_real_hosts(plan, timed, &faults[place + 1..])
            .with_context(|| format!("in the fault at {} s", timed.at_s))?;
    }
    Ok(faults)
}

/// The faults around one boundary, likewise.
pub(super) fn boundary_faults(plan: &Plan, asked: &[Timed<Who>]) -> Result<Vec<Timed>> {
    ensure!(plan.is_shaped(), "faults are timed from a boundary only on one machine");
    ensure!(asked.is_sorted_by_key(|timed| timed.at_s), "list a boundary's faults in order of time");
    asked
        .iter()
        .map(|it| Ok(Timed { at_s: it.at_s, outside: false, fault: resolve(plan, &it.fault)? }))
        .collect()
}

fn check_on_real_hosts(plan: &Plan, Timed { outside, fault, .. }: &Timed, later: &[Timed]) -> Result<()> {
    ensure!(
        !matches!(fault, Fault::Slow { .. }),
        "real hosts run the shipped program, which cannot be slowed"
    );
    if !outside {
        ensure!(
            !fault.is_about_links(),
            "the lab cannot touch real links; say `outside = true`, and see to it"
        );
        return Ok(());
    }
    let of_disks =
        matches!(fault, Fault::Backup { .. } | Fault::Restart { disk: Disk::Old | Disk::Damaged, .. });
    ensure!(!of_disks, "only the lab can back up or damage a disk");
    for party in fault.parties() {
        for place in plan.hosts_of(party) {
            let (host, whole) =
                (&plan.hosts[place], plan.validators_on(place).iter().all(|id| party.contains(id)));
            ensure!(whole, "it strikes only some validators of {}; keep hosts for their group", host.address);
            ensure!(!host.load, "it strikes {}, which offers load", host.address);
        }
    }
    if let Fault::Kill { validators } = fault {
        let restarts = later.iter().filter(|it| it.outside && matches!(it.fault, Fault::Restart { .. }));
        let back: Vec<_> = restarts.flat_map(|it| it.fault.victims()).collect();
        ensure!(
            validators.iter().all(|id| back.contains(&id)),
            "a host that loses power must hand in its record; put an outside `restart` after it"
        );
    }
    Ok(())
}

/// Names the victims of `fault`.
fn resolve(plan: &Plan, fault: &Fault<Who>) -> Result<Fault> {
    let pick = |who| select(plan, who);
    Ok(match *fault {
        Fault::Kill { ref validators } => Fault::Kill { validators: pick(validators)? },
        Fault::Pause { ref validators } => Fault::Pause { validators: pick(validators)? },
        Fault::Resume { ref validators } => Fault::Resume { validators: pick(validators)? },
        Fault::Backup { ref validators } => Fault::Backup { validators: pick(validators)? },
        Fault::Restart { ref validators, disk, reboot } => {
            Fault::Restart { validators: pick(validators)?, disk, reboot }
        }
        Fault::Degrade { ref validators, delay_ms, loss_percent } => {
            let sound = (0.0..=60_000.0).contains(&delay_ms) && (0.0..=100.0).contains(&loss_percent);
            ensure!(sound, "delay_ms must be from 0 to 60000, and loss_percent from 0 to 100");
            Fault::Degrade { validators: pick(validators)?, delay_ms, loss_percent }
        }
        Fault::Partition { sides: ref asked, one_way } => {
            ensure!(asked.len() >= 2, "a partition needs two sides or more");
            let mut sides: Vec<Vec<ValidatorId>> = Vec::new();
            for who in asked {
                let mut side = pick(who)?;
                side.retain(|id| !sides.iter().any(|earlier| earlier.contains(id)));
                sides.push(side);
            }
            Fault::Partition { sides, one_way }
        }
        Fault::Heal => Fault::Heal,
        Fault::Slow { ref validators, us_per_transfer } => {
            Fault::Slow { validators: pick(validators)?, us_per_transfer }
        }
    })
}

fn select(plan: &Plan, who: &Who) -> Result<Vec<ValidatorId>> {
    let Plan { scenario, roles, .. } = plan;
    let those = |wanted: &dyn Fn(&Role) -> bool| {
        (0..).zip(roles).filter(|(_, role)| wanted(role)).map(|(id, _)| id).collect::<Vec<_>>()
    };
    let chosen = match who {
        Who::All | Who::Rest => those(&|_| true),
        Who::Percent(percent) => return Ok(victims(roles, *percent, scenario.seed)),
        Who::Group(name) => those(&|role| role.group.as_ref() == Some(name)),
        Who::Region(name) => {
            let region = scenario.profile.region(name)?;
            those(&|role| role.region == region)
        }
        Who::Regions(names) => {
            let regions =
                names.iter().map(|name| scenario.profile.region(name)).collect::<Result<Vec<_>>>()?;
            those(&|role| regions.contains(&role.region))
        }
        Who::Hosts(addresses) => {
            let on = |address: &String| plan.host(address).map(|host| plan.validators_on(host));
            addresses.iter().map(on).collect::<Result<Vec<_>>>()?.concat()
        }
        Who::Followers => plan.followers().collect(),
        Who::Newcomers => (plan.founders().end..plan.ids().end).collect(),
        Who::Leavers => plan.changes.iter().flat_map(|it| [it.removed, it.replaced[0]]).collect(),
        Who::Ids(ids) => ids.clone(),
    };
    let exist = !chosen.is_empty() && chosen.iter().all(|id| plan.nodes().contains(id));
    ensure!(exist, "{who:?} names no validator, or one that does not exist");
    Ok(chosen)
}
