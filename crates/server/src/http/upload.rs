//! Keeps large answers to their share of the line.
//!
//! A request of a hundred bytes brings megabytes, and anyone may ask. Unchecked, a few dozen followers would fill the line on
//! which a validator votes.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_chain::Chain;
use tokio::time::{Instant, sleep_until};

use crate::gate::Gate;

/// After a pause, as much may leave at once as this long allows: by default, the same full block to three followers.
const BURST: Duration = Duration::from_millis(250);

pub(super) struct Upload {
    /// At the default block limit. It rises with that of the `chain`.
    bytes_per_ms: Option<u32>,
    chain: Arc<Chain>,
    /// Lets in the one who goes next.
    gate: Gate,
    /// When all that has left is paid for.
    paid_until: Mutex<Instant>,
}

impl Upload {
    /// `None` is no limit.
    pub(super) fn new(chain: &Arc<Chain>, mb_per_s: Option<NonZeroU32>) -> Self {
        Self::of(chain, mb_per_s, 1000)
    }

    /// A quarter of what whole blocks may take, and besides it, for answers that must not wait behind those.
    pub(super) fn quarter(chain: &Arc<Chain>, mb_per_s: Option<NonZeroU32>) -> Self {
        Self::of(chain, mb_per_s, 250)
    }

    fn of(chain: &Arc<Chain>, mb_per_s: Option<NonZeroU32>, thousandths: u32) -> Self {
        let bytes_per_ms = mb_per_s.map(|it| it.get().saturating_mul(thousandths));
        Self { bytes_per_ms, chain: chain.clone(), gate: Gate::new(1, 1), paid_until: Instant::now().into() }
    }

    /// A client that leaves while it waits is not paid for, so requests alone cannot use up the share.
    pub(super) async fn wait_to_send(&self, bytes: usize) {
        let Some(bytes_per_ms) = self.bytes_per_ms else { return };
        let bytes_per_ms = self.chain.scaled(bytes_per_ms.into()).try_into().unwrap_or(u32::MAX);
        let (_turn, due) = (self.gate.wait(bytes).await, *self.paid_until.lock());
        if due > Instant::now() + BURST {
            sleep_until(due - BURST).await;
        }
        let mut paid_until = self.paid_until.lock();
        *paid_until = (*paid_until).max(Instant::now()) + Duration::from_millis(bytes as u64) / bytes_per_ms;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Change, Parameter};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_gets_the_share_and_those_who_leave_cost_nothing() {
        let (upload, began) = (Upload::new(&TestChain::new(&[1]).chain, NonZeroU32::new(32)), Instant::now());
        join_all((0..83).map(|_| upload.wait_to_send(4_000_000))).await;
        assert_eq!(began.elapsed().as_secs_f32().round(), 10.0);
        join_all((0..1000).map(|_| timeout(Duration::from_millis(1), upload.wait_to_send(4_000_000)))).await;
        upload.wait_to_send(1).await;
        assert!(began.elapsed() < Duration::from_secs(11));
    }

    #[tokio::test(start_paused = true)]
    async fn the_share_doubles_when_a_proposal_doubles_the_block_limit() {
        let test = TestChain::new(&[1]);
        let (upload, began) = (Upload::new(&test.chain, NonZeroU32::new(32)), Instant::now());
        test.change([Parameter::Protocol(2), Parameter::BlockTransfers(48_000)].map(Change::Set).into());
        join_all((0..83).map(|_| upload.wait_to_send(4_000_000))).await;
        assert_eq!(began.elapsed().as_secs_f32().round(), 5.0);
    }
}
