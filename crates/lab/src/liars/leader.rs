//! Lies told as leader. The liar takes some slices over from the validator inside, and sends its own versions.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{BlockId, SLOTS_PER_WINDOW, SliceHeader, Slot, ValidatorId, Window};
use tidewater_rotor::{Piece, Relays};
use tidewater_validator::{Command, Message, Time, Validator};

use super::lie::{Lie, Role};
use super::plot::{Plot, send};
use super::slices::Slice;
use super::transfers::Hoard;

/// Slices taken over are remembered for this many slots, in which the validator inside might serve them.
const REMEMBERED_SLOTS: u64 = 64;

/// How much later than the one before a dripped slice is. The slowest pace runs into the timeout.
const DRIP_STEPS_MS: [u64; 3] = [30, 120, 330];

pub(super) struct Leader {
    pub(super) hoard: Hoard,
    relays: Relays,
    taken_over: BTreeSet<(Slot, u8)>,
    /// Dripped slices, by when they are due.
    delayed: VecDeque<(Time, Command)>,
    /// The stale parent that a slot's slices name.
    stale: Option<(Slot, BlockId)>,
}

impl Leader {
    pub(super) fn new(plot: &Plot) -> Self {
        Self {
            hoard: Hoard::default(),
            relays: Relays::new(plot.committee(), plot.chain().genesis().parameters.relay_cap_percent),
            taken_over: BTreeSet::new(),
            delayed: VecDeque::new(),
            stale: None,
        }
    }

    pub(super) fn has_taken_over(&self, header: &SliceHeader) -> bool {
        self.taken_over.contains(&(header.slot, header.index))
    }

    pub(super) fn deadline(&self) -> Time {
        self.delayed.front().map_or(Time::MAX, |(due, _)| *due)
    }

    pub(super) fn release(&mut self, now: Time, out: &mut Vec<Command>) {
        let due = self.delayed.iter().take_while(|(due, _)| *due <= now).count();
        out.extend(self.delayed.drain(..due).map(|(_, command)| command));
    }

    /// Sees a slice that the validator inside is about to code, and may take it over.
    pub(super) fn on_slice(
        &mut self,
        now: Time,
        plot: &mut Plot,
        validator: &Validator,
        mut slice: Slice,
        out: &mut Vec<Command>,
    ) {
        let Some(lie) = plot.lie_as(Role::Leader, slice.slot).filter(|&lie| strikes(lie, plot, &slice))
        else {
            return;
        };
        self.taken_over.retain(|&(slot, _)| slot + REMEMBERED_SLOTS > slice.slot);
        self.taken_over.insert((slice.slot, slice.index));
        let silent = validator.status(now).silent;
        let mut post = Post { relays: &self.relays, silent: &silent, slot: slice.slot, out: Vec::new() };
        match lie {
            Lie::Equivocate | Lie::EquivocateLast => {
                post.two_ways(slice.pieces(plot), slice.other_contents(plot), plot);
            }
            Lie::EquivocateFlag | Lie::Example44 => {
                post.two_ways(slice.pieces(plot), slice.other_flag(plot), plot)
            }
            Lie::BadCoding => post.by_relays(slice.miscoded(plot), plot),
            Lie::WithholdBlocks if slice.last && plot.rng.random() => {
                let (some, _) = post.sides(plot);
                post.directly(&some, slice.pieces(plot), plot);
            }
            Lie::WithholdBlocks => {}
            Lie::Drip => post.by_relays(slice.pieces(plot), plot),
            Lie::StaleParent => {
                let known = self.stale.filter(|&(slot, _)| slot == slice.slot);
                let stale = known.unwrap_or_else(|| (slice.slot, stale_parent(plot, validator, &slice)));
                (self.stale, slice.parent) = (Some(stale), stale.1);
                post.by_relays(slice.pieces(plot), plot);
            }
            Lie::RepairStorm => post.by_accomplices(slice.pieces(plot), plot),
            _ => {
                let bad = self.hoard.bad(lie, plot, validator.ledger());
                post.by_relays(slice.with(&bad).pieces(plot), plot);
            }
        }
        if lie == Lie::Drip {
            let step = DRIP_STEPS_MS[plot.draw(Window::of(slice.slot), DRIP_STEPS_MS.len())];
            let due = now + Duration::from_millis(step * (u64::from(slice.index) + 1));
            self.delayed.extend(post.out.into_iter().map(|command| (due, command)));
        } else {
            out.append(&mut post.out);
        }
    }
}

