//! Reading, and what may follow from a read that failed.
//!
//! A disk that is away for a moment fails just as a bad sector does, so a failed read says nothing of the bytes. It may
//! cost their use, as damage does. But to destroy anything takes [`AllRead`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The kernel reads and writes files in pages of at least this size, so a bad sector costs a whole one.
pub(crate) const PAGE_BYTES: u64 = 4096;

const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Whether the drive could not read a sector, or the file system found its checksum wrong.
pub fn is_bad_sector(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG))
}

/// What came of a read.
#[derive(Debug)]
pub(crate) enum Reading {
    /// They are fewer than were asked for if the file ends first. No checksum accepts those.
    Bytes(Vec<u8>),
    /// The page after the bytes `before` cannot be read, for now or for good.
    Failed { before: Vec<u8>, cause: io::Error },
}

impl Reading {
    /// For one who can do without them.
    pub(crate) fn if_read(self) -> Option<Vec<u8>> {
        self.or_fail().ok()
    }

    /// For one who cannot.
    pub(crate) fn or_fail(self) -> io::Result<Vec<u8>> {
        match self {
            Self::Bytes(bytes) => Ok(bytes),
            Self::Failed { cause, .. } => Err(cause),
        }
    }
}

/// Reads the `length` bytes at `offset`.
pub(crate) fn read_once(file: &File, offset: u64, length: usize) -> io::Result<Reading> {
    let (mut bytes, mut done, mut by_page) = (vec![0; length], 0, false);
    while done < length {
        let at = offset + done as u64;
        let page_end = length.min(done + (PAGE_BYTES - at % PAGE_BYTES) as usize);
        match file.read_at(&mut bytes[done..if by_page { page_end } else { length }], at) {
            Ok(0) => break,
            Ok(count) => done += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if !is_bad_sector(&error) => return Err(error),
            Err(_) if !by_page && page_end < length => by_page = true,
            Err(cause) => {
                bytes.truncate(done);
                return Ok(Reading::Failed { before: bytes, cause });
            }
        }
    }
    bytes.truncate(done);
    Ok(Reading::Bytes(bytes))
}

/// The offsets of the pages that a start has done without, by inode.
#[derive(Debug, Default)]
pub struct Unread(BTreeMap<u64, (File, BTreeSet<u64>)>);

impl Unread {
    /// Each is held open.
    const MAX_FILES: usize = 32;

    fn note(&mut self, file: &File, at: u64) {
        let inode = file.metadata().map_or(0, |it| it.ino());
        if self.0.len() < Self::MAX_FILES && !self.0.contains_key(&inode) {
            self.0.extend(file.try_clone().ok().map(|file| (inode, (file, BTreeSet::new()))));
        }
        self.0.entry(inode).and_modify(|(_, pages)| _ = pages.insert(at - at % PAGE_BYTES));
    }

    /// Whether one of them can be read now, so that another start would find more.
    pub fn is_any_back(&self) -> bool {
        let mut pages = self.0.values().flat_map(|(file, pages)| pages.iter().map(move |&at| (file, at)));
        pages.any(|(file, at)| matches!(read_once(file, at, PAGE_BYTES as usize), Ok(Reading::Bytes(_))))
    }
}

/// The reads of one store, from its start on.
#[derive(Debug, Clone, Default)]
pub(crate) struct Reads {
    /// For how much longer, in all, one that fails is tried again.
    patience: Arc<Mutex<Duration>>,
    failures: Arc<AtomicU64>,
    /// Kept only during the start.
    unread: Arc<Mutex<Option<Unread>>>,
}

/// Shows that no read has failed, so that whatever seems to be missing or damaged really is.
pub(crate) struct AllRead(());

impl AllRead {
    /// For cutting off a tail that the anchor shows no sync to have covered. A power cut could have taken that as well.
    pub(crate) fn but_for_what_was_never_synced() -> Self {
        Self(())
    }
}

impl Reads {
    pub(crate) fn new(patience: Duration) -> Self {
        let unread = Arc::new(Some(Unread::default()).into());
        Self { patience: Arc::new(patience.into()), unread, ..Self::default() }
    }

    /// Only a start waits for the disk. Later, whoever wanted the bytes asks again.
    pub(crate) fn end_patience(&self) -> Option<Unread> {
        *self.patience.lock() = Duration::ZERO;
        self.unread.lock().take().filter(|unread| !unread.0.is_empty())
    }

    pub(crate) fn read(&self, file: &File, offset: u64, length: usize) -> io::Result<Reading> {
        loop {
            let began = Instant::now();
            let reading = read_once(file, offset, length)?;
            let Reading::Failed { before, cause } = &reading else { return Ok(reading) };
            let mut patience = self.patience.lock();
            if patience.is_zero() {
                let at = offset + before.len() as u64;
                tracing::warn!(?file, at, %cause, "a page cannot be read, and is done without; check the disk");
                self.failures.fetch_add(1, Relaxed);
                self.unread.lock().iter_mut().for_each(|unread| unread.note(file, at));
                return Ok(reading);
            }
            *patience = patience.saturating_sub(began.elapsed().max(RETRY_PAUSE));
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    /// How many have failed.
    pub(crate) fn failures(&self) -> u64 {
        self.failures.load(Relaxed)
    }

    pub(crate) fn all_read(&self) -> Option<AllRead> {
        (self.failures() == 0).then_some(AllRead(()))
    }
}
