//! Starting and stopping.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use tidewater_chain::{Chain, Hash, Height};
use tidewater_client::{Endpoint, Epochs};
use tidewater_server::{Halt, Listener, Metrics, Progress, RememberingVerifier, Server, Service, Signals};
use tidewater_store::{Limits, Opened};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::core::{Core, History, Input, keep_epochs};
use crate::handle::{BALANCE_PROOFS_AT_ONCE, Handle, PATHS_AT_ONCE};
use crate::index::Index;
use crate::misled::{self, Misled};
use crate::snapshots::Snapshots;
use crate::sources::{self, Sources};
use crate::{beginning, bootstrap};

/// Clients' batches and questions beyond this many are `busy`. Blocks wait their turn, and are never dropped.
const MAX_INPUTS: usize = 1024;
/// So are questions about dropped blocks beyond this many.
const MAX_RECALLS: usize = 64;

/// How to run a follower.
#[derive(Debug, Clone)]
pub struct Config {
    /// The chain. It is all that the follower trusts.
    pub chain: Arc<Chain>,
    /// The hash of an epoch that has begun. With it, keys that were retired by then cannot lead the follower astray.
    pub trusted_hash: Option<Hash>,
    /// The opening balances.
    pub accounts: PathBuf,
    /// The folder for the chain and its indexes.
    pub data_dir: PathBuf,
    // Off by default. It saves the disk of older blocks, up to 0.9 TB a day; a follower's saving was not measured. It is off
    // because old receipts then depend on the sources, and an old transfer's absence is `unavailable`. Set it when the disk
    // cannot hold the chain. See journal/follower.md, "Keeping less".
    /// How many of the latest blocks stay on this disk. `None` is all. Older ones are fetched when they are asked for.
    pub retain_blocks: Option<Height>,
    // Off by default. It spares fetching the whole chain: two million accounts came in 1.7 s, in one run on loopback. It is
    // off because statements then lack all that came before. Turn it on to join an old chain, if no account of yours was paid
    // earlier. See journal/snapshots.md, "For a follower".
    /// Whether to begin at the latest certified snapshot, and not at the genesis, if the folder holds no chain yet.
    pub from_snapshot: bool,
    /// Where to serve HTTP.
    pub api: SocketAddr,
    /// The APIs of the validators to follow, the nearest first. Other followers will do too.
    pub sources: Vec<Endpoint>,
}

/// Runs a follower until SIGINT, SIGTERM or a fatal error. To `configure` it is part of the start, for a large genesis takes
/// seconds to check.
pub fn run(configure: impl FnOnce() -> Result<Config> + Send + 'static) -> Result<()> {
    let mut signals = Signals::listen()?;
    let Some(mut config) = signals.unless_stopped(configure)? else { return Ok(()) };
    loop {
        let again = config.clone();
        let Some(follower) = signals.unless_stopped(|| Follower::start(again))? else { return Ok(()) };
        let is_stopped = signals.race(follower.halt.raised()).is_none();
        match follower.stop() {
            Err(error) if error.is::<Misled>() && !is_stopped => tracing::warn!("{error}"),
            outcome => return outcome,
        }
        // It forgets where the forged blocks had ended an epoch.
        let chain = config.chain.at_genesis();
        config.chain.epochs().try_for_each(|it| chain.add_epoch(it.clone()).map(drop))?;
        chain.on_begun(config.chain.surely_begun().number);
        (config.chain, config.sources) =
            (chain.into(), config.sources.iter().map(Endpoint::unshared).collect());
    }
}

/// A follower running in this process. Dropping it stops it.
pub struct Follower {
    // Fields drop in this order: clients are turned away before the rest stops.
    server: Server,
    threads: Threads,
    halt: Arc<Halt>,
}

