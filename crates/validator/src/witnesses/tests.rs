use std::time::Duration;

use tidewater_chain::testing::TestChain;
use tidewater_chain::{Claim, Header, Signer, ValidatorIndex, Vote};

use super::*;
use crate::testing::{Bench, view};
use crate::word_check::Finding;
use crate::{Command, Job};

const A: Header = Header { slot: 1, height: 1, slices: 1, ..Header::GENESIS };
const B: Header = Header { slices: 2, ..A };

fn sealed_by(bench: &Bench, signer: ValidatorId, header: Header) -> SealedHeader {
    SealedHeader::new(header.id(&bench.cx.chain.id()), header, &bench.test.signer(signer))
}

fn signature(bench: &Bench, witness: ValidatorId, header: Header) -> VoteSignature {
    let chain_id = bench.cx.chain.id();
    bench.test.signer(witness).attest(header.slot, &word_digest(&chain_id, header.id(&chain_id)))
}

/// One of ten equal validators. It has executed `A`, and is not yet a witness.
struct Voter(Bench, Witnesses);

impl Voter {
    fn new() -> Self {
        Self::on(Bench::new(&[10; 10]))
    }

    fn on(bench: Bench) -> Self {
        let mut witnesses = Witnesses::new(&bench.cx, bench.committee.clone(), 1, &Recovered::default());
        witnesses.on_executed(A.id(&bench.cx.chain.id()), bench.test.chain.genesis_block());
        Self(bench, witnesses)
    }

    fn hear(&mut self, block: Header, witnesses: impl IntoIterator<Item = ValidatorId>) {
        let Self(bench, ours) = self;
        let seal = sealed_by(bench, bench.test.chain.leader(block.slot), block);
        for witness in witnesses {
            let word = Testimony::Word(signature(bench, witness, block));
            ours.on_seal(&mut bench.cx, view!(bench), witness, seal, word).unwrap();
            ours.extend_reach(&mut bench.cx, bench.consensus.votor());
            bench.cx.effects.on_synced(u64::MAX);
            ours.bear_witness(&mut bench.cx, view!(bench));
        }
    }

    fn may_vote_after(&mut self, ms: u64) -> bool {
        let Self(bench, ours) = self;
        bench.wait(Duration::from_millis(ms));
        ours.poll(&mut bench.cx, view!(bench)).is_some()
    }

    fn witnessed(&mut self) -> Vec<Header> {
        let block =
            |message| if let Message::Witnessed(seal, _) = message { Some(seal.header) } else { None };
        self.0.sent().into_iter().filter_map(block).collect()
    }
}

#[test]
fn three_fifths_of_the_witnesses_decide_at_once_and_none_counts_twice() {
    let mut voter = Voter::new();
    voter.hear(A, (1..=5).chain(1..=5));
    assert!(!voter.may_vote_after(0));
    voter.hear(A, [6]);
    assert!(voter.may_vote_after(0));
}

#[test]
fn no_wait_makes_up_for_fewer_at_any_size() {
    for size in [10, 400] {
        let mut voter = Voter::on(Bench::new(&vec![1; size.into()]));
        voter.hear(A, 1..size * 3 / 5);
        assert!(!voter.may_vote_after(10_000));
    }
}

#[test]
fn a_second_seal_stops_the_vote_and_is_kept_as_evidence() {
    let mut voter = Voter::new();
    voter.hear(B, [9]);
    voter.hear(A, 1..=8);
    assert!(!voter.may_vote_after(10_000));
    let is_evidence = |it: &&Command| matches!(it, Command::Write(Record::Evidence(Evidence::Seals(_))));
    assert_eq!(voter.0.commands().iter().filter(is_evidence).count(), 1);
}

#[test]
fn witnesses_of_another_block_clear_nothing_but_a_certificate_does() {
    let mut voter = Voter::new();
    voter.hear(B, 1..=9);
    assert!(!voter.may_vote_after(10_000));
    voter.0.certify(Claim::Notar(A.id(&voter.0.cx.chain.id())));
    assert!(voter.may_vote_after(0));
}

