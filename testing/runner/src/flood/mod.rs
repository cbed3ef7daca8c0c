//! Floods, as fast as a thread can send them, to show that no queue or table grows with them. They are too much for
//! the simulators, and strike real processes only.

mod client;
mod crowd;
mod old_receipts;
mod overspender;
mod seats;
mod stranger;
mod stuffer;
mod validator;

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_chain::Height;
use tidewater_report::record::{EntryFile, FLOOD_SUFFIX};
use tidewater_scenario::clock::{Micros, from_seconds, until};
use tidewater_scenario::flood::Flood;
use tidewater_scenario::plan::Plan;

pub(crate) use self::stuffer::{Junk, Stuffer};
pub(crate) use self::validator::Flooder;
use crate::http::Api;

/// Floods from outside the committee for as long as the load lasts. Each has a thread, which ends by itself.
pub(crate) fn begin(plan: &Arc<Plan>, out: &Path, start_us: Micros) -> Result<Vec<JoinHandle<Result<()>>>> {
    let mut threads = Vec::new();
    let end_us = start_us + from_seconds(plan.scenario.load_seconds());
    for &flood in
        plan.scenario.floods.iter().filter(|&&flood| flood != Flood::Validator && !flood.needs_funds())
    {
        let (address, chain) = (victim(plan)?, plan.chain()?);
        let thread = thread::Builder::new().name("flood".to_owned()).spawn(move || {
            thread::sleep(until(start_us));
            let sent = match flood {
                Flood::Stranger => stranger::flood(address, chain.genesis_committee().size() as u16, end_us),
                Flood::Crowd => crowd::HASTY.flood(address, end_us),
                Flood::Squatters => crowd::SQUATTERS.flood(address, end_us),
                Flood::OldReceipts => old_receipts::flood(address, chain.id(), end_us),
                Flood::Deaf => seats::deaf(address, chain.id(), end_us),
                _ => client::flood(address, chain.id(), end_us),
            };
            let bytes = sent.with_context(|| format!("the {flood:?} flood failed"))?;
            eprintln!("the {flood:?} flood sent {} MB", bytes / 1_000_000);
            Ok(())
        })?;
        threads.push(thread);
    }
    for &flood in plan.scenario.floods.iter().filter(|flood| flood.needs_funds()) {
        let (plan, path) = (plan.clone(), out.join(format!("{flood:?}{FLOOD_SUFFIX}").to_lowercase()));
        let spend = move || spend(flood, plan, &path, start_us..end_us);
        threads.push(thread::Builder::new().name("flood".to_owned()).spawn(spend)?);
    }
    Ok(threads)
}

/// Some of a funded flood's transfers become final, so the record must have them all.
fn spend(flood: Flood, plan: Arc<Plan>, path: &Path, load_us: Range<Micros>) -> Result<()> {
    let (mut file, chain_id) = (EntryFile::create(path)?, plan.chain()?.id());
    if flood.is_junk() {
        // The liars send it. We sign the same again, once that takes no processor from the load.
        thread::sleep(until(load_us.end));
        file.append_flood(&Junk::new(flood, chain_id, &plan.scenario).all())?;
    } else {
        thread::sleep(until(load_us.start));
        match flood {
            Flood::Copies => seats::copy(&plan, load_us.end, &mut file),
            Flood::Hoarder => seats::hoard(&plan, victim(&plan)?, load_us.end, &mut file),
            Flood::HotSenders => seats::run_hot(&plan, load_us.end, &mut file),
            _ => overspender::flood(plan, chain_id, load_us.end, &mut file),
        }?;
    }
    file.finish()
}

fn victim(plan: &Plan) -> Result<SocketAddr> {
    let victim = plan.ids().find(|&id| plan.is_honest(id)).context("a flood needs an honest validator")?;
    Ok(plan.address(victim).parse()?)
}

/// The greatest height that a validator reports.
fn chain_height(plan: &Arc<Plan>) -> Result<Height> {
    let (api, runtime) =
        (Api::new(plan.clone())?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    let statuses = runtime.block_on(join_all(plan.ids().map(|id| api.status(id))));
    statuses
        .into_iter()
        .flatten()
        .map(|status| status.height)
        .max()
        .context("no validator tells a flood its height")
}

fn allow_many_files() -> io::Result<()> {
    let files = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?)
}
