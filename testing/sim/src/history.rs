//! What a node's store does for a validator that lacks the history: it walks down the headers, which its archivist fetches.

use tidewater_chain::{Hash, Header, Height, HistoryPeaks};

/// Unlike the store's, one that is under way is lost at a restart.
pub(super) struct HistoryWalk {
    /// The hashes of the blocks from where it began, down to that at `lowest`.
    hashes: Vec<Hash>,
    lowest: Height,
}

impl HistoryWalk {
    /// Begins at a final block above the genesis.
    pub(super) fn from(tip: &Header, chain_id: &Hash) -> Self {
        let hashes = [tip.id(chain_id).hash, tip.parent.hash].into_iter().take(tip.height as usize).collect();
        Self { hashes, lowest: (tip.height - 1).max(1) }
    }

    /// Goes on while there is a `header` that fits. At height 1 it gives the peaks of the block that it began at.
    pub(super) fn go_on(
        &mut self,
        chain_id: &Hash,
        mut header: impl FnMut(Height) -> Option<Header>,
    ) -> Option<HistoryPeaks> {
        while self.lowest > 1 {
            let child = header(self.lowest).filter(|it| Some(&it.id(chain_id).hash) == self.hashes.last())?;
            self.hashes.push(child.parent.hash);
            self.lowest -= 1;
        }
        let mut peaks = HistoryPeaks::default();
        self.hashes.iter().rev().for_each(|hash| peaks.push(hash));
        Some(peaks)
    }
}
