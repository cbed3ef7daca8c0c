//! The clock by which a validator dates its blocks: the wall clock, less any jump that has not lasted two minutes.
//!
//! Most validators may share a source of time, and a brief fault of it should date no block. `docs/design/time.md` has the cases.

mod ceiling;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use tidewater_chain::{TimeRule, UnixMs};
use tidewater_server::uptime;

use self::ceiling::Ceiling;

/// A clock agrees with the chain if it is this near the last final block's time.
const NEAR_MS: i128 = 10_000;
/// The two clocks are not read at one instant, so one setting can seem to differ from itself by this much.
const WAVER_MS: i128 = 500;
/// A jump that lasts this long is believed even against the chain.
const DOUBT: Duration = Duration::from_secs(120);

/// The wall clock less the uptime. Only a jump changes it: both run on in a suspend, and are slewed alike.
type Setting = i128;

/// What this machine's wall clock reads.
pub fn wall_clock_ms() -> UnixMs {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as UnixMs
}

/// Whether the kernel says that a time service, such as NTP, has set the wall clock. Not if a sandbox forbids the question.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither std nor rustix has this call")]
fn is_synchronized() -> bool {
    // SAFETY: a `timex` is plain integers, so all zeros is one.
    let mut state: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: the pointer is to that `timex`. It names no mode, so the call changes nothing else.
    let result = unsafe { libc::adjtimex(&raw mut state) };
    result >= 0 && state.status & libc::STA_UNSYNC == 0
}

#[cfg(not(target_os = "linux"))]
fn is_synchronized() -> bool {
    false
}

/// Refuses to launch a chain before the start in its genesis, for its blocks would be dated in the future.
pub(crate) fn check_start(start_ms: UnixMs) -> Result<()> {
    let ahead_ms = i128::from(start_ms) - i128::from(wall_clock_ms());
    ensure!(
        ahead_ms <= NEAR_MS,
        "the genesis's start_ms, {start_ms}, is {} s ahead of this machine's clock, so receipts would be dated in the future; \
         wait until then, or set the clock if it is wrong, or assemble the genesis again without --start-ms",
        ahead_ms / 1000
    );
    Ok(())
}

pub(crate) struct Clock {
    wall_clock: fn() -> UnixMs,
    believed: Option<Setting>,
    /// A setting that is not believed, and the uptime at which it was first read.
    doubted: Option<(Setting, Duration)>,
    /// The setting of the first reading.
    first: Option<Setting>,
    /// The last setting that the chain has agreed with. After an outage there is none until its time has caught up.
    agreed: Option<Setting>,
    /// The chain's time at the last reading.
    chain_ms: Option<UnixMs>,
    /// Only where the chain's time cannot leap back.
    ceiling: Option<Ceiling>,
    longest_stand_ms: u64,
    was_synchronized: bool,
    has_warned: bool,
}

impl Clock {
    pub(crate) fn open(data_dir: &Path, rule: TimeRule, wall_clock: fn() -> UnixMs) -> Self {
        let ceiling = (!rule.may_leap_back()).then(|| Ceiling::open(data_dir));
        Self {
            wall_clock,
            believed: None,
            doubted: None,
            first: None,
            agreed: None,
            chain_ms: None,
            ceiling,
            longest_stand_ms: rule.longest_stand_ms(),
            was_synchronized: false,
            has_warned: false,
        }
    }

    /// Takes the rule of the present epoch.
    pub(super) fn follow(&mut self, rule: TimeRule) {
        self.ceiling.take_if(|_| rule.may_leap_back());
        self.longest_stand_ms = rule.longest_stand_ms();
    }

    /// The time, when the last final block is dated `chain_ms`.
    pub(super) fn read(&mut self, chain_ms: UnixMs) -> UnixMs {
        if !self.was_synchronized && is_synchronized() {
            self.on_synchronized();
        }
        self.read_at((self.wall_clock)(), uptime(), chain_ms)
    }

    /// A machine may boot with the time of its shutdown, which a stalled chain agrees with. So the first time that NTP has set the
    /// clock, the next reading counts as our first, just as if the start had waited for it. A ceiling still holds.
    fn on_synchronized(&mut self) {
        if !std::mem::replace(&mut self.was_synchronized, true) {
            (self.believed, self.first) = (None, None);
        }
    }

    fn read_at(&mut self, wall_ms: UnixMs, uptime: Duration, chain_ms: UnixMs) -> UnixMs {
        let (wall, up) = (i128::from(wall_ms), uptime.as_millis() as i128);
        let (setting, ahead_ms) = (wall - up, wall - i128::from(chain_ms));
        let capped = self.ceiling.as_ref().map_or(setting, |ceiling| ceiling.cap(setting));
        // The chain cannot gainsay a first reading, for it may have stood for any length of time.
        let mut believed = self.believed.unwrap_or(capped);
        let first = *self.first.get_or_insert(capped);
        let same = self.doubted.filter(|(doubted, _)| (setting - doubted).abs() <= NEAR_MS);
        let doubted = same.unwrap_or((setting, uptime));
        let (is_back, lasted) = (setting + NEAR_MS < believed, uptime.saturating_sub(doubted.1));
        let fits_chain =
            if is_back { ahead_ms >= -NEAR_MS } else { setting <= believed || ahead_ms <= NEAR_MS };
        let has_moved = self.chain_ms.replace(chain_ms) != Some(chain_ms);
        let is_believed = match (&self.ceiling, self.agreed) {
            (Some(_), _) if is_back => fits_chain || lasted >= Ceiling::DOUBT_OF_JUMP_BACK,
            (Some(_), _) => fits_chain || setting == capped,
            (None, None) => {
                // A right clock is behind a time that stands. It is never for long behind one that will leap back.
                let was_wrong = believed + up + i128::from(self.longest_stand_ms) < i128::from(chain_ms);
                was_wrong || fits_chain || (setting - first).abs() <= WAVER_MS || lasted >= DOUBT
            }
            (None, Some(agreed)) => {
                // A stalled chain fits any jump back as long as the stall. So it can only undo a setting that it never agreed with.
                let is_borne_out = fits_chain && (!is_back || believed > agreed + NEAR_MS);
                let is_return = (believed.min(agreed - WAVER_MS)..=agreed + WAVER_MS).contains(&setting);
                is_borne_out || is_return || lasted >= DOUBT
            }
        };
        if is_believed {
            let chain_agrees = ahead_ms.abs() <= NEAR_MS;
            believed = setting;
            if chain_agrees && has_moved {
                self.agreed = Some(setting);
            }
            if let Some(ceiling) = &mut self.ceiling {
                ceiling.on_believed(setting, chain_agrees);
            }
        }
        (self.believed, self.doubted) = (Some(believed), (!is_believed).then_some(doubted));
        self.report(setting - believed);
        UnixMs::try_from(believed + up).unwrap_or(0)
    }

    fn report(&mut self, jump_ms: i128) {
        let (is_in_doubt, seconds) = (jump_ms.abs() > NEAR_MS, (jump_ms / 1000) as i64);
        match (std::mem::replace(&mut self.has_warned, is_in_doubt), is_in_doubt) {
            (false, true) => tracing::warn!(
                seconds,
                "the clock has jumped, and blocks are dated as if it had not; set it right, or if it is right, {}",
                if self.ceiling.is_some() { Ceiling::ADVICE } else { "wait two minutes" }
            ),
            (true, false) => tracing::info!("blocks are dated by the clock again"),
            _ => {}
        }
    }
}
