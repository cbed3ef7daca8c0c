//! A validator signs only while it holds the lock on its anchor.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tidewater_chain::{
    Approval, BlockId, Hash, KeySigner, Proposal, Seal, SignedSlice, SignedVote, Signer, SliceHeader, Slot,
    Vote, VoteSignature,
};
use tidewater_server::Halt;
use tidewater_store::AnchorLock;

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

    fn attest(&self, slot: Slot, digest: &Hash) -> VoteSignature {
        self.keys().attest(slot, digest)
    }

    fn approve(&self, chain_id: &Hash, proposal: &Proposal) -> Approval {
        self.keys().approve(chain_id, proposal)
    }

    fn sign_slice(&self, header: SliceHeader) -> SignedSlice {
        self.keys().sign_slice(header)
    }

    fn seal(&self, block: BlockId) -> Seal {
        self.keys().seal(block)
    }
}

/// Keeps the anchor in its place until this is dropped, and does what else is `due` after each look and at the end.
pub(crate) struct AnchorWatch(Option<(Sender<()>, JoinHandle<()>)>);

impl AnchorWatch {
    pub(crate) fn start(
        lock: Arc<AnchorLock>,
        halt: &Arc<Halt>,
        mut due: impl FnMut(&AnchorLock) + Send + 'static,
    ) -> Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let thread = halt.spawn("anchor", move || {
            while stopped.recv_timeout(WATCH_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                lock.hold()?;
                due(&lock);
            }
            due(&lock);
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

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::{env, fs};

    use tidewater_chain::ValidatorKeys;
    use tidewater_chain::testing::TestChain;
    use tidewater_store::{Limits, Owner};

    use super::*;

    const KIND: &str = "TIDEWATER_TEST_SIGNATURE";
    const FOLDER: &str = "TIDEWATER_TEST_FOLDER";

    fn zeroed<T: borsh::BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    /// No thread watches the anchor here, and nothing is synced.
    fn sign_before_and_after_losing_the_anchor(kind: &str, dir: &std::path::Path) {
        let (test, owner, accounts) =
            (TestChain::new(&[1]), Owner::new(0, dir.join("run")), dir.join("accounts"));
        let allocations = test.allocations.iter().flat_map(|it| borsh::to_vec(it).unwrap());
        fs::write(&accounts, Vec::from_iter(allocations)).unwrap();
        let (chain, data) = (test.chain.id(), dir.join("data"));
        let store = tidewater_store::open_as(Some(&owner), data, test.chain, &accounts, 1, Limits::default());
        let keys = KeySigner::new(
            tidewater_chain::testing::TestChain::new(&[1]).chain,
            ValidatorKeys::from_seed(&[0; 32]),
        );
        let signer = AnchoredSigner { keys, lock: store.unwrap().log.anchor_lock().unwrap() };
        let sign = || {
            match kind {
                "vote" => _ = signer.sign_vote(zeroed()),
                "attestation" => _ = signer.attest(1, &Hash::ZERO),
                "slice" => _ = signer.sign_slice(zeroed()),
                _ => _ = signer.seal(zeroed()),
            }
            eprintln!("signed");
        };
        sign();
        fs::remove_file(owner.anchor(chain)).and_then(|()| fs::write(owner.anchor(chain), "other")).unwrap();
        sign();
    }

    /// The signer ends its process, so this test runs itself for each kind of signature.
    #[test]
    fn nothing_is_signed_once_the_anchor_is_lost() {
        if let (Ok(kind), Some(dir)) = (env::var(KIND), env::var_os(FOLDER)) {
            return sign_before_and_after_losing_the_anchor(&kind, dir.as_ref());
        }
        for kind in ["vote", "attestation", "slice", "seal"] {
            let (dir, mut test) = (tempfile::tempdir().unwrap(), Command::new(env::current_exe().unwrap()));
            test.args(["--nocapture", "nothing_is_signed_once_the_anchor_is_lost"]);
            let output = test.env(KIND, kind).env(FOLDER, dir.path()).output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            let signatures = said.lines().filter(|&line| line == "signed").count();
            assert_eq!((signatures, output.status.code()), (1, Some(1)), "{kind}: {said}");
        }
    }
}
