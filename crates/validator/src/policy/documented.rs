//! Holds the figures in `docs/design/protocol.md` against the code.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_chain::quorum::{CERTIFICATE, ONE_ROUND, SOME_ALIVE, SOME_HONEST};
use tidewater_chain::{DEFAULT_BLOCK_LIMIT, DEFAULT_REPLAY_WINDOW, MAX_SLOTS_OF_TRANSFERS, SLOTS_PER_WINDOW};
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use super::Timing;
use super::blocks::{BEHIND_SLOTS, UNPROVEN_BLOCKS};
use super::consensus::{
    ANNOUNCED_WINDOWS, CERTIFICATE_COPIES, GAPS_ASKED, GOSSIP_PEERS, LOST_WINDOWS, STEPS_FOR_WORDS,
    TIMEOUT_GROWTH,
};
use super::finality::ONE_ROUND_ASKS;
use super::flow::FOLLOWED_PERCENT;
use super::leader::{HEAVY_EVERY, HURRY_AFTER_BLOCKS};
use super::peers::BAN_TERM;
use crate::Tuning;

const PAGE: &str = include_str!("../../../../docs/design/protocol.md");

macro_rules! named {
    ($($name:ident)*) => { [$((stringify!($name).to_owned(), format!("{:?}", $name))),*] };
}

/// Each value that the page may quote, as `Debug` prints it.
fn values() -> BTreeMap<String, String> {
    let constants = named!(
        SOME_HONEST SOME_ALIVE CERTIFICATE ONE_ROUND SLOTS_PER_WINDOW SKIP_AHEAD_WINDOWS
        DEFAULT_BLOCK_LIMIT DEFAULT_REPLAY_WINDOW MAX_SLOTS_OF_TRANSFERS HEAVY_EVERY GOSSIP_PEERS
        GAPS_ASKED ONE_ROUND_ASKS UNPROVEN_BLOCKS BEHIND_SLOTS BAN_TERM FOLLOWED_PERCENT
        ANNOUNCED_WINDOWS CERTIFICATE_COPIES TIMEOUT_GROWTH HURRY_AFTER_BLOCKS LOST_WINDOWS STEPS_FOR_WORDS
    );
    let printed = format!("{:#?}\n{:#?}", Timing::new(Duration::from_millis(400)), Tuning::default());
    let fields = printed.lines().filter_map(|line| line.trim().strip_suffix(',')?.split_once(": "));
    fields.map(|(name, value)| (name.to_owned(), value.to_owned())).chain(constants).collect()
}

/// The section with the table, and all the rest of the page.
fn constants_and_text() -> (&'static str, String) {
    let (before, rest) = PAGE.split_once("\n### Constants\n").unwrap();
    let (constants, after) = rest.split_once("\n### ").unwrap();
    (constants, format!("{before}\n{after}"))
}

fn table() -> BTreeMap<&'static str, &'static str> {
    let rows = constants_and_text().0.lines().filter_map(|row| row.strip_prefix("| `"));
    rows.map(|row| {
        let (name, rest) = row.split_once("` | ").unwrap();
        (name, rest.split_once(" |").unwrap().0)
    })
    .collect()
}

#[test]
fn the_table_of_constants_is_true() {
    let (values, table) = (values(), table());
    assert!(!table.is_empty(), "the page no longer has the form that this test reads");
    for (name, quoted) in table {
        assert_eq!(
            values.get(name),
            Some(&quoted.replace([' ', ','], "")),
            "`{name}` in docs/design/protocol.md"
        );
    }
}

#[test]
fn the_text_names_constants_and_leaves_their_values_to_the_table() {
    let (table, (_, text)) = (table(), constants_and_text());
    let prose = String::from_iter(text.split("```").step_by(2));
    for (name, after) in prose.split('`').zip(prose.split('`').skip(1)).skip(1).step_by(2) {
        assert!(table.contains_key(name), "`{name}` is not in the table of docs/design/protocol.md");
        let has_value = after.strip_prefix(" (").is_some_and(|it| it.starts_with(char::is_numeric));
        assert!(!has_value, "docs/design/protocol.md gives the value of `{name}` outside its table");
    }
    let words = Vec::from_iter(text.split(|it: char| !it.is_alphanumeric()));
    let duration = words.windows(2).find(|it| it[0].parse::<u64>().is_ok() && ["ms", "s"].contains(&it[1]));
    assert_eq!(duration, None, "docs/design/protocol.md has a duration outside its table");
}

/// No argument can be followed without these, so the text and `docs/pictures` spell them out.
#[test]
fn the_thresholds_and_the_window_are_as_drawn() {
    assert_eq!((SOME_HONEST, SOME_ALIVE, CERTIFICATE, ONE_ROUND, SLOTS_PER_WINDOW), (20, 40, 60, 80, 4));
}