#[test]
fn we_witness_one_seal_a_slot_and_none_before_its_window_is_ready() {
    let (mut voter, later) = (Voter::new(), Header { slot: Window(2).first(), ..A });
    voter.1.first_slot = Some(1);
    [A, B, A, later].into_iter().for_each(|block| voter.hear(block, [1]));
    assert_eq!(voter.witnessed(), [A]);
    Window(1).slots().for_each(|slot| voter.0.certify(Claim::Skip(slot)));
    voter.hear(later, [1]);
    assert_eq!(voter.witnessed(), [later]);
}

#[test]
fn after_resuming_from_the_log_we_sit_out_the_ready_window() {
    let mut voter = Voter::new();
    Window(1).slots().for_each(|slot| voter.0.certify(Claim::Skip(slot)));
    voter.1.on_resumed(&mut voter.0.cx, voter.0.consensus.votor());
    voter.hear(Header { slot: Window(2).last(), ..A }, [1]);
    assert_eq!(voter.witnessed(), []);
}

/// One who has voted for a block in each slot of the first window.
fn voter_of_the_first_window() -> Voter {
    let mut voter = Voter::new();
    voter.0.consensus.vote_from(1);
    let mut parent = voter.0.test.chain.genesis_block();
    for block in voter.0.empty_blocks(Window(1).last()) {
        voter.0.consensus.on_block(block.id(), std::mem::replace(&mut parent, block.id()));
    }
    voter
}

#[test]
fn once_we_have_voted_through_a_window_we_speak_in_the_next_and_a_restart_sits_that_out() {
    for (has_restarted, words) in [(false, 1), (true, 0)] {
        let mut voter = voter_of_the_first_window();
        voter.0.certify(Claim::Skip(1));
        voter.1.first_slot = Some(1);
        if has_restarted {
            voter.1.on_resumed(&mut voter.0.cx, voter.0.consensus.votor());
        }
        voter.hear(Header { slot: Window(2).first(), ..A }, [1]);
        assert_eq!(voter.witnessed().len(), words);
    }
}

/// Otherwise our words would wait for a sync, just when one certificate has made their window ready.
#[test]
fn a_window_that_others_have_skipped_ahead_does_not_bound_our_reach() {
    for (has_restarted, words) in [(false, 1), (true, 0)] {
        let mut voter = voter_of_the_first_window();
        Window(2).slots().for_each(|slot| voter.0.certify(Claim::Skip(slot)));
        voter.1.first_slot = Some(1);
        if has_restarted {
            voter.1.on_resumed(&mut voter.0.cx, voter.0.consensus.votor());
        }
        voter.hear(Header { slot: Window(3).first(), ..A }, [1]);
        assert_eq!(voter.witnessed().len(), words);
    }
}

/// So the fence that covers our votes covers our words.
#[test]
fn a_witness_attests_no_further_ahead_than_it_may_vote() {
    let (mut voter, beyond) = (Voter::new(), Window(2).plus(SKIP_AHEAD_WINDOWS));
    let Bench { cx, consensus, peers, .. } = &mut voter.0;
    consensus.vote_from(1);
    consensus.on_resumed(Window(0), beyond);
    cx.now += cx.timing.quiet;
    consensus.watch_leaders(cx, peers, 1, |_, _| Arriving::default());
    voter.1.first_slot = Some(1);
    let [near, far] = [beyond.first() - 1, beyond.first()].map(|slot| Header { slot, ..A });
    [near, far].into_iter().for_each(|block| voter.hear(block, [1]));
    assert_eq!(voter.witnessed(), [near]);

    // The log reaches so far already, and no sync ends here.
    Window(1).slots().for_each(|slot| voter.0.certify(Claim::Skip(slot)));
    let Voter(bench, ours) = &mut voter;
    ours.bear_witness(&mut bench.cx, view!(bench));
    assert_eq!(voter.witnessed(), [far]);
}

