//! One host's share of the clients: open-loop load, reads and probes beside it, and the audit after it.
//!
//! Signing runs ahead of the schedule on threads of its own. A few keep the pace, and do nothing slow.
//! Others move bytes, check receipts and write the record.

mod archived;
mod audit;
mod context;
mod merchant;
mod observe;
mod operators;
mod probe;
mod receipts;
pub(crate) mod schedule;
mod stream;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Context as _, Result, anyhow};
use parking_lot::Mutex;
use tidewater_report::record::{EntryFile, Happening, Log, client_path, load_log};
use tidewater_scenario::Scenario;
use tidewater_scenario::clock::{MS, Micros, SECOND, from_seconds, now_us, until};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use self::context::Context;
use self::merchant::Merchant;
use self::schedule::{Population, Schedule};
use self::stream::{Runtimes, Shop};
use crate::http::Api;

/// How long before the load its streams are opened.
pub(crate) const WARM_UP_US: Micros = 2 * SECOND;

/// A transfer waits half of this on average before it is sent, and that counts against the chain.
const TICK_US: Micros = MS;
const SIGN_AHEAD_US: Micros = SECOND;
const SIGN_STEP_US: Micros = 25 * MS;
/// About a third of what a core can sign.
const TRANSFERS_PER_SIGNER: f64 = 64_000.0;
/// A tenth of a core, so that a burst of retries does not make it late.
const TRANSFERS_PER_PACER: f64 = 32_000.0;
/// About a third of what a core can compress.
const TRANSFERS_PER_RECORDER: f64 = 160_000.0;
const MAX_NETWORK_THREADS: usize = 4;
const MAX_CHECKING_THREADS: usize = 16;
const RECORD_INTERVAL: Duration = Duration::from_millis(250);

type SharedMerchant = Arc<Mutex<Merchant>>;

/// A load that is ready to begin.
pub(crate) struct Load {
    plan: Arc<Plan>,
    host: usize,
    out: PathBuf,
    /// This host's, by their places in the plan.
    merchants: Vec<usize>,
    population: Population,
}

impl Load {
    /// Does the slow part: reads the accounts.
    pub(crate) fn prepare(plan: Arc<Plan>, host: usize, out: &Path) -> Result<Self> {
        let merchants: Vec<_> =
            (0..plan.merchants.len()).filter(|n| plan.merchants[*n].host == host).collect();
        let population = Population::new(&plan, plan.chain()?.id())?;
        Ok(Self { plan, host, out: out.to_owned(), merchants, population })
    }

    /// Has the operators approve the first change of committee once the chain runs, if this host plays them. Among many
    /// that takes long, and would hold up the load.
    pub(crate) fn approve_first_change(&self) -> Result<()> {
        let plan = &self.plan;
        if plan.changes.is_empty() || plan.hosts.iter().position(|host| host.load) != Some(self.host) {
            return Ok(());
        }
        let api = Api::new(plan.clone())?;
        runtime("operators", 1, || {})?.block_on(async {
            for validator in plan.advisers(0).into_iter().cycle() {
                if api.status(validator).await.is_some_and(|status| status.serving && status.height > 0) {
                    break;
                }
                tokio::time::sleep(RECORD_INTERVAL).await;
            }
            operators::Office::new(plan, 0).gather_approvals().await
        })
    }

