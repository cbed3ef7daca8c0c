//! Dates on the command line: the start that a genesis is given, and how a block's time is shown.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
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
    /// and after it the first minute's blocks are dated too early [default: the median of the times at which the entries were made]
    #[arg(long, value_name = "MS")]
    start_ms: Option<UnixMs>,
    /// The version of the chain's rules. Release 0.1.0 runs only version 1, whose time begins in 1970 without
    /// --start-ms, and never comes back from a false date
    #[arg(long, value_name = "VERSION", default_value_t = PROTOCOL)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(PROTOCOL)))]
    pub(crate) protocol: u16,
}

impl Start {
    /// The genesis's `start_ms`, given when each entry was made. Refuses a start that can only be a slip.
    ///
    /// The median is the same for every operator, and no minority of clocks moves it. See journal/leap-back.md.
    pub(crate) fn start_ms(self, made_ms: impl Iterator<Item = Option<UnixMs>>) -> Result<UnixMs> {
        let start_ms = match (self.start_ms, self.protocol) {
            (Some(0) | None, 1) => return Ok(0),
            (Some(given), _) => given,
            (None, _) => {
                let mut times: Vec<_> = made_ms.collect::<Option<_>>().context(
                    "an entry does not say when it was made; agree on the time of the launch, and give it as \
                     --start-ms, in milliseconds, as `date +%s000` prints it",
                )?;
                times.sort_unstable();
                times[(times.len() - 1) / 2]
            }
        };
        ensure!(
            (EARLIEST_START_MS..=tidewater_node::wall_clock_ms() + YEAR_MS).contains(&start_ms),
            "the start, {start_ms}, is {}, which is before 2001-09-09 or over a year ahead of this machine's clock; give \
             --start-ms the time of the launch in milliseconds, as `date +%s000` prints it",
            date(start_ms)
        );
        Ok(start_ms)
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
