//! How out of date a plain read may be. Only a barrier can tell: a block's date is one leader's word, and it may have come late.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::{BarrierQuery, Code, MinHeightQuery, Problem};
use tidewater_chain::Height;
use tokio::time::timeout;

use super::Service;
use crate::backend::explain;
use crate::vigil::uptime;

/// A barrier that has passed vouches for plain reads until so many slots after it was asked for.
const RECENT_SLOTS: u32 = 6;
/// While there are readers, one is asked for this often, so that they need not wait for it.
const RENEWAL_SLOTS: u32 = 3;

/// The uptimes at which barriers were asked for.
#[derive(Default)]
pub(super) struct Freshness {
    last_passed: Option<Duration>,
    last_renewal: Option<Duration>,
}

impl Service {
    /// See [`Backend::barrier`](crate::Backend::barrier).
    pub(crate) async fn barrier(&self, query: BarrierQuery) -> Result<Height, Problem> {
        let reason = "it cannot confirm that it has the latest block: it is cut off or behind, or the chain has stalled";
        let asked_at = uptime();
        let passed = timeout(query.wait(), self.backend.barrier(query.hops())).await;
        let height = passed.map_err(|_| explain(Code::CatchingUp, reason))??;
        let mut freshness = self.freshness.lock();
        freshness.last_passed = freshness.last_passed.max(Some(asked_at));
        Ok(height)
    }

    /// Whether a read must wait for a barrier: it names no height, and no recent one has passed.
    pub(crate) fn needs_barrier(self: &Arc<Self>, query: MinHeightQuery) -> bool {
        if query.min_height.is_some() {
            return false;
        }
        let (mut freshness, now) = (self.freshness.lock(), uptime());
        let is_older =
            |at: Option<Duration>, slots| at.is_none_or(|at| now > at + self.chain.slot_time() * slots);
        if is_older(freshness.last_passed, RECENT_SLOTS) {
            return true;
        }
        if is_older(freshness.last_passed.max(freshness.last_renewal), RENEWAL_SLOTS) {
            freshness.last_renewal = Some(now);
            let node = self.clone();
            tokio::spawn(async move { node.barrier(BarrierQuery::default()).await });
        }
        false
    }
}
