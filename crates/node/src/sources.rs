//! Learns of epochs from other nodes' APIs. That is for a validator whose peers cannot tell it: one that is yet to be admitted, or
//! one that has slept until all whom it knew have gone. Each epoch is proven, so a source can only delay, unless it has
//! 60% of a past committee's keys.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidewater_chain::{Chain, ValidatorId, VoteKey};
use tidewater_client::Client;
use tokio::time::sleep;

use crate::Config;

/// The activation delay is at least twice as long.
const POLL_SLOTS: u32 = 8;

pub(crate) struct Sources(Client);

impl Sources {
    pub(crate) fn new(chain: &Arc<Chain>, config: &Config) -> Result<Self> {
        chain.outlive_rivals();
        Ok(Self(Client::new(chain.clone(), config.endpoints()?)))
    }

    /// Blocks until an epoch has `key`, and gives its index. Tells `report` each new reason to wait.
    pub(crate) fn await_admission(&self, key: &VoteKey, report: impl Fn(&str)) -> Result<ValidatorId> {
        let (chain, mut reported) = (self.0.chain(), String::new());
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            loop {
                let fetched = self.0.sync_epochs().await;
                if let Some(me) = chain.validator_with(key) {
                    return Ok(me);
                }
                let reason = match fetched {
                    Ok(_) => {
                        format!("the chain's latest epoch, {}, does not have it", chain.latest_epoch().number)
                    }
                    Err(error) => error.to_string(),
                };
                if reason != reported {
                    report(&format!("Waiting until a proposal with this key is enacted: {reason}"));
                    reported = reason;
                }
                sleep(self.interval()).await;
            }
        })
    }

    /// Never returns. Asks again and again for as long as the validator `is_lost`.
    pub(crate) async fn follow(&self, is_lost: impl AsyncFn() -> bool) {
        let mut reported = String::new();
        loop {
            sleep(self.interval()).await;
            if is_lost().await
                && let Err(error) = self.0.sync_epochs().await
                && std::mem::replace(&mut reported, error.to_string()) != reported
            {
                tracing::warn!(%error, "no source says which epoch is the latest");
            }
        }
    }

    fn interval(&self) -> Duration {
        self.0.chain().slot_time() * POLL_SLOTS
    }
}
