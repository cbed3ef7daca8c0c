//! A source with retired keys would hide their retirement, and be the quickest to answer. So at the start, and after a long time
//! without a proof from anyone, all are asked for their epochs before one is believed.

use std::sync::Arc;

use tidewater_client::{Client, Moment};
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::Sources;

pub(super) struct Survey {
    /// Asks the sources.
    client: Client,
    /// When a source last had a proof to show.
    last_heard: Mutex<Option<Moment>>,
}

impl Survey {
    pub(super) fn new(client: Client) -> Self {
        Self { client, last_heard: Mutex::default() }
    }
}

impl Sources {
    /// A client of the sources, whose lease is kept up.
    pub(crate) fn client(&self) -> &Client {
        &self.survey.client
    }

    /// Comes before a source's proof is believed. While proofs keep coming, those of the honest sources tell of every change.
    pub(super) async fn refresh_epochs(&self) {
        let mut last_heard = self.survey.last_heard.lock().await;
        let is_stale = last_heard.is_none_or(|it| it.elapsed() > self.timing.request);
        if !is_stale || self.all.len() == 1 || self.survey.client.sync_epochs().await.is_ok() {
            *last_heard = Some(Moment::now());
        }
    }
}

/// A committee whose end is announced is believed only while the sources keep saying that it has not come.
pub(super) async fn await_boundaries(sources: Arc<Sources>) {
    loop {
        sleep(sources.timing.objection_wait()).await;
        if sources.all.len() > 1 && sources.epochs.coming_retirement().is_some() {
            let _ = sources.survey.client.sync_epochs().await;
        }
        // A proof that is passed on cannot wait for a new one.
        let _ = sources.survey.client.lease().await;
    }
}
