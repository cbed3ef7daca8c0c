//! Whether a key has voted on this machine, and which user last ran it.
//!
//! A user can neither read nor withdraw another's anchor, nor tell it from a stranger's file. So the first to sign leaves a link
//! beside the usual anchor, with a name that only the key can give, and one who takes over leaves the next. Whoever finds that
//! the last is not theirs knows that the key has lived without their anchor.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::{Path, PathBuf};

use tidewater_chain::Hash;

use crate::error::{Context, Result};
use crate::files::if_present;

pub(crate) struct Turns<'a> {
    usual: &'a Path,
    /// Only the key gives it, and it is another at each boot and on each chain, so that a name which a stranger has seen is of no use.
    secret: Hash,
    /// Earlier builds named turns by this, and theirs stay until a reboot.
    former_secret: Hash,
}

pub(crate) struct Turn {
    pub(crate) number: u64,
    /// An earlier build's is nobody's, for that did not see ours, and so nothing says which came last.
    pub(crate) user: Option<u32>,
    pub(crate) link: PathBuf,
}

impl<'a> Turns<'a> {
    pub(crate) fn new(usual: &'a Path, secret: Hash, memory_id: u64, memory_seed: u64) -> Self {
        Self {
            usual,
            secret: Hash::of(&[&secret.0, usual.as_os_str().as_bytes(), &memory_id.to_le_bytes()]),
            former_secret: Hash::of(&[&secret.0, &memory_seed.to_le_bytes()]),
        }
    }

    fn link(&self, secret: Hash, number: u64) -> PathBuf {
        let proof = Hash::of(&[&secret.0, &number.to_le_bytes()]);
        self.usual.with_extension(format!("turn-{number}-{proof}"))
    }

    /// Its number, and whether an earlier build has left it. Of two with one number, that one counts.
    fn place(&self, file: &Path) -> Option<(u64, bool)> {
        let number = file.extension()?.to_str()?.split('-').nth(1)?.parse().ok()?;
        let is_former = file == self.link(self.former_secret, number);
        (is_former || file == self.link(self.secret, number)).then_some((number, is_former))
    }

    pub(crate) fn turn(&self, number: u64, user: u32) -> Turn {
        Turn { number, user: Some(user), link: self.link(self.secret, number) }
    }

    /// The last among `files`.
    pub(crate) fn last(&self, files: &[PathBuf]) -> Result<Option<Turn>> {
        let last = files.iter().filter_map(|file| Some((self.place(file)?, file))).max();
        let Some(((number, is_former), link)) = last else { return Ok(None) };
        let file = if_present(link.symlink_metadata()).context("read", link)?;
        Ok(file.map(|file| Turn { number, user: (!is_former).then(|| file.uid()), link: link.clone() }))
    }
}

impl Turn {
    /// Root takes it in the name of the user whose anchor it has.
    pub(crate) fn take(&self) -> io::Result<()> {
        symlink(self.link.with_extension(""), &self.link).map(|()| drop(lchown(&self.link, self.user, None)))
    }
}

/// It says that the key has signed, so a start leaves it until then.
#[derive(Default)]
pub(crate) enum FirstTurn {
    Due(Turn),
    Overdue(Turn),
    /// Or none is needed.
    #[default]
    Taken,
}

impl FirstTurn {
    /// A failure may be a stranger's doing, so it stops nothing, and the next call tries again.
    pub(crate) fn take_if_due(&mut self) {
        *self = match std::mem::take(self) {
            Self::Due(turn) => turn.take().map_or_else(
                |error| {
                    tracing::warn!(
                        %error,
                        "nothing can note which user runs this validator; if another has run it, delete that user's anchor"
                    );
                    Self::Overdue(turn)
                },
                |()| Self::Taken,
            ),
            Self::Overdue(turn) if turn.take().is_err() => Self::Overdue(turn),
            _ => Self::Taken,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_on_one_chain_gives_a_stranger_none_on_another() {
        let [seen, wanted] = ["/dev/shm/tidewater-first-0", "/dev/shm/tidewater-second-0"]
            .map(|usual| Turns::new(Path::new(usual), Hash::ZERO, 1, usual.len() as u64));
        let forged = wanted.usual.with_extension(seen.turn(0, 0).link.extension().unwrap());
        assert_eq!(wanted.place(&forged), None);
    }

    #[test]
    fn a_turn_that_an_earlier_build_has_left_counts_until_the_next() {
        let memory = tempfile::tempdir().unwrap();
        let usual = memory.path().join("anchor");
        let secret = Hash::of(&[&Hash::ZERO.0, &2_u64.to_le_bytes()]);
        let former = usual.with_extension(format!("turn-0-{}", Hash::of(&[&secret.0, &[0; 8]])));
        let turns = Turns::new(&usual, Hash::ZERO, 1, 2);
        let files = [former, turns.turn(0, 0).link, turns.turn(1, 0).link];
        files.iter().for_each(|link| symlink(&usual, link).unwrap());
        let last = |count| turns.last(&files[..count]).unwrap().map(|turn| turn.link);
        assert_eq!([1, 2, 3].map(last), [0, 0, 2].map(|at| Some(files[at].clone())));
        assert_eq!(turns.last(&files[..2]).unwrap().unwrap().user, None);
    }
}
