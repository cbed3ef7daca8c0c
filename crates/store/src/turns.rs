//! Which user of this machine last ran a validator.
//!
//! A user can neither withdraw another's anchor nor tell it from a stranger's file. So one who takes over leaves a link beside
//! the usual anchor, with the next number and a name that only the key can give. Whoever finds that the last is not theirs
//! knows that the key has lived without their anchor.

use std::fs::Metadata;
use std::os::unix::fs::{lchown, symlink};
use std::path::{Path, PathBuf};

use tidewater_chain::Hash;

use crate::error::{Context, Result};
use crate::files::if_present;

pub(crate) struct Turns<'a> {
    pub(crate) usual: &'a Path,
    /// Only the key gives it, and it is another at each boot, so that a name which a stranger has seen is of no use.
    pub(crate) secret: Hash,
}

impl Turns<'_> {
    fn link(&self, number: u64) -> PathBuf {
        let proof = Hash::of(&[&self.secret.0, &number.to_le_bytes()]);
        self.usual.with_extension(format!("turn-{number}-{proof}"))
    }

    fn number(&self, file: &Path) -> Option<u64> {
        let number = file.extension()?.to_str()?.split('-').nth(1)?.parse().ok()?;
        (file == self.link(number)).then_some(number)
    }

    /// The number of the last among `files`, and its link.
    pub(crate) fn last(&self, files: &[PathBuf]) -> Result<Option<(u64, Metadata)>> {
        let Some(number) = files.iter().filter_map(|file| self.number(file)).max() else { return Ok(None) };
        let link = self.link(number);
        Ok(if_present(link.symlink_metadata()).context("read", &link)?.map(|file| (number, file)))
    }

    /// Root takes it in the name of the `user` whose anchor it has. A failure may be a stranger's doing, so it stops nothing.
    pub(crate) fn take(&self, number: u64, user: u32) {
        let link = self.link(number);
        match symlink(self.usual, &link) {
            Ok(()) => drop(lchown(&link, Some(user), None)),
            Err(error) => tracing::warn!(
                %error,
                "nothing can note which user runs this validator; if another has run it, delete that user's anchor"
            ),
        }
    }
}
