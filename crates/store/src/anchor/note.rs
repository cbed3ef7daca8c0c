//! The data folder's note of where its anchor is.
//!
//! A log must not go on without that anchor, which would then vouch for a copy of the log as it is now. So a start with another
//! anchor retires the noted one first.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::place::Place;
use crate::error::{Context, Result};
use crate::files::{PacedFile, if_present, remove};
use crate::task::Closing;

/// The note of an anchor that outlasts a reboot.
pub(super) const ON_DEVICE: &str = "anchored-at";
/// The note of any other.
pub(super) const IN_MEMORY: &str = "anchored-in-memory-at";

pub(super) fn read(note: &Path) -> io::Result<Option<PathBuf>> {
    Ok(if_present(fs::read(note))?.map(|bytes| OsString::from_vec(bytes).into()))
}

/// Notes the `place` in the data folder `dir`.
fn write(dir: &Path, place: &Place) -> Result<()> {
    let name = if place.is_on_device { ON_DEVICE } else { IN_MEMORY };
    let (note, anchor) = (dir.join(name), fs::canonicalize(&place.path).context("read", &place.path)?);
    if read(&note).ok().flatten().as_ref() != Some(&anchor) {
        let mut file = PacedFile::create(dir, name, Closing::default())?;
        file.append(anchor.as_os_str().as_bytes())?;
        file.finish(&note)?;
    }
    Ok(())
}

/// Leaves no note but that of the `place`. The anchors that were noted before must have been retired.
pub(super) fn replace(dir: &Path, place: &Place) -> Result<()> {
    write(dir, place)?;
    remove(&dir.join(if place.is_on_device { IN_MEMORY } else { ON_DEVICE }))
}
