//! The empty folders that bear a tally's names.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::{Log, Name, Names, Tally};
use crate::anchor::place::Place;
use crate::error::{Context, Result};
use crate::files::{if_present, list};
use crate::seal::{checksum, encode};

pub(in crate::anchor) struct Folders {
    dir: PathBuf,
    prefix: String,
    is_on_device: bool,
}

impl Tally {
    /// That of the anchor in this `place`, for the `key` that is taking it.
    pub(in crate::anchor) fn read(place: &Place, key: u64) -> Result<Self> {
        let prefix = format!(".{}.reached-", place.path.file_name().unwrap_or_default().display());
        let found = list(&place.dir, |name| parse(name.strip_prefix(&prefix)?))?;
        let kept = Folders { dir: place.dir.clone(), prefix, is_on_device: place.is_on_device };
        let (mut names, mut copies) = (Vec::new(), Vec::new());
        for name in found {
            let path = kept.path(name);
            let is_copy = birth(&path).context("read", &path)? != name.birth;
            if is_copy { copies.push(name) } else { names.push(name) }
        }
        Ok(Self { kept, key, names, copies, has_moved: false })
    }
}

impl Folders {
    fn path(&self, name: Name) -> PathBuf {
        let Name { log: Log { file, folder }, reached, admitted: [first, second], key, birth } = name;
        self.dir.join(format!("{}{file}-{folder}-{reached}-{first}-{second}-{key}-{birth}", self.prefix))
    }

    fn rename_or_make(&self, old: Option<Name>, name: Name) -> io::Result<Name> {
        if let Some(old) = old
            && if_present(fs::rename(self.path(old), self.path(name)))?.is_some()
        {
            return Ok(name);
        }
        let draft = self.dir.join(format!("{}draft", self.prefix));
        if_present(fs::remove_dir(&draft))?;
        DirBuilder::new().mode(0o755).create(&draft)?;
        let name = Name { birth: birth(&draft)?, ..name };
        fs::rename(draft, self.path(name)).map(|()| name)
    }
}

impl Names for Folders {
    fn put(&mut self, old: Option<Name>, name: Name) -> Result<Option<Name>> {
        if_present(self.rename_or_make(old, name)).context("make the anchor's tally in", &self.dir)
    }

    fn remove(&mut self, name: Name) {
        // One that stays can only belie.
        drop(fs::remove_dir(self.path(name)));
    }

    fn sync(&mut self) -> Result<()> {
        if !self.is_on_device {
            return Ok(());
        }
        if_present(File::open(&self.dir).and_then(|dir| dir.sync_all())).map(drop).context("sync", &self.dir)
    }
}

fn parse(text: &str) -> Option<Name> {
    let numbers = Option::<Vec<u64>>::from_iter(text.split('-').map(|it| it.parse().ok()))?;
    let [file, folder, reached, first, second, key, birth] = numbers[..] else { return None };
    let log = Log { file: file.try_into().ok()?, folder: folder.try_into().ok()? };
    Some(Name { log, reached, admitted: [first, second], key, birth })
}

/// The inode's number counts only where no time is kept, for an overlay may give a folder another.
fn birth(path: &Path) -> io::Result<u64> {
    let folder = path.symlink_metadata()?;
    let born = folder.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(checksum(0, &encode(&born.map_or(folder.ino().into(), |it| it.as_nanos()))))
}
