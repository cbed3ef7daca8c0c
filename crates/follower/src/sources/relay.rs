//! Passes transfers on to a source: on one endless stream, or in batches while no stream opens. A proxy that reads a whole
//! request before it passes it on, as nginx does by default, lets only batches through. See journal/one-url-many-nodes.md.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_api::{HEARTBEAT_INTERVAL, StreamEvent};
use tidewater_chain::{Transfer, TransferId};
use tidewater_client::{Fault, Heartbeats, Lines, Submitter, within};
use tokio::sync::{mpsc, watch};
use tokio::task::consume_budget;
use tokio::time::{sleep, timeout};

use super::watch::RECONNECT_INTERVAL;
use super::{News, Source, SourceId, Sources};
use crate::outbox::MAX_PENDING;

/// Small, for a source that reads nothing is found out only after thousands of writes.
const TRANSFERS_PER_WRITE: usize = 32;
/// About 50 kB. nginx stops sending a body once its answer has begun, so a batch must fit a socket's buffer.
const TRANSFERS_PER_BATCH: usize = 128;
/// Each holds a connection until its transfers are final.
const MAX_OPEN_BATCHES: usize = 32;
/// A stream that does not open is tried less and less often, down to this.
const MAX_STREAM_PAUSE: Duration = Duration::from_secs(60);

pub(super) async fn relay(
    sources: Arc<Sources>,
    id: SourceId,
    transfers: mpsc::Receiver<Vec<Transfer>>,
    core: mpsc::Sender<impl From<News>>,
) {
    let (source, patience) = (&sources.all[id], sources.timing.patience);
    let reader = &Reader { source, id, patience, core };
    let mut relay = Relay { reader, transfers, is_up: false };
    let relaying = async {
        loop {
            tokio::select! {
                () = relay.run() => return,
                () = next_unpaid_round(sources.unpaid_rounds.subscribe()) => {}
            }
            relay
                .report(Err(Fault::Unreachable("no transfer that it was given has become final".into())))
                .await;
        }
    };
    tokio::select! {
        () = relaying => {}
        () = watch_for_dead_end(source, patience * 2) => {}
    }
}

/// Heartbeats are no progress: a stream that leads back to us has them too. A new one may lead to another node behind the URL.
async fn next_unpaid_round(mut rounds: watch::Receiver<u64>) {
    while rounds.changed().await.is_ok() && *rounds.borrow_and_update() == 0 {}
}

/// A banned validator takes a stream, and then refuses all that comes on it. So does a follower that can pass nothing on.
async fn watch_for_dead_end(source: &Source, interval: Duration) {
    loop {
        sleep(interval).await;
        if let Ok(status) = within(interval, source.endpoint.status()).await {
            let is_stuck =
                status.validator.is_none() && status.sources.iter().all(|it| it.takes_no_transfers);
            source.set_dead_end(status.banned || is_stuck);
        }
    }
}

async fn open_stream(source: &Source, patience: Duration) -> (Submitter, Lines<StreamEvent>) {
    let mut pause = RECONNECT_INTERVAL;
    loop {
        if let Ok(stream) = within(patience * 2, source.endpoint.submit_stream()).await {
            return stream;
        }
        pause = if source.takes_transfers() { MAX_STREAM_PAUSE.min(pause * 2) } else { RECONNECT_INTERVAL };
        sleep(pause).await;
    }
}

struct Relay<'a, I> {
    reader: &'a Reader<'a, I>,
    transfers: mpsc::Receiver<Vec<Transfer>>,
    /// What the core was last told.
    is_up: bool,
}

