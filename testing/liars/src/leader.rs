//! Lies told as leader. The liar takes some slices over from the validator inside, sends its own versions, and seals those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Block, BlockId, Header, Height, SLOTS_PER_WINDOW, SliceHeader, Slot, Window};
use tidewater_rotor::{Basis, Relays};
use tidewater_scenario::lie::{Lie, Role};
use tidewater_validator::{Command, SealedHeader, Time, Validator};

use super::epochs::Herald;
use super::plot::{Plot, send};
use super::post::Post;
use super::slices::Slice;
use super::split::{Dispatch, Geography, Split};
use super::transfers::Hoard;
use super::version::Version;

/// Slices taken over are remembered for this many slots, in which the validator inside might serve them.
const REMEMBERED_SLOTS: u64 = 64;

/// How much later than the one before a dripped slice is. The slowest pace runs into the timeout.
const DRIP_STEPS_MS: [u64; 3] = [30, 120, 330];

/// What has gone out for the slot being built.
#[derive(Default)]
struct Told {
    slot: Slot,
    block: Version,
    /// Another block, for the second side.
    rival: Option<(Version, Split)>,
    /// The stale parent that the slices name, and its height.
    stale: Option<(BlockId, Height)>,
    /// When the latest slice leaves.
    leaves_at: Time,
}

pub(super) struct Leader {
    pub(super) hoard: Hoard,
    pub(super) geography: Geography,
    pub(super) herald: Herald,
    pub(super) relays: Relays,
    told: Told,
    /// The headers of the latest final blocks, of which one may be a stale parent.
    finals: BTreeMap<BlockId, Header>,
    taken_over: BTreeSet<(Slot, u8)>,
    /// Dripped slices and timed seals, by when they are due.
    delayed: VecDeque<(Time, Command)>,
}

impl Leader {
    pub(super) fn new(plot: &Plot) -> Self {
        Self {
            hoard: Hoard::default(),
            geography: Geography::default(),
            herald: Herald::default(),
            relays: plot.relays(),
            told: Told::default(),
            finals: BTreeMap::from([(plot.chain().genesis_block(), Header::GENESIS)]),
            taken_over: BTreeSet::new(),
            delayed: VecDeque::new(),
        }
    }

    pub(super) fn on_final(&mut self, block: &Block) {
        self.hoard.on_final(block);
        self.finals.retain(|id, _| id.slot + REMEMBERED_SLOTS > block.id().slot);
        self.finals.insert(block.id(), *block.header());
    }

    pub(super) fn has_taken_over(&self, header: &SliceHeader) -> bool {
        self.taken_over.contains(&(header.slot, header.index))
    }

    /// Whether we have taken over any slice of `slot`, and so its seal.
    pub(super) fn has_struck(&self, slot: Slot) -> bool {
        self.taken_over.range((slot, 0)..=(slot, u8::MAX)).next().is_some()
    }

    pub(super) fn deadline(&self) -> Time {
        self.delayed.front().map_or(Time::MAX, |(due, _)| *due)
    }

    /// What is due. Some of it may be addressed to ourselves, as one of the gang.
    pub(super) fn release(&mut self, now: Time) -> Vec<Command> {
        let due = self.delayed.partition_point(|(due, _)| *due <= now);
        self.delayed.drain(..due).map(|(_, command)| command).collect()
    }

    fn delay(&mut self, due: Time, commands: Vec<Command>) {
        for command in commands {
            self.delayed.insert(self.delayed.partition_point(|(other, _)| *other <= due), (due, command));
        }
    }

    /// Sees a slice that the validator inside is about to code, and may take it over.
    pub(super) fn on_slice(&mut self, now: Time, plot: &mut Plot, validator: &Validator, mut slice: Slice) {
        let Some(lie) = plot.lie_as(Role::Leader, slice.slot) else { return };
        if self.told.slot != slice.slot {
            self.told = Told { slot: slice.slot, ..Told::default() };
        }
        if self.told.rival.is_some() || !strikes(lie, plot, &slice) {
            self.told.rival.iter_mut().for_each(|(rival, _)| rival.push(slice.clone()));
            return self.told.block.push(slice);
        }
        self.taken_over.retain(|&(slot, _)| slot + REMEMBERED_SLOTS > slice.slot);
        self.taken_over.insert((slice.slot, slice.index));
        let silent = validator.status(now).silent;
        let mut post = Post { relays: &self.relays, silent: &silent, slot: slice.slot, out: Vec::new() };
        self.told.leaves_at = now;
        match lie {
            _ if lie.equivocates() => {
                let by_flag = lie == Lie::EquivocateFlag || (lie == Lie::Example44 && slice.last);
                let others = if by_flag { slice.other_flag() } else { vec![slice.other_contents()] };
                let split = Split::draw(plot, &self.geography, &silent);
                two_ways(&mut post, &split, &slice, &others, plot);
                let mut rival = self.told.block.clone();
                others.into_iter().for_each(|other| rival.push(other));
                self.told.rival = Some((rival, split));
            }
            Lie::BadCoding => post.by_relays(slice.miscoded(plot), plot),
            Lie::WithholdBlocks if slice.last && plot.rng.random() => {
                let [some, _] = Split::draw(plot, &self.geography, &silent).sides;
                post.directly(&[plot.accomplices(), some].concat(), slice.pieces(plot), plot);
            }
            Lie::WithholdBlocks => {}
            Lie::Drip => {
                let step = DRIP_STEPS_MS[plot.draw(Window::of(slice.slot), DRIP_STEPS_MS.len())];
                // A window's later blocks begin with no empty slice, and are to end no sooner for that.
                let steps = u64::from(slice.index) + if Window::starts_at(slice.slot) { 1 } else { 2 };
                self.told.leaves_at += Duration::from_millis(step * steps);
                post.by_relays(slice.pieces(plot), plot);
            }
            Lie::StaleParent => {
                let stale = self.told.stale.get_or_insert_with(|| stale_parent(plot, validator, &slice));
                slice.basis = Basis::On(stale.0);
                post.by_relays(slice.pieces(plot), plot);
            }
            Lie::FalseEpoch => {
                self.herald.announce(plot, &mut slice);
                post.by_relays(slice.pieces(plot), plot);
            }
            Lie::RepairStorm => {
                post.by_accomplices(&plot.spared_by_storm(slice.slot), slice.pieces(plot), plot)
            }
            _ => {
                slice = slice.with(&self.hoard.bad(lie, plot, validator.ledger()));
                let halves = plot.chain().rules(slice.slot).allows_halves()
                    && plot.draw(("halves", slice.slot), 2) == 0;
                slice.halving = halves.then(|| plot.chain().id());
                post.by_relays(slice.pieces(plot), plot);
            }
        }
        let commands = post.out;
        self.delay(self.told.leaves_at, commands);
        self.told.block.push(slice);
    }

