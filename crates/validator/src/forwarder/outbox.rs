//! Our clients' transfers, looked after until each is final or expired.
//!
//! One that a final block leaves unpayable is set aside, and takes no room from others. A leader may still hold it and pay
//! it, so it is judged again when that leader's window is over, and only then dropped. If it can be paid by then, it goes on
//! as soon as a new one would find room. If it fails only beside its sender's others, it is kept until they too have been judged.
//! Clients decide how many transfers there are, so they are gone through a part at a time.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::hint::black_box;
use std::ops::Range;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use tidewater_chain::{Address, Block, Height, Payment, Slot, Transfer, TransferId, Window};
use tidewater_ledger::{Ledger, Promised, Rejection};

use crate::Time;
use crate::policy::forwarder::{
    EQUAL_BLOCKS, LIGHT_SENDER, PENDING_BLOCKS, PILE, REVIEWED_AT_ONCE, THROUGHPUT_BLOCKS, USUAL_BLOCKS,
    WAITING_BLOCKS,
};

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

#[derive(Debug)]
struct Pending {
    transfer: Transfer,
    stage: Stage,
    /// The last window whose leader was sent it, and when. `None` while the courier has it.
    sent: Option<(Window, Time)>,
    /// The final height at which the ledger was last asked about it.
    judged_at: Height,
}

/// The sums over the pending transfers.
#[derive(Debug)]
struct Tally {
    /// For each sender, how many are payable, and what those add up to.
    senders: HashMap<Address, (usize, u128), FixedState>,
    waiting: usize,
}

impl Tally {
    fn add(&mut self, payment: &Payment, stage: Stage) {
        if stage == Stage::Unpayable {
            return;
        }
        self.waiting += usize::from(stage == Stage::Waiting);
        let (count, amount) = self.senders.entry(payment.sender).or_default();
        (*count, *amount) = (*count + 1, *amount + u128::from(payment.amount));
    }

    fn subtract(&mut self, payment: &Payment, stage: Stage) {
        if stage == Stage::Unpayable {
            return;
        }
        self.waiting -= usize::from(stage == Stage::Waiting);
        match self.senders.get_mut(&payment.sender) {
            Some((count @ 2.., amount)) => {
                (*count, *amount) = (*count - 1, *amount - u128::from(payment.amount))
            }
            _ => drop(self.senders.remove(&payment.sender)),
        }
    }

    fn restage(&mut self, pending: &mut Pending, stage: Stage) {
        let old = std::mem::replace(&mut pending.stage, stage);
        if [old, stage].contains(&Stage::Unpayable) {
            self.add(&pending.transfer.payment, stage);
            self.subtract(&pending.transfer.payment, old);
        } else {
            self.waiting =
                self.waiting + usize::from(stage == Stage::Waiting) - usize::from(old == Stage::Waiting);
        }
    }

    /// Brings these senders' sums into the processor's cache, in a loop so short that the misses overlap.
    fn warm<'a>(&self, senders: impl Iterator<Item = &'a Address>) {
        black_box(senders.filter(|sender| self.senders.contains_key(*sender)).count());
    }
}

#[derive(Debug)]
pub(super) struct Outbox {
    pending: IndexMap<TransferId, Pending, FixedState>,
    tally: Tally,
    /// Where the last review began. They go from the end down, for a removal moves the last transfer into the gap: so
    /// none is ever passed over.
    reviewed_from: usize,
    /// All that counted towards their senders' sums in the last round of reviews had been judged at this height or later.
    all_judged_at: Height,
    /// The same for the parts of this round so far.
    parts_judged_at: Height,
    finals_by_block: VecDeque<usize>,
    congested_until: Time,
}

