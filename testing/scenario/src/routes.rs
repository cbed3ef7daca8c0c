//! Which validator a merchant turns to, judged only by what it hears from them.

use std::cmp::Reverse;

use tidewater_api::HEARTBEAT_INTERVAL;
use tidewater_chain::{Height, ValidatorId};

use crate::clock::{MS, Micros, SECOND};

/// Three heartbeats missed, and a stream is given up.
const SILENCE_US: Micros = 3 * HEARTBEAT_INTERVAL.as_micros() as Micros;
/// A new stream has a handshake or two to get through first.
const OPENING_US: Micros = 2 * SECOND;
const REOPEN_AFTER_US: Micros = 500 * MS;
const SHUN_US: Micros = 5 * SECOND;
/// One that is left again soon after that is shunned so many times as long, up to this.
const SHUN_GROWTH: Micros = 4;
const LONGEST_SHUN_US: Micros = 80 * SECOND;
/// Regions learn of a block at different times, but not this many blocks apart.
const MAX_LAG_BLOCKS: Height = 2;
/// The stream in use, and one to turn to at once.
const WANTED_STREAMS: usize = 2;

/// How long a transfer may go unanswered before it is sent elsewhere, at the usual slot time.
const PATIENCE_US: Micros = 1500 * MS;
const PATIENCE_SLOTS: f64 = 3.75;
/// A first attempt is raced sooner: after half as long again as receipts usually take, but no sooner than this share of the patience.
const LEAST_RACE_PERCENT: Micros = 60;
/// The patience grows with each attempt, up to so many times.
const MAX_PATIENCE_FACTOR: u32 = 3;
/// The wait after a refusal that names none.
pub const RETRY_AFTER_US: Micros = 200 * MS;

/// How long a transfer's first attempt may go unanswered, on a chain with such slots.
pub fn patience_us(slot_ms: u32) -> Micros {
    PATIENCE_US.max((PATIENCE_SLOTS * f64::from(slot_ms) * MS as f64) as Micros)
}

/// A place in a merchant's list of validators.
pub type Route = usize;

/// A merchant's validators, nearest first.
pub struct Routes {
    links: Vec<Link>,
    /// The one that counts as the nearest. The rest follow it in turn.
    first: Route,
    /// A validator whose height stands still for this long is cut off, or the chain has stalled.
    patience_us: Micros,
    /// About the median of the last few seconds' waits for a receipt, and when that was last moved.
    usual_us: Micros,
    usual_at_us: Micros,
}

#[derive(Default)]
struct Link {
    validator: ValidatorId,
    state: State,
    /// When it entered its state or, while it is open, last said anything.
    since_us: Micros,
    height: Height,
    lags: bool,
    rose_us: Micros,
    receipt_us: Micros,
    shunned_until_us: Micros,
    /// For how long it was last left.
    left_for_us: Micros,
}

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Closed,
    Opening,
    Open,
}

impl Routes {
    /// Among these `validators`, of which one counts as stuck once its height has stood still for `patience_us`.
    pub fn new(validators: &[ValidatorId], patience_us: Micros) -> Self {
        let links = validators.iter().map(|&validator| Link { validator, ..Link::default() });
        Self { links: links.collect(), first: 0, patience_us, usual_us: 0, usual_at_us: 0 }
    }

    /// The shipped clients' rule, for a transfer that had to be sent again: whoever answered is asked first from now on, or
    /// the next if that is the one which was slow.
    pub fn follow(&mut self, answered: Route, was_slow: bool) {
        self.first = (answered + usize::from(was_slow)) % self.links.len();
    }

    /// How long a transfer may go unanswered after so many `attempts`, before it goes to another validator as well.
    pub fn patience_after(&self, attempts: u32) -> Micros {
        match attempts {
            1 => (self.usual_us * 3 / 2).clamp(self.patience_us * LEAST_RACE_PERCENT / 100, self.patience_us),
            _ => self.patience_us * Micros::from(attempts.min(MAX_PATIENCE_FACTOR)),
        }
    }

