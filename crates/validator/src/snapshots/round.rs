//! Sends our attestation to each peer in turn, until there is a certificate. A peer that has one answers with it.

use std::time::Duration;

use rand::Rng;
use tidewater_chain::Committee;
use tidewater_snapshot::Attestation;

use crate::context::Context;
use crate::peers::Peers;
use crate::policy::snapshots::{ATTESTATIONS_PER_TICK, LONGEST_PAUSE};
use crate::{Message, Recipients, Time};

pub(super) struct Round {
    attestation: Attestation,
    /// Where among the peers a round begins, so that not all send to the same ones at once, and how far it has come.
    first: usize,
    sent: usize,
    /// When the next may begin, and the pause after that, which doubles.
    resume_at: Time,
    pause: Duration,
}

impl Round {
    pub(super) fn new(cx: &mut Context, committee: &Committee, attestation: Attestation) -> Self {
        let first = cx.rng.random_range(0..committee.size());
        Self { attestation, first, sent: 0, resume_at: cx.now, pause: cx.timing.standstill }
    }

    /// To be called on every tick.
    pub(super) fn go_on(&mut self, cx: &mut Context, peers: &Peers) {
        if cx.now < self.resume_at {
            return;
        }
        let (all, until) = (peers.all(), peers.all().len().min(self.sent + ATTESTATIONS_PER_TICK));
        let next = (self.sent..until).map(|turn| all[(self.first + turn) % all.len()]);
        let message = tidewater_snapshot::Message::Attest(Box::new(self.attestation));
        cx.effects.send_all(Recipients::Many(next.collect()), vec![Message::Snapshot(message)]);
        self.sent = until;
        if until == all.len() {
            (self.sent, self.resume_at, self.pause) =
                (0, cx.now + self.pause, LONGEST_PAUSE.min(self.pause * 2));
        }
    }
}
