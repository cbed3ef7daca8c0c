//! A queue that shares time equally among connections, however much or little each does in one turn.
//!
//! Unlike the desk's turns it holds no items, and learns what a turn cost only when it is over.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Id;

/// How much time a new or quiet connection may use before it has to wait for the busy ones: a few requests' worth.
const HEAD_START: Duration = Duration::from_millis(1);

/// A connection's place in a lane: the time that it has used there, counted as [`Lane::share`] is.
#[derive(Clone, Copy, Default)]
pub(super) struct Used(Duration);

pub(super) struct Lane {
    waiting: BTreeSet<(Duration, Id)>,
    /// About what a connection has used by now, if it has been busy all along.
    share: Duration,
}

impl Default for Lane {
    fn default() -> Self {
        Self { waiting: BTreeSet::new(), share: HEAD_START }
    }
}

impl Lane {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A connection that is waiting keeps its place.
    pub(super) fn enter(&mut self, id: Id, Used(used): &mut Used) {
        if !self.waiting.contains(&(*used, id)) {
            *used = (*used).max(self.share - HEAD_START);
            self.waiting.insert((*used, id));
        }
    }

    pub(super) fn leave(&mut self, id: Id, Used(used): Used) {
        self.waiting.remove(&(used, id));
    }

    /// Takes out the one that has used least.
    pub(super) fn next(&mut self) -> Option<Id> {
        let (used, id) = self.waiting.pop_first()?;
        self.share = self.share.max(used);
        Some(id)
    }

    /// Counts a turn. The share grows with every turn, or a flow of newcomers would keep the others out for ever.
    /// It grows at only half of the fair pace, or those who stay busy would never use their head start up.
    pub(super) fn charge(&mut self, Used(used): &mut Used, time: Duration) {
        *used += time;
        self.share += time / (2 * (self.waiting.len() as u32 + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves `turns` among connections that always want more, each turn taking `micros[id]`. Returns whose they were.
    fn serve(lane: &mut Lane, used: &mut [Used], micros: &[u64], turns: usize) -> Vec<Id> {
        (0..).zip(&mut *used).for_each(|(id, used)| lane.enter(id, used));
        let turn = |_| {
            let id = lane.next().unwrap();
            lane.charge(&mut used[id as usize], Duration::from_micros(micros[id as usize]));
            lane.enter(id, &mut used[id as usize]);
            id
        };
        (0..turns).map(turn).collect()
    }

    #[test]
    fn a_costly_turn_comes_as_much_more_rarely() {
        let turns = serve(&mut Lane::default(), &mut [Used::default(); 2], &[10, 1000], 1010);
        assert!((10..=11).contains(&turns.iter().filter(|&&id| id == 1).count()));
    }

    #[test]
    fn a_newcomer_goes_ahead_of_the_busy_but_not_for_long() {
        let (mut lane, mut used) = (Lane::default(), vec![Used::default(); 100]);
        serve(&mut lane, &mut used, &[100; 100], 10_000);
        used.push(Used::default());
        let turns = serve(&mut lane, &mut used, &[100; 101], 20);
        assert!(turns[..8].iter().all(|&id| id == 100) && !turns[12..].contains(&100), "{turns:?}");
    }

    #[test]
    fn endless_newcomers_starve_nobody() {
        let (mut lane, mut old) = (Lane::default(), Used::default());
        lane.charge(&mut old, 5 * HEAD_START);
        lane.enter(0, &mut old);
        assert!((1..250).any(|id| {
            let mut new = Used::default();
            lane.enter(id, &mut new);
            let served = lane.next();
            lane.charge(&mut new, HEAD_START / 10);
            served == Some(0)
        }));
    }

    mod known_issues {
        use super::*;

        /// As for a request that really takes three milliseconds.
        #[test]
        #[should_panic(expected = "its answer waits")]
        fn one_long_turn_does_not_hold_up_an_answer_beside_a_crowd() {
            const CROWD: usize = 8000;
            const TURN_MICROS: u64 = 50;
            let (mut lane, mut used) = (Lane::default(), vec![Used::default(); CROWD + 1]);
            let micros = [TURN_MICROS; CROWD + 1];
            serve(&mut lane, &mut used[..CROWD], &micros, CROWD);
            lane.charge(&mut used[CROWD], Duration::from_millis(3));
            let turns = serve(&mut lane, &mut used, &micros, (10_000_000 / TURN_MICROS) as usize);
            assert!(turns.contains(&(CROWD as Id)), "its answer waits for over ten seconds");
        }
    }
}
