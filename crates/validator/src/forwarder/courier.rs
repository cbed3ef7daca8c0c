//! Paces one kind of traffic that we forward to a leader, and finds what was lost on the way.
//!
//! Every validator sends to the same leader at once. If each sent all it had, and again whenever an answer was late, a
//! leader that fell behind would be buried. So only so much may be unanswered, and a datagram counts as lost only once a
//! later one has been answered. Silence is met with a single datagram, at growing intervals, whose answer tells all.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidewater_chain::{DEFAULT_BLOCK_LIMIT, ValidatorId};

use super::outbox::Handle;
use crate::message::TRANSFERS_PER_MESSAGE;
use crate::policy::Timing;
use crate::policy::forwarder::{GAP_PER_FORWARDER, MAX_AT_ONCE};
use crate::{Time, Traffic};

#[derive(Debug)]
struct Datagram {
    handles: Vec<Handle>,
    /// When the answer would come if nothing held it up.
    expected_at: Time,
}

/// How things stand with one leader. Nothing of it is carried over, so a liar can spoil only its own turn.
#[derive(Debug, Default)]
struct Line {
    leader: Option<ValidatorId>,
    unanswered: BTreeMap<u32, Datagram>,
    /// How many transfers those hold; and how many they may, in the credit that we are given and that which we have earned.
    in_flight: usize,
    given: usize,
    earned: usize,
    /// The bound on those two together.
    most: usize,
    paused_until: Time,
    /// The latest `expected_at` of a datagram that has been answered.
    answered_up_to: Time,
    /// When we last had an answer or tried for one, and how many tries there have been since an answer.
    silent_since: Time,
    tries: u32,
    /// The datagram of the last try has yet to leave. It needs no credit, for that may be overdrawn.
    owes_try: bool,
}

impl Line {
    fn credit_left(&self) -> usize {
        let left = (self.given + self.earned).min(self.most).saturating_sub(self.in_flight);
        left.max(self.owes_try.into())
    }
}

#[derive(Debug)]
pub(super) struct Courier {
    traffic: Traffic,
    timing: Timing,
    full_block: usize,
    unsent: VecDeque<Handle>,
    /// The guardian's orders, which wait for no credit and no pause.
    urgent: Vec<Handle>,
    /// When each of the latest new transfers came, as far as a block would hold them.
    arrivals: VecDeque<Time>,
    /// The longest that a leader holds back its answer.
    answer_wait: Duration,
    /// No datagram that is not full leaves sooner.
    gap_until: Time,
    next_number: u32,
    line: Line,
    congested_until: Time,
}

impl Courier {
    pub(super) fn new(
        traffic: Traffic,
        validators: usize,
        full_block: usize,
        timing: Timing,
        first_number: u32,
    ) -> Self {
        Self {
            traffic,
            timing,
            full_block,
            unsent: VecDeque::new(),
            urgent: Vec::new(),
            arrivals: VecDeque::new(),
            answer_wait: GAP_PER_FORWARDER * validators as u32,
            gap_until: Time::ZERO,
            next_number: first_number,
            line: Line::default(),
            congested_until: Time::ZERO,
        }
    }

    pub(super) fn begin_epoch(&mut self, full_block: usize, timing: Timing) {
        (self.full_block, self.timing) = (full_block, timing);
    }

    pub(super) fn push_new(&mut self, now: Time, handle: Handle) {
        self.arrivals.truncate(self.full_block - 1);
        self.arrivals.push_front(now);
        self.unsent.push_back(handle);
    }

    /// These have waited longest, so they go first.
    pub(super) fn push_old(&mut self, handles: Vec<Handle>) {
        handles.into_iter().rev().for_each(|handle| self.unsent.push_front(handle));
    }

    pub(super) fn push_urgent(&mut self, handle: Handle) {
        self.urgent.push(handle);
    }

    /// A leader has more of this traffic than its next block can take.
    pub(super) fn on_congestion(&mut self, now: Time) {
        self.congested_until = now + self.timing.congestion;
    }

