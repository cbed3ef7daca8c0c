//! Adds our part of the excused members' shards to the volumes that were coded without it, as anyone waits to drop those, and what
//! we owe to those that have been dropped.
//!
//! No shard is given up here, for another's blocks may have gone on its word.

use std::collections::VecDeque;
use std::io;

use tidewater_chain::ValidatorId;
use tidewater_rotor::{Time, Urn};

use crate::calls::Calls;
use crate::census::Census;
use crate::context::Context;
use crate::library::Library;
use crate::maker::Maker;
use crate::policy::{CODING_RATE, IDLE_TICK, LEAST_REMAKING_RATE};
use crate::shelf::Shelf;
use crate::{Space, Volume};

/// It takes seconds to show that a peer is waiting, so this many volumes count from the one that it calls for.
const AWAITED_AHEAD: Volume = 8;

#[derive(Default)]
pub(crate) struct Adopter {
    pub(crate) maker: Maker,
    pub(crate) census: Census,
    calls: Calls,
    next: VecDeque<Volume>,
    look_at: Time,
    /// Whether the last volume in hand was owed, and not awaited.
    was_owed: bool,
}

/// Whether our file of `volume` is otherwise complete, and lacks any of our present part. That shifts whenever a member falls silent or
/// returns, and other shards will not do: they may be the very ones that our neighbours have.
fn is_wanting(cx: &mut Context, shelf: &mut Shelf, volume: Volume) -> bool {
    let layout = cx.terms.layout(volume);
    !layout.adopted.is_empty()
        && shelf.finding(cx, volume).is_some()
        && !layout.adopted.is_subset(&shelf.held(cx, volume))
}

/// The new file lies beside the old until it is whole, and has up to half as much again.
fn has_room(cx: &mut Context, volume: Volume) -> bool {
    cx.disk.size(volume).is_some_and(|size| cx.disk.space(2 * size) != Space::Exhausted)
}

impl Adopter {
    pub(crate) fn on_call(&mut self, cx: &Context, peer: ValidatorId, volume: Volume) {
        if cx.terms.is_excusing() {
            self.calls.on_call(cx, peer, volume);
        }
    }

    /// We are waiting to drop `ours`. It gives way to whoever has `taken` a volume's draft, or has begun one since its last turn.
    pub(crate) fn turn(
        &mut self,
        cx: &mut Context,
        library: &mut Library,
        ours: Option<Volume>,
        is_taken: impl Fn(Volume) -> bool,
    ) -> io::Result<()> {
        if self.maker.volume().is_some_and(|it| is_taken(it) || library.shelf.adopting != Some(it)) {
            self.maker = Maker::default();
        }
        if self.next.is_empty() && cx.now >= self.look_at {
            self.look_at = cx.now + IDLE_TICK;
            self.calls.sweep(cx, |&it| it < library.shelf.surveyed());
            let ours = ours.filter(|_| cx.terms.is_excusing()).map(|it| (cx.terms.me, it));
            let waiting = Vec::from_iter(self.calls.waiting().chain(ours));
            let stake = |peer| cx.terms.latest().committee.stake(peer).max(1);
            let drawn = Urn::from_iter(waiting.iter().map(|it| (it.0, stake(it.0)))).draw(cx.rng, 1);
            let first = waiting.into_iter().filter(|it| drawn.contains(&it.0));
            self.next.extend(first.flat_map(|(_, volume)| volume..volume + AWAITED_AHEAD));
        }
        self.census.turn(cx, library);
        let (next, owed, shelf) = (&mut self.next, &mut self.census.owed, &mut library.shelf);
        // One that makes no headway is found again by the next census.
        self.maker.stuck_on(cx.now).into_iter().for_each(|volume| _ = owed.remove(&volume));
        self.maker.offer(cx, None, |cx, _| {
            let is_free = |cx: &mut Context, volume| !is_taken(volume) && has_room(cx, volume);
            let debt = owed.keys().copied().find(|&it| is_free(cx, it));
            // They take turns, for liars can keep calling.
            let mut next = std::iter::from_fn(|| next.pop_front());
            let awaited = || next.find(|&it| is_wanting(cx, shelf, it) && is_free(cx, it));
            debt.filter(|_| !self.was_owed).or_else(awaited).or(debt)
        })?;
        let volume = self.maker.volume();
        self.maker.owed = volume.and_then(|it| owed.get(&it)).map(|it| it.shards.clone()).unwrap_or_default();
        self.was_owed = volume.map_or(self.was_owed, |it| owed.contains_key(&it));
        let is_whole = self.maker.volume().is_some_and(|it| *cx.terms.heights(it).start() >= cx.disk.first());
        let rate = if is_whole { cx.terms.chain.scaled(CODING_RATE) } else { LEAST_REMAKING_RATE };
        let is_made = self.maker.step(cx, library, rate)?.is_some();
        if let Some(volume) = volume.filter(|_| is_made) {
            let held = library.shelf.held(cx, volume);
            self.census.settle(&mut library.shelf, volume, &held);
        }
        library.shelf.adopting = self.maker.volume();
        Ok(())
    }
}
