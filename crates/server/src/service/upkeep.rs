//! Finds damaged blocks and has them fetched again, before any client asks for them.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tidewater_archive::scrub_rest;
use tidewater_chain::{BlockId, Height};
use tidewater_store::{Archive, Error, MENDED_AT_ONCE, Scrub};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::Service;
use crate::backend::report_failure;

/// Between two blocks, while the scrub has time to spare.
const LEISURE: Duration = Duration::from_millis(100);
/// A start has enough else to read.
const FIRST_REST: Duration = Duration::from_secs(5);
/// A block that is not mended in this long waits for the next round.
const MENDING_PATIENCE: Duration = Duration::from_secs(10);

/// The tree of history is filled in for so long at a time.
const HISTORY_WORK: Duration = Duration::from_millis(10);

pub(crate) struct Upkeep {
    pub(crate) node: Arc<Service>,
    /// Where it waits for the disk.
    pub(crate) pool: Handle,
}

/// Between two looks at blocks that have been awaited `since` then.
fn pause(since: Instant) -> Duration {
    (since.elapsed() / 4).clamp(Duration::from_millis(5), Duration::from_millis(500))
}

impl Upkeep {
    pub(crate) async fn run(self) {
        tokio::join!(self.scrub(), self.mend_for_the_index(), self.fill_history(), self.node.watch_writes());
    }

    /// `None` once the node is stopping.
    async fn read<T: Send + 'static>(&self, read: impl FnOnce(&Archive) -> T + Send + 'static) -> Option<T> {
        let (archive, pulse) = (self.node.archive.clone(), self.node.reading.clone());
        self.pool.spawn_blocking(move || pulse.time(|| read(&archive))).await.ok()
    }

    /// A backend may take only one at a time, and that must not always be one that is lost.
    fn mend(&self, mut blocks: Vec<BlockId>) {
        blocks.shuffle(&mut rand::rng());
        blocks.into_iter().for_each(|block| self.node.backend.mend(block));
    }

    async fn mend_for_the_index(&self) -> Option<()> {
        let (mut awaited, mut since) = (Vec::new(), Instant::now());
        loop {
            let blocks = self.read(Archive::damaged_blocks).await?;
            if blocks != awaited {
                (awaited, since) = (blocks.clone(), Instant::now());
            }
            self.mend(blocks);
            sleep(pause(since)).await;
        }
    }

    /// A follower has only its log to do that from. A validator's archivist has more, and does it there.
    async fn fill_history(&self) -> Option<()> {
        while self.node.backend.is_follower() {
            let filling = self.read(|archive| archive.fill_history(HISTORY_WORK, |_| None)).await?;
            sleep(if filling == tidewater_store::Filling::More { 4 * HISTORY_WORK } else { FIRST_REST })
                .await;
        }
        None
    }

    async fn scrub(&self) -> Option<()> {
        sleep(FIRST_REST).await;
        let Service { archive, backend, chain, .. } = &*self.node;
        let mut scrub = Scrub::new(archive, rand::random());
        // Damage comes in stretches, so those just after a damaged block are mended with it.
        let mut tried = 0..0;
        loop {
            let next;
            (next, scrub) = self.read(move |archive| (scrub.advance(archive), scrub)).await?;
            let mut bytes = 0;
            if let Ok(Some(height)) = next.inspect_err(|error| report_failure(error, &**backend)) {
                match self.read(move |archive| archive.reread(height)).await? {
                    Ok(read) => (bytes, tried) = (read, 0..0),
                    Err(_) if tried.contains(&height) => {}
                    Err(error) => {
                        report_failure(&error, &**backend);
                        tried = height + 1..height + MENDED_AT_ONCE as Height;
                        self.see_mended(Vec::from_iter(height..tried.end)).await?;
                    }
                }
            }
            sleep(scrub_rest(chain, bytes, archive.held_blocks(), LEISURE)).await;
        }
    }

    async fn see_mended(&self, mut heights: Vec<Height>) -> Option<()> {
        let since = Instant::now();
        while !heights.is_empty() && since.elapsed() < MENDING_PATIENCE {
            let still_damaged = move |archive: &Archive| {
                let name = |height| match archive.reread(height) {
                    Err(Error::Damaged { block }) => Some((height, block)),
                    _ => None,
                };
                heights.into_iter().filter_map(name).unzip()
            };
            let blocks;
            (heights, blocks) = self.read(still_damaged).await?;
            self.mend(blocks);
            sleep(pause(since).max(LEISURE)).await;
        }
        Some(())
    }
}
