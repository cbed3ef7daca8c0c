//! Tables of addresses and amounts, as a spreadsheet saves them or a person types them.
//!
//! No row is left out in silence. Each is an address with an amount, is empty, is a comment, is the header or a title above
//! it, or else is an error.

mod addresses;
mod amount;
mod columns;
pub mod fuzz;
mod header;
mod records;
mod reference;
mod tag;
#[cfg(test)]
mod tests;

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use rayon::prelude::*;
use tidewater_chain::Currency;

pub(crate) use self::addresses::read_addresses;
use self::columns::Columns;
pub(crate) use self::columns::{Kind, Row};
use self::records::{delimiter, records, resembles_address};
pub(crate) use self::reference::reference_cell;
use crate::output::{Output, progress, spinner};
use crate::{files, keys};

/// The rows of a CSV file, in its order.
pub(crate) fn read(path: &Path, kind: Kind, currency: Option<Currency>, out: Output) -> Result<Vec<Row>> {
    let spinner = spinner("Opening the table");
    let text = files::read_text(path)?;
    drop(spinner);
    let bar = progress("Reading the table", text.len() as u64);
    let table = parse_with(&text, kind, currency, |bytes| bar.inc(bytes as u64));
    drop((bar, text));
    let rows = table.map(|(rows, remark)| {
        remark.inspect(|it| out.remark(it));
        rows
    });
    rows.and_then(check_receivers).map_err(|error| anyhow!("{}, {error:#}", path.display()))
}

/// A table that is read as these payments.
pub(crate) fn write(rows: &[Row]) -> String {
    let mut table = csv::Writer::from_writer(Vec::new());
    let write = || -> Result<String> {
        // With the amount last, no reference can be taken for more of its digits.
        table.write_record(["address", "reference", "amount"])?;
        for row in rows {
            let reference = row.reference.as_ref().map(reference_cell).unwrap_or_default();
            table.write_record([row.payee().to_string(), reference, row.amount.to_string()])?;
        }
        Ok(String::from_utf8(table.into_inner()?)?)
    };
    write().expect("writing text to memory cannot fail")
}

/// This takes most of the time, so every core helps.
fn check_receivers(rows: Vec<Row>) -> Result<Vec<Row>> {
    let bar = progress("Checking the addresses", rows.len() as u64);
    let first_fault = rows.par_chunks(256).find_map_first(|rows| {
        bar.inc(rows.len() as u64);
        rows.iter().find_map(|row| {
            keys::check_receiver(row.address).with_context(|| format!("line {}", row.line)).err()
        })
    });
    first_fault.map_or(Ok(rows), Err)
}

/// The rows, and what the user should know of how they were read.
fn parse(text: &str, kind: Kind, currency: Option<Currency>) -> Result<(Vec<Row>, Option<String>)> {
    parse_with(text, kind, currency, drop)
}

/// Tells `on_read` how many bytes each row takes.
fn parse_with(
    text: &str,
    kind: Kind,
    currency: Option<Currency>,
    on_read: impl Fn(usize),
) -> Result<(Vec<Row>, Option<String>)> {
    let delimiter = delimiter(text);
    let columns = Columns::find(records(text, delimiter), kind)?;
    let mut rows = Vec::new();
    for record in records(text, delimiter) {
        on_read(record.text.len());
        let read =
            columns.read(&record, delimiter, currency).with_context(|| format!("line {}", record.line));
        rows.extend(read.map_err(|error| {
            if columns.header.is_none() && rows.is_empty() && !resembles_address(&record.cells[0]) {
                anyhow!(
                    "{error:#}\nA header must name the columns `address` and `amount`, with no other words. An amount is in the \
                     smallest unit, unless its own cell names the currency."
                )
            } else {
                error
            }
        })?);
    }
    Ok((rows, columns.remark(kind)))
}
