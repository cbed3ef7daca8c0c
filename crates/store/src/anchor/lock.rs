//! The anchor's file: its lock, and the seal on what it says.

use std::fs::{self, File, Metadata, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use parking_lot::{Mutex, MutexGuard};
use tidewater_lock::Locked;

use super::place::Place;
use super::tally::{Count, Tally};
use super::{BYTES, Mark, Owner, Purpose, SHARED_MEMORY};
use crate::error::{Context, Error, Result};
use crate::files::{if_present, write_over};
use crate::folder::Folder;
use crate::reads::Reads;
use crate::seal::{checksum, encode, seal, unseal};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// What a retired mark has in the place of a [`Seal`]'s tag.
const UNTAGGED: u16 = 0;

/// These seal a validator's marks. They are the same for every data folder, so that its anchor also belies those that it has
/// used before.
#[derive(Clone, Copy)]
pub(super) struct Seeds {
    pub(super) device: u64,
    pub(super) boot: u64,
}

impl Seeds {
    fn new(owner: &Owner, folder: &Folder) -> Result<Self> {
        let seed =
            |boot: Option<Vec<u8>>| checksum(0, &encode(&(folder.label.chain_id, owner.validator, boot)));
        let boot = if_present(fs::read(BOOT_ID)).context("read", Path::new(BOOT_ID))?;
        Ok(Self { device: seed(None), boot: seed(boot) })
    }

    /// That takes `/proc`.
    pub(super) fn can_tell_boots_apart(self) -> bool {
        self.boot != self.device
    }
}

/// Ties a mark to one file, so that a copy which was saved somewhere and put back vouches for nothing.
///
/// The checksum does not depend on the file, so that a start with another anchor can withdraw the mark. The file's id goes in the
/// tag, and is mixed into the folder's.
#[derive(Clone, Copy)]
struct Seal {
    seed: u64,
    tag: u16,
    mask: u32,
}

impl Seal {
    fn new(seed: u64, medium: Option<u64>, file: &Metadata) -> Self {
        let id = file_id(seed, medium, file);
        Self { seed, tag: ((id >> u32::BITS) as u16).max(UNTAGGED + 1), mask: id as u32 }
    }

    fn close(self, mark: Mark) -> Vec<u8> {
        seal(self.seed, &(Mark { folder: mark.folder ^ self.mask, ..mark }, self.tag), BYTES)
    }

    fn open(self, bytes: &[u8]) -> Option<Mark> {
        let (mark, tag): (Mark, u16) = unseal(self.seed, bytes)?;
        (tag == self.tag).then_some(Mark { folder: mark.folder ^ self.mask, ..mark })
    }
}

fn file_id(seed: u64, medium: Option<u64>, file: &Metadata) -> u64 {
    let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    checksum(seed, &encode(&(medium, file.ino(), born.map(|it| it.as_nanos()))))
}

/// A container's `/run` may be on its disk, and outlast it. Its shared memory does not.
fn memory_id(place: &Place) -> Result<Option<u64>> {
    let memory = if place.is_in_memory()? { &place.dir } else { Path::new(SHARED_MEMORY) };
    Ok(rustix::fs::statvfs(memory).ok().map(|it| it.f_fsid))
}

pub(super) fn locked(file: File, path: &Path) -> Result<Locked> {
    match Locked::try_new(file) {
        Err(TryLockError::WouldBlock) => Err(Error::AnchorInUse(path.into())),
        other => other.map_err(Into::into).context("lock", path),
    }
}

pub(super) fn inode(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// The file that had the anchor's name when we last looked.
struct Held {
    file: Arc<Locked>,
    inode: (u64, u64),
    seal: Seal,
    /// Tells the file from others, under either seal.
    id: u32,
    mark: Option<Mark>,
    /// Whether it showed a vote when we took it, be it under another file's seal or another boot's.
    had_vote: bool,
    is_unreadable: bool,
    has_synced: bool,
}

impl Held {
    fn take(place: &Place, seeds: Seeds, reads: &Reads, purpose: Purpose) -> Result<Self> {
        let path = &place.path;
        let file = locked(place.open(purpose == Purpose::Init)?, path)?;
        let found = file.metadata().context("read", path)?;
        if found.len() == 0 {
            // So that no later write can fail for want of room.
            file.write_all_at(&[0; BYTES], 0).context("write", path)?;
        }
        let for_boot = Seal::new(seeds.boot, memory_id(place)?, &found);
        let for_device = Seal::new(seeds.device, place.disk_id()?, &found);
        let bytes = reads.read(&file, 0, BYTES).context("read", path)?.if_read();
        Ok(Self {
            file: Arc::new(file),
            inode: inode(&found),
            seal: if place.is_on_device { for_device } else { for_boot },
            id: for_device.mask,
            mark: bytes.as_ref().and_then(|it| for_boot.open(it).or_else(|| for_device.open(it))),
            had_vote: bytes.as_ref().is_some_and(|it| Mark::shows_vote(it)),
            is_unreadable: bytes.is_none(),
            has_synced: false,
        })
    }

    fn says(&self) -> Option<Count> {
        self.mark.map(|mark| Count::of(self.id, mark))
    }

    fn shows_vote(&self) -> bool {
        self.is_unreadable || self.mark.is_some_and(|mark| mark.has_voted)
    }
}

/// The lock on a validator's anchor. No other process of its key can have it at the same time.
pub struct AnchorLock {
    pub(super) place: Place,
    pub(super) seeds: Seeds,
    reads: Reads,
    /// Once it is lost, it stays so.
    held: Mutex<Result<Held>>,
    tally: Mutex<Tally>,
    /// That of the data folder which it was taken for.
    folder: u32,
}

impl AnchorLock {
    pub(super) fn take(owner: &Owner, folder: &Folder, purpose: Purpose) -> Result<Self> {
        let (place, seeds, reads) =
            (Place::new(owner, folder)?, Seeds::new(owner, folder)?, folder.reads.clone());
        let mut held = Held::take(&place, seeds, &reads, purpose)?;
        let mut tally = Tally::read(&place, owner.key_id())?;
        let (file, folder) =
            (held.file.metadata().context("read", &place.path)?, super::folder_id(folder.label.salt));
        // Release 0.2.0 keeps no tally. But each write gives the file the same two times, and a restore can set only one.
        let is_touched = (file.mtime(), file.mtime_nsec()) != (file.ctime(), file.ctime_nsec());
        let says = held.says();
        let is_belied = says.is_some_and(|it| tally.belies(it, is_touched));
        if let (Purpose::Run, Some(says)) = (purpose, says) {
            if place.is_on_device {
                held.file.sync_data().context("sync", &place.path)?;
            }
            tally.settle(says, is_belied)?;
        }
        if purpose == Purpose::Init && says.is_some_and(|it| tally.is_of_another_key(it)) {
            (held.mark, held.had_vote) = (None, false);
        }
        if let Some(mark) = held.mark.as_mut().filter(|_| is_belied) {
            tracing::warn!(path = %place.path.display(), "an old copy was written over the anchor, or its owner or mode was set since release 0.2.0 wrote it, so it vouches for nothing");
            (mark.is_left_behind, mark.has_voted) = (true, true);
        }
        Ok(Self { place, seeds, reads, held: Mutex::new(Ok(held)), tally: Mutex::new(tally), folder })
    }

    /// Makes sure that the locked file is still the one that another start would find. If it has been removed or replaced,
    /// this takes the anchor anew. After an error the validator must sign nothing more.
    pub fn hold(&self) -> Result<()> {
        self.renewed().as_ref().map(drop).map_err(Error::clone)
    }

    fn renewed(&self) -> MutexGuard<'_, Result<Held>> {
        let mut guard = self.held.lock();
        if let Ok(held) = &mut *guard {
            match if_present(self.place.path.symlink_metadata()).context("read", &self.place.path) {
                Ok(Some(found)) if inode(&found) == held.inode => {}
                Ok(_) => *guard = self.take_again(held),
                Err(error) => *guard = Err(error),
            }
        }
        guard
    }

    fn take_again(&self, lost: &mut Held) -> Result<Held> {
        let mark = lost.mark;
        // It may only have been moved aside. If it cannot be told, the validator must not go on without it.
        self.store_and_sync(lost, mark.map(|mark| Mark { is_left_behind: true, ..mark }))?;
        let mut held = Held::take(&self.place, self.seeds, &self.reads, Purpose::Run)?;
        if held.shows_vote() {
            return Err(Error::AnchorReplaced(self.place.path.clone()));
        }
        self.store_and_sync(&mut held, mark)?;
        tracing::warn!(path = %self.place.path.display(), "the anchor was removed or replaced, and has been made again");
        Ok(held)
    }

    /// Seeds a checksum that holds only in that very `file`, and only until the next boot.
    pub(super) fn seed_for_this_boot(&self, file: &Metadata) -> Result<u64> {
        Ok(file_id(self.seeds.boot, memory_id(&self.place)?, file))
    }

    pub(super) fn mark(&self) -> Option<Mark> {
        self.held.lock().as_ref().ok()?.mark
    }

    /// Whether the key has begun to vote with this data folder's log.
    pub fn has_voted(&self) -> bool {
        self.mark().is_some_and(|mark| mark.has_voted && mark.folder == self.folder)
    }

    pub(super) fn shows_vote(&self) -> bool {
        self.held.lock().as_ref().map_or(true, |held| held.had_vote || held.shows_vote())
    }

    pub(super) fn write(&self, mark: Mark) -> Result<()> {
        let mut tally = self.tally.lock();
        let counts = |held: &Held| (held.says(), Count::of(held.id, mark));
        let (says, next) = self.renewed().as_ref().map(counts).map_err(Error::clone)?;
        tally.write(says, next, || {
            let unsynced = {
                let mut guard = self.renewed();
                let held = guard.as_mut().map_err(|error| error.clone())?;
                self.store(held, mark)?;
                // The mark before our first may be one that outlasts a reboot, and no power cut may bring that back.
                let is_first = !std::mem::replace(&mut held.has_synced, true);
                (self.place.is_on_device || is_first).then(|| held.file.clone())
            };
            // Without the mutex, for which every signature waits.
            unsynced.map_or(Ok(()), |file| self.sync(&file))
        })
    }

    fn store_and_sync(&self, held: &mut Held, mark: Option<Mark>) -> Result<()> {
        mark.map_or(Ok(()), |mark| self.store(held, mark).and_then(|()| self.sync(&held.file)))
    }

    fn store(&self, held: &mut Held, mark: Mark) -> Result<()> {
        held.mark = Some(mark);
        write_over(&held.file, 0, &held.seal.close(mark), &self.reads).context("write", &self.place.path)
    }

    fn sync(&self, file: &Locked) -> Result<()> {
        file.sync_data().context("sync", &self.place.path)
    }
}
