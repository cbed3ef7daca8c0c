//! Which chain this is, who we are on it, and where the others are.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tidewater_chain::{Chain, Entry, Genesis, GenesisError, Hash, Member, ValidatorId, ValidatorKeys};
use tidewater_net::{Peer, Versions};
use tidewater_store::Owner;

use crate::names::Names;
use crate::{Config, ValidatorKey, files};

pub(crate) struct Identity {
    pub(crate) chain: Arc<Chain>,
    pub(crate) me: ValidatorId,
    pub(crate) keys: ValidatorKeys,
    /// Whose the data folder is, and where its anchor is.
    pub(crate) owner: Owner,
    moved: BTreeMap<String, String>,
}

impl Identity {
    pub(crate) fn load(config: &Config) -> Result<Self> {
        let (genesis, key) = (config.genesis.display(), config.key.display());
        let ValidatorKey { seed, anchors } = ValidatorKey::read(&config.key)?;
        let keys = ValidatorKeys::from_seed(&seed);
        let json = files::read_genesis(&config.genesis, "check `genesis` in the config")?;
        let chain = open_chain(json.as_bytes(), config).with_context(|| format!("cannot use {genesis}"))?;
        let me = chain.validator_with(&keys.vote_key()).with_context(|| {
            format!(
                "no validator in {genesis} has the key in {key}; use the key that your entry was made with"
            )
        })?;
        let is_listed = |name: &String| chain.genesis().validators.iter().any(|it| it.entry.name == *name);
        if let Some(name) = config.moved.keys().find(|name| !is_listed(name)) {
            bail!("no validator in {genesis} is named {name:?}; correct `moved` in the config");
        }
        let (is_on_device, former_anchor) = (config.anchor_on_device, config.anchor.clone());
        let former_secret = Hash::of(&[b"tidewater turns", &keys.link_secret()]);
        let owner = Owner { validator: me, anchors, is_on_device, former_anchor, former_secret };
        Ok(Self { chain: Arc::new(chain), me, keys, owner, moved: config.moved.clone() })
    }

    fn address_of<'a>(&'a self, entry: &'a Entry) -> &'a str {
        self.moved.get(&entry.name).unwrap_or(&entry.address)
    }

    /// Every interface of both families, or of IPv4 on a machine without IPv6, on the port of our own entry.
    pub(crate) fn default_listen(&self) -> Result<SocketAddr> {
        let address = self.address_of(&self.chain.genesis().validators[usize::from(self.me)].entry);
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let port =
            port.with_context(|| format!("our address {address:?} has no port; set `listen` in the config"))?;
        let any: IpAddr = match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
            Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        Ok((any, port).into())
    }

    /// Where the validators are said to be. IPv4 is tried first, unless we listen or are listed at an address of IPv6.
    pub(crate) fn names(&self, listen: SocketAddr) -> Names {
        let members = self.chain.genesis().validators.iter();
        let hosts: Vec<_> = members.map(|member| self.address_of(&member.entry).to_owned()).collect();
        let prefers_ipv6 = listen.is_ipv6()
            && (!listen.ip().is_unspecified() || hosts[usize::from(self.me)].starts_with('['));
        Names::new(hosts, prefers_ipv6)
    }

    pub(crate) fn links(&self, names: &mut Names, versions: Versions) -> tidewater_net::Config {
        let mut found = names.resolve_all();
        let peers = (0..).zip(&self.chain.genesis().validators).map(|(id, Member { stake, entry })| {
            let is_pinned = self.moved.contains_key(&entry.name);
            // What we announce as our own address is fixed at the start, so that name is waited for.
            let awaited = || (is_pinned && id == self.me).then(|| names.resolve(id));
            let addresses = found.remove(&id).or_else(awaited).unwrap_or_default();
            Peer { key: entry.link_key.0, stake: *stake, addresses, is_pinned }
        });
        let (secret, prologue) = (self.keys.link_secret(), self.chain.id().0);
        tidewater_net::Config { me: self.me, secret, prologue, versions, peers: peers.collect() }
    }
}

/// A data folder exists only for a genesis that has passed, so a restart skips a millisecond a validator.
fn open_chain(json: &[u8], config: &Config) -> Result<Chain, GenesisError> {
    let genesis = Genesis::from_json(json)?;
    if tidewater_store::chain_id(&config.data_dir) == Some(genesis.chain_id()) {
        Chain::reopen(genesis)
    } else {
        Chain::new(genesis)
    }
}
