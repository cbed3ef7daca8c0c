//! Blocks' times under false clocks and long stalls. `docs/design/time.md` has the bounds.

use tidewater_chain::{Header, PROTOCOLS};
use tidewater_scenario::lie::Lie;

use super::status;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::wall_clocks::{DAY_MS, Jump, WallClocks, true_time};
use crate::world::World;
use crate::{Micros, SECOND};

const HOUR: Micros = 3_600 * SECOND;

/// The last host's tip at each of these instants, and how many milliseconds it is ahead of the truth.
fn tips(plan: &Plan, instants: impl IntoIterator<Item = Micros>) -> Vec<(Header, i64)> {
    let cluster = Cluster::new(plan);
    let mut world = World::new(plan, &cluster, false);
    let look = |at| {
        assert_eq!(world.run_until(at), Ok(()), "seed {}", plan.seed);
        let tip = status(&world, plan.stakes.len() - 1).tip;
        (tip, tip.time.unix_ms.wrapping_sub(true_time(world.now)).cast_signed())
    };
    instants.into_iter().map(look).collect()
}

/// A fifth of the stake, less one, says whatever it likes of its clocks.
fn with_liars(seed: u64, heal_at: Micros) -> Plan {
    let (lie, stakes) = (Some(Lie::Censor), vec![10, 9, 20, 20, 20, 21]);
    Plan { lie, byzantine: vec![0, 1], heal_at, transfers_per_s: 0, ..Plan::calm(seed, stakes) }
}

#[test]
fn with_every_clock_wrong_and_jumping_the_chain_keeps_its_very_pace() {
    PROTOCOLS.for_each(assert_wrong_clocks_keep_the_pace);
}

fn assert_wrong_clocks_keep_the_pace(protocol: u16) {
    let right = Plan { protocol, heal_at: 30 * SECOND, ..Plan::calm(0, vec![1; 5]) };
    let errors = [i64::MAX, -i64::MAX, DAY_MS, -DAY_MS].into_iter().cycle();
    let jump = |(step, ahead_ms)| Jump { at: step * SECOND / 10, host: step as usize % 5, ahead_ms };
    let wall_clocks = WallClocks { jumps: (0..300).zip(errors).map(jump).collect(), late_launch_ms: 0 };
    let wrong = Plan { wall_clocks, ..right.clone() };
    let [right, wrong] = [right, wrong].map(|plan| tips(&plan, (1..30).map(|seconds| seconds * SECOND)));
    let heights = |tips: &[(Header, i64)]| Vec::from_iter(tips.iter().map(|(tip, _)| tip.height));
    assert_eq!(heights(&wrong), heights(&right));
    assert!(right[28].0.height > 60 && right[28].0.time != wrong[28].0.time);
}

#[test]
fn liars_move_the_time_by_seconds_and_it_comes_back() {
    PROTOCOLS.for_each(assert_liars_move_the_time_by_seconds);
}

fn assert_liars_move_the_time_by_seconds(protocol: u16) {
    let mut errors = Vec::new();
    for seed in 0..4 {
        let plan = Plan { protocol, ..with_liars(seed, 400 * SECOND) };
        let tips = tips(&plan, (5..400).map(|seconds| seconds * SECOND));
        errors.extend(tips.into_iter().map(|(_, ahead_ms)| ahead_ms));
    }
    errors.sort_unstable();
    let (least, median, most) = (errors[0], errors[errors.len() / 2], errors[errors.len() - 1]);
    assert!((-15_000..-1_500).contains(&least) && (500..15_000).contains(&most), "from {least} to {most}");
    // The tip is a block that has had time to become final.
    assert!((-800..0).contains(&median), "{median}");
}

/// All are down for an hour. Catching up by steps alone would take another.
fn after_an_hour_down(plan: Plan, seconds: u64) -> i64 {
    let hosts = 0..plan.stakes.len();
    let crashes = hosts.clone().map(|host| (5 * SECOND, Fault::Crash { host, after_commands: 0 }));
    let faults = crashes.chain(hosts.map(|host| (HOUR, Fault::Restart(host, None)))).collect();
    let tips =
        tips(&Plan { faults, heal_at: 2 * HOUR, ..plan }, [HOUR + 20 * SECOND, HOUR + seconds * SECOND]);
    assert!(tips[0].1 < -3_500_000, "it has leapt on the word of a few: {tips:?}");
    tips[1].1
}

#[test]
fn after_a_long_stall_the_time_is_right_within_a_minute_and_a_half() {
    for protocol in PROTOCOLS {
        let ahead_ms =
            after_an_hour_down(Plan { protocol, transfers_per_s: 0, ..Plan::calm(0, vec![1; 5]) }, 90);
        assert!((-1_000..0).contains(&ahead_ms), "{ahead_ms}");
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "blocks are dated too early")]
fn blocks_have_the_right_date_half_a_minute_after_a_long_stall() {
    let ahead_ms = after_an_hour_down(Plan { transfers_per_s: 0, ..Plan::calm(0, vec![1; 5]) }, 30);
    assert!((-3_600_000..0).contains(&ahead_ms), "far worse than is known: {ahead_ms} ms");
    assert!(ahead_ms > -15_000, "blocks are dated too early, by {} ms", -ahead_ms);
}

#[test]
fn and_liars_cannot_keep_it_behind() {
    for seed in 0..4 {
        let ahead_ms = after_an_hour_down(with_liars(seed, 0), 400);
        assert!(ahead_ms.abs() < 15_000, "seed {seed}: {ahead_ms}");
    }
}

#[test]
fn wrong_clocks_that_the_time_has_followed_pass_once_they_are_set() {
    for wrong_ms in [3_650 * DAY_MS, -3_650 * DAY_MS] {
        let all = |at, ahead_ms| (0..5).map(move |host| Jump { at, host, ahead_ms });
        let wall_clocks =
            WallClocks { jumps: all(0, wrong_ms).chain(all(60 * SECOND, 0)).collect(), late_launch_ms: 0 };
        let plan = Plan { protocol: 2, wall_clocks, heal_at: 150 * SECOND, ..Plan::calm(0, vec![1; 5]) };
        let tips = tips(&plan, [59 * SECOND, 150 * SECOND]);
        assert!((tips[0].1 - wrong_ms).abs() < 60_000 && (-1_000..0).contains(&tips[1].1), "{tips:?}");
    }
}

#[test]
fn liars_cannot_keep_the_time_ahead() {
    for seed in 0..4 {
        let wall_clocks = WallClocks { late_launch_ms: -3_650 * DAY_MS, jumps: Vec::new() };
        let tips = tips(&Plan { protocol: 2, wall_clocks, ..with_liars(seed, 400 * SECOND) }, [400 * SECOND]);
        assert!(tips[0].1.abs() < 15_000, "seed {seed}: {tips:?}");
    }
}

#[test]
fn one_fast_clock_cannot_date_the_launch_in_the_future() {
    for host in 0..5 {
        let wall_clocks =
            WallClocks { late_launch_ms: 0, jumps: vec![Jump { at: 0, host, ahead_ms: DAY_MS }] };
        let plan = Plan { protocol: 2, wall_clocks, heal_at: 10 * SECOND, ..Plan::calm(0, vec![1; 5]) };
        let tips = tips(&plan, (2..10).map(|seconds| seconds * SECOND));
        assert!(tips.iter().all(|(_, ahead_ms)| ahead_ms.abs() < 10_000), "{tips:?}");
    }
}
