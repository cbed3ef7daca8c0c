//! Finds the ancestors of a later committee's block by their hashes, which retired keys cannot forge. It takes every header
//! between them, but only once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tidewater_chain::{BlockId, Header, Height, ProofError, Verifier};

use crate::{Endpoint, Fault, Stretches, Timing, within};

/// So many headers are fetched at a time.
pub(crate) const PAGE: Height = 256;
/// So many pages are kept whole, for readers that are at several heights at once.
const PAGES_KEPT: usize = 8;

/// By the height of a final block, what is known of its ancestors. Whatever one node has proven spares the others.
#[derive(Debug, Default)]
pub(crate) struct Ancestry(Mutex<BTreeMap<Height, Descent>>);

#[derive(Debug, Default)]
struct Descent {
    /// An id for each page that has been passed.
    marks: BTreeMap<Height, BlockId>,
    pages: VecDeque<BTreeMap<Height, BlockId>>,
}

impl Ancestry {
    fn with<T>(&self, top: Height, work: impl FnOnce(&mut Descent) -> T) -> T {
        work(self.0.lock().entry(top).or_default())
    }

    pub(crate) fn known(&self, top: Height, height: Height) -> Option<BlockId> {
        self.with(top, |it| it.pages.iter().find_map(|page| page.get(&height)).copied())
    }
}

impl Stretches {
    /// The block at `height` from which the final block at `top` descends.
    pub(crate) async fn ancestor(
        &self,
        node: &Endpoint,
        verifier: &dyn Verifier,
        height: Height,
        top: Height,
    ) -> Result<BlockId, Fault> {
        if !(1..top).contains(&height) {
            return Err(ProofError::WrongEpoch.into());
        }
        let walks = self.walks_at(node);
        loop {
            if let Some(id) = self.ancestry.known(top, height) {
                return Ok(id);
            }
            // The holder may be a stream that nobody polls.
            let _turn =
                tokio::time::timeout(Timing::of(verifier.chain()).patience, walks.descent.lock()).await;
            if self.ancestry.known(top, height).is_some() {
                continue;
            }
            let mark =
                self.ancestry.with(top, |it| it.marks.range(height..).next().map(|(at, id)| (*at, *id)));
            let Some((last, id)) = mark else {
                let header = self.top(node, verifier, top).await?;
                self.ancestry.with(top, |it| it.marks.insert(top - 1, header.parent));
                continue;
            };
            let first = (last - 1) / PAGE * PAGE + 1;
            let ids = match page(node, verifier, first, last, id).await {
                // A follower that began at a snapshot may lack the page's first blocks.
                Err(_) if first < height => page(node, verifier, height, last, id).await?,
                ids => ids?,
            };
            walks.pages.fetch_add(1, Relaxed);
            self.ancestry.with(top, |it| {
                it.marks.extend(ids.first_key_value());
                it.pages.truncate(PAGES_KEPT - 1);
                it.pages.push_front(ids);
            });
        }
    }

    async fn top(&self, node: &Endpoint, verifier: &dyn Verifier, top: Height) -> Result<Header, Fault> {
        let proof = self.whole_proof(node, verifier, top).await?;
        crate::check_proof(&proof, top, verifier).map(|()| proof.header)
    }
}

/// The ids from the parent of `first` to `last`, which has this `id`.
async fn page(
    node: &Endpoint,
    verifier: &dyn Verifier,
    first: Height,
    last: Height,
    id: BlockId,
) -> Result<BTreeMap<Height, BlockId>, Fault> {
    let silence = Timing::of(verifier.chain()).request;
    let mut frames = within(silence, Stretches::blocks(node, first, false)).await?;
    let (mut headers, mut ids) = (Vec::new(), BTreeMap::from([(last, id)]));
    for height in first..=last {
        headers.push((height, frames.next(silence).await?.ok_or(Fault::Absent)?.proof.header));
    }
    for (height, header) in headers.into_iter().rev() {
        if header.id(&verifier.chain().id()) != ids[&height] {
            return Err(ProofError::BrokenChain.into());
        }
        ids.insert(height - 1, header.parent);
    }
    Ok(ids)
}
