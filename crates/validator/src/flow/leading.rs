//! Leads our windows: chooses the parent, cuts the slices, and keeps the cadence (white paper 2.7).

use std::collections::BTreeMap;

use tidewater_chain::{BlockId, Record, Slot, TRANSFER_BYTES, Vote, Window};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::receiving::begin_on;
use crate::parts::builder::{Builder, Cut};
use crate::parts::dealer::Manner;
use crate::parts::incoming::Making;
use crate::tuning::Timing;
use crate::{Counter, Job, Note, Phase, Time, Tuning, Validator};

#[derive(Debug)]
pub(crate) struct Leadership {
    /// When there may next be something to do.
    pub(crate) due: Option<Time>,
    /// The last window that we have begun, in this life or an earlier one. None is begun twice.
    begun: Window,
    /// The window that the log says we are about to lead, and the sync that makes it so.
    claimed: Option<(Window, u64)>,
    builder: Option<Builder>,
    pub(crate) being_coded: BTreeMap<(Slot, u8), Manner>,
    /// Our last block's slot, and when it was due to close.
    cadence: Option<(Slot, Time)>,
    /// No window's first block closes sooner.
    earliest_close: Time,
    /// The last window that an earlier life claimed, and when to tell the others not to wait for it.
    forfeit: Option<(Window, Time)>,
}

impl Leadership {
    pub(crate) fn new(led: Slot) -> Self {
        Self {
            due: None,
            begun: Window::of(led),
            claimed: None,
            builder: None,
            being_coded: BTreeMap::new(),
            cadence: None,
            earliest_close: Time::ZERO,
            forfeit: None,
        }
    }

    /// We vote again, straight from our log. Far validators resume a round trip later, and would sit out nine windows if
    /// the chain moved before that.
    pub(crate) fn on_resumed(&mut self, now: Time, timing: Timing) {
        self.earliest_close = now + timing.patience;
        self.forfeit = Some((self.begun, now + timing.quiet));
    }

    /// Whether to vote to skip `window`, which is ours.
    pub(crate) fn forfeits(&self, now: Time, window: Window) -> bool {
        self.forfeit.is_some_and(|(last, from)| window <= last && now >= from)
    }

    /// The parent of the block that we are building, if that is in `slot`.
    pub(crate) fn parent_in(&self, slot: Slot) -> Option<BlockId> {
        self.builder.as_ref().filter(|builder| builder.slot == slot).map(Builder::parent)
    }

    /// Something has happened that may matter to a leader.
    pub(crate) fn wake(&mut self) {
        self.due = Some(Time::ZERO);
    }
}

impl Validator {
    pub(crate) fn lead(&mut self) {
        if self.leadership.due.take_if(|due| self.now >= *due).is_none() {
            return;
        }
        let building = self.leadership.builder.take().filter(|builder| self.may_lead(builder.slot));
        let Some(mut builder) = building.or_else(|| self.begin_window()) else { return };
        let ready = self.settle_parent(&mut builder);
        // Once another parent is ready, or in a stall, whatever goes into this block will most likely be thrown away.
        let may_stand =
            ready || (Window::of(builder.slot) > self.votor.ready_window() && !builder.is_stale(self.now));
        let has_more = may_stand && builder.fill(self.now, &mut self.intake, &self.ledger);
        if let Some(Cut { index, last, manner, contents }) = builder.poll(self.now, ready, &mut self.effects)
        {
            self.leadership.being_coded.insert((builder.slot, index), manner);
            self.outbox.see(builder.slot, contents.batch.ids());
            self.effects.run(Job::Encode {
                slot: builder.slot,
                index,
                last,
                contents,
                signer: self.signer.clone(),
            });
            // The next slice is filled in a call of its own, so that this one leaves first.
            self.leadership.wake();
            self.leadership.builder = if last { self.close(builder) } else { Some(builder) };
        } else {
            self.leadership.due = if has_more { Some(self.now) } else { builder.deadline(ready) };
            self.leadership.builder = Some(builder);
        }
    }

    fn may_lead(&self, slot: Slot) -> bool {
        self.phase == Phase::Voting
            && self.voting_from.is_some_and(|from| slot >= from)
            && slot > self.votor.finalized().slot
            && Window::of(slot) >= self.votor.ready_window()
            && !self.is_doubtful(slot)
    }

