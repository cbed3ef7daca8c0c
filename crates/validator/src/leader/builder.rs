//! Builds one of our blocks, and says when each slice is due (white paper Algorithm 3).

use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{Batch, BlockId, Hash, MAX_NUMBERING_AGE, Slot, ValidatorId, takes_transfers};
use tidewater_ledger::{Forwarded, Ledger, Rejection};
use tidewater_rotor::{Contents, MAX_SLICES, Packer};

use super::intake::Intake;
use crate::blocks::{Made, Making};
use crate::effects::Effects;
use crate::policy::Timing;
use crate::policy::leader::{CLOSING, DRAIN_SPEEDUP, MAX_OPTIMISTIC_SLICES, MAX_TRIES, NUMBERING_LAG};
use crate::{Time, Tuning};

/// A slice, ready to be coded.
#[derive(Debug)]
pub(super) struct Cut {
    pub(super) index: u8,
    pub(super) last: bool,
    /// By when its pieces must have left.
    pub(super) gone_by: Time,
    /// The vote will wait for it, if any of its pieces must come by way of a far relay.
    pub(super) is_closing: bool,
    pub(super) batch: Arc<Batch>,
    pub(super) payload: Vec<u8>,
}

#[derive(Debug)]
pub(super) struct Builder {
    slot: Slot,
    making: Making,
    close_at: Time,
    timing: Timing,
    slice_pieces: u8,
    most_transfers: usize,
    /// The transfers of the slice being filled, in full and packed.
    unsent: Batch,
    packer: Packer,
    /// Who brought each transfer of the block so far.
    forwarders: Vec<ValidatorId>,
    start: u8,
    next: u8,
    switched: bool,
    /// When the last slice went out, if one has.
    cut_at: Option<Time>,
}

impl Builder {
    pub(super) fn new(slot: Slot, making: Making, close_at: Time, timing: Timing, tuning: &Tuning) -> Self {
        Self {
            slot,
            making,
            close_at,
            timing,
            slice_pieces: tuning.slice_pieces,
            most_transfers: tuning.block_transfers,
            unsent: Batch::default(),
            packer: Packer::new(0),
            forwarders: Vec::new(),
            start: 0,
            next: 0,
            switched: false,
            cut_at: None,
        }
    }

    pub(super) fn parent(&self) -> BlockId {
        self.making.parent()
    }

    pub(super) fn slot(&self) -> Slot {
        self.slot
    }

    /// How many more transfers it can hold.
    pub(super) fn room(&self) -> usize {
        self.most_transfers.saturating_sub(self.forwarders.len())
    }

    pub(super) fn may_switch(&self) -> bool {
        !self.switched
    }

    /// Whether it has been open through a stall. Its slices were missed by just those who will come back to end that.
    pub(super) fn is_stale(&self, now: Time) -> bool {
        now >= self.close_at + self.timing.standstill
    }

    /// Starts again on another parent (line 9) and with a new limit, and puts the transfers so far back in the queue.
    pub(super) fn switch(
        &mut self,
        making: Making,
        cadence: Time,
        most_transfers: usize,
        intake: &mut Intake,
    ) {
        (self.close_at, self.packer) = (self.close_at.max(cadence), Packer::new(0));
        let (abandoned, unsent) =
            (std::mem::replace(&mut self.making, making), std::mem::take(&mut self.unsent));
        let transfers = abandoned.body().ids().iter().zip(abandoned.body().transfers()).chain(unsent.iter());
        for ((&id, &transfer), forwarder) in transfers.zip(self.forwarders.drain(..)) {
            intake.push(Forwarded { forwarder, id, transfer });
        }
        (self.start, self.switched, self.most_transfers) = (self.next, true, most_transfers);
    }

