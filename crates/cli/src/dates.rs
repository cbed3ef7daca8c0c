//! Dates on the command line: the start that a genesis is given, and how a block's time is shown.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_chain::{BlockTime, PROTOCOL, UnixMs};
use time::UtcDateTime;
use time::format_description::well_known::Rfc3339;

/// The least number of 13 digits, in 2001. Today in seconds, or with a digit missing, is below it.
const EARLIEST_START_MS: UnixMs = 1_000_000_000_000;

/// Operators may agree on a start so long before the launch. `init` refuses it until it has come.
const YEAR_MS: u64 = 365 * 86_400_000;

/// The flags of `genesis` that say how blocks are dated. No default depends on the clock, for all operators must get one genesis.
#[derive(clap::Args, Clone, Copy)]
pub(crate) struct Start {
    /// Where blocks' time begins, in milliseconds since 1970. Give the time of the launch: `init` is refused before it,
    /// and after it the first minute's blocks are dated too early [default: the first leader's clock]
    #[arg(long, value_name = "MS", default_value_t = 0, hide_default_value = true)]
    pub(crate) start_ms: UnixMs,
    /// The version of the chain's rules. Release 0.1.0 runs only version 1, whose time begins in 1970 without
    /// --start-ms, and never comes back from a false date
    #[arg(long, value_name = "VERSION", default_value_t = PROTOCOL)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(PROTOCOL)))]
    pub(crate) protocol: u16,
}

impl Start {
    /// Refuses a start that can only be a slip.
    pub(crate) fn checked(self) -> Result<Self> {
        let likely = EARLIEST_START_MS..=tidewater_node::wall_clock_ms() + YEAR_MS;
        ensure!(
            self.start_ms == 0 || likely.contains(&self.start_ms),
            "--start-ms {} is {}, which is before 2001-09-09 or over a year ahead of this machine's clock; leave it out, \
             or give the time of the launch in milliseconds, as `date +%s000` prints it",
            self.start_ms,
            date(self.start_ms)
        );
        Ok(self)
    }
}

/// Both ends of a block's date while that is in doubt, and otherwise nothing. It goes at the end of a line.
pub(crate) fn doubt(time: &BlockTime) -> String {
    match time.bounds().into_inner() {
        (earliest, latest) if earliest == latest => String::new(),
        (earliest, latest) => format!("  (date in doubt: between {} and {})", date(earliest), date(latest)),
    }
}

pub(crate) fn date(unix_ms: UnixMs) -> String {
    let since = Duration::from_millis(unix_ms).try_into().ok();
    let date = since.and_then(|since| UtcDateTime::UNIX_EPOCH.checked_add(since)?.format(&Rfc3339).ok());
    date.unwrap_or_else(|| "after the year 9999".to_owned())
}
