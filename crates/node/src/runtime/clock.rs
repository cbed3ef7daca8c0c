//! The clock by which a validator dates its blocks: the wall clock, less the jumps that nothing bears out.
//!
//! Most validators may share a source of time, and a chain's time that has leapt ahead never comes back. `docs/time.md` has the cases.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use tidewater_chain::UnixMs;

use crate::vigil::uptime;

/// A clock agrees with the chain if it is this near the last final block's time.
const NEAR_MS: i128 = 10_000;
/// A jump back that lasts this long is believed even against the chain. If that is wrong, it only holds the time still.
const LONGEST_DOUBT: Duration = Duration::from_secs(3_600);

/// The file in the data folder that has the boot's id, and the highest setting that has been believed in that boot.
const NOTE: &str = "clock";
/// Its last line, once the chain has agreed with the clock.
const AGREED: &str = "agreed\n";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The two clocks are not read at one instant, so the setting wavers by less than this.
const NOTED_WITHIN_MS: u128 = 1_000;

/// What this machine's wall clock reads.
pub fn wall_clock_ms() -> UnixMs {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as UnixMs
}

/// A [`Clock`] that outlasts the process, so that no crash or upgrade makes a jump believed. The uptime ends at a reboot, and so
/// does this. An operator says that a jump was right by deleting the note.
pub(crate) struct KeptClock {
    clock: Clock,
    wall_clock: fn() -> UnixMs,
    note: PathBuf,
    boot: Option<String>,
    /// The highest setting, and whether the chain has agreed.
    noted: Option<(i128, bool)>,
}

impl KeptClock {
    pub(crate) fn open(data_dir: &Path, wall_clock: fn() -> UnixMs) -> Self {
        let (note, boot) = (data_dir.join(NOTE), fs::read_to_string(BOOT_ID).ok());
        let text = fs::read_to_string(&note).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %note.display(), %error, "the clock's note cannot be read, so the clock is believed");
            }
            String::new()
        });
        let noted = boot.as_ref().and_then(|boot| {
            let (highest, rest) = text.strip_prefix(boot)?.split_once('\n')?;
            Some((highest.parse().ok()?, rest == AGREED))
        });
        let mut clock = Clock::new(wall_clock(), uptime());
        noted.into_iter().for_each(|(highest, has_agreed)| clock.recall(highest, has_agreed));
        Self { clock, wall_clock, note, boot, noted }
    }

    /// The time, when the last final block is dated `chain_ms`. It writes only at a boot's first start, at its first
    /// agreement, and after a jump.
    pub(super) fn read(&mut self, chain_ms: UnixMs) -> UnixMs {
        let now = self.clock.read((self.wall_clock)(), uptime(), chain_ms);
        let Clock { highest, has_agreed, .. } = self.clock;
        if let Some(boot) = &self.boot
            && self
                .noted
                .is_none_or(|noted| noted.0.abs_diff(highest) > NOTED_WITHIN_MS || noted.1 != has_agreed)
        {
            self.noted = Some((highest, has_agreed));
            // No sync, for a power cut ends the boot.
            let draft = self.note.with_extension("new");
            let written =
                fs::write(&draft, format!("{boot}{highest}\n{}", if has_agreed { AGREED } else { "" }));
            if let Err(error) = written.and_then(|()| fs::rename(&draft, &self.note)) {
                tracing::warn!(path = %self.note.display(), %error, "the clock's note cannot be written");
            }
        }
        now
    }
}

/// A **setting** is the wall clock less the uptime. Only a jump changes it: both run on in a suspend, and are slewed alike.
struct Clock {
    believed: i128,
    /// The highest setting that has been believed, so that a clock which is put right after a jump back is believed again.
    highest: i128,
    /// Whether the chain has ever agreed with it. Until then that may be a first reading which was wrong.
    has_agreed: bool,
    /// Since which uptime the wall clock has been far behind what is believed.
    behind_since: Option<Duration>,
    is_in_doubt: bool,
}

impl Clock {
    /// There is nothing to hold a boot's first reading against: the chain may have stood for any length of time.
    fn new(wall_ms: UnixMs, uptime: Duration) -> Self {
        let setting = i128::from(wall_ms) - uptime.as_millis() as i128;
        Self {
            believed: setting,
            highest: setting,
            has_agreed: false,
            behind_since: None,
            is_in_doubt: false,
        }
    }