    /// Offers the load from `start_us`, waits for the answers, and audits.
    pub(crate) fn offer(self, start_us: Micros) -> Result<()> {
        let Self { plan, host, out, merchants, population } = self;
        let load_hosts: Vec<_> = (0..plan.hosts.len()).filter(|place| plan.hosts[*place].load).collect();
        let restarts = plan
            .faults
            .iter()
            .chain(plan.changes.iter().flat_map(|change| &change.faults))
            .filter(|timed| matches!(timed.fault, Fault::Restart { .. }));
        let newcomers = plan.founders().end..plan.ids().end;
        let context = Arc::new(Context {
            chain: plan.chain()?,
            api: Api::new(plan.clone())?,
            log: Log::open(&out, &load_log(&plan.hosts[host].address))?,
            end_us: start_us + from_seconds(plan.scenario.load_seconds()),
            restarted: Mutex::new(
                restarts.flat_map(|timed| timed.fault.victims()).copied().chain(newcomers).collect(),
            ),
            height: 0.into(),
            slot: 0.into(),
            proofs: Default::default(),
            remembered: Mutex::default(),
            full_blocks: Mutex::default(),
            complaints: 0.into(),
            plan,
            population,
            host,
            load_hosts,
            start_us,
        });
        let (network, checking) = (
            runtime("network", MAX_NETWORK_THREADS, go_first)?,
            runtime("checking", MAX_CHECKING_THREADS, || {})?,
        );
        let runtimes = Runtimes { network: network.handle().clone(), checking: checking.handle().clone() };
        context.log.note(Happening::Load { start_us, end_us: context.end_us });
        thread::sleep(until(start_us.saturating_sub(WARM_UP_US)));
        let mut observers = network.block_on(async { observers(&context) });
        trade(&context, &merchants, &runtimes, &out)?;
        let auditor = context.load_hosts.first() == Some(&host);
        if auditor && context.load_hosts.len() > 1 {
            // The other hosts may still be getting receipts, and the audit must cover their blocks.
            thread::sleep(until(drain_end_us(&context)));
        }
        network.block_on(observers.shutdown());
        context.log.note(Happening::Drained);
        if auditor {
            network.block_on(audit::audit(&context, &out))?;
        }
        context.log.check()
    }
}

fn drain_end_us(context: &Context) -> Micros {
    context.end_us + from_seconds(context.plan.scenario.drain_seconds)
}

fn runtime(name: &str, most_threads: usize, on_start: fn()) -> Result<Runtime> {
    let threads = thread::available_parallelism()?.get().min(most_threads);
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_start(on_start)
        .enable_all()
        .build()?)
}

fn observers(context: &Arc<Context>) -> JoinSet<()> {
    let (mut tasks, plan) = (JoinSet::new(), &context.plan);
    for validator in observe::watched(plan) {
        let near = |host: &&usize| plan.hosts[**host].region == Some(plan.role(validator).region);
        if context.load_hosts.iter().find(near).or(context.load_hosts.first()) == Some(&context.host) {
            tasks.spawn(observe::watch(context.clone(), validator));
            tasks.spawn(observe::watch_trailing(context.clone(), validator));
        }
    }
    tasks.spawn(observe::sample(context.clone()));
    if context.load_hosts.first() == Some(&context.host) {
        tasks.spawn(observe::follow_planned(context.clone()));
        tasks.spawn(observe::stream_blocks(context.clone()));
        tasks.spawn(operators::change_committee(context.clone()));
        tasks.spawn(probe::probe(context.clone()));
        if plan.scenario.read_archive {
            tasks.spawn(archived::read(context.clone()));
        }
        for follower in plan.followers() {
            tasks.spawn(observe::read_statements(context.clone(), follower));
        }
    }
    tasks
}

