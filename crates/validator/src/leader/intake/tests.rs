use std::ops::Range;

use tidewater_chain::{Address, Hash, Payment, Reference, Signature};

use super::*;

const INTAKE_ROOM: usize = INTAKE_BLOCKS * DEFAULT_BLOCK_LIMIT;
const LIAR: ValidatorId = 0;
const HONEST: ValidatorId = 9;
const TURN: usize = 2 * DEFAULT_BLOCK_LIMIT;

/// Each number has a sender of its own.
fn transfer(number: usize) -> Transfer {
    let mut sender = Address([0; 32]);
    sender.0[..8].copy_from_slice(&(number as u64).to_le_bytes());
    let payment = Payment { sender, receiver: sender, amount: 1, reference: Reference([0; 16]), expires: 1 };
    Transfer { payment, signature: Signature([0; 64]) }
}

fn next_leader() -> Intake {
    let mut intake = Intake::new(10, DEFAULT_BLOCK_LIMIT);
    intake.expect(Some(Window(1)));
    intake
}

/// Returns how many were taken before the first refusal.
fn forward(intake: &mut Intake, from: ValidatorId, numbers: Range<usize>) -> usize {
    numbers
        .take_while(|&number| intake.take(Time::ZERO, from, Traffic::Ordinary, vec![transfer(number)]))
        .count()
}

fn check(intake: &mut Intake) -> Option<Vec<(ValidatorId, Transfer)>> {
    let (job, traffic) = intake.poll_job(Time::ZERO + JOB_WAIT, DEFAULT_BLOCK_LIMIT)?;
    intake.on_job_done();
    for &(forwarder, transfer) in &job {
        intake.extend(traffic, vec![Forwarded { forwarder, id: transfer.id(&Hash::ZERO), transfer }]);
    }
    Some(job)
}

#[test]
fn a_transfer_is_checked_and_tried_at_once_though_a_liar_has_put_a_copy_behind_its_junk() {
    let mut intake = next_leader();
    forward(&mut intake, LIAR, 0..INTAKE_ROOM / 2);
    while check(&mut intake).is_some() {}
    let victim = INTAKE_ROOM / 2 + forward(&mut intake, LIAR, INTAKE_ROOM / 2..usize::MAX) - 1;
    assert_eq!(forward(&mut intake, HONEST, victim..victim + 1), 1);
    assert_eq!(check(&mut intake).unwrap()[1], (HONEST, transfer(victim)));
    let tried = [(); 2].map(|()| intake.pop().unwrap().transfer);
    assert_eq!(tried[1], transfer(victim));
}

#[test]
fn a_block_of_checked_junk_holds_up_only_the_rest_of_the_junk() {
    let mut intake = next_leader();
    forward(&mut intake, LIAR, 0..TURN);
    while intake.checked() < DEFAULT_BLOCK_LIMIT {
        check(&mut intake).unwrap();
    }
    intake.set_checking(Checking::Light);
    assert_eq!((check(&mut intake), intake.deadline()), (None, None));
    forward(&mut intake, HONEST, 0..2_000);
    let checked = std::iter::from_fn(|| check(&mut intake)).flatten().map(|(from, _)| from);
    assert_eq!(Vec::from_iter(checked), [HONEST; 2_000]);
}

#[test]
fn only_those_who_would_wait_long_hear_of_congestion() {
    let mut intake = next_leader();
    forward(&mut intake, LIAR, 0..TURN);
    forward(&mut intake, HONEST, 0..TURN / 2 - 1);
    assert!(intake.ahead_of(LIAR, Traffic::Ordinary) >= TURN);
    assert!(intake.ahead_of(HONEST, Traffic::Ordinary) < TURN);
    forward(&mut intake, HONEST, TURN..TURN + 1);
    assert!(intake.ahead_of(HONEST, Traffic::Ordinary) >= TURN);
}

#[test]
fn each_forwarder_finds_its_share_of_the_room_and_no_more() {
    let mut intake = next_leader();
    let taken = [0, 1, 2, 3].map(|from| forward(&mut intake, from, 0..usize::MAX));
    assert_eq!(taken, [INTAKE_ROOM, INTAKE_ROOM / 2, INTAKE_ROOM / 3, INTAKE_ROOM / 4]);
}

#[test]
fn in_a_backlog_forwarders_get_equal_turns_and_each_ones_oldest_go_first() {
    let mut intake = next_leader();
    let heavy = |amount| Transfer { payment: Payment { amount, ..transfer(0).payment }, ..transfer(0) };
    let brought = Vec::from_iter((1..=100).map(heavy).chain((1..100).map(transfer)));
    intake.take(Time::ZERO, LIAR, Traffic::Ordinary, brought.clone());
    forward(&mut intake, HONEST, 1..200);
    while check(&mut intake).is_some() {}
    let tried = std::iter::from_fn(|| intake.pop()).take(300);
    assert_eq!(Vec::from_iter(tried.filter(|it| it.forwarder == LIAR).map(|it| it.transfer)), brought[..150]);
}

