//! Liars that are aimed at the rules of `docs/design/flow.md`. Most work by timing alone.

mod ambush;
mod choke;
mod clog;
mod discord;
mod drain;
mod empty_forwards;
mod false_end;
mod last_moment;
mod loiter;
mod mirage;
mod mislead;
mod perjure;
mod pester;
mod relapse;
mod rummage;
mod shirk;
mod slander;
mod tail;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::{Slot, ValidatorId, Window};
use tidewater_rotor::{Piece, Relays};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Event, Job, Machine, Message, Time, Validator};

use super::plot::{Plot, send};
use super::split::Geography;

/// How often the validator inside is asked which window the chain is in.
const STEP: Duration = Duration::from_millis(10);

/// What one of these liars does, where it differs from the validator inside.
trait Tactic: Send {
    /// The chain has come to `window`.
    fn on_window(&mut self, _: &mut Scene, _window: Window) {}

    /// Sees a message that has come, and may change what the validator inside sees of it.
    fn on_receive(&mut self, _: &mut Scene, _from: ValidatorId, _: &mut Message) {}

    /// Another [`STEP`] has passed, in `window`.
    fn on_step(&mut self, _: &mut Scene, _window: Window) {}

    /// Sees a slice that is about to be coded, and may change it.
    fn on_slice(&mut self, _: &mut Scene, _encode: &mut Job) {}

    /// Returns what is to leave now in place of `message`.
    fn on_send(&mut self, scene: &mut Scene, to: &[ValidatorId], message: Message) -> Option<Message>;
}

/// What a tactic has to work with.
struct Scene {
    now: Time,
    validator: Validator,
    plot: Plot,
    relays: Relays,
    geography: Geography,
    timetable: BTreeMap<Time, Vec<Command>>,
}

impl Scene {
    /// What is left of `message` for a liar that keeps silent about the slots that it leads.
    fn without_own_slots(&self, message: Message) -> Option<Message> {
        match message {
            Message::Votes(mut votes) => {
                votes.retain(|it| !self.leads(it.vote.slot()));
                Some(Message::Votes(votes))
            }
            _ => slot_of(&message).is_none_or(|slot| !self.leads(slot)).then_some(message),
        }
    }

    /// A tactic strikes when the validator inside seals a block, and sends its word to all. The answers and sums that follow
    /// are for that block, and not for the one that the tactic has put in its place.
    fn gives_away(&self, to: &[ValidatorId], message: &Message) -> bool {
        match message {
            Message::Witnessed(seal, _) => self.leads(seal.header.slot) && to.len() == 1,
            Message::Words(seal, _) => self.leads(seal.header.slot),
            _ => false,
        }
    }

    fn leads(&self, slot: Slot) -> bool {
        self.plot.chain().leader(slot) == self.plot.me
    }

    fn send(&mut self, after: Duration, to: &[ValidatorId], messages: Vec<Message>) {
        send(to, messages, self.timetable.entry(self.now + after).or_default());
    }

    /// Nobody forwards these.
    fn send_pieces(&mut self, after: Duration, to: &[ValidatorId], pieces: &[Piece]) {
        self.send(after, to, pieces.iter().cloned().map(Box::new).map(Message::Piece).collect());
    }

    /// The honest validators that are running.
    fn victims(&self) -> Vec<ValidatorId> {
        let silent = self.validator.status(self.now).silent;
        self.plot.peers().filter(|&peer| !self.plot.is_liar(peer) && !silent.contains(&peer)).collect()
    }
}

/// The piece that `message` carries.
fn piece_of(message: &Message) -> Option<&Piece> {
    match message {
        Message::Relay { piece, .. } | Message::Piece(piece) | Message::RepairedPiece(piece) => Some(piece),
        _ => None,
    }
}

/// The slot of the piece or the seal that `message` carries.
fn slot_of(message: &Message) -> Option<Slot> {
    message.seal().map(|seal| seal.header.slot).or_else(|| Some(piece_of(message)?.slice.header.slot))
}

