//! The rule for trusting a log, in one slot of the real voting code.
//!
//! Validator 0 stops at any moment, and starts on any copy of its log, with or without a reboot. It votes on if its anchor
//! or its operator vouches for the copy, and enough of the stake answers that it holds none of the votes which the copy
//! lacks. The liar always says so. So that the others hold no more than they must, a state also says which of validator
//! 0's votes each has been shown, alone or in a certificate.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use tidewater_chain::{Stake, Vote, quorum};

use crate::properties::{final_blocks, unsafety};
use crate::steps::Steps;
use crate::world::{Bits, State, World, members};

const RESTORED: usize = 0;

/// The answers that the rule asks for.
const ENOUGH: Stake = quorum::CERTIFICATE;
/// All but the liars' 19% and a crashed fifth.
const SURE_TO_ANSWER: Stake = 61;

/// What vouches for a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Voucher {
    /// The anchor, which has passed every vote that has left. Or after a reboot an operator who tells the truth, and so
    /// vouches for no more logs than the anchor would.
    Anchor,
    /// Anything does: a false `confirm`, or an anchor that was put back with the disk.
    Blunder,
    /// The same, under a rule that we do not have. The lost votes came after a start that so much stake had to record, the
    /// liar's and its own included, and no honest validator who did so answers for the copy.
    BlunderAfterStart(Stake),
}

/// How things stood when the backup was trusted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Case {
    /// Other honest validators with over a fifth of the stake knew a block to be final.
    Settled,
    /// Some honest validators held a lost vote, and did not answer.
    HoldersSilent,
    /// No honest validator held one.
    OnlyLiarsHold,
    /// None was lost.
    Whole,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Before { shown: State },
    After { log: Bits, case: Case },
}

struct Model<'a> {
    world: &'a World,
    steps: Steps<'a>,
    voucher: Voucher,
    /// The stake that must answer, with that of the asker.
    answers: Stake,
    has_final_block: HashMap<Bits, bool>,
}

/// What a search has found.
struct Found {
    /// For each case in which a final block can be undone, the votes of a shortest way there.
    forks: BTreeMap<Case, Vec<Vec<Vote>>>,
    /// The cases in which validator 0 has resumed, and cast a vote since.
    resumed: BTreeSet<Case>,
    /// Whether it has ever cast both a notar and a skip vote, or voted for two blocks.
    votes_twice: bool,
}

fn search(honest: &[Stake], voucher: Voucher, answers: Stake) -> Found {
    let world = &World::new(honest, 100 - honest.iter().sum::<Stake>(), 4..=4);
    let mut model =
        Model { world, steps: Steps::new(world), voucher, answers, has_final_block: HashMap::default() };
    let (mut resumed, mut votes_twice, first_round) = (BTreeSet::new(), false, model.first_round());
    let mut level = vec![(State::default(), Stage::Before { shown: State::default() })];
    let (mut seen, mut is_unsafe, mut forks) = (HashSet::default(), HashMap::default(), BTreeMap::new());
    while !level.is_empty() {
        for (cast, stage) in std::mem::take(&mut level) {
            votes_twice |= (cast[RESTORED] & first_round).count_ones() > 1;
            let certificates = model.steps.certificates(&cast, true);
            if *is_unsafe.entry(certificates).or_insert_with(|| unsafety(world, certificates).is_some()) {
                let Stage::After { case, .. } = stage else { panic!("a fork with nothing restored") };
                forks
                    .entry(case)
                    .or_insert_with(|| cast.iter().map(|&it| world.votes_in(it).collect()).collect());
            } else {
                let successors = model.successors(cast, stage);
                if let Stage::After { case, .. } = stage
                    && successors.iter().any(|(next, _)| next[RESTORED] != cast[RESTORED])
                {
                    resumed.insert(case);
                }
                level.extend(successors.into_iter().filter(|&next| seen.insert(next)));
            }
        }
    }
    println!("{honest:?} on {voucher:?} and {answers}%: {} states, {forks:?}", seen.len());
    Found { forks, resumed, votes_twice }
}

