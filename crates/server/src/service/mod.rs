//! All that the API may read and do, and whether it is current enough to answer.

mod freshness;
mod history;
mod pulse;
mod reads;
mod receipts;
mod upkeep;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tidewater_api::{BarrierQuery, Code, Event};
use tidewater_archive::MAX_QUESTIONS;
use tidewater_chain::{Chain, Evidence, Height, SharedProof, ValidatorKeys};
use tidewater_store::Archive;
use tokio::sync::broadcast;

use self::freshness::Freshness;
use self::pulse::Pulse;
pub(crate) use self::receipts::Proven;
pub(crate) use self::upkeep::Upkeep;
use crate::backend::{Backend, RETRY_AFTER};
use crate::gate::Gate;
use crate::metrics::Metrics;
use crate::progress::{NEAR_TIP_SLOTS, Progress};
use crate::registers::Registers;
use crate::verifier::RememberingVerifier;
use crate::vigil::{LOOK_INTERVAL, uptime};

/// Fewer than the threads that read the archive, so that readers of whole blocks cannot hold up every other read.
pub(crate) const MAX_BLOCK_READS: usize = 2;
/// A node that is further than this behind at a boundary passes later blocks on.
const NEAR_BOUNDARY_SLOTS: u32 = 2;

/// All that the API may read and do.
pub struct Service {
    pub(crate) chain: Arc<Chain>,
    pub(crate) verifier: Arc<RememberingVerifier>,
    /// What the node counts.
    pub metrics: Arc<Metrics>,
    pub(crate) backend: Arc<dyn Backend>,
    /// The most that it sends of whole blocks, at the default block limit. `None` is no limit.
    pub blocks_mb_per_s: Option<NonZeroU32>,
    /// With which a validator signs read barriers.
    pub keys: Option<ValidatorKeys>,
    pub(crate) registers: Registers,
    pub(crate) archive: Archive,
    block_reads: Gate,
    /// Their own, so that no receipt waits behind whole blocks.
    section_reads: Gate,
    /// For questions to the coded archive.
    seats: Gate,
    /// Their own, for a disk that hangs keeps those.
    borrowers: Gate,
    progress: Arc<Progress>,
    freshness: Mutex<Freshness>,
    reading: Arc<Pulse>,
    writing: Pulse,
    /// The highest block that it has passed on from beyond its own chain. No answer may trail it.
    passed_on: AtomicU64,
}

impl Service {
    /// Serves `archive` and `backend`, as far as `progress` says.
    pub fn new(
        verifier: Arc<RememberingVerifier>,
        archive: Archive,
        progress: Arc<Progress>,
        backend: Arc<dyn Backend>,
    ) -> Self {
        let (chain, metrics) = (verifier.chain.clone(), progress.metrics.clone());
        let (block_reads, registers) = (Gate::new(MAX_BLOCK_READS, 1), Registers::new(chain.clone()));
        Self {
            chain,
            verifier,
            metrics,
            backend,
            blocks_mb_per_s: None,
            keys: None,
            registers,
            archive,
            block_reads,
            section_reads: Gate::new(MAX_BLOCK_READS, 1),
            seats: Gate::new(MAX_QUESTIONS, 1),
            borrowers: Gate::new(MAX_QUESTIONS, 1),
            progress,
            freshness: Mutex::default(),
            reading: Arc::default(),
            writing: Pulse::default(),
            passed_on: 0.into(),
        }
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.progress.caught_up.load(SeqCst)
    }

    /// To be asked before reading what a later block could overturn.
    pub(crate) fn check_serving(&self) -> Result<(), Code> {
        if self.progress.is_serving() && !self.trails_an_answer() { Ok(()) } else { Err(Code::CatchingUp) }
    }

    /// Whether it has passed on a block that it has yet to reach. The backend does not know that.
    pub(crate) fn trails_an_answer(&self) -> bool {
        self.height() < self.passed_on.load(SeqCst)
    }

    pub(crate) fn is_trailing(&self) -> bool {
        self.progress.is_trailing()
    }

    pub(crate) fn is_retired(&self) -> bool {
        *self.progress.is_retired.borrow()
    }

    /// Waits until it is known that the block at `height` will never be here.
    pub(crate) async fn retired_below(&self, height: Height) {
        let _ = self.progress.is_retired.subscribe().wait_for(|&it| it && self.height() < height).await;
    }

    /// To be asked before reading any block. A member may have learnt of a retirement that its log has yet to pass, and only that
    /// ties its blocks to the present.
    fn check_tied(&self) -> Result<(), Code> {
        let may_be_misled = self.archive.ends_before_a_retirement(&self.chain)
            && !self.backend.is_follower()
            && !self.is_retired();
        if may_be_misled { self.check_serving() } else { Ok(()) }
    }

    pub(crate) fn has_lost_disk(&self) -> bool {
        self.progress.has_lost_disk()
    }

    pub(crate) fn is_untied(&self) -> bool {
        self.progress.is_untied()
    }

    /// Keeps a time without clients from being taken for a pause, and after a pause finds out how far the chain has come.
    pub(crate) async fn keep_vigil(self: Arc<Self>) {
        let vigil = &self.progress.vigil;
        loop {
            if let Some(woke_at) = vigil.woke_at(uptime())
                && self.barrier(BarrierQuery::default()).await.is_ok()
            {
                vigil.on_current(woke_at);
            }
            self.progress.has_lost_disk();
            tokio::time::sleep(if self.progress.is_waking() { RETRY_AFTER } else { LOOK_INTERVAL }).await;
        }
    }

    /// The height of the last final block. No read may answer from an earlier one.
    pub(crate) fn height(&self) -> Height {
        self.progress.height()
    }

    async fn watch_writes(&self) {
        loop {
            tokio::time::sleep(LOOK_INTERVAL).await;
            let _began = self.writing.begin();
            self.archived(self.height()).await;
        }
    }

    /// Whether it is far behind or its disk hangs, and the block at `height` may be among those that it knows to be final elsewhere.
    pub(crate) async fn may_pass_on(&self, height: Height) -> bool {
        let (tip, known) = (self.height(), self.backend.highest_final().await);
        // No block follows a boundary until the disk has synced it.
        let is_at_boundary = self.chain.epoch_at_height(tip + 1).first_height == tip + 1 && tip > 0;
        let near = self.chain.span(if is_at_boundary { NEAR_BOUNDARY_SLOTS } else { NEAR_TIP_SLOTS });
        (self.reading.has_stopped() || known > tip + near) && (tip + 1..=known).contains(&height)
    }

    /// To be called before that block is given.
    pub(crate) fn on_passed_on(&self, height: Height) {
        self.passed_on.fetch_max(height, SeqCst);
    }

    pub(crate) fn evidence(&self) -> Vec<Evidence> {
        self.archive.evidence()
    }

    pub(crate) fn events(&self) -> broadcast::Receiver<Arc<Event>> {
        self.progress.events.lock().subscribe()
    }

    /// See [`Progress::wait_until_archived`].
    pub(crate) async fn archived(&self, height: Height) -> Height {
        self.progress.wait_until_archived(height).await
    }

    /// See [`Progress::wait_until_provable`].
    pub(crate) async fn provable(&self, height: Height) -> Option<SharedProof> {
        self.progress.wait_until_provable(height).await
    }

    pub(crate) fn busiest_senders(&self) -> Vec<tidewater_api::BusySender> {
        self.progress.senders.lock().busiest()
    }
}
