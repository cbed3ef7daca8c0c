//! The archive with nothing to spare, where drawn seeds nearly always leave more than two fifths of the shares.

use crate::liars::Lie;
use crate::sim::disk::Mishap;
use crate::sim::faults::Fault;
use crate::sim::plan::Plan;
use crate::sim::{SECOND, play};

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

/// Two fifths are cut off while the liar helps the rest to go on, and leap when they are back. Another fifth then goes for
/// good. That leaves one fifth, whose shares are too few, but which has dropped nothing.
#[test]
fn blocks_that_two_fifths_leapt_over_come_back_from_those_who_hold_them_whole() {
    for seed in 0..8 {
        let plan = Plan {
            lie: Some(Lie::Censor),
            byzantine: vec![0],
            doomed: vec![1],
            faults: vec![
                (SECOND, Fault::Partition(vec![0b11000, 0b11000, 0b11000, 0b00111, 0b00111])),
                (30 * SECOND, Fault::Crash { host: 1, after_commands: 0 }),
                (30 * SECOND, Fault::Partition(vec![0; 5])),
            ],
            heal_at: 40 * SECOND,
            replay_window: 8,
            most_spare_blocks: Some(0),
            is_join: true,
            ..Plan::calm(seed, vec![19, 20, 21, 20, 20])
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
