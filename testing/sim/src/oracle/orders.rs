//! The transfers that honest validators have taken in, and that are sure to be paid for: none may be left lying.
//!
//! One that is stuck would expire in the end, and its client be told so truly. So it is timed by the blocks that pass it over.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{Block, BlockId, Height, Slot, TransferId, ValidatorId};

use super::{Verdict, require};
use crate::{MS, Micros, SECOND};

/// How long a transfer may take to reach the leader, once all is steady.
const WAY_TO_THE_LEADER: Micros = SECOND;

/// How many honest leaders' blocks with room may pass it over after that. One that went to a liar is sent again only when
/// the liar's window is seen to be over, so that is a window.
const MOST_BLOCKS_MISSED: u32 = 4;

/// A leader that hurries closes a whole window at once. Only a block that was closed this long after its parent counts.
const UNHURRIED: Micros = 200 * MS;

/// No limit on blocks is lower than this.
const SURE_ROOM: usize = 250;

struct Order {
    taken_at: Micros,
    expires: Height,
    blocks_missed: u32,
}

#[derive(Default)]
pub(super) struct Orders {
    pending: BTreeMap<ValidatorId, BTreeMap<TransferId, Order>>,
    /// When honest leaders closed their blocks.
    closed_at: BTreeMap<BlockId, Micros>,
    /// How many transfers they proposed in each slot. Those that fail take room, though the block leaves them out.
    proposed: BTreeMap<Slot, usize>,
}

impl Orders {
    pub(super) fn any_at(&self, id: ValidatorId) -> Option<&TransferId> {
        self.pending.get(&id)?.keys().next()
    }

    pub(super) fn on_taken(&mut self, now: Micros, id: ValidatorId, transfer: TransferId, expires: Height) {
        let order = Order { taken_at: now, expires, blocks_missed: 0 };
        self.pending.entry(id).or_default().entry(transfer).or_insert(order);
    }

    pub(super) fn on_expired(&mut self, id: ValidatorId, transfer: &TransferId) {
        self.pending.entry(id).or_default().remove(transfer);
    }

    /// Its clients have to ask again.
    pub(super) fn forget(&mut self, id: ValidatorId) {
        self.pending.remove(&id);
    }

    /// `id` has leapt, and goes on looking after those that are still `open`. Gives them.
    pub(super) fn keep(
        &mut self,
        id: ValidatorId,
        open: &BTreeSet<&TransferId>,
    ) -> impl Iterator<Item = &TransferId> + use<'_> {
        let pending = self.pending.entry(id).or_default();
        pending.retain(|transfer, _| open.contains(transfer));
        pending.keys()
    }

    pub(super) fn on_proposed(&mut self, slot: Slot, transfers: usize) {
        *self.proposed.entry(slot).or_default() += transfers;
    }

    pub(super) fn on_closed(&mut self, now: Micros, block: BlockId) {
        self.closed_at.insert(block, now);
    }

    /// `id` announces `block`, and all has been steady for it since `steady_since`.
    pub(super) fn on_final(&mut self, id: ValidatorId, block: &Block, steady_since: Micros) -> Verdict {
        let (header, pending) = (block.header(), self.pending.entry(id).or_default());
        for transfer in block.body().ids() {
            pending.remove(transfer);
        }
        let closed_at = |block| self.closed_at.get(&block).copied();
        let had_room = |&(opened_at, closed_at): &(Micros, Micros)| {
            closed_at >= opened_at + UNHURRIED && self.proposed[&header.slot] < SURE_ROOM
        };
        let Some((_, closed_at)) = closed_at(header.parent).zip(closed_at(block.id())).filter(had_room)
        else {
            return Ok(());
        };
        for (transfer, order) in pending.iter_mut().filter(|(_, it)| it.expires >= header.height) {
            let due_at = order.taken_at.max(steady_since).saturating_add(WAY_TO_THE_LEADER);
            order.blocks_missed += u32::from(closed_at >= due_at);
            require!(
                order.blocks_missed <= MOST_BLOCKS_MISSED,
                "transfers move",
                "{transfer} is pending at {id}, and {:?} passes it over too",
                block.id()
            );
        }
        Ok(())
    }
}
