//! Adds our part of the excused members' shards to the volumes that were coded without them, as anyone waits to drop those, and to those
//! that we have remade without them.

use std::collections::VecDeque;
use std::io;

use tidewater_chain::ValidatorId;
use tidewater_rotor::{Time, Urn};

use crate::calls::Calls;
use crate::context::Context;
use crate::library::Library;
use crate::maker::Maker;
use crate::policy::{CODING_RATE, IDLE_TICK, LEAST_REMAKING_RATE};
use crate::shelf::Shelf;
use crate::{Space, Volume};

/// It takes seconds to show that a peer is waiting, so this many volumes count from the one that it calls for.
const AWAITED_AHEAD: Volume = 8;
/// How many labels one step of the walk reads.
const WALK_STEP: usize = 16;

#[derive(Default)]
pub(crate) struct Adopter {
    pub(crate) maker: Maker,
    calls: Calls,
    next: VecDeque<Volume>,
    look_at: Time,
    /// The dropped volumes from this on have been walked through, since we last lacked any or excused nobody.
    walked: Option<Volume>,
}

/// Whether our file of `volume` is otherwise complete, and has far too few of the vacant shards. It need not have our very part, which
/// shifts whenever a member falls silent or returns.
fn is_wanting(cx: &mut Context, shelf: &mut Shelf, volume: Volume) -> bool {
    let layout = cx.terms.layout(volume);
    !layout.adopted.is_empty()
        && shelf.finding(cx, volume).is_some()
        && 4 * shelf.held(cx, volume).intersection(&layout.vacant).count() < 3 * layout.adopted.len()
}

/// The new file lies beside the old until it is whole, and has up to half as much again.
fn has_room(cx: &mut Context, volume: Volume) -> bool {
    cx.disk.size(volume).is_some_and(|size| cx.disk.space(2 * size) != Space::Exhausted)
}

impl Adopter {
    /// Gives the next dropped volume, from the newest down, for which peers have adopted and we have not. After a lost disk, its blocks
    /// may have gone on the word of shards that we no longer have. The walk ends where the volumes from before the silence begin.
    fn walk(&mut self, cx: &mut Context, library: &mut Library) -> Option<Volume> {
        let dropped = cx.terms.volume_of(cx.disk.first());
        let is_remaking =
            library.shelf.lacking().range(..dropped).any(|it| !library.shelf.stuck().contains(it));
        if is_remaking || library.shelf.surveyed() < dropped || !cx.terms.is_excusing() {
            self.walked = None;
            return None;
        }
        let walked = self.walked.get_or_insert(dropped);
        for volume in (0..*walked).rev().take(WALK_STEP) {
            if is_wanting(cx, &mut library.shelf, volume) {
                let roll = library.roll(cx, volume);
                if roll.shows_extras() {
                    return Some(volume);
                }
                *walked = if roll.has_heard_most(cx) { 0 } else { *walked };
                break;
            }
            *walked = volume;
        }
        None
    }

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
            let remade = self.walk(cx, library);
            self.next.extend(remade);
        }
        let (next, shelf) = (&mut self.next, &mut library.shelf);
        self.maker.offer(cx, None, |cx, _| {
            let mut next = std::iter::from_fn(|| next.pop_front());
            next.find(|&it| !is_taken(it) && is_wanting(cx, shelf, it) && has_room(cx, it))
        })?;
        let is_whole = self.maker.volume().is_some_and(|it| *cx.terms.heights(it).start() >= cx.disk.first());
        let rate = if is_whole { cx.terms.chain.scaled(CODING_RATE) } else { LEAST_REMAKING_RATE };
        self.maker.step(cx, library, rate)?;
        library.shelf.adopting = self.maker.volume();
        Ok(())
    }
}
