//! The archive's side of the door: which block is the chain's at a height whose committee has retired.
//!
//! Neither that committee's certificates nor its word can say. A header on our own disk can, and so can the parent hash in a child
//! that has passed. So such volumes are taken from the top down, beginning at one of our own, or at the present epoch.

use tidewater_chain::{Hash, Height};

use super::Library;
use crate::Volume;
use crate::context::{Context, held_hash};
use crate::ties::NEAR_VOLUMES;

/// How many volumes whose headers are here one question walks through.
const STEPS: usize = 16;

impl Library {
    /// The hash of the last block of `volume`. Until that is known, the volumes above it are sent for.
    pub(super) fn last_hash(&mut self, cx: &mut Context, volume: Volume) -> Option<Hash> {
        for _ in 0..STEPS {
            if let Some(hash) = self.known_last_hash(cx, volume) {
                return Some(hash);
            }
            let top = self.lowest_tied_above(cx, volume);
            let Some(outline) = self.outline(cx, top) else {
                // Each takes round trips, and only their ties must wait for each other.
                for next in (volume + 1..top).rev().take(cx.terms.volumes_ahead()) {
                    if self.catalogues.peek(next).is_none() {
                        self.send_for_catalogue(cx, next);
                    }
                }
                return None;
            };
            self.last_hashes.insert(top - 1, outline.headers()[0].parent.hash);
        }
        None
    }

    fn known_last_hash(&mut self, cx: &mut Context, volume: Volume) -> Option<Hash> {
        let (next, last) = (volume + 1, *cx.terms.heights(volume).end());
        (self.last_hashes.get(&volume).copied())
            .or_else(|| held_hash(&cx.terms.chain.id(), cx.disk, last))
            .or_else(|| Some(self.catalogues.peek(next)?.manifest.headers.first()?.parent.hash))
            .or_else(|| self.shelf.share(cx, next)?.label.parent_hash())
            .or_else(|| self.shelf.share(cx, volume)?.label.catalogue.manifest.last_hash(cx.terms, volume))
    }

    /// The first volume after `volume` whose headers can pass without those of a later one.
    fn lowest_tied_above(&mut self, cx: &mut Context, volume: Volume) -> Volume {
        let next = volume + 1;
        let present = cx.terms.volume_of(cx.terms.chain.begun().first_height).max(next);
        let walked = self.last_hashes.range(next..present).next().map_or(present, |(&it, _)| it);
        let logged = cx.terms.volume_of(cx.next_whole(*cx.terms.heights(next).end() + 1));
        let shelved = self.shelf.first_held(next + 1..self.shelf.surveyed().min(next + NEAR_VOLUMES));
        let below_our_own = [Some(logged), shelved].into_iter().flatten().map(|it| it - 1);
        let tied = below_our_own.filter(|&it| it < walked && self.known_last_hash(cx, it).is_some());
        tied.min().unwrap_or(walked)
    }

    /// The hash of the block at `height`, in a volume that has too few shares. Until that is known, its descendants are sent for.
    pub(super) fn remnant_hash(&mut self, cx: &mut Context, height: Height) -> Option<Hash> {
        let volume = cx.terms.volume_of(height);
        held_hash(&cx.terms.chain.id(), cx.disk, height).or_else(|| {
            match height == *cx.terms.heights(volume).end() {
                true => self.last_hash(cx, volume),
                false => Some(self.remnant_proof(cx, height + 1)?.header.parent.hash),
            }
        })
    }
}