#[test]
fn a_witness_attests_from_its_fence_on_and_not_before() {
    let (mut voter, fence) = (Voter::new(), Window(2).first());
    (1..fence).for_each(|slot| voter.0.certify(Claim::Skip(slot)));
    voter.1.on_fenced(&mut voter.0.cx, voter.0.consensus.votor(), fence);
    let [before, first] = [fence - 1, fence].map(|slot| Header { slot, ..A });
    [before, first].into_iter().for_each(|block| voter.hear(block, [1]));
    assert_eq!(voter.witnessed(), [first]);
}

#[test]
fn a_word_is_recorded_before_it_leaves_and_a_restart_repeats_it_and_sits_out_nothing() {
    let mut voter = Voter::new();
    voter.1.first_slot = Some(1);
    voter.hear(A, [1]);
    let Some(Command::Remember(state)) = voter.0.commands().into_iter().next() else { panic!("no record") };

    let bench = Bench::new(&[10; 10]);
    let log = Recovered { led: 1, signing: Some(state), ..Recovered::default() };
    let witnesses = Witnesses::new(&bench.cx, bench.committee.clone(), 1, &log);
    let mut voter = Voter(bench, witnesses);
    assert_eq!(voter.1.on_resumed(&mut voter.0.cx, voter.0.consensus.votor()), Window(1));
    let next = Header { slot: 2, ..A };
    [B, next].into_iter().for_each(|block| voter.hear(block, [1]));
    assert_eq!(voter.witnessed(), [A, next]);
}

#[test]
fn a_forged_seal_shuts_out_no_true_one() {
    let Voter(mut bench, mut ours) = Voter::new();
    let forged = sealed_by(&bench, (bench.test.chain.leader(1) + 1) % 10, B);
    assert!(ours.on_seal(&mut bench.cx, view!(bench), 9, forged, Testimony::None).is_err());
    let mut voter = Voter(bench, ours);
    voter.hear(A, 1..=6);
    assert!(voter.may_vote_after(0));
}

#[test]
fn the_votes_of_others_clear_a_block_only_once_an_honest_one_is_among_them() {
    let mut voter = Voter::new();
    let vote = Vote::Notar(A.id(&voter.0.cx.chain.id()));
    let cleared = [1, 2].map(|peer| {
        voter.0.consensus.on_votes(peer, vec![voter.0.test.signer(peer).sign_vote(vote)]);
        voter.0.settle();
        voter.may_vote_after(0)
    });
    assert_eq!(cleared, [false, true]);
}

#[test]
fn a_second_seal_stops_a_vote_that_was_only_waiting() {
    let mut voter = Voter::new();
    voter.hear(A, 1..=6);
    voter.hear(B, [9]);
    assert!(!voter.may_vote_after(10_000));
}

#[test]
fn in_a_stall_the_seals_of_the_rest_of_the_window_go_round() {
    let mut voter = Voter::new();
    (1..=Window(2).first()).for_each(|slot| voter.hear(Header { slot, ..A }, [1]));
    let Voter(mut bench, ours) = voter;
    ours.on_stalled(&mut bench.cx, &bench.peers, 2);
    let slot = |message| if let Message::Seal(seal) = message { Some(seal.header.slot) } else { None };
    assert!(bench.sent().into_iter().filter_map(slot).eq(2..=Window(1).last()));
}

#[test]
fn the_log_says_that_we_have_been_a_witness_in_the_first_window_and_a_restart_sits_it_out() {
    let mut voter = Voter::new();
    assert_eq!(voter.1.on_resumed(&mut voter.0.cx, voter.0.consensus.votor()), Window(1));
    assert_eq!(voter.0.written(), [Record::Leading(1)]);
    assert_eq!(
        Witnesses::new(
            &voter.0.cx,
            voter.0.committee.clone(),
            1,
            &Recovered { led: 1, ..Recovered::default() }
        )
        .on_resumed(&mut voter.0.cx, voter.0.consensus.votor()),
        Window(2)
    );
}

