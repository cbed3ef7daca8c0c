//! A node that is cut off, or has left, takes transfers, sends heartbeats and refuses by old balances. Only its height gives it away.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_api::HEARTBEAT_INTERVAL;
use tidewater_chain::Height;
use tokio::time::Instant;

use crate::failover::{Heard, until};
use crate::retries::may_pass;
use crate::{Client, Endpoint, Fault, Timing, within};

/// Follows the heartbeats of one stream of transfers.
pub struct Heartbeats<'a> {
    node: &'a Endpoint,
    patience: Duration,
    height: Height,
    /// How many have come since the height rose. No clock would do, for they may be read late.
    repeats: u128,
    /// When another answer from the same URL was seen to be ahead of it.
    overtaken_at: Option<Instant>,
}

impl<'a> Heartbeats<'a> {
    /// For a stream from `node`, whose height may stand still for the `patience`.
    pub fn new(node: &'a Endpoint, patience: Duration) -> Self {
        Self { node, patience, height: 0, repeats: 0, overtaken_at: None }
    }

    /// Takes the next one. It fails if the height stands still while another node at the same URL has gone on, so not in a stall.
    pub async fn check(&mut self, height: Height) -> Result<(), Fault> {
        if height > self.height {
            *self = Self { height, ..Self::new(self.node, self.patience) };
            return Ok(());
        }
        self.repeats += 1;
        let wanted = height.saturating_add(2);
        match self.overtaken_at {
            // Those that have queued up during the look prove nothing.
            Some(at) if at.elapsed() > HEARTBEAT_INTERVAL / 2 => {
                return Err(Fault::Behind { height, wanted });
            }
            None if self.is_time_to_look() => {
                let other = within(self.patience, self.node.status_leaving_if(|it| it.height < wanted)).await;
                self.overtaken_at = other.is_ok_and(|it| it.height >= wanted).then(Instant::now);
            }
            _ => {}
        }
        Ok(())
    }

    /// Each look can cost a connection. The first few come together, for one may find the same node.
    fn is_time_to_look(&self) -> bool {
        let period = self.patience.as_millis().div_ceil(HEARTBEAT_INTERVAL.as_millis()).max(1);
        self.repeats.checked_sub(period).is_some_and(|over| over < 3 || over.is_multiple_of(4 * period))
    }
}

impl Client {
    /// Makes an `offer` until it succeeds, or until what is `heard` is a refusal. A till goes on even then.
    ///
    /// A first refusal does not count. The offer is made again after a read barrier, with the height that a node must have reached.
    pub(crate) async fn offer_until_refused<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        offer: impl Fn(&'a Endpoint, Option<Height>) -> F,
        heard: &Heard,
        is_refusal: impl Fn(&BTreeMap<usize, Fault>) -> bool,
    ) -> Option<T> {
        let refusal = || until(heard, |heard| self.roster.all_in(heard) && is_refusal(heard));
        let barrier = async {
            refusal().await;
            // A stall looks like a node that is cut off, so it is waited out.
            let roster = self.roster.fork();
            while let Err(faults) = roster.ask_or_pause(&self.timing, |node| self.pass_barrier(node)).await
                && faults.iter().any(|it| may_pass(&it.1))
            {}
        };
        tokio::select! {
            biased;
            answer = self.roster.insist(timing, |node| offer(node, None), heard) => return Some(answer),
            () = barrier => {}
        }
        heard.send_modify(|heard| heard.retain(|_, fault| fault.code().is_none()));
        let least = Some(self.floor.get());
        tokio::select! {
            biased;
            answer = self.roster.insist(timing, |node| offer(node, least), heard) => Some(answer),
            () = refusal(), if !self.at_till => None,
        }
    }
}
