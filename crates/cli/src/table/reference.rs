//! References in cells, which a spreadsheet must keep as text.

use anyhow::{Context, Result, ensure};
use tidewater_chain::Reference;
use tidewater_client::{parse_reference, reference_text};

use super::records::{is_failed_formula, quoted};

/// A reference as a cell of CSV that a spreadsheet keeps as text. What it might take for a formula, a number, a date or a truth
/// value gets an apostrophe before it.
pub(crate) fn reference_cell(reference: &Reference) -> String {
    const VALUES: [&str; 14] =
        ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec", "true", "false"];
    let text = reference_text(reference);
    let lower = text.to_lowercase();
    let is_plain = text.starts_with(char::is_alphabetic) && !VALUES.iter().any(|it| lower.starts_with(it));
    // Where cells end at semicolons, a formula could begin after one.
    let text = if text.contains(';') { reference.to_string() } else { text };
    if is_plain && text.starts_with(char::is_alphabetic) { text } else { format!("'{text}") }
}

/// The inverse of [`reference_cell`].
pub(super) fn read_reference(cell: &str) -> Result<Reference> {
    let text = cell.trim();
    let is_number = |part: &str| part.replace(',', ".").parse::<f64>().is_ok();
    let is_rounded = text
        .to_uppercase()
        .split_once("E+")
        .is_some_and(|(digits, power)| is_number(digits) && is_number(power));
    // After a space, quotation marks are a part of the cell.
    let has_quotes = text.starts_with("=\"") || (text.starts_with('"') && !cell.starts_with('"'));
    ensure!(
        !(is_failed_formula(text) || is_rounded || has_quotes),
        "the reference {} looks like a formula, a rounded number or stray quotation marks; write it out as plain text, or put an \
         apostrophe before it if it is meant so",
        quoted(text)
    );
    parse_reference(text.strip_prefix('\'').unwrap_or(text)).with_context(|| quoted(text))
}
