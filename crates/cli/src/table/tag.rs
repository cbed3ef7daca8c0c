//! Exchanges on other chains give a tag beside the address. Here it is a part of the address, so one beside it would be lost.

use anyhow::{Result, ensure};
use csv::StringRecord;
use tidewater_chain::Tag;

use super::header::Header;
use super::records::{is_failed_formula, quoted, unwrapped};

/// The columns that may hold a tag.
#[derive(Default)]
pub(super) struct TagColumns {
    tags: Vec<usize>,
    /// Some exchanges call a tag so. But these may as well hold a note or a date.
    memos: Vec<usize>,
}

impl TagColumns {
    pub(super) fn under(header: &Header) -> Self {
        let memos = [header.similar(&["memo"]), header.named(&["dt"])].concat();
        Self { tags: header.similar(&["tag"]), memos }
    }

    /// Refuses a row whose `cells` may hold another tag than the one that is `carried`.
    pub(super) fn check(&self, cells: &StringRecord, carried: Option<Tag>) -> Result<()> {
        let cell = |&at: &usize| cells.get(at).unwrap_or_default();
        let has_number = |it: &&str| is_failed_formula(it) || it.split([' ', ':', '=']).any(is_number);
        let is_one_number = |it: &&str| is_number(it) && !it.contains(['-', '/', ':']);
        for cell in (self.tags.iter().map(cell).filter(has_number))
            .chain(self.memos.iter().map(cell).filter(is_one_number))
        {
            ensure!(
                carried.is_some_and(|tag| spells(unwrapped(cell), tag)),
                "{} may be a tag, which this payment would not carry; ask the receiver for the address with that tag, or \
                 rename the column",
                quoted(cell.trim())
            );
        }
        Ok(())
    }
}

/// Whether `text` has a digit other than 0, and no letter but an exponent's.
fn is_number(text: &str) -> bool {
    text.contains(|it: char| it.is_numeric() && it != '0')
        && !text.contains(|it: char| it.is_alphabetic() && !"eE".contains(it))
}

/// Whether `text` is `tag`, with zeros before it, a fraction of nothing, or separators of thousands.
fn spells(text: &str, tag: Tag) -> bool {
    let whole = [".0", ".00", ",0", ",00"].iter().find_map(|it| text.strip_suffix(it)).unwrap_or(text);
    let groups = Vec::from_iter(whole.split([',', '.', '\'', ' ', '\u{a0}', '\u{202f}']));
    groups[1..].iter().all(|it| it.len() == 3) && groups.concat().parse() == Ok(tag)
}
