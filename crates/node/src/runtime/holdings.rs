//! The validator's disk as its archivist sees it: the log's blocks, the shares, the sample, the rescued blocks, and the room for them.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tidewater_api::FinalBlock;
use tidewater_archive::{Archivist, Disk, Sample, Space, Volume, volume_blocks};
use tidewater_chain::{
    Batch, Block, BlockId, Body, DEFAULT_BLOCK_LIMIT, Finality, FinalityProof, Hash, Header, Height,
    HistoryPath, TRANSFER_BYTES, Transfer,
};
use tidewater_server::report_failure;
use tidewater_store::{Error, Rescued, Room, Samples, Shares};
use tidewater_validator::Event;

use super::Handle;
use crate::Config;

/// For how long a look at the room holds, while nothing is dropped.
const ROOM_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(600);

pub(super) const NOT_FINAL: &str = "the block is not final on this validator's chain";

/// Those of the very block of `proof`, if it has any.
pub(super) fn own_certificates(proof: &FinalityProof) -> Option<&Finality> {
    Some(&proof.finality).filter(|it| proof.descendants.is_empty() && !it.certificates().is_empty())
}

/// Which blocks stay whole in the log.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Retention {
    /// So many of the latest always do.
    pub(super) blocks: Height,
    /// Older ones do while the disk has room, and the log and the sample are smaller than this.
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

    /// Half of the room for blocks beyond the `retained` bytes.
    fn sample_bytes(&self, room: Room, retained: u64) -> u64 {
        let all = (room.free + room.returning + room.held).saturating_sub(room.reserve());
        all.min(self.most_bytes.unwrap_or(u64::MAX)).saturating_sub(retained) / 2
    }
}

/// At half of the last reserve the validator takes no blocks, and without blocks no room comes back. That reserve shrinks with the
/// log, though old volumes do not, so only room for a few full ones is ample.
fn space(room: Room, full_volume: u64, promised: u64) -> Space {
    if room.free < (room.last_reserve() * 5 / 8).max(promised) {
        Space::Exhausted
    } else if room.free < room.last_reserve().max((3 * full_volume).min(room.reserve() / 2)) + promised {
        Space::Scant
    } else {
        Space::Ample
    }
}

pub(super) struct Holdings<'a> {
    pub(super) node: &'a Handle,
    shares: Shares,
    rescued: Rescued,
    samples: Samples,
    pub(super) room: Option<Room>,
    /// What the blocks that are always retained take of it.
    retained_bytes: Option<u64>,
    /// From which block on the room was measured, and when.
    measured: Option<(Height, Instant)>,
    warned_of_room_at: Option<Instant>,
}

impl<'a> Holdings<'a> {
    pub(super) fn new(node: &'a Handle, shares: Shares, rescued: Rescued, samples: Samples) -> Self {
        Self {
            node,
            shares,
            rescued,
            samples,
            room: None,
            retained_bytes: None,
            measured: None,
            warned_of_room_at: None,
        }
    }

    /// Checks a block from the operator. One that our chain lacks goes to the validator, and any other is kept among the
    /// rescued. Says no if those take a quarter of the free room already.
    pub(super) fn restore(
        &self,
        archivist: &mut Archivist,
        FinalBlock { proof, transfers }: FinalBlock,
    ) -> Result<bool> {
        let chain = &*self.node.chain;
        archivist.admit(self, &proof).context(NOT_FINAL)?;
        let body = Body::from(&Batch::new(&chain.id(), transfers.unwrap_or_default()));
        let block =
            Block::join(&chain.id(), proof.header, body).context("these are not the block's transfers")?;
        let own = own_certificates(&proof).cloned();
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

    /// Whether a block from before the last leap is not known to be the chain's. To the archivist it is one that cannot be read.
    fn is_set_aside(&self, height: Height) -> bool {
        let Handle { archive, chain, .. } = self.node;
        height <= self.base()
            && self.stored_header(height).is_none_or(|it| archive.is_true(chain, &it) != Some(true))
    }

    /// A header from outside the shares that may tie the blocks below it, though it is not tied itself yet.
    pub(super) fn candidate_header(&self, height: Height) -> Option<Header> {
        self.loose_entry(height).map(|it| it.0).filter(|it| self.is_true(it) != Some(false))
    }

    fn stored_header(&self, height: Height) -> Option<Header> {
        self.found(self.node.archive.header(height)).or_else(|| Some(self.loose_entry(height)?.0))
    }

    fn loose_entry(&self, height: Height) -> Option<(Header, Option<Finality>)> {
        self.found(self.rescued.entry(height)).or_else(|| self.found(self.samples.entry(height)))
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
            let Handle { archive, chain, retention, .. } = self.node;
            let of_log = archive.room(first, chain.slot_time());
            self.room = of_log.map(|it| Room { held: it.held + self.samples.bytes(), ..it });
            self.room.into_iter().for_each(|room| archive.note_room(room));
            let retained = chain.retained(retention.blocks, archive.height());
            self.retained_bytes = archive.bytes_from(archive.height().saturating_sub(retained));
            self.measured = Some((first, Instant::now()));
        }
        !self.node.retention.wants_room(self.room)
    }

