//! A block is often final in two rounds just before its one-round certificate forms. Validators add that to their logs, and so do
//! we, for lost blocks are restored from ours.

use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use tidewater_chain::{Finality, Height, Record};
use tidewater_store::Archive;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::fetch::is_best;
use super::recall::hedge;
use super::shorten::short_proof;
use super::{News, Source, Sources};

/// So many blocks are watched at a time, and as many may wait for that.
pub(super) const MOST_WATCHED: usize = 4 * Record::UPGRADE_WITHIN as usize;
const ASKED_AT_ONCE: usize = 8;
/// Nearly all such certificates have formed so many blocks later.
const SOON: Height = 2;

/// Looks after the `young` blocks that have come without that certificate, and those that were young at the start.
pub(super) async fn keep_up(
    sources: Arc<Sources>,
    archive: Archive,
    mut young: mpsc::Receiver<Height>,
    core: mpsc::Sender<impl From<News>>,
) {
    let (sources, archive, core, turns) = (&*sources, &archive, &core, &Semaphore::new(ASKED_AT_ONCE));
    let try_for = move |height| async move {
        let (_turn, archive) = (turns.acquire().await, archive.clone());
        if let Ok(Ok(None | Some(Finality::TwoRounds { .. }))) =
            spawn_blocking(move || archive.finality(height)).await
            && let Some(finality) = one_round(sources, height).await
        {
            let _ = core.send(News::Certified { height, finality: finality.into() }.into()).await;
        }
    };
    let watch = move |height| async move {
        sources.stored(height).await;
        // The chain may stall.
        let _ = timeout(sources.timing.patience, sources.stored(height + SOON)).await;
        try_for(height).await;
        sources.stored(height + Record::UPGRADE_WITHIN).await;
        try_for(height).await;
    };
    // Only sources that are heard are asked, and while the chain stalls a block gets one try.
    FuturesUnordered::from_iter(sources.all.iter().map(Source::in_contact)).next().await;
    let at_start = sources.began_at.saturating_sub(Record::UPGRADE_WITHIN).max(1)..=sources.began_at;
    let heights = stream::iter(at_start).chain(stream::poll_fn(|context| young.poll_recv(context)));
    heights.for_each_concurrent(MOST_WATCHED, watch).await;
}

/// Any source may lack it or hide it, so each is asked within the time.
async fn one_round(sources: &Sources, height: Height) -> Option<Finality> {
    let (patience, mut asked) = (sources.timing.patience, Vec::new());
    for source in sources.ranked().into_iter().filter(|it| it.height().is_some()) {
        asked.push(one_round_from(sources, source, height));
    }
    timeout(2 * patience, hedge(patience / sources.all.len() as u32, asked)).await.ok()?
}

async fn one_round_from(sources: &Sources, source: &Source, height: Height) -> Option<Finality> {
    short_proof(sources, source, height).await.filter(is_best).map(|proof| proof.finality)
}
