//! Tables of addresses and amounts, as a spreadsheet saves them or a person types them.
//!
//! No row is left out in silence. Each is an address with an amount, is empty, is a comment, is the header or a title above
//! it, or else is an error.

mod addresses;

use std::num::{IntErrorKind, NonZeroU64};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use csv::StringRecord;
use rayon::prelude::*;
use tidewater_chain::{Address, Currency, Reference};
use tidewater_client::{parse_reference, reference_text};
use tidewater_node::files::line_breaks;

pub(crate) use self::addresses::read_addresses;
use crate::output::{progress, spinner};
use crate::{files, keys};

const DELIMITERS: [u8; 3] = *b"\t;,";
/// How many rows are read to see what separates the cells.
const SAMPLE_ROWS: usize = 1000;
/// An error quotes no more of a cell, which might be a secret key that was pasted by mistake.
const QUOTED_LETTERS: usize = 21;

/// One address and its amount.
#[derive(Debug, PartialEq)]
pub(crate) struct Row {
    /// The line of the file on which it begins, from 1.
    pub(crate) line: usize,
    pub(crate) address: Address,
    pub(crate) amount: NonZeroU64,
    pub(crate) reference: Option<Reference>,
}

/// What a table lists.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Balances,
    /// These may have references: in a third column, or in one that the header calls `reference`.
    Payments,
}

/// The rows of a CSV file, in its order.
pub(crate) fn read(path: &Path, kind: Kind, currency: Option<Currency>) -> Result<Vec<Row>> {
    let spinner = spinner("Reading the table");
    let rows = parse(&files::read_text(path)?, kind, currency);
    drop(spinner);
    rows.and_then(check_receivers).map_err(|error| anyhow!("{}, {error:#}", path.display()))
}

/// This takes most of the time, so every core helps.
fn check_receivers(rows: Vec<Row>) -> Result<Vec<Row>> {
    let bar = progress("Checking the addresses", rows.len() as u64);
    let first_fault = rows.par_iter().find_map_first(|row| {
        bar.inc(1);
        keys::check_receiver(row.address).with_context(|| format!("line {}", row.line)).err()
    });
    first_fault.map_or(Ok(rows), Err)
}

fn parse(text: &str, kind: Kind, currency: Option<Currency>) -> Result<Vec<Row>> {
    let delimiter = delimiter(text);
    let columns = Columns::find(records(text, delimiter), kind)?;
    let mut rows = Vec::new();
    for (line, cells) in records(text, delimiter) {
        let read = columns.read(line, &cells, delimiter, currency).with_context(|| format!("line {line}"));
        rows.extend(read.map_err(|error| {
            if columns.header.is_none() && rows.is_empty() && !resembles_address(&cells[0]) {
                anyhow!("{error:#}\nA header must name the columns `address` and `amount`.")
            } else {
                error
            }
        })?);
    }
    Ok(rows)
}

/// Each row with its line. The CSV reader's own count of lines is wrong after a CR or an empty line.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    reader.into_records().scan((1, 0), |(line, counted), cells| {
        let cells = cells.expect("any text is CSV, if rows may differ in length");
        let after_previous = cells.position().expect("it has been read").byte() as usize;
        let start = text.len() - text[after_previous..].trim_start_matches(['\r', '\n']).len();
        *line += line_breaks(&text[*counted..start]);
        *counted = start;
        Some((*line, cells))
    })
}

/// Whichever of tab, semicolon and comma sets the most addresses apart. A tie goes to the comma.
fn delimiter(text: &str) -> u8 {
    let addresses = |&delimiter: &u8| {
        let rows = records(text, delimiter).take(SAMPLE_ROWS);
        rows.filter(|(_, cells)| {
            cells.iter().any(|it| resembles_address(it) && it.trim().chars().all(char::is_alphanumeric))
        })
        .count()
    };
    DELIMITERS.into_iter().max_by_key(addresses).expect("there are three")
}

/// Where the address and the amount are in a row.
struct Columns {
    address: usize,
    amount: usize,
    reference: Option<usize>,
    /// A payout's results have this, and their unpaid rows may be paid anew.
    outcome: Option<usize>,
    /// No column from here on has a name.
    named: usize,
    /// The header's line, and its number of cells.
    header: Option<(usize, usize)>,
}

