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

#[derive(Debug, PartialEq, Eq)]
enum Need {
    Nothing,
    /// A barrier for later reads, for which this one does not wait.
    Renewal,
    Barrier,
}

impl Freshness {
    fn on_read(&mut self, now: Duration, slot: Duration) -> Need {
        let is_older = |at: Option<Duration>, slots| at.is_none_or(|at| now > at + slot * slots);
        if is_older(self.last_passed, RECENT_SLOTS) {
            Need::Barrier
        } else if is_older(self.last_passed.max(self.last_renewal), RENEWAL_SLOTS) {
            self.last_renewal = Some(now);
            Need::Renewal
        } else {
            Need::Nothing
        }
    }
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
        let need = self.freshness.lock().on_read(uptime(), self.chain.beat());
        if need == Need::Renewal {
            let node = self.clone();
            tokio::spawn(async move { node.barrier(BarrierQuery::default()).await });
        }
        need == Need::Barrier
    }
}

#[cfg(test)]
mod tests {
    use super::Need::*;
    use super::*;

    #[test]
    fn a_barrier_vouches_for_six_slots_and_is_renewed_once_after_three() {
        let mut freshness = Freshness { last_passed: Some(Duration::ZERO), last_renewal: None };
        let needs = [3_000, 3_001, 6_000, 6_001]
            .map(|ms| freshness.on_read(Duration::from_millis(ms), Duration::from_secs(1)));
        assert_eq!(needs, [Nothing, Renewal, Nothing, Barrier]);
    }
}
