use std::ops::Range;

use tidewater_chain::testing::{TestChain, entry, validator_keys};
use tidewater_chain::{HistoryPeaks, MAX_VALIDATORS, Member, Parameter};

use super::super::check::Finding;
use super::*;
use crate::testing::{Bench, view};
use crate::{Command, Job};

const TICK: Duration = Duration::from_millis(20);

/// Validator 0 of a chain of protocol 2, whose peers all vote.
struct Stage {
    bench: Bench,
    intents: Intents,
    downloads: Downloads,
}

/// What it has done in some time.
#[derive(Default)]
struct Doings {
    words: Vec<(ValidatorId, Vec<Hash>)>,
    approvals: usize,
    others: usize,
    findings: Vec<Finding>,
}

impl Stage {
    fn new(members: usize) -> Self {
        let bench = Bench::of(TestChain::with_protocol(&vec![1; members], 2), 0);
        Self { bench, intents: Intents::default(), downloads: Downloads::default() }
    }

    fn intent(&self, changes: Vec<Change>) -> Intent {
        Intent::from(self.bench.test.propose(changes))
    }

    fn give(&mut self, intents: &[Intent]) {
        self.intents.on_wishes(Wishes { intents: intents.into(), ..Wishes::default() });
    }

    fn hear(&mut self, peers: Range<ValidatorId>, intents: &[Hash], has_history: bool) {
        let cx = &self.bench.cx;
        let epoch = cx.chain.latest_epoch().number;
        peers.for_each(|peer| self.intents.on_word(cx, peer, epoch, intents.into(), has_history));
    }

    fn run(&mut self, seconds: u32) -> Doings {
        let (Self { bench, intents, downloads }, mut doings) = (self, Doings::default());
        for _ in 0..seconds * 50 {
            bench.wait(TICK);
            bench.committee.ids().for_each(|id| bench.peers.hear(bench.cx.now, id));
            // No window passes here.
            intents.sent_in = None;
            intents.tick(&mut bench.cx, view!(bench), downloads, (true, false));
            for command in bench.commands() {
                match command {
                    Command::Send { to, messages, .. } => match &messages[..] {
                        [Message::Epoch(EpochMessage::Intents { intents, .. })] => {
                            doings.words.extend(to.as_slice().iter().map(|&to| (to, intents.clone())));
                        }
                        [Message::Epoch(EpochMessage::Approval { .. })] => doings.approvals += 1,
                        _ => doings.others += 1,
                    },
                    Command::Run(Job::Epoch(check)) => {
                        let finding = check.run(&*bench.test.chain).finding;
                        if let Finding::Sum(proposal, _, forgers) = &finding {
                            intents.on_summed(bench.cx.now, *proposal, forgers);
                        }
                        doings.findings.push(finding);
                    }
                    _ => doings.others += 1,
                }
            }
        }
        doings
    }

    fn stage(&mut self) -> IntentStage {
        self.run(1);
        self.intents.standings()[0].stage.clone()
    }

    fn has_signed(&self) -> bool {
        self.intents.matters.values().flat_map(|it| &it.draft).any(|it| it.approvals.contains_key(&0))
    }

    /// Each sends the signature of the `signer` that it is given.
    fn approve(
        &mut self,
        intent: &Intent,
        peers: Range<ValidatorId>,
        signer: impl Fn(ValidatorId) -> ValidatorId,
    ) {
        let (chain, (proposal, _)) =
            (&self.bench.test.chain, intent.proposal(&self.bench.test.chain, 0).unwrap());
        for peer in peers {
            let approval = Approval::new(&chain.id(), &proposal, &validator_keys(signer(peer)));
            self.intents.on_approval(peer, approval.proposal, approval.signature);
        }
    }
}

fn limit(transfers: u32) -> Vec<Change> {
    vec![Change::Set(Parameter::BlockTransfers(transfers))]
}

#[test]
fn among_1200_nothing_is_sent_without_an_intent_and_20_datagrams_a_second_with_eight_whatever_liars_say() {
    let mut stage = Stage::new(1_200);
    let intents = Vec::from_iter((0..MAX_INTENTS as u32).map(|place| stage.intent(limit(1_000 + place))));
    for (given, datagrams) in [(&[][..], 0..=0), (&intents, 198..=200)] {
        stage.give(given);
        let mut words = 0;
        for second in 0..10 {
            let junk = Vec::from_iter((0..8).map(|it| Hash([second * 8 + it; 32])).chain([intents[0].id()]));
            stage.hear(1..229, &junk, true);
            stage.approve(&intents[0], 1..229, |_| 1);
            let doings = stage.run(1);
            assert_eq!((doings.approvals, doings.others, doings.findings.len()), (0, 0, 0));
            words += doings.words.len();
        }
        assert!(datagrams.contains(&words), "{words}");
        assert_eq!(stage.intents.standings().len(), given.len());
    }
}

