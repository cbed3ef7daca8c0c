//! Adds our part of the excused members' shards to the volumes that were coded without them, as anyone waits to drop those.

use std::collections::VecDeque;
use std::io;

use tidewater_chain::ValidatorId;
use tidewater_rotor::{Time, Urn};

use crate::Volume;
use crate::calls::Calls;
use crate::context::Context;
use crate::library::Library;
use crate::maker::Maker;
use crate::policy::{CODING_RATE, IDLE_TICK, LEAST_REMAKING_RATE};
use crate::shelf::Shelf;

/// It takes seconds to show that a peer is waiting, so this many volumes count from the one that it calls for.
const AWAITED_AHEAD: Volume = 8;

#[derive(Default)]
pub(crate) struct Adopter {
    pub(crate) maker: Maker,
    calls: Calls,
    next: VecDeque<Volume>,
    look_at: Time,
}

/// Whether our file of `volume` is otherwise complete, and has far too few of the vacant shards. It need not have our very part, which
/// shifts whenever a member falls silent or returns.
fn is_wanting(cx: &mut Context, shelf: &mut Shelf, volume: Volume) -> bool {
    let layout = cx.terms.layout(volume);
    !layout.adopted.is_empty()
        && shelf.finding(cx, volume).is_some()
        && 4 * shelf.held(cx, volume).intersection(&layout.vacant).count() < 3 * layout.adopted.len()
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
        if self.next.is_empty() && cx.terms.is_excusing() && cx.now >= self.look_at {
            self.look_at = cx.now + IDLE_TICK;
            self.calls.sweep(cx, |&it| it < library.shelf.surveyed());
            let waiting = Vec::from_iter(self.calls.waiting().chain(ours.map(|it| (cx.terms.me, it))));
            let stake = |peer| cx.terms.latest().committee.stake(peer).max(1);
            let drawn = Urn::from_iter(waiting.iter().map(|it| (it.0, stake(it.0)))).draw(cx.rng, 1);
            let first = waiting.into_iter().filter(|it| drawn.contains(&it.0));
            self.next.extend(first.flat_map(|(_, volume)| volume..volume + AWAITED_AHEAD));
        }
        let (next, shelf) = (&mut self.next, &mut library.shelf);
        self.maker.offer(cx, None, |cx, _| {
            std::iter::from_fn(|| next.pop_front()).find(|&it| !is_taken(it) && is_wanting(cx, shelf, it))
        })?;
        let is_whole = self.maker.volume().is_some_and(|it| *cx.terms.heights(it).start() >= cx.disk.first());
        let rate = if is_whole { cx.terms.chain.scaled(CODING_RATE) } else { LEAST_REMAKING_RATE };
        self.maker.step(cx, library, rate)?;
        library.shelf.adopting = self.maker.volume();
        Ok(())
    }
}
