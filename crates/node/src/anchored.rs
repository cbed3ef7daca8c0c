//! A validator signs only while it holds the lock on its anchor.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tidewater_chain::{
    BlockId, Hash, KeySigner, Seal, SignedSlice, SignedVote, Signer, SliceHeader, Vote, VoteSignature,
};
use tidewater_store::AnchorLock;

use crate::halt::Halt;

/// How soon a validator that signs nothing, as in a stall, notices that its anchor has been removed.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct AnchoredSigner {
    pub(crate) keys: KeySigner,
    pub(crate) lock: Arc<AnchorLock>,
}

impl AnchoredSigner {
    /// Signing cannot fail, so without the lock the process ends here. That is as safe as a kill.
    fn keys(&self) -> &KeySigner {
        if let Err(error) = self.lock.hold() {
            eprintln!("error: {error}");
            std::process::exit(1);
        }
        &self.keys
    }
}

impl Signer for AnchoredSigner {
    fn sign_vote(&self, vote: Vote) -> SignedVote {
        self.keys().sign_vote(vote)
    }

    fn attest(&self, digest: &Hash) -> VoteSignature {
        self.keys().attest(digest)
    }

    fn sign_slice(&self, header: SliceHeader) -> SignedSlice {
        self.keys().sign_slice(header)
    }

    fn seal(&self, block: BlockId) -> Seal {
        self.keys().seal(block)
    }
}

/// Keeps the anchor in its place until this is dropped.
pub(crate) struct AnchorWatch(Option<(Sender<()>, JoinHandle<()>)>);

impl AnchorWatch {
    pub(crate) fn start(lock: Arc<AnchorLock>, halt: &Arc<Halt>) -> Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let thread = halt.spawn("anchor", move || {
            while stopped.recv_timeout(WATCH_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                lock.hold()?;
            }
            Ok(())
        })?;
        Ok(Self(Some((stop, thread))))
    }
}

impl Drop for AnchorWatch {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
