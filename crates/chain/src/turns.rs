//! Whose turn it is, when validators want more of something than there is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::{Stake, ValidatorId};

/// A line for each validator. Those that keep theirs filled are served in proportion to their stakes, however often each
/// asks and among however many keys a stake is split.
///
/// Whatever one is given is compared with what it would have got, had that been shared by stake among all who are asking.
/// The one that is least ahead goes next. Nothing is saved up by waiting or by staying away.
#[derive(Debug, Clone)]
pub struct Turns<T> {
    stakes: Arc<[Stake]>,
    /// Of those that wait or are ahead.
    lines: BTreeMap<ValidatorId, Line<T>>,
    waiting: usize,
}

#[derive(Debug, Clone)]
struct Line<T> {
    items: VecDeque<T>,
    stake: Stake,
    /// How far ahead it is, in cost for each unit of its stake.
    lead: f64,
}

impl<T> Turns<T> {
    /// For validators with these `stakes`. Any other counts for the least that there can be.
    pub fn new(stakes: Arc<[Stake]>) -> Self {
        Self { stakes, lines: BTreeMap::new(), waiting: 0 }
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    /// How many items wait in the line of `peer`.
    pub fn waiting(&self, peer: ValidatorId) -> usize {
        self.lines.get(&peer).map_or(0, |line| line.items.len())
    }

    /// Puts `item` at the end of the line of `peer`.
    pub fn push(&mut self, peer: ValidatorId, item: T) {
        self.waiting += 1;
        self.line(peer).items.push_back(item);
    }

    /// Puts what is left of an item back at the head of its line.
    pub fn put_back(&mut self, peer: ValidatorId, item: T) {
        self.waiting += 1;
        self.line(peer).items.push_front(item);
    }

    /// The next item of those whose peer `is_eligible`. Among equals the larger stake goes first, so a crowd of small keys
    /// does not stand in its way.
    pub fn pop(&mut self, is_eligible: impl Fn(ValidatorId) -> bool) -> Option<(ValidatorId, T)> {
        let waiting =
            self.lines.iter_mut().filter(|(peer, line)| !line.items.is_empty() && is_eligible(**peer));
        // Numbers that are not negative are in the order of their bits.
        let (&peer, line) = waiting.min_by_key(|(_, line)| (line.lead.to_bits(), Reverse(line.stake)))?;
        self.waiting -= 1;
        Some((peer, line.items.pop_front()?))
    }

    /// Takes from the head of each line the items that are `stale`.
    pub fn pop_stale(&mut self, is_stale: impl Fn(&T) -> bool) -> Vec<(ValidatorId, T)> {
        let mut stale = Vec::new();
        for (&peer, line) in &mut self.lines {
            let count = line.items.iter().take_while(|item| is_stale(item)).count();
            stale.extend(line.items.drain(..count).map(|item| (peer, item)));
        }
        self.waiting -= stale.len();
        stale
    }

    /// Notes that `peer` has been given something that costs so much.
    pub fn charge(&mut self, peer: ValidatorId, cost: usize) {
        let line = self.line(peer);
        line.lead += cost as f64 / line.stake as f64;
        let due = cost as f64 / self.lines.values().map(|line| line.stake as f64).sum::<f64>();
        self.lines.retain(|_, line| {
            line.lead = if line.lead > due { line.lead - due } else { 0.0 };
            line.lead > 0.0 || !line.items.is_empty()
        });
    }

    /// Forgets who is ahead, unless something waits. For when there has been enough for all.
    pub fn forgive(&mut self) {
        if self.is_empty() {
            self.lines.clear();
        }
    }

    fn line(&mut self, peer: ValidatorId) -> &mut Line<T> {
        let stake = self.stakes.get(usize::from(peer)).map_or(1, |&stake| stake.max(1));
        self.lines.entry(peer).or_insert(Line { items: VecDeque::new(), stake, lead: 0.0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The part that the first validator gets, with items that cost 10, while all keep asking and the others' cost `theirs`.
    fn part_of_first(stakes: Vec<Stake>, theirs: usize) -> f64 {
        let (mut turns, mut given) = (Turns::new(stakes.as_slice().into()), [0; 2]);
        (0..stakes.len())
            .for_each(|peer| turns.push(peer as ValidatorId, if peer == 0 { 10 } else { theirs }));
        for _ in 0..20_000 {
            let (peer, cost) = turns.pop(|_| true).unwrap();
            turns.charge(peer, cost);
            turns.push(peer, cost);
            given[usize::from(peer != 0)] += cost;
        }
        given[0] as f64 / (given[0] + given[1]) as f64
    }

    #[test]
    fn a_stake_gets_the_same_part_in_one_key_or_in_many_and_whatever_it_asks_for() {
        for (keys, cost) in [1, 19, 190].into_iter().flat_map(|keys| [1, 10, 50].map(|cost| (keys, cost))) {
            let part = part_of_first([vec![1_000], vec![19_000 / keys; keys as usize]].concat(), cost);
            assert!((0.045..0.06).contains(&part), "{part} beside {keys} keys whose items cost {cost}");
        }
    }

    #[test]
    fn one_who_has_had_nothing_does_not_wait_for_a_crowd_of_smaller_keys() {
        let mut turns = Turns::new([vec![1; 100], vec![2]].concat().into());
        (0..=100).for_each(|peer| turns.push(peer, ()));
        assert_eq!(turns.pop(|_| true), Some((100, ())));
    }
}
