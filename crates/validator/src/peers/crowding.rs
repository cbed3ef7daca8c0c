//! How long a round trip waits for lines and processors that have too much to do.
//!
//! What is overdue is then more likely late than lost, and saying it again would make it later. So whatever we repeat is
//! [spaced out](crate::context::Context::spaced), or a stall would cost more than the machines have, and never end.
//!
//! Pongs show it. Two fifths of the stake must be late before a fifth is on time, so liars cannot feign it. That poll takes
//! seconds in a large committee, and a heal cannot wait so long. So the last few pongs may lower the figure, but never raise it.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_chain::{Committee, Stake, ValidatorId, ValidatorSet, quorum};

use crate::Time;
use crate::context::Context;
use crate::policy::Timing;
use crate::policy::peers::LATEST_PONGS;

#[derive(Debug, Default)]
pub(super) struct Crowding {
    /// What the last poll found.
    polled: Duration,
    poll: Poll,
    /// How late the last few peers to answer were, and when, the newest first.
    latest: VecDeque<(ValidatorId, Duration, Time)>,
}

#[derive(Debug, Default)]
struct Poll {
    on_time: Side,
    late: Side,
}

#[derive(Debug, Default)]
struct Side {
    peers: ValidatorSet,
    stake: Stake,
    answers: Vec<(Duration, Stake)>,
}

impl Crowding {
    /// The wait, which is nothing unless it is over the `jitter`.
    pub(super) fn queue(&self, timing: &Timing) -> Duration {
        if self.polled.is_zero() {
            return Duration::ZERO;
        }
        let mut latest = Vec::from_iter(self.latest.iter().map(|&(_, late, _)| late));
        latest.sort_unstable();
        let queue = self.polled.min(latest[(latest.len() - 1) / 2]).min(timing.longest_queue);
        if queue > timing.jitter { queue } else { Duration::ZERO }
    }

    /// Takes a pong that was so much `late`r than the way to its sender explains.
    pub(super) fn on_pong(&mut self, cx: &Context, committee: &Committee, peer: ValidatorId, late: Duration) {
        let timing = &cx.timing;
        let is_late = late > timing.jitter;
        let side = if is_late { &mut self.poll.late } else { &mut self.poll.on_time };
        // A peer is late only once in a poll, or a few keys could keep their pongs the latest.
        if !side.add(peer, committee.stake(peer), late) && is_late {
            return;
        }
        // Where few are left to answer, those who have gone would keep their places for ever.
        self.latest.retain(|&(other, _, at)| other != peer && cx.now < at + timing.remeasure);
        self.latest.truncate(LATEST_PONGS - 1);
        self.latest.push_front((peer, late, cx.now));
        if committee.reaches(self.poll.on_time.stake, quorum::SOME_HONEST) {
            (self.polled, self.poll) = (Duration::ZERO, Poll::default());
        } else if committee.reaches(self.poll.late.stake, quorum::SOME_ALIVE) {
            self.polled = std::mem::take(&mut self.poll).late.lower_quartile();
        }
    }
}

impl Side {
    fn add(&mut self, peer: ValidatorId, stake: Stake, late: Duration) -> bool {
        let is_new = self.peers.insert(peer);
        if is_new {
            self.stake += stake;
            self.answers.push((late, stake));
        }
        is_new
    }

    /// By stake. Liars may be nearly half of those who are late, and the median would be theirs to choose.
    fn lower_quartile(mut self) -> Duration {
        self.answers.sort_unstable();
        let mut passed = 0;
        let is_reached = |&(_, stake): &(Duration, Stake)| {
            passed += stake;
            passed > self.stake / 4
        };
        self.answers.into_iter().find(is_reached).map_or(Duration::ZERO, |(late, _)| late)
    }
}
