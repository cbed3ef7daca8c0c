//! The validator's disk as its archivist sees it: the log's blocks, the shares, the rescued blocks, and the room for them.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_api::FinalBlock;
use tidewater_archive::{Disk, Volume};
use tidewater_chain::{Batch, Block, Body, Finality, Header, Height, Transfer};
use tidewater_server::report_failure;
use tidewater_store::{Error, Rescued, Room, Shares};
use tidewater_validator::Event;

use super::Handle;
use crate::Config;

/// For how long a look at the room holds, while nothing is dropped.
const ROOM_INTERVAL: Duration = Duration::from_secs(1);

/// Which blocks stay whole in the log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Retention {
    /// So many of the latest always do.
    pub(super) blocks: Height,
    /// Older ones do while the disk has room, and the log is smaller than this.
    most_bytes: Option<u64>,
}

impl Retention {
    pub(crate) fn of(config: &Config) -> Self {
        Self {
            blocks: config.retain_blocks,
            most_bytes: config.max_log_gb.map(|gb| gb.saturating_mul(1_000_000_000)),
        }
    }

    /// If the `room` cannot be measured, blocks stay, unless none at all were to be kept.
    pub(super) fn wants_room(&self, room: Option<Room>) -> bool {
        let held = room.map_or(0, |it| it.held);
        self.most_bytes.is_some_and(|most| held >= most) || room.is_some_and(|it| it.is_short())
    }
}

pub(super) struct Holdings<'a> {
    pub(super) node: &'a Handle,
    shares: Shares,
    rescued: Rescued,
    pub(super) room: Option<Room>,
    /// From which block on that was measured, and when.
    measured: Option<(Height, Instant)>,
}

impl<'a> Holdings<'a> {
    pub(super) fn new(node: &'a Handle, shares: Shares, rescued: Rescued) -> Self {
        Self { node, shares, rescued, room: None, measured: None }
    }

    /// Checks a block from the operator. One that our chain lacks goes to the validator, and any other is kept among the
    /// rescued. Says no if those take a quarter of the free room already.
    pub(super) fn restore(&self, FinalBlock { proof, transfers }: FinalBlock) -> Result<bool> {
        let chain = &*self.node.chain;
        proof.verify(chain).context("the block is not final on this validator's chain")?;
        let body = Body::from(&Batch::new(&chain.id(), transfers.unwrap_or_default()));
        let block =
            Block::join(&chain.id(), proof.header, body).context("these are not the block's transfers")?;
        let own = proof.descendants.is_empty().then_some(proof.finality);
        if proof.header.height > self.tip() {
            self.node.inbox.report(Event::Archived(block.into(), own.map(Box::new)));
            return Ok(true);
        }
        if self.node.archive.measure_free_bytes().is_some_and(|free| 3 * self.rescued.bytes() >= free) {
            return Ok(false);
        }
        self.rescued.put(proof.header, own, block.body().transfers())?;
        if let Err(Error::Damaged { .. }) = self.node.archive.transfers(proof.header.height) {
            self.node.inbox.report(Event::Damaged(block.id()));
            self.node.inbox.report(Event::Archived(block.into(), None));
        }
        Ok(true)
    }

    fn found<T>(&self, read: Result<Option<T>, Error>) -> Option<T> {
        read.inspect_err(|error| report_failure(error, self.node)).ok()?
    }
}

impl Disk for Holdings<'_> {
    fn first(&self) -> Height {
        self.node.archive.first()
    }

    fn base(&self) -> Height {
        self.node.archive.leaps().base
    }

    fn left_behind(&self) -> Vec<Range<Height>> {
        self.node.archive.leaps().left_behind
    }

    fn tip(&self) -> Height {
        self.node.archive.height()
    }

    fn has_room_from(&mut self, first: Height) -> bool {
        if self.measured.is_none_or(|(from, at)| from != first || at.elapsed() >= ROOM_INTERVAL) {
            self.room = self.node.archive.room(first, self.node.chain.slot_time());
            self.measured = Some((first, Instant::now()));
        }
        !self.node.retention.wants_room(self.room)
    }

    fn next_rescued(&self, height: Height) -> Option<Height> {
        self.rescued.next(height)
    }

    fn rescue(&mut self, height: Height) -> io::Result<bool> {
        let Some((header, transfers)) = self.header(height).zip(self.transfers(height)) else {
            return Ok(false);
        };
        self.rescued
            .put(header, self.certificates(height).flatten(), &transfers)
            .map_err(io::Error::other)?;
        Ok(true)
    }

    fn release(&mut self, heights: RangeInclusive<Height>) -> io::Result<()> {
        self.rescued.release(heights).map_err(io::Error::other)
    }

    fn header(&self, height: Height) -> Option<Header> {
        self.found(self.node.archive.header(height))
            .or_else(|| Some(self.found(self.rescued.entry(height))?.0))
    }

    fn certificates(&self, height: Height) -> Option<Option<Finality>> {
        self.found(self.node.archive.finality(height).map(Some))
            .or_else(|| Some(self.found(self.rescued.entry(height))?.1))
    }

    fn transfers(&self, height: Height) -> Option<Vec<Transfer>> {
        self.found(self.node.archive.transfers(height)).or_else(|| self.found(self.rescued.transfers(height)))
    }

    fn scraps(&self, height: Height) -> Option<Vec<u8>> {
        self.found(self.node.archive.scraps(height))
    }

    fn recent(&self, height: Height) -> Option<Arc<Block>> {
        self.node.archive.cached(height)
    }

    fn size(&self, volume: Volume) -> Option<u64> {
        self.found(self.shares.size(volume).map(Some))
    }

    fn read(&self, volume: Volume, offset: u64, length: usize) -> Option<Vec<u8>> {
        self.found(self.shares.read(volume, offset, length).map(Some))
    }

    fn evict(&mut self, volume: Volume) -> bool {
        self.found(self.shares.evict(volume).map(Some)).is_some()
    }

    fn append(&mut self, volume: Volume, bytes: &[u8]) -> io::Result<()> {
        self.shares.append(volume, bytes).map_err(io::Error::other)
    }

    fn discard(&mut self, volume: Volume) -> io::Result<()> {
        self.shares.discard(volume).map_err(io::Error::other)
    }

    fn publish(&mut self, volume: Volume) -> io::Result<()> {
        self.shares.publish(volume).map_err(io::Error::other)
    }
}
