//! Retires the anchor that the data folder last had, which would otherwise vouch for a copy of the log as it is now.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use tidewater_lock::Locked;

use super::lock::{inode, locked};
use super::place::{has_form_of_anchor, options};
use super::{ANCHORS, AnchorLock, BYTES, Digest, Mark, folder_id, note};
use crate::error::{Context, Error, Result};
use crate::folder::Folder;
use crate::seal::{checksum, seal, unseal};

struct Former {
    path: PathBuf,
    file: Locked,
    seed: u64,
    has_voted: bool,
}

pub(super) struct FormerAnchors(Vec<Former>);

impl FormerAnchors {
    /// Locks them, and changes nothing.
    pub(super) fn find(folder: &Folder, lock: &AnchorLock) -> Result<Self> {
        let own = lock.place.path.symlink_metadata().context("read", &lock.place.path)?;
        let (mut found, mut seen) = (Vec::new(), BTreeSet::from([inode(&own)]));
        for name in [note::ON_DEVICE, note::IN_MEMORY] {
            // One on a device must be found. But if the key has already run with our anchor, the note may be damaged or restored.
            let (note, is_binding) =
                (folder.dir.join(name), name == note::ON_DEVICE && lock.mark().is_none());
            let path = match note::read(&note) {
                Ok(Some(path)) => path,
                Err(error) if is_binding => return Err(error).context("read", &note),
                _ => continue,
            };
            let is_private = is_binding || path.starts_with(ANCHORS);
            let is_ours = |file: &Metadata| {
                has_form_of_anchor(file) && (is_private || lock.place.trusts(file) || file.uid() == own.uid())
            };
            if !is_binding && !path.symlink_metadata().is_ok_and(|file| is_ours(&file)) {
                continue;
            }
            let out_of_reach = |cause: std::io::Error| Error::FormerAnchor {
                anchor: path.clone(),
                cause: cause.into(),
                remedy: if is_binding { format!("delete {}", note.display()) } else { "delete it".into() },
            };
            let file = options().open(&path).map_err(out_of_reach)?;
            let about = file.metadata().context("read", &path)?;
            // A device was mounted at our own anchor's path, and this file has been made in its absence.
            if is_binding && inode(&about) == inode(&own) && !lock.place.is_on_device && !lock.shows_vote() {
                return Err(out_of_reach(ErrorKind::NotFound.into()));
            }
            if !is_ours(&about) || !seen.insert(inode(&about)) {
                continue;
            }
            let file = locked(file, &path)?;
            let bytes =
                folder.reads.read(&file, 0, BYTES).and_then(|it| it.or_fail()).context("read", &path)?;
            // A file that has no mark of ours may be another validator's by now.
            let is_sealed = |&seed: &u64| unseal::<(Mark, u16)>(seed, &bytes).is_some();
            if let Some(seed) = [lock.seeds.boot, lock.seeds.device].into_iter().find(is_sealed) {
                found.push(Former { path, file, seed, has_voted: Mark::shows_vote(&bytes) });
            }
        }
        Ok(Self(found))
    }

    /// One that shows a vote.
    pub(super) fn with_vote(&self) -> Option<&PathBuf> {
        self.0.iter().find(|former| former.has_voted).map(|former| &former.path)
    }

    /// Leaves in each a mark that neither vouches for the `folder`'s log nor belies it. It may be cut off anywhere, and repeated.
    pub(super) fn retire(self, folder: &Folder, has_voted: bool) -> Result<()> {
        let salt = folder.label.salt;
        let sum = checksum(salt, &[]);
        let tail = Digest { bytes: sum as u32, heads: (sum >> 32) as u32 };
        let mark = Mark { end: 0, tail, is_left_behind: true, has_voted, folder: folder_id(salt) };
        self.0.iter().try_for_each(|Former { path, file, seed, .. }| {
            let written = file.write_all_at(&seal(*seed, &mark, BYTES), 0);
            written.and_then(|()| file.sync_data()).context("retire", path)
        })
    }
}
