//! Damage before a fence does not show, so the pledges that outlast one are written again after it. A crash can come between.

use std::collections::BTreeSet;

use crate::entry::Entry;
use crate::live::Live;
use crate::scan::Found;
use crate::seal::encode;
use crate::segments::Position;

/// What a start has seen of those copies.
pub(crate) struct Copies {
    /// The log had been synced at least so far. No sync comes between a fence and its copies.
    synced: Position,
    /// The pledges that could rot unseen.
    missing: BTreeSet<Vec<u8>>,
    has_hole_since_fence: bool,
    may_hide_loss: bool,
}

impl Copies {
    pub(crate) fn new(synced: Position) -> Self {
        Self { synced, missing: BTreeSet::new(), has_hole_since_fence: false, may_hide_loss: false }
    }

    /// `live` has all that came before what is `found`.
    pub(crate) fn note(&mut self, found: &Found, live: &Live) {
        match found {
            Found::Entry(at, Entry::Fence(_)) => {
                let pledges = live.lasting_pledges();
                self.missing =
                    pledges.iter().filter(|it| !matches!(it, Entry::Leading(0))).map(encode).collect();
                self.may_hide_loss = std::mem::take(&mut self.has_hole_since_fence) && *at >= self.synced;
            }
            Found::Entry(_, entry @ (Entry::Certificate(_) | Entry::Leading(_))) => {
                self.missing.remove(&encode(entry));
                self.may_hide_loss &= !matches!(entry, Entry::Leading(_));
            }
            Found::Hole(_) => self.has_hole_since_fence = true,
            Found::Entry(..) | Found::Resumption(_) => {}
        }
    }

    /// Whether a pledge that still binds us is only where damage to it would not show.
    pub(crate) fn lacks_any(&self, live: &Live) -> bool {
        live.lasting_pledges().iter().any(|entry| self.missing.contains(&encode(entry)))
    }

    /// Whether the last fence follows damage, and its copies were cut short. Then it makes up for nothing.
    pub(crate) fn may_hide_loss(&self) -> bool {
        self.may_hide_loss
    }
}
