//! A batch that leaves on time even if Python's thread is blocked, as in a source that never awaits.

use std::time::Duration;

use pyo3::prelude::*;
use tidewater_client::{BATCHES_IN_FLIGHT, Client};
use tokio::sync::watch;

use crate::calls::Call;
use crate::errors::exception;
use crate::values::{Receipt, Transfer};

#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Batch {
    client: Client,
    capacity: usize,
    /// How long it waits for more transfers.
    linger: Duration,
    contents: watch::Sender<Contents>,
}

#[derive(Default)]
struct Contents {
    transfers: Vec<tidewater_chain::Transfer>,
    is_closed: bool,
}

#[derive(IntoPyObject)]
#[allow(clippy::large_enum_variant, reason = "nearly all are receipts")]
enum Outcome {
    Paid(Receipt),
    Failed(PyErr),
}

impl Batch {
    /// The more are `in_flight`, the longer it waits, up to a slot. So a steady source does not use up the room on tiny ones.
    pub(crate) fn new(client: Client, in_flight: u32) -> Self {
        let linger = client.chain().slot_time() * in_flight / BATCHES_IN_FLIGHT as u32;
        Self { capacity: client.batch_transfers(), client, linger, contents: watch::Sender::default() }
    }
}

#[pymethods]
impl Batch {
    /// Says whether it has taken the transfer. It takes none once it is full or has left.
    fn add(&self, transfer: &Transfer) -> bool {
        let mut is_taken = false;
        self.contents.send_if_modified(|contents| {
            is_taken = !contents.is_closed;
            contents.transfers.extend(is_taken.then_some(transfer.0));
            contents.is_closed |= contents.transfers.len() >= self.capacity;
            contents.is_closed
        });
        is_taken
    }

    fn is_open(&self) -> bool {
        !self.contents.borrow().is_closed
    }

    /// No more will come.
    fn close(&self) {
        self.contents.send_modify(|contents| contents.is_closed = true);
    }

    /// Each outcome is a receipt or an exception.
    fn submit(&self) -> Call {
        let (client, contents, linger) = (self.client.clone(), self.contents.clone(), self.linger);
        Call::new(async move {
            let _ = tokio::time::timeout(linger, contents.subscribe().wait_for(|it| it.is_closed)).await;
            let transfers =
                contents.send_replace(Contents { transfers: Vec::new(), is_closed: true }).transfers;
            let chain_id = client.chain().id();
            let convert = |outcome| match outcome {
                Ok(verified) => Outcome::Paid(Receipt { verified, chain_id }),
                Err(error) => Outcome::Failed(exception(error, None)),
            };
            Ok(Vec::from_iter(client.submit_batch(&transfers).await.into_iter().map(convert)))
        })
    }
}