    /// A transfer has had its first receipt, `waited_us` after it was first sent.
    pub fn note_wait(&mut self, now_us: Micros, waited_us: Micros) {
        // Receipts come by the thousand, so it is time that weighs them.
        let since_us = now_us.saturating_sub(std::mem::replace(&mut self.usual_at_us, now_us));
        let step_us = (since_us.min(SECOND) / 8).min(self.usual_us.abs_diff(waited_us));
        self.usual_us =
            if waited_us > self.usual_us { self.usual_us + step_us } else { self.usual_us - step_us };
    }

    /// Its validator says that it is behind, or another has answered first. Says whether that is news, so that all it owes is to go
    /// elsewhere.
    pub fn leave(&mut self, route: Route, now_us: Micros) -> bool {
        let link = &mut self.links[route];
        let is_news = now_us >= link.shunned_until_us;
        if is_news {
            let grown =
                if now_us < link.shunned_until_us + SHUN_US { link.left_for_us * SHUN_GROWTH } else { 0 };
            link.left_for_us = grown.clamp(SHUN_US, LONGEST_SHUN_US);
            link.shunned_until_us = now_us + link.left_for_us;
        }
        is_news
    }

    /// Whether there is a good route to turn to from this one.
    pub fn has_good_besides(&self, route: Route, now_us: Micros) -> bool {
        (0..self.links.len()).any(|other| other != route && self.is_good(other, now_us))
    }

    fn in_turn(&self) -> impl Iterator<Item = Route> + use<> {
        (self.first..self.links.len()).chain(0..self.first)
    }

    /// Where `route` leads.
    pub fn validator(&self, route: Route) -> ValidatorId {
        self.links[route].validator
    }

    /// The nearest good route, or failing that the open one that is furthest on. It is `avoid` only if there is no
    /// other as good.
    pub fn best(&self, now_us: Micros, avoid: Option<Route>) -> Option<Route> {
        let open = self.in_turn().filter(|route| self.links[*route].state == State::Open);
        open.min_by_key(|&route| {
            let (good, avoided) = (self.is_good(route, now_us), Some(route) == avoid);
            (!good, avoided, Reverse(if good { 0 } else { self.links[route].height }))
        })
    }

    /// Whether its validator is about as far on as any other. One that is not may be cut off.
    pub fn keeps_up(&self, route: Route) -> bool {
        self.links.iter().all(|other| other.height <= self.links[route].height + MAX_LAG_BLOCKS)
    }

    /// A route that has ceased to keep up since the last call.
    pub fn take_fallen_behind(&mut self) -> Option<Route> {
        (0..self.links.len()).find(|&route| {
            let lags = !self.keeps_up(route);
            !std::mem::replace(&mut self.links[route].lags, lags) && lags
        })
    }

    fn is_good(&self, route: Route, now_us: Micros) -> bool {
        let link = &self.links[route];
        let moves = now_us < link.rose_us + self.patience_us;
        link.state == State::Open && self.keeps_up(route) && moves && now_us >= link.shunned_until_us
    }

    /// The routes to open now: the closed ones that are nearer than the good ones that we need.
    pub fn open_wanted(&mut self, now_us: Micros) -> Vec<Route> {
        let (mut opened, mut hopes) = (Vec::new(), 0);
        for route in self.in_turn() {
            let good = self.is_good(route, now_us);
            let link = &mut self.links[route];
            // One that failed before is tried again, but not counted on.
            let untried = link.height == 0 && link.receipt_us == 0 && link.shunned_until_us == 0;
            if link.state == State::Closed && now_us >= link.since_us + REOPEN_AFTER_US {
                (link.state, link.since_us) = (State::Opening, now_us);
                opened.push(route);
            }
            hopes += usize::from(good || (untried && link.state == State::Opening));
            if hopes == WANTED_STREAMS {
                break;
            }
        }
        opened
    }

