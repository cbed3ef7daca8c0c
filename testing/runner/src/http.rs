//! Plain HTTP to a plan's validators.
//!
//! The lab does not use the client library, which hides the very things that it must record: bad answers, retries
//! and their times.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use reqwest::RequestBuilder;
use tidewater_api::{Phase, Status};
use tidewater_chain::ValidatorId;
use tidewater_scenario::plan::Plan;

const CONNECT_PATIENCE: Duration = Duration::from_secs(3);
const STATUS_PATIENCE: Duration = Duration::from_secs(3);

/// A stream from a machine that has lost power hangs open, and would hide the first slots after its return.
const EVENTS_KEEPALIVE: Duration = Duration::from_secs(1);

/// No line of the API's streams comes near this.
const MAX_LINE_BYTES: usize = 16 << 20;

/// Reaches any validator. Clones share their connections.
#[derive(Clone)]
pub(crate) struct Api {
    client: reqwest::Client,
    watcher: reqwest::Client,
    plan: Arc<Plan>,
}

impl Api {
    pub(crate) fn new(plan: Arc<Plan>) -> Result<Self> {
        let builder = || reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_PATIENCE);
        let watcher = builder().tcp_keepalive(EVENTS_KEEPALIVE).tcp_keepalive_interval(EVENTS_KEEPALIVE);
        Ok(Self { client: builder().build()?, watcher: watcher.build()?, plan })
    }

    pub(crate) fn get(&self, validator: ValidatorId, path: &str) -> RequestBuilder {
        self.client.get(self.url(validator, path))
    }

    pub(crate) fn post(&self, validator: ValidatorId, path: &str) -> RequestBuilder {
        self.client.post(self.url(validator, path))
    }

    pub(crate) fn events(&self, validator: ValidatorId) -> RequestBuilder {
        self.watcher.get(self.url(validator, "/v1/events"))
    }

    /// A validator's status, if it answers.
    pub(crate) async fn status(&self, validator: ValidatorId) -> Option<Status> {
        self.get(validator, "/v1/status").timeout(STATUS_PATIENCE).send().await.ok()?.json().await.ok()
    }

    fn url(&self, validator: ValidatorId, path: &str) -> String {
        self.plan.url(validator) + path
    }
}

/// Whether a validator both votes and serves. After a start, either may come first. A follower only serves.
pub(crate) fn is_back(status: &Status) -> bool {
    matches!(status.phase, Phase::Voting | Phase::Following) && status.serving
}

/// Cuts a stream's chunks into lines.
#[derive(Default)]
pub(crate) struct Lines {
    unfinished: Vec<u8>,
}

impl Lines {
    /// Hands `each` the lines that `chunk` completes.
    pub(crate) fn feed(&mut self, mut chunk: &[u8], mut each: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        while let Some(end) = memchr::memchr(b'\n', chunk) {
            if self.unfinished.is_empty() {
                each(&chunk[..end])?;
            } else {
                self.unfinished.extend_from_slice(&chunk[..end]);
                each(&self.unfinished)?;
                self.unfinished.clear();
            }
            chunk = &chunk[end + 1..];
        }
        self.unfinished.extend_from_slice(chunk);
        anyhow::ensure!(self.unfinished.len() <= MAX_LINE_BYTES, "a line of the answer never ends");
        Ok(())
    }
}
