//! Making the store of a validator that has never signed.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidewater_chain::{Chain, EpochRecord};

use crate::Limits;
use crate::anchor::{Anchor, Owner, Purpose};
use crate::entry::Entry;
use crate::error::{Error, Result};
use crate::folder::LOG;
use crate::frame::{FrameWriter, Watermark};
use crate::reader::Reader;
use crate::recovery::claim;
use crate::seal::encode;

/// Makes a log that vouches that this validator has never signed anything on `chain`.
pub fn init(dir: impl AsRef<Path>, chain: &Chain) -> Result<()> {
    init_as(None, dir, chain)
}

/// Like [`init`], and sets the anchor of the `owner`. Refuses if that shows a vote.
pub fn init_as(owner: Option<&Owner>, dir: impl AsRef<Path>, chain: &Chain) -> Result<()> {
    let remains = Remains::of(dir.as_ref());
    let mut folder = claim(owner, dir.as_ref(), chain, Limits::default())?;
    let watermark = Watermark::open(&folder)?;
    let segments = Reader::open(&folder, Limits::default().segment_bytes)?.frames.segments;
    // One that was cut short may have left an empty file.
    let has_log = segments.extents()?.iter().any(|extent| extent.end > 0) || watermark.read()? > 0;
    if has_log {
        return Err(Error::Exists(folder.dir.clone()));
    }
    let anchor = owner.map(|owner| Anchor::claim(owner, &folder, Purpose::Init)).transpose();
    let anchor = anchor.inspect_err(|_| remains.remove(&folder.dir))?;
    // A key that is not in the genesis finds its index by these.
    let proofs = Vec::from_iter(chain.epochs().filter_map(|it| it.proof.clone()).map(EpochRecord::Proof));
    if !proofs.is_empty() {
        crate::epochs::write(&folder.dir, chain, &proofs).and_then(|()| folder.note_epochs())?;
    }
    folder.adopt()?;
    let mut writer = FrameWriter::new(segments, watermark, anchor, 0)?;
    let fence = Entry::Fence(0);
    writer.append(fence.kind(), &encode(&fence))?;
    writer.sync()
}

/// What an `init` that is refused would leave in its folder. That would keep the usual user out, if that is another.
struct Remains {
    /// What was there before. Unknown if the folder has a log, for what is new in it may be that log, set aside.
    found: Option<Vec<PathBuf>>,
    /// The folder itself if it is new, and those above it that are too, from below.
    folders: Vec<PathBuf>,
}

impl Remains {
    /// To be asked before the folder is claimed.
    fn of(dir: &Path) -> Self {
        let is_missing =
            |path: &&Path| matches!(path.symlink_metadata(), Err(it) if it.kind() == ErrorKind::NotFound);
        let folders: Vec<PathBuf> = dir.ancestors().take_while(is_missing).map(Into::into).collect();
        let log = dir.join(LOG);
        let found = match Self::list(dir) {
            Ok(found) if !found.contains(&log) || Self::list(&log).is_ok_and(|it| it.is_empty()) => {
                Some(found)
            }
            // A way that leaves a new folder again may end in an old one.
            Err(error)
                if error.kind() == ErrorKind::NotFound && !folders.iter().any(|it| it.ends_with("..")) =>
            {
                Some(Vec::new())
            }
            _ => None,
        };
        Self { found, folders }
    }

    fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
    }

    /// No folder is removed that has anything in it.
    fn remove(self, dir: &Path) {
        let Some(found) = self.found else { return };
        let made = Self::list(dir).into_iter().flatten().filter(|path| !found.contains(path));
        made.for_each(|path| drop(fs::remove_dir(&path).or_else(|_| fs::remove_file(&path))));
        self.folders.iter().for_each(|folder| drop(fs::remove_dir(folder)));
    }
}
