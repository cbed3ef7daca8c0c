//! Leads all that could move the ledger through the [door](crate::door).

use tidewater_chain::{BlockId, EndProof, EpochNumber, Finality, SnapshotCertificate, ValidatorId, epoch_of};

use crate::context::Context;
use crate::door::{Statement, Subject};
use crate::{Message, Validator};

/// What speaks for a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Warrant {
    /// Only its certificates.
    Signatures,
    /// It is final in our own log, or our archivist has tied it.
    Tied,
}

pub(super) fn end_of(cx: &Context, proof: &EndProof) -> Statement {
    Statement {
        subject: Subject::End,
        slot: proof.boundary.slot,
        hash: proof.boundary.id(&cx.chain.id()).hash,
    }
}

pub(super) fn state_in(
    cx: &Context,
    SnapshotCertificate { manifest, .. }: &SnapshotCertificate,
) -> Statement {
    Statement {
        subject: Subject::Snapshot,
        slot: manifest.header.slot,
        hash: manifest.digest(&cx.chain.id()),
    }
}

impl Validator {
    /// Takes verified certificates that our voting has not made.
    pub(super) fn on_old_finality(&mut self, finality: Finality, warrant: Warrant) {
        let Some(block) = finality.block() else { return };
        if epoch_of(block.slot) == u64::from(self.active_epoch())
            && (warrant == Warrant::Tied || !self.cx.is_retired(block.slot))
        {
            finality.certificates().into_iter().for_each(|it| self.look_for_lost_votes(it));
            self.epoch.consensus.on_proven(&finality);
        }
        self.prove(finality, warrant);
    }

    /// Takes verified certificates.
    pub(super) fn prove(&mut self, finality: Finality, warrant: Warrant) {
        let end_of = |slot| self.cx.chain.timeline().end_of(epoch_of(slot));
        if finality.block().is_some_and(|block| end_of(block.slot).is_some_and(|end| block.slot > end)) {
            return;
        }
        if let Some((block, finality)) = self.committer.upgrade(&mut self.cx, finality) {
            self.admit(block, finality, warrant);
        }
    }

    /// Nothing else makes a block final here.
    pub(super) fn admit(&mut self, block: BlockId, finality: Finality, warrant: Warrant) {
        if block.slot <= self.cx.tip_slot {
            return;
        }
        if warrant == Warrant::Signatures {
            self.door.on_news(&mut self.cx, self.tip_since);
            if !self.door.admits_block(&self.cx, &self.blocks, block) {
                return self.door.keep_waiting(block, finality);
            }
        }
        self.blocks.executor.prove(block, finality);
        self.cx.chain.on_begun(epoch_of(block.slot) as EpochNumber);
    }

    /// Says whether what `peer` has shown us is worth checking.
    pub(super) fn hear_word(&mut self, peer: ValidatorId, statement: Statement) -> bool {
        self.door.on_news(&mut self.cx, self.tip_since);
        self.door.on_word(&self.cx, peer, statement)
    }

    /// Takes back what has passed on signatures that have since ceased to count, and lets in what has since been tied. To be called
    /// before a block is announced, and before a leap.
    pub(super) fn review_admissions(&mut self) {
        if let Some(before) = self.door.poll_begun(&self.cx) {
            for (block, finality) in self.blocks.executor.forget_untied(&self.cx) {
                self.door.keep_waiting(block, finality);
            }
            self.snapshots.forget_untied(&self.cx, self.blocks.ledger().tip().height);
            // A trusted hash was set too soon.
            if before > self.cx.chain.begun().number {
                self.take_up_certificates();
            }
        }
        for (block, finality) in self.door.take_admitted(&self.cx, &self.blocks) {
            self.admit(block, finality, Warrant::Signatures);
        }
    }

    /// Asks present members for what only their word can tie. To be called on every tick.
    pub(super) fn ask_for_words(&mut self) {
        let lacks_end = self.cx.is_retired(self.first_slot());
        let lacks_state =
            self.cx.is_retired(self.cx.tip_slot) && self.door.is_open_question(Subject::Snapshot);
        if !lacks_end && !lacks_state {
            return;
        }
        let (active, above) = (self.active_epoch(), self.ledger().tip().height + 1);
        for peer in self.door.next_to_ask(&self.cx) {
            if lacks_end {
                self.boundary.ask(&mut self.cx, peer, active);
            } else {
                let question = tidewater_snapshot::Message::WantCertificate(above);
                self.cx.effects.send(peer, Message::Snapshot(question));
            }
        }
    }
}
