//! All that the API may do to a running follower.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use tidewater_api::{Account, Code, Health, Phase, Problem, Status};
use tidewater_archive::{Answer, Question};
use tidewater_chain::{
    Address, BalanceProof, Batch, BlockId, Bundle, Height, HistoryPath, SnapshotCertificate, TransferId,
    epoch_of,
};
use tidewater_client::Client;
use tidewater_server::{Asked, Backend, Mentions, NEAR_TIP_SLOTS, PATIENCE, Progress, Scrape, explain};
use tidewater_store::Archive;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::core::{Core, Input};
use crate::index::{Fact, Index};
use crate::left_behind;
use crate::replica::sources_needed;
use crate::snapshots::Snapshots;
use crate::sources::{BARRIER_LIFE, Recall, Sources};
use crate::standing::{DiskWork, Standing};

/// Each proof of a balance takes a connection to every source, and as much memory as a liar likes to send on it.
pub(crate) const BALANCE_PROOFS_AT_ONCE: usize = 4;
/// A source's latest snapshot is an interval or two old. Any older one has as good a proof, and a liar has them all.
const MAX_SNAPSHOT_INTERVALS: Height = 3;

/// The most paths of history that it asks its sources for at once. Each that comes serves many blocks.
pub(crate) const PATHS_AT_ONCE: usize = 16;

pub(crate) struct Handle {
    pub(crate) inbox: mpsc::Sender<Input>,
    pub(crate) disk_work: Arc<DiskWork>,
    pub(crate) archive: Archive,
    pub(crate) recalls: mpsc::Sender<Recall>,
    pub(crate) sources: Arc<Sources>,
    /// Asks the same sources for what only validators have.
    pub(crate) validators: Client,
    pub(crate) balance_turns: Semaphore,
    pub(crate) snapshots: Snapshots,
    /// These also end a question that goes round followers which name each other.
    pub(crate) path_turns: Semaphore,
    /// One report of damage at a time. Each can cost the core a search of the log, and the mended block would wait behind all.
    pub(crate) damage_turn: Arc<Semaphore>,
    pub(crate) index: Arc<Index>,
    pub(crate) progress: Arc<Progress>,
}

