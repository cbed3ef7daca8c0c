//! A source with retired keys would hide their retirement, and be the quickest to answer. So no proof is believed without a
//! [lease](Client::lease), and after a long time without a good proof it takes a new one.

use std::sync::Arc;

use tidewater_client::{Client, Error, Fault, Moment};
use tokio::sync::{Mutex, mpsc};
use tokio::time::sleep;

use super::watch::RECONNECT_INTERVAL;
use super::{News, Source, Sources};

pub(super) struct Survey {
    /// Asks the sources.
    client: Client,
    /// When a proof last checked out, or all were asked for want of one.
    confirmed_at: Arc<Mutex<Moment>>,
}

impl Survey {
    pub(super) fn new(client: Client) -> Self {
        Self { client, confirmed_at: Arc::new(Moment::now().into()) }
    }

    /// A source has proven a height.
    pub(super) fn on_proof(&self) {
        // A survey that holds the lock decides by itself.
        if let Ok(mut confirmed_at) = self.confirmed_at.try_lock() {
            *confirmed_at = Moment::now();
        }
    }
}

impl Sources {
    /// A client of the sources, whose lease is kept up.
    pub(crate) fn client(&self) -> &Client {
        &self.survey.client
    }

    /// Comes after an answer of `source`, and before that is believed. If it fails, the answer is worthless.
    pub(super) async fn await_lease(&self, source: &Source) -> Result<(), Fault> {
        let Survey { client, confirmed_at } = &self.survey;
        let leased = async {
            let confirmed_at = confirmed_at.clone().lock_owned().await;
            if let Some(mut at) = Some(confirmed_at).filter(|it| it.elapsed() > self.timing.request) {
                // It is a task, so that it goes on when the reader who began it leaves.
                let client = client.clone();
                let survey =
                    tokio::spawn(async move { client.sync_epochs().await.map(|_| *at = Moment::now()) });
                survey.await.map_err(|_| Error::Unanswered(Vec::new()))??;
            }
            client.lease().await.map(drop)
        };
        leased.await.map_err(|error| fault_of(source, error))
    }
}

/// What a survey that has failed holds against `source`.
fn fault_of(source: &Source, error: Error) -> Fault {
    let (Error::Unanswered(faults), name) = (error, source.endpoint.to_string()) else {
        return Fault::TimedOut;
    };
    faults.into_iter().find(|it| it.0 == name).map_or(Fault::TimedOut, |it| it.1)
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

/// A change that contradicts our blocks may as well be the forgery, so the core acts on it only once all sources have had their time,
/// and most have proven a height by it.
pub(super) async fn confirm_epochs<I: From<News>>(sources: Arc<Sources>, core: mpsc::Sender<I>) {
    loop {
        sleep(RECONNECT_INTERVAL).await;
        let most_agree = || 2 * sources.all.iter().filter_map(Source::height).count() > sources.all.len();
        if sources.progress.is_untied() && sources.client().lease().await.is_ok() && most_agree() {
            let _ = core.send(News::Undisputed.into()).await;
        }
    }
}
