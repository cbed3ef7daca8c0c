//! Validators that lie. Each wraps an honest [`Validator`] and rewrites what it sends, so the same liars serve the
//! simulator and real processes, and the shipped validator holds no lying code.
//!
//! Accomplices share no memory. What they must agree on they work out from the chain, or have from their leader as an order.

mod ahead;
mod aimed;
mod archivist;
mod epochs;
mod leader;
mod mangle;
mod peer;
mod plot;
mod post;
mod slices;
mod snapshots;
mod split;
mod transfers;
mod version;
mod voter;
mod witness;

use std::sync::Arc;

use tidewater_chain::{Signer, Slot, ValidatorId, Verifier};
use tidewater_scenario::lie::{Lie, Role};
use tidewater_validator::{Command, Event, Machine, Message, Time, Validator};

pub use archivist::{LyingArchivist, about_gifts};
use leader::Leader;
use peer::Peer;
use plot::{Fate, Plot, send};
use snapshots::Forger;
use voter::Voter;
use witness::Witness;

/// Makes `validator` tell `lie`. `chain` is the [`tidewater_chain::Chain`], or the simulator's stand-in for its
/// signature checks. `accomplices` are the other liars, with or without this one.
pub fn corrupt(
    lie: Lie,
    mut validator: Validator,
    signer: Arc<dyn Signer>,
    chain: Arc<dyn Verifier>,
    accomplices: &[ValidatorId],
    seed: u64,
) -> Box<dyn Machine> {
    validator.share_key();
    validator.keep_signatures_whole();
    validator.unguard_reserve();
    let plot = Plot::new(lie, validator.id(), signer, chain, accomplices, seed);
    if matches!(lie, Lie::Resign | Lie::Amplify) {
        return Box::new(ahead::Ahead::new(validator, plot, seed));
    } else if lie == Lie::Mangle {
        return Box::new(mangle::Mangler::new(validator, plot));
    } else if lie >= Lie::LastMoment {
        return Box::new(aimed::Aimed::new(validator, plot));
    }
    let (leader, voter, peer) = (Leader::new(&plot), Voter::default(), Peer::default());
    Box::new(Liar {
        validator,
        plot,
        leader,
        voter,
        witness: Witness::default(),
        peer,
        forger: Forger::default(),
        commands: Vec::new(),
    })
}

struct Liar {
    validator: Validator,
    plot: Plot,
    leader: Leader,
    voter: Voter,
    witness: Witness,
    peer: Peer,
    forger: Forger,
    /// What the validator inside wants done.
    commands: Vec<Command>,
}

/// The pieces that a liar withholds would look like congestion to its own validator, which would then hold back.
fn blind_to_congestion(event: Event) -> Event {
    if matches!(event, Event::Links { .. }) { Event::Tick } else { event }
}

impl Machine for Liar {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        let event = self.overhear(now, blind_to_congestion(event), out);
        let mut commands = std::mem::take(&mut self.commands);
        self.validator.handle(now, event, &mut commands);
        if self.plot.follow(&self.validator) {
            self.leader.relays = self.plot.relays();
        }
        for command in commands.drain(..) {
            match command {
                Command::Send { to, messages, .. } => self.rewrite(now, to.as_slice(), messages, out),
                other => {
                    self.watch(now, &other);
                    out.push(other);
                }
            }
        }
        self.commands = commands;
        self.release(now, out);
        self.leader.herald.spread_rumours(now, &mut self.plot, out);
        self.peer.flood(now, &mut self.plot, self.validator.ledger().tip(), out);
    }

    fn deadline(&self) -> Time {
        self.leader.deadline().min(self.validator.deadline())
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}

impl Liar {
    /// Stands in for the slot where a message names none.
    fn present_slot(&self) -> Slot {
        self.validator.ledger().tip().slot + 1
    }

    /// Acts on an event, and returns what the validator inside is to see of it.
    fn overhear(&mut self, now: Time, mut event: Event, out: &mut Vec<Command>) -> Event {
        if let Event::Message { from, message } = &event
            && self.plot.is_liar(*from)
            && self.witness.obey(&self.plot, message, out)
        {
            return Event::Tick;
        }
        match &mut event {
            Event::Message { from, message: Message::Pong { stamp, .. } } => {
                self.leader.geography.on_pong(now, *from, *stamp);
            }
            // It would take our lies for votes that its log has lost, and stop voting.
            Event::Message { message: Message::Welcome(welcome), .. } => welcome.forgotten = None,
            // It costs nothing, so every liar does it.
            Event::Clock(reading) => *reading = self.plot.false_clock(self.present_slot(), *reading),
            Event::Message { from, message: Message::Epoch(it) } => {
                self.leader.herald.hear(&mut self.plot, *from, it, out)
            }
            Event::Message { from, message: Message::Witnessed(seal, _) } if !self.plot.is_liar(*from) => {
                self.leader.herald.see(&seal.header)
            }
            Event::Submit { batch, .. } => self.leader.hoard.see(batch.transfers()),
            Event::Message { from, message: Message::Votes(votes) } => {
                self.voter.echo(&self.plot, *from, votes, out);
                self.peer.remember(*from, votes);
            }
            // It would take our version for an equivocation of its own, and give up the block that the storm needs.
            Event::Message { message: Message::Piece(piece), .. }
                if self.plot.lie == Lie::RepairStorm && self.leader.has_taken_over(&piece.slice.header) =>
            {
                return Event::Tick;
            }
            Event::Message { from, message: Message::Relay { piece, .. } } => {
                self.peer.relay_for_storm(&self.plot, *from, piece, out);
            }
            Event::Message { from, message: Message::Forward { number, transfers } } => {
                self.leader.hoard.see(transfers);
                if self.plot.lie_as(Role::Leader, self.present_slot()) == Some(Lie::Censor) {
                    send(
                        &[*from],
                        vec![Message::Taken { numbers: vec![*number..=*number], queue_ms: 0 }],
                        out,
                    );
                    return Event::Tick;
                }
            }
            _ => {}
        }
        event
    }

