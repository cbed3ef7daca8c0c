//! The restart rule, in a model of whole windows.
//!
//! A validator that has lost its disk asks for everyone's highest certificate. With answers from 60% of the stake, all
//! of it voting, and the highest in window `C`, it votes only from window `C + margin` on. That must be beyond all its
//! old votes.
//!
//! The model takes two facts from the real code, which `rules/ahead.rs` tests: a validator votes at most
//! `SKIP_AHEAD_WINDOWS + 1` windows beyond its highest certificate, and logs that certificate first. The worst case
//! is that everyone votes that far at once, that the liar signs everything, and that it answers "genesis".

use std::collections::BTreeSet;

use tidewater_chain::Stake;
use tidewater_votor::SKIP_AHEAD_WINDOWS;

const MARGIN: u64 = 2 * SKIP_AHEAD_WINDOWS + 3;
const REACH: u64 = SKIP_AHEAD_WINDOWS + 1;
const LAST_WINDOW: u64 = 4 * REACH;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// The window of the highest certificate on its disk.
    certified: u64,
    /// The highest window that it has voted in, in any of its lives.
    voted: u64,
    /// Whether it has lost its disk, and not yet passed a fence.
    starting: bool,
}

/// Whose answers count towards a fence.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Counted {
    /// The rule.
    Voters,
    AllButTheAsker,
    VotersAndTheAsker,
}

/// Stakes are in percent, and the liar has what the honest leave.
struct Model {
    honest: &'static [Stake],
    /// The first so many validators may lose their disks, at any time and again and again.
    forgetful: usize,
    counted: Counted,
    margin: u64,
}

impl Model {
    fn new(honest: &'static [Stake], forgetful: usize) -> Self {
        Self { honest, forgetful, counted: Counted::Voters, margin: MARGIN }
    }

    /// Whether every fence, in every reachable state, lies beyond the asker's votes.
    fn holds(&self) -> bool {
        let start = vec![Node { certified: 0, voted: REACH, starting: false }; self.honest.len()];
        let (mut seen, mut stack) = (BTreeSet::from([start.clone()]), vec![start]);
        let mut has_returned = false;
        while let Some(nodes) = stack.pop() {
            let mut askers = (0..nodes.len()).filter(|&k| nodes[k].starting);
            if askers.any(|asker| self.lowest_fence(&nodes, asker) <= nodes[asker].voted) {
                return false;
            }
            for next in self.successors(&nodes) {
                has_returned |= nodes.iter().zip(&next).any(|(was, is)| was.starting && !is.starting);
                stack.extend(seen.insert(next.clone()).then_some(next));
            }
        }
        assert!(has_returned, "nobody has passed a fence");
        println!("{:?}: {} states", self.honest, seen.len());
        true
    }

    /// A validator votes on a certificate that can exist, or loses its disk. An old disk is no worse than an empty one.
    fn successors(&self, nodes: &[Node]) -> impl Iterator<Item = Vec<Node>> {
        let exists = |&window: &u64| self.stake_with_liar(|k| nodes[k].voted >= window) >= 60;
        let highest = (0..=LAST_WINDOW).rfind(exists).unwrap_or(0);
        let votes = (0..nodes.len()).flat_map(move |k| {
            // To be ready in the fence's window takes a certificate in the one before. The fence was set in an earlier state,
            // where it was found to lie beyond these votes, so this lets the validator pass any fence that it could have.
            let from = if nodes[k].starting { nodes[k].voted } else { nodes[k].certified + 1 };
            (from..=highest)
                .map(move |certified| (k, Node { certified, voted: certified + REACH, starting: false }))
        });
        let losses = (0..self.forgetful).map(|k| (k, Node { certified: 0, starting: true, ..nodes[k] }));
        votes.chain(losses).map(|(k, node)| {
            let mut next = nodes.to_vec();
            next[k] = node;
            next
        })
    }

    /// The fence if the asker hears only those who know least.
    fn lowest_fence(&self, nodes: &[Node], asker: usize) -> u64 {
        let counts = |k: usize| match self.counted {
            Counted::Voters => !nodes[k].starting,
            Counted::AllButTheAsker => k != asker,
            Counted::VotersAndTheAsker => !nodes[k].starting || k == asker,
        };
        let is_enough =
            |&window: &u64| self.stake_with_liar(|k| counts(k) && nodes[k].certified <= window) >= 60;
        (0..=LAST_WINDOW).find(is_enough).map_or(u64::MAX, |window| window + self.margin)
    }

    fn stake_with_liar(&self, included: impl Fn(usize) -> bool) -> Stake {
        100 - (0..self.honest.len()).filter(|&k| !included(k)).map(|k| self.honest[k]).sum::<Stake>()
    }
}

#[test]
fn the_fence_holds_while_liars_have_under_a_fifth_however_many_forget() {
    for honest in [&[1, 40, 40], &[2, 39, 40], &[10, 40, 40], &[20, 40, 40], &[27, 27, 27]] {
        assert!(Model::new(honest, 1).holds(), "{honest:?}");
    }
    assert!(Model::new(&[10, 10, 80], 2).holds());
    assert!(Model::new(&[27, 27, 27], 3).holds());
    assert!(Model::new(&[1, 1, 39, 40], 2).holds());
}

#[test]
fn a_fence_one_window_nearer_fails() {
    assert!(!Model { margin: MARGIN - 1, ..Model::new(&[1, 40, 40], 1) }.holds());
}

#[test]
fn the_fence_fails_once_liars_have_a_fifth() {
    assert!(!Model::new(&[1, 39, 40], 1).holds());
}

#[test]
fn it_fails_if_the_asker_counts_its_own_answer() {
    assert!(!Model { counted: Counted::VotersAndTheAsker, ..Model::new(&[2, 39, 40], 1) }.holds());
    assert!(!Model { counted: Counted::VotersAndTheAsker, ..Model::new(&[27, 27, 27], 1) }.holds());
}

#[test]
fn it_fails_if_an_answer_counts_from_another_that_has_just_started() {
    assert!(!Model { counted: Counted::AllButTheAsker, ..Model::new(&[1, 1, 39, 40], 2) }.holds());
}
