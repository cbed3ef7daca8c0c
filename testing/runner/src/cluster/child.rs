//! The inside of a validator that lies, or whose links are shaped: the real node, with the lab's hooks.

use std::io::stdin;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{process, thread};

use anyhow::{Context, Result, ensure};
use tidewater_chain::ValidatorId;
use tidewater_liars::LyingArchivist;
use tidewater_node::{Config, Hooks};
use tidewater_report::record::trace;
use tidewater_scenario::brake::Brake;
use tidewater_scenario::fault::Fault;
use tidewater_scenario::flood::Flood;
use tidewater_scenario::lie::Lie;
use tidewater_scenario::plan::Plan;

use super::nat::Nat;
use super::shaping::Shaper;
use super::slow_disk::SlowDisk;
use crate::flood::{Flooder, Junk, Stuffer};

/// Runs validator `id` of the plan in `plan_dir`, which has started `starts` times before. Faults of its links and workers arrive as lines on its standard input, and it
/// ends when that does.
pub fn run_validator(plan_dir: &Path, id: ValidatorId, inside: &Path, starts: usize) -> Result<()> {
    // A paused process would not notice the end of its input.
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    rustix::thread::set_name(c"tidewater-lab")?;
    tracing_subscriber::fmt().with_ansi(false).init();
    let plan = Plan::open(plan_dir)?;
    ensure!(plan.ids().contains(&id), "the plan has no validator {id}");
    let life = plan.life(id, starts);
    let mut config = Config { link_versions: life.link_versions, ..Config::load(plan.config_path(id))? };
    let elsewhere = IpAddr::from([127, 1, starts as u8, 1]);
    if life.moved || life.nat {
        config.listen.iter_mut().for_each(|listen| listen.set_ip(elsewhere));
        // It must not announce the address that it has left.
        config.moved.retain(|_, address| *address != plan.address(id));
    }
    let nat =
        life.nat.then(|| Nat::start(elsewhere, life.rebind_s.map(Duration::from_secs_f64))).transpose()?;
    let shaper = Shaper::new(&plan, id);
    let notes = tidewater_node::trace::writer(&trace::path(inside, id))?;
    let mut hooks = Hooks { notes: Some(notes), ..Hooks::default() };
    if plan.is_shaped() {
        let shaper = shaper.clone();
        hooks.wire = Some(Box::new(move |socket| shaper.wrap(nat.map_or(socket, |nat| nat))));
    }
    let brake = Arc::new(Brake::default());
    if plan.faults.iter().any(|timed| matches!(timed.fault, Fault::Slow { .. })) {
        let brake = brake.clone();
        // They sleep, so the queue behind them is real, and the other validators on this machine lose nothing.
        hooks.jobs = Some(Arc::new(move |job| thread::sleep(brake.delay(job))));
    }
    if let Some(lie) = plan.role(id).lie {
        let accomplices: Vec<_> = plan.ids().filter(|id| !plan.is_honest(*id)).collect();
        let seed = plan.scenario.seed;
        let floods = lie == Lie::Flood && plan.scenario.floods.contains(&Flood::Validator);
        let junk = plan.scenario.floods.iter().copied().find(|flood| lie == Lie::Censor && flood.is_junk());
        let (scenario, archivist) = (plan.scenario.clone(), LyingArchivist::new(seed, id));
        let mut archivist = if lie == Lie::Mangle { archivist.mangling() } else { archivist };
        hooks.archive = Some(Box::new(move |messages| archivist.rewrite(messages)));
        hooks.machine = Some(Box::new(move |validator, signer, chain| {
            if let Some(flood) = junk {
                return Box::new(Stuffer::new(Junk::new(flood, chain.id(), &scenario), validator, chain));
            }
            let liar =
                tidewater_liars::corrupt(lie, validator, signer.clone(), chain.clone(), &accomplices, seed);
            if floods { Box::new(Flooder::new(liar, signer, &chain, &accomplices)) } else { liar }
        }));
    } else if let Some(weakness) = plan.weakness(id).filter(|it| it.sync_ms > 0) {
        let delay = Duration::from_millis(weakness.sync_ms);
        hooks.machine = Some(Box::new(move |validator, _, _| Box::new(SlowDisk::new(validator, delay))));
    }
    thread::Builder::new().name("lab-orders".to_owned()).spawn(move || {
        let lines = stdin().lines().map_while(Result::ok);
        lines.filter_map(|line| serde_json::from_str::<Fault>(&line).ok()).for_each(|fault| {
            shaper.apply(&fault);
            brake.apply(id, &fault);
        });
        process::exit(1);
    })?;
    drop(plan);
    let mut hooks = Some(hooks);
    tidewater_node::run(&config, || {
        hooks.take().context("in the lab, only the plan starts a validator again")
    })
}