impl Columns {
    /// Goes by a header that comes before the first address. Without one, a row is an address and an amount.
    fn find(records: impl Iterator<Item = (usize, StringRecord)>, kind: Kind) -> Result<Self> {
        let has_references = kind == Kind::Payments;
        let records = records.filter(|(_, cells)| !is_comment(cells));
        for (line, cells) in records.take_while(|(_, cells)| !mentions_address(cells.as_slice())) {
            let titled = |names: &[&str]| columns_named(&cells, names);
            let (addresses, amounts) = (titled(&["address"]), titled(&["amount", "balance"]));
            if addresses.is_empty() || amounts.is_empty() || addresses == amounts {
                continue;
            }
            ensure!(
                addresses.len() == 1 && amounts.len() == 1,
                "line {line}: the header must have only one column named `address`, and one named `amount` or `balance`"
            );
            let references = if has_references { titled(&["reference", "ref"]) } else { Vec::new() };
            ensure!(
                references.len() <= 1 && !references.iter().any(|at| [addresses[0], amounts[0]].contains(at)),
                "line {line}: `reference` must name one column at most, and not that of the address or the amount"
            );
            return Ok(Self {
                reference: references.first().copied(),
                outcome: titled(&["outcome"]).first().copied().filter(|_| has_references),
                address: addresses[0],
                amount: amounts[0],
                named: filled(&cells),
                header: Some((line, cells.len())),
            });
        }
        let reference = has_references.then_some(2);
        let named = 2 + usize::from(has_references);
        Ok(Self { address: 0, amount: 1, reference, outcome: None, named, header: None })
    }

    fn read(
        &self,
        line: usize,
        cells: &StringRecord,
        delimiter: u8,
        currency: Option<Currency>,
    ) -> Result<Option<Row>> {
        check_quotes(cells)?;
        let cell = |at| cells.get(at).unwrap_or_default().trim();
        let (address, mut amount) = (cell(self.address), cell(self.amount));
        let (header_line, width) = self.header.unwrap_or((0, usize::MAX));
        // A name in the first column may begin with `#` too.
        let may_be_comment = self.address == 0 || address.is_empty();
        if line <= header_line || filled(cells) == 0 || (may_be_comment && is_comment(cells)) {
            return Ok(None);
        }
        ensure!(!is_comment(cells), "this may be a row or a comment; remove the `#`, or the whole line");
        ensure!(
            !address.is_empty(),
            "the row has no address; fill that in, or remove the row if it is a total or a note"
        );
        let address = address.parse::<Address>().with_context(|| quoted(address))?;
        // A spreadsheet also saves the rows that a filter hides.
        let outcome = self.outcome.map(cell).unwrap_or_default();
        ensure!(
            !["paid", "undecided"].contains(&outcome.to_lowercase().as_str()),
            "its outcome is `{outcome}`, so it could be paid twice; delete every row that is not `unpaid`"
        );
        let mut reference = self.reference.map(cell).filter(|it| !it.is_empty());
        match amount.split_once('#') {
            Some((number, _comment)) if !number.is_empty() => {
                // Without a header, the comment runs to the end of the line.
                (amount, reference) = (number.trim_end(), reference.filter(|_| self.header.is_some()));
            }
            _ => ensure!(
                filled(cells) <= self.named && cells.len() <= width,
                "there are more than {} cells; write amounts with no separators, and name any other column in a header",
                self.named
            ),
        }
        let next = cells.get(self.amount + 1).unwrap_or_default();
        ensure!(
            delimiter != b',' || !may_be_one_number(cell(self.amount), next),
            "{} may be one amount or two cells; write amounts with no separators, or make the amount the last column",
            quoted(&format!("{amount},{next}"))
        );
        let reference = reference.map(read_reference).transpose()?;
        Ok(Some(Row { line, address, amount: parse_amount(amount, currency)?, reference }))
    }
}

/// The cells of a header that have one of `names` as a word.
fn columns_named(cells: &StringRecord, names: &[&str]) -> Vec<usize> {
    let has_name = |cell: &str| {
        cell.to_lowercase().split(|it: char| !it.is_alphabetic()).any(|word| names.contains(&word))
    };
    Vec::from_iter((0..cells.len()).filter(|&at| has_name(&cells[at])))
}

fn check_quotes(cells: &StringRecord) -> Result<()> {
    let hides_rows =
        |cell: &str| cell.split_once(['\r', '\n']).is_some_and(|(_, below)| mentions_address(below));
    ensure!(
        !cells.iter().any(hides_rows),
        "a quotation mark is not closed, so it takes in the rows below; remove it"
    );
    Ok(())
}

/// Whether two cells may be a number that was typed with commas: `1,000`, `1000,000`, `1,00,000` or `12,50`.
fn may_be_one_number(first: &str, second: &str) -> bool {
    let digits = second.bytes().take_while(u8::is_ascii_digit).count();
    let is_group = digits == 3 || (digits == 2 && second.trim_end().len() == 2);
    is_group && (first.trim().len() <= 3 || second.starts_with('0'))
}

