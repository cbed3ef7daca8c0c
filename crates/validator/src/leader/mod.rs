//! Leads our windows: takes in transfers, chooses the parent, cuts the slices, and keeps the cadence (white paper 2.7).

mod builder;
mod dealer;
mod echoes;
mod intake;

use tidewater_chain::{BlockId, Record, Slot, TRANSFER_BYTES, Transfer, ValidatorId, Window};
use tidewater_ledger::Forwarded;
use tidewater_rotor::{CodedSlice, Piece, Redundancy, Relays};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use self::builder::{Builder, Cut};
use self::dealer::Dealer;
use self::intake::Intake;
use crate::blocks::{Made, Making};
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::leader::{CADENCE_SLOTS, SAMPLED_OF_256};
use crate::view::View;
use crate::{Counter, Job, Message, Note, Time, Tuning};

/// A slice that has gone to be coded.
pub(crate) struct Output {
    pub(crate) slot: Slot,
    pub(crate) batch: std::sync::Arc<tidewater_chain::Batch>,
    /// The block that it ends, if it does, and when that was due. Once the block is held, [`Leader::go_on`] follows.
    pub(crate) closed: Option<(Made, Time)>,
}

pub(crate) struct Leader {
    intake: Intake,
    builder: Option<Builder>,
    dealer: Dealer,
    /// When there may next be something to build.
    due: Option<Time>,
    /// The window that is ready, and the next two that are not skipped ahead.
    near: [Window; 3],
    /// The last window that we have begun, in this life or an earlier one. None is begun twice.
    begun: Window,
    /// The window that the log says we are about to lead, and the sync that makes it so.
    claimed: Option<(Window, u64)>,
    /// No window's first block closes sooner.
    earliest_close: Time,
}

/// Taking transfers in.
impl Leader {
    /// `led` is the last slot that the log says we had claimed.
    pub(crate) fn new(cx: &Context, relays: Relays, seed: u64, led: Slot) -> Self {
        Self {
            intake: Intake::new(cx.committee().size(), seed),
            builder: None,
            dealer: Dealer::new(relays),
            due: None,
            near: Default::default(),
            begun: Window::of(led),
            claimed: None,
            earliest_close: Time::ZERO,
        }
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        [self.intake.deadline(), self.dealer.deadline(), self.due].into_iter().flatten().min()
    }

    /// Takes transfers only while a window of ours is near. To be called on every tick.
    pub(crate) fn expect_transfers(&mut self, cx: &Context, view: View) {
        let current = view.votor().ready_window();
        let next = view.next_live_window(cx, current);
        self.near = [current, next, view.next_live_window(cx, next)];
        self.intake.expect(self.near.into_iter().find(|&window| cx.leader(window) == cx.me));
    }

    pub(crate) fn on_forward(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        (number, transfers): (u32, Vec<Transfer>),
        block_limit: usize,
    ) {
        if self.intake.take(cx.now, from, transfers) {
            let congested = self.is_congested(cx, from, block_limit);
            cx.effects.send(from, Message::Taken { number, congested });
        }
    }

    /// Until we build, only idle workers are used: our blocks can be no sooner than we have checked their parents.
    pub(crate) fn check_forwarded(&mut self, cx: &mut Context, block_limit: usize) {
        loop {
            self.intake.set_yielding(self.builder.is_none() && !cx.effects.backlog().is_empty());
            let Some(transfers) = self.intake.poll_job(cx.now, block_limit) else { return };
            cx.effects.run(Job::Forwarded(transfers));
        }
    }

    pub(crate) fn on_checked(&mut self, cx: &mut Context, genuine: Vec<Forwarded>) {
        self.intake.on_job_done();
        self.enqueue(cx, genuine);
    }

    /// Takes our own clients' transfers. What finds no room is missed at our window's end, and goes to the next leader.
    pub(crate) fn on_own(&mut self, cx: &mut Context, transfers: Vec<Forwarded>) {
        let taken = if self.intake.has_room(cx.me) { transfers } else { Vec::new() };
        self.enqueue(cx, taken);
    }

    /// Whether the rest of our turn, in blocks of this size, is spoken for by what is ahead of `forwarder`'s next transfer.
    pub(crate) fn is_congested(&self, cx: &Context, forwarder: ValidatorId, block_limit: usize) -> bool {
        let begun = self.builder.as_ref().map_or(self.begun.last(), Builder::slot);
        let is_ours = |&slot: &Slot| cx.chain.leader(slot) == cx.me;
        let coming = self.near.into_iter().flat_map(Window::slots).filter(|&slot| slot > begun);
        let blocks =
            coming.skip_while(|slot| self.builder.is_none() && !is_ours(slot)).take_while(is_ours).count();
        self.intake
            .is_behind(forwarder, blocks * block_limit + self.builder.as_ref().map_or(0, Builder::room))
    }

