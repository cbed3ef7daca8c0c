//! Which chain this is, and who we are on it.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidewater_chain::{Chain, Genesis, Hash, ValidatorId, ValidatorKeys};
use tidewater_store::Owner;

use crate::bearings::Bearings;
use crate::keepsakes::Keepsakes;
use crate::sources::Sources;
use crate::{Config, ValidatorKey, files, secrets};

pub(crate) struct Identity {
    pub(crate) chain: Arc<Chain>,
    pub(crate) me: ValidatorId,
    pub(crate) keys: ValidatorKeys,
    /// Whose the data folder is, and where its anchor is.
    pub(crate) owner: Owner,
    pub(crate) keepsakes: Keepsakes,
    pub(crate) bearings: Bearings,
}

impl Identity {
    /// A key that no known epoch has waits for the sources to prove one. Meanwhile `report` is told why.
    pub(crate) fn load(config: &Config, report: impl Fn(&str)) -> Result<Self> {
        let (genesis, key) = (config.genesis.display(), config.key.display());
        let ValidatorKey { seed, anchors } = ValidatorKey::read(&config.key)?;
        let keys = ValidatorKeys::from_seed(&seed);
        let json = files::read_genesis(&config.genesis, "check `genesis` in the config")?;
        let chain = open_chain(json.as_bytes(), config).with_context(|| format!("cannot use {genesis}"))?;
        let (chain, vote_key) = (Arc::new(chain), keys.vote_key());
        tidewater_store::read_epochs(&config.data_dir, &chain)?;
        let keepsakes = Keepsakes::new(&chain, &keys, &anchors, config);
        if chain.validator_with(&vote_key).is_none()
            && (!config.sources.is_empty() || keepsakes.epochs.exists())
        {
            check_folder(&chain, config)?;
        }
        let bearings = Bearings::take(&chain, config, &keepsakes)?;
        let me = match chain.validator_with(&vote_key) {
            Some(me) => me,
            None => {
                ensure!(
                    !config.sources.is_empty(),
                    "no validator in {genesis} has the key in {key}; use the key that your entry was made with. If it \
                     joins the chain by a proposal, name other nodes under `sources` in the config"
                );
                Sources::new(&chain, config)?.await_admission(&vote_key, report)?
            }
        };
        check_moved(&chain, config)?;
        let is_on_device = config.anchor_outlasts_reboot();
        let is_sealed_to_disk = config.disk_is_never_rolled_back;
        let secret = Hash::of(&[b"tidewater turns", &keys.link_secret()]);
        let owner = Owner { validator: me, anchors, is_on_device, is_sealed_to_disk, secret };
        Ok(Self { chain, me, keys, owner, keepsakes, bearings })
    }
}

/// For a key that the folder does not know.
fn check_folder(chain: &Chain, config: &Config) -> Result<()> {
    let key = config.key.display();
    let is_known = |&id: &ValidatorId| chain.epochs().any(|epoch| epoch.committee.contains(id));
    // The index may have passed to this key. If not, the folder is refused when it is opened.
    if let Some(other) = tidewater_store::validator_of(&config.data_dir).filter(is_known)
        && !tidewater_store::has_empty_log(&config.data_dir)
    {
        bail!(
            "the folder {} is that of validator {other}, which has another key than {key}; a new key needs a \
             new `data_dir`",
            config.data_dir.display()
        );
    }
    Ok(())
}

/// A disk that is old or empty does not know the latest members. With sources it soon will, so then this only warns.
fn check_moved(chain: &Chain, config: &Config) -> Result<()> {
    let entries = || chain.epochs().flat_map(|epoch| epoch.committee.entries());
    let is_known =
        |name: &String| entries().any(|(_, it)| it.name == *name || it.vote_key.to_string() == *name);
    for name in config.moved.keys().filter(|name| !is_known(name)) {
        ensure!(
            !config.sources.is_empty(),
            "no validator known here is named {name:?}; correct `moved` in the config, or if it has joined since, set `sources`"
        );
        tracing::warn!(name, "`moved` in the config names a validator that is not known here");
    }
    Ok(())
}

/// A data folder exists only for a genesis that has passed, so a restart skips a millisecond a validator.
fn open_chain(json: &[u8], config: &Config) -> Result<Chain> {
    let genesis = Genesis::from_json(json).map_err(|it| anyhow!(secrets::without_keys(&it.to_string())))?;
    let is_checked = tidewater_store::chain_id(&config.data_dir) == Some(genesis.chain_id());
    let chain = if is_checked { Chain::reopen(genesis) } else { Chain::new(genesis) }?;
    chain.require_known_protocols()?;
    Ok(chain)
}
