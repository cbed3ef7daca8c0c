//! A list of addresses: one a line, or a column of a table. As in any table, no row is left out in silence.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use tidewater_chain::Payee;

use super::header::Header;
use super::records::{
    Record, check_comment, check_quotes, delimiter, filled, is_comment, is_failed_formula, mentions_address,
    quoted, records, resembles_address,
};
use crate::files;
use crate::output::Output;

/// No name or title has so long a word, so it is an address or a damaged one.
const LONG_WORD_LETTERS: usize = 32;
const ADDRESS: [&str; 2] = ["address", "addresses"];

/// The addresses of a file, in its order.
pub(crate) fn read_addresses(path: &Path, out: Output) -> Result<Vec<Payee>> {
    let (addresses, remark) =
        parse(&files::read_text(path)?).map_err(|error| anyhow!("{}, {error:#}", path.display()))?;
    remark.inspect(|it| out.remark(it));
    Ok(addresses)
}

/// The addresses, and what the user should know of how they were read.
pub(super) fn parse(text: &str) -> Result<(Vec<Payee>, Option<String>)> {
    let (delimiter, mut addresses) = (delimiter(text), Vec::new());
    let header =
        find_header(records(text, delimiter))?.unwrap_or(Header { line: 0, cells: StringRecord::new() });
    let named = header.only(&ADDRESS)?;
    // A title has one cell, whatever it says.
    let is_table = filled(&header.cells) > 1;
    let column = named.filter(|_| is_table);
    // Under `deposit address`, another column's addresses may be strangers'.
    let (wants_one_column, mut first_column) =
        (header.cells.len() > 1 && !header.similar(&ADDRESS).is_empty(), None);
    for Record { line, cells, text } in records(text, delimiter) {
        let mut read = || {
            check_quotes(&cells)?;
            cells.iter().try_for_each(check_comment)?;
            if is_comment(&cells) {
                // A name in the first column may begin with `#` too.
                let is_row = !mentions_address(&cells[0])
                    && cells.iter().skip(1).any(|it| it.trim().parse::<Payee>().is_ok());
                ensure!(!is_row, "this may be a row or a comment; remove the `#`, or the whole line");
                return check_comment(text);
            }
            if filled(&cells) == 0 || line <= header.line {
                return Ok(());
            }
            let before = addresses.len();
            for (at, cell) in cells.iter().enumerate().filter(|(at, _)| column.is_none_or(|it| it == *at)) {
                ensure!(
                    !is_failed_formula(cell),
                    "{} is no address; mend that, or begin a comment with `# `",
                    quoted(cell)
                );
                for word in candidates(cell) {
                    addresses.push(word.parse().with_context(|| quoted(word))?);
                    ensure!(
                        !wants_one_column || *first_column.get_or_insert(at) == at,
                        "several columns have addresses; name the one to watch `address`, with no other words"
                    );
                }
                // A comment after an address runs to the end of the line.
                let is_next_comment =
                    || cells.get(at + 1).is_some_and(|it| it.trim_start().starts_with("# "));
                if addresses.len() > before && (is_commented_address(cell) || is_next_comment()) {
                    check_comment(text)?;
                    ensure!(
                        column.is_some() || !cells.iter().skip(at + 1).any(resembles_address),
                        "an address after `#` may be a cell or a part of the comment; remove one of the two"
                    );
                    break;
                }
            }
            let or_else = if before == 0 && named.is_none() {
                ". If it is the header, name one column `address`"
            } else {
                ""
            };
            ensure!(
                addresses.len() > before,
                "the row has no address; fill that in, or remove the row{or_else}"
            );
            // A comma in a name, or a cell that is left out, moves the others.
            let has_several = || cells.iter().filter(|it| mentions_address(it)).count() > 1;
            ensure!(
                column.is_none_or(|it| it == 0 && cells.len() < header.cells.len())
                    || cells.len() == header.cells.len()
                    || !has_several(),
                "the row has several addresses, and not the header's {} cells, so they may be in other columns",
                header.cells.len()
            );
            Ok(())
        };
        read().with_context(|| format!("line {line}"))?;
    }
    let unnamed = || {
        format!(
            "Line {} is taken for a header. It has no column `address`, so every column is read.",
            header.line
        )
    };
    Ok((addresses, named.map_or_else(|| (header.line > 0).then(unnamed), |at| header.remark(&[at]))))
}

/// Of the rows above the first address, the one that is most like a header. Every row below it must have an address.
fn find_header<'a>(records: impl Iterator<Item = Record<'a>>) -> Result<Option<Header>> {
    let is_data =
        |cell: &str| mentions_address(cell) || is_failed_formula(cell) || candidates(cell).next().is_some();
    let mut records = records.filter(|it| filled(&it.cells) > 0).peekable();
    let above =
        std::iter::from_fn(|| records.next_if(|it| is_comment(&it.cells) || !it.cells.iter().any(is_data)));
    let (comments, rows): (Vec<_>, Vec<_>) =
        above.map(|it| Header { line: it.line, cells: it.cells }).partition(|it| is_comment(&it.cells));
    let is_one_cell = |cells: &StringRecord| {
        cells.len() == 1 || is_commented_address(&cells[0]) && !cells.iter().skip(1).any(resembles_address)
    };
    let is_table = records.any(|it| !is_one_cell(&it.cells) && !is_comment(&it.cells));
    let (is_wide, is_named) =
        (|it: &&Header| filled(&it.cells) > 1, |it: &&Header| !it.named(&ADDRESS).is_empty());
    let comments = comments.iter().filter(|it| is_table && is_wide(it));
    let (plain, mut commented) =
        (rows.iter().filter(is_wide).rfind(is_named), comments.clone().filter(is_named));
    let named = plain.or(commented.next());
    if let (None, Some(second)) = (plain, commented.next()) {
        bail!("line {}: two comments may be the header; remove the `#` from the right one", second.line);
    }
    let likeliest = named
        .or(rows.last().filter(is_named))
        .or(rows.iter().filter(is_wide).chain(comments).find(|it| !it.similar(&ADDRESS).is_empty()))
        .or(rows.iter().find(is_wide))
        .or(rows.iter().find(is_named));
    Ok(likeliest.or(rows.first()).cloned())
}