    /// Sends what the leader has made ready, and obeys the orders among it like any accomplice.
    fn release(&mut self, now: Time, out: &mut Vec<Command>) {
        for command in self.leader.release(now) {
            match command {
                Command::Send { to, messages, .. } if to.as_slice().contains(&self.plot.me) => {
                    send(&self.plot.accomplices(), messages.clone(), out);
                    for message in &messages {
                        self.witness.obey(&self.plot, message, out);
                    }
                }
                other => out.push(other),
            }
        }
    }

    fn watch(&mut self, now: Time, command: &Command) {
        self.leader.herald.watch(command);
        match command {
            Command::Run(job) => {
                if let Some(slice) = slices::Slice::of(job, self.validator.ledger()) {
                    self.leader.on_slice(now, &mut self.plot, &self.validator, slice);
                }
            }
            Command::Final { block, .. } => self.leader.on_final(block),
            _ => {}
        }
    }

    fn rewrite(&mut self, now: Time, to: &[ValidatorId], messages: Vec<Message>, out: &mut Vec<Command>) {
        let (mut to_all, mut to_some, mut favoured_in) = (Vec::new(), Vec::new(), 0);
        for message in messages {
            match self.judge(now, to, message, out) {
                Fate::Send(message) => to_all.push(message),
                Fate::Favour(slot, message) => {
                    favoured_in = slot;
                    to_some.push(message);
                }
                Fate::Drop => {}
            }
        }
        send(to, to_all, out);
        if !to_some.is_empty() {
            let some: Vec<_> =
                to.iter().copied().filter(|&peer| self.plot.favours(peer, favoured_in)).collect();
            send(&some, to_some, out);
        }
    }

    fn judge(&mut self, now: Time, to: &[ValidatorId], message: Message, out: &mut Vec<Command>) -> Fate {
        let slot = self.present_slot();
        match message {
            Message::Relay { ref piece, .. }
            | Message::Piece(ref piece)
            | Message::RepairedPiece(ref piece)
                if self.leader.has_taken_over(&piece.slice.header) =>
            {
                Fate::Drop
            }
            Message::Witnessed(seal, _) if self.leader.has_struck(seal.header.slot) => {
                self.leader.on_sealed(now, &mut self.plot, &self.validator, &seal);
                Fate::Drop
            }
            Message::Witnessed(seal, _) | Message::Words(seal, _) | Message::Seal(seal)
                if self.leader.has_struck(seal.header.slot) || self.witness.has_orders(seal.header.slot) =>
            {
                Fate::Drop
            }
            Message::Witnessed(seal, signature)
                if self.plot.chain().leader(seal.header.slot) != self.plot.me =>
            {
                witness::on_word(&self.plot, seal, signature)
            }
            Message::Words(seal, sum) => witness::on_sum(&self.plot, seal, sum),
            Message::Ping(stamp) => {
                self.leader.geography.on_ping(now, to, stamp);
                Fate::Send(message)
            }
            // It costs nothing, so every liar says it to everyone.
            Message::Pong { stamp, voting, .. } => Fate::Send(Message::Pong { stamp, banned: true, voting }),
            Message::Votes(votes) => self.voter.on_votes(&mut self.plot, to, votes, out),
            Message::Certificate(certificate) => voter::on_certificate(&self.plot, certificate),
            Message::Suspect(slot, _) | Message::Suspected(slot, _) => {
                match self.plot.lie_as(Role::Voter, slot) {
                    Some(Lie::WithholdVotes) => Fate::Drop,
                    Some(Lie::SelectiveVotes) => Fate::Favour(slot, message),
                    _ => Fate::Send(message),
                }
            }
            Message::Piece(piece) => peer::on_relayed(&mut self.plot, piece),
            Message::Welcome(welcome) => self.peer.on_welcome(&mut self.plot, slot, to, welcome),
            Message::RepairedPiece(_) | Message::Block(_) | Message::Finality(_) => {
                peer::on_served(&mut self.plot, slot, message)
            }
            Message::Snapshot(message) => self.forger.on_send(&mut self.plot, slot, message),
            Message::Epoch(_) => epochs::on_send(&self.plot, slot, message),
            other => Fate::Send(other),
        }
    }
}
