//! Holds the figures in `docs/protocol.md` against the code.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::quorum::{CERTIFICATE, ONE_ROUND, SOME_ALIVE, SOME_HONEST};
use tidewater_chain::{
    DEFAULT_REPLAY_WINDOW, MAX_BLOCK_TRANSFERS, MAX_SLOTS_OF_TRANSFERS, SLOTS_PER_WINDOW, WITNESS_SEATS,
};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::Timing;
use super::blocks::{BEHIND_SLOTS, UNPROVEN_BLOCKS};
use super::consensus::{ANNOUNCED_WINDOWS, CERTIFICATE_COPIES, GAPS_ASKED, GOSSIP_PEERS, TIMEOUT_GROWTH};
use super::finality::ONE_ROUND_ASKS;
use super::flow::{FOLLOWED_PERCENT, LEAST_CAPACITY};
use super::leader::HEAVY_EVERY;
use super::peers::BAN_TERM;
use crate::Tuning;

const PAGE: &str = include_str!("../../../../docs/protocol.md");

macro_rules! named {
    ($($name:ident)*) => { [$((stringify!($name).to_owned(), format!("{:?}", $name))),*] };
}

/// Each value that the page may quote, as `Debug` prints it.
fn values() -> BTreeMap<String, String> {
    let constants = named!(
        SOME_HONEST SOME_ALIVE CERTIFICATE ONE_ROUND SLOTS_PER_WINDOW SKIP_AHEAD_WINDOWS WITNESS_SEATS
        MAX_BLOCK_TRANSFERS DEFAULT_REPLAY_WINDOW MAX_SLOTS_OF_TRANSFERS HEAVY_EVERY GOSSIP_PEERS
        GAPS_ASKED ONE_ROUND_ASKS UNPROVEN_BLOCKS BEHIND_SLOTS BAN_TERM FOLLOWED_PERCENT LEAST_CAPACITY
        ANNOUNCED_WINDOWS CERTIFICATE_COPIES TIMEOUT_GROWTH
    );
    let printed = format!("{:#?}\n{:#?}", Timing::new(Duration::from_millis(400)), Tuning::default());
    let fields = printed.lines().filter_map(|line| line.trim().strip_suffix(',')?.split_once(": "));
    fields.map(|(name, value)| (name.to_owned(), value.to_owned())).chain(constants).collect()
}

fn assert_quoted_rightly<'a>(quotes: impl Iterator<Item = (&'a str, &'a str)>) {
    let (values, quotes) = (values(), Vec::from_iter(quotes));
    assert!(!quotes.is_empty(), "the page no longer has the form that this test reads");
    for (name, quoted) in quotes {
        assert_eq!(values.get(name), Some(&quoted.replace([' ', ','], "")), "`{name}` in docs/protocol.md");
    }
}

#[test]
fn the_table_of_constants_is_true() {
    let section = PAGE.split("\n## ").find(|section| section.starts_with("Constants\n")).unwrap();
    assert_quoted_rightly(section.lines().filter_map(|row| {
        let (name, rest) = row.strip_prefix("| `")?.split_once("` | ").unwrap();
        Some((name, rest.split_once(" |").unwrap().0))
    }));
}

/// The text gives a value in brackets, after its name.
#[test]
fn the_constants_in_the_text_are_true() {
    assert_quoted_rightly(PAGE.match_indices("` (").map(|(at, mark)| {
        (PAGE[..at].rsplit_once('`').unwrap().1, PAGE[at + mark.len()..].split_once(')').unwrap().0)
    }));
}
