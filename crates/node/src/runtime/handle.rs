//! What the threads share, and all that the API may do to a running validator.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use tidewater_api::{Code, Problem};
use tidewater_chain::{Batch, Block, Chain, Evidence, FinalityProof, Height, TransferId, ValidatorId};
use tidewater_net::Network;
use tidewater_store::Archive;
use tidewater_validator::{Admission, Event, Time, Validator};
use tokio::sync::{Semaphore, broadcast, oneshot, watch};
use tokio::time::timeout;

use super::disk::Disk;
use super::inbox::{Inbox, Input};
use super::jobs::Jobs;
use super::reader::{Reader, report_failure};
use super::verifier::RememberingVerifier;
use crate::metrics::{Gauges, Metrics};

/// How long a client waits for the core or the disk before it is told to come back.
const PATIENCE: Duration = Duration::from_secs(3);
/// When to come back, where nothing better is known.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Fewer than the threads that read the archive, so that readers of whole blocks cannot hold up every other read.
pub(super) const MAX_BLOCK_READS: usize = 2;
/// How far a watcher of events may fall behind before it is cut off.
const MAX_UNREAD_EVENTS: usize = 256;

/// What the core tells the API, in the order in which it happened.
pub(crate) enum Notice {
    Admitted {
        ticket: u64,
        verdicts: Vec<Admission>,
    },
    Final {
        block: Arc<Block>,
        proof: Arc<FinalityProof>,
        at: Instant,
    },
    Dropped(Vec<(TransferId, Admission)>),
    /// Nothing that is pending will reach a leader.
    Banned,
}

/// How far the validator has come.
pub(super) struct Progress {
    pub(super) caught_up: AtomicBool,
    pub(super) serving: AtomicBool,
    /// The last block for which a receipt may have been given.
    pub(super) announced: AtomicU64,
    /// The last block that the archive can prove final. It trails `announced` by milliseconds.
    pub(super) archived: watch::Sender<Height>,
    pub(super) events: broadcast::Sender<Arc<tidewater_api::Event>>,
}

impl Progress {
    pub(super) fn new(height: Height) -> Self {
        let (archived, events) = (watch::Sender::new(height), broadcast::Sender::new(MAX_UNREAD_EVENTS));
        Self { caught_up: false.into(), serving: false.into(), announced: height.into(), archived, events }
    }
}

pub(crate) struct Handle {
    pub(crate) chain: Arc<Chain>,
    pub(crate) verifier: RememberingVerifier,
    pub(crate) me: ValidatorId,
    pub(crate) metrics: Arc<Metrics>,
    pub(super) archive: Archive,
    pub(super) block_reads: Arc<Semaphore>,
    pub(super) network: Network,
    pub(super) progress: Progress,
    pub(super) inbox: Arc<Inbox>,
    pub(super) disk: Disk,
    pub(super) jobs: Jobs,
    pub(super) reader: Reader,
}

impl Handle {
    pub(crate) fn is_caught_up(&self) -> bool {
        self.progress.caught_up.load(SeqCst)
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.progress.serving.load(SeqCst)
    }

    /// The height of the last final block. No read may answer from an earlier one.
    pub(crate) fn height(&self) -> Height {
        self.progress.announced.load(SeqCst)
    }

    pub(crate) fn evidence(&self) -> Vec<Evidence> {
        self.archive.evidence()
    }

    pub(crate) fn events(&self) -> broadcast::Receiver<Arc<tidewater_api::Event>> {
        self.progress.events.subscribe()
    }

    /// Hands the machine transfers whose signatures are good. Unless this says no, a [`Notice::Admitted`] follows.
    pub(crate) fn submit(&self, ticket: u64, batch: Batch) -> bool {
        self.inbox.offer(Input::Event(Event::Submit { ticket, batch: Arc::new(batch) }))
    }

    /// Passes on the operator's word that the disk is no copy.
    pub(crate) fn confirm(&self) {
        self.inbox.report(Event::Confirm);
    }

    /// Runs `question`, which must be quick, on the core thread.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Validator, Time) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (reply, answer) = oneshot::channel();
        // If it is refused, `reply` is dropped with it.
        self.inbox
            .offer(Input::Question(Box::new(|validator, now| drop(reply.send(question(validator, now))))));
        timeout(PATIENCE, answer).await.ok().and_then(Result::ok).ok_or(Code::Busy.into())
    }

    /// Waits, however long it takes, until the archive can prove the block at `height`. Returns how far it can.
    pub(crate) async fn archived(&self, height: Height) -> Height {
        let mut archived = self.progress.archived.subscribe();
        archived.wait_for(|&reached| reached >= height).await.map_or(0, |reached| *reached)
    }

    /// Runs `read` on a thread that may block, once the archive holds the block at `height`. Whole blocks are for
    /// [`Self::read_block`].
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&Archive) -> Result<T, tidewater_store::Error> + Send + 'static,
    ) -> Result<T, Problem> {
        timeout(PATIENCE, self.archived(height)).await.map_err(|_| Code::Busy)?;
        let (archive, (reply, answer)) = (self.archive.clone(), oneshot::channel());
        // Work for a client that has left is skipped.
        tokio::task::spawn_blocking(move || (!reply.is_closed()).then(|| drop(reply.send(read(&archive)))));
        let outcome = timeout(PATIENCE, answer).await.ok().and_then(Result::ok).ok_or(Code::Busy)?;
        outcome.map_err(|error| {
            report_failure(&error, &self.inbox);
            Code::Unavailable.into()
        })
    }

    /// The proof of the final block at `height`.
    pub(crate) async fn proof(&self, height: Height) -> Result<FinalityProof, Problem> {
        self.read(height, move |archive| archive.proof(height)).await?.ok_or(Code::Unavailable.into())
    }

    /// The final block at `height`, if the archive has it in memory.
    pub(crate) fn cached_block(&self, height: Height) -> Option<Arc<Block>> {
        self.archive.cached(height)
    }

    /// Reads a whole final block and its proof, and runs `then` on the same thread. A full block takes many
    /// milliseconds to rebuild, so only a few are read at once.
    pub(crate) async fn read_block<T: Send + 'static>(
        &self,
        height: Height,
        then: impl FnOnce(Arc<Block>, FinalityProof) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let turn = timeout(PATIENCE, self.block_reads.clone().acquire_owned()).await;
        let turn = turn.ok().and_then(Result::ok).ok_or(Code::Busy)?;
        let outcome = self.read(height, move |archive| {
            let _held = turn;
            Ok(archive.block(height)?.zip(archive.proof(height)?).map(|(block, proof)| then(block, proof)))
        });
        outcome.await?.ok_or(Code::Unavailable.into())
    }

    /// The metrics, as Prometheus reads them. They are served even if the core does not answer.
    pub(crate) async fn scrape(&self) -> String {
        let status = self.ask(Validator::status).await.ok();
        self.metrics.render(&Gauges {
            status,
            total_stake: self.chain.committee(0).total(),
            network: self.network.stats(),
            disk_backlog_bytes: self.disk.backlog_bytes(),
            job_backlog: self.jobs.backlog(),
        })
    }
}
