//! Who has answered our hello, and whom to ask next.

use std::time::Duration;

use tidewater_chain::{Committee, Slot, Stake, ValidatorId};

use super::Calls;
use crate::Time;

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

#[derive(Debug, Clone, Copy, Default)]
struct Peer {
    state: PeerState,
    unproven: Option<Claims>,
}

#[derive(Debug)]
pub(super) struct Roll {
    me: ValidatorId,
    peers: Vec<Peer>,
    calls: Calls,
    /// The highest claims among the answers that have counted, and our log.
    pub(super) finalized: Slot,
    pub(super) certified: Slot,
}

impl Roll {
    pub(super) fn new(me: ValidatorId, size: usize, logged: (Slot, Slot)) -> Self {
        let (peers, (finalized, certified)) = (vec![Peer::default(); size], logged);
        Self { me, peers, calls: Calls::new(me, size), finalized, certified }
    }

    /// The next few peers that are `wanted`, and have not been asked within the `interval`.
    pub(super) fn call(
        &mut self,
        now: Time,
        interval: Duration,
        wanted: impl Fn(ValidatorId, PeerState) -> bool,
    ) -> Vec<ValidatorId> {
        self.calls.next(now, interval, |id| wanted(id, self.peers[usize::from(id)].state))
    }

    /// Whether to ask `peer` out of turn, for it has just started and may have missed our hello.
    pub(super) fn greet(&mut self, now: Time, id: ValidatorId) -> bool {
        let peer = &self.peers[usize::from(id)];
        let is_unheard = peer.state == PeerState::Unheard && peer.unproven.is_none();
        if is_unheard {
            self.calls.on_asked(now, id);
        }
        is_unheard
    }

    pub(super) fn on_answer(&mut self, peer: ValidatorId, claims: Claims) {
        // Keeping the earlier claim lets its proof catch up, however fast the chain moves.
        let kept = &mut self.peers[usize::from(peer)].unproven;
        *kept = Some(kept.map_or(claims, |kept| kept.min(claims)));
    }

    /// Counts the answers whose claims our own verified certificates have reached, so that a liar who claims too much
    /// is merely not counted.
    pub(super) fn tally(&mut self, (finalized, certified): (Slot, Slot)) {
        for peer in &mut self.peers {
            if let Some(claims) =
                peer.unproven.take_if(|it| it.finalized <= finalized && it.certified <= certified)
            {
                peer.state =
                    peer.state.max(if claims.voting { PeerState::Voting } else { PeerState::Starting });
                self.finalized = self.finalized.max(claims.finalized);
                self.certified = self.certified.max(claims.certified);
            }
        }
    }

    /// The stake of the others that have answered in this state or a better one.
    pub(super) fn stake(&self, committee: &Committee, least: PeerState) -> Stake {
        (0..)
            .zip(&self.peers)
            .filter(|(_, peer)| peer.state >= least)
            .map(|(id, _)| committee.stake(id))
            .sum()
    }

    pub(super) fn state(&self, peer: ValidatorId) -> PeerState {
        self.peers[usize::from(peer)].state
    }

    pub(super) fn unheard(&self) -> Vec<ValidatorId> {
        let unheard = (0..).zip(&self.peers).filter(|(_, peer)| peer.state == PeerState::Unheard);
        unheard.map(|(id, _)| id).filter(|&id| id != self.me).collect()
    }
}
