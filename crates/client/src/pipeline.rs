//! Cuts a stream of transfers into batches. A signed transfer is running out of time, so none waits here for over a slot.

use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures_util::{Stream, StreamExt, stream};
use tidewater_chain::{Receipt, Transfer};
use tokio::task::JoinSet;

use crate::{BATCH_TRANSFERS, BATCHES_IN_FLIGHT, Client, Error, OpenBatch};

/// A source that signs slowly, and never yields, holds back what it has given for only so long.
const GATHERING_TIME: Duration = Duration::from_millis(250);

impl Client {
    /// [`Self::submit`] for any number of transfers, in bounded memory. Each comes back with its outcome, in no fixed order.
    ///
    /// `transfers` is read only as there is room, so sign and save them as they are asked for, and they will not expire waiting.
    pub fn submit_many(
        &self,
        transfers: impl Stream<Item = Transfer>,
    ) -> impl Stream<Item = (Transfer, Result<Receipt, Error>)> {
        // Batches are tasks, so that they go on while the caller is busy with an outcome.
        let (mut source, mut running) = (Box::pin(transfers.fuse()), JoinSet::new());
        let (mut is_mid_transfer, mut outcomes) = (false, Vec::new().into_iter().zip(Vec::new()));
        let (mut open, mut in_flight) = (None::<OpenBatch>, 0);
        stream::poll_fn(move |context| {
            loop {
                loop {
                    let sent = running.len() - usize::from(open.as_ref().is_some_and(OpenBatch::is_open));
                    // What the source has begun to sign is sent even if the room has gone since.
                    let room = self.room(sent, in_flight).max(is_mid_transfer.into());
                    if room == 0 || source.is_done() {
                        open.take().inspect(OpenBatch::close);
                        break;
                    }
                    let ready = take_ready(&mut source, room, context);
                    (is_mid_transfer, in_flight) = (ready.len() < room, in_flight + ready.len());
                    if ready.is_empty() && !source.is_done() {
                        break;
                    }
                    let mut begun = Vec::new();
                    for transfer in ready {
                        while !open.as_ref().is_some_and(|batch| batch.add(transfer)) {
                            begun.push(open.insert(OpenBatch::new(self.clone(), running.len())).submit());
                        }
                    }
                    begun.into_iter().for_each(|batch| _ = running.spawn(batch));
                    // On one thread, its own task cannot close it while the source blocks.
                    open.take_if(|batch| batch.is_due()).inspect(OpenBatch::close);
                }
                if let Some(outcome) = outcomes.next() {
                    return Poll::Ready(Some(outcome));
                }
                let (batch, results) = match ready!(running.poll_join_next(context)) {
                    Some(settled) => settled.expect("a batch is cancelled only with its stream"),
                    None if source.is_done() => return Poll::Ready(None),
                    None => return Poll::Pending,
                };
                in_flight -= batch.len();
                outcomes = batch.into_iter().zip(results);
            }
        })
    }

    /// How many more transfers to read from a source, up to a batch, beside the `batches` that have left and all unsettled `transfers`.
    pub fn room(&self, batches: usize, transfers: usize) -> usize {
        let batch = if batches < BATCHES_IN_FLIGHT { self.batch_transfers() } else { 0 };
        (batch * BATCHES_IN_FLIGHT).saturating_sub(transfers).min(batch)
    }

    /// [`BATCH_TRANSFERS`], or fewer if blocks are small: they carry [`BATCHES_IN_FLIGHT`] of these in a quarter of the life that
    /// [`Self::sign`] gives.
    pub fn batch_transfers(&self) -> usize {
        let chain = self.chain();
        let epochs = [chain.epoch_at_height(self.floor.get() + 1), chain.latest_epoch()];
        let [now, coming] = epochs.map(|epoch| chain.block_limit(epoch.first_slot()));
        (now.min(coming) * self.validity() as usize / 4 / BATCHES_IN_FLIGHT).clamp(1, BATCH_TRANSFERS)
    }
}

/// What `source` has ready, up to the `most`.
fn take_ready<T>(source: &mut (impl Stream<Item = T> + Unpin), most: usize, context: &mut Context) -> Vec<T> {
    let (began, mut ready) = (Instant::now(), Vec::new());
    while ready.len() < most
        && (ready.is_empty() || began.elapsed() < GATHERING_TIME)
        && let Poll::Ready(Some(item)) = source.poll_next_unpin(context)
    {
        ready.push(item);
    }
    ready
}
