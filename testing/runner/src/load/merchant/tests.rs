use std::mem;

use tidewater_chain::Hash;
use tidewater_scenario::Scenario;
use tidewater_scenario::plan::Host;

use super::*;

const PATIENCE_US: Micros = 1500 * MS;
/// A first attempt's, while receipts are as quick as usual.
const RACE_US: Micros = 900 * MS;

const T: Micros = 100 * SECOND;
const ID: TransferId = Hash([1; 32]);

/// A merchant with two open streams, which has just sent one transfer on the first.
fn waiting() -> Merchant {
    let scenario = Scenario { validators: 2, ..Scenario::default() };
    let mut merchant =
        Merchant::new(&Plan::new(scenario, vec![Host::local()], vec![0; 2], "".into()).unwrap(), 0);
    merchant.upcoming.push_back(Scheduled { at_us: T, id: ID, transfer: Transfer::from_bytes(&[0; 160]) });
    assert_eq!(sent_at(&mut merchant, T - 1), [false, false]);
    assert_eq!(sent_at(&mut merchant, T), [true, false]);
    merchant
}

/// Which streams are written to at that time, while both validators keep up.
fn sent_at(merchant: &mut Merchant, now_us: Micros) -> [bool; 2] {
    (0..2).for_each(|route| merchant.routes.heard(route, now_us, now_us / SECOND));
    merchant.tick(now_us);
    [0, 1].map(|route| !mem::take(&mut merchant.outboxes[route]).is_empty())
}

fn receipt() -> Inclusion {
    Inclusion { id: ID, height: 1, index: 0, path: Vec::new(), signature: None }
}

#[test]
fn an_unanswered_transfer_goes_elsewhere_and_both_answers_are_recorded() {
    let mut merchant = waiting();
    assert_eq!(sent_at(&mut merchant, T + RACE_US - 1), [false, false]);
    assert_eq!(sent_at(&mut merchant, T + RACE_US), [false, true]);
    (0..2).for_each(|route| merchant.receipt(route, receipt(), 0, true, T + 2 * SECOND));
    assert!(merchant.is_drained());
    let mut journal = merchant.journal.as_slice();
    let entries = std::iter::from_fn(|| borsh::BorshDeserialize::deserialize(&mut journal).ok());
    assert_eq!(entries.filter(|entry| matches!(entry, Entry::Final { .. })).count(), 2);
    assert_eq!(sent_at(&mut merchant, T + 60 * SECOND), [false, false]);
    assert!(merchant.sent.is_empty());
}

#[test]
fn a_late_receipt_keeps_a_merchant_at_home_unless_it_is_one_that_leaves() {
    for (leaves_home, next) in [(false, 0), (true, 1)] {
        let mut merchant = Merchant { leaves_home, ..waiting() };
        assert_eq!(sent_at(&mut merchant, T + PATIENCE_US), [false, true]);
        merchant.receipt(0, receipt(), 0, true, T + PATIENCE_US);
        sent_at(&mut merchant, T + 10 * SECOND);
        assert_eq!(merchant.routes.best(T + 10 * SECOND, None), Some(next));
    }
}

#[test]
fn a_home_that_is_outrun_is_left_unless_it_lies() {
    for (is_loyal, next) in [(false, 1), (true, 0)] {
        let mut merchant = Merchant { is_loyal, ..waiting() };
        merchant.routes.gave_receipt(0, T);
        sent_at(&mut merchant, T + RACE_US);
        merchant.receipt(1, receipt(), 0, true, T + SECOND);
        assert_eq!(merchant.routes.best(T + SECOND, None), Some(next));
    }
}

#[test]
fn a_home_that_is_behind_is_left_at_once_with_all_that_it_owes() {
    let (mut merchant, other) = (waiting(), Hash([2; 32]));
    merchant.upcoming.push_back(Scheduled { at_us: T, id: other, transfer: Transfer::from_bytes(&[0; 160]) });
    sent_at(&mut merchant, T);
    merchant.rejected(0, ID, Code::CatchingUp, None, T);
    assert_eq!(sent_at(&mut merchant, T + 1), [false, true]);
    assert!(merchant.sent.values().all(|sent| sent.stage == Stage::Asked(1)));
}

