//! How to get an answer that is not out of date: a read barrier, and a least height for reads.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The most followers that pass one barrier on.
pub const MAX_BARRIER_HOPS: u8 = 8;

/// The longest that a node waits for a barrier.
pub const MAX_BARRIER_WAIT: Duration = Duration::from_secs(10);

const DEFAULT_BARRIER_WAIT: Duration = Duration::from_secs(3);

/// The answer of `GET /v1/barrier`. It is not signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Barrier {
    /// No block that was final anywhere before the request is above this height, and the node has reached it.
    pub height: u64,
}

/// The query of `GET /v1/barrier`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BarrierQuery {
    /// How many followers may still pass the request on: 8 by default, and at most. Only followers need to set it.
    pub hops: Option<u8>,
    /// How long to wait before answering `catching_up`: 3,000 by default, and 10,000 at most.
    pub wait_ms: Option<u64>,
    /// Any number, which the node ignores. A random one gets past a cache that disregards `no-store`.
    pub nonce: Option<u64>,
}

impl BarrierQuery {
    /// The hops, with the default and the limit applied.
    pub fn hops(&self) -> u8 {
        self.hops.unwrap_or(MAX_BARRIER_HOPS).min(MAX_BARRIER_HOPS)
    }

    /// The wait, with the default and the limit applied.
    pub fn wait(&self) -> Duration {
        self.wait_ms.map_or(DEFAULT_BARRIER_WAIT, Duration::from_millis).min(MAX_BARRIER_WAIT)
    }
}

/// What every read takes in its query, if its answer depends on how far the node has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MinHeightQuery {
    /// Answer from this final height or a later one. The node waits up to a second for it, and then says `catching_up`.
    pub min_height: Option<u64>,
}
