//! The scenario's weak machines: their validators are confined to a few cores, and stopped in bursts.

use std::collections::BTreeMap;
use std::fs;
use std::process::Child;

use anyhow::{Result, ensure};
use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidewater_chain::ValidatorId;
use tidewater_scenario::clock::{MS, Micros};
use tidewater_scenario::machines::{Weakness, is_stolen};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::seed;

struct Victim {
    weakness: Weakness,
    cores: Option<CpuSet>,
    key: u64,
    /// The process that was last seen, and whether we have stopped it.
    seen: Option<(u32, bool)>,
}

/// While it lives, the weak machines' cores are kept from the thread that made it, and from all that this starts.
pub(super) struct Starver {
    victims: BTreeMap<ValidatorId, Victim>,
    all_cores: CpuSet,
}

impl Starver {
    pub(super) fn new(plan: &Plan) -> Result<Self> {
        let (all_cores, mut victims) = (sched_getaffinity(None)?, BTreeMap::new());
        let mut left = all_cores;
        for (weakness, validators) in plan.weak_machines() {
            let cores = weakness.cores.map(|count| take(&mut left, count.get())).transpose()?;
            for id in validators {
                let key = seed::rng(plan.scenario.seed, "stolen", id.into()).random();
                victims.insert(id, Victim { weakness, cores, key, seen: None });
            }
        }
        sched_setaffinity(None, &left)?;
        Ok(Self { victims, all_cores })
    }

    /// To be called every few milliseconds of the load, for each validator that is neither dead nor paused.
    pub(super) fn starve(&mut self, id: ValidatorId, process: &Child, since_load_us: Micros) {
        let Some(Victim { weakness, cores, key, seen }) = self.victims.get_mut(&id) else { return };
        let was_stopped = seen.filter(|(pid, _)| *pid == process.id()).map(|(_, stopped)| stopped);
        if let (None, Some(cores)) = (was_stopped, cores) {
            confine(process, cores);
        }
        let burst = (since_load_us + (*key >> 32)) / (weakness.burst_ms * MS);
        let stops = is_stolen(*key, burst, weakness.stolen_percent / 100.0);
        if stops != was_stopped.unwrap_or(false) {
            // One that has just died is reported by `reap`.
            let _ = kill_process(Pid::from_child(process), if stops { Signal::STOP } else { Signal::CONT });
        }
        *seen = Some((process.id(), stops));
    }

    /// From now on [`Self::starve`] stops nobody, and wakes those that it has stopped.
    pub(super) fn relent(&mut self) {
        self.victims.values_mut().for_each(|victim| victim.weakness.stolen_percent = 0.0);
    }
}

impl Drop for Starver {
    fn drop(&mut self) {
        let _ = sched_setaffinity(None, &self.all_cores);
    }
}

fn take(left: &mut CpuSet, count: usize) -> Result<CpuSet> {
    ensure!(
        left.count() as usize > count,
        "the scenario's weak machines would leave no core to the lab; run it on more cores"
    );
    let mut taken = CpuSet::new();
    (0..CpuSet::MAX_CPU).filter(|&core| left.is_set(core)).take(count).for_each(|core| taken.set(core));
    (0..CpuSet::MAX_CPU).filter(|&core| taken.is_set(core)).for_each(|core| left.unset(core));
    Ok(taken)
}

/// Threads inherit their cores, so the second pass catches those that were being started during the first.
fn confine(process: &Child, cores: &CpuSet) {
    let threads = || fs::read_dir(format!("/proc/{}/task", process.id())).into_iter().flatten().flatten();
    for thread in (0..2).flat_map(|_| threads()) {
        if let Some(thread) = thread.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?)) {
            let _ = sched_setaffinity(Some(thread), cores);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use tidewater_scenario::Scenario;
    use tidewater_scenario::plan::Host;

    use super::*;

    fn plan(cores: u32) -> Plan {
        let machine = Some(Weakness { cores: (cores as usize).try_into().ok(), ..Weakness::default() });
        let scenario = Scenario { validators: 1, machine, ..Scenario::default() };
        Plan::new(scenario, vec![Host::local()], vec![1], Default::default()).unwrap()
    }

    #[test]
    fn no_victim_stays_stopped_once_the_starver_relents() {
        let mut starver = Starver::new(&plan(0)).unwrap();
        starver.victims.values_mut().for_each(|victim| victim.weakness.stolen_percent = 100.0);
        let mut process = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let is_stopped = [false, true].map(|relents| {
            relents.then(|| starver.relent());
            starver.starve(0, &process, 0);
            starver.victims[&0].seen.unwrap().1
        });
        process.kill().and_then(|()| process.wait()).unwrap();
        assert_eq!(is_stopped, [true, false]);
    }

    #[test]
    fn a_weak_machine_has_its_cores_to_itself_until_the_run_ends() {
        let all = sched_getaffinity(None).unwrap();
        assert!(Starver::new(&plan(all.count())).is_err());
        let mut starver = Starver::new(&plan(1)).unwrap();
        let mut process = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        starver.starve(0, &process, 0);
        let [ours, theirs] = [None, Some(Pid::from_child(&process))].map(|it| sched_getaffinity(it).unwrap());
        process.wait().unwrap();
        assert_eq!((ours.count(), theirs.count()), (all.count() - 1, 1));
        assert!((0..CpuSet::MAX_CPU).all(|core| !(ours.is_set(core) && theirs.is_set(core))));
        drop(starver);
        assert_eq!(sched_getaffinity(None).unwrap(), all);
    }
}
