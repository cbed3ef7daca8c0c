//! Where statements begin. Damage can take the log on to a later snapshot, and the index can be removed, so neither knows.
//!
//! The height is the name of an empty file, which has no bytes to lose.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use tidewater_chain::Height;

const PREFIX: &str = "began-at-";

/// The lowest base that has been noted in `dir`, or `base` if that is lower.
pub(crate) fn earliest(dir: &Path, base: Height) -> io::Result<Height> {
    fs::read_dir(dir)?.try_fold(base, |lowest, entry| {
        let noted = entry?.file_name().to_str().and_then(|name| name.strip_prefix(PREFIX)?.parse().ok());
        Ok(lowest.min(noted.unwrap_or(lowest)))
    })
}

/// Notes for good that statements list all after `base`.
pub(crate) fn note(dir: &Path, base: Height) -> io::Result<()> {
    File::create(dir.join(format!("{PREFIX}{base}")))?.sync_all()?;
    File::open(dir)?.sync_all()
}
