//! How far behind our own workers are, and how fast they work while they are.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// Jobs are taken to end in the order in which they began, which is nearly so.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    /// When each unfinished job was handed out, how much work it is, and how much had been done by then.
    waiting: VecDeque<(Time, usize, usize)>,
    done: usize,
}

impl Backlog {
    /// `work` is in checks of one transfer.
    pub(crate) fn on_begun(&mut self, now: Time, work: usize) {
        self.waiting.push_back((now, work, self.done));
    }

    pub(crate) fn on_done(&mut self) {
        self.done += self.waiting.pop_front().map_or(0, |(_, work, _)| work);
    }

    /// The work done a second, if the oldest job has waited `behind` or longer. The workers have then had no rest, so this
    /// is all that they can do, whoever sent the work and however it was timed.
    pub(crate) fn throughput(&self, now: Time, behind: Duration) -> Option<f64> {
        let &(since, _, done_before) = self.waiting.front().filter(|&&(since, ..)| now >= since + behind)?;
        Some((self.done - done_before) as f64 / (now - since).as_secs_f64())
    }
}
