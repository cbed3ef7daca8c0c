//! Our clients' transfers, looked after until each is final or expired.
//!
//! One that a final block leaves unpayable is set aside, and takes no room from others. A leader may still hold it and pay
//! it, so it is judged again when that leader's window is over, and only then dropped. If it can be paid by then, it goes on
//! as soon as a new one would find room. If it fails only beside its sender's others, it is kept until they too have been judged.
//! Clients decide how many transfers there are, so they are gone through a part at a time.

use std::collections::VecDeque;
use std::hint::black_box;

use tidewater_chain::{Address, Block, Height, Slot, Transfer, TransferId, Window};
use tidewater_ledger::{Ledger, Promised, Rejection};

use super::senders::Senders;
use super::table::{Place, Table};
use crate::policy::forwarder::{
    LIGHT_SENDER, PENDING_BLOCKS, REVIEWED_AT_ONCE, THROUGHPUT_BLOCKS, WAITING_BLOCKS,
};
use crate::{Time, Traffic};

/// So many transfers are looked up together. Their cache misses overlap, and what those bring stays in the nearest cache.
pub(super) const WARMED_AT_ONCE: usize = 64;

/// Of a backlog, one transfer in so many is held against each block's balances, and the rest only if one of those fails.
/// Judging all would take the time in which the backlog could be paid.
const SAMPLED_ONE_IN: Height = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// On its way to a block.
    Waiting,
    /// A block of this slot, not yet final, holds it.
    Seen(Slot),
    /// At some final height it could not be paid, by itself or beside its sender's others.
    Unpayable,
}

/// Names one stay of a transfer in the outbox, and finds it without a look-up. It may outlast that stay.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Handle {
    place: Place,
    serial: u32,
}

/// Every tick reviews thousands, so all that a review reads lies together at the front.
#[derive(Debug)]
#[repr(C)]
struct Pending {
    stage: Stage,
    /// The last window whose leader was sent it, and when. `None` while a courier has it.
    sent: Option<(Window, Time)>,
    /// The final height at which the ledger was last asked about it.
    judged_at: Height,
    last_height: Height,
    /// From its id. It spreads out the turns of a backlog's transfers to be judged.
    stagger: u8,
    /// What it was last queued as.
    traffic: Traffic,
    serial: u32,
    /// Its sender's place in the tally, unless it is unpayable.
    sender: Place,
    transfer: Transfer,
}

impl Pending {
    /// Whether it has had a turn to be judged since it last was, if that comes once in [`SAMPLED_ONE_IN`] blocks.
    fn is_sampled(&self, height: Height) -> bool {
        let turn = |height: Height| (height + Height::from(self.stagger)) / SAMPLED_ONE_IN;
        turn(self.judged_at) < turn(height)
    }
}

/// The sums over the pending transfers that are payable.
#[derive(Debug)]
struct Tally {
    senders: Senders,
    waiting: usize,
}

impl Tally {
    fn restage(&mut self, pending: &mut Pending, stage: Stage) {
        let old = std::mem::replace(&mut pending.stage, stage);
        self.waiting =
            self.waiting + usize::from(stage == Stage::Waiting) - usize::from(old == Stage::Waiting);
        match [old, stage].map(|it| it == Stage::Unpayable) {
            [true, false] => pending.sender = self.senders.add(&pending.transfer.payment),
            [false, true] => self.senders.subtract(pending.sender, pending.transfer.payment.amount),
            _ => {}
        }
    }
}

/// How much a sender claims, which decides how much of any room is open to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Weight {
    Light,
    Fair,
    Piled,
}

impl Weight {
    /// That of one who has so many `pending`, and brings another.
    pub(super) fn of(pending: usize, fair_share: usize) -> Self {
        match pending {
            ..LIGHT_SENDER => Self::Light,
            _ if pending < fair_share => Self::Fair,
            _ => Self::Piled,
        }
    }

    pub(super) fn traffic(self) -> Traffic {
        if self == Self::Piled { Traffic::Pile } else { Traffic::Ordinary }
    }

    /// How much of `room` is open to it, beside what is `held`.
    pub(super) fn left(self, held: usize, room: usize) -> usize {
        let eighths = match self {
            Self::Light => 8,
            Self::Fair => 7,
            Self::Piled => 6,
        };
        (room * eighths / 8).saturating_sub(held)
    }
}

