//! When a link tries again, and how much work a peer may ask of it. Times count from the endpoint's start.

use std::{collections::HashSet, hash::Hash, time::Duration};

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The longest gap between tries while there is traffic for the link.
const HURRIED_BACKOFF: Duration = Duration::from_millis(150);
/// All may be trying one validator that is slow, and it all of them, which must not be what keeps it slow. So no wait for an
/// answer is shorter than this for each validator, which is about what they all cost it in handshakes on a slow machine.
const WAIT_PER_VALIDATOR: Duration = Duration::from_millis(1);

/// The first and the longest gap between searches for a lost peer.
const FIRST_SLOW_BACKOFF: Duration = Duration::from_millis(500);
const MAX_SLOW_BACKOFF: Duration = Duration::from_secs(20);

const SIEVE_PERIOD: Duration = Duration::from_millis(250);
const SIEVE_ITEMS: usize = 256;

/// `wait`, or as long as so many `tries` take in a large committee.
pub(crate) fn among(validators: usize, wait: Duration, tries: u32) -> Duration {
    wait.max(WAIT_PER_VALIDATOR * validators as u32 * tries)
}

/// Exponential backoff with jitter.
pub(crate) struct Retry {
    due: Duration,
    last_try: Duration,
    backoff: Duration,
    max_backoff: Duration,
    hurried_backoff: Duration,
}

impl Retry {
    pub(crate) fn at(due: Duration, validators: usize) -> Self {
        let [max_backoff, hurried_backoff] =
            [MAX_BACKOFF, HURRIED_BACKOFF].map(|it| among(validators, it, 2));
        Self {
            due,
            last_try: due,
            backoff: among(validators, FIRST_BACKOFF, 1),
            max_backoff,
            hurried_backoff,
        }
    }

    /// For searches, which have a [budget](Budget::of_searches) between them.
    pub(crate) fn slow() -> Self {
        Self { backoff: FIRST_SLOW_BACKOFF, max_backoff: MAX_SLOW_BACKOFF, ..Self::at(Duration::ZERO, 0) }
    }

    pub(crate) fn is_due(&self, now: Duration) -> bool {
        self.due <= now
    }

    pub(crate) fn tried(&mut self, now: Duration) {
        self.last_try = now;
        self.due = now + self.backoff.mul_f32(rand::random_range(0.75..1.0));
        self.backoff = self.max_backoff.min(self.backoff * 2);
    }

    pub(crate) fn hurry(&mut self) {
        self.due = self.due.min(self.last_try + self.hurried_backoff);
    }
}

/// Allows a burst, and then one for each interval.
pub(crate) struct Budget {
    burst: u32,
    interval: Duration,
    repaid_at: Duration,
}

impl Budget {
    /// Limits the curve arithmetic that one peer can cause, for a validator may be hostile too.
    pub(crate) fn of_handshakes() -> Self {
        Self::new(8, Duration::from_secs(1))
    }

    /// Limits what all strangers together can make us send. It is enough to refuse every validator each second.
    pub(crate) fn of_refusals() -> Self {
        Self::new(256, Duration::from_micros(500))
    }

    /// Limits the searches for all lost peers together. Backed off, they need less than this.
    pub(crate) fn of_searches() -> Self {
        Self::new(8, Duration::from_millis(8))
    }

    fn new(burst: u32, interval: Duration) -> Self {
        Self { burst, interval, repaid_at: Duration::ZERO }
    }

    pub(crate) fn try_spend(&mut self, now: Duration) -> bool {
        let repaid_at = self.repaid_at.max(now) + self.interval;
        let allowed = repaid_at <= now + self.interval * self.burst;
        if allowed {
            self.repaid_at = repaid_at;
        }
        allowed
    }
}

/// Lets each item through once in a period. Unlike a budget, it cannot be used up by repeating a few.
pub(crate) struct Sieve<T> {
    passed: HashSet<T>,
    period_ends_at: Duration,
}

impl<T: Eq + Hash> Sieve<T> {
    pub(crate) fn new() -> Self {
        Self { passed: HashSet::new(), period_ends_at: Duration::ZERO }
    }

    pub(crate) fn passes(&mut self, now: Duration, item: T) -> bool {
        if now >= self.period_ends_at {
            self.passed.clear();
            self.period_ends_at = now + SIEVE_PERIOD;
        }
        self.passed.len() < SIEVE_ITEMS && self.passed.insert(item)
    }
}
