use super::*;

const START: i64 = 1_800_000_000;
const DAY: i64 = 86_400;
const DECADE: i64 = 3_650 * DAY;

fn rule(protocol: u16) -> TimeRule {
    TimeRule { protocol, slot_ms: 400, start_ms: 0 }
}

/// How far ahead of the truth it reads, in seconds, at each of these looks: the time, and how far ahead the wall clock
/// and the chain are. It starts on the first.
fn errors_under<const N: usize>(protocol: u16, looks: [(u64, i64, i64); N]) -> [i64; N] {
    errors_if_synchronized_from(u64::MAX, protocol, looks)
}

/// The same, if the kernel says from that time on that NTP has set the clock.
fn errors_if_synchronized_from<const N: usize>(
    from: u64,
    protocol: u16,
    looks: [(u64, i64, i64); N],
) -> [i64; N] {
    errors_after_boot(DAY as u64, from, protocol, looks)
}

/// The same, if the machine booted so many seconds before the looks' 0.
fn errors_after_boot<const N: usize>(
    booted: u64,
    from: u64,
    protocol: u16,
    looks: [(u64, i64, i64); N],
) -> [i64; N] {
    let ms = |uptime: u64, ahead: i64| (START + uptime as i64 + ahead) as UnixMs * 1000;
    let dir = tempfile::tempdir().unwrap();
    let mut clock = Clock::open(dir.path(), rule(protocol), wall_clock_ms);
    looks.map(|(at, wall, chain)| {
        if at >= from {
            clock.on_synchronized();
        }
        (clock.read_at(ms(at, wall), Duration::from_secs(booted + at), ms(at, chain)) as i64
            - ms(at, 0) as i64)
            / 1000
    })
}

#[test]
fn a_jump_either_way_is_believed_once_it_has_lasted_two_minutes() {
    for jump in [DECADE, -DECADE, 60, -60] {
        assert_eq!(
            errors_under(2, [(0, 0, 0), (1, jump, 0), (120, jump, 0), (121, jump, 0)]),
            [0, 0, 0, jump]
        );
    }
}

#[test]
fn each_jump_has_two_minutes_of_its_own() {
    assert_eq!(errors_under(2, [(0, 0, 0), (1, DAY, 0), (100, 0, 0), (101, DAY, 0), (220, DAY, 0)]), [0; 5]);
    assert_eq!(errors_under(2, [(0, 0, 0), (1, 1, -DAY), (120, DAY, -DAY), (239, DAY, -DAY)]), [0; 4]);
}

#[test]
fn a_correction_that_the_chain_bears_out_is_believed_at_once() {
    assert_eq!(errors_under(2, [(0, -3, 0), (1, 0, 0), (2, 2, 0), (3, -1, 0)]), [-3, 0, 2, -1]);
    for jump in [DECADE, -DECADE] {
        assert_eq!(errors_under(2, [(0, 0, 0), (1, jump, 0), (121, jump, 0), (122, 0, 0)]), [0, 0, jump, 0]);
    }
}

/// As after a power cut of machines whose clocks have no battery. Two minutes of doubt would make the time leap to the error.
#[test]
fn a_clock_that_is_set_towards_the_chains_time_before_they_have_agreed_is_believed_at_once() {
    for wrong in [DECADE, -DECADE] {
        assert_eq!(errors_under(2, [(0, wrong, -DAY), (3, 0, -DAY)]), [wrong, 0]);
    }
}

#[test]
fn after_an_outage_a_jump_ahead_is_believed_only_once_it_has_lasted_two_minutes() {
    let looks = [(0, 0, -40), (3, DAY, -40), (122, DAY, -30), (123, DAY, -30)];
    assert_eq!(errors_under(2, looks), [0, 0, 0, DAY]);
}

/// Fast clocks have been set right and their validators restarted, so the chain's time stands until they reach it.
#[test]
fn a_jump_past_a_time_that_stands_ahead_is_believed_only_once_it_has_lasted_two_minutes() {
    for ahead in [200, 1_150] {
        let looks = [(0, 0, ahead), (3, DAY, ahead - 3), (122, DAY, ahead - 122), (123, DAY, ahead - 123)];
        assert_eq!(errors_under(2, looks), [0, 0, 0, DAY]);
    }
}

