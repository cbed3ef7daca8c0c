//! Takes our clients' transfers to whoever will be building when they arrive, and again when they go missing.

mod courier;
mod outbox;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{
    Batch, Block, Height, MAX_VALIDITY_BLOCKS, Slot, Transfer, TransferId, ValidatorId, Window,
};
use tidewater_ledger::{Forwarded, Ledger, Rejection};

use self::courier::Courier;
use self::outbox::Outbox;
use crate::context::Context;
use crate::message::TRANSFERS_PER_MESSAGE;
use crate::view::View;
use crate::{Admission, Counter, Message, Note, Recipients, Time};

/// A leader to forward to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Route {
    window: Window,
    leader: ValidatorId,
}

pub(crate) struct Forwarder {
    outbox: Outbox,
    courier: Courier,
    /// The windows whose own leaders have said that they have all that they can take.
    congested: BTreeSet<Window>,
}

impl Forwarder {
    pub(crate) fn new(cx: &Context, seed: u64, first_number: u32) -> Self {
        Self {
            outbox: Outbox::new(seed),
            courier: Courier::new(cx.committee().size(), cx.timing, first_number),
            congested: BTreeSet::new(),
        }
    }

    pub(crate) fn pending(&self) -> usize {
        self.outbox.len()
    }

    /// Whether the transfer is looked after here, and has not expired by the final `height`.
    pub(crate) fn is_pending(&self, id: &TransferId, height: Height) -> bool {
        self.outbox.is_pending(id, height)
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        self.courier.deadline()
    }

    /// The verdict on each transfer, while blocks hold up to `block_limit`.
    pub(crate) fn admit(
        &mut self,
        cx: &Context,
        ledger: &Ledger,
        block_limit: usize,
        batch: &Batch,
    ) -> Vec<Admission> {
        let equal_share = (block_limit / cx.committee().size()).max(TRANSFERS_PER_MESSAGE);
        ledger.warm(batch.transfers().iter().map(|transfer| &transfer.payment));
        let admit = |(id, transfer): (&TransferId, &Transfer)| {
            let (payment, height) = (&transfer.payment, ledger.tip().height);
            if payment.amount == 0 {
                Admission::ZeroAmount
            } else if payment.expires <= height || ledger.is_spent(id, payment.expires) {
                Admission::Settled { height }
            } else if payment.expires > height + MAX_VALIDITY_BLOCKS {
                Admission::TooEarly
            } else if self.outbox.is_pending(id, height) {
                Admission::Pending
            } else if let Err(rejection) =
                ledger.check_funds(payment, self.outbox.promised_by(&payment.sender))
            {
                refusal(rejection)
            } else if !self.outbox.has_room(cx.now, &payment.sender, equal_share) {
                Admission::Busy { retry_after: cx.timing.slot }
            } else {
                self.outbox.insert(*id, *transfer, height);
                self.courier.push_new(*id);
                Admission::Pending
            }
        };
        batch.iter().map(admit).collect()
    }

    /// A block of `slot` holds these transfers.
    pub(crate) fn on_seen(&mut self, slot: Slot, ids: &[TransferId]) {
        self.outbox.see(slot, ids);
    }

    pub(crate) fn on_final(&mut self, block: &Block) {
        self.outbox.on_final(block);
    }

    pub(crate) fn on_taken(
        &mut self,
        cx: &Context,
        view: View,
        from: ValidatorId,
        number: u32,
        congested: bool,
    ) {
        if self.courier.on_taken(cx.now, from, number, congested) && congested {
            self.on_congestion(cx, view, from);
        }
    }

    /// `leader`, who may be us, has all that it can take. What is left for it would come too late for the next one's
    /// first block, so we go on to that one now. If it has enough too, clients must wait.
    pub(crate) fn on_congestion(&mut self, cx: &Context, view: View, leader: ValidatorId) {
        let [current, next] = leaders(cx, view);
        self.congested.retain(|&window| window >= current.window);
        self.congested.extend([current, next].iter().filter(|it| it.leader == leader).map(|it| it.window));
        if leader == next.leader {
            self.outbox.on_congestion(cx.now + cx.timing.congestion);
        }
    }

    /// Sends what is due. If we are the leader to send to, returns it instead.
    pub(crate) fn flush(&mut self, cx: &mut Context, view: View) -> Option<Vec<Forwarded>> {
        self.courier.deadline().filter(|&due| cx.now >= due)?;
        let (route, also) = routes(cx, view, &self.congested);
        self.courier.aim(route.leader, self.outbox.usual_per_block());
        let mut ids = self.courier.take_needless(|id| !self.outbox.is_waiting(id));
        ids.extend(self.courier.take(cx.now));
        let transfers = self.outbox.dispatch(cx.now, route.window, &ids);
        // The copy for the old leader is worth one try, so its answer is not waited for.
        let copies = also.map(|old| (old.leader, false)).into_iter().chain([(route.leader, true)]);
        let mut ours = None;
        for (leader, is_tracked) in copies {
            if leader == cx.me {
                ours = Some(
                    transfers
                        .iter()
                        .map(|&(id, transfer)| Forwarded { forwarder: leader, id, transfer })
                        .collect(),
                );
                continue;
            }
            let expected_at = cx.now + view.peers.one_way(cx, leader) * 2;
            let message = |bundle: &[(TransferId, Transfer)]| {
                let (ids, transfers) = bundle.iter().copied().unzip();
                let number = if is_tracked { self.courier.track(leader, ids, expected_at) } else { 0 };
                Message::Forward { number, transfers }
            };
            cx.effects.send_all(
                Recipients::One(leader),
                transfers.chunks(TRANSFERS_PER_MESSAGE).map(message).collect(),
            );
        }
        ours
    }