impl Handle {
    /// Runs `question`, which must be quick, on the core thread.
    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Core) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let (reply, answer) = oneshot::channel();
        // If it is refused, `reply` is dropped with it.
        drop(self.inbox.try_send(Input::Question(Box::new(|core| drop(reply.send(question(core)))))));
        timeout(PATIENCE, answer).await.ok().and_then(Result::ok).ok_or(Code::Busy.into())
    }

    async fn search(&self, fact: Fact, from: Height, most: usize) -> Result<Mentions, Problem> {
        if let base @ 1.. = self.index.base
            && from <= base
        {
            let first = base + 1;
            let detail =
                format!("this follower began at a snapshot; ask from={first} or later, or ask another");
            return Err(Problem { first_height: Some(first), ..Problem::new(Code::NotFound, detail) });
        }
        // The index is moments behind the receipts. If it is being made again, the answer says how far it has come.
        let (tip, index) = (self.progress.height(), self.index.clone());
        let _ = timeout(self.sources.chain().slot_time(), index.reached(tip)).await;
        let found = timeout(PATIENCE, index.search(fact, from..=tip, most)).await;
        found.map_err(|_| Code::Busy)?.ok_or(Code::Unavailable.into())
    }

    /// The least height of a snapshot that is passed on.
    fn oldest_snapshot(&self) -> Height {
        let chain = self.sources.chain();
        let age = MAX_SNAPSHOT_INTERVALS * chain.snapshot_blocks() + chain.span(NEAR_TIP_SLOTS);
        self.progress.height().saturating_sub(age)
    }

    /// With whether the disk hangs.
    async fn standing(&self) -> Result<(Standing, bool), Problem> {
        if self.disk_work.standing_if_hung().is_none()
            && let Ok(standing) = self.ask(Core::standing).await
        {
            return Ok((standing, false));
        }
        Ok((self.disk_work.standing_if_hung().ok_or(Code::Busy)?, true))
    }

    async fn describe(&self) -> Result<Status, Problem> {
        // Read before the tip, or a status could say that we serve at a height from which we did not.
        let (chain, serving) = (self.sources.chain(), self.progress.is_serving());
        let (Standing { tip, last_final, pending, money }, hung_disk) = self.standing().await?;
        let serving = serving && !hung_disk;
        let mut status = Status {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            chain_id: chain.id(),
            validator: None,
            name: "follower".to_owned(),
            phase: if serving { Phase::Following } else { Phase::CatchingUp },
            serving,
            healthy: false,
            height: tip.height,
            slot: tip.slot,
            unix_ms: tip.time.unix_ms,
            epoch: chain.epoch_at(tip.slot).number,
            epoch_hash: Some(chain.epoch_at(tip.slot).hash),
            boundary_height: chain.epoch_after(tip.slot).map(|next| next.first_height - 1),
            money: Some(money),
            busiest_senders: Vec::new(),
            finalized_slot: self.sources.frontier().slot.max(tip.slot),
            since_final_ms: last_final.elapsed().as_millis() as u64,
            heard_stake: 0,
            total_stake: chain.committee(tip.slot).total(),
            silent: Vec::new(),
            banned: false,
            banned_by_stake: 0,
            hung_disk,
            full_disk: false,
            trailing: false,
            unheard: false,
            pending: pending as u64,
            stall: None,
            lacks_history: false,
            resuming_stake: 0,
            intents: Vec::new(),
            lacks_log: false,
            lacks_trusted_epoch: false,
            told_of_succession: false,
            awaited_epoch: None,
            membership: None,
            handed_over_percent: None,
            dropping_waits_at_percent: None,
            unanswered: None,
            links: None,
            lacking: None,
            sources: self.sources.describe(),
        };
        status.healthy = self.check_health(&status).is_ok();
        Ok(status)
    }

    fn check_health(&self, status: &Status) -> Result<Health, Problem> {
        let (timeline, frontier) = (self.sources.chain().timeline(), self.sources.frontier());
        // Slots cannot be counted across a boundary block that has yet to come.
        let behind = match epoch_of(frontier.slot) == epoch_of(status.slot) {
            true => timeline.distance(status.slot, frontier.slot),
            false => frontier.height.saturating_sub(status.height),
        };
        let unindexed = status.height.saturating_sub(self.index.height());
        let heard = format!("it hears {} of its {} sources", heard(status), status.sources.len());
        let confirmed = status.sources.iter().filter(|source| source.since_moved_ms.is_some()).count();
        let needed = sources_needed(status.sources.len());
        let barriers =
            format!("has passed a barrier of {confirmed} in the last {BARRIER_LIFE:?}, and needs {needed}");
        if status.hung_disk {
            Err(explain(Code::Unavailable, "its disk does not answer"))
        } else if !status.serving || behind > self.sources.chain().span(NEAR_TIP_SLOTS) {
            Err(explain(Code::CatchingUp, format!("{heard}, is at least {behind} slots behind, {barriers}")))
        } else if u128::from(status.since_final_ms)
            > (self.sources.chain().beat() * NEAR_TIP_SLOTS).as_millis()
        {
            let seconds = status.since_final_ms / 1000;
            Err(explain(Code::Unavailable, format!("{heard}, and has had no block for {seconds} s")))
        } else if confirmed < needed {
            Err(explain(Code::Unavailable, format!("{heard}, {barriers}")))
        } else if unindexed > self.sources.chain().span(NEAR_TIP_SLOTS) {
            Err(explain(Code::CatchingUp, format!("its statements lack the last {unindexed} blocks")))
        } else if !self.sources.can_relay() {
            Err(explain(Code::Unavailable, "it can pass transfers on to none of its sources"))
        } else if self.sources.relays_in_vain() {
            let why = "the transfers that it passes on do not become final; check that its sources lead to validators without it";
            Err(explain(Code::Unavailable, why))
        } else {
            Ok(Health { phase: status.phase, height: status.height })
        }
    }
}

fn heard(status: &Status) -> usize {
    status.sources.iter().filter(|source| source.height.is_some()).count()
}

impl Backend for Handle {
    fn submit(&self, ticket: u64, batch: Batch) -> bool {
        self.inbox.try_send(Input::Submit { ticket, batch }).is_ok()
    }

