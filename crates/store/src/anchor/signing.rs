//! The file beside the anchor that holds the validator's [`SigningState`].
//!
//! A record is never synced, so that no signature waits for a disk. The kernel keeps it across a kill, and its checksum is seeded
//! with the boot, so nothing that a power cut has left in it is believed.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_chain::SigningState;

use super::AnchorLock;
use crate::error::{Context, Result};
use crate::seal::{CHECKSUM_BYTES, encode, seal, unseal};

/// Room for a seal in every slot in play, several times over.
const BYTES: usize = 32 << 10;

/// Only the holder of the anchor's lock opens it.
pub struct SigningFile {
    lock: Arc<AnchorLock>,
    opened: Mutex<Opened>,
}

impl SigningFile {
    pub(super) fn open(lock: &Arc<AnchorLock>) -> Result<Self> {
        Ok(Self { opened: Mutex::new(Opened::new(lock)?), lock: lock.clone() })
    }

    /// There is none if the file is damaged, a copy, or from another boot.
    pub(super) fn read(&self) -> Option<SigningState> {
        self.opened.lock().read()
    }

    /// To be called before any signature that `state` names leaves. After an error the validator must stop.
    /// Each record is whole, so a file that has been removed is simply made again.
    pub fn write(&self, state: &SigningState) -> Result<()> {
        let mut opened = self.opened.lock();
        if opened.file.metadata().context("read", &opened.path)?.nlink() == 0 {
            self.lock.hold()?;
            *opened = Opened::new(&self.lock)?;
        }
        opened.store(Some(state))
    }

    /// For when the key may have signed without this file. It is synced, so that no power cut brings the old record back.
    pub(super) fn clear(&self) -> Result<()> {
        let opened = self.opened.lock();
        opened.store(None)?;
        opened.file.sync_data().context("sync", &opened.path)
    }
}

struct Opened {
    file: File,
    path: PathBuf,
    seed: u64,
}

impl Opened {
    fn new(lock: &AnchorLock) -> Result<Self> {
        let path = lock.place.path.with_extension("signing");
        let file = lock.place.open_beside(&path)?;
        let found = file.metadata().context("read", &path)?;
        if found.len() < BYTES as u64 {
            // So that no later write can fail for want of room.
            file.write_all_at(&[0; BYTES], 0).context("write", &path)?;
        }
        Ok(Self { seed: lock.seed_for_this_boot(&found)?, file, path })
    }

    fn read(&self) -> Option<SigningState> {
        let mut bytes = vec![0; BYTES];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (length, rest) = bytes.split_first_chunk()?;
        unseal(self.seed, rest.get(..u16::from_le_bytes(*length).into())?)?
    }

    fn store(&self, state: Option<&SigningState>) -> Result<()> {
        let length = encode(&state).len() + CHECKSUM_BYTES;
        let bytes = [&(length as u16).to_le_bytes()[..], &seal(self.seed, &state, length)].concat();
        self.file.write_all_at(&bytes, 0).context("write", &self.path)
    }
}
