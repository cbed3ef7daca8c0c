//! A whole run on one machine, and the loop that looks after a host's validators.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, stream};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tidewater_api::Links;
use tidewater_report::Report;
use tidewater_report::record;
use tidewater_scenario::Scenario;
use tidewater_scenario::clock::{Micros, SECOND, from_seconds, now_us};
use tidewater_scenario::files;
use tidewater_scenario::plan::{FreePorts, Host, Plan};

use crate::cluster::{Cluster, last_lines};
use crate::flood;
use crate::http::{Api, is_back};
use crate::load::{Load, WARM_UP_US};
use crate::machine::Meter;

const TEND_INTERVAL: Duration = Duration::from_millis(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const LAUNCH_PATIENCE_US: Micros = 120 * SECOND;
const LAUNCH_PATIENCE_PER_VALIDATOR_US: Micros = SECOND / 2;
const LINKS_PATIENCE_US: Micros = 30 * SECOND;
const POLLS_AT_ONCE: usize = 16;

/// Runs `scenario` on this machine, and leaves the record and the report in `out`. The validators' data goes under
/// `scratch`, and is removed however the run ends.
pub fn run(scenario: Scenario, out: &Path, scratch: &Path) -> Result<Report> {
    let interrupted = interruption()?;
    files::create_dir(out)?;
    record::clear(out)?;
    let scratch = tempfile::Builder::new().prefix("scratch-").tempdir_in(scratch);
    let scratch = scratch.context("cannot make a folder for the validators' data")?;
    let free = FreePorts::claim(scenario.processes().into())?;
    let plan = Plan::new(scenario, vec![Host::local()], free.ports.clone(), scratch.path().to_owned())?;
    let plan = Arc::new(Plan { genesis_ports: FreePorts::usual(free.ports.len()), ..plan });
    eprintln!("making keys for {} validators and {} accounts", plan.roles.len(), plan.scenario.accounts);
    plan.write(None, &scratch.path().join("data"))?;
    record::describe(&plan, out)?;

    let mut cluster = Cluster::new(plan.clone(), 0, out)?;
    cluster.launch()?;
    let (waiting, folder) = (plan.clone(), out.to_owned());
    let ready = thread::spawn(move || {
        let load = Load::prepare(waiting.clone(), 0, &folder)?;
        wait_until_voting(waiting)?;
        load.approve_first_change().map(|()| load)
    });
    tend(&mut cluster, None, |died| match died {
        Some(log) => bail!("a validator could not start: {}", last_lines(log)),
        None => Ok(ready.is_finished() || interrupted.load(Ordering::Relaxed)),
    })?;
    let load = outcome(ready)?;

    eprintln!("all are voting; offering load for {} s", plan.scenario.load_seconds());
    let start_us = now_us() + WARM_UP_US;
    let floods = flood::begin(&plan, out, start_us)?;
    let _meter = Meter::start(out, &plan.hosts[0].address, start_us)?;
    let offering = thread::spawn(move || load.offer(start_us));
    tend(&mut cluster, Some(start_us), |_| {
        Ok((offering.is_finished() && floods.iter().all(JoinHandle::is_finished))
            || interrupted.load(Ordering::Relaxed))
    })?;
    cluster.relent();
    outcome(offering)?;
    floods.into_iter().try_for_each(outcome)?;
    if plan.scenario.groups.iter().any(|group| !group.lives.is_empty()) {
        check_links(plan.clone())?;
    }
    drop(cluster);
    files::remove(&scratch.path().join("data"))?;
    eprintln!("checking the record");
    judge(plan, out, &interrupted)
}

/// Writes the report of the record in `dir`, unless it is interrupted.
pub(crate) fn judge(plan: Arc<Plan>, dir: &Path, interrupted: &AtomicBool) -> Result<Report> {
    let dir = dir.to_owned();
    let reporting = thread::spawn(move || Report::write(&plan, &dir));
    while !reporting.is_finished() && !interrupted.load(Ordering::Relaxed) {
        thread::sleep(TEND_INTERVAL);
    }
    outcome(reporting).context("the run is over, but its record has no report")
}

/// A flag that SIGINT, SIGTERM and SIGHUP raise, instead of ending the process before it has cleaned up.
pub fn interruption() -> Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// Looks after the validators until `done` says so. It is told the log of any that ends unasked. Given the start of
/// the load, the plan's faults that are still to come are inflicted on time, but for those from outside.
pub(crate) fn tend(
    cluster: &mut Cluster,
    start_us: Option<Micros>,
    mut done: impl FnMut(Option<&Path>) -> Result<bool>,
) -> Result<()> {
    let plan = cluster.plan().clone();
    let timed = start_us.iter().flat_map(|start_us| {
        plan.faults.iter().filter(|t| !t.outside).map(move |t| (start_us + from_seconds(t.at_s), t))
    });
    let began_us = now_us();
    let mut faults = timed.skip_while(|(due_us, _)| *due_us < began_us).peekable();
    while !done(None)? {
        while let Some((_, timed)) = faults.next_if(|(due_us, _)| *due_us <= now_us()) {
            eprintln!("{:5.1} s: {}", timed.at_s, timed.fault);
            cluster.inflict(&timed.fault)?;
        }
        if let Some(since_load_us) = start_us.and_then(|start_us| now_us().checked_sub(start_us)) {
            cluster.starve(since_load_us);
        }
        cluster.follow_changes()?;
        for log in cluster.reap()? {
            eprintln!("a validator ended unasked; see {}", log.display());
            done(Some(&log))?;
        }
        thread::sleep(TEND_INTERVAL);
    }
    Ok(())
}

pub(crate) fn outcome<T>(work: JoinHandle<Result<T>>) -> Result<T> {
    ensure!(work.is_finished(), "interrupted");
    work.join().map_err(|_| anyhow!("a thread of the lab panicked"))?
}

/// A chain lives with a few links down, so its figures do not show that those who have moved or been upgraded have all of theirs.
fn check_links(plan: Arc<Plan>) -> Result<()> {
    let (api, runtime) =
        (Api::new(plan.clone())?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let deadline_us = now_us() + LINKS_PATIENCE_US;
    let is_whole = |links: &Links| {
        let newest = links.versions.iter().find(|it| it.version == links.newest_version);
        newest.is_some_and(|it| usize::from(it.validators) + 1 == plan.roles.len())
    };
    for id in plan.ids() {
        let links = || runtime.block_on(api.status(id)).and_then(|status| status.links);
        while !links().as_ref().is_some_and(is_whole) {
            ensure!(
                now_us() < deadline_us,
                "validator {id} does not end with a link to every other, in its newest version: {:?}",
                links()
            );
            thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Waits until all validators of the plan say that they vote and serve, and all followers that they serve.
fn wait_until_voting(plan: Arc<Plan>) -> Result<()> {
    let deadline_us =
        now_us() + LAUNCH_PATIENCE_US + LAUNCH_PATIENCE_PER_VALIDATOR_US * plan.roles.len() as u64;
    let (mut waiting, api): (Vec<_>, _) =
        (plan.founders().chain(plan.followers()).collect(), Api::new(plan)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    while !waiting.is_empty() {
        let count = waiting.len();
        ensure!(
            now_us() < deadline_us,
            "{count} validators are not voting yet; see inside/{}.log",
            waiting[0]
        );
        thread::sleep(POLL_INTERVAL);
        let not_yet = async |id| api.status(id).await.is_none_or(|status| !is_back(&status)).then_some(id);
        let polls = stream::iter(waiting).map(not_yet).buffered(POLLS_AT_ONCE);
        waiting = runtime.block_on(polls.filter_map(async |id| id).collect());
    }
    Ok(())
}