#[test]
fn nothing_is_signed_before_80_percent_say_the_same_or_for_an_operator_who_has_not() {
    let mut stage = Stage::new(10);
    let intent = stage.intent(limit(1_000));
    stage.hear(1..10, &[intent.id()], true);
    assert!((1..=3).contains(&stage.run(1).others), "it asks a few what they intend");
    stage.intents.on_changes(&stage.bench.cx, intent.id(), intent.changes.clone());
    assert_eq!(stage.stage(), IntentStage::Signing);
    assert!(!stage.has_signed() && stage.run(1).words.is_empty());

    stage.give(std::slice::from_ref(&intent));
    stage.hear(1..7, &[intent.id(), intent.id()], true);
    stage.hear(7..10, &[], true);
    assert_eq!(stage.stage(), IntentStage::Gathering);
    assert_eq!(stage.intents.standings()[0].missing, [7, 8, 9]);
    assert!(!stage.has_signed());
    stage.hear(1..8, &[intent.id()], true);
    assert_eq!(stage.stage(), IntentStage::Signing);
    assert!(stage.has_signed());
    assert_eq!((stage.run(4).findings.len(), stage.stage()), (0, IntentStage::Gathering), "words grow old");
}

#[test]
fn a_withdrawal_ends_the_signing_at_once_and_reaches_every_peer() {
    let mut stage = Stage::new(5);
    let intent = stage.intent(limit(1_000));
    stage.give(std::slice::from_ref(&intent));
    stage.hear(1..5, &[intent.id()], true);
    assert_eq!(stage.stage(), IntentStage::Signing);
    stage.give(&[]);
    let Doings { words, approvals, .. } = stage.run(5);
    assert!(approvals == 0 && !stage.has_signed() && words.iter().all(|it| it.1.is_empty()));
    assert_eq!(BTreeSet::from_iter(words.iter().map(|it| it.0)), [1, 2, 3, 4].into());
    assert!(stage.run(5).words.is_empty());
}

#[test]
fn a_dead_quarter_can_be_removed_but_cannot_be_left_behind_by_an_upgrade() {
    let removal = Vec::from_iter((6..8).map(|member| Change::SetStake { member, stake: 0 }));
    let upgrade = [removal.clone(), vec![Change::Set(Parameter::Protocol(3))]].concat();
    for (changes, expected) in [(removal, IntentStage::Signing), (upgrade, IntentStage::Gathering)] {
        let mut stage = Stage::new(8);
        let intent = stage.intent(changes);
        stage.give(std::slice::from_ref(&intent));
        stage.hear(1..6, &[intent.id()], true);
        assert_eq!(stage.stage(), expected);
    }
}

#[test]
fn an_upgrade_waits_for_the_history_and_counts_no_peer_with_an_old_link() {
    let mut stage = Stage::new(10);
    stage.bench.blocks.executor.history.learn(HistoryPeaks::default());
    let intent = Intent::upgrade(&stage.bench.test.chain).unwrap();
    stage.give(std::slice::from_ref(&intent));
    stage.hear(1..8, &[intent.id()], false);
    stage.hear(1..3, &[intent.id()], true);
    assert_eq!(stage.stage(), IntentStage::History);
    stage.hear(1..4, &[intent.id()], true);
    assert_eq!(stage.stage(), IntentStage::Signing);
    stage.bench.cx.old_links.insert(7);
    assert_eq!(stage.stage(), IntentStage::Gathering);
    assert!(stage.run(2).words.iter().all(|it| it.0 != 7));
}

#[test]
fn an_upgrade_that_no_operator_has_asked_for_waits_a_day_for_stragglers_and_minutes_if_there_are_none() {
    let mut stage = Stage::new(10);
    let id = Intent::upgrade(&stage.bench.test.chain).unwrap().id();
    stage.intents.on_wishes(Wishes { takes_upgrades: true, ..Wishes::default() });
    for (ready, expected) in [(7, None), (8, Some(204_800)), (9, Some(204_800)), (10, Some(1_024))] {
        stage.hear(1..ready, &[id], true);
        assert_eq!(stage.stage(), expected.map_or(IntentStage::Gathering, IntentStage::Grace));
        assert!(!stage.has_signed());
    }
    let mut readiness = Readiness::default();
    let steps = [(Some(1_000), false), (None, true), (Some(9), true), (Some(1), true), (Some(990), false)];
    assert_eq!(steps.map(|(passed, all)| readiness.grace(passed, all, 10)), [1_000, 10, 1, 0, 0]);
}

#[test]
fn forged_approvals_are_searched_once_and_spoil_no_sum() {
    let mut stage = Stage::new(16);
    let intent = stage.intent(limit(1_000));
    stage.give(std::slice::from_ref(&intent));
    stage.run(1);
    stage.approve(&intent, 1..8, |peer| peer);
    stage.approve(&intent, 13..16, |_| 1);
    assert!(
        matches!(&stage.run(1).findings[..], [Finding::Sum(_, None, forgers)] if forgers == &[13, 14, 15])
    );
    stage.approve(&intent, 13..16, |_| 2);
    assert!(stage.run(5).findings.is_empty());
    stage.approve(&intent, 8..11, |peer| peer);
    let [Finding::Sum(_, Some(approved), forgers)] = &stage.run(1).findings[..] else { panic!("no sum") };
    assert!(forgers.is_empty() && approved.verify(&stage.bench.test.chain).is_ok());
}

