//! Passes the sources' snapshots on, checked, for a follower makes none.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewater_api::{Code, Problem};
use tidewater_chain::{Bundle, Height, Manifest, SnapshotCertificate};
use tidewater_client::Client;
use tidewater_server::PATIENCE;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Each takes a connection to every source. These limits also end a question that goes round followers which name each other.
const CERTIFICATES_AT_ONCE: usize = 4;
const BUNDLES_AT_ONCE: usize = 8;
/// More than validators make while they lend one.
const MANIFESTS_KEPT: usize = 64;

pub(crate) struct Snapshots {
    certificate_turns: Semaphore,
    bundle_turns: Semaphore,
    /// Those that it has offered.
    manifests: Mutex<BTreeMap<Height, Manifest>>,
}

impl Snapshots {
    pub(crate) fn new() -> Self {
        let [certificate_turns, bundle_turns] = [CERTIFICATES_AT_ONCE, BUNDLES_AT_ONCE].map(Semaphore::new);
        Self { certificate_turns, bundle_turns, manifests: Mutex::default() }
    }

    /// The latest, unless it is below the height `oldest`.
    pub(crate) async fn latest(
        &self,
        sources: &Client,
        oldest: Height,
    ) -> Result<Option<SnapshotCertificate>, Problem> {
        let _turn = timeout(PATIENCE, self.certificate_turns.acquire()).await.map_err(|_| Code::Busy)?;
        // A recent one must not be lost to the wait for silent sources.
        let latest = timeout(PATIENCE, sources.snapshot_since(oldest, Some(PATIENCE / 3))).await;
        let latest = latest.map_err(|_| Code::Busy)?.ok().filter(|it| it.height() >= oldest);
        let mut manifests = self.manifests.lock();
        manifests.extend(latest.iter().map(|it| (it.height(), it.manifest)));
        if manifests.len() > MANIFESTS_KEPT {
            manifests.pop_first();
        }
        Ok(latest)
    }

    pub(crate) async fn bundle(
        &self,
        sources: &Client,
        height: Height,
        index: u32,
    ) -> Result<Option<Bundle>, Problem> {
        let known = || self.manifests.lock().get(&height).copied();
        // The client may have its certificate from another node.
        if known().is_none() {
            self.latest(sources, height).await?;
        }
        let Some(manifest) = known().filter(|it| index < Bundle::count(it)) else { return Ok(None) };
        let _turn = self.bundle_turns.try_acquire().map_err(|_| Code::Busy)?;
        match sources.bundle(&manifest, index).await {
            Err(error) if error.heard(Code::Busy) => Err(Code::Busy.into()),
            bundle => Ok(bundle.ok()),
        }
    }
}
