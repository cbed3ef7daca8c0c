//! All that a follower decides: what it writes and tells of each block, when it serves, and what becomes of its clients'
//! transfers. It has no I/O of its own, so the simulator drives it too.

use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_chain::{
    Batch, Block, BlockId, EpochNumber, Finality, FinalityProof, Height, Record, Transfer, TransferId,
};
use tidewater_client::ProvenBlock;
use tidewater_ledger::Ledger;
use tidewater_server::{Admission, NEAR_TIP_SLOTS};

use crate::outbox::{Outbox, SourceId};

/// A block that has been checked: it is final, and these are all its transfers.
#[derive(Clone)]
pub struct Proven {
    pub(crate) block: Arc<Block>,
    pub(crate) proof: Arc<FinalityProof>,
    /// It was checked in the knowledge that this epoch has begun.
    pub(crate) checked_in: EpochNumber,
}

impl From<ProvenBlock> for Proven {
    fn from(checked: ProvenBlock) -> Self {
        let (block, proof) = checked.into_parts();
        Self { block: block.into(), proof: proof.into(), checked_in: 0 }
    }
}

/// The log and the clients. After an error from either, the replica must be dropped.
pub trait Outlet {
    /// Adds to the log.
    fn append(&mut self, record: Record) -> Result<()>;
    /// Returns once all of the log is durable.
    fn sync(&mut self) -> Result<()>;
    /// Gives the block's receipts.
    fn announce(&mut self, block: Arc<Block>, proof: Arc<FinalityProof>) -> Result<()>;
}

/// How many of so many sources must answer a barrier. One of them is honest, unless more than half lie.
pub(crate) fn sources_needed(sources: usize) -> usize {
    sources / 2 + 1
}

/// A follower's ledger, and its clients' pending transfers.
pub struct Replica {
    ledger: Ledger,
    outbox: Outbox,
    /// The last block that has certificates of its own in the log. The log cannot prove those after it yet.
    provable: Option<Height>,
    /// The certificates of the nearest later block that a proof has led to. Were they not kept, a source that proves every
    /// block through a later one would leave the log with none.
    awaited: Option<Finality>,
    /// Whether each source has had its chance to prove a block.
    tried: Vec<bool>,
    /// What each source has answered to a barrier that we asked for after our start.
    barriers: Vec<Option<Height>>,
    /// The highest block that any source has proven final.
    frontier: Height,
    /// The frontier when the last source had had its chance. We do not serve below it, whatever the barriers say.
    goal: Option<Height>,
    has_caught_up: bool,
}

impl Replica {
    /// Goes on from what the log gave back: a `ledger`, and perhaps the certificates of its tip.
    pub fn new(ledger: Ledger, finality: Option<&Finality>, sources: usize) -> Self {
        Self {
            provable: Some(ledger.tip().height).filter(|&height| finality.is_some() || height == 0),
            ledger,
            outbox: Outbox::new(sources),
            awaited: None,
            tried: vec![false; sources],
            barriers: vec![None; sources],
            frontier: 0,
            goal: None,
            has_caught_up: false,
        }
    }

    /// The state after the last block.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Whether it has caught up, and has not fallen far behind again. Only a proof moves the frontier, so no liar can shut it.
    pub fn is_serving(&self) -> bool {
        self.has_caught_up && self.is_near_frontier()
    }

    /// How many transfers are pending.
    pub fn pending(&self) -> usize {
        self.outbox.len()
    }

    /// Whether this one is.
    pub fn holds(&self, id: &TransferId) -> bool {
        self.outbox.holds(id)
    }

    pub(crate) fn provable(&self) -> Option<Height> {
        self.provable
    }

    /// A source has come to a `height` that is proven to exist, or else is out of contact.
    pub fn on_contact(&mut self, source: SourceId, height: Option<Height>) {
        self.tried[source] = true;
        height.into_iter().for_each(|height| self.outbox.on_height(source, height));
        self.frontier = self.frontier.max(height.unwrap_or(0));
        if !self.tried.contains(&false) {
            self.goal.get_or_insert(self.frontier);
        }
        self.begin_serving();
    }

    /// A source says that no block above `height` was final when we started.
    pub fn on_barrier(&mut self, source: SourceId, height: Height) {
        self.barriers[source].get_or_insert(height);
        self.begin_serving();
    }

    /// The stream of transfers to a source has opened or broken.
    pub fn on_link(&mut self, source: SourceId, is_up: bool) {
        self.outbox.on_link(source, is_up, self.ledger.tip().height);
    }

    /// A source says that it cannot take these transfers now.
    pub fn on_turned_away(&mut self, source: SourceId, ids: &[TransferId]) {
        self.outbox.on_turned_away(source, ids);
    }

    /// Takes clients' transfers, whose signatures are good.
    pub fn admit(&mut self, batch: &Batch) -> Vec<Admission> {
        if !self.is_near_frontier() {
            return vec![Admission::CatchingUp; batch.ids().len()];
        }
        self.outbox.admit(&self.ledger, batch)
    }

    pub(crate) fn count_unpaid_rounds(&mut self) -> u64 {
        self.outbox.count_unpaid_rounds()
    }

    /// What each source is to be sent now.
    pub fn take_outgoing(&mut self) -> impl Iterator<Item = (SourceId, Vec<Transfer>)> {
        self.outbox.take_outgoing()
    }

    /// Takes the blocks after the last, in order, and returns the pending transfers that can no longer be paid.
    ///
    /// Nobody hears of a block until it is synced, so not even a power cut takes back an answer.
    pub fn extend(
        &mut self,
        blocks: Vec<Proven>,
        outlet: &mut impl Outlet,
    ) -> Result<Vec<(TransferId, Admission)>> {
        for Proven { block, proof, .. } in &blocks {
            let height = block.header().height;
            self.ledger.finalize(block).with_context(|| {
                format!(
                    "the block at height {height} is proven final, but the ledger cannot take it, so a fifth of the \
                     stake or more has broken the rules; credit nothing more, keep the data folder, and report it"
                )
            })?;
            let finality = self.certificates_of(block.id(), proof);
            self.provable = finality.is_some().then_some(height).or(self.provable);
            outlet.append(Record::Final { block: block.clone(), finality })?;
        }
        outlet.sync()?;
        for Proven { block, proof, .. } in blocks {
            self.outbox.on_final(&block);
            outlet.announce(block, proof)?;
        }
        self.begin_serving();
        Ok(self.outbox.review(&self.ledger))
    }

    /// The block's own certificates, from its `proof` or from that of an earlier block.
    fn certificates_of(&mut self, block: BlockId, proof: &FinalityProof) -> Option<Finality> {
        let nearest = [Some(proof.finality.clone()), self.awaited.take()].into_iter().flatten();
        self.awaited = nearest.min_by_key(Finality::block);
        self.awaited.take_if(|finality| finality.block() == Some(block))
    }

    /// The disk may be old or empty, so only the sources can say that it has caught up. And the goal may be hours old by now.
    fn begin_serving(&mut self) {
        let height = self.ledger.tip().height;
        let passed = self.barriers.iter().flatten().filter(|&&barrier| barrier <= height).count();
        self.has_caught_up |= self.provable == Some(height)
            && passed >= sources_needed(self.barriers.len())
            && self.goal.is_some_and(|goal| height >= goal)
            && self.is_near_frontier();
    }

    fn is_near_frontier(&self) -> bool {
        let height = self.ledger.tip().height;
        self.frontier <= height + self.ledger.schedule().rules_at(height).span(NEAR_TIP_SLOTS.into())
    }
}
