//! Reads what a validator has signed, and since when its log is complete, from a checkpoint or the genesis on.

use tidewater_chain::{Chain, Header, Restrictions};

use crate::checkpoint::Checkpoints;
use crate::copies::Copies;
use crate::entry::Entry;
use crate::error::Result;
use crate::frame::Frames;
use crate::heights::Row;
use crate::live::Live;
use crate::scan::{Found, scan};
use crate::segments::Position;
use crate::spare_restrictions::Stored;

/// What the log holds beyond its final chain, and what must be written again for that to last.
pub(crate) struct Pledges {
    pub(crate) live: Live,
    pub(crate) copies: Copies,
    /// By the log and its spare together, unless damage to both may hide one. `live` has those that the log shows.
    pub(crate) restrictions: Option<Restrictions>,
    /// An earlier start has left a tail unjudged.
    pub(crate) has_old_tail: bool,
    pub(crate) is_fence_in_old_tail: bool,
}

/// A log that has been settled, and whose final chain ends at `tip`.
pub(crate) struct Settled<'a> {
    pub(crate) chain: &'a Chain,
    pub(crate) frames: &'a Frames,
    pub(crate) spare: &'a Stored,
    pub(crate) tip: Header,
    pub(crate) synced: Position,
    pub(crate) end: Position,
}

impl Settled<'_> {
    /// Reads on from `start`, up to which `live` has everything. Each final block goes to `on_final`.
    pub(crate) fn read(
        &self,
        mut live: Live,
        start: Position,
        mut on_final: impl FnMut(Row),
    ) -> Result<Pledges> {
        live.prune(self.tip.slot);
        let (mut fence_at, mut has_old_tail, mut is_fence_in_old_tail) = (None, false, false);
        let mut copies = Copies::new(self.synced);
        // A checkpoint that is later than the spare has all of it.
        let (mut restrictions, known_to) = match self.spare {
            Stored::Sound(spare) if spare.end >= start => (spare.restrictions.clone(), spare.end),
            _ => (live.restrictions.clone(), start),
        };
        let mut has_hole = false;
        scan(self.frames, start, self.end, |found| {
            copies.note(&found, &live);
            match found {
                Found::Entry(at, Entry::Final { header, block_at, finality }) => {
                    on_final(Row { header, block_at, finality_at: finality.map(|_| at) });
                }
                Found::Entry(at, entry) => {
                    if let Entry::Fence(_) = entry {
                        (fence_at, is_fence_in_old_tail) = (Some(at), false);
                    }
                    if let Entry::Restriction(restriction) = &entry
                        && at >= known_to
                    {
                        restrictions.note(restriction.clone());
                    }
                    live.note_reach(&self.frames.segments, at, &entry);
                    live.note(self.chain, self.tip.slot, at, entry);
                }
                Found::Hole(position) => {
                    tracing::warn!(
                        position,
                        "the log is damaged, and cannot vouch for what was signed before"
                    );
                    // Only a later fence makes up for it.
                    (live.fence, has_hole) = (None, true);
                }
                Found::Resumption(begins) => {
                    has_old_tail = true;
                    is_fence_in_old_tail |= fence_at >= Some(begins);
                }
            }
            Ok(())
        })?;
        live.forget_repeated_pledges();
        live.fence = live.fence.filter(|_| !copies.may_hide_loss());
        let lacks_spare = match self.spare {
            Stored::Sound(_) => false,
            Stored::Missing => restrictions != Restrictions::default(),
            Stored::Damaged => true,
        };
        let restrictions = (!has_hole || !lacks_spare).then_some(restrictions);
        Ok(Pledges { live, copies, restrictions, has_old_tail, is_fence_in_old_tail })
    }

    /// The checkpoint behind `found` may lack a fence only because an earlier start could not read the log. So this reads the
    /// pledges again, from a checkpoint that has been `kept` for that, or else from the genesis.
    pub(crate) fn read_again(&self, found: Pledges, kept: &Checkpoints) -> Result<Pledges> {
        let mut base = (Live::default(), 0);
        // A higher one has dropped votes that still count.
        for height in kept.newest_first()?.into_iter().filter(|&it| it <= self.tip.height) {
            if let Some(checkpoint) = kept.read(height)?.filter(|it| it.live.fence.is_some()) {
                base = (checkpoint.live, checkpoint.end);
                break;
            }
        }
        // A restore may have put an older log beside it.
        if base.1 > self.end {
            return Ok(found);
        }
        let again = self.read(base.0, base.1, drop)?;
        let Live {
            fence: fence @ Some(_), led, votes, certificates, mut blocks, reach, restrictions, ..
        } = again.live
        else {
            return Ok(found);
        };
        blocks.extend(&found.live.blocks);
        Ok(Pledges {
            live: Live { fence, led, votes, certificates, blocks, reach, restrictions, ..found.live },
            ..again
        })
    }
}
