//! The rule for trusting a log, in one slot of the real voting code.
//!
//! Validator 0 is restored from a backup at any moment, and votes on if enough of the stake answers that it holds none of
//! the votes which the backup lacks. The liar always says so. So that the others hold no more than they must, a state
//! also says which of validator 0's votes each has been shown, alone or in a certificate.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use tidewater_chain::{Stake, Vote, quorum};

use crate::properties::{final_blocks, unsafety};
use crate::steps::Steps;
use crate::world::{Bits, State, World, members};

const RESTORED: usize = 0;

/// How things stood when the backup was trusted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Case {
    /// Other honest validators with over a fifth of the stake knew a block to be final.
    Settled,
    /// Some honest validators held a lost vote, and did not answer.
    HoldersSilent,
    /// No honest validator held one.
    OnlyLiarsHold,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Before { shown: State },
    After { log: Bits, case: Case },
}

struct Model<'a> {
    world: &'a World,
    steps: Steps<'a>,
    /// The stake that must answer, with that of the asker.
    answers: Stake,
    has_final_block: HashMap<Bits, bool>,
}

/// For each case in which a final block can be undone, the votes of a shortest way there.
fn forks(honest: &[Stake], answers: Stake) -> BTreeMap<Case, Vec<Vec<Vote>>> {
    let world = &World::new(honest, 100 - honest.iter().sum::<Stake>(), 4..=4);
    let mut model = Model { world, steps: Steps::new(world), answers, has_final_block: HashMap::default() };
    let mut level = vec![(State::default(), Stage::Before { shown: State::default() })];
    let (mut seen, mut is_unsafe, mut forks) = (HashSet::default(), HashMap::default(), BTreeMap::new());
    while !level.is_empty() {
        for (cast, stage) in std::mem::take(&mut level) {
            let certificates = model.steps.certificates(&cast, true);
            if *is_unsafe.entry(certificates).or_insert_with(|| unsafety(world, certificates).is_some()) {
                let Stage::After { case, .. } = stage else { panic!("a fork with nothing restored") };
                forks
                    .entry(case)
                    .or_insert_with(|| cast.iter().map(|&it| world.votes_in(it).collect()).collect());
            } else {
                level.extend(model.successors(cast, stage).into_iter().filter(|&next| seen.insert(next)));
            }
        }
    }
    println!("{honest:?} on {answers}%: {} states, {forks:?}", seen.len());
    forks
}

impl Model<'_> {
    fn successors(&mut self, cast: State, stage: Stage) -> Vec<(State, Stage)> {
        let mut next = Vec::new();
        for node in 0..self.world.honest.len() {
            // What exists for it to be shown, and the logs as it knows them.
            let (exists, logs) = match stage {
                Stage::Before { shown } if node != RESTORED => {
                    let show = |vote: usize| {
                        (cast, Stage::Before { shown: with(shown, node, shown[node] | 1 << vote) })
                    };
                    next.extend(members(cast[RESTORED] & !shown[node]).map(show));
                    (with(cast, RESTORED, shown[node]), with(cast, RESTORED, shown[node]))
                }
                Stage::After { log, .. } if node == RESTORED => (cast, with(cast, RESTORED, log)),
                _ => (cast, cast),
            };
            let certificates = self.steps.certificates(&exists, true);
            next.extend(members(self.steps.next_votes(&logs, certificates, node)).map(|vote| {
                let stage = match stage {
                    Stage::After { log, case } if node == RESTORED => {
                        Stage::After { log: log | 1 << vote, case }
                    }
                    other => other,
                };
                (with(cast, node, cast[node] | 1 << vote), stage)
            }));
        }
        if let Stage::Before { shown } = stage {
            let restored = self.backups(cast[RESTORED]).into_iter();
            next.extend(
                restored.filter_map(|log| {
                    Some((cast, Stage::After { log, case: self.trust(cast, shown, log)? }))
                }),
            );
        }
        next
    }

    /// What may be left of `log`. Its first-round vote came first.
    fn backups(&self, log: Bits) -> Vec<Bits> {
        let first_round = self.world.votes_where(|vote| matches!(vote, Vote::Notar(_) | Vote::Skip(_)));
        (0..log).filter(|&kept| kept & !log == 0 && (kept == 0 || kept & first_round != 0)).collect()
    }

    /// The rule: says how things stand, if all who hold nothing that `log` lacks are enough.
    fn trust(&mut self, cast: State, shown: State, log: Bits) -> Option<Case> {
        let (world, (mut holders, mut settled)) = (self.world, (0, 0));
        for node in (0..world.honest.len()).filter(|&node| node != RESTORED) {
            let certificates = self.steps.certificates(&with(cast, RESTORED, shown[node]), true);
            let knows_final = self.has_final_block.entry(certificates);
            let knows_final = *knows_final.or_insert_with(|| !final_blocks(world, certificates).is_empty());
            settled += world.honest[node] * Stake::from(knows_final);
            holders += world.honest[node] * Stake::from(shown[node] & !log != 0);
        }
        (100 - holders >= self.answers).then_some(match (settled, holders) {
            (21.., _) => Case::Settled,
            (_, 1..) => Case::HoldersSilent,
            _ => Case::OnlyLiarsHold,
        })
    }
}

fn with(mut state: State, node: usize, votes: Bits) -> State {
    state[node] = votes;
    state
}

/// The restored validator's stake comes first, and the liar has what all leave.
fn assert_settled_blocks_stay(clusters: &[&[Stake]]) {
    for honest in clusters {
        assert_eq!(forks(honest, quorum::TRUSTED_LOG).get(&Case::Settled), None, "{honest:?}");
    }
}

#[test]
fn what_over_a_fifth_knows_to_be_final_outlasts_any_backup() {
    assert_settled_blocks_stay(&[&[2, 39, 40], &[21, 20, 40], &[21, 21, 39], &[21, 39, 39], &[39, 21, 39]]);
}

#[test]
#[ignore = "takes half a minute"]
fn among_more_validators_too() {
    assert_settled_blocks_stay(&[&[2, 21, 18, 40], &[2, 20, 19, 40], &[21, 20, 19, 39]]);
}

#[test]
fn it_does_not_on_fewer_answers() {
    assert!(forks(&[21, 21, 39], quorum::TRUSTED_LOG - 1).contains_key(&Case::Settled));
    for honest in [[2, 39, 40], [21, 39, 39]] {
        assert!(forks(&honest, quorum::CERTIFICATE + 1).contains_key(&Case::Settled));
    }
}

/// The counterexample that is kept. It needs no answer to be missing, so no number of answers rules it out.
#[test]
fn lost_votes_that_only_liars_hold_can_fork_the_chain_though_all_answer() {
    assert_eq!(Vec::from_iter(forks(&[2, 39, 40], 100).into_keys()), [Case::OnlyLiarsHold]);
}

/// Whoever does not answer is, to the asker, no better than a liar.
#[test]
fn so_can_those_that_only_the_silent_fifth_holds() {
    assert!(forks(&[39, 20, 40], quorum::TRUSTED_LOG).contains_key(&Case::HoldersSilent));
}

/// The assumption is exact.
#[test]
fn nothing_forks_while_liars_and_the_restored_have_under_a_fifth() {
    assert_eq!(forks(&[2, 41, 40], 0), BTreeMap::new());
    assert!(!forks(&[3, 40, 40], 100).is_empty());
}
