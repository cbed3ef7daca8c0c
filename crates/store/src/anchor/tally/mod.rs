//! The names of empty folders beside the anchor, which show that a backup has been copied over it.
//!
//! Such a backup keeps the file, and so passes its seal. But it cannot rename a folder back. It can only make another with the old
//! name, and a name says which folder it was given to.
//!
//! Each log that the anchor has followed has one name, with an end and up to two marks that it admits. The invariant is that
//! **no mark which was ever written lies beyond its log's end, and none is admitted but the anchor's own and, during a write, the
//! next.** So a mark up to that end which is not admitted has been put back. One beyond it is believed, for release 0.2.0 keeps no
//! tally, and a power cut can undo the last renames.

mod folders;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

pub(super) use self::folders::Folders;
use super::Mark;
use crate::error::Result;
use crate::seal::{checksum, encode};
use crate::segments::Position;

/// In the place of a mark's sum, or of a key.
const NONE: u64 = 0;

/// A data folder's log, as one file has followed it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    /// Tells the anchor's file from others that have had its name.
    file: u32,
    folder: u32,
}

/// A mark, as the tally knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Count {
    log: Log,
    end: Position,
    sum: u64,
}

impl Count {
    pub(super) fn of(file: u32, mark: Mark) -> Self {
        let sum = checksum(0, &encode(&mark)).max(NONE + 1);
        Self { log: Log { file, folder: mark.folder }, end: mark.end, sum }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Name {
    log: Log,
    /// It never falls. It is beyond any end once a restore may have hidden how far the log had come.
    reached: Position,
    admitted: [u64; 2],
    /// Tells the keys apart that have had the anchor's index.
    key: u64,
    /// Tells the folder that was given this name from a copy.
    birth: u64,
}

impl Name {
    fn covers(self, count: Count) -> bool {
        self.log == count.log && count.end <= self.reached
    }

    fn admits(self, count: Count) -> bool {
        self.log == count.log && self.admitted.contains(&count.sum)
    }

    fn belies(self, count: Count) -> bool {
        self.covers(count) && !self.admits(count)
    }
}

/// Where the names are kept.
pub(super) trait Names {
    /// Gives the `name` to the folder that has the `old` one, or else to a new folder. Returns it with that folder's birth,
    /// or nothing if their place has been deleted, and the anchor with it.
    fn put(&mut self, old: Option<Name>, name: Name) -> Result<Option<Name>>;
    fn remove(&mut self, name: Name);
    /// Makes them last as long as the anchor does.
    fn sync(&mut self) -> Result<()>;
}

pub(super) struct Tally<N = Folders> {
    kept: N,
    /// That which is taking the anchor.
    key: u64,
    names: Vec<Name>,
    /// Those that a restore has made. Each stands for a name that it may have deleted.
    copies: Vec<Name>,
    /// Whether the anchor has changed since it was taken.
    has_moved: bool,
}

impl<N: Names> Tally<N> {
    /// Whether the very file may have been put back to what it `says`. It `is_touched` if its times are not those of a write.
    pub(super) fn belies(&self, says: Count, is_touched: bool) -> bool {
        let is_doubtful = is_touched || self.doubts(says.log);
        self.names.iter().any(|it| it.belies(says))
            || (is_doubtful && !self.names.iter().any(|it| it.admits(says)))
    }

    /// Whether another key has written what the anchor `says`.
    pub(super) fn is_of_another_key(&self, says: Count) -> bool {
        self.names
            .iter()
            .any(|it| ![NONE, self.key].contains(&it.key) && it.log == says.log && !it.belies(says))
    }

    /// Records what a start has found, so that no later restore undoes its verdict. The anchor must have been synced.
    pub(super) fn settle(&mut self, says: Count, is_belied: bool) -> Result<()> {
        let found = if is_belied { Count { end: Position::MAX, sum: NONE, ..says } } else { says };
        self.admit(found, None, NONE)?;
        self.kept.sync()
    }

    /// Has `store` change the anchor from what it `says` to `next`, and sync it. It may be cut off anywhere.
    pub(super) fn write(
        &mut self,
        says: Option<Count>,
        next: Count,
        store: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let moves = says != Some(next);
        if moves {
            let is_covered = self.doubts(next.log) || self.names.iter().any(|it| it.covers(next));
            self.admit(next, says, NONE)?;
            // As after a restored backup, until the log is as long as it was. An earlier name would belie the next mark.
            if is_covered {
                self.kept.sync()?;
            }
        }
        store()?;
        self.admit(next, None, self.key)?;
        // A backup is most likely to hold the mark that we found, so no power cut may admit that again.
        if moves && !std::mem::replace(&mut self.has_moved, true) {
            self.kept.sync()?;
        }
        Ok(())
    }

    /// Whether its name has been restored, or the file is known to have followed only other logs.
    fn doubts(&self, log: Log) -> bool {
        let logs = || self.names.iter().chain(&self.copies).map(|it| it.log);
        self.has_copy_of(log) || (logs().any(|it| it.file == log.file) && logs().all(|it| it != log))
    }

    fn has_copy_of(&self, log: Log) -> bool {
        self.copies.iter().any(|it| it.log == log)
    }

    /// Admits no mark but `count`, whose log is noted as that of any `key`, and `also`.
    /// To go on without a name would let an old anchor vouch, or belie a sound one.
    fn admit(&mut self, count: Count, also: Option<Count>, key: u64) -> Result<()> {
        let known = self.names.iter().chain(&self.copies).map(|it| it.log);
        for log in BTreeSet::from_iter(known.chain([count.log])) {
            let mut kept = None;
            if log.file == count.log.file {
                let olds = || self.names.iter().copied().filter(|it| it.log == log);
                let (old, counts) =
                    (olds().max(), [Some(count), also].map(|it| it.filter(|it| it.log == log)));
                let ends = olds().map(|it| it.reached).chain(counts.iter().flatten().map(|it| it.end));
                let name = Name {
                    log,
                    reached: if self.has_copy_of(log) { Position::MAX } else { ends.max().unwrap_or(0) },
                    admitted: counts.map(|it| it.map_or(NONE, |it| it.sum)),
                    key: if log == count.log && key != NONE { key } else { old.map_or(NONE, |it| it.key) },
                    birth: old.map_or(0, |it| it.birth),
                };
                let Some(name) = (if old == Some(name) { old } else { self.kept.put(old, name)? }) else {
                    continue;
                };
                self.names.retain(|&it| Some(it) != old);
                kept = Some(name);
            }
            let is_spare = |it: &mut Name| it.log == log;
            let spare = self.names.extract_if(.., is_spare).chain(self.copies.extract_if(.., is_spare));
            // A rename takes the place of a copy with the same name.
            spare.filter(|&it| Some(it) != kept).for_each(|it| self.kept.remove(it));
            self.names.extend(kept);
        }
        Ok(())
    }
}
