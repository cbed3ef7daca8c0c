//! The row that names a table's columns. Only an exact heading chooses a column. A similar one is at most a reason to refuse.

use anyhow::{Result, ensure};
use csv::StringRecord;

use super::records::{filled, quoted};

/// What may follow a name, within one word.
const ENDINGS: [&str; 9] = ["", "s", "id", "no", "nr", "num", "number", "code", "value"];
/// These only end like a name.
const OTHER_WORDS: [&str; 4] = ["concurrency", "href", "pref", "preference"];

#[derive(Clone)]
pub(super) struct Header {
    pub(super) line: usize,
    pub(super) cells: StringRecord,
}

impl Header {
    /// The columns whose heading is one of `names`, in capitals or not.
    pub(super) fn named(&self, names: &[&str]) -> Vec<usize> {
        self.columns(|heading| {
            let name = heading.trim().trim_start_matches('#').trim_end_matches(['.', ':']).trim();
            names.iter().any(|it| name.eq_ignore_ascii_case(it))
        })
    }

    /// The one column whose heading is one of `names`, if any.
    pub(super) fn only(&self, names: &[&str]) -> Result<Option<usize>> {
        let found = self.named(names);
        ensure!(
            found.len() <= 1,
            "line {}: the header must have only one column named `{}`",
            self.line,
            names.join("` or `")
        );
        Ok(found.first().copied())
    }

    /// The columns that have one of `names` as a word of their heading, or within one that was run together, as `destinationtagid`.
    pub(super) fn similar(&self, names: &[&str]) -> Vec<usize> {
        let has_name = |word: &str| {
            let mut stems = ENDINGS.iter().filter_map(|it| word.strip_suffix(it));
            stems.any(|stem| !OTHER_WORDS.contains(&stem) && names.iter().any(|it| stem.ends_with(it)))
        };
        self.columns(|heading| words(heading).split(' ').any(has_name))
    }

    /// Tells which columns count, unless all do.
    pub(super) fn remark(&self, read: &[usize]) -> Option<String> {
        let list = |is_read| {
            let columns = (0..filled(&self.cells)).filter(|at| read.contains(at) == is_read);
            Vec::from_iter(columns.map(|at| quoted(self.cells[at].trim()))).join(", ")
        };
        (read.len() < filled(&self.cells))
            .then(|| format!("Columns read: {}. Not read: {}.", list(true), list(false)))
    }

    fn columns(&self, fits: impl Fn(&str) -> bool) -> Vec<usize> {
        Vec::from_iter((0..self.cells.len()).filter(|&at| fits(&self.cells[at])))
    }
}

/// `paymentRéf.` as `payment ref `.
fn words(heading: &str) -> String {
    let (mut words, mut last) = (String::new(), ' ');
    for letter in heading.chars() {
        if !letter.is_alphabetic() || (letter.is_uppercase() && last.is_lowercase()) {
            words.push(' ');
        }
        words.extend(letter.to_lowercase().filter(|it| it.is_alphabetic()));
        last = letter;
    }
    words.replace('é', "e")
}