impl<I: From<News>> Relay<'_, I> {
    async fn run(&mut self) {
        let reader = self.reader;
        loop {
            let (submitter, answers) = tokio::select! {
                stream = open_stream(reader.source, reader.patience) => stream,
                () = self.in_batches() => return,
            };
            self.report(Ok(())).await;
            let ended = tokio::select! {
                () = self.write(&submitter) => Ok(()),
                ended = reader.drain(answers) => ended,
            };
            self.report(ended.and(Err(Fault::Unreachable("the stream has ended".into())))).await;
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    async fn report(&mut self, state: Result<(), Fault>) {
        let is_up = state.is_ok();
        if self.is_up != is_up {
            // These go to another source, or have gone.
            while self.transfers.try_recv().is_ok() {}
            let _ = self.reader.core.send(News::Link { source: self.reader.id, is_up }.into()).await;
            // Only now, for this may be cancelled while it waits for the core.
            self.is_up = is_up;
        }
        self.reader.source.on_relay(state);
    }

    /// Ends when the source has stopped reading.
    async fn write(&mut self, submitter: &Submitter) {
        while let Some(transfers) = self.transfers.recv().await {
            for some in transfers.chunks(TRANSFERS_PER_WRITE) {
                let Ok(Ok(())) = timeout(self.reader.patience, submitter.send(some)).await else { return };
            }
        }
    }

    /// Gives the stream a head start. Ends only with the core.
    async fn in_batches(&mut self) {
        loop {
            sleep(RECONNECT_INTERVAL).await;
            let Err(fault) = self.send_batches().await else { return };
            self.report(Err(fault)).await;
        }
    }

    /// An empty batch shows whether the source takes any: at first, and whenever nothing else has for a while.
    async fn send_batches(&mut self) -> Result<(), Fault> {
        let reader = self.reader;
        reader.send_batch(Vec::new()).await?;
        self.report(Ok(())).await;
        let (mut unsent, mut open) = (Vec::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                Some(sent) = open.next() => sent?,
                more = self.transfers.recv(), if unsent.len() < TRANSFERS_PER_BATCH => {
                    let Some(more) = more else { return Ok(()) };
                    unsent.extend(more);
                }
                () = sleep(reader.patience), if open.is_empty() => open.push(reader.send_batch(Vec::new())),
            }
            while !unsent.is_empty() && open.len() < MAX_OPEN_BATCHES {
                let batch = unsent.drain(..unsent.len().min(TRANSFERS_PER_BATCH));
                open.push(reader.send_batch(batch.collect()));
            }
        }
    }
}

/// Reads a source's answers. Receipts are made from our own blocks, so only heartbeats and requests to wait are of use.
struct Reader<'a, I> {
    source: &'a Source,
    id: SourceId,
    patience: Duration,
    core: mpsc::Sender<I>,
}

impl<I: From<News>> Reader<'_, I> {
    async fn send_batch(&self, transfers: Vec<Transfer>) -> Result<(), Fault> {
        let answers = within(self.patience * 2, self.source.endpoint.submit_batch(&transfers)).await?;
        // A source stops reading a request whose answer nobody waits for. By now it has read it.
        timeout(self.patience * 2, self.drain(answers)).await.unwrap_or(Ok(()))
    }

    /// Ends when even the heartbeats do, or they show a dead end.
    async fn drain(&self, mut answers: Lines<StreamEvent>) -> Result<(), Fault> {
        let (mut heartbeats, mut turned_away) =
            (Heartbeats::new(&self.source.endpoint, self.patience), Vec::new());
        while let Some(event) = within(self.patience, answers.next()).await? {
            match event {
                StreamEvent::Rejected(it) if it.code.is_transient() && turned_away.len() < MAX_PENDING => {
                    turned_away.extend(it.id);
                }
                StreamEvent::Heartbeat { height } => {
                    self.report(std::mem::take(&mut turned_away)).await;
                    heartbeats.check(height).await?;
                }
                _ => {}
            }
            consume_budget().await;
        }
        self.report(turned_away).await;
        Ok(())
    }

    /// The pause keeps a liar from filling the core's queue.
    async fn report(&self, ids: Vec<TransferId>) {
        if !ids.is_empty() {
            let _ = self.core.send(News::TurnedAway { source: self.id, ids }.into()).await;
            sleep(HEARTBEAT_INTERVAL / 10).await;
        }
    }
}
