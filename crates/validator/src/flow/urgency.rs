//! Lets an outage's backlog that is about to expire pass the congestion limit, until that costs a window.
//!
//! A transfer's life is counted in blocks. A block that is too small spends it, and one that is too large is skipped, and
//! spends none. So such a backlog is not held back by estimates, which any fault can lower, but only by a lost window.
//! Clients choose their transfers' lives, so a short one lifts no limit unless there has been an outage or a restart.

use std::time::Duration;

use tidewater_chain::{Block, DEFAULT_REPLAY_WINDOW, Height, Rules, SLOTS_PER_WINDOW, Transfer};

use crate::Time;

/// A transfer with no more beats than this to live is urgent. That is enough for blocks to double up to the default limit
/// beside two windows of censors.
const URGENT_BLOCKS: Height = 24;

/// By how many the urgent transfers must outnumber the others, so that a few points of sale lift no limit.
const MAJORITY: usize = 64;

/// Where the urgent limit begins. A line of 5 Mbit/s takes half a second for such a block.
pub(super) const LEAST_URGENT_LIMIT: usize = 2_000;

/// The urgent limit loses one part in so many with each final block that does not bear it out.
const FADING_ONE_IN: usize = 16;

/// A lost window suspends the urgent limit for one window, and each further one for so many times as long, up to the second.
const BACKOFF: u32 = 4;
const LONGEST_SUSPENSION_WINDOWS: u32 = 64;

/// Whether most of the latest transfers were urgent.
#[derive(Debug, Default)]
pub(crate) struct Urgency {
    lead: usize,
}

impl Urgency {
    /// Counts a transfer at the final `height`.
    pub(crate) fn note(&mut self, rules: &Rules, height: Height, transfer: &Transfer) {
        let is_urgent =
            (height + 1..=height + rules.span(URGENT_BLOCKS)).contains(&transfer.payment.last_height());
        self.lead = if is_urgent { (self.lead + 1).min(2 * MAJORITY) } else { self.lead.saturating_sub(1) };
    }

    /// Counts enough of a final block's transfers to turn the verdict.
    pub(super) fn sample(&mut self, rules: &Rules, block: &Block) {
        block
            .body()
            .transfers()
            .iter()
            .take(2 * MAJORITY)
            .for_each(|it| self.note(rules, block.header().height - 1, it));
    }

    pub(crate) fn is_urgent(&self) -> bool {
        self.lead >= MAJORITY
    }
}

/// How many urgent transfers a block may hold: twice what one has lately been seen to carry.
#[derive(Debug)]
pub(super) struct UrgentLimit {
    window: Duration,
    carried: usize,
    /// For how many more blocks a transfer of the last outage may live.
    blocks_left: Height,
    suspension: Duration,
    suspended_until: Time,
    overflows_until: Time,
}

impl UrgentLimit {
    /// There is a `last_block` after a restart, which may have been an outage.
    pub(super) fn new(slot: Duration, last_block: Option<u32>) -> Self {
        Self {
            window: slot * SLOTS_PER_WINDOW as u32,
            carried: last_block.unwrap_or(0) as usize,
            blocks_left: last_block.map_or(0, |_| DEFAULT_REPLAY_WINDOW),
            suspension: Duration::ZERO,
            suspended_until: Time::ZERO,
            overflows_until: Time::ZERO,
        }
    }

    pub(super) fn on_final(&mut self, transfers: u32) {
        self.blocks_left = self.blocks_left.saturating_sub(1);
        self.carried -= self.carried / FADING_ONE_IN;
        self.on_carried(transfers as usize);
    }

    pub(super) fn on_carried(&mut self, transfers: usize) {
        self.carried = self.carried.max(transfers);
    }

    /// A window was skipped, and the size of its blocks may be why.
    pub(super) fn on_overshoot(&mut self, now: Time) {
        let longest = self.window * LONGEST_SUSPENSION_WINDOWS;
        let last = if now < self.suspended_until + longest { self.suspension } else { Duration::ZERO };
        let is_confirmed = now < self.overflows_until;
        self.suspension = if is_confirmed { longest } else { (last * BACKOFF).clamp(self.window, longest) };
        (self.suspended_until, self.carried) = (now + self.suspension, 0);
    }

    /// The links drop or hold up large blocks. A fault does that too, so it lasts only if a window is then lost.
    pub(super) fn on_overflow(&mut self, now: Time) {
        (self.overflows_until, self.carried) = (now + self.window, 0);
    }

    /// The chain stands because validators are away, which may also be what lost those windows.
    pub(super) fn on_outage(&mut self) {
        (self.suspension, self.suspended_until) = (Duration::ZERO, Time::ZERO);
        self.blocks_left = DEFAULT_REPLAY_WINDOW;
    }

    /// It is zero long after an outage, and while it is suspended.
    pub(super) fn at(&self, now: Time) -> usize {
        if self.blocks_left == 0 || now < self.suspended_until.max(self.overflows_until) {
            0
        } else {
            (2 * self.carried).max(LEAST_URGENT_LIMIT)
        }
    }
}
