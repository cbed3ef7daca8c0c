//! A list of addresses: one a line, or a column of a table. As in any table, no row is left out in silence.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use csv::StringRecord;
use tidewater_chain::Address;

use super::{check_quotes, columns_named, delimiter, filled, is_comment, mentions_address, quoted, records};
use crate::files;

/// No name or title has so long a word, so it is an address or a damaged one.
const LONG_WORD_LETTERS: usize = 32;

/// The addresses of a file, in its order.
pub(crate) fn read_addresses(path: &Path) -> Result<Vec<Address>> {
    parse(&files::read_text(path)?).map_err(|error| anyhow!("{}, {error:#}", path.display()))
}

fn parse(text: &str) -> Result<Vec<Address>> {
    let (mut addresses, mut header) = (Vec::new(), StringRecord::new());
    let mut column = None;
    for (line, cells) in records(text, delimiter(text)) {
        let mut read = || {
            check_quotes(&cells)?;
            if is_comment(&cells) {
                // A name in the first column may begin with `#` too.
                let is_row = !mentions_address(&cells[0])
                    && cells.iter().skip(1).any(|it| it.trim().parse::<Address>().is_ok());
                ensure!(!is_row, "this may be a row or a comment; remove the `#`, or the whole line");
                return Ok(());
            }
            if filled(&cells) == 0 {
                return Ok(());
            }
            if addresses.is_empty() {
                if cells.iter().flat_map(candidates).next().is_none() {
                    header = cells.clone();
                    return Ok(());
                }
                let named = columns_named(&header, &["address", "addresses"]);
                ensure!(named.len() <= 1, "the header must have only one column named `address`");
                // A title has one cell, whatever it says.
                column = named.first().copied().filter(|_| filled(&header) > 1);
            }
            let before = addresses.len();
            let chosen = cells.iter().enumerate().filter(|(at, _)| column.is_none_or(|it| it == *at));
            for word in chosen.flat_map(|(_, cell)| candidates(cell)) {
                addresses.push(word.parse().with_context(|| quoted(word))?);
            }
            ensure!(addresses.len() > before, "the row has no address; fill that in, or remove the row");
            Ok(())
        };
        read().with_context(|| format!("line {line}"))?;
    }
    Ok(addresses)
}

/// The words of a cell that are meant as addresses. A `#` after a space begins a comment.
fn candidates(cell: &str) -> impl Iterator<Item = &str> {
    let words = cell.split(" #").take(1).flat_map(|it| it.split(|letter: char| !letter.is_alphanumeric()));
    words.filter(|word| word.len() >= LONG_WORD_LETTERS || mentions_address(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH: [Address; 2] = [Address([1; 32]), Address([2; 32])];

    /// `@1` and `@2` stand for addresses.
    fn read(text: &str) -> Result<Vec<Address>> {
        parse(&text.replace("@1", &BOTH[0].to_string()).replace("@2", &BOTH[1].to_string()))
    }

    #[test]
    fn a_list_reads_the_same_however_it_was_saved() {
        for text in [
            "@1\n@2",
            "# shops\r\n\r\n @1  # was @2\r\n#@1\r\n\"@2\",\r\n",
            "@1, @2\n",
            "Addresses to watch\nBo,@1\nCy,@2\n",
            "Our shops;;\nName;Address;Settles to\nBo;@1;@2\nCy;@2;@1\n",
        ] {
            assert_eq!(read(text).unwrap(), BOTH, "{text:?}");
        }
    }

    #[test]
    fn a_row_without_a_good_address_is_an_error_that_names_its_line() {
        let cut = &BOTH[0].to_string()[2..];
        for (text, line) in [
            ("@1\n@2x", 2),
            ("@1\nBo", 2),
            (&format!("{cut}\n@2"), 1),
            ("@1\n\"@2\n@1", 2),
            ("a,address\nb,@1\n@2,", 3),
        ] {
            assert_eq!(read(text).unwrap_err().to_string(), format!("line {line}"), "{text:?}");
        }
    }
}