    fn barrier(&self, hops: u8) -> Asked<'_, Height> {
        let too_far =
            || explain(Code::CatchingUp, "the barrier has no hops left, and has reached no validator");
        Box::pin(async move { self.sources.barrier(hops).await.ok_or_else(too_far) })
    }

    fn account(&self, address: Address) -> Asked<'_, Account> {
        Box::pin(self.ask(move |Core { replica, .. }| Account {
            address,
            balance: replica.ledger().balance(&address),
            height: replica.ledger().tip().height,
            frozen: replica.ledger().is_frozen(&address),
        }))
    }

    fn balance_proof(&self, address: Address) -> Asked<'_, Option<BalanceProof>> {
        Box::pin(async move {
            let _turn = timeout(PATIENCE, self.balance_turns.acquire()).await.map_err(|_| Code::Busy)?;
            let oldest = self.oldest_snapshot();
            // A recent proof must not be lost to the wait for silent sources.
            let proven = self.validators.proven_balance_since(&address, oldest, Some(PATIENCE / 3));
            let proven = timeout(PATIENCE, proven).await.map_err(|_| Code::Busy)?;
            Ok(proven.ok().map(|(_, proof)| proof).filter(|proof| proof.snapshot.height() >= oldest))
        })
    }

    fn latest_snapshot(&self) -> Asked<'_, Option<SnapshotCertificate>> {
        Box::pin(self.snapshots.latest(&self.validators, self.oldest_snapshot()))
    }

    fn relay_bundle(&self, height: Height, index: u32) -> Asked<'_, Option<Bundle>> {
        Box::pin(self.snapshots.bundle(&self.validators, height, index))
    }

    fn is_pending(&self, id: TransferId) -> Asked<'_, bool> {
        Box::pin(self.ask(move |core| core.replica.holds(&id)))
    }

    fn mentions(&self, address: Address, from: Height, most: usize) -> Asked<'_, Mentions> {
        Box::pin(self.search(Fact::mentions(&address), from, most))
    }

    fn leaps_back(&self, from: Height, most: usize) -> Asked<'_, Mentions> {
        Box::pin(self.search(Fact::LeapsBack, from, most))
    }

    fn is_follower(&self) -> bool {
        true
    }

    fn status(&self) -> Asked<'_, Status> {
        Box::pin(self.describe())
    }

    fn health(&self) -> Asked<'_, Health> {
        Box::pin(async {
            let status = self.describe().await;
            self.check_health(&status.map_err(|_| explain(Code::Unavailable, "the follower is overloaded"))?)
        })
    }

    fn scrape(&self) -> BoxFuture<'_, Scrape> {
        Box::pin(async {
            let mut now = Scrape::default();
            now.gauge("indexed_height", "The last block that statements cover", self.index.height() as f64);
            if let Ok(status) = self.describe().await {
                now.progress(&status);
                now.gauge("sources", "The validators that it follows", status.sources.len() as f64);
                now.gauge("heard_sources", "Those of them that answer", heard(&status) as f64);
                let lies = status.sources.iter().map(|source| source.lies).sum();
                now.counter("source_lies", "Answers from its sources that failed their checks", lies);
            }
            now
        })
    }

    fn recall(&self, question: Question) -> Asked<'_, Answer> {
        Box::pin(async move {
            if let Question::Block(height) | Question::Proof(height) = question
                && self.archive.leaps().has_left(height)
            {
                let (archive, sources) = (self.archive.clone(), self.sources.clone());
                let read = spawn_blocking(move || left_behind::answer(&archive, sources.chain(), question));
                if let Ok(Some(answer)) = read.await {
                    return Ok(answer);
                }
            }
            let (reply, answer) = oneshot::channel();
            drop(self.recalls.try_send((question, reply)));
            Ok(answer.await.unwrap_or(Answer::Busy))
        })
    }

    fn recall_path(&self, height: Height, block: BlockId) -> BoxFuture<'_, Option<HistoryPath>> {
        Box::pin(async move {
            let _turn = self.path_turns.try_acquire().ok()?;
            timeout(PATIENCE / 2, self.sources.history_path(height, block)).await.ok()?
        })
    }

    fn highest_final(&self) -> BoxFuture<'_, Height> {
        Box::pin(async { self.sources.frontier().height })
    }

    fn passes_questions_on(&self) -> bool {
        true
    }

    fn mend(&self, block: BlockId) {
        // If it is refused, the next reader of the block asks again.
        if let Ok(turn) = self.damage_turn.clone().try_acquire_owned() {
            drop(self.inbox.try_send(Input::Damaged(block, turn)));
        }
    }
}