    fn space(&mut self, promised: u64) -> Space {
        let Some(free) = self.node.archive.measure_free_bytes() else { return Space::Ample };
        let (chain, log) = (&self.node.chain, self.room.map_or(0, |it| it.held + it.returning));
        let full_volume = volume_blocks(chain) * chain.scaled((DEFAULT_BLOCK_LIMIT * TRANSFER_BYTES) as u64);
        let space = space(Room { free, returning: 0, held: log, daily: 0 }, full_volume, promised);
        if space != Space::Ample && self.warned_of_room_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            tracing::warn!(
                free_mb = free >> 20,
                "new shares of old blocks, and so any hand-over, are held back until the disk has more room"
            );
            self.warned_of_room_at = Some(Instant::now());
        }
        space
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

    fn sample(&mut self) -> Option<&mut dyn Sample> {
        Some(self)
    }

    fn is_sampled(&self, height: Height) -> bool {
        self.samples.has(height)
    }

    fn header(&self, height: Height) -> Option<Header> {
        self.stored_header(height).filter(|_| !self.is_set_aside(height))
    }

    fn final_hash(&self, height: Height) -> Option<Hash> {
        self.node.archive.tied_hash(&self.node.chain, height)
    }

    fn history_path(&self, height: Height, hash: Hash) -> Option<HistoryPath> {
        self.node.archive.history_path(&self.node.chain, height, BlockId { slot: 0, hash })
    }

    fn keep_history_path(&mut self, height: Height, path: &HistoryPath) {
        self.node.archive.keep_history_path(&self.node.chain, height, path);
    }

    fn is_true(&self, header: &Header) -> Option<bool> {
        self.node.archive.is_true(&self.node.chain, header)
    }

    fn may_be_misled(&self) -> bool {
        self.node.archive.ends_before_a_retirement(&self.node.chain)
    }

    fn certificates(&self, height: Height) -> Option<Option<Finality>> {
        (!self.is_set_aside(height)).then_some(())?;
        self.found(self.node.archive.finality(height).map(Some)).or_else(|| Some(self.loose_entry(height)?.1))
    }

    fn transfers(&self, height: Height) -> Option<Vec<Transfer>> {
        (!self.is_set_aside(height)).then_some(())?;
        self.found(self.node.archive.transfers(height))
            .or_else(|| self.found(self.rescued.transfers(height)))
            .or_else(|| self.found(self.samples.transfers(height)))
    }

    fn scraps(&self, height: Height) -> Option<Vec<u8>> {
        self.found(self.node.archive.scraps(height))
    }

    fn recent(&self, height: Height) -> Option<Arc<Block>> {
        self.node.archive.cached(height).filter(|_| !self.is_set_aside(height))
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

impl Sample for Holdings<'_> {
    fn volumes(&self) -> Vec<Volume> {
        self.samples.volumes()
    }

    /// A copy takes its room at once, and the log gives it back only later. So none is made deep in the reserve.
    fn room(&self) -> Option<i64> {
        let room = self.room?;
        let most = self.node.retention.sample_bytes(room, self.retained_bytes?);
        Some(most as i64 - self.samples.bytes() as i64)
            .filter(|&left| left < 0 || room.free >= room.reserve() / 2)
    }

    fn copy(&mut self, height: Height) -> io::Result<Option<usize>> {
        let Some((header, transfers)) = self.header(height).zip(self.transfers(height)) else {
            return Ok(None);
        };
        self.samples
            .add(header, self.certificates(height).flatten(), &transfers)
            .map_err(io::Error::other)?;
        Ok(Some(size_of_val(&transfers[..])))
    }

    fn remove(&mut self, volume: Volume) -> io::Result<()> {
        self.samples.remove(volume).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_is_all_but_full_has_no_ample_space_however_small_its_log_is() {
        let with = |free: u64, promised: u64| {
            space(Room { free: free << 20, returning: 0, held: 1 << 20, daily: 0 }, 245 << 20, promised << 20)
        };
        assert_eq!(
            [with(1000, 0), with(500, 0), with(500, 600)],
            [Space::Ample, Space::Scant, Space::Exhausted]
        );
    }

    /// A known issue. The room must hold three full volumes, though those of a quiet chain are small.
    #[test]
    #[should_panic(expected = "left: Scant")]
    fn a_small_hand_over_has_ample_space_on_a_small_disk_that_is_nearly_empty() {
        let room = Room { free: 693 << 20, returning: 0, held: 7 << 20, daily: 0 };
        assert_eq!(space(room, 245 << 20, 1 << 20), Space::Ample);
    }

    #[test]
    fn the_sample_gets_half_of_what_the_reserve_the_cap_and_the_retained_blocks_leave() {
        let room = Room { free: 200 << 30, returning: 50 << 30, held: 750 << 30, daily: 0 };
        let gb = |most: Option<u64>, retained: u64| {
            Retention { blocks: 0, most_bytes: most.map(|it| it << 30) }.sample_bytes(room, retained << 30)
                >> 30
        };
        assert_eq!([gb(None, 50), gb(Some(250), 50), gb(Some(0), 0), gb(None, 800)], [350, 100, 0, 0]);
    }
}
