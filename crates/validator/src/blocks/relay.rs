//! Forwards to all the pieces that a leader has dealt us, a run at a time.

use std::sync::Arc;

use tidewater_rotor::Piece;

use crate::consensus::Consensus;
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::blocks::{MAX_RUN, RUN_WAIT};
use crate::{Counter, Message, Recipients, Time};

/// The pieces that we are about to send together, and since when.
#[derive(Debug, Default)]
pub(super) struct Run(Option<(Time, Vec<Piece>)>);

impl Run {
    pub(super) fn push(&mut self, now: Time, piece: Piece) {
        self.0.get_or_insert_with(|| (now, Vec::new())).1.push(piece);
    }

    /// The run, if it `has_ended` or is long enough.
    pub(super) fn take_whole(&mut self, has_ended: bool) -> Option<Vec<Piece>> {
        self.0.take_if(|(_, run)| has_ended || run.len() >= MAX_RUN).map(|(_, run)| run)
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.0.as_ref().map(|&(since, _)| since + RUN_WAIT)
    }

    pub(super) fn take_overdue(&mut self, now: Time) -> Option<Vec<Piece>> {
        self.take_whole(self.deadline().is_some_and(|due| now >= due))
    }
}

/// Sends pieces to all but their leader: to the next leader first, as it needs them most (white paper 2.2).
pub(crate) fn relay(cx: &mut Context, peers: &Peers, consensus: &Consensus, run: Vec<Piece>) {
    let Some(slot) = run.first().map(|piece| piece.slice.header.slot) else { return };
    let is_one_slot = run.iter().all(|piece| piece.slice.header.slot == slot);
    let leader = if is_one_slot { cx.chain.leader(slot) } else { cx.me };
    let next = cx.leader(consensus.next_live_window(cx, peers, consensus.votor().ready_window()));
    let first = Some(next).filter(|&next| next != cx.me && next != leader);
    let rest = peers.reachable(cx, peers.quorum_first()).filter(|&peer| peer != leader && peer != next);
    let to: Arc<[_]> = first.into_iter().chain(rest).collect();
    let messages: Vec<_> = run.into_iter().map(|piece| Message::Piece(Box::new(piece))).collect();
    cx.effects.count(Counter::RelayBytes, messages.iter().map(Message::size).sum::<usize>() * to.len());
    cx.effects.send_all(Recipients::Many(to), messages);
}
