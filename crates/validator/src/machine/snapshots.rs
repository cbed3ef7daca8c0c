//! Carries what concerns snapshots between the components.

use tidewater_chain::ValidatorId;
use tidewater_snapshot::{Done, Message};

use super::admission::state_in;
use crate::replies::Question;
use crate::snapshots::Output;
use crate::{Command, Counter, Halt, Validator};

impl Validator {
    pub(super) fn on_snapshot_message(&mut self, from: ValidatorId, message: Message) {
        if let Message::Certificate(it) = &message
            && !self.snapshots.is_ours(&it.manifest)
            && !self.hear_word(from, state_in(&self.cx, it))
        {
            return;
        }
        let Self { cx, peers, snapshots, repair, .. } = self;
        match message {
            Message::Want(request) => {
                snapshots.on_wanted(cx, request.height);
                repair.want_snapshot(cx, snapshots, from, request)
            }
            Message::WantCertificate(height) => {
                if cx.now >= self.tip_since + cx.timing.stall {
                    snapshots.on_wanted_in_a_stall(cx, self.blocks.ledger().tip().height);
                }
                self.send_certificate(from, height);
            }
            _ if peers.is_banned(from) => {}
            Message::Attest(attestation) => {
                snapshots.on_attestation(from, *attestation);
                self.send_certificate(from, attestation.height);
            }
            Message::Certificate(certificate) => snapshots.on_certificate(from, certificate),
            Message::Fragment(it) => {
                snapshots.on_fragment(cx, from, it).unwrap_or_else(|_| peers.ban(cx, from))
            }
            Message::Busy(request) => snapshots.on_busy(from, request),
        }
    }

    fn send_certificate(&mut self, peer: ValidatorId, from_height: u64) {
        if self.snapshots.certificate_from(from_height).is_some() {
            self.replies.on_question(self.cx.now, peer, Question::SnapshotFrom(from_height));
        }
    }

    pub(super) fn on_snapshot_work(&mut self, done: Done) {
        let done = match done {
            Done::Certified(it)
                if !self.snapshots.is_ours(&it.manifest)
                    && !self.door.admits(&self.cx, state_in(&self.cx, &it)) =>
            {
                Done::Forged(Vec::new())
            }
            done => done,
        };
        match self.snapshots.on_done(&mut self.cx, done) {
            None => {}
            Some(Output::Forgers(forgers)) => {
                forgers.into_iter().for_each(|it| self.peers.ban(&mut self.cx, it))
            }
            Some(Output::Diverged(header)) => {
                self.halt(Halt::Diverged(header.id(&self.cx.chain.id())));
            }
        }
    }

    /// It changes nothing of what we have signed, or of when we may vote: the ledger has only caught up faster.
    pub(super) fn leap_if_due(&mut self) {
        // Blocks may have come as far meanwhile.
        let tip = self.ledger().tip().height;
        let Some(restored) = self.snapshots.poll_restored(&self.cx).filter(|it| it.tip().height > tip) else {
            return;
        };
        let block = restored.tip().id(&self.cx.chain.id());
        if self.blocks.executor.leap(&self.cx, *restored).is_err() {
            return self.halt(Halt::Diverged(block));
        }
        let ledger = self.blocks.ledger();
        (self.cx.tip_slot, self.tip_since) = (ledger.tip().slot, self.cx.now);
        self.cx.effects.push(Command::Leap(Box::new(ledger.snapshot())));
        self.cx.effects.count(Counter::SnapshotsJoined, 1);
        self.forwarder.on_leap(&mut self.cx, ledger);
        self.committer.on_leap();
        self.on_new_tip();
    }
}
