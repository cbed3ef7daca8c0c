//! Liars that fill their own slots with junk while others lead, and have honest relays carry it to all.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use rand::Rng;
use tidewater_chain::{Domain, Hash, Signature, SliceHeader, Slot, ValidatorId, Window};
use tidewater_rotor::{MAX_PIECE_BYTES, MAX_SLICES, Piece, Relays};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Event, Machine, Message, Phase, Time, Validator};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::plot::{Plot, send};

const STEP: Duration = Duration::from_millis(10);

/// It spends its slots from this far behind the chain to this far ahead, which is all that others take pieces of.
const WINDOWS_AROUND: u64 = SKIP_AHEAD_WINDOWS + 1;

/// [`Lie::Resign`]: how many signatures each header has, and how many slices go in a step and in a burst.
const SIGNATURES: usize = 16;
const SLICES_PER_STEP: usize = 3;
const SLICES_PER_BURST: usize = 240;

/// [`Lie::Amplify`]: 700,000 pieces a second, in runs that a relay sends on together.
const RUNS_PER_STEP: usize = 440;
const RUN: usize = 16;

pub(super) struct Ahead {
    validator: Validator,
    plot: Plot,
    relays: Relays,
    slice_key: ExpandedSecretKey,
    next_step: Time,
    /// How many slices of each slot have gone.
    spent: BTreeMap<Slot, u8>,
    slices_in_hand: usize,
    runs: VecDeque<(ValidatorId, Vec<Message>)>,
}

impl Ahead {
    pub(super) fn new(validator: Validator, plot: Plot, seed: u64) -> Self {
        let secret = tidewater_scenario::seed::secret(seed, "validator", plot.me.into());
        Self {
            relays: plot.relays(),
            slice_key: (&Hash::of(&[b"tidewater/key/slice", &secret]).0).into(),
            validator,
            plot,
            next_step: Time::ZERO,
            spent: BTreeMap::new(),
            slices_in_hand: 0,
            runs: VecDeque::new(),
        }
    }

    fn leads(&self, slot: Slot) -> bool {
        self.plot.chain().leader(slot) == self.plot.me
    }

    /// Uses up `count` slices of the first slot of ours that has any left, and returns it with the first of them.
    fn spend(&mut self, window: Window, count: u8) -> Option<(Slot, u8)> {
        let first = Window(window.0.saturating_sub(WINDOWS_AROUND)).first();
        let mut slots =
            first.max(self.validator.ledger().tip().slot + 1)..=window.plus(WINDOWS_AROUND).last();
        let slot = slots.find(|slot| self.leads(*slot) && self.spent.get(slot) != Some(&MAX_SLICES))?;
        let spent = self.spent.entry(slot).or_default();
        Some((slot, std::mem::replace(spent, *spent + count)))
    }

    fn junk(&mut self, (slot, index): (Slot, u8), needed: u8, spare: u8, piece_bytes: u16) -> Vec<Piece> {
        let data: Bytes = (0..piece_bytes).map(|_| self.plot.rng.random::<u8>()).collect();
        let header = SliceHeader { slot, index, last: false, needed, spare, piece_bytes, root: Hash::ZERO };
        Piece::sign_all(header, &vec![data; header.pieces()], &*self.plot.signer)
    }

    /// A good signature under a fresh nonce. The simulator's stand-ins have none, so there it counts as forged.
    fn sign_again(&mut self, header: &SliceHeader) -> Signature {
        self.slice_key.hash_prefix = self.plot.rng.random();
        let message = Domain::Slice.message(&self.plot.chain().id(), header);
        Signature(
            raw_sign::<ed25519_dalek::Sha512>(&self.slice_key, &message, &(&self.slice_key).into())
                .to_bytes(),
        )
    }

    /// Tiny pieces, one too few to rebuild anything, under ever different signatures.
    fn resign(&mut self, window: Window, out: &mut Vec<Command>) {
        self.slices_in_hand = (self.slices_in_hand + SLICES_PER_STEP).min(SLICES_PER_BURST);
        for _ in 0..self.slices_in_hand.min(10) {
            let Some(place) = self.spend(window, 1) else { return };
            self.slices_in_hand -= 1;
            let mut pieces = self.junk(place, 128, 128, 2);
            pieces.truncate(127);
            let signatures: Vec<_> =
                (0..SIGNATURES).map(|_| self.sign_again(&pieces[0].slice.header)).collect();
            pieces.iter_mut().zip(signatures.iter().cycle()).for_each(|(it, way)| *it = it.signed_with(*way));
            let mut seating = self.relays.seat(|id| !self.plot.gang.contains(&id), &mut self.plot.rng);
            for (relay, run) in seating.deal(pieces.len(), &mut self.plot.rng) {
                send(&[relay], to_relay(&pieces[run]), out);
            }
        }
    }

    /// The same pieces for every relay, as many as each will forward.
    fn amplify(&mut self, window: Window, out: &mut Vec<Command>) {
        if self.runs.is_empty()
            && let Some((slot, _)) = self.spend(window, MAX_SLICES)
        {
            let pieces: Vec<_> =
                (0..32).flat_map(|index| self.junk((slot, index), 8, 24, MAX_PIECE_BYTES as u16)).collect();
            for (sent, run) in (0..).step_by(RUN).zip(pieces.chunks(RUN)) {
                let limit = self.plot.chain().block_limit(slot);
                let room =
                    self.plot.peers().map(|id| (id, self.relays.allowance(id, limit).saturating_sub(sent)));
                let willing = room.filter(|&(_, room)| room > 0);
                self.runs.extend(willing.map(|(relay, room)| (relay, to_relay(&run[..room.min(RUN)]))));
            }
        }
        for (relay, messages) in self.runs.drain(..RUNS_PER_STEP.min(self.runs.len())) {
            send(&[relay], messages, out);
        }
    }

    /// Its own blocks would only show that it equivocates.
    fn is_own_piece(&self, message: &Message) -> bool {
        matches!(message, Message::Relay { piece, .. } | Message::Piece(piece) | Message::RepairedPiece(piece)
            if self.leads(piece.slice.header.slot))
    }
}

fn to_relay(run: &[Piece]) -> Vec<Message> {
    let pieces = (1..).zip(run.iter().cloned().map(Box::new));
    pieces.map(|(count, piece)| Message::Relay { piece, ends_run: count == run.len() }).collect()
}

impl Machine for Ahead {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        if self.plot.follow(&self.validator) {
            self.relays = self.plot.relays();
        }
        let mut commands = Vec::new();
        self.validator.handle(now, event, &mut commands);
        for command in commands {
            match command {
                Command::Send { to, mut messages, .. } => {
                    messages.retain(|message| !self.is_own_piece(message));
                    send(to.as_slice(), messages, out);
                }
                other => out.push(other),
            }
        }
        if now >= self.next_step {
            self.next_step = now + STEP;
            let status = self.validator.status(now);
            match self.plot.lie {
                _ if status.phase != Phase::Voting => {}
                Lie::Resign => self.resign(status.window, out),
                _ => self.amplify(status.window, out),
            }
        }
    }

    fn deadline(&self) -> Time {
        self.validator.deadline().min(self.next_step)
    }

    fn validator(&self) -> &Validator {
        &self.validator
    }
}