impl Voter {
    /// The leader of `A`, or one who does not collect for it, among `size` equal validators of whom one collects.
    fn among_collectors(size: usize, leads: bool) -> Self {
        let test = TestChain::new(&vec![1; size]);
        let me = (test.chain.leader(A.slot) + ValidatorId::from(!leads)) % size as ValidatorId;
        let mut bench = Bench::of(test, me);
        bench.cx.tuning.vote_collectors = 1;
        Self::on(bench)
    }

    fn others(&self) -> Vec<ValidatorId> {
        self.0.committee.ids().filter(|&id| id != self.0.cx.me).collect()
    }

    fn take(&mut self, from: ValidatorId, testimony: Testimony) {
        let Self(bench, ours) = self;
        let seal = sealed_by(bench, bench.test.chain.leader(A.slot), A);
        ours.on_seal(&mut bench.cx, view!(bench), from, seal, testimony).unwrap();
    }

    fn sum(&self, block: Header, witnesses: &[ValidatorId]) -> Aggregate {
        let signatures = Vec::from_iter(witnesses.iter().map(|&it| signature(&self.0, it, block)));
        let signature = self.0.cx.verifier.sum(&signatures).unwrap();
        Aggregate { signers: self.0.committee.signers(witnesses.iter().copied()), signature }
    }

    /// Runs its checks until there are no more. Returns the forgers that they found, and what it sent to how many.
    fn work(&mut self) -> (Vec<ValidatorId>, Vec<(usize, Message)>) {
        let (Self(bench, ours), mut forgers, mut sent) = (self, Vec::new(), Vec::new());
        while let Some(commands) = Some(bench.commands()).filter(|it| !it.is_empty()) {
            for command in commands {
                match command {
                    Command::Run(Job::Words(check)) => {
                        let checked = check.run(&*bench.test.chain);
                        forgers.extend(checked.forgers());
                        ours.on_checked(&mut bench.cx, &bench.peers, checked);
                    }
                    Command::Send { to, messages, .. } => {
                        sent.extend(messages.into_iter().map(|it| (to.as_slice().len(), it)));
                    }
                    _ => {}
                }
            }
        }
        forgers.sort_unstable();
        (forgers, sent)
    }
}

/// The liars come first, and every honest word is needed.
#[test]
fn bad_words_are_thrown_out_and_the_leader_sends_all_the_sum_of_the_rest() {
    let mut leader = Voter::among_collectors(100, true);
    let others = leader.others();
    let (liars, honest) = others[..79].split_at(19);
    for &liar in liars {
        let bad = if liar % 2 == 0 { signature(&leader.0, liar, B) } else { VoteSignature([1; 96]) };
        leader.take(liar, Testimony::Word(bad));
    }
    leader.hear(A, honest.iter().copied());
    let (forgers, sent) = leader.work();
    assert_eq!(forgers, liars);
    assert!(matches!(&sent[..], [(99, Message::Words(_, sum))] if **sum == leader.sum(A, honest)));
}

#[test]
fn the_search_for_bad_words_does_not_wait_for_three_fifths_and_what_has_added_up_is_kept() {
    let mut leader = Voter::among_collectors(200, true);
    let others = leader.others();
    let (near, liar, far) = (&others[..48], others[48], &others[49..121]);
    leader.hear(A, near.iter().copied());
    assert_eq!(leader.work(), (Vec::new(), Vec::new()));
    leader.take(liar, Testimony::Word(signature(&leader.0, liar, B)));
    leader.hear(A, far[..47].iter().copied());
    assert_eq!(leader.work(), (vec![liar], Vec::new()));
    leader.hear(A, far[47..].iter().copied());
    let whole = leader.sum(A, &[near, far].concat());
    assert!(matches!(&leader.work().1[..], [(_, Message::Words(_, sum))] if **sum == whole));
}

