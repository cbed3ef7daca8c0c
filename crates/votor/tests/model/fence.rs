//! The restart rule, in a model of whole windows.
//!
//! A validator that has lost its disk asks for everyone's highest certificate. With answers from over 60% of stake,
//! and the highest in window `C`, it votes only from window `C + margin` on. That must be beyond all its old votes.
//!
//! The model takes two facts from the real code, which `rules/ahead.rs` tests: a validator votes at most
//! `SKIP_AHEAD_WINDOWS + 1` windows beyond its highest certificate, and logs that certificate first. The worst case
//! is that everyone votes that far at once, that the liar signs everything, and that it answers "genesis".

use std::collections::BTreeSet;

use tidewater_chain::Stake;
use tidewater_votor::SKIP_AHEAD_WINDOWS;

const MARGIN: u64 = 2 * SKIP_AHEAD_WINDOWS + 3;
const REACH: u64 = SKIP_AHEAD_WINDOWS + 1;
const LAST_WINDOW: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// The window of the highest certificate on its disk.
    certified: u64,
    /// The highest window that it has voted in, in any of its lives.
    voted: u64,
}

/// Stakes are in percent, and the liar has what the honest leave.
struct Model {
    honest: &'static [Stake],
    /// The first so many validators may lose their disks, at any time and again and again.
    forgetful: usize,
    counts_own_answer: bool,
    margin: u64,
}

impl Model {
    fn new(honest: &'static [Stake], forgetful: usize) -> Self {
        Self { honest, forgetful, counts_own_answer: true, margin: MARGIN }
    }

    /// Whether every fence, in every reachable state, lies beyond the asker's votes.
    fn holds(&self) -> bool {
        let start = vec![Node { certified: 0, voted: REACH }; self.honest.len()];
        let (mut seen, mut stack) = (BTreeSet::from([start.clone()]), vec![start]);
        while let Some(nodes) = stack.pop() {
            if (0..self.forgetful).any(|asker| self.lowest_fence(&nodes, asker) <= nodes[asker].voted) {
                return false;
            }
            stack.extend(self.successors(&nodes).filter(|next| seen.insert(next.clone())));
        }
        println!("{:?}: {} states", self.honest, seen.len());
        true
    }

    /// A validator learns of a certificate that can exist, or falls back to an older disk.
    fn successors(&self, nodes: &[Node]) -> impl Iterator<Item = Vec<Node>> {
        let exists = |window| self.stake_with_liar(|k| nodes[k].voted >= window) >= 60;
        let moves = (0..nodes.len()).flat_map(|k| (0..=LAST_WINDOW).map(move |window| (k, window)));
        let possible = move |&(k, window): &(usize, u64)| {
            if window > nodes[k].certified { exists(window) } else { k < self.forgetful }
        };
        moves.filter(possible).map(|(k, window)| {
            let mut next = nodes.to_vec();
            next[k] = Node { certified: window, voted: nodes[k].voted.max(window + REACH) };
            next
        })
    }

    /// The fence if the asker hears only those who know least.
    fn lowest_fence(&self, nodes: &[Node], asker: usize) -> u64 {
        let answers_at_most =
            |k: usize, window| nodes[k].certified <= window && (k != asker || self.counts_own_answer);
        let mut windows = nodes[asker].certified..=LAST_WINDOW;
        let lowest = windows.find(|&window| self.stake_with_liar(|k| answers_at_most(k, window)) > 60);
        lowest.map_or(u64::MAX, |window| window + self.margin)
    }

    fn stake_with_liar(&self, included: impl Fn(usize) -> bool) -> Stake {
        100 - (0..self.honest.len()).filter(|&k| !included(k)).map(|k| self.honest[k]).sum::<Stake>()
    }
}

#[test]
fn the_fence_holds_while_liars_and_the_forgetful_have_at_most_a_fifth() {
    assert!(Model::new(&[1, 40, 40], 1).holds());
    assert!(Model::new(&[10, 40, 40], 1).holds());
    assert!(Model::new(&[20, 40, 40], 1).holds());
    assert!(Model::new(&[10, 10, 80], 2).holds());
}

#[test]
fn a_fence_one_window_nearer_fails() {
    assert!(!Model { margin: MARGIN - 1, ..Model::new(&[1, 40, 40], 1) }.holds());
}

#[test]
fn the_fence_fails_once_liars_and_the_forgetful_have_more() {
    assert!(!Model::new(&[2, 39, 40], 1).holds());
    assert!(!Model::new(&[27, 27, 27], 1).holds());
}

#[test]
fn a_lone_asker_of_any_stake_is_safe_if_it_leaves_out_its_own_answer() {
    assert!(Model { counts_own_answer: false, ..Model::new(&[2, 39, 40], 1) }.holds());
    assert!(Model { counts_own_answer: false, ..Model::new(&[27, 27, 27], 1) }.holds());
}
