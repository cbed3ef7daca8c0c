//! Fetches a snapshot's bundles from all nodes at once.
//!
//! Each node takes the next bundle that is missing as soon as it has delivered one. A bundle is missing until it is here, whoever has
//! been asked for it, so a node that is slow or false can hold none back.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewater_chain::{Bundle, Manifest};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Endpoint, Error, Fault};

/// From each node. They fill a round trip of 200 ms at 14 MB/s.
const BUNDLES_AT_ONCE: usize = 4;
/// A node may be silent for so long over a bundle.
const BUNDLE_PATIENCE: Duration = Duration::from_secs(10);
/// Where there are more requests to make than bundles, one more begins this often, so that copies do not crowd a thin line.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before a node that has failed is asked again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Honest validators keep a snapshot for less, but for a loan. Liars could serve theirs for ever, and as slowly as they liked.
const INTERVALS_PER_ATTEMPT: u32 = 3;

struct Download<'a> {
    manifest: &'a Manifest,
    arrivals: mpsc::Sender<(u32, Bundle)>,
    /// The longest unasked first.
    missing: Mutex<VecDeque<u32>>,
    /// For each worker, when it last asked and what last went wrong.
    workers: Mutex<Vec<(Option<Instant>, Fault)>>,
    /// A worker's first failure lets one more begin at once.
    relief: Notify,
}

impl Client {
    /// Sends each bundle of a certified snapshot to `arrivals` once, checked and with its index, in no fixed order. It gives up once
    /// bytes have stopped coming, or when no honest validator can still have the snapshot.
    pub async fn bundles(
        &self,
        manifest: &Manifest,
        arrivals: mpsc::Sender<(u32, Bundle)>,
    ) -> Result<(), Error> {
        let nodes = Vec::from_iter(self.roster.in_turn().map(|(_, node)| node));
        let download = Download {
            manifest,
            arrivals,
            missing: Mutex::new((0..Bundle::count(manifest)).collect()),
            workers: Mutex::new(vec![(None, Fault::TimedOut); BUNDLES_AT_ONCE * nodes.len()]),
            relief: Notify::new(),
        };
        let rules = self.chain().present_rules();
        let limit = rules.time_of(rules.snapshot_blocks()) * INTERVALS_PER_ATTEMPT + Bundle::loan(manifest);
        if timeout(limit, download.run(&nodes)).await == Ok(true) {
            return Ok(());
        }
        let faults = download.workers.into_inner().into_iter().map(|(_, fault)| fault);
        Err(Error::Unanswered(nodes.iter().map(ToString::to_string).zip(faults).collect()))
    }

    /// One bundle of a certified snapshot, checked.
    pub async fn bundle(&self, manifest: &Manifest, index: u32) -> Result<Bundle, Error> {
        self.roster.ask(&self.timing, |node| fetch(node, manifest, index)).await.map_err(Error::Unanswered)
    }
}

impl Download<'_> {
    /// Says whether all have come.
    async fn run(&self, nodes: &[&Endpoint]) -> bool {
        let mut workers = FuturesUnordered::new();
        for place in 0..BUNDLES_AT_ONCE * nodes.len() {
            workers.push(self.work(place, nodes[place % nodes.len()]));
        }
        let mut left = self.missing.lock().len();
        loop {
            match timeout(2 * BUNDLE_PATIENCE, workers.next()).await {
                Ok(None) => return false,
                Ok(Some(())) => return true,
                Err(_) => {}
            }
            // A silent request would have made way for the next by now.
            let is_long = |at: Instant| at.elapsed() > BUNDLE_PATIENCE + RETRY_PAUSE;
            let is_coming = self.workers.lock().iter().any(|it| it.0.is_some_and(is_long));
            if std::mem::replace(&mut left, self.missing.lock().len()) == left && !is_coming {
                return false;
            }
        }
    }

    /// Ends when no bundle is missing.
    async fn work(&self, place: usize, node: &Endpoint) {
        let turn = HEDGE_INTERVAL * (place as u32 + 1).saturating_sub(Bundle::count(self.manifest));
        if !turn.is_zero() {
            let _ = timeout(turn, self.relief.notified()).await;
        }
        let mut has_failed = false;
        while let Some(index) = self.longest_unasked() {
            self.workers.lock()[place].0 = Some(Instant::now());
            match fetch(node, self.manifest, index).await {
                Ok(bundle) => {
                    // The room comes first, so that no bundle is still on its way out when the last has ceased to be missing.
                    let room = self.arrivals.reserve().await;
                    let mut missing = self.missing.lock();
                    let found = missing.iter().rposition(|&it| it == index).and_then(|at| missing.remove(at));
                    if let (Ok(room), Some(index)) = (room, found) {
                        room.send((index, bundle));
                    }
                }
                Err(fault) => {
                    self.workers.lock()[place].1 = fault;
                    if !std::mem::replace(&mut has_failed, true) {
                        self.relief.notify_one();
                    }
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    fn longest_unasked(&self) -> Option<u32> {
        let mut missing = self.missing.lock();
        missing.pop_front().inspect(|&index| missing.push_back(index))
    }
}

async fn fetch(node: &Endpoint, manifest: &Manifest, index: u32) -> Result<Bundle, Fault> {
    let bytes = node.until_silent_for(BUNDLE_PATIENCE).bundle(manifest.header.height, index).await?;
    Bundle::open(&bytes, manifest, index).ok_or(Fault::Wrong("these are not the snapshot's pages"))
}
