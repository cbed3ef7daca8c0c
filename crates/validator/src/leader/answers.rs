//! What a leader owes its forwarders: the numbers of the datagrams that it has taken.
//!
//! Answers leave ahead of the leader's own pieces. So each forwarder is answered once in a while, for all that it has
//! sent, and no flood makes that more often. An answer repeats the earlier ones, so one that is lost costs nothing.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use tidewater_chain::ValidatorId;

use crate::message::RUNS_PER_MESSAGE;
use crate::policy::forwarder::GAP_PER_FORWARDER;
use crate::{Time, Traffic};

/// Each traffic of a forwarder has a queue of its own to be told of.
type Line = (ValidatorId, Traffic);

#[derive(Debug, Default)]
struct Account {
    taken: RangeInclusiveSet<u32>,
    is_owed: bool,
}

#[derive(Debug, Default)]
pub(super) struct Answers {
    accounts: BTreeMap<Line, Account>,
    due: VecDeque<(Time, Line)>,
}

impl Answers {
    pub(super) fn on_taken(&mut self, now: Time, line: Line, number: u32) {
        let Account { taken, is_owed } = self.accounts.entry(line).or_default();
        taken.insert(number..=number);
        if let Some(oldest) = taken.first().filter(|_| taken.len() > RUNS_PER_MESSAGE) {
            taken.remove(oldest.clone());
        }
        if !std::mem::replace(is_owed, true) {
            self.due.push_back((now + GAP_PER_FORWARDER * self.accounts.len() as u32, line));
        }
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.due.front().map(|&(at, _)| at)
    }

    /// The next answer that is due.
    pub(super) fn poll(&mut self, now: Time) -> Option<(Line, Vec<RangeInclusive<u32>>)> {
        self.deadline().filter(|&due| now >= due)?;
        let (_, line) = self.due.pop_front()?;
        let account = self.accounts.get_mut(&line)?;
        account.is_owed = false;
        Some((line, account.taken.iter().cloned().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_one_answer_of_one_datagram() {
        let mut answers = Answers::default();
        (0..100_000).for_each(|number| answers.on_taken(Time::ZERO, (1, Traffic::Ordinary), 2 * number));
        assert_eq!(answers.poll(Time::ZERO), None);
        let sizes =
            std::iter::from_fn(|| answers.poll(Time::ZERO + GAP_PER_FORWARDER)).map(|(_, runs)| runs.len());
        assert_eq!(Vec::from_iter(sizes), [RUNS_PER_MESSAGE]);
    }

    #[test]
    fn the_more_forwarders_there_are_the_longer_each_waits() {
        let mut answers = Answers::default();
        (0..1200).for_each(|forwarder| answers.on_taken(Time::ZERO, (forwarder, Traffic::Ordinary), 1));
        assert_eq!(std::iter::from_fn(|| answers.poll(Time::from_millis(100))).count(), 800);
    }

    #[test]
    fn an_answer_repeats_the_earlier_ones() {
        let mut answers = Answers::default();
        let mut answer = |number| {
            answers.on_taken(Time::ZERO, (1, Traffic::Ordinary), number);
            answers.poll(Time::ZERO + GAP_PER_FORWARDER).unwrap().1
        };
        assert_eq!([7, 9, 8].map(&mut answer), [vec![7..=7], vec![7..=7, 9..=9], vec![7..=9]]);
    }
}