/// Runs these merchants until all is answered or the drain is over.
fn trade(context: &Arc<Context>, numbers: &[usize], runtimes: &Runtimes, out: &Path) -> Result<()> {
    let plan = &context.plan;
    let shops: Vec<_> = numbers.iter().map(|number| Shop::new(context, *number)).collect();
    let merchants: Vec<_> =
        numbers.iter().copied().zip(shops.iter().map(|shop| shop.merchant.clone())).collect();
    let file = |number: &usize| EntryFile::create(&client_path(out, *number));
    let mut files = numbers.iter().map(file).collect::<Result<Vec<_>>>()?;
    let share: f64 = numbers.iter().map(|number| plan.merchants[*number].share).sum();
    let threads = |each: f64| ((share * plan.scenario.peak_rate() / each) as usize + 1).min(merchants.len());
    let (signers, pacers) = (threads(TRANSFERS_PER_SIGNER), threads(TRANSFERS_PER_PACER));
    let mut dealt: Vec<_> = (0..pacers).map(|_| Vec::new()).collect();
    shops.into_iter().enumerate().for_each(|(turn, shop)| dealt[turn % pacers].push(shop));
    let (signing, pacing) = (&AtomicUsize::new(signers), &AtomicUsize::new(pacers));
    thread::scope(|scope| {
        let named = |name: &str| thread::Builder::new().name(name.to_owned());
        for turn in 0..signers {
            let mine: Vec<_> = merchants.iter().skip(turn).step_by(signers).collect();
            named("signing").spawn_scoped(scope, move || {
                sign(context, &mine);
                signing.fetch_sub(1, Ordering::Release);
            })?;
        }
        for mine in dealt {
            named("pacing").spawn_scoped(scope, move || {
                pace(context, mine, runtimes, signing);
                pacing.fetch_sub(1, Ordering::Release);
            })?;
        }
        let (mut recorders, each) =
            (Vec::new(), merchants.len().div_ceil(threads(TRANSFERS_PER_RECORDER).max(1)));
        for mine in merchants.chunks(each.max(1)) {
            let files = files.drain(..mine.len()).collect();
            recorders.push(named("recording").spawn_scoped(scope, || record(mine, files, pacing))?);
        }
        recorders.into_iter().try_for_each(|recorder| {
            let recorded = recorder.join().map_err(|_| anyhow!("a recorder panicked"))?;
            recorded.context("the load's record is incomplete")
        })
    })
}

/// A late generator voids the run, so its threads go before the validators', where we are allowed to ask for that.
fn go_first() {
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -15);
}

fn sign(context: &Context, merchants: &[&(usize, SharedMerchant)]) {
    go_first();
    let schedule = |(number, _): &&(usize, _)| Schedule::new(&context.plan, *number, context.start_us);
    let mut schedules: Vec<_> = merchants.iter().map(schedule).collect();
    // Waiting to be sent must not use up much of a short life.
    let Scenario { expiry_blocks, slot_ms, committee_changes, .. } = context.plan.scenario;
    let life_us = expiry_blocks * Micros::from(slot_ms) * MS;
    let ahead_us = if committee_changes > 0 { SIGN_AHEAD_US.min(life_us / 12) } else { SIGN_AHEAD_US };
    let mut horizon_us = context.start_us;
    while horizon_us <= context.end_us {
        horizon_us += SIGN_STEP_US;
        thread::sleep(until(horizon_us - ahead_us));
        let expires = context.height.load(Ordering::Relaxed) + expiry_blocks;
        for (schedule, (_, merchant)) in schedules.iter_mut().zip(merchants) {
            let batch = schedule.sign_until(horizon_us, &context.population, expires);
            merchant.lock().upcoming.extend(batch);
        }
    }
}

fn pace(context: &Arc<Context>, mut shops: Vec<Shop>, runtimes: &Runtimes, signing: &AtomicUsize) {
    go_first();
    loop {
        let tick_us = now_us();
        let signed = signing.load(Ordering::Acquire) == 0;
        shops.iter_mut().for_each(|shop| shop.tick(context, runtimes));
        if signed && tick_us >= context.end_us {
            let all = |test: fn(&Merchant) -> bool| shops.iter().all(|shop| test(&shop.merchant.lock()));
            let overdue = tick_us >= drain_end_us(context) && all(|merchant| merchant.upcoming.is_empty());
            if overdue || all(Merchant::is_drained) {
                return;
            }
        }
        thread::sleep(until(tick_us + TICK_US));
    }
}

fn record(
    merchants: &[(usize, SharedMerchant)],
    mut files: Vec<EntryFile>,
    pacing: &AtomicUsize,
) -> Result<()> {
    let mut entries = Vec::new();
    loop {
        let last = pacing.load(Ordering::Acquire) == 0;
        for ((_, merchant), file) in merchants.iter().zip(&mut files) {
            entries.clear();
            mem::swap(&mut merchant.lock().journal, &mut entries);
            file.append(&entries)?;
        }
        if last {
            return files.into_iter().try_for_each(EntryFile::finish);
        }
        thread::sleep(RECORD_INTERVAL);
    }
}
