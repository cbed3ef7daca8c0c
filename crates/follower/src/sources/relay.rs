//! Keeps a stream of transfers open to each source.

use std::sync::Arc;
use std::time::Duration;

use tidewater_api::StreamEvent;
use tidewater_chain::Transfer;
use tidewater_client::{Lines, Submitter, within};
use tokio::sync::mpsc;
use tokio::task::consume_budget;
use tokio::time::{sleep, timeout};

use super::watch::RECONNECT_INTERVAL;
use super::{News, SourceId, Sources};

/// Small, for a source that reads nothing is found out only after thousands of writes.
const TRANSFERS_PER_WRITE: usize = 32;

pub(super) async fn relay(
    sources: Arc<Sources>,
    source: SourceId,
    mut transfers: mpsc::Receiver<Vec<Transfer>>,
    core: mpsc::Sender<impl From<News>>,
) {
    let patience = sources.timing.patience;
    loop {
        if let Ok((submitter, answers)) =
            within(patience * 2, sources.all[source].endpoint.submit_stream()).await
        {
            // These have gone to another source since.
            while transfers.try_recv().is_ok() {}
            let _ = core.send(News::Link { source, is_up: true }.into()).await;
            tokio::select! {
                () = write(&submitter, &mut transfers, patience) => {}
                () = drain(answers, patience) => {}
            }
            let _ = core.send(News::Link { source, is_up: false }.into()).await;
        }
        sleep(RECONNECT_INTERVAL).await;
    }
}

/// Ends when the source has stopped reading.
async fn write(submitter: &Submitter, transfers: &mut mpsc::Receiver<Vec<Transfer>>, patience: Duration) {
    while let Some(transfers) = transfers.recv().await {
        for some in transfers.chunks(TRANSFERS_PER_WRITE) {
            let Ok(Ok(())) = timeout(patience, submitter.send(some)).await else { return };
        }
    }
}

/// Ends when even the heartbeats do. The answers are of no other use: receipts are made from our own blocks.
async fn drain(mut answers: Lines<StreamEvent>, patience: Duration) {
    while let Ok(Some(_)) = within(patience, answers.next()).await {
        consume_budget().await;
    }
}
