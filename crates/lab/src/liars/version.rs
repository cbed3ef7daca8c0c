//! A block as a lying leader has really sent it, which is what it must seal.

use tidewater_chain::{Batch, Body, Header};
use tidewater_validator::SealedHeader;

use super::plot::Plot;
use super::slices::Slice;

/// The slices of one block, since its last switch of parent.
#[derive(Debug, Clone, Default)]
pub(super) struct Version(Vec<Slice>);

impl Version {
    /// Adds a slice, unless the block has ended.
    pub(super) fn push(&mut self, slice: Slice) {
        if self.0.last().is_none_or(|before| !before.last) {
            self.0.retain(|before| before.start == slice.start);
            self.0.push(slice);
        }
    }

    /// Seals it. The slot and the height are those of `like`.
    pub(super) fn seal(&self, like: Header, plot: &Plot) -> SealedHeader {
        let chain_id = plot.chain().id();
        let transfers = self.0.iter().flat_map(|slice| slice.transfers.iter().copied()).collect();
        let body = Body::from(&Batch::new(&chain_id, transfers));
        let header = Header {
            parent: self.0.last().map_or(like.parent, |slice| slice.parent),
            slices: self.0.len() as u16,
            transfers: body.transfers().len() as u32,
            root: body.tree().root(),
            ..like
        };
        SealedHeader::new(header.id(&chain_id), header, &*plot.signer)
    }
}
