//! What share of the relayed pieces does not reach us.

use tidewater_chain::{Slot, ValidatorId};
use tidewater_rotor::{Arrivals, Assembler};

use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Losses {
    /// The last slot that was counted.
    counted: Slot,
    /// The last leader and another before it, each with the percentage that its last block lost.
    latest: [Option<(ValidatorId, u8)>; 2],
}

impl Losses {
    /// Counts the slots before `awaited` whose pieces have had time to come.
    pub(super) fn count(&mut self, cx: &Context, assembler: &Assembler, awaited: Slot) {
        for slot in assembler.slots().filter(|&slot| slot < awaited) {
            let leader = cx.chain.leader(slot);
            let is_over = |(at, _)| cx.now >= at + cx.timing.patience;
            if slot > self.counted && assembler.latest_slice(slot).is_some_and(is_over) {
                self.counted = slot;
                // We lose none of our own. To pass them over would make neighbours of the liars on either side.
                let whole = Arrivals { relayed: 1, total: 1 };
                self.note(leader, if leader == cx.me { whole } else { assembler.arrivals(slot) });
            }
        }
    }

    pub(super) fn note(&mut self, leader: ValidatorId, Arrivals { relayed, total }: Arrivals) {
        if self.latest[0].is_some_and(|(last, _)| last != leader) {
            self.latest[1] = self.latest[0];
        }
        self.latest[0] = Some((leader, (100 * (total - relayed) / total.max(1)) as u8));
    }

    /// The loss that leaders should add pieces for. The least code has 1% to spare.
    ///
    /// One leader can feign any, but spare pieces cost little unless the line `is_tight`. There they would add to the loss,
    /// so both leaders' blocks must show it, and the first ten points are left to smaller blocks.
    pub(super) fn reported(&self, is_tight: bool) -> u8 {
        let [one, other] = self.latest.map(|it| it.map_or(0, |(_, percent)| percent));
        let percent = if is_tight { one.min(other).saturating_sub(10) } else { one.max(other) };
        if percent > 1 { percent } else { 0 }
    }
}