/// A `#` after a space begins a comment.
fn uncommented(cell: &str) -> &str {
    cell.match_indices('#')
        .map(|(at, _)| &cell[..at])
        .find(|it| it.ends_with(char::is_whitespace))
        .unwrap_or(cell)
}

fn is_commented_address(cell: &str) -> bool {
    uncommented(cell) != cell && mentions_address(cell)
}

/// The words of a cell that are meant as addresses.
fn candidates(cell: &str) -> impl Iterator<Item = &str> {
    let words = uncommented(cell).split(|letter: char| !letter.is_alphanumeric());
    words.filter(|word| word.len() >= LONG_WORD_LETTERS || mentions_address(word))
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Address;

    use super::*;

    const BOTH: [Address; 2] = [Address([1; 32]), Address([2; 32])];

    /// `@1` and `@2` stand for addresses.
    fn read(text: &str) -> Result<Vec<Address>> {
        parse(&text.replace("@1", &BOTH[0].to_string()).replace("@2", &BOTH[1].to_string()))
            .map(|it| it.0.iter().map(|payee| payee.address).collect())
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

    #[test]
    fn a_first_row_without_an_address_is_not_taken_for_the_header() {
        for header in ["customer,address,refund_to", "# customer,address,refund_to", "customer,wallet,spare"]
        {
            for row in ["Ann,#N/A,", "Ann,,", "Ann,none yet,"] {
                let text = format!("{header}\n{row}\nBo,@1,@2");
                assert_eq!(read(&text).expect_err(&text).to_string(), "line 2", "{text:?}");
            }
        }
    }

    #[test]
    fn a_failed_formula_is_no_comment_and_no_title() {
        for cell in ["#N/A", "#REF!", "#NV", "Ann,#N/A"] {
            for (text, line) in [(format!("address\n@1\n{cell}\n@2"), 3), (format!("{cell}\n@1"), 1)] {
                assert_eq!(read(&text).expect_err(&text).to_string(), format!("line {line}"), "{text:?}");
            }
        }
    }

    #[test]
    fn no_other_column_is_watched_in_place_of_the_named_one() {
        assert_eq!(read("Email address,Address,Refund address\nb,@1,@2").unwrap(), [BOTH[0]]);
        assert_eq!(read("name,deposit address\nBo,@1\nCy,@2").unwrap(), BOTH);
        for text in ["deposit address,refund_to\n@1,@2", "name,refund_to,address\nBo, Inc,@2,@1"] {
            assert_eq!(read(text).expect_err(text).to_string(), "line 2", "{text:?}");
        }
    }

    #[test]
    fn a_row_that_is_appended_to_another_is_refused() {
        for text in ["address,name\n@1,Ann@2,Bo", "@1\n# new:@2", "# a\n@1 # Ann\"@2\""] {
            assert_eq!(read(text).expect_err(text).to_string(), "line 2", "{text:?}");
        }
    }

    #[test]
    fn no_address_in_a_comment_or_an_unnamed_column_is_watched() {
        for text in ["@1 # Ann, refunds go to @2", "address\n@1 # Ann, was @2", "@1\t# was @2"] {
            assert_eq!(read(text).unwrap(), [BOTH[0]], "{text:?}");
        }
        assert!(read("# name,deposit address,refund_to\nAnn,@1,@2").is_err());
    }

    #[test]
    fn a_title_or_a_comment_with_commas_is_no_header() {
        for text in [
            "# name, address, and owner\n@1",
            "# name, address, and owner\n@1 # Ann, Berlin",
            "Shops, March\naddress\n@1",
            "Address:,12 Main St\nname,address\nAnn,@1",
        ] {
            assert_eq!(read(text).unwrap(), [BOTH[0]], "{text:?}");
        }
    }

    #[test]
    #[should_panic(expected = "the row has no address")]
    fn a_title_with_a_comma_may_stand_above_a_header_that_names_no_address() {
        assert_eq!(read("Exported,2027-01-09\nname,wallet\nAnn,@1").unwrap(), [BOTH[0]]);
    }

    #[test]
    fn a_cell_that_may_or_may_not_be_ours_is_refused() {
        for text in [
            "Addresses,\n@1,@2",
            "@1 # main,@2",
            "Ann,@1,# 2,@2",
            "@1 # Ann, Berlin@2",
            "@1\n# new, March@2",
            "# name,address,refund_to\n# was: id,name,address\nAnn,@1,@2",
        ] {
            assert!(read(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn a_commented_header_counts_wherever_it_stands() {
        for text in [
            "# address,refund_to\n@1\n@2,@1",
            "Addresses\n# name,address,refund_to\n# by name, one address each\nA,@1,@2\nB,@2,",
            "Addresses,\nA,@1\nB,@2",
        ] {
            assert_eq!(read(text).unwrap(), BOTH, "{text:?}");
        }
    }
}
