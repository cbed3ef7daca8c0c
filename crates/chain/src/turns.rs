//! Whose turn it is, when validators want more of something than there is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::{Stake, ValidatorId};

/// Each of those who ask counts for at least an equal part of this share of the stake, so a very small validator is not starved
/// by a large one. It is also the most that any number of keys can gain together.
const FLOORS: f64 = 0.05;

/// A line for each validator. Those that keep theirs filled are served in proportion to their stakes, however often each
/// asks and among however many keys a stake is split.
///
/// Whatever one is given is compared with what it would have got, had that been shared by stake among all who are asking.
/// The one that is least ahead goes next. Nothing is saved up by waiting or by staying away, but a place among equals.
#[derive(Debug, Clone)]
pub struct Turns<T, K = ValidatorId> {
    stakes: Arc<[Stake]>,
    /// [`FLOORS`] of their sum.
    floors: f64,
    /// Of those that wait or are ahead.
    lines: BTreeMap<K, Line<T>>,
    waiting: usize,
    /// Counts the items that have come, and the times that leads have changed.
    clock: u64,
    /// A validator keeps its place while it is away. Otherwise one who seldom asks could find a crowd before it each time, and
    /// be turned away before that had been served.
    places: Vec<Place>,
    /// Whether the last turn went to a larger stake past one that had waited longer.
    has_overtaken: bool,
}

#[derive(Debug, Clone)]
struct Line<T> {
    items: VecDeque<T>,
    stake: Stake,
    /// How far ahead it is, in cost for each unit of its stake.
    lead: f64,
    place: Place,
}

/// Among those who are equally far ahead, the least goes first. For one who is no validator, it begins when it comes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// When it was last served or ahead, and the bits of that lead, for many leads can end at once.
    ahead_at: u64,
    last_lead: u64,
}

impl Place {
    fn at(clock: u64) -> Self {
        Self { ahead_at: clock, last_lead: 0 }
    }
}

impl<T, K: Copy + Ord + Into<usize>> Turns<T, K> {
    /// For validators with these `stakes`. Any other counts for the least that there can be.
    pub fn new(stakes: Arc<[Stake]>) -> Self {
        let places = vec![Place::default(); stakes.len()];
        let floors = FLOORS * stakes.iter().map(|&stake| stake as f64).sum::<f64>();
        Self { stakes, floors, lines: BTreeMap::new(), waiting: 0, clock: 0, places, has_overtaken: false }
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    /// How many items wait in the line of `peer`.
    pub fn waiting(&self, peer: K) -> usize {
        self.lines.get(&peer).map_or(0, |line| line.items.len())
    }

    /// Puts `item` at the end of the line of `peer`.
    pub fn push(&mut self, peer: K, item: T) {
        self.line_for_item(peer).push_back(item);
    }

    /// Puts what is left of an item back at the head of its line.
    pub fn put_back(&mut self, peer: K, item: T) {
        self.line_for_item(peer).push_front(item);
    }

    /// The next item of those whose peer `is_eligible`. Among equals the larger stake goes first, so a crowd of small keys
    /// does not stand in its way. But not twice running, or keys that ask in rotation would keep a smaller one out.
    pub fn pop(&mut self, is_eligible: impl Fn(K) -> bool) -> Option<(K, T)> {
        let waiting = self.lines.iter().filter(|(peer, line)| !line.items.is_empty() && is_eligible(**peer));
        // Numbers that are not negative are in the order of their bits.
        let (&oldest, _) = waiting.clone().min_by_key(|(_, it)| (it.lead.to_bits(), it.place))?;
        let (&largest, _) = waiting.min_by_key(|(_, it)| (it.lead.to_bits(), Reverse(it.stake), it.place))?;
        let peer = if self.has_overtaken { oldest } else { largest };
        self.has_overtaken = peer != oldest;
        let line = self.lines.get_mut(&peer)?;
        let (item, lead) = (line.items.pop_front()?, line.lead);
        line.place = Place::at(self.clock);
        self.waiting -= 1;
        // Nobody who could take this turn is behind it. Were it ahead all the same, it would run up a debt for what nobody
        // else could have had, and get nothing while it paid that off.
        self.advance(lead);
        Some((peer, item))
    }

    /// Takes from the head of each line the items that are `stale`.
    pub fn pop_stale(&mut self, is_stale: impl Fn(&T) -> bool) -> Vec<(K, T)> {
        let mut stale = Vec::new();
        for (&peer, line) in &mut self.lines {
            let count = line.items.iter().take_while(|item| is_stale(item)).count();
            stale.extend(line.items.drain(..count).map(|item| (peer, item)));
        }
        self.waiting -= stale.len();
        stale
    }

    /// Notes that `peer` has been given something that costs so much.
    pub fn charge(&mut self, peer: K, cost: usize) {
        let stake = self.line(peer).stake;
        let floor = self.floors / self.lines.len() as f64;
        let weight = |stake: Stake| floor.max(stake as f64);
        self.line(peer).lead += cost as f64 / weight(stake);
        self.advance(cost as f64 / self.lines.values().map(|line| weight(line.stake)).sum::<f64>());
    }

    /// Forgets who is ahead, unless something waits. For when there has been enough for all.
    pub fn forgive(&mut self) {
        if self.is_empty() {
            self.lines.clear();
        }
    }

    /// Takes `due` off every lead.
    fn advance(&mut self, due: f64) {
        self.clock += 1;
        self.lines.retain(|&peer, line| {
            if line.lead > 0.0 {
                line.place = Place { ahead_at: self.clock, last_lead: line.lead.to_bits() };
            }
            if let Some(kept) = self.places.get_mut(peer.into()) {
                *kept = line.place;
            }
            line.lead = if line.lead > due { line.lead - due } else { 0.0 };
            line.lead > 0.0 || !line.items.is_empty()
        });
    }

    fn line_for_item(&mut self, peer: K) -> &mut VecDeque<T> {
        self.waiting += 1;
        self.clock += 1;
        let (place, is_validator) = (Place::at(self.clock), peer.into() < self.places.len());
        let line = self.line(peer);
        if line.items.is_empty() && !is_validator {
            line.place = place;
        }
        &mut line.items
    }

    fn line(&mut self, peer: K) -> &mut Line<T> {
        let stake = self.stakes.get(peer.into()).map_or(1, |&stake| stake.max(1));
        let place = self.places.get(peer.into()).copied().unwrap_or_default();
        self.lines.entry(peer).or_insert(Line { items: VecDeque::new(), stake, lead: 0.0, place })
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
        (0..=100_u16).for_each(|peer| turns.push(peer, ()));
        assert_eq!(turns.pop(|_| true), Some((100, ())));
    }
}
