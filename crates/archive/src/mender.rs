//! Remaking the shares of volumes whose blocks we do not hold, as fast as the line can spare.
//!
//! Until that is done the validator counts as gone for those volumes, so the pace decides how fast disks can be replaced.

use std::io;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use crate::appeal::Appeal;
use crate::catalogue::{block_stripes, bytes_of};
use crate::context::Context;
use crate::download::Throttle;
use crate::library::Library;
use crate::maker::Maker;
use crate::policy::{
    LEAST_REMAKING_RATE, MOST_VOLUMES_AHEAD, PATIENCE, REST, STRIPE_BYTES, TIMEOUT, time_for,
};
use crate::route::Route;
use crate::{Volume, rescue};

/// How it has gone since shares were first found lacking.
struct Spell {
    began_at: Time,
    /// In bytes of history.
    throttle: Throttle,
    /// The shares that we have made ourselves, and the history that they took. Nothing says that donors will go on, so
    /// what is left is reckoned from these.
    shares: u32,
    bytes: u64,
}

impl Spell {
    fn new(now: Time) -> Self {
        Self { began_at: now, throttle: Throttle::new(now), shares: 0, bytes: 0 }
    }

    /// How much must be on its way to keep up the rate, though a peer fails to answer now and then. At the least rate, only
    /// the stripe in hand is.
    fn bytes_ahead(&self) -> usize {
        ((self.throttle.rate - LEAST_REMAKING_RATE) as f64 * (2 * TIMEOUT).as_secs_f64()) as usize
    }
}

/// All who have lost a volume may need it from one holder. Asked by all at once, it gives each too little to finish a stripe. So one who
/// fails stays away for a random time, which doubles until few enough are asking.
#[derive(Default)]
struct Backoff {
    failures: u32,
    until: Option<Time>,
}

impl Backoff {
    fn is_waiting(&self, now: Time) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// A try that the wait itself has cut short does not count.
    fn on_failure(&mut self, cx: &mut Context) {
        if self.until.is_none_or(|until| cx.now >= until + PATIENCE) {
            self.failures = cx.terms.roster().count().ilog2().min(self.failures + 1);
            self.until = Some(cx.now + (PATIENCE * (1 << self.failures)).mul_f64(cx.rng.random()));
        }
    }
}

#[derive(Default)]
pub(crate) struct Mender {
    pub(crate) maker: Maker,
    route: Route,
    backoff: Backoff,
    spell: Option<Spell>,
    pub(crate) appeal: Option<Appeal>,
}

impl Mender {
    pub(crate) fn on_call(&mut self, cx: &Context, library: &Library, peer: ValidatorId, volume: Volume) {
        if library.shelf.lacking().contains(&volume) {
            self.route.on_call(cx, peer, volume);
        }
    }

    /// The bytes of history and the time that a share has taken on average, once one has been made.
    pub(crate) fn cost_of_a_share(&self, now: Time) -> Option<(u64, Duration)> {
        let Spell { began_at, shares, bytes, .. } = *self.spell.as_ref()?;
        Some((bytes.checked_div(shares.into())?, (now - began_at) / shares))
    }

    /// Works on the lacking volumes that are not held whole, but for the one that is `taken`.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        library: &mut Library,
        taken: Option<Volume>,
    ) -> io::Result<()> {
        let stuck = self.maker.stuck_on(cx.now);
        library.shelf.on_stuck(cx, stuck);
        if stuck.is_some_and(|volume| library.is_scarce(cx, volume)) {
            self.backoff.on_failure(cx);
        }
        let (lacking, end) = (library.shelf.lacking(), cx.terms.volume_of(cx.disk.first()));
        // Rescued volumes go first, for peers can fetch them only once we have a share. One that cannot be read holds up no other.
        let skips_rescued = stuck.is_some_and(|volume| cx.is_rescued(volume));
        self.maker.offer(cx, None, |cx, _| {
            let is_free = |it: &Volume| *it < end && Some(*it) != taken && lacking.contains(it);
            let rescued = rescue::volumes(cx).filter(is_free).find(|&volume| cx.is_rescued(volume));
            rescued.filter(|_| !skips_rescued).or_else(|| self.route.take(cx, lacking, (end, taken)))
        })?;
        let has_work = self.maker.volume().is_some() || lacking.range(..end).next().is_some();
        if has_work != self.spell.is_some() {
            self.spell = has_work.then(|| Spell::new(cx.now));
            self.appeal = has_work.then(|| Appeal::new(cx)).flatten();
        }
        let Some(spell) = &mut self.spell else { return Ok(()) };
        spell.throttle.adjust(cx, cx.now >= self.maker.next_at().max(spell.began_at) + PATIENCE);
        if cx.outlook.is_behind {
            return Ok(());
        }
        if self.backoff.is_waiting(cx.now) && self.maker.volume().is_some_and(|it| library.is_scarce(cx, it))
        {
            self.maker.give_up_at(cx.now + REST);
        } else if let Some(bytes) = self.maker.step(cx, library, spell.throttle.rate)? {
            self.backoff.failures = self.backoff.failures.saturating_sub(1);
            (spell.shares, spell.bytes) = (spell.shares + 1, spell.bytes + bytes as u64);
        }
        // Or a stretch of lost volumes would hold up all others, and those that are restored would be found late.
        if self.maker.place().is_some_and(|(volume, stripe)| library.is_lost(cx, volume, stripe as u8)) {
            self.maker.give_up_at(cx.now + REST);
        }
        // Our own round pays only for the gifts that were true, so no donor can hold it up with false or slow ones.
        if let Some(appeal) = &mut self.appeal
            && let Some((volume, cost)) =
                appeal.step(cx, library, [taken, self.maker.volume()], spell.throttle.rate / 2)?
        {
            self.route.pass_over(volume);
            self.maker.rest(cx, time_for(cost, spell.throttle.rate));
        }
        let bytes = spell.bytes_ahead();
        self.send_ahead(cx, library, end, bytes);
        Ok(())
    }

    /// Sends for the next so many `bytes` of stripes, for one at a time they come no faster than one in a round trip. A small
    /// volume takes several round trips and hardly any bytes, so those are sent for at any pace.
    fn send_ahead(&self, cx: &mut Context, library: &mut Library, end: Volume, mut bytes: usize) {
        let next = self.route.ahead(cx.terms, library.shelf.lacking(), end);
        for (volume, coded) in
            self.maker.place().into_iter().chain(next.into_iter().map(|volume| (volume, 0)))
        {
            let Some(outline) = library.outline(cx, volume) else { continue };
            if self.backoff.is_waiting(cx.now) && library.is_scarce(cx, volume) {
                continue;
            }
            let headers = outline.headers();
            for (stripe, places) in (0..).zip(block_stripes(headers)).skip(coded) {
                let length = bytes_of(&headers[places]);
                if bytes == 0 && length > STRIPE_BYTES / MOST_VOLUMES_AHEAD {
                    break;
                }
                bytes = bytes.saturating_sub(length);
                library.stripe(cx, volume, stripe);
            }
        }
    }
}