    fn enqueue(&mut self, cx: &mut Context, transfers: Vec<Forwarded>) {
        let sample: Vec<_> = transfers.iter().map(|it| it.id).filter(|id| id.0[0] < SAMPLED_OF_256).collect();
        if !sample.is_empty() {
            cx.effects.note(Note::Queued(sample));
        }
        transfers.into_iter().for_each(|forwarded| self.intake.push(forwarded));
        self.wake();
    }
}

/// Building.
impl Leader {
    /// Something has happened that may matter to a leader.
    pub(crate) fn wake(&mut self) {
        self.due = Some(Time::ZERO);
    }

    /// We vote again, straight from our log. Far validators resume a round trip later, and would sit out nine windows if
    /// the chain moved before that. Returns the last window that we had claimed, and so cannot lead.
    pub(crate) fn on_resumed(&mut self, cx: &Context) -> Window {
        self.earliest_close = cx.now + cx.timing.patience;
        self.begun
    }

    /// The parent of the block that we are building, if that is in `slot`.
    pub(crate) fn parent_in(&self, slot: Slot) -> Option<BlockId> {
        self.builder.as_ref().filter(|builder| builder.slot() == slot).map(Builder::parent)
    }

    /// Builds as far as is due. `voting_from` is the first slot that we may lead, if any, and `limit` is for a new block.
    pub(crate) fn poll(
        &mut self,
        cx: &mut Context,
        view: View,
        voting_from: Option<Slot>,
        (limit, redundancy): (usize, Redundancy),
    ) -> Option<Output> {
        self.due.take_if(|due| cx.now >= *due)?;
        let may_lead = |slot| {
            voting_from.is_some_and(|from| slot >= from)
                && slot > view.votor().finalized().slot
                && Window::of(slot) >= view.votor().ready_window()
                && !view.consensus.is_doubtful(slot)
        };
        let building = self.builder.take().filter(|builder| may_lead(builder.slot()));
        let mut builder = building.or_else(|| self.begin_window(cx, view, may_lead, limit))?;
        let (slot, ready) = (builder.slot(), self.settle_parent(cx, view, &mut builder, limit));
        // Once another parent is ready, or in a stall, whatever goes into this block will most likely be thrown away.
        let may_stand =
            ready || (Window::of(slot) > view.votor().ready_window() && !builder.is_stale(cx.now));
        let has_more = may_stand && builder.fill(&mut self.intake, view.ledger());
        let Some(Cut { index, last, gone_by, is_closing, batch, payload }) =
            builder.poll(cx.now, ready, &mut cx.effects)
        else {
            self.due = if has_more { Some(cx.now) } else { builder.deadline(ready) };
            self.builder = Some(builder);
            return None;
        };
        let redundancy = if is_closing { Redundancy::MOST } else { redundancy };
        self.dealer.expect(slot, index, gone_by);
        cx.effects.run(Job::Encode { slot, index, last, payload, redundancy, signer: cx.signer.clone() });
        // The next slice is filled in a call of its own, so that this one leaves first.
        self.wake();
        if !last {
            self.builder = Some(builder);
            return Some(Output { slot, batch, closed: None });
        }
        let (made, due) = builder.close(&cx.chain.id(), cx.now);
        cx.effects.note(Note::Closed(made.block.id()));
        cx.effects.count(Counter::BlockBytes, made.block.body().ids().len() * TRANSFER_BYTES);
        Some(Output { slot, batch, closed: Some((made, due)) })
    }

    /// Begins the block after ours that was `due` to close, if the window has one (Algorithm 3, lines 14 to 16).
    pub(crate) fn go_on(&mut self, cx: &mut Context, view: View, closed: BlockId, due: Time, limit: usize) {
        let making = view.blocks.begin_on(closed).filter(|_| closed.slot < Window::of(closed.slot).last());
        let close_at = due + cx.timing.slot;
        self.builder =
            making.map(|it| self.begin_block(cx, view.peers, (closed.slot + 1, it), close_at, limit));
    }

    /// Algorithm 3, lines 1 and 2: begins as soon as the block before our window is here, without its certificate.
    fn begin_window(
        &mut self,
        cx: &mut Context,
        view: View,
        may_lead: impl Fn(Slot) -> bool,
        limit: usize,
    ) -> Option<Builder> {
        let current = view.votor().ready_window();
        let ours =
            |&window: &Window| window > self.begun && cx.leader(window) == cx.me && may_lead(window.first());
        // No further ahead than we may vote, for that is what the fence after a restart allows for.
        let next = view.next_live_window(cx, current).min(current.plus(SKIP_AHEAD_WINDOWS));
        let window = [current, next].into_iter().find(ours)?;
        let sync = match self.claimed {
            Some((claimed, sync)) if claimed == window => sync,
            _ => cx.effects.write_durably(Record::Leading(window.first())),
        };
        self.claimed = Some((window, sync));
        if !cx.effects.is_synced(sync) {
            return None;
        }
        let making = match window == current {
            true => on_ready_parent(view, window).or_else(|| on_stopgap(cx, view, window))?,
            false => on_likely_parent(view, current.last())?,
        };
        self.begun = window;
        // After a skipped window the cadence is already lost, and those who are waiting want a block soon.
        let cadence = next_close_after(cx, view, making.parent().slot).unwrap_or(Time::ZERO);
        let close_at = cadence.max(self.earliest_close).max(cx.now + cx.timing.shortest_block);
        Some(self.begin_block(cx, view.peers, (window.first(), making), close_at, limit))
    }

