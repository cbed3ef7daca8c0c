//! Who has answered our hello, and whom to ask next.

use std::collections::BTreeMap;

use tidewater_chain::{Committee, Slot, Stake, ValidatorId};

use crate::Time;
use crate::context::Context;
use crate::poll::Poll;

/// What an answer claimed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Claims {
    pub(super) finalized: Slot,
    pub(super) certified: Slot,
    pub(super) voting: bool,
}

/// What a peer was doing when it gave the best of its answers that have counted.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PeerState {
    #[default]
    Unheard,
    Starting,
    Voting,
}

#[derive(Debug)]
pub(super) struct Roll {
    counted: Poll<PeerState>,
    unproven: BTreeMap<ValidatorId, Claims>,
    /// The highest claims among the answers that have counted, and our log.
    pub(super) finalized: Slot,
    pub(super) certified: Slot,
}

impl Roll {
    pub(super) fn new(cx: &Context, committee: &Committee, (finalized, certified): (Slot, Slot)) -> Self {
        Self { counted: Poll::new(cx, committee), unproven: BTreeMap::new(), finalized, certified }
    }

    /// The next few peers that are `wanted`, and have not been asked lately.
    pub(super) fn call(
        &mut self,
        cx: &Context,
        wanted: impl Fn(ValidatorId, PeerState) -> bool,
    ) -> Vec<ValidatorId> {
        let interval = cx.spaced(cx.timing.hello_interval);
        self.counted.call(cx, interval, |id, state| wanted(id, state.copied().unwrap_or_default()))
    }

    /// Whether to ask `peer` out of turn, for it has just started and may have missed our hello.
    pub(super) fn greet(&mut self, now: Time, id: ValidatorId) -> bool {
        let is_unheard = self.state(id) == PeerState::Unheard && !self.unproven.contains_key(&id);
        if is_unheard {
            self.counted.on_asked(now, id);
        }
        is_unheard
    }

    pub(super) fn on_answer(&mut self, peer: ValidatorId, claims: Claims) {
        // Keeping the earlier claim lets its proof catch up, however fast the chain moves.
        self.unproven.entry(peer).and_modify(|kept| *kept = claims.min(*kept)).or_insert(claims);
    }

    /// Counts the answers whose claims our own verified certificates have reached, so that a liar who claims too much
    /// is merely not counted.
    pub(super) fn tally(&mut self, (finalized, certified): (Slot, Slot)) {
        let is_proven = |_: &_, it: &mut Claims| it.finalized <= finalized && it.certified <= certified;
        for (peer, claims) in self.unproven.extract_if(.., is_proven) {
            let best = self.counted.answer_mut(peer).get_or_insert_default();
            *best = if claims.voting { PeerState::Voting } else { PeerState::Starting.max(*best) };
            self.finalized = self.finalized.max(claims.finalized);
            self.certified = self.certified.max(claims.certified);
        }
    }

    /// The stake of the others that have answered in this state or a better one.
    pub(super) fn stake(&self, committee: &Committee, least: PeerState) -> Stake {
        self.counted.stake(committee, |&state| state >= least)
    }

    pub(super) fn state(&self, peer: ValidatorId) -> PeerState {
        self.counted.answer(peer).copied().unwrap_or_default()
    }
}
