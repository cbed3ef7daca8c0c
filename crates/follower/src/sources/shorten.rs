//! A source can prove a block through any number of descendants, and the block is then stored without certificates of its own.
//! So the stored proofs are looked over, after each start and as they come, and better ones are asked for.

use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{AsOf, FinalityProof, Height};
use tidewater_client::{Stretches, check_proof, within};
use tidewater_store::Archive;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::recall::first;
use super::{News, Source, Sources};

/// One block in so many is looked at, and its proof is long if it has more descendants. So none keeps more than twice as many.
const STRIDE: Height = 16;
/// Before each look and each request. A day's blocks take under five minutes.
const PAUSE: Duration = Duration::from_millis(20);

pub(super) async fn sweep(
    sources: Arc<Sources>,
    archive: Archive,
    mut height: Height,
    last: Height,
    core: mpsc::Sender<impl From<News>>,
) {
    while height <= last {
        sleep(PAUSE).await;
        sources.stored(height).await;
        let (archive, held) = (archive.clone(), height.max(archive.first()));
        let read = spawn_blocking(move || Some(archive.proof(held).ok()??.descendants.len() as Height));
        let length = read.await.ok().flatten().unwrap_or(0);
        if length > STRIDE {
            certify(&sources, held, held + length, &core).await;
        }
        height = held + length.max(STRIDE);
    }
}

/// Gets certificates for the blocks from `height` to just below `end`. It stops where no source has any, as in a true stretch
/// without finality. The store takes only those that name its own block.
async fn certify(sources: &Sources, mut height: Height, end: Height, core: &mpsc::Sender<impl From<News>>) {
    while let Some(FinalityProof { descendants, finality, .. }) =
        first(sources, |it| short_proof(sources, it, height)).await
    {
        height += descendants.len() as Height;
        if height >= end
            || core.send(News::Certified { height, finality: finality.into() }.into()).await.is_err()
        {
            return;
        }
        height += 1;
        sleep(PAUSE).await;
    }
}

/// One with a gap fails its check. It needs no tie, for it is used only if it names a block that we have.
pub(super) async fn short_proof(sources: &Sources, source: &Source, height: Height) -> Option<FinalityProof> {
    source.take_turn().await;
    let block = within(sources.timing.request, Stretches::abridged(&source.endpoint, height, false)).await;
    Some(block.ok()?.proof).filter(|it| check_proof(it, height, &AsOf::genesis(&sources.verifier)).is_ok())
}
