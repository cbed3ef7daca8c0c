//! What a survivor does to its stopped data folder for a succession: it closes the epoch, and later takes the change.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidewater_chain::{Chain, EpochRecord, Record, Succession, Testament, ValidatorKeys};
use tidewater_store::{Limits, Opened};

use crate::identity::Identity;
use crate::{Config, files};

/// A validator's data folder, opened with nothing running. It keeps a validator from starting meanwhile.
pub struct Stopped {
    /// Its chain, with the epochs that the folder knows.
    pub chain: Arc<Chain>,
    /// The store.
    pub store: Opened,
    keys: ValidatorKeys,
    config: Config,
}

/// The testament that a folder has given in the latest epoch of `chain`.
fn testament_file(config: &Config, chain: &Chain) -> PathBuf {
    config.data_dir.join(format!("testament-{}.json", chain.latest_epoch().hash))
}

/// Refuses to vote on in an epoch that has been closed. Others may be building on the word that it will not.
pub(crate) fn check_open(config: &Config, chain: &Chain) -> Result<()> {
    let file = testament_file(config, chain);
    ensure!(
        !file.exists(),
        "this validator has closed its epoch for a succession; finish that with `tidewater succeed`. Only if no succession has been \
         or will be made with its testament, delete {}",
        file.display()
    );
    Ok(())
}

impl Stopped {
    /// Opens the folder that `config` names.
    pub fn open(config: &Config) -> Result<Self> {
        let folder = &config.data_dir;
        ensure!(tidewater_store::chain_id(folder).is_some(), "{} is no data folder", folder.display());
        // Nobody is asked, for the chain may be dead.
        let config = Config { sources: Vec::new(), ..config.clone() };
        let Identity { chain, keys, owner, .. } = Identity::load(&config, |_| {})?;
        let (accounts, seed) = (&config.accounts, rand::random());
        let store =
            tidewater_store::open_as(Some(&owner), folder, chain.clone(), accounts, seed, Limits::default())?;
        Ok(Self { chain, store, keys, config })
    }

    fn given_testament(&self) -> Result<Option<Testament>> {
        let file = testament_file(&self.config, &self.chain);
        let read = || anyhow::Ok(serde_json::from_str(&files::read_text(&file)?)?);
        file.exists().then(read).transpose().with_context(|| format!("cannot read {}", file.display()))
    }

    /// Closes the epoch for this validator, and signs what its log holds. A second call gives the same.
    pub fn close_epoch(&mut self) -> Result<Testament> {
        if let Some(testament) = self.given_testament()? {
            return Ok(testament);
        }
        let Self { chain, store: Opened { log, archive, recovered, .. }, keys, config } = self;
        let is_member = chain.latest_epoch().committee.validator_with(&keys.vote_key()).is_some();
        ensure!(is_member, "this key is not in the latest committee");
        ensure!(
            recovered.fence.is_some() && recovered.unreached.is_none(),
            "the log is missing, damaged or old, so it cannot show what this key has voted for. Leave this validator out of the \
             succession, and admit a new key afterwards"
        );
        let mut proofs = (archive.first().max(1)..=archive.height()).rev().map(|it| archive.proof(it));
        let last_final = proofs.find_map(Result::transpose).transpose()?;
        let testament = Testament::new(chain, keys, last_final, recovered);
        log.sync()?;
        let file = testament_file(config, chain);
        files::create(&file, &serde_json::to_vec(&testament)?, 0o644)
            .with_context(|| format!("cannot write {}", file.display()))?;
        Ok(testament)
    }

    /// Makes `succession`, which the `testaments` have led to, the folder's next epoch.
    pub fn take(&mut self, succession: &Succession, testaments: &[Testament]) -> Result<()> {
        let Some(own) = self.given_testament()? else {
            bail!("this validator has not closed its epoch; run `tidewater testament` first")
        };
        ensure!(
            testaments.contains(&own),
            "this validator's own testament is not among them, so it would be no member"
        );
        self.chain.extend_on_trust(succession.proof.clone())?;
        self.store.log.append(&Record::Epoch(EpochRecord::Proof(Arc::new(succession.proof.clone()))))?;
        Ok(self.store.log.sync()?)
    }
}