impl Follower {
    /// Opens the port and the data folder, fetches a snapshot if it is to, and starts the threads.
    pub fn start(config: Config) -> Result<Self> {
        let Config { chain, trusted_hash, accounts, data_dir, retain_blocks, from_snapshot, api, sources } =
            config;
        let is_repeated = (1..sources.len()).any(|place| sources[..place].contains(&sources[place]));
        ensure!(!sources.is_empty(), "there is nobody to follow; name the APIs of several validators");
        ensure!(!is_repeated, "a source is named twice; name each once");
        chain.require_known_protocols()?;
        let least = 2 * chain.rules(0).replay_window;
        ensure!(
            retain_blocks.is_none_or(|blocks| blocks >= least),
            "a follower needs two replay windows of blocks, to refuse replays and to know what has expired; retain at least {least}"
        );
        let listener = Listener::bind(api)?;
        let refusal =
            format!("{} is a validator's data folder; give the follower one of its own", data_dir.display());
        // Merely to open its log could cost that validator its anchor.
        ensure!(tidewater_store::validator_of(&data_dir).is_none(), refusal);
        misled::set_aside(&data_dir)
            .with_context(|| format!("cannot set forged blocks aside in {}", data_dir.display()))?;
        let mut store = tidewater_store::open(&data_dir, chain.clone(), &accounts, rand::random())?;
        ensure!(store.recovered.fence.is_none(), refusal);
        tidewater_store::mark_as_followers(&data_dir)?;
        let epochs = Arc::new(Epochs::new(chain.clone()).trusting(trusted_hash));
        let was_empty = store.ledger.tip().height == 0;
        if from_snapshot && was_empty {
            leap(&mut store, &epochs, &sources)?;
        }
        let (archive, height) = (store.archive.clone(), store.ledger.tip().height);
        epochs.resume_at(store.ledger.tip());
        let unusable = || format!("cannot keep where statements begin in {}", data_dir.display());
        let index = Arc::new(Index::open(
            data_dir.join("statements"),
            chain.id(),
            beginning::earliest(&data_dir, archive.leaps().base).with_context(unusable)?,
            Limits::default().patience,
        )?);
        // A folder with no block may yet begin at a snapshot.
        if height > 0 {
            beginning::note(&data_dir, index.base).with_context(unusable)?;
        }

        let (metrics, (inbox, inputs)) = (Arc::<Metrics>::default(), mpsc::channel(MAX_INPUTS));
        let (progress, notices) = Progress::new(height, metrics.clone());
        if was_empty {
            progress.on_lost_disk();
        }
        let sources = Arc::new(Sources::new(epochs, sources, progress.clone()));
        let validators = sources.client().clone();
        let (errands, work) = sources::errands(&sources, inbox.clone());
        let (nudge, nudges) = std::sync::mpsc::sync_channel(1);
        let (recalls, questions) = mpsc::channel(MAX_RECALLS);
        let history = History { data_dir, retain_blocks, index: index.clone(), nudge_index: nudge };
        let core = Core::new(store, chain.clone(), errands, history, progress.clone(), metrics);
        let balance_turns = Semaphore::new(BALANCE_PROOFS_AT_ONCE);
        let handle = Arc::new(Handle {
            inbox,
            archive: archive.clone(),
            recalls,
            sources,
            validators,
            balance_turns,
            snapshots: Snapshots::new(),
            disk_work: core.disk_work.clone(),
            path_turns: Semaphore::new(PATHS_AT_ONCE),
            damage_turn: Semaphore::new(1).into(),
            index,
            progress: progress.clone(),
        });

        let (halt, (stop, stopped)) = (Arc::<Halt>::default(), oneshot::channel::<()>());
        let mut threads = Threads { handle: handle.clone(), stop: Some(stop), running: Vec::new() };
        // A core that fails amid a write would pass for a hung disk, and the status would go on answering.
        let disk_work = core.disk_work.clone();
        let run_core = move || core.run(inputs).inspect_err(|_| disk_work.end());
        threads.running.push(halt.spawn("core", run_core)?);
        let stored = archive.clone();
        threads.running.push(halt.spawn("sources", move || work.until(stored, questions, stopped))?);
        let (blocks, backend) = (archive.clone(), handle.clone());
        threads
            .running
            .push(halt.spawn("index", move || backend.index.keep_up(&blocks, &nudges, &*backend))?);

        let verifier = Arc::new(RememberingVerifier::new(chain.clone()));
        let server =
            Server::start(listener, Service::new(verifier, archive, progress, handle), notices, &halt)?;
        let signatures = tidewater_ed25519::backend();
        tracing::info!(chain = %chain.id(), height, api = %server.address(), signatures, "started");
        Ok(Self { server, threads, halt })
    }

    /// Where the API listens, with the port filled in.
    pub fn api_address(&self) -> SocketAddr {
        self.server.address()
    }

    /// Stops every thread. Returns the fatal error, if there was one.
    pub fn stop(self) -> Result<()> {
        drop(self.server);
        drop(self.threads);
        self.halt.outcome()
    }
}

/// A crash leaves the folder at the snapshot, or as it was.
fn leap(store: &mut Opened, epochs: &Arc<Epochs>, sources: &[Endpoint]) -> Result<()> {
    // Its connections would end with its runtime, so it shares none. And the caller may be within a runtime itself.
    let sources = Vec::from_iter(sources.iter().map(Endpoint::unshared));
    let ledger = &mut store.ledger;
    let leapt = std::thread::scope(|scope| scope.spawn(|| bootstrap::leap(ledger, epochs, &sources)).join());
    leapt.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    keep_epochs(&mut store.log, epochs.chain(), 0).context("cannot write the epochs")?;
    store.log.leap(store.ledger.snapshot(), None).context("cannot write the snapshot")
}

struct Threads {
    handle: Arc<Handle>,
    /// Dropping it stops the sources' thread. The index's stops with the core.
    stop: Option<oneshot::Sender<()>>,
    running: Vec<JoinHandle<()>>,
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop.take();
        // On a thread of its own, for a caller within an async runtime may not wait for a channel.
        std::thread::scope(|scope| {
            drop(scope.spawn(|| self.handle.inbox.blocking_send(Input::Stop).is_ok()))
        });
        for thread in self.running.drain(..) {
            // A failure has already been reported through `Halt`.
            let _ = thread.join();
        }
    }
}
