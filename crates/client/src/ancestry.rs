//! Ties an old block to a later committee's by their hashes, which retired keys cannot forge. It takes every header between them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewater_chain::{BlockId, Height, ProofError, Verifier};

use crate::{Endpoint, Fault, Stretches, within};

/// So many headers are fetched at a time.
const PAGE: Height = 256;

/// What one node has shown of the blocks below one height. It keeps an id for each page, so the walk down is made only once.
#[derive(Debug, Default)]
pub(crate) struct Ancestry {
    top: Height,
    marks: BTreeMap<Height, BlockId>,
    last_page: BTreeMap<Height, BlockId>,
}

/// Where the headers come from.
pub(crate) struct Walk<'a> {
    pub(crate) node: &'a Endpoint,
    pub(crate) verifier: &'a dyn Verifier,
    pub(crate) silence: Duration,
    /// Counts the pages that have come.
    pub(crate) pages: &'a AtomicU64,
}

impl Ancestry {
    /// The block at `height` from which the final block at `top` descends.
    pub(crate) async fn find(
        &mut self,
        walk: Walk<'_>,
        height: Height,
        top: Height,
    ) -> Result<BlockId, Fault> {
        if !(1..top).contains(&height) {
            return Err(ProofError::WrongEpoch.into());
        }
        if self.top != top {
            let proof = within(walk.silence, Stretches::abridged(walk.node, top, false)).await?.proof;
            let header = Stretches::reached(&proof, top, walk.verifier)?;
            *self = Self { top, marks: [(header.height - 1, header.parent)].into(), ..Self::default() };
        }
        while !self.last_page.contains_key(&height) {
            let (&last, &id) = self.marks.range(height..).next().expect("the top's parent is marked");
            let first = (last - 1) / PAGE * PAGE + 1;
            self.last_page = walk.page(first, last, id).await?;
            self.marks.insert(first - 1, self.last_page[&(first - 1)]);
        }
        Ok(self.last_page[&height])
    }
}

impl Walk<'_> {
    /// The ids from the parent of `first` to `last`, which has this `id`.
    async fn page(
        &self,
        first: Height,
        last: Height,
        id: BlockId,
    ) -> Result<BTreeMap<Height, BlockId>, Fault> {
        let mut frames = within(self.silence, Stretches::blocks(self.node, first, false)).await?;
        let (mut headers, mut ids) = (Vec::new(), BTreeMap::from([(last, id)]));
        for height in first..=last {
            headers.push((height, frames.next(self.silence).await?.ok_or(Fault::Absent)?.proof.header));
        }
        for (height, header) in headers.into_iter().rev() {
            if header.id(&self.verifier.chain().id()) != ids[&height] {
                return Err(ProofError::BrokenChain.into());
            }
            ids.insert(height - 1, header.parent);
        }
        self.pages.fetch_add(1, Relaxed);
        Ok(ids)
    }
}