fn forks_by_blunder(honest: &[Stake], answers: Stake) -> Vec<Case> {
    search(honest, Voucher::Blunder, answers).forks.into_keys().collect()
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

    fn first_round(&self) -> Bits {
        self.world.votes_where(|vote| matches!(vote, Vote::Notar(_) | Vote::Skip(_)))
    }

    /// What may be left of `log`. Its first-round vote came first.
    fn backups(&self, log: Bits) -> Vec<Bits> {
        let first_round = self.first_round();
        (0..=log).filter(|&kept| kept & !log == 0 && (kept == 0 || kept & first_round != 0)).collect()
    }

    /// The rule: says how things stand, if `log` is vouched for, and all who hold nothing that it lacks are enough.
    fn trust(&mut self, cast: State, shown: State, log: Bits) -> Option<Case> {
        if log == cast[RESTORED] {
            return Some(Case::Whole);
        }
        if self.voucher == Voucher::Anchor {
            return None;
        }
        let (world, mut holders, mut settled) = (self.world, 0, 0);
        for node in (0..world.honest.len()).filter(|&node| node != RESTORED) {
            let certificates = self.steps.certificates(&with(cast, RESTORED, shown[node]), true);
            let knows_final = self.has_final_block.entry(certificates);
            let knows_final = *knows_final.or_insert_with(|| !final_blocks(world, certificates).is_empty());
            settled += world.honest[node] * Stake::from(knows_final);
            holders |= Bits::from(shown[node] & !log != 0) << node;
        }
        let all_but = |nodes: Bits| 100 - members(nodes).map(|node| world.honest[node]).sum::<Stake>();
        let recorded = if let Voucher::BlunderAfterStart(stake) = self.voucher { stake } else { 0 };
        let others: Bits = (1 << world.honest.len()) - 1 - (1 << RESTORED);
        let mut recorders = (0..=others).filter(|&it| it & !others == 0 && all_but(others & !it) >= recorded);
        recorders.any(|recorders| all_but(holders | recorders) >= self.answers).then_some(
            match (settled, holders) {
                (21.., _) => Case::Settled,
                (_, 1..) => Case::HoldersSilent,
                _ => Case::OnlyLiarsHold,
            },
        )
    }
}

fn with(mut state: State, node: usize, votes: Bits) -> State {
    state[node] = votes;
    state
}

/// The restored validator's stake comes first, and the liar has what all leave. Answers play no part, so none are asked for.
fn assert_nothing_forks(clusters: &[&[Stake]]) {
    for honest in clusters {
        let Found { forks, resumed, votes_twice } = search(honest, Voucher::Anchor, 0);
        assert_eq!((forks, votes_twice), (BTreeMap::new(), false), "{honest:?}");
        assert_eq!(Vec::from_iter(resumed), [Case::Whole]);
    }
}

#[test]
fn with_an_anchor_no_backup_votes_twice_or_undoes_a_block() {
    assert_nothing_forks(&[
        &[2, 39, 40],
        &[21, 20, 40],
        &[21, 21, 39],
        &[21, 39, 39],
        &[39, 21, 39],
        &[39, 20, 40],
    ]);
}

#[test]
#[ignore = "takes half a minute"]
fn among_more_validators_too() {
    assert_nothing_forks(&[&[2, 21, 18, 40], &[2, 20, 19, 40], &[21, 20, 19, 39]]);
}

/// Why answers alone trust no log. It needs none to be missing, so no number of them rules it out.
#[test]
fn lost_votes_that_only_liars_hold_can_fork_the_chain_though_all_answer() {
    assert_eq!(forks_by_blunder(&[2, 39, 40], 100), [Case::OnlyLiarsHold]);
}

/// Whoever does not answer is, to the asker, no better than a liar.
#[test]
fn so_can_those_that_only_a_silent_fifth_holds() {
    assert!(forks_by_blunder(&[39, 20, 40], 80).contains(&Case::HoldersSilent));
}

#[test]
fn a_false_confirmation_can_undo_what_over_a_fifth_knows_to_be_final() {
    for honest in [[2, 39, 40], [21, 39, 39]] {
        assert!(forks_by_blunder(&honest, ENOUGH).contains(&Case::Settled));
    }
}

/// Why peers do not record each start of a key, to find out one that comes back to an anchor, or runs twice. It helps only if
/// a start needs more stake than is sure to answer, and then silent liars beside a crashed fifth keep an honest validator out.
#[test]
fn peers_who_record_starts_prevent_no_fork_unless_liars_can_block_a_start() {
    let forks = |recorded| search(&[3, 39, 39], Voucher::BlunderAfterStart(recorded), ENOUGH).forks;
    assert!(!forks(SURE_TO_ANSWER).is_empty());
    assert!(forks(SURE_TO_ANSWER + 1).is_empty());
    // And each point more withstands only one more point of keys that come back.
    assert!(!search(&[4, 39, 38], Voucher::BlunderAfterStart(SURE_TO_ANSWER + 1), ENOUGH).forks.is_empty());
}

/// The assumption is exact.
#[test]
fn nothing_forks_while_liars_and_the_falsely_confirmed_have_under_a_fifth() {
    let Found { forks, votes_twice, .. } = search(&[2, 41, 40], Voucher::Blunder, 0);
    assert_eq!((forks, votes_twice), (BTreeMap::new(), true));
    assert!(!forks_by_blunder(&[3, 40, 40], 100).is_empty());
}