    /// Goes on from an earlier start in this boot. A jump back is believed, for that start's clock may have been the wrong one.
    fn recall(&mut self, highest: i128, has_agreed: bool) {
        (self.believed, self.highest, self.has_agreed) = (self.believed.min(highest), highest, has_agreed);
    }

    /// The time, when the wall clock reads `wall_ms` and the last final block is dated `chain_ms`.
    fn read(&mut self, wall_ms: UnixMs, uptime: Duration, chain_ms: UnixMs) -> UnixMs {
        let (wall, chain, up) = (i128::from(wall_ms), i128::from(chain_ms), uptime.as_millis() as i128);
        let setting = wall - up;
        let is_far_back = setting + NEAR_MS < self.believed;
        self.behind_since = self.behind_since.or(Some(uptime)).filter(|_| is_far_back);
        let is_borne_out = match self.behind_since {
            Some(since) => wall + NEAR_MS >= chain || uptime >= since + LONGEST_DOUBT,
            None => setting <= self.highest || wall <= chain + NEAR_MS,
        };
        if is_borne_out {
            (self.believed, self.highest, self.behind_since) = (setting, self.highest.max(setting), None);
            if !self.has_agreed && (wall - chain).abs() <= NEAR_MS {
                (self.highest, self.has_agreed) = (setting, true);
            }
        }
        self.report(setting - self.believed);
        UnixMs::try_from(self.believed + up).unwrap_or(0)
    }

    fn report(&mut self, jump_ms: i128) {
        let (is_in_doubt, seconds) = (jump_ms.abs() > NEAR_MS, (jump_ms / 1000) as i64);
        match (std::mem::replace(&mut self.is_in_doubt, is_in_doubt), is_in_doubt) {
            (false, true) => tracing::warn!(
                seconds,
                "the clock has jumped, and blocks are dated as if it had not; set it right, or if it is right, delete \
                 `{NOTE}` in the data folder and restart"
            ),
            (true, false) => tracing::info!("blocks are dated by the clock again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: i64 = 1_800_000_000;
    const DAY: i64 = 86_400;
    const DECADE: i64 = 3_650 * DAY;

    /// How far ahead of the truth it reads, in seconds, at each of these looks: the uptime, and how far ahead the wall clock
    /// and the chain are. It starts on the first.
    fn errors<const N: usize>(looks: [(u64, i64, i64); N]) -> [i64; N] {
        let ms = |uptime: u64, ahead: i64| (START + uptime as i64 + ahead) as UnixMs * 1000;
        let mut clock = Clock::new(ms(looks[0].0, looks[0].1), Duration::from_secs(looks[0].0));
        looks.map(|(at, wall, chain)| {
            (clock.read(ms(at, wall), Duration::from_secs(at), ms(at, chain)) as i64 - ms(at, 0) as i64)
                / 1000
        })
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
    fn nor_because_the_clock_started_behind_the_chain() {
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
            (KeptClock::open(dir, wall).read(chain_ms) as i64 - wall_clock_ms() as i64) / 1000 / (DAY / 2)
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
            KeptClock::open(dir.path(), wall).read(wall());
        }
        let now = KeptClock::open(dir.path(), RIGHT).read(SLOW());
        assert!(now.abs_diff(RIGHT()) < DAY as u64 * 1000, "the time stays behind");
    }

    #[test]
    fn the_note_of_another_boot_says_nothing() {
        let dir = tempfile::tempdir().unwrap();
        kept_errors(dir.path(), [SLOW]);
        let note = dir.path().join(NOTE);
        fs::write(&note, format!("another{}", fs::read_to_string(&note).unwrap())).unwrap();
        assert_eq!(kept_errors(dir.path(), [RIGHT]), [0]);
    }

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
        fn so_are_those_that_started_before_the_last_block() {
            let errors = errors([(0, -DECADE, -DAY), (1, 0, -DAY), (2, DECADE, -DAY)]);
            assert!(errors == [-DECADE, 0, 0], "the time stays behind");
        }
    }
}