/// A known issue. No reading tells this from such a jump.
#[test]
#[should_panic(expected = "left: [-7200, -7200, 0]")]
fn a_slow_clock_that_is_set_by_hand_after_an_outage_is_believed_at_once() {
    assert_eq!(errors_under(2, [(0, -7_200, -DAY), (3, 0, -DAY), (123, 0, -DAY)]), [-7_200, 0, 0]);
}

#[test]
fn wrong_clocks_that_the_chain_has_followed_are_believed_two_minutes_after_they_are_set() {
    for wrong in [-60, DECADE] {
        assert_eq!(errors_under(2, [(0, wrong, wrong), (1, 0, wrong), (121, 0, wrong)]), [wrong, wrong, 0]);
    }
}

/// The chain stands from the first look on, or from 25 s before it.
#[test]
fn a_brief_jump_back_in_a_stall_misdates_nothing_afterwards() {
    assert_eq!(errors_under(2, [(0, 0, 0), (25, -30, -25), (26, 0, -26), (40, 0, -30)]), [0; 4]);
    assert_eq!(errors_under(2, [(0, 0, 0), (15, -8, -15), (16, 0, -16)]), [0, -8, 0]);
    assert_eq!(errors_under(2, [(0, 0, -25), (1, -30, -26), (2, 0, -27)]), [0, -30, 0]);
}

/// As after an hour's power cut of machines that boot with the time of their shutdown. The chain may have resumed meanwhile.
#[test]
fn a_clock_that_boots_at_the_last_blocks_time_is_believed_once_ntp_has_set_it() {
    for chain in [-3_603, -3_600] {
        let looks = [(0, -3_600, -3_600), (3, 0, chain), (4, 0, chain)];
        assert_eq!(errors_if_synchronized_from(3, 2, looks), [-3_600, 0, 0]);
        assert_eq!(errors_after_boot(0, 3, 2, looks), [-3_600, 0, 0]);
    }
}

#[test]
fn a_jump_after_the_first_synchronization_is_doubted_also_before_the_first_block() {
    assert_eq!(errors_after_boot(0, 0, 2, [(0, 0, 0), (3, DAY, -3)]), [0; 2]);
    let looks = [(0, -3_600, -3_600), (3, 0, -3_603), (4, DAY, -3_604)];
    assert_eq!(errors_after_boot(0, 3, 2, looks), [-3_600, 0, 0]);
}

#[test]
fn the_first_synchronization_brings_no_jump_ahead_where_the_time_cannot_leap_back() {
    assert_eq!(errors_after_boot(0, 3, 1, [(0, 0, 0), (3, DAY, 0)]), [0; 2]);
}

/// On a machine that has just booted, and whose clock no service sets.
fn errors_since_boot<const N: usize>(looks: [(u64, i64, i64); N]) -> [i64; N] {
    errors_after_boot(0, u64::MAX, 2, looks)
}

/// A known issue. No reading tells this from a false jump.
#[test]
#[should_panic(expected = "left: [-3600, -3600, 0]")]
fn a_clock_that_boots_at_the_last_blocks_time_is_believed_once_it_is_set_by_hand() {
    assert_eq!(errors_since_boot([(0, -3_600, -3_600), (3, 0, -3_603), (123, 0, -3_603)]), [-3_600, 0, 0]);
}

/// The same issue.
#[test]
#[should_panic(expected = "left: [-3600, -3600, -3600, -3600]")]
fn a_clock_that_is_set_by_hand_in_two_steps_after_the_chain_has_resumed_is_believed_at_once() {
    let looks = [(0, -3_600, -3_600), (590, -3_600, -3_600), (595, -60, -3_600), (599, 0, -3_600)];
    assert_eq!(errors_since_boot(looks), [-3_600, -3_600, -60, 0]);
}

