//! A validator's key file, which also decides where its anchor is.
//!
//! Every run of a key must have the same anchor, so no config, flag or variable may move it. An operator's key file holds just
//! the seed, and its anchor is in [`ANCHORS`]. Local chains need no root, so their key files name another folder on a second
//! line. The seed is then stored masked with that line, so adding, changing or dropping the line gives another key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewater_chain::Hash;
use tidewater_store::ANCHORS;

use crate::key_file::{read_secret, write_secret};

const FOLDER_LINE: &str = "anchors ";

/// What a validator's key file holds.
pub struct ValidatorKey {
    /// Gives all the validator's keys.
    pub seed: [u8; 32],
    /// The folder of its anchor.
    pub anchors: PathBuf,
}

impl ValidatorKey {
    /// Reads a key file, and refuses one that other users could have read.
    pub fn read(path: &Path) -> Result<Self> {
        read_secret(path, Self::parse)
    }

    /// What the `text` of a key file says, if it is one.
    pub fn parse(text: &str) -> Option<Self> {
        let decode = |digits| const_hex::decode_to_array(digits).ok();
        match Vec::from_iter(text.trim().lines().map(str::trim))[..] {
            [digits] => Some(Self { seed: decode(digits)?, anchors: ANCHORS.into() }),
            [digits, line] => {
                let anchors = line.strip_prefix(FOLDER_LINE).filter(|folder| folder.starts_with('/'))?;
                Some(Self { seed: mask(decode(digits)?, anchors), anchors: anchors.into() })
            }
            _ => None,
        }
    }

    /// Writes the key file of a local chain's validator. It never replaces a file.
    pub fn write(&self, path: &Path) -> Result<()> {
        let anchors = self.anchors.to_str().context("the anchors' folder has a name that is not UTF-8")?;
        let digits = const_hex::encode(mask(self.seed, anchors));
        write_secret(path, &format!("{digits}\n{FOLDER_LINE}{anchors}\n"))
    }

    /// Makes the key at `path` a local chain's, with its anchor in the folder `anchors`. One that is so already stays as it is.
    pub fn make_local(path: &Path, anchors: PathBuf) -> Result<()> {
        let key = Self::read(path)?;
        if key.anchors != Path::new(ANCHORS) {
            return Ok(());
        }
        let draft = path.with_extension(format!("draft-{:016x}", rand::random::<u64>()));
        Self { anchors, ..key }.write(&draft)?;
        std::fs::rename(draft, path)
            .with_context(|| format!("cannot replace the key file {}", path.display()))
    }
}

/// Its own inverse.
fn mask(seed: [u8; 32], anchors: &str) -> [u8; 32] {
    let pad = Hash::of(&[b"tidewater/anchors", anchors.as_bytes()]);
    std::array::from_fn(|at| seed[at] ^ pad.0[at])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_edit_of_a_key_file_gives_its_key_another_anchor() {
        let dir = tempfile::tempdir().unwrap();
        let (path, seed) = (dir.path().join("key"), [7; 32]);
        crate::write_seed(&path, &seed).unwrap();
        let plain = std::fs::read_to_string(&path).unwrap();
        ValidatorKey::make_local(&path, "/dev/shm/first".into()).unwrap();
        ValidatorKey::make_local(&path, "/dev/shm/second".into()).unwrap();
        let local = std::fs::read_to_string(&path).unwrap();
        let parse = |text: &str| ValidatorKey::parse(text).map(|key| (key.seed, key.anchors)).unwrap();
        assert_eq!(parse(&plain), (seed, ANCHORS.into()));
        assert_eq!(parse(&local.replace('\n', "\r\n")), (seed, "/dev/shm/first".into()));
        for edited in [&local[..64], &local.replace("first", "second"), &(plain + "anchors /dev/shm/first")] {
            assert_ne!(parse(edited).0, seed, "{edited}");
        }
    }
}
