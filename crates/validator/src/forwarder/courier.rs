//! Paces what we forward to a leader, and finds what was lost on the way.
//!
//! Every validator sends to the same leader at once. If each sent all it had, and again whenever an answer was late, a
//! leader that fell behind would be buried, and so would the next. So only so much may be unanswered, the wait for an
//! answer grows while answers are late, and a congested leader is left alone for a moment.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_chain::{MAX_BLOCK_TRANSFERS, TransferId, ValidatorId};

use crate::Time;
use crate::message::TRANSFERS_PER_MESSAGE;
use crate::policy::Timing;
use crate::policy::forwarder::{CREDIT_STEP, GAP_PER_VALIDATOR, LEAST_CREDIT, MAX_AT_ONCE};

#[derive(Debug)]
struct Datagram {
    ids: Vec<TransferId>,
    /// When the answer would come if the leader took no time, and when it counts as lost.
    expected_at: Time,
    lost_at: Time,
}

#[derive(Debug)]
pub(super) struct Courier {
    timing: Timing,
    /// What may be unanswered at first: between all validators two blocks, or less while leaders' links overflow.
    base_credit: usize,
    most_base_credit: usize,
    unsent: VecDeque<TransferId>,
    /// The least time from a datagram to a next one that is not full, and when that is over.
    gap: Duration,
    gap_until: Time,
    next_number: u32,
    /// To any leader. Those to an earlier one are still sent again if they were lost, but use no credit.
    unanswered: BTreeMap<u32, (ValidatorId, Datagram)>,

    leader: Option<ValidatorId>,
    in_flight: usize,
    /// How many transfers it has taken, and how many were lost.
    fates: [usize; 2],
    credit: usize,
    /// How much later than the wires explain an answer may come.
    slack: Duration,
    paused_until: Time,
}

impl Courier {
    pub(super) fn new(validators: usize, timing: Timing, first_number: u32) -> Self {
        let base_credit = (2 * MAX_BLOCK_TRANSFERS / validators).max(LEAST_CREDIT);
        Self {
            timing,
            most_base_credit: base_credit,
            fates: [0; 2],
            base_credit,
            unsent: VecDeque::new(),
            gap: (GAP_PER_VALIDATOR * validators as u32).min(timing.tick),
            gap_until: Time::ZERO,
            next_number: first_number,
            unanswered: BTreeMap::new(),
            leader: None,
            in_flight: 0,
            credit: 0,
            slack: Duration::ZERO,
            paused_until: Time::ZERO,
        }
    }

    pub(super) fn push_new(&mut self, id: TransferId) {
        self.unsent.push_back(id);
    }

    /// These have waited longest, so they go first.
    pub(super) fn push_old(&mut self, ids: Vec<TransferId>) {
        ids.into_iter().rev().for_each(|id| self.unsent.push_front(id));
    }

    /// Sends to `leader` from now on. A validator that has lately got `usual` transfers into a block may start with
    /// that much more credit.
    pub(super) fn aim(&mut self, leader: ValidatorId, usual: usize) {
        if self.leader.replace(leader) != Some(leader) {
            // A fresh start with each leader would bury them all in turn. One liar that answers nothing costs little.
            let [taken, lost] = std::mem::take(&mut self.fates);
            // Less than a whole credit, lost on a bad wire or with a dead leader, has buried nobody.
            let next = if lost > taken.max(self.base_credit) {
                self.base_credit / CREDIT_STEP
            } else {
                self.base_credit * CREDIT_STEP
            };
            self.base_credit = next.clamp(LEAST_CREDIT, self.most_base_credit);
            let theirs = self.unanswered.values().filter(|&&(to, _)| to == leader);
            self.in_flight = theirs.map(|(_, datagram)| datagram.ids.len()).sum();
            (self.credit, self.slack, self.paused_until) =
                (self.base_credit + usual, Duration::ZERO, Time::ZERO);
        }
    }

