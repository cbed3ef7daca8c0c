//! A block as a lying leader has really sent it, which is what it must seal.

use std::collections::BTreeSet;

use tidewater_chain::{Batch, BlockId, BlockKind, Body, Header, Register, Transfer};
use tidewater_rotor::Basis;
use tidewater_validator::SealedHeader;

use super::plot::Plot;
use super::slices::Slice;

/// The slices of one block.
#[derive(Debug, Clone, Default)]
pub(super) struct Version(Vec<Slice>);

impl Version {
    /// Adds a slice, unless the block has ended.
    pub(super) fn push(&mut self, slice: Slice) {
        if self.0.last().is_none_or(|before| !before.last) {
            self.0.retain(|_| {
                !(slice.last && matches!(slice.basis, Basis::AloneOn(_) | Basis::Announcing(..)))
            });
            self.0.push(slice);
        }
    }

    /// Seals it, with the slot and the height of `like`. Of what the validator inside proposed it holds only what that
    /// found `paid`, as at honest validators, but it holds all that was planted. `known` gives a parent's header.
    pub(super) fn seal(
        &self,
        like: Header,
        paid: &[Transfer],
        known: impl Fn(BlockId) -> Option<Header>,
        plot: &Plot,
    ) -> SealedHeader {
        let (chain_id, mut paid) = (plot.chain().id(), BTreeSet::from_iter(paid.iter().map(Transfer::leaf)));
        let mut transfers = Vec::new();
        for slice in &self.0 {
            let proposed = slice.transfers.len() - slice.planted;
            let mut is_held =
                (0..).map(|place| place >= proposed || paid.remove(&slice.transfers[place].leaf()));
            transfers.extend(slice.packed().1.into_iter().filter(|_| is_held.next() == Some(true)));
        }
        let body = Body::from(&Batch::new(&chain_id, transfers));
        let parent = self.0.last().and_then(|slice| slice.basis.parent()).unwrap_or(like.parent);
        let clock_ms = self.0.last().map_or(like.time.leader_ms, |slice| slice.clock_ms);
        let header = Header {
            parent,
            time: known(parent)
                .map_or(like.time, |parent| plot.chain().time_after(&parent, like.slot, clock_ms)),
            slices: self.0.len() as u16,
            transfers: body.transfers().len() as u32,
            root: body.tree().root(),
            register: match self.0.last().map(|slice| slice.basis) {
                Some(Basis::Announcing(_, change)) => change,
                _ => Register::new(body.ids()).root(),
            },
            ..like
        };
        // Whatever slices follow a boundary block make a suffix block.
        let is_suffix = like.kind() == BlockKind::Suffix && parent == like.parent;
        let header = if is_suffix { Header { slices: header.slices, ..like } } else { header };
        SealedHeader::new(header.id(&chain_id), header, &*plot.signer)
    }
}
