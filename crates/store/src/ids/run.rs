//! A run: the sorted keys of the transfers in a range of heights, in a file that never changes.
//!
//! Keys are spread evenly, so a key's value says about where it lies, and a search needs nothing in memory.

use std::fs::File;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::Height;

use super::Key;
use crate::error::{Context, Error, Result};
use crate::files::{PacedFile, remove};
use crate::reads::read_once;
use crate::seal::{checksum, encode, seal, unseal};
use crate::task::Closing;

const PAGE_BYTES: usize = 4096;

/// As many as fit beside their count and the checksum.
const PAGE_ITEMS: usize = 340;

/// The heights from `first` to `last`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub(crate) struct Span {
    pub(crate) first: Height,
    pub(crate) last: Height,
}

/// A transfer's key and its height above the first of the run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Item {
    pub(crate) key: Key,
    pub(crate) rise: u32,
}

pub(crate) type Page = Vec<Item>;

/// What a run's file is called. The count of pages shows up a file that was cut short.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub(crate) span: Span,
    pub(crate) pages: u64,
}

impl Name {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split('-').map(|number| number.parse().ok());
        let span = Span { first: numbers.next()??, last: numbers.next()?? };
        let name = Self { span, pages: numbers.next()?.filter(|&pages| pages < 1 << 50)? };
        (name.path(Path::new("")) == Path::new(text) && span.first <= span.last).then_some(name)
    }

    pub(crate) fn path(&self, dir: &Path) -> PathBuf {
        dir.join(format!("{:012}-{:012}-{}", self.span.first, self.span.last, self.pages))
    }
}

fn page_seed(salt: u64, span: Span, page: u64) -> u64 {
    checksum(salt, &encode(&(span, page)))
}

/// Reading a page that is damaged, or cannot be read, gives [`Error::Reindexing`].
pub(crate) struct Run {
    pub(crate) name: Name,
    file: File,
    path: PathBuf,
    salt: u64,
}

impl Run {
    pub(crate) fn open(dir: &Path, salt: u64, name: Name) -> Result<Self> {
        let path = name.path(dir);
        Ok(Self { name, file: File::open(&path).context("open", &path)?, path, salt })
    }

    pub(crate) fn remove(&self) -> Result<()> {
        remove(&self.path)
    }

    pub(crate) fn page(&self, page: u64) -> Result<Page> {
        let reading = read_once(&self.file, page * PAGE_BYTES as u64, PAGE_BYTES);
        let bytes = reading.context("read", &self.path)?.if_read().ok_or(Error::Reindexing)?;
        unseal(page_seed(self.salt, self.name.span, page), &bytes).ok_or(Error::Reindexing)
    }

    /// The height and index of each transfer whose id has this `hash`.
    pub(crate) fn find(&self, hash: u64) -> Result<Vec<(Height, u32)>> {
        let mut found = Vec::new();
        for page in self.first_page_for(hash)?..self.name.pages {
            let items = self.page(page)?;
            let matches = items.iter().filter(|item| item.key.hash() == hash);
            found.extend(matches.map(|item| (self.name.span.first + u64::from(item.rise), item.key.index())));
            if items.last().is_some_and(|last| last.key.hash() > hash) {
                break;
            }
        }
        Ok(found)
    }

    /// The first page whose last key is not below `hash`, by interpolation.
    fn first_page_for(&self, hash: u64) -> Result<u64> {
        let (mut low, mut high) = (0, self.name.pages);
        let (mut floor, mut ceiling) = (0, Key::MAX_HASH);
        while low < high {
            let share = u128::from(hash - floor) * u128::from(high - low) / u128::from(ceiling - floor + 1);
            let guess = low + share as u64;
            let items = self.page(guess)?;
            let (first, last) = items.first().zip(items.last()).ok_or(Error::Reindexing)?;
            if last.key.hash() < hash {
                (low, floor) = (guess + 1, last.key.hash());
            } else if first.key.hash() >= hash {
                (high, ceiling) = (guess, first.key.hash());
            } else {
                return Ok(guess);
            }
        }
        Ok(low)
    }
}

/// Takes items in order.
pub(crate) struct RunWriter<'a> {
    dir: &'a Path,
    salt: u64,
    name: Name,
    file: PacedFile,
    page: Page,
}

impl<'a> RunWriter<'a> {
    pub(crate) fn create(dir: &'a Path, salt: u64, span: Span, closing: Closing) -> Result<Self> {
        let file = PacedFile::create(dir, &span.first.to_string(), closing)?;
        Ok(Self { dir, salt, name: Name { span, pages: 0 }, file, page: Page::new() })
    }

    pub(crate) fn push(&mut self, item: Item) -> Result<()> {
        self.page.push(item);
        if self.page.len() == PAGE_ITEMS { self.end_page() } else { Ok(()) }
    }

    fn end_page(&mut self) -> Result<()> {
        let bytes = seal(page_seed(self.salt, self.name.span, self.name.pages), &self.page, PAGE_BYTES);
        self.page.clear();
        self.name.pages += 1;
        self.file.append(&bytes)
    }

    pub(crate) fn finish(mut self) -> Result<Run> {
        if !self.page.is_empty() {
            self.end_page()?;
        }
        self.file.finish(&self.name.path(self.dir))?;
        Run::open(self.dir, self.salt, self.name)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        /// Few distinct hashes make runs of equal keys that cross pages.
        #[test]
        fn a_search_finds_every_match(count in 0..3000u32, distinct in 1..5000u64, seed: u64) {
            let hash = |n: u64| Key::new(checksum(seed, &(n % distinct).to_le_bytes()), 0).hash();
            let mut items: Vec<_> = (0..count).map(|n| Item { key: Key::new(hash(n.into()), 7), rise: n }).collect();
            items.sort();
            let dir = tempfile::tempdir().unwrap();
            let span = Span { first: 5, last: 4000 };
            let mut writer = RunWriter::create(dir.path(), seed, span, Closing::default())?;
            items.iter().try_for_each(|&item| writer.push(item))?;
            let run = writer.finish()?;
            for wanted in (0..5000).step_by(37).map(hash).chain([0, Key::MAX_HASH]) {
                let matches = items.iter().filter(|item| item.key.hash() == wanted);
                let expected: Vec<_> = matches.map(|item| (5 + u64::from(item.rise), 7)).collect();
                prop_assert_eq!(run.find(wanted)?, expected);
            }
        }
    }
}
