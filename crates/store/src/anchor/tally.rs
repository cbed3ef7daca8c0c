//! The name of an empty folder beside the anchor, which repeats how far the anchor has come.
//!
//! A backup that is copied over the anchor keeps the file, and so passes its seal. But copying takes no name away.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use super::Mark;
use crate::error::{Context, Result};
use crate::files::{if_present, list};
use crate::segments::Position;

/// What a name says.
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

    fn parse(text: &str) -> Option<Self> {
        let [file, folder, end] = Vec::from_iter(text.split('-'))[..] else { return None };
        Some(Self { file: file.parse().ok()?, folder: folder.parse().ok()?, end: end.parse().ok()? })
    }

    fn leads_to(self, later: Self) -> bool {
        (self.file, self.folder) == (later.file, later.folder) && self.end <= later.end
    }
}

/// It may be behind its anchor, or missing, but is never ahead.
pub(super) struct Tally {
    dir: PathBuf,
    prefix: String,
    counts: Vec<Count>,
}

impl Tally {
    pub(super) fn read(dir: &Path, anchor: &Path) -> Result<Self> {
        let prefix = format!(".{}.reached-", anchor.file_name().unwrap_or_default().display());
        let counts = list(dir, |name| Count::parse(name.strip_prefix(&prefix)?))?;
        Ok(Self { dir: dir.into(), prefix, counts })
    }

    /// Whether the very file has come further in the same log than it `says`. Release 0.2.0 may have moved it on to another.
    pub(super) fn belies(&self, says: Count) -> bool {
        self.counts.iter().any(|it| *it != says && says.leads_to(*it))
    }

    /// To be called before the anchor says `next`.
    pub(super) fn make_way(&mut self, next: Count) -> Result<()> {
        for path in self.counts.iter().filter(|it| !it.leads_to(next)).map(|&it| self.path(it)) {
            if_present(fs::remove_dir(&path)).context("remove", &path)?;
        }
        self.counts.retain(|it| it.leads_to(next));
        Ok(())
    }

    /// To be called after that. The anchor is sound without a tally, so a lack of room for one stops nothing.
    pub(super) fn follow(&mut self, next: Count) {
        let (last, path) = (self.counts.pop(), self.path(next));
        std::mem::take(&mut self.counts).into_iter().for_each(|old| drop(fs::remove_dir(self.path(old))));
        let moved = last.map_or(Ok(None), |last| if_present(fs::rename(self.path(last), &path)));
        self.counts.extend(match moved {
            Ok(Some(())) => Some(next),
            Ok(None) => DirBuilder::new().mode(0o755).create(&path).ok().map(|()| next),
            Err(_) => last,
        });
    }

    fn path(&self, Count { file, folder, end }: Count) -> PathBuf {
        self.dir.join(format!("{}{file}-{folder}-{end}", self.prefix))
    }
}