/// A spreadsheet writes a failed look-up as `#N/A`, `#REF!` and so on, in the user's language. So `#` makes a comment of a
/// row with several cells only where it cannot be one of those: before a space, or before an address.
fn is_comment(cells: &StringRecord) -> bool {
    cells[0].trim_start().strip_prefix('#').map(|rest| rest.trim_start_matches('#')).is_some_and(|rest| {
        let is_bare = rest.is_empty() && filled(cells) == 1;
        let is_one_cell = cells.len() == 1 && !rest.bytes().any(|it| DELIMITERS.contains(&it));
        is_one_cell || is_bare || rest.starts_with(char::is_whitespace) || resembles_address(rest)
    })
}

/// How many cells there are, without the empty ones at the end.
fn filled(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| cell.trim().is_empty()).count()
}

fn resembles_address(cell: &str) -> bool {
    cell.trim_start().get(..5).is_some_and(|start| start.eq_ignore_ascii_case("tide1"))
}

fn mentions_address(text: &str) -> bool {
    text.to_ascii_lowercase().contains("tide1")
}

/// Without its currency, only digits will do. `1.000` and `1,000` each have two meanings, `12.00` is not in the smallest unit, and `1.23E+11` has
/// lost digits.
fn parse_amount(cell: &str, currency: Option<Currency>) -> Result<NonZeroU64> {
    if currency.is_some() && cell.parse::<u64>().is_err_and(|it| *it.kind() == IntErrorKind::InvalidDigit) {
        let units = tidewater_chain::parse_amount(cell, currency)
            .with_context(|| format!("the amount {}", quoted(cell)))?;
        return parse_amount(&units.to_string(), None);
    }
    cell.parse::<NonZeroU64>().map_err(|error| match error.kind() {
        IntErrorKind::Empty => anyhow!("the address has no amount beside it"),
        IntErrorKind::Zero => anyhow!("the amount is zero; remove the row"),
        IntErrorKind::PosOverflow => anyhow!("the amount {} is over 2^64 - 1", quoted(cell)),
        _ => anyhow!(
            "the amount {} is not plain digits; write a whole number of the smallest unit, with no sign, separator, \
             decimals or exponent",
            quoted(cell)
        ),
    })
}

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
fn read_reference(cell: &str) -> Result<Reference> {
    parse_reference(cell.strip_prefix('\'').unwrap_or(cell)).with_context(|| quoted(cell))
}