    /// Executes transfers from the queue until the slice is full. Those that fail are dropped: whoever forwarded them
    /// looks after them. Says whether it broke off, and is to be called again at once.
    pub(super) fn fill(&mut self, intake: &mut Intake, ledger: &Ledger) -> bool {
        if !takes_transfers(ledger.tip().slot, self.slot) {
            return false;
        }
        if self.unsent.ids().is_empty() {
            self.packer = Packer::new(ledger.tip().height.saturating_sub(NUMBERING_LAG));
        }
        let is_usable = self.packer.height() + MAX_NUMBERING_AGE >= self.making.height();
        let numbering = ledger.numbering(self.packer.height()).filter(|_| is_usable);
        for _ in 0..MAX_TRIES {
            let has_room = !self.is_slice_full() && !self.is_block_full();
            let Some(next) = has_room.then(|| intake.pop()).flatten() else { return false };
            match self.making.apply(ledger, &next.id, &next.transfer.payment) {
                Ok(()) => {
                    self.packer.push(&next.transfer, numbering.as_ref());
                    self.unsent.push(next.id, next.transfer);
                    self.forwarders.push(next.forwarder);
                }
                Err(Rejection::Stale) => {
                    intake.push(next);
                    return false;
                }
                Err(_) => {}
            }
        }
        true
    }

    /// When the next slice is due, if nothing changes. The block cannot close before its parent is `ready`.
    pub(super) fn deadline(&self, ready: bool) -> Option<Time> {
        let Some(cut_at) = self.cut_at else { return Some(Time::ZERO) };
        let limit = if ready { MAX_SLICES - 1 } else { MAX_OPTIMISTIC_SLICES };
        let wait = if self.is_slice_full() { self.pace(cut_at) } else { self.timing.slice_interval };
        let slice = (self.next < limit).then_some(cut_at + wait);
        let close = ready.then_some(self.close_at + self.grace());
        slice.into_iter().chain(close).min()
    }

    /// The next slice, if it is due.
    pub(super) fn poll(&mut self, now: Time, ready: bool, effects: &mut Effects) -> Option<Cut> {
        self.deadline(ready).filter(|&due| now >= due)?;
        let last = ready && now >= self.close_at + self.grace();
        let batch = Arc::new(std::mem::take(&mut self.unsent));
        self.making.add_slice(self.slot, std::slice::from_ref(&batch), effects);
        let cut = Cut {
            index: self.next,
            last,
            gone_by: if last { now } else { self.close_at },
            is_closing: now + CLOSING >= self.close_at,
            batch,
            payload: Contents::payload(
                self.parent(),
                self.start,
                std::mem::replace(&mut self.packer, Packer::new(0)),
            ),
        };
        (self.next, self.cut_at) = (self.next + 1, Some(now));
        Some(cut)
    }

    /// Seals the block after its last slice. Returns it, and the time from which to count the next one's slot: each
    /// deadline follows from the last and not from the clock, so a little lateness does not add up.
    pub(super) fn close(self, chain_id: &Hash, now: Time) -> (Made, Time) {
        (self.making.seal(chain_id, self.slot), self.close_at.max(now.saturating_sub(self.timing.grace)))
    }

    /// The time between full slices. A backlog is spread over what is left of the slot, which delays nobody, because
    /// every validator checks it at the same time as it is sent.
    fn pace(&self, cut_at: Time) -> Duration {
        let fastest = (self.timing.slot * self.unsent.ids().len() as u32 / self.most_transfers as u32)
            .div_f64(DRAIN_SPEEDUP);
        let room = self.most_transfers.saturating_sub(self.making.body().transfers().len());
        let time = self.close_at.saturating_since(cut_at + CLOSING);
        fastest.max(time / room.div_ceil(self.unsent.ids().len()).max(1) as u32)
    }

    fn grace(&self) -> Duration {
        if self.is_slice_full() && !self.is_block_full() { self.timing.grace } else { Duration::ZERO }
    }

    fn is_slice_full(&self) -> bool {
        !Contents::has_room(&self.packer, self.slice_pieces)
    }

    fn is_block_full(&self) -> bool {
        self.making.body().transfers().len() + self.unsent.transfers().len() >= self.most_transfers
    }
}