    fn begin_block(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        (slot, making): (Slot, Making),
        close_at: Time,
        limit: usize,
    ) -> Builder {
        self.dealer.seat(cx, peers);
        let tuning = Tuning { block_transfers: limit, ..cx.tuning };
        cx.effects.count(Counter::BlocksThrottled, usize::from(tuning != cx.tuning));
        Builder::new(slot, making, close_at, cx.timing, &tuning)
    }

    /// Algorithm 3, lines 7 to 9. Says whether the block's parent is ready.
    fn settle_parent(&mut self, cx: &mut Context, view: View, builder: &mut Builder, limit: usize) -> bool {
        let window = Window::of(builder.slot());
        let ready = view.votor().is_parent_ready(window, builder.parent());
        // A switch, even to the same parent, spares those who missed a stale block's slices the repair.
        if builder.slot() != window.first() || (ready && !builder.is_stale(cx.now)) {
            return true;
        }
        let Some(making) = builder.may_switch().then(|| on_ready_parent(view, window)).flatten() else {
            return ready;
        };
        cx.effects.count(Counter::ParentSwitches, 1);
        let cadence = next_close_after(cx, view, making.parent().slot).unwrap_or(Time::ZERO);
        builder.switch(making, cadence, limit, &mut self.intake);
        true
    }
}

/// Dealing.
impl Leader {
    /// Deals a slice of ours to its relays, and returns our own share.
    pub(crate) fn on_encoded(&mut self, cx: &mut Context, peers: &Peers, coded: CodedSlice) -> Vec<Piece> {
        self.dealer.deal(cx, peers, coded)
    }

    pub(crate) fn on_echo(&mut self, now: Time, from: ValidatorId, slot: Slot, slice: u8) {
        self.dealer.on_echo(now, from, slot, slice);
    }

    /// To be called on every tick.
    pub(crate) fn repeat_lost_slices(&mut self, cx: &mut Context, peers: &Peers) {
        self.dealer.repeat_lost(cx, peers);
    }

    pub(crate) fn flush_dealt(&mut self, cx: &mut Context) {
        self.dealer.flush(cx);
    }
}

fn on_ready_parent(view: View, window: Window) -> Option<Making> {
    view.votor().ready_parents(window).into_iter().find_map(|parent| view.blocks.begin_on(parent))
}

/// We need not have voted for it yet: the wait for its witnesses would come out of our own slot.
fn on_likely_parent(view: View, slot: Slot) -> Option<Making> {
    let mut held = view.blocks.held().in_slot(slot).filter(|_| !view.consensus.is_doubtful(slot));
    held.find_map(|block| view.blocks.begin_on(block.id()))
}

/// A leader that is still fetching its parent would be taken for dead, and a liar could bring that about by keeping
/// a block from it. So it sends empty slices on its last final block, and switches when the parent is here.
fn on_stopgap(cx: &Context, view: View, window: Window) -> Option<Making> {
    let overdue = cx.now >= view.consensus.waiting_since(window)? + cx.timing.slice_interval;
    overdue.then(|| view.blocks.begin_on(view.ledger().tip().id(&cx.chain.id())))?
}

/// When the block after that of `slot` is due to close. News of a close can be late but never early, so the best
/// witness of the cadence is whichever of the last few blocks puts it soonest.
fn next_close_after(cx: &Context, view: View, slot: Slot) -> Option<Time> {
    let implied = |earlier| {
        Some(view.blocks.closed_at(cx, view.peers, earlier)? + cx.timing.slot * (slot - earlier + 1) as u32)
    };
    let soonest = (slot.saturating_sub(CADENCE_SLOTS - 1)..=slot).filter_map(implied).min()?;
    // Its leader can show us its end as late as it likes, but it had closed by the time that it was certified.
    let certified_at = view.consensus.waiting_since(view.votor().ready_window().max(Window::of(slot + 1)));
    let latest = certified_at.map_or(Time::MAX, |at| at + cx.timing.slot);
    Some(soonest.max(implied(slot)? - cx.timing.cadence_catch_up).min(latest))
}

#[cfg(test)]
mod tests;
