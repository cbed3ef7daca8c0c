//! A batch that is still being filled. It leaves on time even if whoever fills it is blocked.

use tidewater_chain::{Receipt, Transfer};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::{BATCHES_IN_FLIGHT, Client, Error};

/// Gathers transfers for one [`Client::submit_batch`].
#[derive(Debug)]
pub struct OpenBatch {
    client: Client,
    capacity: usize,
    leaves_at: Instant,
    contents: watch::Sender<Contents>,
}

#[derive(Debug, Default)]
struct Contents {
    transfers: Vec<Transfer>,
    is_closed: bool,
}

impl OpenBatch {
    /// It waits an eighth of a slot for each batch `in_flight`. So a steady source does not use up the room on tiny ones.
    pub fn new(client: Client, in_flight: usize) -> Self {
        let linger = client.chain().slot_time() * in_flight as u32 / BATCHES_IN_FLIGHT as u32;
        let (capacity, leaves_at) = (client.batch_transfers(), Instant::now() + linger);
        Self { client, capacity, leaves_at, contents: watch::Sender::default() }
    }

    /// Says whether it has taken the transfer. It takes none once it is full or has left.
    pub fn add(&self, transfer: Transfer) -> bool {
        let mut is_taken = false;
        self.contents.send_if_modified(|contents| {
            is_taken = !contents.is_closed;
            contents.transfers.extend(is_taken.then_some(transfer));
            contents.is_closed |= contents.transfers.len() >= self.capacity;
            contents.is_closed
        });
        is_taken
    }

    /// Whether it would take another.
    pub fn is_open(&self) -> bool {
        !self.contents.borrow().is_closed
    }

    pub(crate) fn is_due(&self) -> bool {
        Instant::now() >= self.leaves_at
    }

    /// No more will come.
    pub fn close(&self) {
        self.contents.send_modify(|contents| contents.is_closed = true);
    }

    /// Sends it once it is closed or its time is up, and gives its transfers and their outcomes. Call it once.
    pub fn submit(&self) -> impl Future<Output = (Vec<Transfer>, Vec<Result<Receipt, Error>>)> + use<> {
        let (client, contents, leaves_at) = (self.client.clone(), self.contents.clone(), self.leaves_at);
        async move {
            let _ = timeout_at(leaves_at, contents.subscribe().wait_for(|it| it.is_closed)).await;
            let transfers =
                contents.send_replace(Contents { transfers: Vec::new(), is_closed: true }).transfers;
            let outcomes = client.submit_batch(&transfers).await;
            (transfers, outcomes)
        }
    }
}