fn quoted(cell: &str) -> String {
    match cell.char_indices().nth(QUOTED_LETTERS) {
        Some((end, _)) => format!("{:?}...", &cell[..end]),
        None => format!("{cell:?}"),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::account_key;

    use super::*;

    /// `@1` and `@2` stand for addresses.
    fn read(text: &str) -> Result<Vec<(Address, u64)>> {
        let [one, two] = [1, 2].map(|key| account_key(key).address().to_string());
        let rows = parse(&text.replace("@1", &one).replace("@2", &two), Kind::Balances, None)?;
        Ok(rows.iter().map(|row| (row.address, row.amount.get())).collect())
    }

    #[test]
    fn a_table_reads_the_same_however_it_was_saved() {
        for text in [
            "@1,500\n@2,7",
            "@1,500 # one\r@2,7#two, too\r",
            "# opening, 2027\n#\n#note\n#@2,9\n## a, \"b\n @1 , 500\n\n@2,+7\n",
            "\"# a, b\",\r\n\"@1\",\"500\",,\r\n,,\r\n@2,7,\r\n",
            "Address;Amount\n@1;500\n@2;7\n",
            "Balance by address\t\t\n\nName\tOpening balance\tADDRESS\n#1\t500\t@1\n\"Bo,\nInc\"\t7\t@2\n",
            "address,amount,note\n@1,500,2027-01-08\n@2,7,12 March\n",
            "address;amount;invoice\n@1;500;100\n@2;7;101\n",
            "#,address,amount\n1,@1,500\n2,@2,7\n",
        ] {
            let clean = [(account_key(1).address(), 500), (account_key(2).address(), 7)];
            assert_eq!(read(text).unwrap(), clean, "{text:?}");
        }
    }

    #[test]
    fn references_are_read_by_place_or_by_name() {
        let address = account_key(1).address().to_string();
        for text in [
            "@,5,INV 7\n@,5\n",
            "@;5;\" INV 7\"\r\n@;5;\r\n",
            "@,5,INV 7\n@,5 # a bonus, at last\n",
            "Payment ref.,Name,Amount,Address\nINV 7,Bo,5,@\n,Cy,5,@\n",
        ] {
            let rows = parse(&text.replace('@', &address), Kind::Payments, None).unwrap();
            let references = Vec::from_iter(rows.iter().map(|row| row.reference));
            assert_eq!(references, [parse_reference("INV 7").ok(), None], "{text:?}");
        }
        let error = parse(&format!("{address},1,000"), Kind::Payments, None).unwrap_err();
        assert!(format!("{error:#}").contains("may be one amount"));
    }

    #[test]
    fn a_reference_stays_text_in_a_spreadsheet() {
        let cell = |text| reference_cell(&parse_reference(text).unwrap());
        assert_eq!(cell("INV-2027-0001"), "INV-2027-0001");
        for text in ["=1+1", "+1", "-1", "@A1", "007", "1E5", "2027-01-08", "March 1", "TRUE", "'a"] {
            assert_eq!(cell(text), format!("'{text}"));
        }
        assert_eq!(cell("a;=1"), format!("'613b3d31{}", "0".repeat(24)));
    }

    #[test]
    fn only_the_unpaid_rows_of_results_are_read_and_their_references_are_unchanged() {
        let address = account_key(1).address();
        let read = |cell: &str, outcome| {
            parse(
                &format!("line,address,amount,reference,outcome\n7,{address},5,{cell},{outcome}"),
                Kind::Payments,
                None,
            )
        };
        for text in ["INV-1", "007", "January wages", "=1+1", "'a", "a;=1", &"1b".repeat(16)] {
            let reference = parse_reference(text).unwrap();
            assert_eq!(read(&reference_cell(&reference), "unpaid").unwrap()[0].reference, Some(reference));
        }
        for outcome in ["paid", "undecided"] {
            assert!(format!("{:#}", read("INV-1", outcome).unwrap_err()).contains("line 2: its outcome"));
        }
    }

    #[test]
    fn no_jumble_of_cells_loses_a_row_in_silence() {
        let pieces = ["@1,5", "@1;5", "#N/A,5", "\n", "\r", ",", "\"", " ", "é", "\u{feff}"];
        for number in 0..10_000 {
            let text = String::from_iter([1, 10, 100, 1000].map(|place| pieces[number / place % 10]));
            let text = format!("{}\n@2,5", text.replace("#N", "\n#N"));
            assert!(read(&text).ok().is_none_or(|rows| rows.len() == text.matches('5').count()), "{text:?}");
        }
    }

    #[test]
    fn a_row_that_cannot_be_read_is_refused_with_its_line_and_cause() {
        for (text, words) in [
            ("@1,5\r\n\r\n#N/A,2000\r\n", "line 3: \"#N/A\": this is not an address"),
            ("@1;5\r#BEZUG!;#BEZUG!\r", "line 2: \"#BEZUG!\""),
            ("#REF!,2000\n@1,5", "line 1: \"#REF!\""),
            ("Konto,Betrag\n@1,5", "must name the columns"),
            ("@1,5\n,7", "line 2: the row has no address"),
            ("@1,5\n#N/A;7", "line 2: \"#N/A;7\""),
            ("@1,#N/A", "the amount \"#N/A\""),
            ("@1,1,000", "more than 2 cells"),
            ("address,amount,note\n@1,1,000,", "line 2: there are more than 3 cells"),
            ("address,amount,note\n@1,1,000", "line 2: \"1,000\" may be one amount"),
            ("address,amount,note\n@1,12,500.00 # bonus", "may be one amount"),
            ("address,amount,note\n@1,1000,000", "may be one amount"),
            ("address,amount,note,by\n@1,1,00,000", "may be one amount"),
            ("address,amount,note\n@1,12,50", "may be one amount"),
            ("@1;1.000", "the amount \"1.000\""),
            ("@1,1.23E+11", "exponent"),
            ("@1", "no amount"),
            ("@1,0", "zero"),
            ("@1,18446744073709551616", "over 2^64"),
            ("@1,5 # so,\"they say\n@2,7\n", "line 1: a quotation mark is not closed"),
            ("address,amount,balance\n@1,5,7", "only one column"),
            ("name,address,amount\n# 1,@1,5", "line 2: this may be a row or a comment"),
            ("@1,5\naddress,amount\n@2,7", "line 2: \"address\""),
        ] {
            let error = format!("{:#}", read(text).unwrap_err());
            assert!(error.contains(words), "{text:?}: {error}");
        }
    }
}
