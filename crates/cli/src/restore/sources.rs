//! All that `restore` asks of its sources.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use tidewater_api::{Code, FinalBlock};
use tidewater_chain::{Chain, EpochChangeProof, FinalityProof, Height};
use tidewater_client::{Client, Endpoint, Epochs, Error, within};

use super::{AT_ONCE, PATIENCE, PAUSE};
use crate::cold::Reader;

/// A source that is busy is asked again so many times.
const BUSY_RETRIES: u32 = 30;

/// A validator that has lost a block takes about 10 s to fail, and a follower none. So only a slow failure counts against the nodes.
const SLOW: Duration = Duration::from_secs(2);
/// So many of those, with nothing given between them, are about three volumes' worth.
const SLOW_FAILURES: usize = 3 * AT_ONCE;

/// The validator checks whatever they give.
#[derive(Clone)]
pub(super) struct Sources {
    client: Client,
    nodes: Vec<Endpoint>,
    folder: Option<Arc<Reader>>,
    /// Since a node last gave anything.
    slow_failures: Arc<AtomicUsize>,
}

impl Sources {
    pub(super) fn new(chain: Chain, nodes: Vec<Endpoint>, folder: Option<&Path>) -> Result<Self> {
        let chain = Arc::new(chain);
        let folder = folder.map(|it| Reader::open(it, chain.clone())).transpose()?.map(Arc::new);
        let epochs = Epochs::new(chain).with_endless_grace();
        Ok(Self {
            client: Client::with_epochs(epochs.into(), nodes.clone()),
            nodes,
            folder,
            slow_failures: Arc::default(),
        })
    }

    /// Whether the nodes have long kept us waiting in vain.
    pub(super) fn are_nodes_hopeless(&self) -> bool {
        self.slow_failures.load(Relaxed) >= SLOW_FAILURES
    }

    /// The folder alone, if there is one.
    pub(super) fn without_nodes(self) -> Option<Self> {
        self.folder.is_some().then(|| Self { nodes: Vec::new(), slow_failures: Arc::default(), ..self })
    }

    /// Fails unless some source answers, and is of this chain.
    pub(super) async fn require_one(&self) -> Result<()> {
        if self.folder.is_some() {
            return Ok(());
        }
        let mut faults = Vec::new();
        for source in &self.nodes {
            faults.push(match within(PATIENCE, source.status()).await {
                Ok(status) if status.chain_id == self.client.chain().id() => return Ok(()),
                Ok(_) => format!("{source} is a node of another chain"),
                Err(fault) => format!("{source} {fault}"),
            });
        }
        bail!("no source can be used: {}", faults.join("; "))
    }

    /// The changes of committee that they know, in order.
    pub(super) async fn epochs(&self) -> Vec<Arc<EpochChangeProof>> {
        // If that fails, so does the first block that needs one, and says why.
        if !self.nodes.is_empty() {
            let _ = self.client.sync_epochs().await;
        }
        self.client.chain().epochs().filter_map(|it| it.proof.clone()).collect()
    }

    /// The block at `height`, with its transfers.
    pub(super) async fn block(&self, height: Height) -> Result<FinalBlock> {
        let from_nodes = async {
            let block = self.fetch(height, move |client| async move { client.block(height).await }).await?;
            let transfers = Some(block.block().body().transfers().to_vec());
            Ok(FinalBlock { proof: block.proof().clone(), transfers })
        };
        self.either(|folder| folder.block(height), from_nodes).await
    }

    /// The same without them.
    pub(super) async fn proof(&self, height: Height) -> Result<FinalityProof> {
        let from_nodes = self.fetch(height, move |client| async move { client.proof(height).await });
        self.either(|folder| folder.proof(height), from_nodes).await
    }

    async fn either<T>(
        &self,
        from_folder: impl FnOnce(&Reader) -> Result<T>,
        from_nodes: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match self.folder.as_deref().map(from_folder) {
            None => from_nodes.await,
            Some(Err(failure)) if !self.nodes.is_empty() => from_nodes.await.context(format!("{failure:#}")),
            Some(outcome) => outcome,
        }
    }

    async fn fetch<T: Send + 'static, F: Future<Output = Result<Option<T>, Error>> + Send>(
        &self,
        height: Height,
        ask: impl Fn(Client) -> F + Send + 'static,
    ) -> Result<T> {
        let (client, began) = (self.client.clone(), Instant::now());
        // A task, so that it does not time out while the validator has no room for an earlier block.
        let answer = tokio::spawn(async move {
            for _ in 0..BUSY_RETRIES {
                match ask(client.clone()).await {
                    Err(error) if error.heard(Code::Busy) => tokio::time::sleep(PAUSE).await,
                    answer => return answer,
                }
            }
            ask(client).await
        });
        let answer = answer.await?;
        match answer {
            Ok(Some(_)) => self.slow_failures.store(0, Relaxed),
            _ => _ = self.slow_failures.fetch_add(usize::from(began.elapsed() >= SLOW), Relaxed),
        }
        answer
            .with_context(|| format!("block {height}"))?
            .ok_or_else(|| anyhow!("no source has reached block {height}"))
    }
}

/// Whether a source that might have had the block was busy for all that time.
pub(super) fn is_busy(failure: &anyhow::Error) -> bool {
    failure.downcast_ref().is_some_and(|error: &Error| error.heard(Code::Busy))
}
