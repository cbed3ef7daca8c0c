//! The archive with nothing to spare, where drawn seeds nearly always leave more than two fifths of the shares.

use tidewater_scenario::lie::Lie;

use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::{Micros, SECOND, play};

/// One fifth is away while blocks are dropped on the word of the liar. As it comes back, another fifth goes for good.
/// It misses less than it has, or it would always leap to a snapshot.
#[test]
fn one_who_was_away_catches_up_from_the_last_two_fifths() {
    let crash = |host| Fault::Crash { host, after_commands: 0 };
    let mut fed = 0;
    for seed in 0..8 {
        let plan = Plan {
            lie: Some(Lie::Censor),
            byzantine: vec![0],
            doomed: vec![1],
            faults: vec![
                (30 * SECOND, crash(2)),
                (45 * SECOND, crash(1)),
                (45 * SECOND, Fault::Restart(2, None)),
            ],
            heal_at: 46 * SECOND,
            replay_window: 8,
            most_spare_blocks: Some(0),
            ..Plan::calm(seed, vec![19, 20, 20, 21, 20])
        };
        let (verdict, summary) = play(&plan, false);
        assert_eq!(verdict, Ok(()), "seed {seed}");
        fed += u32::from(summary.paths.has("archive: a block for the validator"));
    }
    assert!(fed > 0);
}

/// Validators 3 and 4 are cut off for 29 s, while the liar helps the rest to go on. They leap when `then` lets them back.
fn leap_over_what_two_fifths_hold(then: &[(Micros, Fault)], heal_at: Micros) {
    for seed in 0..8 {
        let cut = (SECOND, Fault::Partition(vec![0b11000, 0b11000, 0b11000, 0b00111, 0b00111]));
        let plan = Plan {
            lie: Some(Lie::Censor),
            byzantine: vec![0],
            doomed: vec![1],
            faults: [&[cut], then].concat(),
            heal_at,
            replay_window: 8,
            most_spare_blocks: Some(0),
            is_join: true,
            ..Plan::calm(seed, vec![19, 20, 21, 20, 20])
        };
        let (verdict, summary) = play(&plan, false);
        assert_eq!((verdict, summary.paths.has("snapshots_joined")), (Ok(()), true), "seed {seed}");
    }
}

/// The network is whole again, and a fifth goes for good.
fn reunion(at: Micros) -> [(Micros, Fault); 2] {
    [(at, Fault::Crash { host: 1, after_commands: 0 }), (at, Fault::Partition(vec![0; 5]))]
}

/// That leaves one fifth, whose shares are too few, but which has dropped nothing.
#[test]
fn blocks_that_two_fifths_leapt_over_come_back_from_those_who_hold_them_whole() {
    leap_over_what_two_fifths_hold(&reunion(30 * SECOND), 40 * SECOND);
}

/// That last fifth is cut off in its turn, and leaps too, before the others have made their shares.
#[test]
fn a_leap_does_not_give_up_the_last_copies_of_blocks() {
    let cut = (30 * SECOND, Fault::Partition(vec![0b00100, 0b00100, 0b11011, 0b00100, 0b00100]));
    leap_over_what_two_fifths_hold(&[&[cut], &reunion(42 * SECOND)[..]].concat(), 50 * SECOND);
}

/// It comes back just as the second snapshot is certified, and is asked for the blocks right before that.
#[test]
fn one_who_leaps_to_a_fresh_snapshot_answers_for_the_blocks_just_below_it() {
    for seed in 0..4 {
        let back_at = 104 * SECOND;
        let plan = Plan {
            faults: vec![
                (0, Fault::Crash { host: 0, after_commands: 0 }),
                (back_at, Fault::Restart(0, None)),
            ],
            heal_at: back_at,
            replay_window: 256,
            ..Plan::calm(seed, vec![1, 25, 25, 25, 24])
        };
        let (verdict, summary) = play(&plan, false);
        assert_eq!((verdict, summary.paths.has("snapshots_joined")), (Ok(()), true), "seed {seed}");
    }
}

/// Nothing is dropped, so nobody asks for the share, and only the scrub can find it.
#[test]
fn damage_to_a_share_that_nobody_reads_is_mended() {
    let crash = Fault::Crash { host: 0, after_commands: 0 };
    let plan = Plan {
        forgetful: vec![0],
        faults: vec![(20 * SECOND, crash), (21 * SECOND, Fault::Restart(0, Some(Mishap::Damaged)))],
        heal_at: 22 * SECOND,
        replay_window: 8,
        ..Plan::calm(1, vec![1; 6])
    };
    let (verdict, summary) = play(&plan, false);
    assert_eq!((verdict, summary.paths.has("archive: a damaged share found")), (Ok(()), true));
}

/// All restart, so nobody has a snapshot. Those who are needed lack 485 blocks that have been dropped, each a volume by itself.
#[test]
fn short_volumes_are_caught_up_on_faster_than_one_to_a_roll_call() {
    assert_eq!(crate::play(&Plan::draw_for_protocol_1(112_102_006), false).0, Ok(()));
}

/// The liar votes, and gives no use of its shares. The oracle checks at each drop that the rest would outlast further losses.
#[test]
fn with_a_quarter_gone_for_good_logs_stop_growing() {
    for seed in 0..4 {
        let plan = Plan {
            protocol: 3,
            lie: Some(Lie::Censor),
            byzantine: vec![2],
            doomed: vec![0, 1],
            faults: [0, 1].map(|host| (10 * SECOND, Fault::Crash { host, after_commands: 0 })).into(),
            heal_at: 200 * SECOND,
            replay_window: 8,
            most_spare_blocks: Some(0),
            ..Plan::calm(seed, vec![13, 12, 9, 17, 19, 15, 15])
        };
        let cluster = crate::cluster::Cluster::new(&plan);
        let mut world = crate::world::World::new(&plan, &cluster, false);
        let [before, after, later] = [65, 150, 190].map(|second| {
            assert_eq!(world.run_until(second * SECOND), Ok(()), "seed {seed}");
            world.hosts[3..].iter().map(|it| it.disk.height() - it.disk.first()).max().unwrap()
        });
        assert!(
            before > 60 && after.max(later) < 30,
            "seed {seed}: logs of {before}, {after} and {later} blocks"
        );
    }
}
