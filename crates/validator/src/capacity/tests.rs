use std::time::Duration;

use tidewater_rotor::Arrivals;

use super::*;
use crate::testing::Bench;
use crate::view::view;

const SLOT: Duration = Duration::from_millis(400);

/// What a leader among twenty equal validators follows, once so many have sent it `report`.
fn followed(reporters: ValidatorId, report: Report) -> (usize, Redundancy) {
    let (mut bench, mut capacity) = (Bench::new(&[1; 20]), Capacity::new());
    (1..=reporters).for_each(|from| capacity.on_report(Time::ZERO, from, report));
    capacity.tick(&mut bench.cx, view!(bench));
    (capacity.block_limit(&bench.cx), capacity.redundancy())
}

#[test]
fn a_fifth_of_the_stake_moves_nothing_and_a_quarter_is_followed() {
    let worst = Report { room: 0, lost_percent: 255 };
    assert_eq!(followed(4, worst), (MAX_BLOCK_TRANSFERS, Redundancy::LEAST));
    assert_eq!(followed(5, worst), (LEAST_ROOM.into(), Redundancy::MOST));
    assert_eq!(followed(5, Report { room: 9_000, lost_percent: 6 }), (9_000, Redundancy::from_percent(165)));
}

/// Our room after a slot in which a full block came at once, and `checked` of its transfers were checked.
fn room_after_a_burst(checked: usize) -> u16 {
    let (mut bench, mut capacity) = (Bench::new(&[1; 4]), Capacity::new());
    (0..100).for_each(|_| bench.cx.effects.backlog().on_begun(Time::ZERO, 1_000));
    (0..checked / 1_000).for_each(|_| bench.cx.effects.backlog().on_done());
    bench.wait(SLOT);
    capacity.take_stock(&mut bench.cx).room
}

#[test]
fn workers_that_stumble_for_half_a_slot_are_not_behind() {
    let (mut bench, mut capacity) = (Bench::new(&[1; 4]), Capacity::new());
    bench.wait(SLOT / 2);
    bench.cx.effects.backlog().on_begun(bench.cx.now, 1_000);
    bench.wait(SLOT / 2);
    assert_eq!(capacity.take_stock(&mut bench.cx), Report::WELL);
}

#[test]
fn a_burst_costs_a_fast_machine_nothing_and_shows_what_a_slow_one_manages() {
    assert_eq!([40_000, 16_000, 0].map(room_after_a_burst), [24_000, 14_000, 12_000]);
}

#[test]
fn one_leader_cannot_feign_a_loss() {
    let (mut losses, arrivals) = (Losses::default(), |relayed| Arrivals { relayed, total: 100 });
    losses.note(1, arrivals(97));
    (0..8).for_each(|_| losses.note(2, arrivals(50)));
    assert_eq!(losses.percent(), 3);
    losses.note(3, arrivals(60));
    assert_eq!(losses.percent(), 40);
}

#[test]
fn only_one_who_is_not_well_reports() {
    let (mut bench, mut capacity) = (Bench::new(&[1; 20]), Capacity::new());
    capacity.tick(&mut bench.cx, view!(bench));
    assert_eq!(bench.sent(), []);
    bench.cx.effects.backlog().on_begun(Time::ZERO, 1);
    bench.wait(SLOT);
    capacity.tick(&mut bench.cx, view!(bench));
    assert_eq!(bench.sent(), [Message::Report(Report { room: 12_000, lost_percent: 0 })]);
}
