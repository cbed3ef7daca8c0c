//! What the API needs from whoever keeps the ledger. A validator and a follower differ only in their [`Backend`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tidewater_api::{Account, Code, Health, Problem, Seen, Status};
use tidewater_archive::{Answer, Question};
use tidewater_chain::{
    Address, ApprovedProposal, BalanceProof, Batch, BlockId, Bundle, Height, HistoryPath,
    SnapshotCertificate, TransferId, ValidatorId,
};
use tidewater_snapshot::Certified;
use tidewater_store::Error;

use crate::metrics::Scrape;

/// How long a client waits for the core or the disk before it is told to come back.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// When to come back, where nothing better is known.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(250);

/// A backend's answer to a question.
pub type Asked<'a, T> = BoxFuture<'a, Result<T, Problem>>;

/// What the API needs from whoever keeps the ledger. Nothing here may block.
pub trait Backend: Send + Sync {
    /// Takes transfers whose signatures are good. Unless this says no, a [`Notice::Admitted`](crate::Notice::Admitted) follows.
    fn submit(&self, ticket: u64, batch: Batch) -> bool;

    /// Takes a proposal whose approvals are good, unless it is too busy. A follower is never asked.
    fn propose(&self, _approved: ApprovedProposal) -> bool {
        false
    }

    /// A height that it has reached, and that covers every block that was final before the call. It may wait without end. A
    /// follower needs one of the `hops` to pass the question on.
    fn barrier(&self, hops: u8) -> Asked<'_, Height>;

    /// An account's balance in the ledger.
    fn account(&self, address: Address) -> Asked<'_, Account>;

    /// Proves an account's balance in the latest certified snapshot, if it can.
    fn balance_proof(&self, address: Address) -> Asked<'_, Option<BalanceProof>>;

    /// The certified snapshots that it keeps, the latest first.
    fn snapshots(&self) -> Asked<'_, Vec<Certified>> {
        Box::pin(async { Ok(Vec::new()) })
    }

    /// The certificate of the latest snapshot that it can serve.
    fn latest_snapshot(&self) -> Asked<'_, Option<SnapshotCertificate>> {
        Box::pin(async { Ok(self.snapshots().await?.into_iter().next().map(|it| it.certificate)) })
    }

    /// For a follower, which keeps no snapshot: its sources' bundle at this height and index, checked.
    fn relay_bundle(&self, _height: Height, _index: u32) -> Asked<'_, Option<Bundle>> {
        Box::pin(async { Ok(None) })
    }

    /// Whether it is still passing this transfer on.
    fn is_pending(&self, id: TransferId) -> Asked<'_, bool>;

    /// The first blocks from height `from` on, up to `most`, that may hold a transfer to or from `address`.
    fn mentions(&self, _address: Address, _from: Height, _most: usize) -> Asked<'_, Mentions> {
        Box::pin(async { Err(no_statements()) })
    }

    /// The first blocks from height `from` on, up to `most`, that may be dated before their parents.
    fn leaps_back(&self, _from: Height, _most: usize) -> Asked<'_, Mentions> {
        Box::pin(async { Err(no_statements()) })
    }

    /// Whether it may spend its time on watching addresses, which a validator must not.
    fn is_follower(&self) -> bool {
        false
    }

    /// What it has seen of each validator.
    fn seen(&self) -> BTreeMap<ValidatorId, Seen> {
        BTreeMap::new()
    }

    /// How it is doing.
    fn status(&self) -> Asked<'_, Status>;

    /// Whether to send clients here, and if not, why.
    fn health(&self) -> Asked<'_, Health>;

    /// Its gauges as they are now.
    fn scrape(&self) -> BoxFuture<'_, Scrape>;

    /// Fetches a damaged final block again.
    fn mend(&self, block: BlockId);

    /// Answers a question about the blocks that are not held whole.
    fn recall(&self, _question: Question) -> Asked<'_, Answer> {
        Box::pin(async { Ok(Answer::Unavailable) })
    }

    /// The same without any use of the disk, and for any final block.
    fn recall_from_peers(&self, question: Question) -> Asked<'_, Answer> {
        self.recall(question)
    }

    /// Another node's path of history for the final `block` at `height`, which has been verified.
    fn recall_path(&self, _height: Height, _block: BlockId) -> BoxFuture<'_, Option<HistoryPath>> {
        Box::pin(async { None })
    }

    /// If it is behind, the greatest height that the last block can have which it knows to be final.
    fn highest_final(&self) -> BoxFuture<'_, Height> {
        Box::pin(async { 0 })
    }

    /// Whether [`Self::recall`] passes its question on to other nodes' APIs. Those may ask us in turn, so it must end with
    /// its asker.
    fn passes_questions_on(&self) -> bool {
        false
    }
}

/// The answer of [`Backend::mentions`].
#[derive(Debug, PartialEq, Eq)]
pub struct Mentions {
    /// The blocks, in order.
    pub heights: Vec<Height>,
    /// For each of them, the places outside which it has none, rising. If there are no ranges, they may be anywhere.
    pub places: Vec<Vec<Range<u32>>>,
    /// No other block up to this height has any.
    pub through: Height,
}

fn no_statements() -> Problem {
    let detail = "a validator does not list an account's transfers; ask a node that runs `tidewater follow`";
    Problem::new(Code::NotFound, detail)
}

/// What is wrong, followed by the code's advice.
pub fn explain(code: Code, reason: impl std::fmt::Display) -> Problem {
    Problem::new(code, format!("{reason}; {}", code.advice()))
}

/// Logs a failed read, and has a damaged block fetched again.
pub fn report_failure(error: &Error, backend: &dyn Backend) {
    if !matches!(error, Error::Reindexing | Error::Pruned { .. }) {
        tracing::warn!(%error, "cannot read the archive");
    }
    if let Error::Damaged { block } = error {
        backend.mend(*block);
    }
}
