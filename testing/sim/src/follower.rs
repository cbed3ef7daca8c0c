//! A simulated follower's machine: a disk, and perhaps a running replica.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::{Block, FinalityProof, Height, Record, TransferId};
use tidewater_follower::{Outlet, Replica};
use tidewater_ledger::Ledger;
use tidewater_scenario::seed;

use super::Micros;
use super::cluster::Cluster;
use super::disk::Disk;
use super::plan::Plan;

pub(super) struct Follower {
    /// Its own, so that the validators' chances stay as they were.
    pub(super) rng: ChaCha8Rng,
    pub(super) disk: Disk,
    pub(super) replica: Option<Replica>,
    /// How far each source has come, if it is in contact.
    pub(super) heights: Vec<Option<Height>>,
    /// How far the chain had come when it last started.
    pub(super) started_at: Height,
    /// There is one once the validators have shown all that they must.
    pub(super) closing: Option<Closing>,
}

/// The end of a run, in which the follower must catch up and get one more transfer paid.
#[derive(Clone, Copy)]
pub(super) struct Closing {
    pub(super) since: Micros,
    pub(super) height: Height,
    pub(super) transfer: Option<TransferId>,
}

impl Follower {
    pub(super) fn new(plan: &Plan, cluster: &Cluster) -> Self {
        let (rng, disk) = (seed::rng(plan.seed, "follower", 0), Disk::new(&cluster.chain));
        Self {
            rng,
            disk,
            replica: None,
            heights: vec![None; plan.sources.len()],
            started_at: 0,
            closing: None,
        }
    }

    pub(super) fn start(&mut self, Cluster { chain, allocations, .. }: &Cluster) {
        let ledger =
            Ledger::genesis(chain, allocations.clone(), self.rng.random()).expect("they are the chain's");
        let (ledger, recovered) = (self.disk.replay(chain, ledger), self.disk.recover());
        self.replica = Some(Replica::new(ledger, recovered.finality.as_ref(), self.heights.len()));
    }

    pub(super) fn lose_power(&mut self) {
        self.replica = None;
        self.heights.fill(None);
        self.disk.lose_power(&mut self.rng);
    }
}

/// A receipt's block and proof, and how far the log was durable when it was given.
pub(super) type Announced = (Arc<Block>, Arc<FinalityProof>, Height);

/// Does what a replica asks, until the power fails.
pub(super) struct Wiring<'a> {
    pub(super) disk: &'a mut Disk,
    /// How many more things it gets to do.
    pub(super) fuse: u32,
    pub(super) announced: Vec<Announced>,
}

impl Wiring<'_> {
    fn step(&mut self) -> Result<()> {
        self.fuse = self.fuse.saturating_sub(1);
        ensure!(self.fuse > 0, "the power has failed");
        Ok(())
    }
}

impl Outlet for Wiring<'_> {
    fn append(&mut self, record: Record) -> Result<()> {
        self.step()?;
        self.disk.append(record).map_err(|what| anyhow!("it writes {what}"))
    }

    fn sync(&mut self) -> Result<()> {
        self.step().map(|()| drop(self.disk.sync(self.disk.len())))
    }

    fn announce(&mut self, block: Arc<Block>, proof: Arc<FinalityProof>) -> Result<()> {
        self.step().map(|()| self.announced.push((block, proof, self.disk.durable_height())))
    }
}
