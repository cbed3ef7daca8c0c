//! The keeper calls each step once the hosts are ready for it, and in the end judges the records.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use std::{fs, mem, thread};

use anyhow::{Result, bail, ensure};
use tidewater_report::record::{self, Happening, Line, Log, RUN_FILE, SICK_FILE};
use tidewater_scenario::clock::{Micros, SECOND, from_seconds, now_us, to_seconds};
use tidewater_scenario::fault::{Fault, Timed};
use tidewater_scenario::{files, stake};
use tokio::runtime::Runtime;

use super::desk::Desk;
use super::talk::{Stage, Step};
use super::{Fleet, Run};
use crate::load::WARM_UP_US;
use crate::{machine, run};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// Time for every host to hear of the start, though a question or two is lost.
const LEAD_US: Micros = WARM_UP_US + 3 * SECOND;
/// How many times the patience with silence a host gets for a step.
const STEP_PATIENCE: Micros = 4;
/// And for the audit, or to hand in the records of its load: each is the whole chain, over a long way.
const BULK_PATIENCE: Micros = 20;
const MAX_NAMED: usize = 20;

pub(super) struct Keeper {
    fleet: Arc<Fleet>,
    desk: Arc<Desk>,
    /// No silence counts before this: faults may cut any host off until the load ends.
    excused_until_us: Micros,
    finished: usize,
    /// The hosts that the runs go on without, each with why, and from when its validators count as crashed.
    sick: BTreeMap<usize, (String, Micros)>,
    _server: Runtime,
}

/// A host that has not done a step, and why.
type Laggard = (usize, String);

impl Keeper {
    pub(super) fn open(fleet: Arc<Fleet>) -> Result<Self> {
        for run in &fleet.runs {
            files::remove(&run.incoming)?;
            files::remove(&run.out)?;
            files::create_dir(&run.out)?;
        }
        let (desk, server) = Desk::open(fleet.clone())?;
        Ok(Self {
            fleet,
            desk,
            excused_until_us: now_us(),
            finished: 0,
            sick: BTreeMap::new(),
            _server: server,
        })
    }

    /// Returns once no other host is needed. Says how many runs were finished, and why no more.
    pub(super) fn conduct(mut self) -> (usize, Option<String>) {
        let fleet = self.fleet.clone();
        let runs = fleet
            .runs
            .iter()
            .try_for_each(|run| self.make(run).map_err(|error| format!("{}: {error:#}", run.name)));
        let failure = runs.err();
        if let Some(why) = &failure {
            eprintln!("giving up: {why}");
        }
        self.excused_until_us = self.excused_until_us.min(now_us());
        self.desk.roll.lock().call.failure.clone_from(&failure);
        let gathered = self.gather().err().map(|error| format!("{error:#}"));
        (self.finished, failure.or(gathered))
    }

    fn make(&mut self, run: &Run) -> Result<()> {
        let (fleet, number) = (self.fleet.clone(), self.finished);
        let step_us = STEP_PATIENCE * fleet.patience_us;
        let approving_us = if run.plan.changes.is_empty() { 0 } else { BULK_PATIENCE * fleet.patience_us };
        for (step, what) in [(Step::Prepare, "prepared"), (Step::Launch, "voting")] {
            let began_us = now_us();
            self.call(number, step);
            self.insist(run, what, |_| true, began_us + step_us + approving_us)?;
            println!("{}: all {what} after {:.1} s", run.name, to_seconds(now_us() - began_us));
        }
        let (scenario, outside) = (&run.plan.scenario, run.plan.faults.iter().find(|timed| timed.outside));
        let notice_us = outside.map_or(0, |first| fleet.notice_us.saturating_sub(from_seconds(first.at_s)));
        let start_us = now_us() + LEAD_US.max(notice_us);
        self.desk.roll.lock().call.start_us = start_us;
        self.call(number, Step::Load);
        let schedule = schedule(run, start_us)?;
        print!("{schedule}");
        files::write(&run.out.join("schedule.txt"), schedule)?;
        self.excused_until_us = start_us + from_seconds(scenario.load_seconds());
        let drained_us = self.excused_until_us + from_seconds(scenario.drain_seconds);
        let offers_load = |host: usize| fleet.hosts[host].load;
        self.insist(run, "done with the load", offers_load, drained_us + BULK_PATIENCE * fleet.patience_us)?;

        self.call(number, Step::Stop);
        let lost = self.wait_out(|_| true, now_us() + step_us);
        self.take_in(run, |host| !offers_load(host), &lost)?;
        let unexcused = if self.give_up(run, &lost) { &[] } else { &lost[..] };
        self.note_faults_from_outside(run, start_us, unexcused)?;
        self.finished += 1;
        ensure!(unexcused.is_empty(), self.blame("stopped", unexcused));
        Ok(())
    }