#[derive(Debug)]
pub(super) struct Outbox {
    pending: Table<TransferId, Pending>,
    next_serial: u32,
    tally: Tally,
    /// Where the last review ended. They go from the highest place down.
    reviewed_from: Place,
    /// All that counted towards their senders' sums in the last round of reviews had been judged at this height or later.
    all_judged_at: Height,
    /// The same for the parts of this round so far.
    parts_judged_at: Height,
    /// For each traffic.
    finals_by_block: VecDeque<[usize; 2]>,
}

impl Outbox {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            pending: Table::new(seed),
            next_serial: 0,
            tally: Tally { senders: Senders::new(seed), waiting: 0 },
            reviewed_from: 0,
            all_judged_at: 0,
            parts_judged_at: Height::MAX,
            finals_by_block: VecDeque::new(),
        }
    }

    pub(super) fn len(&self) -> usize {
        self.pending.len()
    }

    /// How many are on their way to a block.
    pub(super) fn waiting(&self) -> usize {
        self.tally.waiting
    }

    /// The transfer, if it is here and has not expired by the final `height`.
    pub(super) fn find(&self, id: &TransferId, height: Height) -> Option<Handle> {
        let place = self.pending.find(id)?;
        (self.pending[place].last_height > height).then(|| self.handle(place))
    }

    fn handle(&self, place: Place) -> Handle {
        Handle { place, serial: self.pending[place].serial }
    }

    fn get(&self, Handle { place, serial }: Handle) -> Option<&Pending> {
        self.pending.get(place).filter(|pending| pending.serial == serial)
    }

    /// The sender's transfers, but for the unpayable.
    pub(super) fn promised_by(&self, sender: &Address) -> Promised {
        self.tally.senders.of(sender)
    }

    /// See [`Senders::fair_share`].
    pub(super) fn fair_share(&self, room: usize) -> usize {
        self.tally.senders.fair_share(room)
    }

    /// How many payable transfers are among their senders' first `count`, which is a power of two, and how many are not.
    pub(super) fn split_at(&self, count: usize) -> (usize, usize) {
        self.tally.senders.split_at(count)
    }

    /// How many more transfers of such senders memory allows.
    pub(super) fn room(&self, weight: Weight, full_block: usize) -> usize {
        let pending = (PENDING_BLOCKS * full_block).saturating_sub(self.len());
        pending.min(weight.left(self.waiting(), WAITING_BLOCKS * full_block))
    }

    /// Gets ready to be asked about each of these.
    pub(super) fn warm(&self, ids: &[TransferId], transfers: &[Transfer]) {
        black_box(self.places_of(ids));
        self.tally.senders.warm(transfers.iter().map(|transfer| &transfer.payment.sender));
    }

    /// Where those of `ids` are that are here. Looking them all up first lets the cache misses overlap.
    fn places_of(&self, ids: &[TransferId]) -> Vec<Place> {
        if self.len() == 0 {
            return Vec::new();
        }
        ids.iter().filter_map(|id| self.pending.find(id)).collect()
    }

    /// Takes a transfer that is not here, and could be paid at the final `height`.
    pub(super) fn insert(
        &mut self,
        id: TransferId,
        transfer: &Transfer,
        height: Height,
        traffic: Traffic,
    ) -> Handle {
        let (serial, sender) = (self.next_serial, self.tally.senders.add(&transfer.payment));
        (self.next_serial, self.tally.waiting) = (serial.wrapping_add(1), self.tally.waiting + 1);
        let pending = Pending {
            stage: Stage::Waiting,
            sent: None,
            judged_at: height,
            last_height: transfer.payment.last_height(),
            stagger: id.0[0],
            traffic,
            serial,
            sender,
            transfer: *transfer,
        };
        Handle { place: self.pending.insert(id, pending), serial }
    }

    /// How many of our transfers of each traffic a block has lately held.
    pub(super) fn usual_per_block(&self) -> [usize; 2] {
        Traffic::BOTH
            .map(|it| self.finals_by_block.iter().map(|block| block[it]).sum::<usize>() / THROUGHPUT_BLOCKS)
    }

    /// Notes that these are being sent for `window`, and keeps only those that still wait for a block.
    pub(super) fn dispatch(&mut self, now: Time, window: Window, handles: &mut Vec<Handle>) {
        handles.retain(|&handle| {
            self.get(handle).is_some() && {
                let pending = &mut self.pending[handle.place];
                pending.sent = Some((window, now));
                pending.stage == Stage::Waiting
            }
        });
    }

    /// A transfer that is here, and its id.
    pub(super) fn read(&self, handle: Handle) -> (&TransferId, &Transfer) {
        (self.pending.key(handle.place), &self.pending[handle.place].transfer)
    }

    /// Takes back those of these transfers that were sent, and returns them to be sent again as the traffic that they now are.
    pub(super) fn recall(&mut self, handles: Vec<Handle>, fair_share: usize) -> [Vec<Handle>; 2] {
        let mut recalled = [Vec::new(), Vec::new()];
        for handle in handles {
            if self.get(handle).is_none() {
                continue;
            }
            let pending = &mut self.pending[handle.place];
            if let Stage::Seen(_) = pending.stage {
                self.tally.restage(pending, Stage::Waiting);
            }
            if pending.stage == Stage::Waiting {
                let (count, _) = self.tally.senders.at(pending.sender);
                pending.traffic = Weight::of(count - 1, fair_share).traffic();
            }
            recalled[pending.traffic].extend(pending.sent.take().map(|_| handle));
        }
        recalled
    }

    pub(super) fn is_waiting(&self, handle: Handle) -> bool {
        self.get(handle).is_some_and(|pending| pending.stage == Stage::Waiting)
    }

    pub(super) fn is_seen(&self, handle: Handle) -> bool {
        self.get(handle).is_some_and(|pending| matches!(pending.stage, Stage::Seen(_)))
    }

    /// Notes the transfers that a block in `slot` holds.
    pub(super) fn see(&mut self, slot: Slot, ids: &[TransferId]) {
        for place in self.places_of(ids) {
            let pending = &mut self.pending[place];
            let earlier = if let Stage::Seen(earlier) = pending.stage { earlier } else { slot };
            self.tally.restage(pending, Stage::Seen(slot.max(earlier)));
        }
    }

    /// Of the transfers up for review, those that are in no block that `may_stand`, and whose last sending has `missed`
    /// or `was_passed_over`. The latter are for the same leader again, who may yet pay one that seems unpayable.
    pub(super) fn missing(
        &self,
        mut may_stand: impl FnMut(Slot) -> bool,
        mut missed: impl FnMut(Window, Time) -> bool,
        was_passed_over: impl Fn(Window, Time, Traffic) -> bool,
    ) -> Vec<Handle> {
        let places = self.up_for_review();
        // Only in so short a loop do the cache misses overlap.
        black_box(places.iter().fold(0, |all, &place| all ^ self.pending[place].last_height));
        let missing = places.into_iter().rev().filter(|&place| {
            let pending = &self.pending[place];
            pending.sent.is_some_and(|(window, at)| match pending.stage {
                Stage::Unpayable => missed(window, at),
                Stage::Waiting => missed(window, at) || was_passed_over(window, at, pending.traffic),
                // Having seen it there, we may have held it back from a later leader, or not made up for its loss.
                Stage::Seen(slot) => !may_stand(slot) && (Window::of(slot) < window || missed(window, at)),
            })
        });
        let mut missing = Vec::from_iter(missing.map(|place| self.handle(place)));
        missing.sort_by_key(|it| it.serial.wrapping_sub(self.next_serial));
        missing
    }

    /// Judges a transfer again if it was set aside, and says whether it is on its way now. One that lacks only room stays aside.
    pub(super) fn reconsider(
        &mut self,
        ledger: &Ledger,
        handle: Handle,
        full_block: usize,
    ) -> Option<Result<bool, Rejection>> {
        let payment = self.get(handle).filter(|it| it.stage == Stage::Unpayable)?.transfer.payment;
        let promised = self.promised_by(&payment.sender);
        let fits = Weight::of(promised.0, 0).left(self.waiting(), WAITING_BLOCKS * full_block) > 0;
        let goes_on = ledger.check_funds_among(&payment, promised).map(|()| fits);
        if goes_on == Ok(true) {
            self.tally.restage(&mut self.pending[handle.place], Stage::Waiting);
        }
        Some(goes_on)
    }

    /// Takes out those of the `missing` that are still unpayable, each with the reason. Leaves in `missing` what is to be sent.
    pub(super) fn drop_unpayable(
        &mut self,
        ledger: &Ledger,
        missing: &mut Vec<Handle>,
        full_block: usize,
    ) -> Vec<(TransferId, Rejection)> {
        let mut dropped = Vec::new();
        missing.retain(|&handle| {
            self.reconsider(ledger, handle, full_block).unwrap_or(Ok(true)).unwrap_or_else(|rejection| {
                let Pending { transfer, judged_at, .. } = &self.pending[handle.place];
                if *judged_at <= self.all_judged_at || ledger.check_funds(&transfer.payment, (0, 0)).is_err()
                {
                    dropped.push((self.remove(handle.place), rejection));
                }
                false
            })
        });
        dropped
    }

    /// Holds the transfers up for review against the final state, and moves on to the next ones. Returns the expired.
    pub(super) fn review(&mut self, ledger: &Ledger) -> Vec<TransferId> {
        let (mut places, height) = (self.up_for_review(), ledger.tip().height);
        self.reviewed_from = places.last().copied().unwrap_or(0);
        let is_backlog = self.waiting() > REVIEWED_AT_ONCE;
        let (mut expired, mut sample, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        places.retain(|&place| {
            let pending = &self.pending[place];
            if pending.last_height <= height {
                expired.push(self.remove(place));
                return false;
            }
            if pending.stage == Stage::Waiting && pending.judged_at < height {
                if !is_backlog || pending.is_sampled(height) { &mut sample } else { &mut rest }.push(place);
            }
            true
        });
        if self.judge(ledger, &mut sample) {
            self.judge(ledger, &mut rest);
            // Some may have failed only beside others that have failed since.
            for &place in sample.iter().chain(&rest).rev() {
                let Pending { transfer: Transfer { payment, .. }, stage, .. } = &self.pending[place];
                if *stage == Stage::Unpayable
                    && ledger.check_funds_among(payment, self.promised_by(&payment.sender)).is_ok()
                {
                    self.tally.restage(&mut self.pending[place], Stage::Waiting);
                }
            }
        }
        let counted =
            places.iter().map(|&place| &self.pending[place]).filter(|it| it.stage != Stage::Unpayable);
        self.parts_judged_at =
            counted.map(|it| it.judged_at).fold(self.parts_judged_at.min(height), Height::min);
        if self.pending.below(self.reviewed_from).next().is_none() {
            self.all_judged_at = std::mem::replace(&mut self.parts_judged_at, Height::MAX);
            self.reviewed_from = 0;
        }
        expired
    }

    /// Asks the ledger about the waiting transfers at these places, the latest first, and says whether any is unpayable.
    fn judge(&mut self, ledger: &Ledger, places: &mut [Place]) -> bool {
        let waiting = self.waiting();
        places.sort_by_cached_key(|&place| self.next_serial.wrapping_sub(self.pending[place].serial));
        for places in places.chunks(WARMED_AT_ONCE) {
            ledger.warm(places.iter().map(|&place| &self.pending[place].transfer.payment));
            for &place in places {
                let pending = &mut self.pending[place];
                pending.judged_at = ledger.tip().height;
                let (payment, (count, sum)) =
                    (&pending.transfer.payment, self.tally.senders.at(pending.sender));
                if ledger.check_funds_among(payment, (count - 1, sum - u128::from(payment.amount))).is_err() {
                    self.tally.restage(pending, Stage::Unpayable);
                }
            }
        }
        self.waiting() < waiting
    }

    fn up_for_review(&self) -> Vec<Place> {
        let end = if self.reviewed_from == 0 { Place::MAX } else { self.reviewed_from };
        let mut places = Vec::with_capacity(REVIEWED_AT_ONCE.min(self.len()));
        places.extend(self.pending.below(end).take(REVIEWED_AT_ONCE));
        places
    }

    /// Forgets the transfers that the final `block` holds.
    pub(super) fn on_final(&mut self, block: &Block) {
        let mut finals = [0; 2];
        for ids in block.body().ids().chunks(4 * WARMED_AT_ONCE) {
            let places = self.places_of(ids);
            let payable =
                places.iter().map(|&it| &self.pending[it]).filter(|it| it.stage != Stage::Unpayable);
            black_box(payable.map(|it| self.tally.senders.at(it.sender).0).sum::<usize>());
            for place in places {
                let Some(pending) = self.pending.get(place) else { continue };
                finals[pending.traffic] += 1;
                self.remove(place);
            }
        }
        self.finals_by_block.truncate(THROUGHPUT_BLOCKS - 1);
        self.finals_by_block.push_front(finals);
        self.pending.shrink();
        self.tally.senders.shrink();
    }

    /// Takes out all that the blocks which a leap has passed over may hold.
    pub(super) fn on_leap(&mut self, ledger: &Ledger) -> Vec<TransferId> {
        let is_settled = |&place: &Place| {
            let expires = self.pending[place].last_height;
            expires <= ledger.tip().height || ledger.is_spent(self.pending.key(place), expires)
        };
        let settled = Vec::from_iter(self.pending.below(Place::MAX).filter(is_settled));
        settled.into_iter().map(|place| self.remove(place)).collect()
    }

    fn remove(&mut self, place: Place) -> TransferId {
        let id = *self.pending.key(place);
        self.tally.restage(&mut self.pending[place], Stage::Unpayable);
        self.pending.remove(place);
        id
    }
}

#[cfg(test)]
mod tests;
