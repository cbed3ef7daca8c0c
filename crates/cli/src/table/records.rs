//! Cutting a table's text into rows and cells.

use anyhow::{Result, ensure};
use csv::StringRecord;
use tidewater_node::files::line_breaks;
use tidewater_node::secrets;

const DELIMITERS: [u8; 3] = *b"\t;,";
/// How many rows are read to see what separates the cells.
const SAMPLE_ROWS: usize = 1000;
const QUOTED_LETTERS: usize = 21;

/// One row of a file.
pub(super) struct Record<'a> {
    /// The line on which it begins, from 1.
    pub(super) line: usize,
    pub(super) cells: StringRecord,
    /// As it is written, with its quotation marks.
    pub(super) text: &'a str,
}

/// Each row. The CSV reader's own count of lines is wrong after a CR or an empty line.
pub(super) fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Record<'_>> {
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let (mut line, mut counted) = (1, 0);
    std::iter::from_fn(move || {
        let (after_previous, mut cells) = (reader.position().byte() as usize, StringRecord::new());
        reader.read_record(&mut cells).expect("any text is CSV, if rows may differ in length").then(|| {
            let start = text.len() - text[after_previous..].trim_start_matches(['\r', '\n']).len();
            line += line_breaks(&text[counted..start]);
            counted = start;
            Record { line, cells, text: &text[after_previous..reader.position().byte() as usize] }
        })
    })
}

/// Whichever of tab, semicolon and comma sets the most addresses apart. A tie goes to the comma.
pub(super) fn delimiter(text: &str) -> u8 {
    let addresses = |&delimiter: &u8| {
        let rows = records(text, delimiter).take(SAMPLE_ROWS);
        rows.filter(|Record { cells, .. }| {
            cells.iter().any(|it| resembles_address(it) && it.trim().chars().all(char::is_alphanumeric))
        })
        .count()
    };
    DELIMITERS.into_iter().max_by_key(addresses).expect("there are three")
}

pub(super) fn check_quotes(cells: &StringRecord) -> Result<()> {
    ensure!(
        !cells.iter().any(|cell| cell.contains(['\r', '\n']) && mentions_address(cell)),
        "a quotation mark is not closed, so it joins this row to those below; remove it, or double it within a quoted cell"
    );
    Ok(())
}

/// A row that is appended to a file whose last line has no line break becomes a part of that line's comment.
pub(super) fn check_comment(text: &str) -> Result<()> {
    let comment = text
        .split_once('#')
        .unwrap_or_default()
        .1
        .trim_start_matches(['#', '"', ' ', '\t'])
        .to_ascii_lowercase();
    let is_row = |(at, _)| {
        let rest = comment[at..].trim_start_matches(char::is_alphanumeric).trim_start_matches(['"', ' ']);
        let next = rest.strip_prefix(DELIMITERS.map(char::from)).unwrap_or_default();
        let has_amount = next.trim_start_matches(['"', ' ']).starts_with(char::is_numeric);
        has_amount || !comment[..at].trim_end_matches(['"', '(']).ends_with(char::is_whitespace)
    };
    ensure!(
        !comment.match_indices("tide1").filter(|&(at, _)| at > 0).any(is_row),
        "a row may have run into a comment; give it a line of its own, or take it out of the comment"
    );
    Ok(())
}

/// Whether the comment in `text` could hold a row of several cells.
pub(super) fn has_cells_in_comment(text: &str) -> bool {
    let (comment, delimiters) = (text.split_once('#').unwrap_or_default().1, DELIMITERS.map(char::from));
    comment.trim_end().trim_end_matches(delimiters).contains(delimiters)
}

/// Whether this is how a spreadsheet writes a failed formula: `#N/A`, `#DIV/0!` and so on, in the user's language.
pub(super) fn is_failed_formula(cell: &str) -> bool {
    cell.trim().strip_prefix('#').is_some_and(|rest| {
        let is_capitals = !rest.contains(|it: char| it.is_lowercase() || it.is_numeric());
        rest.ends_with(['!', '?']) || (is_capitals && !rest.is_empty())
    })
}

/// `#` begins a comment only where it cannot begin a failed formula: before a space, an address, or a lone word in lower case.
pub(super) fn is_comment(cells: &StringRecord) -> bool {
    cells[0].trim_start().strip_prefix('#').map(|rest| rest.trim_start_matches('#')).is_some_and(|rest| {
        let is_bare = rest.is_empty() && filled(cells) == 1;
        let is_word =
            cells.len() == 1 && !rest.contains(|it: char| it.is_uppercase() || "/!?\t;,".contains(it));
        is_word || is_bare || rest.starts_with(char::is_whitespace) || resembles_address(rest)
    })
}

/// How many cells there are, without the empty ones at the end.
pub(super) fn filled(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| cell.trim().is_empty()).count()
}

pub(super) fn resembles_address(cell: &str) -> bool {
    cell.trim_start().get(..5).is_some_and(|start| start.eq_ignore_ascii_case("tide1"))
}

pub(super) fn mentions_address(text: &str) -> bool {
    text.to_ascii_lowercase().contains("tide1")
}

/// The start of a cell, for a message.
pub(super) fn quoted(cell: &str) -> String {
    let cell = secrets::without_keys(cell);
    match cell.char_indices().nth(QUOTED_LETTERS) {
        Some((end, _)) => format!("{:?}...", &cell[..end]),
        None => format!("{cell:?}"),
    }
}

/// A cell without what a spreadsheet puts around text, as in `'42` and `="42"`.
pub(super) fn unwrapped(cell: &str) -> &str {
    cell.trim().trim_start_matches(['\'', '=']).trim_matches('"').trim()
}