    fn gather(&self) -> Result<()> {
        let Fleet { hosts, runs, patience_us, .. } = &*self.fleet;
        self.call(self.finished, Step::Leave);
        self.wait_out(|host| !hosts[host].load, now_us() + STEP_PATIENCE * patience_us);
        println!("the hosts that offer no load are free to go");
        let lost = self.wait_out(|host| hosts[host].load, now_us() + BULK_PATIENCE * patience_us);
        println!("all other hosts are free to go");
        runs[..self.finished].iter().try_for_each(|run| self.take_in(run, |host| hosts[host].load, &lost))?;
        ensure!(lost.is_empty(), self.blame("done handing in", &lost));
        Ok(())
    }

    fn call(&self, run: usize, step: Step) {
        self.desk.roll.lock().call.stage = Stage { run, step };
    }

    /// Goes on without the `lost` hosts, and says so, unless that would be too many.
    fn give_up(&mut self, run: &Run, lost: &[Laggard]) -> bool {
        let hosts = Vec::from_iter(self.sick.keys().chain(lost.iter().map(|(host, _)| host)).copied());
        let stake = run.plan.stake_of(hosts.iter().flat_map(|&host| run.plan.validators_on(host)));
        if hosts.iter().any(|&host| self.fleet.hosts[host].load)
            || stake::to_percent(stake) > self.fleet.sick_percent
        {
            return lost.is_empty();
        }
        let mut roll = self.desk.roll.lock();
        for (host, why) in lost {
            println!("{}: going on without {}, which {why}", run.name, self.fleet.hosts[*host].address);
            let last_word_us = roll.words[*host].as_ref().map_or(0, |word| word.at_us);
            self.sick.insert(*host, (why.clone(), last_word_us));
        }
        roll.call.sick = hosts;
        true
    }

