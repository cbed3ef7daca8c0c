//! Dates on the command line: the start that a genesis is given, a statement's period, and how a block's time is shown.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_chain::{BlockTime, PROTOCOL, UnixMs, predates_epochs};
use time::format_description::well_known::Rfc3339;
use time::{OffsetDateTime, UtcDateTime};

/// The least number of 13 digits, in 2001. Today in seconds, or with a digit missing, is below it.
const EARLIEST_START_MS: UnixMs = 1_000_000_000_000;

const DAY_MS: u64 = 86_400_000;

/// Operators may agree on a start so long before the launch. `init` refuses it until it has come.
const YEAR_MS: u64 = 365 * DAY_MS;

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
        let start_ms = match (self.start_ms, predates_epochs(self.protocol)) {
            (Some(0) | None, true) => return Ok(0),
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

/// Always of one width, so that dates sort as text.
pub(crate) fn date(unix_ms: UnixMs) -> String {
    let since = Duration::from_secs(unix_ms / 1000).try_into().ok();
    let date = since.and_then(|since| UtcDateTime::UNIX_EPOCH.checked_add(since)?.format(&Rfc3339).ok());
    date.map_or_else(
        || "after the year 9999".to_owned(),
        |it| it.replace('Z', &format!(".{:03}Z", unix_ms % 1000)),
    )
}

/// When a day in UTC begins, or an instant.
pub(crate) fn start_of(text: &str) -> Result<UnixMs, &'static str> {
    read(text, 0)
}

/// When a day in UTC has ended, or an instant.
pub(crate) fn end_of(text: &str) -> Result<UnixMs, &'static str> {
    read(text, DAY_MS)
}

fn read(text: &str, into_day_ms: u64) -> Result<UnixMs, &'static str> {
    let unix_ms = |text: &str| {
        let nanoseconds = OffsetDateTime::parse(text, &Rfc3339).ok()?.unix_timestamp_nanos();
        Some(u128::try_from(nanoseconds).unwrap_or(0).div_ceil(1_000_000) as UnixMs)
    };
    let day = unix_ms(&format!("{}T00:00:00Z", text.trim())).map(|start| start + into_day_ms);
    day.or_else(|| unix_ms(text.trim()))
        .ok_or("write a day in UTC as 2027-01-31, or an instant with its zone as 2027-01-31T09:00:00+01:00")
}

#[test]
fn a_day_is_whole_and_an_instant_needs_its_zone() {
    assert_eq!(end_of("2027-01-31"), start_of("2027-02-01"));
    assert_eq!(end_of("2027-02-01T01:00:00+01:00"), start_of("2027-02-01"));
    assert_eq!(start_of("1970-01-02T00:00:00.5Z"), Ok(DAY_MS + 500));
    for text in ["01/02/2027", "2027-02-30", "2027-02-01T09:00:00", "20270201", ""] {
        assert!(start_of(text).is_err(), "{text}");
    }
}

#[test]
fn dates_have_one_width_and_so_sort_as_text() {
    let dates = ["00.000", "00.007", "00.440", "01.956"].map(|it| format!("1970-01-01T00:00:{it}Z"));
    assert_eq!([0, 7, 440, 1_956].map(date), dates);
}