/// Whether `lie` touches this slice. Most lies spare a window's first slots now and then, and pick one slice.
fn strikes(lie: Lie, plot: &Plot, slice: &Slice) -> bool {
    let window = Window::of(slice.slot);
    let spared = plot.draw(("slot", window), SLOTS_PER_WINDOW as usize + 2).saturating_sub(2);
    let first_slot = window.first() + spared as Slot;
    let index = plot.draw(("slice", slice.slot), 6) as u8;
    let chosen = slice.index == index || (slice.last && slice.index < index);
    match lie {
        Lie::Censor => false,
        Lie::Drip | Lie::RepairStorm => true,
        Lie::Example44 => slice.last,
        _ if slice.slot < first_slot => false,
        Lie::StaleParent => true,
        Lie::EquivocateLast => slice.last,
        Lie::EquivocateFlag if plot.lie == Lie::Fork => slice.last,
        Lie::WithholdBlocks => slice.index >= index || slice.last,
        _ => chosen,
    }
}

fn stale_parent(plot: &Plot, validator: &Validator, slice: &Slice) -> BlockId {
    let tip = validator.ledger().tip();
    Some(tip.id(&plot.chain().id())).filter(|&tip| tip != slice.parent).unwrap_or(tip.parent)
}

/// The ways in which a liar gets pieces to others.
struct Post<'a> {
    relays: &'a Relays,
    silent: &'a [ValidatorId],
    slot: Slot,
    out: Vec<Command>,
}

impl Post<'_> {
    /// Honest relays forward to all, so everyone learns of the two versions. Sent directly, each side sees only its own.
    fn two_ways(&mut self, first: Vec<Piece>, second: Vec<Vec<Piece>>, plot: &mut Plot) {
        if !matches!(plot.lie, Lie::Example44 | Lie::Fork) && plot.rng.random_ratio(1, 4) {
            return std::iter::once(first).chain(second).for_each(|pieces| self.by_relays(pieces, plot));
        }
        let (some, others) = self.sides(plot);
        self.directly(&some, first, plot);
        second.into_iter().for_each(|pieces| self.directly(&others, pieces, plot));
    }

    /// Splits the running peers in two. The accomplices are on the first side.
    fn sides(&self, plot: &mut Plot) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
        let heard = plot.peers().filter(|peer| !self.silent.contains(peer));
        let (liars, mut honest): (Vec<_>, Vec<_>) = heard.partition(|&peer| plot.is_liar(peer));
        honest.shuffle(&mut plot.rng);
        let even = matches!(plot.lie, Lie::Example44 | Lie::Fork);
        let weights: [u64; 2] = if even { [1, 1] } else { [0; 2].map(|_| plot.rng.random_range(1..=4)) };
        if even {
            honest.sort_by_key(|&peer| std::cmp::Reverse(plot.committee().stake(peer)));
        }
        let (mut sides, mut stakes) = ([liars, Vec::new()], [0, 0]);
        for peer in honest {
            let lighter = usize::from(stakes[1] * weights[1] < stakes[0] * weights[0]);
            stakes[lighter] += plot.committee().stake(peer);
            sides[lighter].push(peer);
        }
        sides.into()
    }

    fn directly(&mut self, to: &[ValidatorId], pieces: Vec<Piece>, plot: &mut Plot) {
        let pieces = just_enough(pieces, plot).into_iter().map(|piece| Message::Piece(Box::new(piece)));
        send(to, pieces.collect(), &mut self.out);
    }

    fn by_relays(&mut self, pieces: Vec<Piece>, plot: &mut Plot) {
        let (me, peers) = (plot.me, plot.peers().collect::<Vec<_>>());
        let mut seating = self.relays.seat(|id| id == me || !self.silent.contains(&id), &mut plot.rng);
        for (relay, run) in seating.deal(pieces.len(), &mut plot.rng) {
            self.hand(relay, &pieces[run], me, &peers);
        }
    }

    fn by_accomplices(&mut self, pieces: Vec<Piece>, plot: &mut Plot) {
        let (pieces, spared) = (just_enough(pieces, plot), plot.spared_by_storm(self.slot));
        let mut relays = plot.gang.clone();
        relays.retain(|&id| id == plot.me || !self.silent.contains(&id));
        relays.shuffle(&mut plot.rng);
        for (&relay, run) in relays.iter().zip(pieces.chunks(pieces.len().div_ceil(relays.len()))) {
            self.hand(relay, run, plot.me, &spared);
        }
    }

    /// Hands a run to its relay. If that is us, it goes to `audience`.
    fn hand(&mut self, relay: ValidatorId, run: &[Piece], me: ValidatorId, audience: &[ValidatorId]) {
        let boxed = run.iter().cloned().map(Box::new);
        if relay == me {
            return send(audience, boxed.map(Message::Piece).collect(), &mut self.out);
        }
        let messages =
            (1..).zip(boxed).map(|(count, piece)| Message::Relay { piece, ends_run: count == run.len() });
        send(&[relay], messages.collect(), &mut self.out);
    }
}

/// The pieces needed and a few more, as the liar's upload is limited too.
fn just_enough(mut pieces: Vec<Piece>, plot: &mut Plot) -> Vec<Piece> {
    let needed = usize::from(pieces[0].slice.header.needed);
    pieces.shuffle(&mut plot.rng);
    pieces.truncate(needed + needed / 8 + 2);
    pieces
}
