//! Submitting one transfer, and asking after one.

use serde::{Deserialize, Serialize};
use tidewater_chain::{Receipt, TransferId};
use utoipa::{IntoParams, ToSchema};

/// The longest JSON of a transfer, as a body or a line, that a validator reads. Without spaces it is under 420.
pub const MAX_TRANSFER_JSON_BYTES: usize = 4096;

/// How long a submit waits for the receipt, unless told otherwise.
pub const DEFAULT_WAIT_MS: u64 = 10_000;

/// The longest that a submit waits.
pub const MAX_WAIT_MS: u64 = 60_000;

/// The query of `POST /v1/transfers`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SubmitQuery {
    /// How long to wait for the receipt before answering "pending": 10,000 by default, and 60,000 at most.
    pub wait_ms: Option<u64>,
}

impl SubmitQuery {
    /// The wait, with the default and the limit applied.
    pub fn wait(&self) -> std::time::Duration {
        std::time::Duration::from_millis(self.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS))
    }
}

/// The query of `GET /v1/transfers/{id}`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LookUpQuery {
    /// The transfer's own `expires`. Without it, only the blocks that are held whole can be searched.
    pub expires: Option<u64>,
}

/// The query of `GET /v1/transfers/{id}/excerpts`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExcerptsQuery {
    /// The transfer's own `expires`.
    pub expires: u64,
    /// The highest block to send, if not the one at `expires`.
    pub from: Option<u64>,
}

/// What has become of a transfer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum TransferStatus {
    /// The money has moved for good.
    Final {
        /// The transfer's id.
        id: TransferId,
        /// The proof.
        receipt: Box<Receipt>,
    },
    /// This validator holds the transfer and keeps forwarding it.
    Pending {
        /// The transfer's id.
        id: TransferId,
    },
    /// This validator neither holds it nor has it in a final block. Another may hold it.
    Unknown {
        /// The id asked for.
        id: TransferId,
    },
}