#[test]
fn a_sum_clears_a_block_and_is_passed_on_but_no_false_one_does_or_keeps_it_out() {
    let mut voter = Voter::among_collectors(10, false);
    let others = voter.others();
    let beyond = Aggregate { signers: (0..11).map(ValidatorIndex).collect(), ..voter.sum(A, &others) };
    let false_ones = [voter.sum(A, &others[..5]), voter.sum(B, &others), beyond];
    others.iter().zip(false_ones.clone()).for_each(|(&liar, sum)| voter.take(liar, Testimony::Sum(sum)));
    assert_eq!(voter.work(), (others[..3].to_vec(), Vec::new()));
    assert!(!voter.may_vote_after(0));
    others[3..].iter().zip(false_ones).for_each(|(&liar, sum)| voter.take(liar, Testimony::Sum(sum)));
    voter.take(others[8], Testimony::Sum(voter.sum(A, &others[..6])));
    assert!(matches!(voter.work().1[..], [(GOSSIP_PEERS, Message::Words(..))]));
    assert!(voter.may_vote_after(0) && matches!(voter.1.answer(A.slot), Some(Message::Words(..))));
}

#[test]
fn a_leader_sums_whatever_its_tuning_and_asks_for_each_word_that_it_lacks() {
    let mut leader = Voter::among_collectors(10, true);
    leader.0.cx.tuning.vote_collectors = 0;
    // As if its log had been synced, but its own word lost.
    leader.1.durable = Window(1);
    let others = leader.others();
    let mut after = |witnesses: &[ValidatorId]| {
        leader.hear(A, witnesses.iter().copied());
        let (_, mut sent) = leader.work();
        let Voter(bench, ours) = &mut leader;
        bench.wait(bench.cx.timing.patience);
        ours.pace(&mut bench.cx, view!(bench));
        sent.extend(leader.work().1);
        sent
    };
    assert!(matches!(after(&others[..5])[..], [(4, Message::Seal(_))]));
    assert!(matches!(after(&others[5..6])[..], [(9, Message::Words(..))]));
}

#[test]
fn a_leader_that_few_have_answered_asks_all_once_and_again_only_when_two_fifths_have() {
    let mut leader = Voter::among_collectors(100, true);
    leader.1.durable = Window(1);
    let others = leader.others();
    let asked = [1, 39, 39, 41, 41].map(|witnesses| {
        leader.hear(A, others[..witnesses].iter().copied());
        let Voter(bench, ours) = &mut leader;
        bench.wait(bench.cx.timing.patience);
        ours.pace(&mut bench.cx, view!(bench));
        leader.work().1[0].0
    });
    assert_eq!(asked, [98, GOSSIP_PEERS, GOSSIP_PEERS, 58, 58]);
}

#[test]
fn a_word_goes_to_the_collectors_and_is_given_again_to_one_who_asks_but_not_before() {
    let mut voter = Voter::among_collectors(10, false);
    voter.hear(A, voter.others().into_iter().take(1));
    assert_eq!(voter.1.answer(A.slot), None);
    voter.1.first_slot = Some(1);
    voter.hear(A, voter.others().into_iter().take(1));
    assert_eq!(voter.work().1, [(1, voter.1.answer(A.slot).unwrap())]);
}