#[test]
fn after_a_boot_a_jump_either_way_is_believed_only_once_it_has_lasted_two_minutes() {
    for (at, jump) in [3, 600].into_iter().flat_map(|at| [15, DAY, -DAY].map(|jump| (at, jump))) {
        let looks = [(0, 0, 0), (at, jump, 0), (at + 119, jump, 0), (at + 120, jump, 0)];
        assert_eq!(errors_since_boot(looks), [0, 0, 0, jump]);
        assert_eq!(
            errors_since_boot([(0, 0, 0), (at, jump, 0), (at + 60, jump, 0), (at + 61, 0, 0)]),
            [0; 4]
        );
    }
}

#[test]
fn a_clock_that_boots_at_the_last_blocks_time_and_is_set_by_hand_is_believed_two_minutes_later() {
    assert_eq!(
        errors_since_boot([(0, -3_600, -3_600), (3, 0, -3_603), (123, 0, -3_603)]),
        [-3_600, -3_600, 0]
    );
}

mod under_protocol_1 {
    use std::fs;

    use super::*;

    fn errors<const N: usize>(looks: [(u64, i64, i64); N]) -> [i64; N] {
        errors_after_boot(0, u64::MAX, 1, looks)
    }

    #[test]
    fn a_jump_either_way_is_not_followed_and_one_ahead_never() {
        assert_eq!(errors([(0, 0, 0), (1, DECADE, 0), (9_999_999, DECADE, 0), (10_000_000, 0, 0)]), [0; 4]);
        assert_eq!(errors([(0, 0, 0), (1, -DECADE, 0), (3_000, -DECADE, 0), (3_001, 0, 0)]), [0; 4]);
        // Nor in a stall.
        assert_eq!(errors([(0, 0, -DAY), (1, 60, -DAY)]), [0; 2]);
    }

    #[test]
    fn small_corrections_and_drift_are_followed() {
        assert_eq!(errors([(0, -3, 0), (1, 0, 0), (2, 2, 0), (3, -1, 0)]), [-3, 0, 2, -1]);
        assert_eq!(errors([(0, 0, 0), (99, 8, 0), (999, 16, 8), (9_999, 24, 16)]), [0, 8, 16, 24]);
    }

    #[test]
    fn a_suspend_is_no_jump() {
        assert_eq!(errors([(0, 0, 0), (DAY as u64, 0, -DAY)]), [0; 2]);
    }

    #[test]
    fn a_clock_that_was_wrong_at_the_start_is_believed_once_it_is_put_right() {
        assert_eq!(errors([(0, -DECADE, 0), (1, 0, 0), (2, DECADE, 0)]), [-DECADE, 0, 0]);
        // A fast one also while the chain is behind, so before the time can leap.
        assert_eq!(errors([(0, DECADE, -DAY), (1, 0, -DAY), (2, -DECADE, -DAY)]), [DECADE, 0, 0]);
        // And in the end also if the chain has followed it.
        assert_eq!(errors([(0, DAY, DAY), (1, 0, DAY), (3_601, 0, DAY)]), [DAY, DAY, 0]);
    }

    #[test]
    fn a_first_reading_that_proved_wrong_excuses_no_later_jump() {
        assert_eq!(errors([(0, DECADE, 0), (1, 0, 0), (9_999, DECADE, 0)]), [DECADE, 0, 0]);
        assert_eq!(errors([(0, DECADE, -DAY), (1, 0, -DAY), (99, 0, 0), (9_999, DAY, 0)]), [DECADE, 0, 0, 0]);
    }

    #[test]
    fn a_jump_back_that_was_believed_can_be_undone() {
        assert_eq!(errors([(0, 0, -DAY), (1, -60, -DAY), (2, 0, -DAY)]), [0, -60, 0]);
        // Also if the chain has followed it.
        let looks = [(0, 0, 0), (1, -60, 0), (3_601, -60, 0), (3_661, -60, -60), (3_662, 0, -60)];
        assert_eq!(errors(looks), [0, 0, -60, -60, 0]);
    }

