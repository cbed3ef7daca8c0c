//! What a validator leaves outside its data folder, to be known when that is lost: that its key has voted, and which epochs have
//! begun. It does without any that it cannot write.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewater_chain::{Chain, Epoch, EpochNumber, Hash, ValidatorKeys};

use crate::{Config, files};

/// Root may write them for the usual user, and they hold no secret.
const MODE: u32 = 0o644;

pub(crate) struct Keepsakes {
    chain: Arc<Chain>,
    /// Empty files beside the key and beside the data folder. Unlike the anchor, they outlast a reboot.
    votes: [PathBuf; 2],
    /// An epochs file beside the anchor.
    pub(crate) epochs: PathBuf,
    /// The hash of the last of those, in the data folder. That outlasts a reboot, and the log may not have come so far.
    begun: PathBuf,
    has_noted_vote: bool,
    noted_epoch: EpochNumber,
    logged_epoch: Option<Arc<AtomicU32>>,
}

impl Keepsakes {
    pub(crate) fn new(chain: &Arc<Chain>, keys: &ValidatorKeys, anchors: &Path, config: &Config) -> Self {
        let id = Hash::of(&[b"tidewater/keepsakes", &chain.id().0, &keys.link_secret()]);
        let id = const_hex::encode(&id.0[..8]);
        // The package lets a validator write only there.
        let for_notes = config.key.with_file_name("voted");
        let key = if for_notes.is_dir() { for_notes.join("key") } else { config.key.clone() };
        Self {
            chain: chain.clone(),
            votes: [&key, &config.data_dir].map(|it| it.with_file_name(format!(".tidewater-voted-{id}"))),
            epochs: anchors.join(format!("epochs-{id}")),
            begun: config.data_dir.join("begun"),
            has_noted_vote: false,
            noted_epoch: 0,
            logged_epoch: None,
        }
    }

    /// From now on it notes no later epoch than the one that is put here. A validator that knew of an epoch's beginning, and had
    /// lost the proof in a kill, could vote in neither that epoch nor the one before.
    pub(crate) fn follow_log(&mut self) -> Arc<AtomicU32> {
        self.logged_epoch.insert(Arc::new(self.chain.surely_begun().number.into())).clone()
    }

    /// A file which shows that the key has voted.
    pub(crate) fn of_vote(&self) -> Option<&PathBuf> {
        self.votes.iter().find(|path| path.exists())
    }

    /// The chain as far as it is noted to have begun.
    pub(crate) fn recall(&self) -> Chain {
        let chain = self.chain.at_genesis();
        if self.epochs.is_file() && !fs::read(&self.epochs).is_ok_and(|it| chain.reread_epochs(&it).is_ok()) {
            tracing::warn!(path = %self.epochs.display(), "the epochs beside the anchor are damaged, and are passed over");
        }
        chain
    }

    /// The hash of the latest epoch that the data folder notes to have begun.
    pub(crate) fn noted_in_folder(&self) -> Option<Hash> {
        fs::read_to_string(&self.begun).ok()?.trim().parse().ok()
    }

    /// Writes what is new. Only the holder of the anchor's lock may call it.
    pub(crate) fn leave(&mut self, has_voted: bool) {
        if has_voted && !std::mem::replace(&mut self.has_noted_vote, true) {
            self.votes.iter().filter(|it| !it.exists()).for_each(|it| drop(files::create(it, &[], MODE)));
            if self.of_vote().is_none() {
                tracing::warn!(
                    "nothing can be written beside the key or the data folder, so only the anchor stops a second `init`"
                );
            }
        }
        let logged = self.logged_epoch.as_ref().and_then(|it| self.chain.epoch(it.load(Relaxed).into()));
        let Epoch { number: begun, hash, .. } = *logged.unwrap_or(self.chain.surely_begun());
        if begun > self.noted_epoch {
            self.noted_epoch = begun;
            let proofs = self.chain.epochs().filter_map(|it| it.proof.as_deref()).take(begun as usize);
            replace(&self.epochs, &self.chain.epochs_file_of(proofs));
            replace(&self.begun, format!("{hash}\n").as_bytes());
        }
    }
}

fn replace(path: &Path, bytes: &[u8]) {
    let draft = path.with_extension("draft");
    let _ = fs::remove_file(&draft);
    if let Err(error) = files::create(&draft, bytes, MODE).and_then(|()| fs::rename(draft, path)) {
        tracing::warn!(%error, path = %path.display(), "cannot note which epochs have begun");
    }
}

#[test]
fn an_epoch_is_not_noted_as_begun_before_the_log_has_synced_that() {
    use tidewater_chain::testing::{TestChain, validator_keys};

    let (test, folder) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
    let config = Config { data_dir: folder.path().into(), ..Config::default() };
    let mut kept = Keepsakes::new(&test.chain, &validator_keys(0), folder.path(), &config);
    let logged = kept.follow_log();
    let hash = test.change(vec![tidewater_chain::Change::Set(tidewater_chain::Parameter::Protocol(2))]).hash;
    test.chain.on_begun(1);
    for (synced, noted) in [(0, None), (1, Some(hash))] {
        logged.store(synced, Relaxed);
        kept.leave(false);
        assert_eq!((kept.noted_in_folder(), kept.recall().latest_epoch().number), (noted, synced));
    }
}