#[test]
fn a_reach_that_moves_on_during_a_sync_waits_for_its_own_sync_and_no_other() {
    let mut voter = voter_of_the_first_window();
    voter.1.first_slot = Some(1);
    let extend_reach = |Voter(bench, ours): &mut Voter| {
        ours.extend_reach(&mut bench.cx, bench.consensus.votor());
        let sync = bench.cx.effects.sync();
        bench.commands();
        sync
    };
    let first = extend_reach(&mut voter);
    Window(2).slots().for_each(|slot| voter.0.certify(Claim::Skip(slot)));
    let second = extend_reach(&mut voter);
    let blocks = [2, 3].map(|window| Header { slot: Window(window).first(), ..A });
    for block in blocks {
        let Voter(bench, ours) = &mut voter;
        let seal = sealed_by(bench, bench.test.chain.leader(block.slot), block);
        ours.on_seal(&mut bench.cx, view!(bench), 1, seal, Testimony::None).unwrap();
    }
    let words = [first - 1, first, second].map(|sync| {
        let Voter(bench, ours) = &mut voter;
        bench.cx.effects.on_synced(sync);
        ours.bear_witness(&mut bench.cx, view!(bench));
        voter.witnessed()
    });
    assert_eq!(words, [&[], &blocks[..1], &blocks[1..]]);
}

#[test]
fn words_are_overdue_only_for_the_one_sealed_block_if_we_hold_it_and_they_should_have_come() {
    for (seals, waited_ms, are_overdue) in [
        (&[A][..], 620, true),
        (&[A], 619, false),
        (&[], 620, false),
        (&[B], 620, false),
        (&[A, B], 620, false),
    ] {
        let mut voter = Voter::new();
        voter.0.wait(Duration::from_secs(1));
        seals.iter().for_each(|&block| voter.hear(block, [1]));
        assert!(!voter.may_vote_after(waited_ms));
        assert_eq!(voter.1.judge(&voter.0.cx, &voter.0.blocks, A.slot).are_words_overdue, are_overdue);
    }
}

impl Voter {
    /// What it sends to all nine others on a tick `ms` later. Its workers are busy, and finish nothing.
    fn says_to_all_after(&mut self, ms: u64) -> Vec<Message> {
        let Self(bench, ours) = self;
        bench.commands();
        bench.wait(Duration::from_millis(ms));
        ours.pace(&mut bench.cx, view!(bench));
        let to_all = |command| match command {
            Command::Send { to, messages, .. } if to.as_slice().len() == 9 => messages,
            _ => Vec::new(),
        };
        bench.commands().into_iter().flat_map(to_all).collect()
    }
}

#[test]
fn a_leader_calls_once_for_words_to_all_and_only_if_bad_ones_hold_up_its_sum() {
    for is_spoilt in [false, true] {
        let mut leader = Voter::among_collectors(10, true);
        leader.hear(A, leader.others().into_iter().take(6));
        if is_spoilt {
            let Voter(bench, ours) = &mut leader;
            let (block, finding) = (A.id(&bench.cx.chain.id()), Finding::Spoilt(Vec::new()));
            ours.on_checked(&mut bench.cx, &bench.peers, WordsChecked { block, finding });
        }
        let call = Vec::from_iter(is_spoilt.then_some(Message::SpeakUp(A.slot)));
        assert_eq!([39, 1, 20].map(|ms| leader.says_to_all_after(ms)), [Vec::new(), call, Vec::new()]);
    }
}

#[test]
fn a_witness_speaks_up_once_if_the_leader_calls_and_no_sum_comes_and_only_with_a_word_that_it_has_given() {
    for (is_leaders, has_sum, is_witness, words) in
        [(true, false, true, 1), (false, false, true, 0), (true, true, true, 0), (true, false, false, 0)]
    {
        let mut voter = Voter::among_collectors(10, false);
        let (leader, others) = (voter.0.cx.chain.leader(A.slot), voter.others());
        voter.1.first_slot = Some(if is_witness { A.slot } else { A.slot + 1 });
        voter.hear(A, [leader]);
        if has_sum {
            voter.take(leader, Testimony::Sum(voter.sum(A, &others)));
            voter.work();
        }
        let caller = others.into_iter().find(|&it| (it == leader) == is_leaders).unwrap();
        let said = [259, 1, 20].map(|ms| {
            voter.1.on_speak_up(&voter.0.cx, caller, A.slot);
            voter.says_to_all_after(ms).len()
        });
        assert_eq!(said, [0, words, 0]);
    }
}
