//! A batch that leaves on time even if Python's thread is blocked, as in a source that never awaits.

use pyo3::prelude::*;
use tidewater_chain::Hash;
use tidewater_client::OpenBatch;

use crate::calls::Call;
use crate::errors::exception;
use crate::values::{Receipt, Transfer};

#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Batch {
    pub(crate) open: OpenBatch,
    pub(crate) chain_id: Hash,
}

#[derive(IntoPyObject)]
#[allow(clippy::large_enum_variant, reason = "nearly all are receipts")]
enum Outcome {
    Paid(Receipt),
    Failed(PyErr),
}

#[pymethods]
impl Batch {
    fn add(&self, transfer: &Transfer) -> bool {
        self.open.add(transfer.0)
    }

    fn is_open(&self) -> bool {
        self.open.is_open()
    }

    fn close(&self) {
        self.open.close();
    }

    /// Each outcome is a receipt or an exception.
    fn submit(&self) -> Call {
        let (submitted, chain_id) = (self.open.submit(), self.chain_id);
        let convert = move |outcome| match outcome {
            Ok(verified) => Outcome::Paid(Receipt { verified, chain_id }),
            Err(error) => Outcome::Failed(exception(error, None)),
        };
        Call::new(async move { Ok(Vec::from_iter(submitted.await.1.into_iter().map(convert))) })
    }
}