    /// When there is next something to send.
    pub(super) fn deadline(&self) -> Option<Time> {
        let due = if self.unsent.len() >= TRANSFERS_PER_MESSAGE { Time::ZERO } else { self.gap_until };
        let blocked = self.unsent.is_empty() || (self.leader.is_some() && self.in_flight >= self.credit);
        (!blocked).then(|| due.max(self.paused_until))
    }

    /// Takes from the front those that need no sending after all. They use no credit, so it must not pace them.
    pub(super) fn take_needless(&mut self, is_needless: impl Fn(&TransferId) -> bool) -> Vec<TransferId> {
        let count = self.unsent.iter().take(MAX_AT_ONCE).take_while(|id| is_needless(id)).count();
        self.unsent.drain(..count).collect()
    }

    /// As many as may be sent now.
    pub(super) fn take(&mut self, now: Time) -> Vec<TransferId> {
        let waiting = self.unsent.len();
        let ripe = if now >= self.gap_until { waiting } else { waiting - waiting % TRANSFERS_PER_MESSAGE };
        self.gap_until = now + self.gap;
        // Credit may be overdrawn to fill a datagram, or each answer would set off one as empty as the last.
        let room = self.credit.saturating_sub(self.in_flight).next_multiple_of(TRANSFERS_PER_MESSAGE);
        self.unsent.drain(..ripe.min(room).min(MAX_AT_ONCE)).collect()
    }

    /// Numbers a datagram for `leader`, whose answer the wires would bring at `expected_at`.
    pub(super) fn track(&mut self, leader: ValidatorId, ids: Vec<TransferId>, expected_at: Time) -> u32 {
        self.in_flight += if self.leader == Some(leader) { ids.len() } else { 0 };
        self.next_number = self.next_number.wrapping_add(1);
        let lost_at = expected_at + self.timing.jitter + self.slack.max(self.drain_time());
        self.unanswered.insert(self.next_number, (leader, Datagram { ids, expected_at, lost_at }));
        self.next_number
    }

    /// How long the leader may take to get through what is in flight, if everyone has sent it as much as we have.
    fn drain_time(&self) -> Duration {
        self.timing.intake_drain * self.in_flight.min(self.base_credit * 2) as u32 / self.base_credit as u32
    }

    /// Says whether this answers a datagram of ours.
    pub(super) fn on_taken(&mut self, now: Time, from: ValidatorId, number: u32, congested: bool) -> bool {
        let ours = self.unanswered.get(&number).is_some_and(|&(to, _)| to == from);
        let Some((_, datagram)) = ours.then(|| self.unanswered.remove(&number)).flatten() else {
            return false;
        };
        if self.leader == Some(from) {
            self.in_flight -= datagram.ids.len();
            self.fates[0] += datagram.ids.len();
            self.slack = (self.slack * 15 / 16).max(now.saturating_since(datagram.expected_at) * 3 / 2);
            if congested {
                (self.credit, self.paused_until) = (self.base_credit, now + self.timing.congestion_pause);
            } else {
                self.credit =
                    (self.credit + datagram.ids.len()).min(MAX_BLOCK_TRANSFERS.max(self.base_credit));
            }
        }
        true
    }

    /// The transfers in the datagrams that now count as lost.
    pub(super) fn take_lost(&mut self, now: Time) -> Vec<TransferId> {
        let (mut lost, mut from_leader) = (Vec::new(), 0);
        for (_, (to, datagram)) in self.unanswered.extract_if(.., |_, (_, datagram)| now >= datagram.lost_at)
        {
            from_leader += if self.leader == Some(to) { datagram.ids.len() } else { 0 };
            lost.extend(datagram.ids);
        }
        if from_leader > 0 {
            self.in_flight -= from_leader;
            self.fates[1] += from_leader;
            self.credit = self.credit.saturating_sub(from_leader).max(self.base_credit);
            self.slack = (self.slack * 2 + self.timing.tick).min(self.timing.silence);
        }
        lost
    }
}