    pub(super) fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until
    }

    pub(super) fn unsent(&self) -> usize {
        self.unsent.len()
    }

    /// About how long the first of the unsent has been here.
    pub(super) fn longest_wait(&self, now: Time) -> Duration {
        let first = self.unsent.len().min(self.arrivals.len()).checked_sub(1);
        first.map_or(Duration::ZERO, |place| now.saturating_since(self.arrivals[place]))
    }

    /// How many new transfers have come in the last two slots, which is how long a slow leader takes to answer.
    pub(super) fn inflow(&self, now: Time) -> usize {
        self.arrivals.partition_point(|&at| now < at + self.timing.slot * 2)
    }

    /// Sends to `leader` from now on, with at least this `credit` beside what we earn. What the last one has not answered is missed, like all
    /// else that it has left out, when its window is over.
    pub(super) fn aim(&mut self, leader: ValidatorId, credit: usize, round_trip: Duration) {
        if self.line.leader != Some(leader) {
            self.line = Line { leader: Some(leader), ..Line::default() };
        }
        self.line.given = self.line.given.max(credit);
        // More than full blocks take in a round trip would only wait where the leader has yet to see it.
        let slots = (round_trip + self.answer_wait + self.timing.jitter).div_duration_f64(self.timing.slot);
        self.line.most =
            ((self.full_block as f64 * slots) as usize).max(DEFAULT_BLOCK_LIMIT).min(self.full_block);
    }

    /// When there is next something to send.
    pub(super) fn deadline(&self) -> Option<Time> {
        if !self.urgent.is_empty() {
            return Some(Time::ZERO);
        }
        let Line { leader, paused_until, .. } = self.line;
        let due = if self.unsent.len() >= TRANSFERS_PER_MESSAGE { Time::ZERO } else { self.gap_until };
        let blocked = self.unsent.is_empty() || (leader.is_some() && self.line.credit_left() == 0);
        (!blocked).then(|| due.max(paused_until))
    }

    /// Takes from the front those that need no sending after all. They use no credit, so it must not pace them.
    pub(super) fn take_needless(&mut self, is_needless: impl Fn(Handle) -> bool) -> Vec<Handle> {
        let count = self.unsent.iter().take(MAX_AT_ONCE).take_while(|&&it| is_needless(it)).count();
        self.unsent.drain(..count).collect()
    }

    /// As many as may be sent now. A transfer could be sent later by `slack`, and still reach the same block.
    pub(super) fn take(&mut self, now: Time, slack: Duration) -> Vec<Handle> {
        if !self.urgent.is_empty() {
            return std::mem::take(&mut self.urgent);
        }
        let waiting = self.unsent.len();
        let ripe = if now >= self.gap_until { waiting } else { waiting - waiting % TRANSFERS_PER_MESSAGE };
        if ripe == waiting {
            let fill = (slack / 2).clamp(self.timing.tick / 2, self.timing.longest_fill);
            self.gap_until = now + self.answer_wait.min(fill);
        }
        // Credit may be overdrawn to fill a datagram, or each answer would set off one as empty as the last.
        let left = self.line.credit_left();
        let count = ripe.min(left.next_multiple_of(TRANSFERS_PER_MESSAGE)).min(MAX_AT_ONCE);
        self.unsent.drain(..count).collect()
    }

    /// Numbers a datagram whose answer the wires would bring at `back_at`.
    pub(super) fn track(&mut self, handles: Vec<Handle>, back_at: Time) -> u32 {
        self.line.in_flight += handles.len();
        self.line.owes_try = false;
        self.next_number = self.next_number.wrapping_add(1);
        let number = self.traffic.number(self.next_number);
        self.line.unanswered.insert(number, Datagram { handles, expected_at: back_at + self.answer_wait });
        number
    }

    /// Says whether this answers a datagram that was waiting for it. Each transfer that is taken earns credit for another.
    pub(super) fn on_taken(&mut self, now: Time, from: ValidatorId, runs: &[RangeInclusive<u32>]) -> bool {
        let line = &mut self.line;
        let mut is_news = false;
        for run in runs.iter().filter(|run| line.leader == Some(from) && !run.is_empty()) {
            for (_, Datagram { handles, expected_at }) in line.unanswered.extract_if(run.clone(), |_, _| true)
            {
                line.in_flight -= handles.len();
                line.earned += handles.len();
                line.answered_up_to = line.answered_up_to.max(expected_at);
                (line.silent_since, line.tries, is_news) = (now, 0, true);
            }
        }
        is_news
    }

    /// `leader` has enough to be going on with. If it is the one that we send to, we start over at that time.
    pub(super) fn pause(&mut self, leader: ValidatorId, until: Time) {
        if self.line.leader == Some(leader) {
            (self.line.paused_until, self.line.given, self.line.earned) = (until, 0, 0);
        }
    }

    /// Whether an answer is overdue, so that the leader may have a queue that it has not told us of.
    pub(super) fn is_kept_waiting(&self, now: Time) -> bool {
        self.line.unanswered.values().next().is_some_and(|it| now > it.expected_at + self.timing.jitter)
    }

    /// The transfers to send again.
    pub(super) fn take_lost(&mut self, now: Time) -> Vec<Handle> {
        let (line, mut lost) = (&mut self.line, Vec::new());
        while let Some(oldest) = line.unanswered.first_entry() {
            let expected_at = oldest.get().expected_at;
            if expected_at + self.timing.jitter > line.answered_up_to {
                // Or after an outage we would be silent for as long again.
                let wait =
                    (self.timing.jitter * 2_u32.saturating_pow(line.tries)).min(self.timing.standstill);
                if now < expected_at.max(line.silent_since + self.answer_wait) + wait {
                    break;
                }
                (line.silent_since, line.tries, line.owes_try) = (now, line.tries + 1, true);
            }
            lost.extend(oldest.remove().handles);
        }
        line.in_flight -= lost.len();
        lost
    }
}