    #[test]
    fn no_jump_ahead_is_believed_for_having_lasted() {
        assert_eq!(errors([(0, 0, 0), (1, 60, 0), (DAY as u64, 60, 0), (DECADE as u64, 60, 0)]), [0; 4]);
    }

    #[test]
    fn no_jump_ahead_is_believed_because_the_clock_started_behind_the_chain() {
        // A right one does, if the chain is launched before its `start_ms`.
        assert_eq!(errors([(0, 0, DAY), (1, 2 * DAY - 60, DAY)]), [0; 2]);
        assert_eq!(errors([(0, -5 * DECADE, 0), (1, DECADE, 0), (2, 0, 0)]), [-5 * DECADE, -5 * DECADE, 0]);
        assert_eq!(errors([(0, -60, 0), (1, DAY, 0)]), [-60; 2]);
        assert_eq!(errors([(0, 0, 0), (1, 100, 60)]), [0; 2]);
    }

    /// By how many half days it is ahead of the truth after each of these starts, in a stall.
    fn kept_errors<const N: usize>(dir: &Path, starts: [fn() -> UnixMs; N]) -> [i64; N] {
        let chain_ms = wall_clock_ms() - DAY as u64 * 1000;
        starts.map(|wall| {
            (Clock::open(dir, rule(1), wall).read(chain_ms) as i64 - wall_clock_ms() as i64)
                / 1000
                / (DAY / 2)
        })
    }

    const RIGHT: fn() -> UnixMs = wall_clock_ms;
    const FAST: fn() -> UnixMs = || wall_clock_ms() + DECADE as u64 * 1000;
    const SLOW: fn() -> UnixMs = || wall_clock_ms() - DECADE as u64 * 1000;

    #[test]
    fn a_start_believes_no_jump_ahead_but_a_clock_that_has_been_put_right() {
        let signs = |starts| kept_errors(tempfile::tempdir().unwrap().path(), starts).map(i64::signum);
        assert_eq!(signs([RIGHT, FAST, RIGHT]), [0; 3]);
        assert_eq!(signs([FAST, RIGHT, RIGHT]), [1, 0, 0]);
        assert_eq!(signs([RIGHT, SLOW, RIGHT]), [0, -1, 0]);
    }

    #[test]
    fn a_setting_that_the_chain_agreed_with_is_believed_again_after_it_has_followed_a_slow_one() {
        let dir = tempfile::tempdir().unwrap();
        for wall in [RIGHT, SLOW] {
            Clock::open(dir.path(), rule(1), wall).read(wall());
        }
        let now = Clock::open(dir.path(), rule(1), RIGHT).read(SLOW());
        assert!(now.abs_diff(RIGHT()) < DAY as u64 * 1000, "the time stays behind");
    }

    #[test]
    fn the_note_of_another_boot_says_nothing() {
        let dir = tempfile::tempdir().unwrap();
        kept_errors(dir.path(), [SLOW]);
        let note = dir.path().join(ceiling::NOTE);
        fs::write(&note, format!("another{}", fs::read_to_string(&note).unwrap())).unwrap();
        assert_eq!(kept_errors(dir.path(), [RIGHT]), [0]);
    }

    /// The price of believing no jump ahead. Protocol 2 can leap back, and so does not pay it.
    mod known_issues {
        use super::*;

        /// Most clocks have drifted, or have stood still while their machines were moved, and the chain has followed them.
        #[test]
        #[should_panic(expected = "the time stays behind")]
        fn slow_clocks_that_are_put_right_together_are_believed_in_the_end() {
            let [.., last] = errors([(0, -60, -60), (1, 0, -60), (DAY as u64, 0, -60)]);
            assert!(last == 0, "the time stays behind");
        }

        /// After a power cut of all, machines whose clocks have no battery start long before the last block.
        #[test]
        #[should_panic(expected = "the time stays behind")]
        fn clocks_that_started_before_the_last_block_are_believed_once_they_are_set() {
            let errors = errors([(0, -DECADE, -DAY), (1, 0, -DAY), (2, DECADE, -DAY)]);
            assert!(errors == [-DECADE, 0, 0], "the time stays behind");
        }
    }
}
