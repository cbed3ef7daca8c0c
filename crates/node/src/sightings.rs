//! Where peers were last found, if not where their entries say. Two validators that have both moved would otherwise meet after
//! a restart only through one that has not.
//!
//! These are only more places to look, and a peer must prove its key there. So the file is never synced, and may be lost.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use tidewater_chain::ValidatorId;
use tidewater_net::Peer;

pub(crate) struct Sightings {
    path: PathBuf,
    published: Vec<Vec<SocketAddr>>,
    elsewhere: BTreeMap<ValidatorId, SocketAddr>,
}

impl Sightings {
    /// Adds those of earlier lives to the `peers`, but for any whose address our operator has given.
    pub(crate) fn recall(data_dir: &Path, peers: &mut [Peer]) -> Self {
        let (path, published) =
            (data_dir.join("sightings"), peers.iter().map(|it| it.addresses.clone()).collect());
        let elsewhere: BTreeMap<_, _> =
            fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default();
        for (id, peer) in (0..).zip(peers).filter(|(_, peer)| !peer.is_pinned) {
            let further = elsewhere.get(&id).filter(|address| !peer.addresses.contains(address));
            peer.addresses.extend(further);
        }
        Self { path, published, elsewhere }
    }

    /// Takes the addresses at which peers are answering.
    pub(crate) fn note(&mut self, answering: BTreeMap<ValidatorId, SocketAddr>) {
        let mut elsewhere = self.elsewhere.clone();
        for (id, address) in answering {
            match self.published.get(usize::from(id)).is_some_and(|it| it.contains(&address)) {
                true => elsewhere.remove(&id),
                false => elsewhere.insert(id, address),
            };
        }
        let draft = self.path.with_extension("new");
        let write = || {
            fs::write(&draft, serde_json::to_vec(&elsewhere)?).and_then(|()| fs::rename(&draft, &self.path))
        };
        // One that fails is tried again next time.
        if elsewhere != self.elsewhere && write().is_ok() {
            self.elsewhere = elsewhere;
        }
    }
}