    /// A route whose stream has said nothing for too long.
    pub fn silent(&self, now_us: Micros) -> Option<Route> {
        self.links.iter().position(|link| match link.state {
            State::Closed => false,
            State::Opening => now_us > link.since_us + OPENING_US,
            State::Open => now_us > link.since_us + SILENCE_US,
        })
    }

    /// Says whether the stream had been working.
    pub fn close(&mut self, route: Route, now_us: Micros) -> bool {
        let link = &mut self.links[route];
        (link.since_us, link.shunned_until_us) = (now_us, link.shunned_until_us.max(now_us));
        std::mem::take(&mut link.state) == State::Open
    }

    /// Its validator has spoken, and is at this `height`.
    pub fn heard(&mut self, route: Route, now_us: Micros, height: Height) {
        let link = &mut self.links[route];
        (link.state, link.since_us) = (State::Open, now_us);
        if height > link.height {
            (link.height, link.rose_us) = (height, now_us);
        }
    }

    /// A good receipt has come this way.
    pub fn gave_receipt(&mut self, route: Route, now_us: Micros) {
        self.links[route].receipt_us = now_us;
    }

    /// A transfer went unanswered there. If so have all the others, while the chain moved on, leave it be for a while.
    pub fn timed_out(&mut self, route: Route, now_us: Micros) {
        let good = self.is_good(route, now_us);
        let link = &mut self.links[route];
        if good && now_us > link.receipt_us + 2 * self.patience_us {
            link.shunned_until_us = now_us + SHUN_US;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const T: Micros = 100 * SECOND;

    fn two_open() -> Routes {
        let mut routes = Routes::new(&[7, 8, 9], 1500 * MS);
        assert_eq!((routes.open_wanted(T), routes.best(T, None)), (vec![0, 1], None));
        (0..2).for_each(|route| routes.heard(route, T, 10));
        assert_eq!((routes.best(T, None), routes.best(T, Some(0))), (Some(0), Some(1)));
        routes
    }

    #[test]
    fn a_silent_validator_is_left_and_returned_to_only_once_it_speaks() {
        let (mut routes, later) = (two_open(), T + 800 * MS);
        routes.heard(1, later, 12);
        assert_eq!(routes.silent(later), Some(0));
        assert!(routes.close(0, later));
        assert_eq!(routes.open_wanted(later + REOPEN_AFTER_US), [0, 2]);
        assert_eq!(routes.best(later + REOPEN_AFTER_US, None), Some(1));
        routes.heard(0, later + SECOND, 13);
        assert_eq!(routes.best(later + SECOND, None), Some(0));
    }

    #[test]
    fn a_first_attempt_is_raced_later_while_all_receipts_are_late() {
        let mut routes = two_open();
        let mut settle_at = |wait_ms: Micros, from_s: Micros| {
            (0..100).for_each(|block| routes.note_wait(from_s * SECOND + block * 400 * MS, wait_ms * MS));
            routes.patience_after(1) / MS
        };
        assert_eq!(
            [(500, 100), (800, 140), (3_000, 180), (500, 220)].map(|it| settle_at(it.0, it.1)),
            [900, 1200, 1500, 900]
        );
    }

    #[test]
    fn one_that_is_left_again_soon_after_its_return_is_shunned_for_longer() {
        let mut routes = two_open();
        let news = [0, 4, 6, 25, 40, 45].map(|s| routes.leave(0, T + s * SECOND));
        assert_eq!(news, [true, false, true, false, true, true]);
    }

    #[test]
    fn when_the_near_ones_stand_still_a_far_one_is_tried() {
        let (mut routes, later) = (two_open(), T + 2 * SECOND);
        (0..2).for_each(|route| routes.heard(route, later, 10));
        assert_eq!((routes.open_wanted(later), routes.best(later, None)), (vec![2], Some(0)));
        routes.heard(2, later, 15);
        assert_eq!(routes.best(later, Some(2)), Some(2));
    }
}