#[test]
fn a_job_grows_while_the_close_is_far_off_but_never_past_that_time() {
    let due = |unhurried_ms, waiting| {
        let mut intake = next_leader();
        intake.take_time(Time::from_millis(unhurried_ms));
        forward(&mut intake, HONEST, 0..waiting);
        let at = intake.deadline().unwrap();
        (at, intake.poll_job(at, DEFAULT_BLOCK_LIMIT).unwrap().0.len())
    };
    let jobs = [due(300, 400), due(300, 600), due(4, 100), due(0, 100), due(0, 400)];
    let expected = [(10, 400), (0, 600), (4, 100), (1, 100), (0, 256)];
    assert_eq!(jobs, expected.map(|(ms, size)| (Time::from_millis(ms), size)));
}

#[test]
fn a_few_go_straight_through_but_a_backlog_takes_turns() {
    for (junk, honest_place) in [(9, 9), (10, 1), (1_000, 1)] {
        let mut intake = next_leader();
        intake.set_block_limit(10 * DIRECT_ONE_IN);
        for (from, numbers) in [(LIAR, 0..junk), (HONEST, 0..1)] {
            forward(&mut intake, from, numbers);
            while check(&mut intake).is_some() {}
        }
        let tried = Vec::from_iter(std::iter::from_fn(|| intake.pop()).map(|it| it.forwarder));
        assert_eq!((tried.len(), tried.iter().position(|&it| it == HONEST)), (junk + 1, Some(honest_place)));
        assert_eq!(intake.held, [0; 10]);
    }
}

#[test]
fn with_no_window_near_nothing_is_taken_or_checked_and_leftovers_go_a_part_at_a_time() {
    let mut intake = next_leader();
    forward(&mut intake, LIAR, 0..3 * DISCARDS_PER_TICK);
    check(&mut intake);
    for parts_left in [2, 1, 0] {
        intake.expect(None);
        assert_eq!(intake.held[usize::from(LIAR)] as usize, parts_left * DISCARDS_PER_TICK);
        assert_eq!((forward(&mut intake, HONEST, 0..1), intake.deadline()), (0, None));
    }
}

#[test]
fn a_few_late_transfers_are_passed_on_but_neither_a_backlog_nor_an_endless_trickle() {
    let late = |bursts: &[usize]| {
        let mut intake = next_leader();
        intake.set_block_limit(10 * DIRECT_ONE_IN);
        let pass = |&count: &usize| {
            forward(&mut intake, LIAR, 0..count);
            while check(&mut intake).is_some() {}
            intake.take_late().len()
        };
        Vec::from_iter(bursts.iter().map(pass))
    };
    assert_eq!([late(&[4, 4, 4, 4]), late(&[11])], [vec![4, 4, 2, 0], vec![0]]);
}

#[test]
fn a_forwarders_pile_holds_up_none_of_its_other_transfers_and_gets_a_quarter_beside_a_backlog() {
    let mut intake = next_leader();
    assert!(intake.take(Time::ZERO, HONEST, Traffic::Pile, (0..TURN).map(transfer).collect()));
    while check(&mut intake).is_some() {}
    assert!(intake.piles.checked() < TURN * 3 / 4, "a block's worth is enough to check");
    assert_eq!(Traffic::BOTH.map(|it| intake.ahead_of(HONEST, it)), [0, TURN]);
    forward(&mut intake, HONEST, TURN..TURN + 1);
    assert_eq!(check(&mut intake), Some(vec![(HONEST, transfer(TURN))]));
    assert_eq!(intake.pop().map(|it| it.transfer), Some(transfer(TURN)));

    forward(&mut intake, LIAR, 0..1_000);
    while check(&mut intake).is_some() {}
    let piled_of = |intake: &mut Intake, count| {
        std::iter::from_fn(|| intake.pop()).take(count).filter(|it| it.forwarder == HONEST).count()
    };
    assert_eq!(piled_of(&mut intake, 400), 100);
    intake.allow_piles(7);
    assert_eq!((piled_of(&mut intake, usize::MAX), intake.checked()), (7, 0));
}

fn order(number: usize) -> Transfer {
    Transfer { payment: Payment { amount: 0, ..transfer(number).payment }, ..transfer(number) }
}

#[test]
fn an_order_is_checked_and_tried_first_though_a_flood_fills_its_forwarders_share() {
    let mut intake = next_leader();
    forward(&mut intake, HONEST, 0..TURN);
    while check(&mut intake).is_some() {}
    forward(&mut intake, HONEST, TURN..usize::MAX);
    intake.set_checking(Checking::Nobody);
    assert!(intake.take(Time::ZERO, HONEST, Traffic::Ordinary, vec![order(0)]));
    assert_eq!(intake.deadline(), Some(Time::ZERO));
    assert_eq!(check(&mut intake), Some(vec![(HONEST, order(0))]));
    assert_eq!(intake.pop().unwrap().transfer, order(0));
}

#[test]
fn a_liars_false_orders_get_few_early_checks_and_do_not_bury_a_true_one() {
    let mut intake = next_leader();
    intake.set_checking(Checking::Nobody);
    intake.take(Time::ZERO, LIAR, Traffic::Ordinary, (1..5_000).map(order).collect());
    intake.take(Time::ZERO, HONEST, Traffic::Ordinary, vec![order(0)]);
    assert_eq!(check(&mut intake).unwrap().len(), crate::policy::forwarder::URGENT_ORDERS + 1);
    assert_eq!(check(&mut intake), None);
    assert_eq!([(); 2].map(|()| intake.pop().unwrap().transfer)[1], order(0));
}
