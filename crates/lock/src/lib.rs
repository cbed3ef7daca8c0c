//! A lock on a file, which ends when it is dropped.
//!
//! To close a locked [`File`] is not enough. A child process that another thread has forked shares the descriptor, and the
//! lock with it, until it runs a program or ends.

#![expect(clippy::disallowed_methods, reason = "this is what the rest use in their place")]

use std::fs::{File, TryLockError};
use std::io;
use std::ops::Deref;

/// A file that is locked until this is dropped.
#[derive(Debug)]
#[must_use]
pub struct Locked(File);

impl Locked {
    /// Fails if another has the lock.
    pub fn try_new(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }

    /// Waits while another has the lock.
    pub fn wait(file: File) -> io::Result<Self> {
        file.lock().map(|()| Self(file))
    }
}

impl Deref for Locked {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_though_a_child_process_still_shares_its_descriptor() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let take = || Locked::try_new(File::open(file.path()).unwrap());
        let first = take().unwrap();
        let _as_a_fork_leaves_it = first.try_clone().unwrap();
        assert!(matches!(take(), Err(TryLockError::WouldBlock)));
        drop(first);
        assert!(take().is_ok());
    }
}