impl Outbox {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            pending: IndexMap::with_hasher(FixedState::with_seed(seed)),
            tally: Tally { senders: HashMap::with_hasher(FixedState::with_seed(seed)), waiting: 0 },
            reviewed_from: 0,
            all_judged_at: 0,
            parts_judged_at: Height::MAX,
            finals_by_block: VecDeque::new(),
            congested_until: Time::ZERO,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.pending.len()
    }

    /// Whether the transfer is here, and has not expired by the final `height`.
    pub(super) fn is_pending(&self, id: &TransferId, height: Height) -> bool {
        self.pending.get(id).is_some_and(|pending| pending.transfer.payment.expires > height)
    }

    /// Whether the transfer's sender has a pile here.
    pub(super) fn is_piled(&self, id: &TransferId) -> bool {
        self.pending.get(id).is_some_and(|pending| self.count_of(&pending.transfer.payment.sender) > PILE)
    }

    /// How many transfers the sender has here, but for the unpayable.
    fn count_of(&self, sender: &Address) -> usize {
        self.tally.senders.get(sender).map_or(0, |&(count, _)| count)
    }

    /// The sender's transfers, but for the unpayable.
    pub(super) fn promised_by(&self, sender: &Address) -> Promised {
        self.tally.senders.get(sender).copied().unwrap_or_default()
    }

    /// Whether we take another transfer of `sender`, while the courier has so many `unsent`. `equal_share` is a block's
    /// transfers, divided among all validators.
    ///
    /// Under congestion only the unsent count. If those on their way did, a slow way would leave leaders with too little.
    pub(super) fn has_room(
        &self,
        now: Time,
        sender: &Address,
        unsent: usize,
        (full_block, equal_share): (usize, usize),
    ) -> bool {
        let small_room = self.usual_per_block() * USUAL_BLOCKS + equal_share * EQUAL_BLOCKS;
        self.pending.len() < PENDING_BLOCKS * full_block
            && self.fits(sender, self.tally.waiting, WAITING_BLOCKS * full_block)
            && (!self.is_congested(now) || self.fits(sender, unsent.min(self.tally.waiting), small_room))
    }

    fn fits(&self, sender: &Address, held: usize, room: usize) -> bool {
        held < room * 3 / 4 || (held < room && self.count_of(sender) < LIGHT_SENDER)
    }

    /// Gets ready to be asked about each of these.
    pub(super) fn warm(&self, ids: &[TransferId], transfers: &[Transfer]) {
        black_box(self.places_of(ids));
        self.tally.warm(transfers.iter().map(|transfer| &transfer.payment.sender));
    }

    /// Where those of `ids` are that are here. Looking them all up first lets the cache misses overlap.
    fn places_of(&self, ids: &[TransferId]) -> Vec<usize> {
        if self.pending.is_empty() {
            return Vec::new();
        }
        ids.iter().filter_map(|id| self.pending.get_index_of(id)).collect()
    }

    /// Takes a transfer that could be paid at the final `height`.
    pub(super) fn insert(&mut self, id: TransferId, transfer: Transfer, height: Height) {
        self.tally.add(&transfer.payment, Stage::Waiting);
        self.pending.insert(id, Pending { transfer, stage: Stage::Waiting, sent: None, judged_at: height });
    }

    /// How many of our transfers a block has lately held.
    pub(super) fn usual_per_block(&self) -> usize {
        self.finals_by_block.iter().sum::<usize>() / THROUGHPUT_BLOCKS
    }

    /// The transfers among `ids` that still wait for a block, which are now being sent for `window`.
    pub(super) fn dispatch(
        &mut self,
        now: Time,
        window: Window,
        ids: &[TransferId],
    ) -> Vec<(TransferId, Transfer)> {
        let dispatch = |id: &TransferId| {
            let pending = self.pending.get_mut(id)?;
            pending.sent = Some((window, now));
            (pending.stage == Stage::Waiting).then_some((*id, pending.transfer))
        };
        ids.iter().filter_map(dispatch).collect()
    }

    /// Takes back the transfers among `ids` that were sent, and returns them to be sent again.
    pub(super) fn recall(&mut self, mut ids: Vec<TransferId>) -> Vec<TransferId> {
        ids.retain(|id| {
            let Some(pending) = self.pending.get_mut(id) else { return false };
            if let Stage::Seen(_) = pending.stage {
                self.tally.restage(pending, Stage::Waiting);
            }
            pending.sent.take().is_some()
        });
        ids
    }

    pub(super) fn is_waiting(&self, id: &TransferId) -> bool {
        self.pending.get(id).is_some_and(|pending| pending.stage == Stage::Waiting)
    }

    pub(super) fn is_seen(&self, id: &TransferId) -> bool {
        self.pending.get(id).is_some_and(|pending| matches!(pending.stage, Stage::Seen(_)))
    }

    pub(super) fn on_congestion(&mut self, until: Time) {
        self.congested_until = until;
    }

    pub(super) fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until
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
        was_passed_over: impl Fn(Window, Time) -> bool,
    ) -> Vec<TransferId> {
        let missing = self.pending[self.up_for_review()].iter().filter(|(_, pending)| {
            pending.sent.is_some_and(|(window, at)| match pending.stage {
                Stage::Unpayable => missed(window, at),
                Stage::Waiting => missed(window, at) || was_passed_over(window, at),
                // Having seen it there, we may have held it back from a later leader, or not made up for its loss.
                Stage::Seen(slot) => !may_stand(slot) && (Window::of(slot) < window || missed(window, at)),
            })
        });
        missing.map(|(id, _)| *id).collect()
    }

    /// Judges a transfer again if it was set aside, and says whether it is on its way now. One that lacks only room stays aside.
    pub(super) fn reconsider(
        &mut self,
        ledger: &Ledger,
        id: &TransferId,
        full_block: usize,
    ) -> Option<Result<bool, Rejection>> {
        let payment = self.pending.get(id).filter(|it| it.stage == Stage::Unpayable)?.transfer.payment;
        let funds = ledger.check_funds_among(&payment, self.promised_by(&payment.sender));
        let goes_on =
            funds.map(|()| self.fits(&payment.sender, self.tally.waiting, WAITING_BLOCKS * full_block));
        if goes_on == Ok(true) {
            self.tally.restage(&mut self.pending[id], Stage::Waiting);
        }
        Some(goes_on)
    }

    /// Takes out those of the `missing` that are still unpayable, each with the reason. Leaves in `missing` what is to be sent.
    pub(super) fn drop_unpayable(
        &mut self,
        ledger: &Ledger,
        missing: &mut Vec<TransferId>,
        full_block: usize,
    ) -> Vec<(TransferId, Rejection)> {
        let mut dropped = Vec::new();
        missing.retain(|id| {
            self.reconsider(ledger, id, full_block).unwrap_or(Ok(true)).unwrap_or_else(|rejection| {
                let Pending { transfer, judged_at, .. } = &self.pending[id];
                if *judged_at <= self.all_judged_at || ledger.check_funds(&transfer.payment, (0, 0)).is_err()
                {
                    self.remove(id);
                    dropped.push((*id, rejection));
                }
                false
            })
        });
        dropped
    }

    /// Holds the transfers up for review against the final state, and moves on to the next ones. Returns the expired.
    pub(super) fn review(&mut self, ledger: &Ledger) -> Vec<TransferId> {
        let (places, height) = (self.up_for_review(), ledger.tip().height);
        self.reviewed_from = places.start;
        let one_in = if self.tally.waiting > REVIEWED_AT_ONCE { SAMPLED_ONE_IN } else { 1 };
        let (mut expired, mut sample, mut rest) = (Vec::new(), Vec::new(), Vec::new());
        for (place, (id, pending)) in places.clone().zip(&self.pending[places.clone()]).rev() {
            if pending.transfer.payment.expires <= height {
                expired.push(*id);
            } else if pending.stage == Stage::Waiting && pending.judged_at < height {
                // Each has its turn once in so many blocks, and their turns are spread out.
                let turn = |height: Height| (height + Height::from(id.0[0])) / one_in;
                if turn(pending.judged_at) < turn(height) { &mut sample } else { &mut rest }.push(place);
            }
        }
        expired.iter().for_each(|id| self.tally.restage(&mut self.pending[id], Stage::Unpayable));
        if self.judge(ledger, &sample) {
            self.judge(ledger, &rest);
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
        let counted = self.pending[places].values().filter(|it| it.stage != Stage::Unpayable);
        self.parts_judged_at =
            counted.map(|it| it.judged_at).fold(self.parts_judged_at.min(height), Height::min);
        if self.reviewed_from == 0 {
            self.all_judged_at = std::mem::replace(&mut self.parts_judged_at, Height::MAX);
        }
        expired.iter().for_each(|id| _ = self.remove(id));
        expired
    }

    /// Asks the ledger about the waiting transfers at these places, and says whether any is unpayable.
    fn judge(&mut self, ledger: &Ledger, places: &[usize]) -> bool {
        let waiting = self.tally.waiting;
        for places in places.chunks(WARMED_AT_ONCE) {
            let payments = || places.iter().map(|&place| &self.pending[place].transfer.payment);
            ledger.warm(payments());
            self.tally.warm(payments().map(|payment| &payment.sender));
            for &place in places {
                self.pending[place].judged_at = ledger.tip().height;
                let payment = self.pending[place].transfer.payment;
                let (count, sum) = self.promised_by(&payment.sender);
                if ledger.check_funds_among(&payment, (count - 1, sum - u128::from(payment.amount))).is_err()
                {
                    self.tally.restage(&mut self.pending[place], Stage::Unpayable);
                }
            }
        }
        self.tally.waiting < waiting
    }

    fn up_for_review(&self) -> Range<usize> {
        let end = if (1..self.len()).contains(&self.reviewed_from) { self.reviewed_from } else { self.len() };
        end.saturating_sub(REVIEWED_AT_ONCE)..end
    }

    /// Forgets the transfers that the final `block` holds.
    pub(super) fn on_final(&mut self, block: &Block) {
        let mut places = self.places_of(block.body().ids());
        self.finals_by_block.truncate(THROUGHPUT_BLOCKS - 1);
        self.finals_by_block.push_front(places.len());
        // From the end down, so that no removal moves one that is yet to go.
        places.sort_unstable_by_key(|&place| Reverse(place));
        places.dedup();
        for places in places.chunks(WARMED_AT_ONCE) {
            let removed = places.iter().filter_map(|&place| self.pending.swap_remove_index(place));
            let removed =
                Vec::from_iter(removed.map(|(_, pending)| (pending.transfer.payment, pending.stage)));
            self.tally.warm(removed.iter().map(|(payment, _)| &payment.sender));
            removed.iter().for_each(|(payment, stage)| self.tally.subtract(payment, *stage));
        }
    }

    /// Takes out all that the blocks which a leap has passed over may hold.
    pub(super) fn on_leap(&mut self, ledger: &Ledger) -> Vec<TransferId> {
        let mut settled = Vec::new();
        self.pending.retain(|id, Pending { transfer: Transfer { payment, .. }, stage, .. }| {
            let is_open = payment.expires > ledger.tip().height && !ledger.is_spent(id, payment.expires);
            if !is_open {
                self.tally.subtract(payment, *stage);
                settled.push(*id);
            }
            is_open
        });
        settled
    }

    fn remove(&mut self, id: &TransferId) -> bool {
        let removed = self.pending.swap_remove(id);
        removed.inspect(|pending| self.tally.subtract(&pending.transfer.payment, pending.stage)).is_some()
    }
}

#[cfg(test)]
mod tests;
