//! The validators that we follow. Any of them may lie, stall or die, and one that does none of these is enough.
//!
//! Each is [watched](watch) for the proofs of new blocks, which are small. A block's transfers are [fetched](fetch) from
//! only one. Clients' transfers are [relayed](relay) on a stream to each. Blocks that we have dropped are [recalled](recall).

mod fetch;
mod recall;
mod relay;
mod source;
mod watch;

use std::sync::Arc;

use anyhow::Result;
use futures_util::future::join_all;
use tidewater_api::SourceStatus;
use tidewater_chain::{Block, Chain, FinalityProof, Header, Height, Transfer, Verifier};
use tidewater_client::{CachingVerifier, Endpoint, Timing};
use tokio::sync::{mpsc, oneshot};

pub(crate) use self::recall::Recall;
use self::source::Source;

/// Batches of transfers that may wait for one source. Those beyond go to the next source when they are overdue.
const MAX_UNSENT_BATCHES: usize = 1024;

/// A source's place in the config.
pub(crate) type SourceId = usize;

/// A block that has been checked: it is final, and these are all its transfers.
pub(crate) struct Proven {
    pub(crate) block: Arc<Block>,
    pub(crate) proof: Arc<FinalityProof>,
}

/// What the sources tell the core, among its other inputs.
pub(crate) enum News {
    /// The blocks after the last, in order. The sender is dropped once they are stored.
    Blocks(Vec<Proven>, oneshot::Sender<()>),
    /// Enough sources have been heard, and the chain is proven to have come this far.
    Goal(Height),
    /// The stream of transfers to a source has opened or broken.
    Link { source: SourceId, is_up: bool },
    /// A sound copy of a block that is damaged.
    Mended(Proven),
}

pub(crate) struct Sources {
    all: Vec<Source>,
    verifier: CachingVerifier,
    timing: Timing,
    /// The height of the last block that we had at the start.
    began_at: Height,
    /// The highest block that any source has proven final.
    frontier: tokio::sync::watch::Sender<Header>,
}

impl Sources {
    pub(crate) fn new(chain: Arc<Chain>, endpoints: Vec<Endpoint>, began_at: Height) -> Self {
        Self {
            all: endpoints.into_iter().map(Source::new).collect(),
            timing: Timing::of(&chain),
            verifier: CachingVerifier::new(chain),
            began_at,
            frontier: tokio::sync::watch::Sender::new(Header::GENESIS),
        }
    }

    pub(crate) fn chain(&self) -> &Chain {
        self.verifier.chain()
    }

    pub(crate) fn frontier(&self) -> Header {
        *self.frontier.borrow()
    }

    /// The likeliest to be quick comes first.
    fn ranked(&self) -> Vec<&Source> {
        let mut ranked: Vec<_> = self.all.iter().collect();
        ranked.sort_by_cached_key(|source| source.rank());
        ranked
    }

    pub(crate) fn describe(&self) -> Vec<SourceStatus> {
        self.all.iter().map(Source::describe).collect()
    }
}

/// What the core asks of the sources. Nothing here waits.
pub(crate) struct Errands {
    relays: Vec<mpsc::Sender<Vec<Transfer>>>,
    damaged: mpsc::Sender<Height>,
    sources: Arc<Sources>,
}

impl Errands {
    pub(crate) fn source_count(&self) -> usize {
        self.relays.len()
    }

    pub(crate) fn frontier(&self) -> Height {
        self.sources.frontier().height
    }

    pub(crate) fn pass_on(&self, source: SourceId, transfers: Vec<Transfer>) {
        drop(self.relays[source].try_send(transfers));
    }

    /// One block is mended at a time. Whoever next reads another asks again.
    pub(crate) fn fetch_again(&self, height: Height) {
        let _ = self.damaged.try_send(height);
    }
}

/// The other end of [`Errands`], and all else that the sources' thread does.
pub(crate) struct Work<I> {
    sources: Arc<Sources>,
    core: mpsc::Sender<I>,
    relays: Vec<mpsc::Receiver<Vec<Transfer>>>,
    damaged: mpsc::Receiver<Height>,
}

pub(crate) fn errands<I>(sources: &Arc<Sources>, core: mpsc::Sender<I>) -> (Errands, Work<I>) {
    let (senders, relays) = sources.all.iter().map(|_| mpsc::channel(MAX_UNSENT_BATCHES)).unzip();
    let (report, damaged) = mpsc::channel(1);
    (
        Errands { relays: senders, damaged: report, sources: sources.clone() },
        Work { sources: sources.clone(), core, relays, damaged },
    )
}

impl<I: From<News> + Send + 'static> Work<I> {
    /// Also answers `questions`, and runs until the sender of `stop` is dropped.
    pub(crate) fn until(self, questions: mpsc::Receiver<Recall>, stop: oneshot::Receiver<()>) -> Result<()> {
        let Self { sources, core, relays, damaged } = self;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.thread_name("worker").enable_all().build()?.block_on(async {
            // Each is a task, so that a source which floods us gets only its share of the thread.
            for (id, transfers) in relays.into_iter().enumerate() {
                tokio::spawn(watch::watch(sources.clone(), id));
                tokio::spawn(relay::relay(sources.clone(), id, transfers, core.clone()));
            }
            tokio::spawn(recall::serve(sources.clone(), questions));
            tokio::spawn(set_goal(sources.clone(), core.clone()));
            tokio::spawn(fetch::mend(sources.clone(), damaged, core.clone()));
            tokio::spawn(fetch::follow(sources, core));
            let _ = stop.await;
        });
        Ok(())
    }
}

/// An old height has a good proof too, and a liar can be the first to answer. So the goal is set only once every source has
/// had its chance, and half have answered.
async fn set_goal(sources: Arc<Sources>, core: mpsc::Sender<impl From<News>>) {
    join_all(sources.all.iter().map(Source::tried)).await;
    while 2 * sources.all.iter().filter(|source| source.height().is_some()).count() < sources.all.len() {
        tokio::time::sleep(sources.chain().slot_time()).await;
    }
    let _ = core.send(News::Goal(sources.frontier().height).into()).await;
}
