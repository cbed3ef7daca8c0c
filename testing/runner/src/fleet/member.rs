//! Every host's part: it does the step that the keeper calls, as its own plan says.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use tidewater_chain::ValidatorId;
use tidewater_scenario::clock::{Micros, now_us, to_seconds};
use tidewater_scenario::files;

use super::line::Line;
use super::talk::{Call, Stage, Step};
use super::{Fleet, Run};
use crate::cluster::{Cluster, last_lines};
use crate::http::{Api, is_back};
use crate::load::{Load, WARM_UP_US};
use crate::machine::Meter;
use crate::run::{outcome, tend};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Member<'a> {
    fleet: &'a Fleet,
    interrupted: &'a AtomicBool,
    line: Line,
    cluster: Option<Cluster>,
    load: Option<Load>,
}

impl<'a> Member<'a> {
    pub(super) fn join(fleet: &'a Arc<Fleet>, interrupted: &'a AtomicBool) -> Result<Self> {
        Ok(Self { line: Line::open(fleet.clone())?, fleet, interrupted, cluster: None, load: None })
    }

    /// Follows the keeper to the end. Whatever goes wrong, the records of the runs that were finished are handed in.
    pub(super) fn serve(mut self) -> Result<()> {
        let followed = self.follow();
        self.cluster = None;
        let cleared = self.fleet.runs.iter().try_for_each(|run| files::remove(&run.data));
        if let Err(error) = &followed {
            self.line.say(|word| word.failure = Some(format!("{error:#}")));
        }
        let left = self.leave();
        followed.and(cleared).and(left)
    }

    fn follow(&mut self) -> Result<()> {
        let mut last = None;
        loop {
            let Call { stage, start_us, .. } = self.next_call(last)?;
            if stage.step == Step::Leave {
                return Ok(());
            }
            let run = &self.fleet.runs[stage.run];
            match stage.step {
                Step::Prepare => self.prepare(run, stage)?,
                Step::Launch if last.is_some() => self.launch(run, stage)?,
                Step::Load => self.offer(run, stage, start_us)?,
                Step::Stop => self.stop(run, stage)?,
                _ => bail!("it was started again during the launch"),
            }
            last = Some(stage);
        }
    }

    fn leave(self) -> Result<()> {
        let Call { stage, failure, .. } = loop {
            match self.line.call()? {
                Some(call) if call.sick.contains(&self.fleet.me) => return Ok(()),
                Some(call) if call.stage.step == Step::Leave => break call,
                Some(_) => thread::sleep(LOOK_INTERVAL),
                None => return Ok(()),
            }
        };
        if self.fleet.hosts[self.fleet.me].load {
            (0..stage.run).try_for_each(|run| self.hand_in(run))?;
        }
        self.report_done(stage);
        self.line.hang_up();
        failure.map_or(Ok(()), |why| bail!(why))
    }

    fn next_call(&self, last: Option<Stage>) -> Result<Call> {
        loop {
            match self.call()? {
                Some(call) if Some(call.stage) > last => return Ok(call),
                _ => thread::sleep(LOOK_INTERVAL),
            }
        }
    }

