//! The thread that writes the log.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result};
use tidewater_chain::{Height, Record, Restriction, TRANSFER_BYTES};
use tidewater_ledger::Snapshot;
use tidewater_server::Metrics;
use tidewater_store::Log;
use tidewater_validator::Event;
use tokio::sync::watch;

use super::inbox::Inbox;
use super::mailbox::Mailbox;

/// Counted for every task, so that small ones are bounded too.
const TASK_BYTES: usize = 4096;
/// The most that is written before the syncs among it are served and final blocks become readable.
const MAX_ROUND_BYTES: usize = 32 << 20;

#[allow(clippy::large_enum_variant, reason = "nearly every task is a write")]
pub(super) enum Task {
    Write(Record),
    Sync(u64),
    /// To be done once all that has been written is durable.
    AfterSync(Box<dyn FnOnce() + Send>),
    /// To be written and synced, after which the rest is done.
    Restrict(Restriction, Box<dyn FnOnce() + Send>),
    /// The ledger as of the last final block written.
    Checkpoint(Snapshot),
    DropBelow(Height),
    /// The ledger to go on from, in place of that.
    Leap(Snapshot),
}

impl Task {
    /// Roughly the memory that it holds while it waits.
    fn bytes(&self) -> usize {
        let transfers = match self {
            Self::Write(Record::Part { batch, .. }) => batch.transfers().len(),
            Self::Write(Record::Final { block, .. }) => block.body().transfers().len(),
            _ => 0,
        };
        TASK_BYTES + transfers * TRANSFER_BYTES
    }
}

#[derive(Default)]
pub(super) struct Disk {
    tasks: Mailbox<VecDeque<Task>>,
    backlog_bytes: AtomicUsize,
    wants_checkpoint: AtomicBool,
}

impl Disk {
    /// Queues `tasks` and leaves it empty. The core's [appetite](super::appetite) bounds the queue.
    pub(super) fn submit(&self, tasks: &mut Vec<Task>) {
        if !tasks.is_empty() {
            self.backlog_bytes.fetch_add(tasks.iter().map(Task::bytes).sum(), Relaxed);
            self.tasks.put(|queue| queue.extend(tasks.drain(..)));
        }
    }

    pub(super) fn backlog_bytes(&self) -> usize {
        self.backlog_bytes.load(Relaxed)
    }

    /// Whether the log has asked for a checkpoint since the last call.
    pub(super) fn take_checkpoint_request(&self) -> bool {
        self.wants_checkpoint.swap(false, Relaxed)
    }

    pub(super) fn serve(
        &self,
        log: Log,
        inbox: &Inbox,
        archived: &watch::Sender<Height>,
        metrics: &Metrics,
    ) -> Result<()> {
        let mut writer = Writer { log, inbox, archived, metrics };
        let mut work = || {
            while let Some((round, bytes)) = self.tasks.take(next_round) {
                writer.write(round)?;
                self.backlog_bytes.fetch_sub(bytes, Relaxed);
                self.wants_checkpoint.store(writer.log.wants_checkpoint(), Relaxed);
            }
            anyhow::Ok(writer.log.sync()?)
        };
        work().context("the validator has stopped, for it cannot write its log")
    }

    pub(super) fn close(&self) {
        self.tasks.close();
    }
}

/// The tasks up to the last sync that is waiting, so that one sync serves them all and waits for no later write.
fn next_round(tasks: &mut VecDeque<Task>) -> Option<(Vec<Task>, usize)> {
    let (mut bytes, mut all, mut through_sync) = (0, None, None);
    for (index, task) in tasks.iter().enumerate() {
        bytes += task.bytes();
        all = Some((index, bytes));
        if matches!(task, Task::Sync(_)) {
            through_sync = all;
        }
        if bytes >= MAX_ROUND_BYTES {
            break;
        }
    }
    through_sync.or(all).map(|(last, bytes)| (tasks.drain(..=last).collect(), bytes))
}

struct Writer<'a> {
    log: Log,
    inbox: &'a Inbox,
    archived: &'a watch::Sender<Height>,
    metrics: &'a Metrics,
}

impl Writer<'_> {
    fn write(&mut self, round: Vec<Task>) -> Result<()> {
        let (mut sync, mut provable) = (None, None);
        for task in round {
            match task {
                Task::Write(record) => {
                    self.log.append(&record)?;
                    // A block that is final through a descendant has no proof until that one is written.
                    if let Record::Final { block, finality: Some(_) } = record {
                        provable = Some(block.header().height);
                    }
                }
                Task::DropBelow(height) => self.log.drop_below(height)?,
                Task::AfterSync(work) => self.log.sync().map(|()| work())?,
                Task::Restrict(restriction, then) => self.log.restrict(restriction).map(|()| then())?,
                Task::Sync(number) => sync = Some(number),
                Task::Checkpoint(snapshot) if self.log.wants_checkpoint() => self.log.checkpoint(snapshot),
                // The core saw the same request twice.
                Task::Checkpoint(_) => {}
                Task::Leap(snapshot) => {
                    provable = Some(snapshot.tip().height);
                    self.log.leap(snapshot, None)?;
                }
            }
        }
        if let Some(number) = sync {
            let started = Instant::now();
            self.log.sync()?;
            self.inbox.report(Event::Synced(number));
            self.metrics.sync.observe(started.elapsed().as_secs_f64());
        }
        // After the sync, for indexing a block's transfers must not delay a vote.
        self.log.flush()?;
        if let Some(height) = provable {
            self.archived.send_replace(height);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_syncs_share_a_round_that_holds_no_later_write() {
        let write = || Task::Write(Record::Leading(1));
        let mut tasks = VecDeque::from([write(), Task::Sync(1), write(), Task::Sync(2), write(), write()]);
        let rounds: Vec<_> =
            std::iter::from_fn(|| next_round(&mut tasks)).map(|(round, _)| round.len()).collect();
        assert_eq!(rounds, [4, 2]);
    }
}
