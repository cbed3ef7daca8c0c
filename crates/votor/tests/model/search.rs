//! Breadth-first search. Every step adds one vote, so no state comes back in a later level, and only two levels are
//! in memory at once.

use std::collections::BTreeMap;
use std::num::NonZero;

use foldhash::HashSet;

use crate::properties::{Judge, Violation};
use crate::steps::Steps;
use crate::world::{Bits, State, World, members};

#[derive(Default)]
pub(crate) struct Report {
    pub(crate) states: usize,
    /// Every vote that was cast, and every certificate that was made, in any state.
    pub(crate) votes: Bits,
    pub(crate) certificates: Bits,
    /// For each violation found, a state with the fewest votes.
    pub(crate) violations: BTreeMap<Violation, State>,
}

impl Report {
    fn absorb(&mut self, other: Self) {
        self.states += other.states;
        self.votes |= other.votes;
        self.certificates |= other.certificates;
        for (violation, state) in other.violations {
            self.violations.entry(violation).or_insert(state);
        }
    }
}

/// Visits every reachable state, or stops at the first level that has a violation for which `stop` holds.
pub(crate) fn explore(world: &World, stop: impl Fn(Violation) -> bool) -> Report {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let mut workers: Vec<_> = (0..threads).map(|_| (Steps::new(world), Judge::new(world))).collect();
    let (mut report, mut level) = (Report::default(), vec![State::default()]);
    while !level.is_empty() && !report.violations.keys().any(|&violation| stop(violation)) {
        let shares = workers.iter_mut().zip(level.chunks(level.len().div_ceil(threads)));
        let results: Vec<_> = std::thread::scope(|scope| {
            let running: Vec<_> = shares
                .map(|((steps, judge), share)| scope.spawn(|| visit(world, steps, judge, share)))
                .collect();
            running.into_iter().map(|thread| thread.join().expect("no worker panics")).collect()
        });
        level.clear();
        for (found, successors) in results {
            report.absorb(found);
            level.extend(successors);
        }
        level.sort_unstable();
        level.dedup();
    }
    report
}

fn visit(world: &World, steps: &mut Steps, judge: &mut Judge, states: &[State]) -> (Report, HashSet<State>) {
    let (mut report, mut successors) =
        (Report { states: states.len(), ..Report::default() }, HashSet::default());
    for state in states {
        let certificates = steps.certificates(state, true);
        report.certificates |= certificates;
        if let Some(violation) = judge.judge(steps, state, certificates) {
            report.violations.entry(violation).or_insert(*state);
        }
        for node in 0..world.honest.len() {
            let votes = steps.next_votes(state, certificates, node);
            report.votes |= votes;
            successors.extend(members(votes).map(|vote| {
                let mut next = *state;
                next[node] |= 1 << vote;
                canonical(world, next)
            }));
        }
    }
    (report, successors)
}

/// Validators of equal stake are interchangeable, so their logs are kept sorted.
fn canonical(world: &World, mut state: State) -> State {
    let mut first = 0;
    for equals in world.honest.chunk_by(|a, b| a == b) {
        state[first..][..equals.len()].sort_unstable();
        first += equals.len();
    }
    state
}