    /// Sends again what was lost or left out. To be called on every tick.
    pub(crate) fn chase(&mut self, cx: &mut Context, view: View) {
        self.courier.aim(routes(cx, view, &self.congested).0.leader, self.outbox.usual_per_block());
        let mut lost = self.courier.take_lost(cx.now);
        lost.retain(|id| !self.outbox.is_seen(id));
        cx.effects.count(Counter::ForwardsLost, lost.len());
        self.courier.push_old(self.outbox.recall(lost));
        self.review(cx, view);
    }

    /// Goes through the next part of the outbox. A transfer is missing if it was sent for a window other than the one
    /// that we now send for, and is not expected in any of its blocks.
    pub(crate) fn review(&mut self, cx: &mut Context, view: View) {
        let (target, current) = (routes(cx, view, &self.congested).0.window, view.votor().ready_window());
        let (mut standing, mut over) = (BTreeMap::new(), BTreeMap::new());
        let may_stand = |slot| {
            *standing.entry(slot).or_insert_with(|| slot > cx.tip_slot && !view.consensus.is_doubtful(slot))
        };
        let is_over = |window: Window| {
            window < current
                || view.consensus.is_given_up(window)
                || view.blocks.held().in_slot(window.last()).next().is_some()
        };
        // What an earlier leader still has is left with it to the end, for the oldest are just what it is including.
        let missed = |window: Window, sent_at| match window.cmp(&target) {
            Ordering::Less => *over.entry(window).or_insert_with(|| is_over(window)),
            Ordering::Equal => false,
            Ordering::Greater => cx.now >= sent_at + cx.timing.patience,
        };
        let missing = self.outbox.missing(may_stand, missed);
        let dropped = self.outbox.drop_unpayable(view.ledger(), &missing);
        cx.effects.count(Counter::Reforwarded, missing.len() - dropped.len());
        self.courier.push_old(self.outbox.recall(missing));
        let expired = self.outbox.review(view.ledger());
        if !expired.is_empty() {
            cx.effects.note(Note::Expired(expired));
        }
        if !dropped.is_empty() {
            // Of one that can be paid again there is nothing to say but that it should be sent again.
            let again = Admission::Busy { retry_after: cx.timing.slot };
            let explain = |(id, funds): (_, Result<_, _>)| (id, funds.map_or_else(refusal, |()| again));
            cx.effects.note(Note::Dropped(dropped.into_iter().map(explain).collect()));
        }
    }
}

fn refusal(rejection: Rejection) -> Admission {
    match rejection {
        Rejection::BelowLeastBalance => Admission::BelowLeastBalance,
        _ => Admission::InsufficientFunds,
    }
}

/// Who is building now, and who is next.
fn leaders(cx: &Context, view: View) -> [Route; 2] {
    let after = |window| view.next_live_window(cx, window);
    let ready = view.votor().ready_window();
    // The next leader is at work a round of votes before its window is ready.
    let has_ended = view.consensus.is_given_up(ready)
        || view.blocks.live().closed_at(cx, view.peers, ready.last()).is_some();
    let current = if has_ended { after(ready) } else { ready };
    [current, after(current)].map(|window| Route { window, leader: cx.leader(window) })
}

/// Where a transfer sent now should go. Around a change of leader, when it may or may not be in time for the old
/// one, it goes to both: missing a window's end would cost it a round trip.
fn routes(cx: &Context, view: View, congested: &BTreeSet<Window>) -> (Route, Option<Route>) {
    let [current, next] = leaders(cx, view);
    if congested.contains(&current.window) {
        return (next, None);
    }
    let is_under_way = !view.consensus.is_given_up(view.votor().ready_window());
    let Some(ends_at) = end_of(cx, view, current.window).filter(|_| is_under_way) else {
        return (current, None);
    };
    let (arrival, doubt) = (cx.now + view.peers.one_way(cx, current.leader), cx.timing.jitter);
    if arrival + doubt < ends_at {
        (current, None)
    } else {
        (next, Some(current).filter(|_| arrival < ends_at + doubt && current.leader != next.leader))
    }
}

/// When the last block of `window`, which is being built, is due to close.
fn end_of(cx: &Context, view: View, window: Window) -> Option<Time> {
    let closed_at = |slot| view.blocks.live().closed_at(cx, view.peers, slot);
    let rest_after = |slot| cx.timing.slot * (window.last() - slot) as u32;
    window.slots().rev().find_map(|slot| Some(closed_at(slot)? + rest_after(slot))).or_else(|| {
        // Its first block closes a slot after the last one did, but not before its parent is ready.
        let ready = view.votor().ready_window();
        let parent =
            if window > ready { ready.last() } else { view.votor().ready_parents(ready).first()?.slot };
        let cadence = closed_at(parent).map(|at| at + cx.timing.slot);
        Some(cadence.max(view.consensus.waiting_since(window))? + rest_after(window.first()))
    })
}

#[cfg(test)]
mod tests;