pub(super) struct Aimed {
    scene: Scene,
    tactic: Box<dyn Tactic>,
    window: Option<Window>,
    next_step: Time,
}

impl Aimed {
    pub(super) fn new(validator: Validator, plot: Plot) -> Self {
        let tactic: Box<dyn Tactic> = match plot.lie {
            Lie::LastMoment | Lie::LastMomentNumbers => Box::new(last_moment::LastMoment::default()),
            Lie::FalseEnd | Lie::Waylay => Box::new(false_end::FalseEnd::default()),
            Lie::FutureNumbers => Box::new(false_end::FutureNumbers::default()),
            Lie::Discord => Box::new(discord::Discord::default()),
            Lie::Mirage => Box::new(mirage::Mirage::default()),
            Lie::Rush | Lie::RushMany => Box::new(mirage::Rush::default()),
            Lie::Ambush => Box::new(ambush::Ambush::default()),
            Lie::EmptyForwards => Box::new(empty_forwards::EmptyForwards),
            Lie::Clog => Box::new(clog::Clog),
            Lie::Smother => Box::new(clog::Smother),
            Lie::Mislead => Box::new(mislead::Mislead),
            Lie::Pester => Box::new(pester::Pester::default()),
            Lie::Choke => Box::new(choke::Choke),
            Lie::Drain => Box::new(drain::Drain::default()),
            Lie::Rummage => Box::new(rummage::Rummage),
            Lie::Perjure => Box::new(perjure::Perjure),
            Lie::Slander => Box::new(slander::Slander),
            Lie::Shirk => Box::new(shirk::Shirk::default()),
            Lie::Relapse => Box::new(relapse::Relapse::default()),
            _ => Box::new(loiter::Loiter::default()),
        };
        let relays = plot.relays();
        let (geography, timetable) = Default::default();
        let scene = Scene { now: Time::ZERO, validator, plot, relays, geography, timetable };
        Self { scene, tactic, window: None, next_step: Time::ZERO }
    }
}

impl Machine for Aimed {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        if self.scene.plot.follow(&self.scene.validator) {
            self.scene.relays = self.scene.plot.relays();
        }
        let mut event = crate::blind_to_congestion(event);
        let Self { scene, tactic, .. } = self;
        scene.now = now;
        if let Event::Message { from, message: Message::Pong { stamp, .. } } = event {
            scene.geography.on_pong(now, from, stamp);
        }
        if let Event::Message { from, message } = &mut event {
            tactic.on_receive(scene, *from, message);
        }
        let mut commands = Vec::new();
        scene.validator.handle(now, event, &mut commands);
        for command in commands {
            match command {
                Command::Send { to, mut messages, .. } => {
                    let to = to.as_slice();
                    messages.retain(|it| !scene.gives_away(to, it));
                    if let [Message::Ping(stamp)] = messages[..] {
                        scene.geography.on_ping(now, to, stamp);
                    }
                    send(
                        to,
                        messages.into_iter().filter_map(|it| tactic.on_send(scene, to, it)).collect(),
                        out,
                    );
                }
                Command::Run(mut job @ Job::Encode { .. }) => {
                    tactic.on_slice(scene, &mut job);
                    out.push(Command::Run(job));
                }
                other => out.push(other),
            }
        }
        if now >= self.next_step {
            self.next_step = now + STEP;
            let window = scene.validator.status(now).window;
            if self.window.replace(window) != Some(window) {
                tactic.on_window(scene, window);
            }
            tactic.on_step(scene, window);
        }
        out.extend(scene.timetable.extract_if(..=now, |_, _| true).flat_map(|(_, commands)| commands));
    }

    fn deadline(&self) -> Time {
        let due = self.scene.timetable.keys().next().copied().unwrap_or(Time::MAX);
        self.scene.validator.deadline().min(self.next_step).min(due)
    }

    fn validator(&self) -> &Validator {
        &self.scene.validator
    }
}