#[test]
fn busy_is_obeyed() {
    let mut merchant = waiting();
    merchant.rejected(0, ID, Code::Busy, Some(2000), T);
    assert_eq!(sent_at(&mut merchant, T + 2 * SECOND - 1), [false, false]);
    assert_eq!(sent_at(&mut merchant, T + 2 * SECOND), [true, false]);
}

#[test]
fn a_bad_receipt_settles_nothing_and_a_lost_stream_is_made_up_for_at_once() {
    let mut merchant = waiting();
    merchant.receipt(0, receipt(), 0, false, T);
    merchant.lost(0, "it lied".to_owned(), T);
    merchant.tick(T);
    assert!(!merchant.is_drained() && !merchant.outboxes[1].is_empty());
}

const HEALED: Micros = T + 53 * SECOND;

/// A merchant that has had no answer in a stall, with its rate a second and its last transfer.
fn after_a_long_stall() -> (Merchant, f64, TransferId) {
    let plan = Scenario { validators: 2, rate: 500.0, ..Scenario::default() };
    let plan = Plan::new(plan, vec![Host::local()], vec![0; 2], "".into()).unwrap();
    let (mut merchant, gap_us) = (Merchant::new(&plan, 0), (2_000.0 / plan.merchants[0].share) as Micros);
    let mut last = ID;
    for at_us in (T..HEALED).step_by(gap_us as usize) {
        last.0[..8].copy_from_slice(&at_us.to_le_bytes());
        merchant.upcoming.push_back(Scheduled { at_us, id: last, transfer: Transfer::from_bytes(&[0; 160]) });
        sent_at(&mut merchant, at_us);
    }
    (merchant, 500.0 * plan.merchants[0].share, last)
}

/// The last transfer is told "busy". Then all that is sent has its receipt at once, and the last has 29 blocks to live.
#[test]
fn a_transfer_that_was_turned_away_in_a_long_stall_is_sent_again_within_its_life() {
    let (mut merchant, _, last) = after_a_long_stall();
    let Stage::Asked(route) = merchant.sent[&last].stage else { panic!("it has not been sent") };
    merchant.rejected(route, last, Code::Busy, Some(400), HEALED);
    for now_us in (HEALED..HEALED + 29 * 400 * MS).step_by(100 * MS as usize) {
        sent_at(&mut merchant, now_us);
        let asked = merchant.sent.iter().filter(|(_, sent)| matches!(sent.stage, Stage::Asked(_)));
        for id in Vec::from_iter(asked.map(|(id, _)| *id)) {
            merchant.receipt(route, Inclusion { id, ..receipt() }, 0, true, now_us);
        }
    }
    let waits = merchant.sent.get(&last).is_some_and(|sent| sent.stage != Stage::Answered);
    assert!(!waits, "it is not sent again within its life, for older ones go first");
}

#[test]
fn the_whole_backlog_of_a_failed_stream_is_sent_elsewhere_within_two_slots() {
    let (mut merchant, ..) = after_a_long_stall();
    merchant.lost(0, "it was killed".to_owned(), HEALED);
    merchant.lost(1, "it was killed".to_owned(), HEALED);
    merchant.routes.heard(1, HEALED, 1);
    merchant.tick(HEALED + 800 * MS);
    assert_eq!(merchant.sent.values().filter(|sent| sent.stage != Stage::Asked(1)).count(), 0);
}

#[test]
fn the_overdue_backlog_of_a_validator_that_falls_behind_is_sent_elsewhere_within_two_slots() {
    let (mut merchant, ..) = after_a_long_stall();
    merchant.routes.heard(1, HEALED, HEALED / SECOND + 3);
    merchant.tick(HEALED + 800 * MS);
    assert_eq!(merchant.sent.values().filter(|sent| sent.stage == Stage::unanswered_by(0)).count(), 0);
    assert!(merchant.sent.values().all(|sent| sent.stage != Stage::STRANDED));
}

#[test]
fn unanswered_transfers_are_sent_again_at_no_more_than_twice_the_load() {
    let (merchant, rate, _) = after_a_long_stall();
    let retries: u32 = merchant.sent.values().map(|sent| sent.attempts - 1).sum();
    assert!((1.9..=2.0).contains(&(f64::from(retries) / (53.0 * rate))), "{retries} retries");
}
