//! What may happen to a validator's disk while it is down.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::Rng;
use tidewater_scenario::fault::Disk;
use tidewater_scenario::files;

/// How many bytes are changed in each file of a damaged disk.
const FLIPS_PER_FILE: usize = 2;

/// Keeps a copy of `data` for a later restart on an old disk.
pub(super) fn back_up(data: &Path) -> Result<()> {
    copy(data, &backup_of(data))
}

/// Turns `data` into that kind of disk.
pub(super) fn prepare(data: &Path, disk: Disk, rng: &mut impl Rng) -> Result<()> {
    match disk {
        Disk::Intact => Ok(()),
        Disk::Old => copy(&backup_of(data), data).and_then(|()| files::create_dir(&mark_of(data))),
        Disk::Empty => files::remove(data),
        Disk::Damaged => damage(data, rng),
    }
}

/// Whether `data` has ever been restored from its backup.
pub(super) fn is_restored(data: &Path) -> bool {
    mark_of(data).exists()
}

/// On the disk, so that a lab that starts again after a power cut knows it too.
fn mark_of(data: &Path) -> PathBuf {
    data.with_extension("restored")
}

fn backup_of(data: &Path) -> PathBuf {
    data.with_extension("backup")
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    if !from.is_dir() {
        return fs::copy(from, to).map(drop).with_context(|| format!("cannot copy {}", from.display()));
    }
    files::remove(to)?;
    files::create_dir(to)?;
    files::list(from, "")?.iter().try_for_each(|path| copy(path, &to.join(path.strip_prefix(from)?)))
}

fn damage(path: &Path, rng: &mut impl Rng) -> Result<()> {
    if path.is_dir() {
        return files::list(path, "")?.iter().try_for_each(|path| damage(path, rng));
    }
    let file = OpenOptions::new().read(true).write(true).open(path)?;
    let length = file.metadata()?.len();
    for _ in 0..FLIPS_PER_FILE.min(length as usize) {
        let (offset, mut byte) = (rng.random_range(0..length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
    }
    Ok(())
}
