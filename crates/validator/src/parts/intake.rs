//! Transfers that were forwarded to a leader, on their way through the signature check to its queue.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;
use tidewater_chain::{Hash, MAX_BLOCK_TRANSFERS, Transfer, ValidatorId, Window};
use tidewater_ledger::Queue;

use crate::Time;

const QUEUE_CAPACITY: usize = 4 * MAX_BLOCK_TRANSFERS;

/// With this many waiting, forwarders are told to take in no more than they get through.
const CONGESTED: usize = MAX_BLOCK_TRANSFERS * 5 / 4;

/// Once half of this many are unchecked, no peer gets more than a sixteenth of the room.
const MAX_UNCHECKED: usize = 6 * MAX_BLOCK_TRANSFERS;

/// The most transfers remembered in order to spot repeats.
const MAX_REMEMBERED: usize = 10 * MAX_BLOCK_TRANSFERS;

/// Signatures are checked eight at a time, and a job costs two wake-ups, so a few wait a moment for more.
const JOB_TRANSFERS: std::ops::RangeInclusive<usize> = 64..=256;
const BACKLOG_JOB_TRANSFERS: usize = 1024;
const JOB_WAIT: Duration = Duration::from_millis(1);
const MAX_JOBS: usize = 3;

pub(crate) struct Intake {
    pub(crate) queue: Queue,
    unchecked: VecDeque<(ValidatorId, Transfer)>,
    unchecked_from: Vec<usize>,
    /// What we were sent for `window`, so that a repeat costs no second check. These are leaves and not ids, or a
    /// forgery could shut out the real transfer.
    taken: HashSet<Hash, FixedState>,
    window: Window,
    waiting_since: Time,
    jobs: usize,
}

impl Intake {
    pub(crate) fn new(validators: usize, seed: u64) -> Self {
        Self {
            queue: Queue::new(QUEUE_CAPACITY, seed),
            unchecked: VecDeque::new(),
            unchecked_from: vec![0; validators],
            taken: HashSet::with_hasher(FixedState::with_seed(seed)),
            window: Window::default(),
            waiting_since: Time::ZERO,
            jobs: 0,
        }
    }

    /// Says whether there was room.
    pub(crate) fn take(&mut self, now: Time, from: ValidatorId, mut transfers: Vec<Transfer>) -> bool {
        let (total, theirs) = (self.unchecked.len(), &mut self.unchecked_from[usize::from(from)]);
        if total >= MAX_UNCHECKED || (total >= MAX_UNCHECKED / 2 && *theirs >= MAX_UNCHECKED / 16) {
            return false;
        }
        if total == 0 {
            self.waiting_since = now;
        }
        if self.taken.len() >= MAX_REMEMBERED {
            self.taken.clear();
        }
        transfers.retain(|transfer| self.taken.insert(transfer.leaf()));
        *theirs += transfers.len();
        self.unchecked.extend(transfers.into_iter().map(|transfer| (from, transfer)));
        true
    }

    /// Says which window of ours is the next or the current one, if any is near. A transfer that was dropped in one may
    /// succeed in another, and what is left over when none is near is being sent to other leaders.
    pub(crate) fn expect(&mut self, window: Option<Window>) {
        if window != Some(self.window) {
            self.taken.clear();
            self.taken.shrink_to(MAX_BLOCK_TRANSFERS);
        }
        match window {
            Some(window) => self.window = window,
            None => self.queue.clear(),
        }
    }

    /// What waits at the end of our window was checked in vain, so with smaller blocks less may wait.
    pub(crate) fn is_congested(&self, block_transfers: usize) -> bool {
        self.queue.len() + self.unchecked.len() >= CONGESTED.min(2 * block_transfers)
    }

    /// When the next job can start, if there is one.
    pub(crate) fn deadline(&self) -> Option<Time> {
        let wait = if self.unchecked.len() >= *JOB_TRANSFERS.start() { Duration::ZERO } else { JOB_WAIT };
        (self.jobs < MAX_JOBS && !self.unchecked.is_empty()).then_some(self.waiting_since + wait)
    }

    pub(crate) fn poll_job(&mut self, now: Time) -> Option<Vec<(ValidatorId, Transfer)>> {
        self.deadline().filter(|&due| now >= due)?;
        self.jobs += 1;
        // Small jobs keep a slice from waiting behind them; a backlog needs large ones, which spend less time in queues.
        let size = (self.unchecked.len() / 8)
            .clamp(*JOB_TRANSFERS.end(), BACKLOG_JOB_TRANSFERS)
            .min(self.unchecked.len());
        let job: Vec<_> = self.unchecked.drain(..size).collect();
        job.iter().for_each(|&(from, _)| self.unchecked_from[usize::from(from)] -= 1);
        Some(job)
    }

    pub(crate) fn on_job_done(&mut self) {
        self.jobs -= 1;
    }
}