    /// The validator inside has sealed its block. If we have struck that, we seal what we sent in its place.
    pub(super) fn on_sealed(
        &mut self,
        now: Time,
        plot: &mut Plot,
        validator: &Validator,
        honest: &SealedHeader,
    ) {
        if self.told.slot != honest.header.slot {
            return;
        }
        let Told { block, rival, stale, leaves_at, .. } = std::mem::take(&mut self.told);
        let height = stale.map_or(honest.header.height, |(_, height)| height + 1);
        let like = Header { height, ..honest.header };
        let made = validator.held_block(honest.header.id(&plot.chain().id()));
        let paid = made.map_or(&[][..], |made| made.body().transfers());
        let known = |id| self.finals.get(&id).or_else(|| Some(validator.held_block(id)?.header())).copied();
        let seal = block.seal(like, paid, known, plot);
        let Some((rival, split)) = rival else {
            let mut out = Vec::new();
            send(&Vec::from_iter(plot.peers()), vec![plot.word(seal)], &mut out);
            return self.delay(leaves_at, out);
        };
        let seals = [seal, rival.seal(like, paid, known, plot)];
        for Dispatch { after, messages } in split.seal(plot, &self.geography, seals) {
            let mut out = Vec::new();
            send(&plot.gang, messages, &mut out);
            self.delay(now + after, out);
        }
    }
}

/// Sends the first side `slice`, and the second the `others`. The accomplices get the first.
fn two_ways(post: &mut Post, split: &Split, slice: &Slice, others: &[Slice], plot: &mut Plot) {
    let first = [plot.accomplices(), split.sides[0].clone()].concat();
    let versions =
        std::iter::once((&first, slice)).chain(others.iter().map(|other| (&split.sides[1], other)));
    // Honest relays forward to all, so everyone learns of the two versions.
    let in_the_open = !matches!(plot.lie, Lie::Example44 | Lie::Fork) && plot.rng.random_ratio(1, 4);
    for (side, version) in versions {
        match version.pieces(plot) {
            pieces if in_the_open => post.by_relays(pieces, plot),
            // An early slice is large, and there is time for the accomplices to share its upload.
            pieces if plot.lie == Lie::Example44 && !slice.last => post.by_order(side, pieces, plot),
            pieces => post.directly(side, pieces, plot),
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
        // Of half its blocks it varies an early slice only, and the rest goes out by honest relays.
        Lie::Example44 => {
            let is_early = !slice.transfers.is_empty() && plot.draw(("early", slice.slot), 2) == 0;
            (slice.last || is_early)
                && slice.slot
                    >= window.first() + plot.draw(("slot", window.0), SLOTS_PER_WINDOW as usize) as u64
        }
        _ if slice.slot < first_slot => false,
        Lie::StaleParent => true,
        Lie::EquivocateLast | Lie::FalseEpoch => slice.last,
        Lie::EquivocateFlag if plot.lie == Lie::Fork => slice.last,
        // A slice that names no parent cannot end a valid block.
        Lie::EquivocateFlag => slice.last || (slice.index >= index && slice.basis.parent().is_some()),
        Lie::WithholdBlocks => slice.index >= index || slice.last,
        _ => chosen,
    }
}

fn stale_parent(plot: &Plot, validator: &Validator, slice: &Slice) -> (BlockId, Height) {
    let tip = validator.ledger().tip();
    let id = tip.id(&plot.chain().id());
    if slice.basis.parent().is_none_or(|parent| parent == id) {
        (tip.parent, tip.height.saturating_sub(1))
    } else {
        (id, tip.height)
    }
}
