//! Has each peer that names another history than ours prove it.
//!
//! Each change names the epoch before it. So a peer's changes are fetched from its latest downwards, until one follows an epoch of
//! ours, and only that one can be checked. Each peer has a download of its own, so liars take nobody's turn.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tidewater_chain::{EpochChange, EpochNumber, ValidatorId};

use super::Document;
use super::download::Downloads;
use crate::context::Context;

struct Search {
    /// The highest epoch whose change could follow one of ours.
    top: EpochNumber,
    /// The one that is being fetched, until there is no more to ask.
    next: Option<EpochNumber>,
    downloads: Downloads,
}

#[derive(Default)]
pub(super) struct Rivals(BTreeMap<ValidatorId, Search>);

impl Rivals {
    pub(super) fn is_dissenter(&self, peer: ValidatorId) -> bool {
        self.0.contains_key(&peer)
    }

    /// To be called on every tick, with the epoch that each dissenter has named.
    pub(super) fn tick(&mut self, cx: &mut Context, dissenters: &[(ValidatorId, EpochNumber)]) {
        let mut before = std::mem::take(&mut self.0);
        for &(peer, named) in dissenters {
            let top = named.min(cx.chain.latest_epoch().number + 1);
            let begin = || Search { top, next: Some(top), downloads: Downloads::default() };
            let mut search = before.remove(&peer).filter(|it| it.top >= top).unwrap_or_else(begin);
            if let Some(wanted) = search.next.map(Document::Proof) {
                search.downloads.tick(cx, |it| it == wanted);
                search.downloads.begin(cx, wanted, peer);
            }
            self.0.insert(peer, search);
        }
    }

    /// Takes a part of a document, and returns the bytes of a proof that follows an epoch of ours, once it is whole.
    pub(super) fn on_part(
        &mut self,
        cx: &mut Context,
        (document, from): (Document, ValidatorId),
        place: (u32, u32),
        bytes: &[u8],
    ) -> Option<Vec<u8>> {
        let search = self.0.get_mut(&from)?;
        let proof = search.downloads.on_part(cx, (document, from), place, bytes.to_vec())?;
        let before = search.next.take()?.checked_sub(1)?;
        let change = EpochChange::deserialize(&mut &proof[..]).ok()?;
        if change.approved.proposal.previous == cx.chain.epoch(before.into())?.hash {
            return Some(proof);
        }
        search.next = Some(before).filter(|&it| it > 0);
        None
    }
}
