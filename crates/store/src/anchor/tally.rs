//! The name of an empty folder beside the anchor, which repeats how far the anchor has come.
//!
//! A backup that is copied over the anchor keeps the file, and so passes its seal. But it cannot rename this folder back. It can
//! only make another with the old name, and a name says which folder it was given to.

use std::fs::{self, DirBuilder, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::Mark;
use crate::error::{Context, Result};
use crate::files::{if_present, list};
use crate::seal::{checksum, encode};
use crate::segments::Position;

/// How far an anchor has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Count {
    /// Tells the anchor's file from others that have had its name.
    file: u32,
    folder: u32,
    end: Position,
}

impl Count {
    pub(super) fn of(file: u32, mark: Mark) -> Self {
        Self { file, folder: mark.folder, end: mark.end }
    }

    fn leads_to(self, later: Self) -> bool {
        self.is_of_same_log(later) && self.end <= later.end
    }

    fn is_of_same_log(self, other: Self) -> bool {
        (self.file, self.folder) == (other.file, other.folder)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    count: Count,
    /// Tells the keys apart that have had the anchor's index.
    key: u64,
    /// Tells the folder that was given this name from a copy.
    birth: u64,
}

impl Name {
    fn parse(text: &str) -> Option<Self> {
        let [file, folder, end, key, birth] = Vec::from_iter(text.split('-'))[..] else { return None };
        let count = Count { file: file.parse().ok()?, folder: folder.parse().ok()?, end: end.parse().ok()? };
        Some(Self { count, key: key.parse().ok()?, birth: birth.parse().ok()? })
    }
}

/// It may be behind its anchor, or missing, but is never ahead. A log that the anchor has left, or gone back in, keeps a name beyond any end.
pub(super) struct Tally {
    dir: PathBuf,
    prefix: String,
    key: u64,
    names: Vec<Name>,
    /// Those that a restore has made.
    copies: Vec<Name>,
}

impl Tally {
    /// That of the `anchor` in `dir`, for the `key` that is taking it.
    pub(super) fn read(dir: &Path, anchor: &Path, key: u64) -> Result<Self> {
        let prefix = format!(".{}.reached-", anchor.file_name().unwrap_or_default().display());
        let found = list(dir, |name| Name::parse(name.strip_prefix(&prefix)?))?;
        let mut it = Self { dir: dir.into(), prefix, key, names: Vec::new(), copies: Vec::new() };
        for name in found {
            let path = it.path(name);
            let is_copy = birth(&path).context("read", &path)? != name.birth;
            if is_copy { it.copies.push(name) } else { it.names.push(name) }
        }
        Ok(it)
    }

    /// Whether the very `file` may have been put back to what it `says`.
    pub(super) fn belies(&self, says: Count, file: &Metadata) -> bool {
        let is_doubtful = self.names.iter().any(|it| says.leads_to(it.count))
            || self.copies.iter().any(|it| it.count.is_of_same_log(says))
            // Release 0.2.0 keeps no tally. But each write gives the file the same two times, and a restore can set only one.
            || (file.mtime(), file.mtime_nsec()) != (file.ctime(), file.ctime_nsec());
        is_doubtful && self.names.iter().all(|it| it.count != says)
    }

    /// Whether another key has written what the anchor `says`.
    pub(super) fn is_of_another_key(&self, says: Count) -> bool {
        self.names.iter().any(|it| it.key != self.key && it.count.leads_to(says))
    }

    /// To be called before the anchor says `next`.
    pub(super) fn make_way(&mut self, next: Count) -> Result<()> {
        for name in std::mem::take(&mut self.names) {
            let (path, left) = (self.path(name), Count { end: Position::MAX, ..name.count });
            let kept = if name.count.file != next.file {
                if_present(fs::remove_dir(&path)).map(|_| None).context("remove", &path)?
            } else if name.count.leads_to(next) || name.count == left {
                Some(name)
            } else {
                if_present(self.rename(&path, left, name.birth)).context("rename", &path)?
            };
            self.names.extend(kept);
        }
        Ok(())
    }

    /// To be called after that. The anchor is sound without a tally, so a lack of room for one stops nothing.
    pub(super) fn follow(&mut self, count: Count) {
        let mut names = Vec::from_iter(self.names.extract_if(.., |it| it.count.leads_to(count)));
        let last = names.pop();
        names.append(&mut self.copies);
        names.into_iter().for_each(|old| drop(fs::remove_dir(self.path(old))));
        let moved =
            last.map_or(Ok(None), |last| if_present(self.rename(&self.path(last), count, last.birth)));
        self.names.extend(match moved {
            Ok(Some(next)) => Some(next),
            Ok(None) => self.create(count).ok(),
            Err(_) => last,
        });
    }

    fn create(&self, count: Count) -> io::Result<Name> {
        let draft = self.dir.join(format!("{}draft", self.prefix));
        if_present(fs::remove_dir(&draft))?;
        DirBuilder::new().mode(0o755).create(&draft)?;
        self.rename(&draft, count, birth(&draft)?)
    }

    fn rename(&self, from: &Path, count: Count, birth: u64) -> io::Result<Name> {
        let name = Name { count, key: self.key, birth };
        fs::rename(from, self.path(name)).map(|()| name)
    }

    fn path(&self, Name { count: Count { file, folder, end }, key, birth }: Name) -> PathBuf {
        self.dir.join(format!("{}{file}-{folder}-{end}-{key}-{birth}", self.prefix))
    }
}

/// The inode's number counts only where no time is kept, for an overlay may give a folder another.
fn birth(path: &Path) -> io::Result<u64> {
    let folder = path.symlink_metadata()?;
    let born = folder.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(checksum(0, &encode(&born.map_or(folder.ino().into(), |it| it.as_nanos()))))
}