    fn call(&self) -> Result<Option<Call>> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        let call = self.line.call()?;
        let is_left_out = call.as_ref().is_some_and(|call| call.sick.contains(&self.fleet.me));
        ensure!(!is_left_out, "the keeper has given this host up, and goes on without it");
        Ok(call)
    }

    fn is_over(&self, stage: Stage) -> Result<bool> {
        Ok(self.call()?.is_some_and(|call| call.stage > stage))
    }

    fn report_done(&self, stage: Stage) {
        self.line.say(|word| word.done = Some(stage));
    }

    fn remark(&self, remark: impl Into<String>) {
        self.line.say(|word| word.remark = remark.into());
    }

    fn prepare(&mut self, run: &Run, stage: Stage) -> Result<()> {
        self.remark("it is making keys");
        [&run.plan.dir, &run.record, &run.data].into_iter().try_for_each(|dir| files::remove(dir))?;
        self.write_plan(run)?;
        let offers_load = self.fleet.hosts[self.fleet.me].load;
        self.load =
            offers_load.then(|| Load::prepare(run.plan.clone(), self.fleet.me, &run.record)).transpose()?;
        self.report_done(stage);
        Ok(())
    }

    /// It is synced, for making the accounts again after a power cut would hold up the validators' return.
    fn write_plan(&self, run: &Run) -> Result<()> {
        run.plan.write(Some(self.fleet.me), &run.data)?;
        files::sync(&run.plan.dir)
    }

    fn launch(&mut self, run: &Run, stage: Stage) -> Result<()> {
        let mut cluster = Cluster::new(run.plan.clone(), self.fleet.me, &run.record)?;
        cluster.launch()?;
        let (api, mut waiting) = (Api::new(run.plan.clone())?, cluster.ids());
        waiting.retain(|id| run.plan.founders().contains(id));
        let mut approving =
            self.load.take().map(|load| thread::spawn(|| load.approve_first_change().map(|()| load)));
        tend(&mut cluster, None, |died| {
            if let Some(log) = died {
                bail!("a validator could not start: {}", last_lines(log));
            }
            if let Some(approved) = approving.take_if(|approving| approving.is_finished()) {
                self.load = Some(outcome(approved)?);
            }
            if waiting.is_empty() && approving.is_none() {
                self.report_done(stage);
            } else if waiting.is_empty() {
                self.remark("the operators are approving the first change");
            } else {
                self.remark(format!("validators {waiting:?} are not voting on a chain that moves"));
                thread::sleep(STATUS_INTERVAL);
                waiting = self.line.block_on(not_ready(&api, run, &waiting));
            }
            self.is_over(stage)
        })?;
        self.cluster = Some(cluster);
        Ok(())
    }

    fn offer(&mut self, run: &Run, stage: Stage, start_us: Micros) -> Result<()> {
        let mut cluster = match self.cluster.take() {
            Some(cluster) => {
                let has_duties = self.load.is_some() || run.plan.faults.iter().any(|timed| !timed.outside);
                ensure!(
                    !has_duties || now_us() + WARM_UP_US / 2 < start_us,
                    "it heard of the start too late"
                );
                cluster
            }
            None => self.come_back(run)?,
        };
        eprintln!("{}: the load begins at {:.3}", run.name, to_seconds(start_us));
        self.remark("it is offering load, or auditing");
        let _meter = Meter::start(&run.record, &self.fleet.hosts[self.fleet.me].address, start_us)?;
        let mut offering = self.load.take().map(|load| thread::spawn(move || load.offer(start_us)));
        tend(&mut cluster, Some(start_us), |_| {
            if let Some(offered) = offering.take_if(|offering| offering.is_finished()) {
                outcome(offered)?;
                self.report_done(stage);
            }
            self.is_over(stage)
        })
    }

    /// After a power cut. A machine that has been replaced has lost even its plan.
    fn come_back(&self, run: &Run) -> Result<Cluster> {
        ensure!(!self.fleet.hosts[self.fleet.me].load, "it was started again while it offered load");
        if !run.plan.is_written() {
            self.write_plan(run)?;
        }
        let mut cluster = Cluster::new(run.plan.clone(), self.fleet.me, &run.record)?;
        cluster.relaunch()?;
        Ok(cluster)
    }

    fn stop(&mut self, run: &Run, stage: Stage) -> Result<()> {
        self.cluster = None;
        if !self.fleet.hosts[self.fleet.me].load {
            self.hand_in(stage.run)?;
        }
        self.report_done(stage);
        files::remove(&run.data)
    }

    /// The keeper's own record is where the others' are put.
    fn hand_in(&self, run: usize) -> Result<()> {
        self.remark("it is handing in its record");
        if self.fleet.me == self.fleet.keeper { Ok(()) } else { self.line.hand_in(run) }
    }
}

/// A final block shows that a validator hears the others. A liar need not show one.
async fn not_ready(api: &Api, run: &Run, validators: &[ValidatorId]) -> Vec<ValidatorId> {
    let ask = async |&id: &ValidatorId| {
        let status = api.status(id).await.filter(is_back);
        status.is_none_or(|status| status.height == 0 && run.plan.is_honest(id)).then_some(id)
    };
    join_all(validators.iter().map(ask)).await.into_iter().flatten().collect()
}
