//! Where peers last answered. A restart then need not wait for their names, and two validators that have both moved need no third
//! to meet.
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
    found: BTreeMap<ValidatorId, SocketAddr>,
}

impl Sightings {
    /// Those of earlier lives.
    pub(crate) fn recall(data_dir: &Path) -> Self {
        let path = data_dir.join("sightings");
        let found =
            fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default();
        Self { path, found }
    }

    pub(crate) fn contains(&self, peer: ValidatorId) -> bool {
        self.found.contains_key(&peer)
    }

    /// Adds them to the `peers`, but for any whose address our operator has given.
    pub(crate) fn add_to(&self, peers: &mut [Peer]) {
        for (id, peer) in (0..).zip(peers).filter(|(_, peer)| !peer.is_pinned) {
            let further = self.found.get(&id).filter(|address| !peer.addresses.contains(address));
            peer.addresses.extend(further);
        }
    }

    /// Takes the addresses at which peers are answering.
    pub(crate) fn note(&mut self, answering: BTreeMap<ValidatorId, SocketAddr>) {
        let mut found = self.found.clone();
        found.extend(answering);
        let draft = self.path.with_extension("new");
        let write =
            || fs::write(&draft, serde_json::to_vec(&found)?).and_then(|()| fs::rename(&draft, &self.path));
        // One that fails is tried again next time.
        if found != self.found && write().is_ok() {
            self.found = found;
        }
    }
}
