use tidewater_chain::{Claim, Recovered};

use super::*;
use crate::testing::{Bench, view};

const AT_GENESIS: Welcome =
    Welcome { nonce: 0, finalized: 0, certified: 0, voted: 0, voting: true, forgotten: None };

/// Validator 0, at the genesis. It does not vote yet, so its own stake does not count.
struct Asker {
    bench: Bench,
    lifecycle: Lifecycle,
    barrier: Barrier,
    nonce: u128,
    hellos: usize,
    passed: Vec<u64>,
}

impl Asker {
    /// It has begun a round for ticket 1.
    fn among(validators: usize) -> Self {
        let bench = Bench::new(&vec![1; validators]);
        let lifecycle = Lifecycle::new(&bench.cx, &bench.committee, 0, &Recovered::default());
        let mut asker =
            Self { bench, lifecycle, barrier: Barrier::default(), nonce: 0, hellos: 0, passed: Vec::new() };
        asker.ask(1);
        asker
    }

    fn ask(&mut self, ticket: u64) {
        let bench = &mut self.bench;
        self.barrier.on_question(&mut bench.cx, view!(bench), &self.lifecycle, ticket);
        self.tick(1);
    }

    fn tick(&mut self, ticks: usize) {
        let bench = &mut self.bench;
        for _ in 0..ticks {
            bench.wait(bench.cx.timing.tick);
            self.barrier.tick(&mut bench.cx, view!(bench), &self.lifecycle);
        }
        for command in bench.commands() {
            match command {
                Command::BarrierPassed { ticket, .. } => self.passed.push(ticket),
                Command::Send { to, messages, .. } => {
                    let [Message::Hello(hello)] = &messages[..] else { panic!("{messages:?}") };
                    (self.nonce, self.hellos) = (hello.nonce, self.hellos + to.as_slice().len());
                }
                _ => {}
            }
        }
    }

    /// Answers to the last hello.
    fn hear(&mut self, peers: impl IntoIterator<Item = ValidatorId>, welcome: Welcome) {
        let welcome = Welcome { nonce: self.nonce, ..welcome };
        peers.into_iter().for_each(|peer| self.barrier.on_welcome(peer, &welcome));
        self.tick(1);
    }
}

#[test]
fn an_answer_does_not_count_if_it_is_beyond_our_ledger_or_from_a_non_voter_and_holds_nothing_up() {
    for doubtful in [
        Welcome { finalized: 1, ..AT_GENESIS },
        Welcome { voted: 1, ..AT_GENESIS },
        Welcome { voted: Slot::MAX, ..AT_GENESIS },
        Welcome { certified: 13, ..AT_GENESIS },
        Welcome { voting: false, ..AT_GENESIS },
    ] {
        let mut asker = Asker::among(10);
        asker.hear([1, 2, 3, 4, 5, 5], AT_GENESIS);
        asker.hear([6], doubtful.clone());
        assert!(asker.passed.is_empty(), "{doubtful:?}");
        asker.hear([7], AT_GENESIS);
        assert_eq!(asker.passed, [1], "{doubtful:?}");
    }
}

#[test]
fn a_barrier_does_not_wait_for_windows_that_are_skipped_ahead() {
    let mut asker = Asker::among(10);
    asker.hear(1..=6, Welcome { certified: 12, ..AT_GENESIS });
    assert_eq!(asker.passed, [1]);
}

#[test]
fn a_barrier_passes_in_a_stall_only_if_every_slot_that_has_votes_has_a_skip_certificate() {
    for (last, open_slot) in
        [(2, None), (2, Some(2)), (41, None), (41, Some(1)), (41, Some(20)), (41, Some(41))]
    {
        let mut asker = Asker::among(10);
        asker.hear(1..=6, Welcome { voted: last, certified: last, ..AT_GENESIS });
        (1..=last).filter(|&it| Some(it) != open_slot).for_each(|it| asker.bench.certify(Claim::Skip(it)));
        asker.bench.commands();
        asker.tick(1);
        assert_eq!(asker.passed == [1], open_slot.is_none(), "{last}, {open_slot:?}");
    }
}

#[test]
fn a_question_during_a_round_needs_fresh_answers() {
    let mut asker = Asker::among(10);
    asker.ask(2);
    asker.hear(1..=6, AT_GENESIS);
    let replayed = Welcome { nonce: asker.nonce, ..AT_GENESIS };
    asker.tick(10);
    (1..=9).for_each(|peer| asker.barrier.on_welcome(peer, &replayed));
    asker.tick(1);
    assert_eq!(asker.passed, [1]);
    asker.hear(1..=6, AT_GENESIS);
    assert_eq!(asker.passed, [1, 2]);
}

#[test]
fn endless_questions_cost_at_most_a_thousand_hellos_a_second() {
    let mut asker = Asker::among(400);
    for ticket in 2..250 {
        asker.ask(ticket);
        // All answer once all have been asked.
        let has_gone_round = asker.hellos.is_multiple_of(399);
        asker.hear((1..400).filter(|_| has_gone_round), AT_GENESIS);
    }
    assert!(asker.passed.len() == 25 && asker.hellos <= 10_000, "{:?}, {}", asker.passed, asker.hellos);
}

#[test]
fn an_unanswered_round_is_retried_until_its_question_is_too_old() {
    let mut asker = Asker::among(10);
    asker.tick(500);
    let hellos = asker.hellos;
    asker.tick(500);
    assert!(hellos > 9 && asker.hellos == hellos && asker.passed.is_empty());
}

#[test]
fn a_small_committee_passes_barriers_back_to_back() {
    let mut asker = Asker::among(10);
    for ticket in 2..=50 {
        asker.hear(1..=6, AT_GENESIS);
        asker.ask(ticket);
    }
    assert!(asker.passed.iter().copied().eq(1..50), "{:?}", asker.passed);
}

#[test]
fn a_question_does_not_wait_for_the_round_before_to_see_finality() {
    let mut asker = Asker::among(10);
    for (ticket, voted) in [(2, 1), (3, 1), (4, 2)] {
        asker.hear(1..=6, Welcome { voted, ..AT_GENESIS });
        asker.tick(20);
        asker.ask(ticket);
    }
    asker.bench.certify(Claim::Skip(1));
    asker.bench.commands();
    asker.tick(1);
    assert_eq!(asker.passed, [2]);
}

#[test]
fn an_answer_counts_for_earlier_rounds_and_for_no_later_one() {
    let mut asker = Asker::among(10);
    let late = Welcome { nonce: asker.nonce, ..AT_GENESIS };
    asker.tick(20);
    asker.ask(2);
    (1..=3).for_each(|peer| asker.barrier.on_welcome(peer, &late));
    asker.hear(4..=6, AT_GENESIS);
    assert_eq!(asker.passed, [1]);
    asker.hear(1..=3, AT_GENESIS);
    assert_eq!(asker.passed, [1, 2]);
}

#[test]
fn endless_questions_in_a_stall_begin_only_a_few_rounds() {
    let mut asker = Asker::among(10);
    for ticket in 2..500 {
        asker.hear(1..=9, Welcome { voted: 1, ..AT_GENESIS });
        asker.ask(ticket);
    }
    assert_eq!((asker.hellos, asker.passed), (9 * OPEN_ROUNDS, vec![]));
}
