//! Finds out whether we have the latest block, by passing read barriers on to the sources.
//!
//! A barrier is not signed. One that is too high never counts, for a source's answer counts only once we have reached it.
//! One that is too low cannot be told from a true one, so more than half of the sources must count.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use tidewater_api::{Barrier, MAX_BARRIER_HOPS, MAX_BARRIER_WAIT};
use tidewater_chain::Height;
use tidewater_client::{Fault, within};
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until};

use super::watch::RECONNECT_INTERVAL;
use super::{News, Source, SourceId, Sources};
use crate::replica::sources_needed;

/// A barrier keeps us healthy for so long, counted from when we asked for it.
pub(crate) const BARRIER_LIFE: Duration = Duration::from_secs(10);
/// Each barrier can cost a validator a round with its peers, so we ask no more often than lets one be lost.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// However many clients ask, the sources are asked for them no more often than this.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);

/// Asks one source for the barriers on which we begin to serve, and stay healthy.
pub(super) async fn renew(sources: Arc<Sources>, id: SourceId, core: mpsc::Sender<impl From<News>>) {
    let source = &sources.all[id];
    loop {
        source.in_contact().await;
        let asked_at = Instant::now();
        let outcome = pass(&sources, source, MAX_BARRIER_HOPS - 1).await;
        source.on_barrier(asked_at, outcome.as_ref().err());
        if let Ok(height) = outcome {
            let _ = core.send(News::Barrier { source: id, height }.into()).await;
        }
        let interval = if outcome.is_ok() { RENEWAL_INTERVAL } else { RECONNECT_INTERVAL };
        sleep_until((asked_at + interval).into()).await;
    }
}

/// Serves the clients' barriers that leave us with so many `hops`. Each count has rounds of its own, or among followers that
/// name each other a round would wait for itself.
pub(super) async fn serve(sources: Arc<Sources>, hops: u8) {
    let (barriers, mut ticket) = (&sources.barriers[usize::from(hops)], 0);
    loop {
        barriers.wanted_after(ticket).await;
        let pause = sleep(ROUND_INTERVAL);
        ticket = barriers.last_ticket();
        tokio::select! {
            biased;
            () = barriers.deserted() => {}
            height = round(&sources, hops) => barriers.pass(ticket, height),
        }
        pause.await;
    }
}

async fn round(sources: &Sources, hops: u8) -> Height {
    let proven = sources.frontier().height;
    let attempt = |id: SourceId, pause: Option<Duration>| async move {
        OptionFuture::from(pause.map(sleep)).await;
        (id, pass(sources, &sources.all[id], hops).await)
    };
    let mut open = FuturesUnordered::from_iter((0..sources.all.len()).map(|id| attempt(id, None)));
    let mut passed = 0;
    while passed < sources_needed(sources.all.len()) {
        match open.select_next_some().await {
            (_, Ok(_)) => passed += 1,
            (id, Err(_)) => open.push(attempt(id, Some(RECONNECT_INTERVAL))),
        }
    }
    sources.stored(proven).await
}

/// Gets a barrier from `source`, and waits until we have reached it.
async fn pass(sources: &Sources, source: &Source, hops: u8) -> Result<Height, Fault> {
    // Only its status shows that it is on our chain.
    source.in_contact().await;
    let (wait_ms, nonce) = (MAX_BARRIER_WAIT.as_millis(), rand::random::<u64>());
    let path = format!("/v1/barrier?hops={hops}&wait_ms={wait_ms}&nonce={nonce}");
    within(MAX_BARRIER_WAIT, async {
        let Barrier { height } = source.endpoint.get(&path).await?;
        let height = height.max(sources.epochs.least_height());
        sources.stored(height).await;
        Ok(height)
    })
    .await
}
