//! When a link tries again, and how much work a peer may ask of it. Times count from the endpoint's start.

use std::time::Duration;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The longest gap between tries while there is traffic for the link.
const HURRIED_BACKOFF: Duration = Duration::from_millis(150);

const HANDSHAKE_BURST: u32 = 8;
const HANDSHAKE_INTERVAL: Duration = Duration::from_secs(1);

/// Exponential backoff with jitter.
pub(crate) struct Retry {
    due: Duration,
    last_try: Duration,
    backoff: Duration,
}

impl Retry {
    pub(crate) fn at(due: Duration) -> Self {
        Self { due, last_try: due, backoff: FIRST_BACKOFF }
    }

    pub(crate) fn is_due(&self, now: Duration) -> bool {
        self.due <= now
    }

    pub(crate) fn tried(&mut self, now: Duration) {
        self.last_try = now;
        self.due = now + self.backoff.mul_f32(rand::random_range(0.75..1.0));
        self.backoff = MAX_BACKOFF.min(self.backoff * 2);
    }

    pub(crate) fn hurry(&mut self) {
        self.due = self.due.min(self.last_try + HURRIED_BACKOFF);
    }
}

/// Limits the curve arithmetic that one peer can cause, for a validator may be hostile too.
#[derive(Default)]
pub(crate) struct HandshakeBudget {
    repaid_at: Duration,
}

impl HandshakeBudget {
    pub(crate) fn try_spend(&mut self, now: Duration) -> bool {
        let repaid_at = self.repaid_at.max(now) + HANDSHAKE_INTERVAL;
        let allowed = repaid_at <= now + HANDSHAKE_INTERVAL * HANDSHAKE_BURST;
        if allowed {
            self.repaid_at = repaid_at;
        }
        allowed
    }
}