    /// Waits until the `needed` hosts have done the step, and fails as soon as one will not that we cannot do without.
    fn insist(
        &mut self,
        run: &Run,
        what: &str,
        needed: impl Fn(usize) -> bool,
        deadline_us: Micros,
    ) -> Result<()> {
        loop {
            let (pending, lost) = self.look(&needed, deadline_us);
            let mut roll = self.desk.roll.lock();
            if let Some(why) = &roll.failure {
                bail!(why.clone());
            }
            let step = roll.call.stage.step;
            if step == Step::Prepare {
                roll.reborn.clear();
            }
            if let Some((host, _)) =
                roll.reborn.iter().find(|(host, _)| needed(*host) && !self.sick.contains_key(host))
            {
                bail!("{} was started again before all were {what}", self.fleet.hosts[*host].address);
            }
            drop(roll);
            ensure!(self.give_up(run, &lost), self.blame(what, &lost));
            if pending == 0 {
                return Ok(());
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }

    /// Waits until each `needed` host has done the step or is lost, and returns the lost.
    fn wait_out(&self, needed: impl Fn(usize) -> bool, deadline_us: Micros) -> Vec<Laggard> {
        loop {
            if let (0, lost) = self.look(&needed, deadline_us) {
                return lost;
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }

    /// Of the `needed` hosts that have not done the step: how many may yet, and those that will not.
    fn look(&self, needed: &impl Fn(usize) -> bool, deadline_us: Micros) -> (usize, Vec<Laggard>) {
        let (roll, now_us) = (self.desk.roll.lock(), now_us());
        let (stage, mut pending, mut lost) = (roll.call.stage, 0, Vec::new());
        for (host, word) in
            roll.words.iter().enumerate().filter(|(host, _)| needed(*host) && !self.sick.contains_key(host))
        {
            let heard_us = word.as_ref().map_or(0, |word| word.at_us);
            let silent = now_us > heard_us.max(self.excused_until_us) + self.fleet.patience_us;
            let why = match word {
                Some(word) if word.done >= Some(stage) => continue,
                None if silent || stage.step == Step::Leave => "was never heard from".to_owned(),
                Some(_) if silent => format!("has been silent for {:.0} s", to_seconds(now_us - heard_us)),
                Some(word) if word.failure.is_some() && stage.step != Step::Leave => {
                    format!("failed: {}", word.failure.as_deref().unwrap_or_default())
                }
                Some(word) if now_us > deadline_us => format!("is late: {}", word.remark),
                _ => {
                    pending += 1;
                    continue;
                }
            };
            lost.push((host, why));
        }
        (pending, lost)
    }

    fn blame(&self, what: &str, lost: &[Laggard]) -> String {
        let named = lost
            .iter()
            .take(MAX_NAMED)
            .map(|(host, why)| format!("{} {why}", self.fleet.hosts[*host].address));
        let count = format!("{} of {} hosts are not {what}", lost.len(), self.fleet.hosts.len());
        format!("{count}: {}", named.collect::<Vec<_>>().join("; "))
    }

    /// A power cut is recorded from the host's last sign of life, and the host records its own return. Of other
    /// faults from outside, only the scenario knows the time.
    fn note_faults_from_outside(&self, run: &Run, start_us: Micros, lost: &[Laggard]) -> Result<()> {
        let (log, mut roll) = (Log::open(&run.record, "outside")?, self.desk.roll.lock());
        let note = |at_us, fault| log.write(&Line { at_us, happening: Happening::Fault(fault) });
        let mut cuts = mem::take(&mut roll.reborn);
        cuts.extend(lost.iter().filter_map(|(host, _)| Some((*host, roll.words[*host].as_ref()?.at_us))));
        cuts.extend(self.sick.iter().map(|(&host, &(_, at_us))| (host, at_us)));
        let named = self.sick.iter().map(|(&host, (why, _))| (&self.fleet.hosts[host].address, why));
        files::write_json(&run.record.join(SICK_FILE), &BTreeMap::from_iter(named))?;
        for (host, at_us) in cuts {
            note(at_us, Fault::Kill { validators: run.plan.validators_on(host) });
        }
        for Timed { at_s, fault, .. } in run.plan.faults.iter().filter(|timed| timed.outside) {
            if !matches!(fault, Fault::Kill { .. } | Fault::Restart { .. }) {
                note(start_us + from_seconds(*at_s), fault.clone());
            }
        }
        log.check()
    }

    /// Half a record is left out, so that the report misses its host.
    fn take_in(&self, run: &Run, from: impl Fn(usize) -> bool, lost: &[Laggard]) -> Result<()> {
        let whole = |host: &usize| {
            from(*host) && !self.sick.contains_key(host) && lost.iter().all(|(other, _)| other != host)
        };
        for host in (0..self.fleet.hosts.len()).filter(whole) {
            let part = run.incoming.join(&self.fleet.hosts[host].address);
            record::merge(&part, &run.record)?;
            files::remove(&part)?;
        }
        Ok(())
    }
}

/// When the load begins, and what must be done from outside to which hosts, in Unix seconds.
fn schedule(run: &Run, start_us: Micros) -> Result<String> {
    let (plan, start_s) = (&run.plan, to_seconds(start_us));
    let mut text = format!("{start_s:.3} start {}\n", run.name);
    for Timed { at_s, fault, .. } in plan.faults.iter().filter(|timed| timed.outside) {
        write!(text, "{:.3} {fault}", start_s + at_s)?;
        for (place, party) in fault.parties().into_iter().enumerate() {
            write!(
                text,
                "{} {}",
                if place == 0 { ":" } else { " |" },
                plan.name_hosts(plan.hosts_of(party))
            )?;
        }
        text.push('\n');
    }
    Ok(text)
}

/// Judges a run's record, and puts into its `out` only what is small. Says whether it passed.
pub(super) fn report(fleet: &Fleet, run: &Run, interrupted: &AtomicBool) -> Result<bool> {
    println!("{}: checking the record in {}", run.name, run.record.display());
    machine::write_summary(&fleet.hosts, &run.record, &run.out)?;
    record::describe(&run.plan, &run.record)?;
    let report = run::judge(run.plan.clone(), &run.record, interrupted)?;
    println!("{report}");
    files::write(&run.out.join("summary.txt"), format!("{report}\n"))?;
    for name in ["report.json", "report.html", RUN_FILE] {
        fs::copy(run.record.join(name), run.out.join(name))?;
    }
    Ok(report.passed())
}