#[test]
fn a_leavers_index_is_not_signed_away_while_it_may_be_handing_over() {
    let (mut stage, size) = (Stage::new(MAX_VALIDATORS - 1), MAX_VALIDATORS as u16 - 1);
    stage.bench.test.change(vec![Change::SetStake { member: 1, stake: 0 }]);
    // The first newcomer gets the last index that was never used. The removal's boundary is still to come.
    for (newcomers, needs_leavers, expected) in [
        (1, true, IntentStage::EarlierChange),
        (2, true, IntentStage::HandOver),
        (2, false, IntentStage::EarlierChange),
    ] {
        let admit = |place| Change::Admit(Member { stake: 1, entry: entry(size + place) });
        let intent = stage.intent((0..newcomers).map(admit).collect());
        let id = intent.id();
        stage.intents.on_wishes(Wishes { intents: [intent].into(), needs_leavers, ..Wishes::default() });
        stage.run(1);
        stage.hear(2..size, &[id], true);
        stage.run(1);
        assert_eq!(stage.intents.matters[&id].standing.stage, expected);
    }
}

fn is_ended(stage: &IntentStage) -> bool {
    matches!(stage, IntentStage::Ended(_))
}

#[test]
fn an_intent_has_not_ended_while_its_last_approvals_hold_or_its_epoch_may_yet_be_learnt() {
    let stage = Stage::new(4);
    let has_ended = |intent: &Intent, height| {
        is_ended(
            &Matter::new(&stage.bench.cx, height, intent.clone().into(), Origin::Operator, false)
                .standing
                .stage,
        )
    };
    let intent = Intent { until: 1_100, ..stage.intent(limit(1_000)) };
    assert_eq!(intent.proposal(&stage.bench.test.chain, 767).unwrap().0.expires, 1_024);
    assert_eq!([768, 1_023, 1_024].map(|height| has_ended(&intent, height)), [false, false, true]);
    assert!(!has_ended(&Intent { written_for: Hash::ZERO, ..intent }, 0));
}

#[test]
fn what_a_fifth_of_the_stake_still_intends_is_not_shown_as_ended() {
    let mut stage = Stage::new(10);
    let ours = stage.intent(limit(1_000));
    stage.bench.test.change(limit(2_000));
    stage.give(std::slice::from_ref(&ours));
    assert_eq!(stage.stage(), IntentStage::Ended(IntentError::Overtaken(1)));

    // The others have given it again, and have one more that only a later build can decode.
    let ids = [ours.id(), Hash([7; 32])];
    stage.hear(1..8, &ids, true);
    stage.run(1);
    stage.intents.on_changes(&stage.bench.cx, ids[0], ours.changes);
    stage.intents.on_changes(&stage.bench.cx, ids[1], Vec::new());
    stage.run(1);
    let shown = stage.intents.standings();
    let shown = Vec::from_iter(shown.iter().map(|it| (it.is_ours, is_ended(&it.stage), it.present.0)));
    assert_eq!(shown, [(false, false, 7); 2]);
    assert!(!stage.has_signed() && stage.run(1).words.is_empty());
}

#[test]
fn a_validator_that_withholds_the_upgrade_neither_says_nor_signs_an_intent_that_brings_it() {
    for (protocol, withholds_upgrade, signs) in [(3, false, true), (3, true, false), (2, true, true)] {
        let mut stage = Stage::new(5);
        let intent = stage.intent([limit(999), vec![Change::Set(Parameter::Protocol(protocol))]].concat());
        let id = intent.id();
        stage.intents.on_wishes(Wishes { intents: [intent].into(), withholds_upgrade, ..Wishes::default() });
        stage.hear(1..5, &[id], true);
        let is_said = stage.run(2).words.iter().any(|(_, said)| said.contains(&id));
        assert_eq!((is_said, stage.has_signed()), (signs, signs));
    }
}

#[test]
fn an_upgrade_waits_while_leavers_hand_over_and_for_nothing_else_that_does() {
    for (stake, is_handing_over, expected) in [
        (0, true, IntentStage::HandOver),
        (0, false, IntentStage::EarlierChange),
        (2, true, IntentStage::EarlierChange),
    ] {
        let mut stage = Stage::new(6);
        stage.bench.test.change(vec![Change::SetStake { member: 5, stake }]);
        let intent = Intent::upgrade(&stage.bench.test.chain).unwrap();
        let id = intent.id();
        stage.intents.on_wishes(Wishes { intents: [intent].into(), is_handing_over, ..Wishes::default() });
        stage.run(1);
        stage.hear(1..6, &[id], true);
        assert_eq!(stage.stage(), expected);
    }
}
