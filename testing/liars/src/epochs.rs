//! Lies about epochs: false announcements as leader, and false statuses, offers, ends and documents as peer.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_chain::{BlockKind, EndProof, Hash, Header, Slot, ValidatorId};
use tidewater_rotor::Basis;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Document, EpochMessage, Message, Time};

use super::plot::{Fate, Plot, send};
use super::slices::Slice;

const RUMOUR_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Herald {
    /// The changes that blocks have announced, final or not.
    announced: Vec<Hash>,
    /// The last final block, passed off as a boundary block.
    false_end: Option<EndProof>,
    true_ends: Vec<EndProof>,
    next_rumour: Time,
}

/// Half the liars forge nothing that would have them banned, and so can go on for longer.
fn forges(plot: &Plot) -> bool {
    plot.draw("forges epochs", 2) == 0
}

impl Herald {
    pub(super) fn see(&mut self, header: &Header) {
        if let BlockKind::Reconfiguration(hash) = header.kind()
            && !self.announced.contains(&hash)
        {
            self.announced.push(hash);
        }
    }

    pub(super) fn watch(&mut self, command: &Command) {
        if let Command::Final { block, proof } = command {
            let (boundary, finality) = (*block.header(), proof.finality().clone());
            self.false_end = Some(EndProof { boundary, suffix: None, finality });
        }
    }

    /// Has a block's last slice announce junk, or a change that was made for another block.
    pub(super) fn announce(&self, plot: &mut Plot, slice: &mut Slice) {
        let replayed = self.announced.iter().copied().choose(&mut plot.rng).filter(|_| plot.rng.random());
        if let Some(parent) = slice.basis.parent() {
            slice.basis = Basis::Announcing(parent, replayed.unwrap_or(Hash(plot.rng.random())));
            slice.transfers.clear();
        }
    }

    /// Answers every request with the start of a document that never ends.
    pub(super) fn hear(
        &mut self,
        plot: &mut Plot,
        from: ValidatorId,
        message: &EpochMessage,
        out: &mut Vec<Command>,
    ) {
        match *message {
            EpochMessage::End(ref end) if self.true_ends.iter().all(|it| it.epoch() != end.epoch()) => {
                self.true_ends.push((**end).clone())
            }
            EpochMessage::Want { document, from: index } if plot.lie == Lie::FalseEpoch => {
                let parts = if forges(plot) && plot.rng.random() { 1 } else { index + 2 };
                send(
                    &[from],
                    vec![Message::Epoch(EpochMessage::Part { document, index, parts, bytes: vec![0] })],
                    out,
                );
            }
            // It tells each peer that it wants the same, or else junk.
            EpochMessage::Intents { epoch, ref intents, .. }
                if plot.lie == Lie::FalseEpoch && plot.rng.random_ratio(2, 3) =>
            {
                let intents = if plot.rng.random() { intents.clone() } else { vec![Hash(plot.rng.random())] };
                let word = EpochMessage::Intents { epoch, intents, has_history: true };
                send(&[from], vec![Message::Epoch(word)], out);
            }
            // It passes another's approval off as its own.
            EpochMessage::Approval { .. }
                if plot.lie == Lie::FalseEpoch && forges(plot) && plot.rng.random_ratio(1, 4) =>
            {
                send(&Vec::from_iter(plot.peers()), vec![Message::Epoch(message.clone())], out);
            }
            _ => {}
        }
    }

    pub(super) fn spread_rumours(&mut self, now: Time, plot: &mut Plot, out: &mut Vec<Command>) {
        if plot.lie != Lie::FalseEpoch || now < self.next_rumour {
            return;
        }
        self.next_rumour = now + RUMOUR_INTERVAL;
        let (hash, known) =
            (Hash(plot.rng.random()), plot.chain().latest_epoch().number + plot.rng.random_range(0..3));
        let end = match self.false_end.clone().filter(|_| forges(plot) && plot.rng.random_ratio(1, 8)) {
            None => self.true_ends.iter().choose(&mut plot.rng).cloned(),
            forged => forged,
        };
        let rumours = [
            EpochMessage::Status { known, hash, active: plot.rng.random_range(0..=known) },
            EpochMessage::Offer(hash),
            EpochMessage::Want { document: Document::Proof(known), from: 0 },
        ];
        let rumours = rumours.into_iter().chain(end.map(Box::new).map(EpochMessage::End));
        send(&Vec::from_iter(plot.peers()), rumours.map(Message::Epoch).collect(), out);
    }
}

/// What is true goes to some only.
pub(super) fn on_send(plot: &Plot, slot: Slot, message: Message) -> Fate {
    if plot.lie == Lie::FalseEpoch { Fate::Favour(slot, message) } else { Fate::Send(message) }
}