    /// Algorithm 3, lines 1 and 2: begins as soon as the block before our window is here, without its certificate.
    fn begin_window(&mut self) -> Option<Builder> {
        let current = self.votor.ready_window();
        let ours = |window: &Window| {
            *window > self.leadership.begun
                && self.chain.leader(window.first()) == self.me
                && self.may_lead(window.first())
        };
        // No further ahead than we may vote, for that is what the fence after a restart allows for.
        let next = self.next_live_window(current).min(current.plus(SKIP_AHEAD_WINDOWS));
        let window = [current, next].into_iter().find(ours)?;
        let sync = match self.leadership.claimed {
            Some((claimed, sync)) if claimed == window => sync,
            _ => self.effects.write_durably(Record::Leading(window.first())),
        };
        self.leadership.claimed = Some((window, sync));
        if !self.effects.is_synced(sync) {
            return None;
        }
        let making = match self.votor.first_vote(current.last()) {
            _ if window == current => self.on_ready_parent(window).or_else(|| self.on_stopgap(window))?,
            Some(Vote::Notar(parent)) => begin_on(parent, &self.ledger, &self.blocks)?,
            _ => return None,
        };
        self.leadership.begun = window;
        // After a skipped window the cadence is already lost, and those who are waiting want a block soon.
        let cadence = self.next_close_after(making.parent.slot).unwrap_or(Time::ZERO);
        let soonest = self.leadership.earliest_close.max(self.now + self.timing.slot / 16);
        Some(self.begin_block(window.first(), making, cadence.max(soonest)))
    }

    fn on_ready_parent(&self, window: Window) -> Option<Making> {
        let begin = |parent: BlockId| begin_on(parent, &self.ledger, &self.blocks);
        self.votor.ready_parents(window).into_iter().find_map(begin)
    }

    /// A leader that is still fetching its parent would be taken for dead, and a liar could bring that about by keeping
    /// a block from it. So it sends empty slices on its last final block, and switches when the parent is here.
    fn on_stopgap(&self, window: Window) -> Option<Making> {
        let overdue = self.now >= self.pacemaker.waiting_since(window)? + self.timing.slice_interval;
        overdue.then(|| begin_on(self.ledger.tip().id(&self.chain.id()), &self.ledger, &self.blocks))?
    }

    fn begin_block(&mut self, slot: Slot, making: Making, close_at: Time) -> Builder {
        self.seat_relays();
        let tuning = Tuning { block_transfers: self.limit_for_new_block(), ..self.tuning };
        self.effects.count(Counter::BlocksThrottled, usize::from(tuning != self.tuning));
        Builder::new(slot, making, close_at, self.timing, &tuning)
    }

    /// Algorithm 3, lines 7 to 9. Says whether the block's parent is ready.
    fn settle_parent(&mut self, builder: &mut Builder) -> bool {
        let window = Window::of(builder.slot);
        let ready = self.votor.is_parent_ready(window, builder.parent());
        // A switch, even to the same parent, spares those who missed a stale block's slices the repair.
        if builder.slot != window.first() || (ready && !builder.is_stale(self.now)) {
            return true;
        }
        let Some(making) = builder.may_switch().then(|| self.on_ready_parent(window)).flatten() else {
            return ready;
        };
        self.effects.count(Counter::ParentSwitches, 1);
        builder.close_at =
            builder.close_at.max(self.next_close_after(making.parent.slot).unwrap_or(Time::ZERO));
        builder.switch(making, self.limit_for_new_block(), &mut self.intake);
        true
    }

    /// Seals a block, and begins the next if the window has one (lines 14 to 16).
    fn close(&mut self, builder: Builder) -> Option<Builder> {
        let (slot, made) = (builder.slot, builder.making.seal(&self.chain.id(), builder.slot));
        let block = made.block.id();
        self.effects.note(Note::Closed(block));
        self.effects.count(Counter::BlockBytes, made.block.body().ids().len() * TRANSFER_BYTES);
        self.on_made(made);
        // Each deadline follows from the last and not from the clock, so a little lateness does not add up.
        let due = builder.close_at.max(self.now.saturating_sub(self.timing.slot / 4));
        self.leadership.cadence = Some((slot, due));
        let making =
            begin_on(block, &self.ledger, &self.blocks).filter(|_| slot < Window::of(slot).last())?;
        Some(self.begin_block(slot + 1, making, due + self.timing.slot))
    }

    /// When the block after that of `slot` is due to close. News of a close can be late but never early, so the best
    /// witness of the cadence is whichever block of the window puts it soonest.
    fn next_close_after(&self, slot: Slot) -> Option<Time> {
        let implied =
            |earlier| Some(self.closed_at(earlier)? + self.timing.slot * (slot - earlier + 1) as u32);
        let soonest = (Window::of(slot).first()..=slot).filter_map(implied).min()?;
        Some(soonest.max(implied(slot)? - self.timing.slot / 8))
    }

    /// When the block of `slot` closed, by our own clock: when its last slice was first heard of, less the way here.
    pub(crate) fn closed_at(&self, slot: Slot) -> Option<Time> {
        match self.leadership.cadence {
            Some((ours, at)) if ours == slot => Some(at),
            _ => {
                let (heard_at, _) = self.assembler.latest_slice(slot).filter(|&(_, last)| last)?;
                Some(heard_at.saturating_sub(self.one_way(self.chain.leader(slot))))
            }
        }
    }
}
