//! The final chain, for any thread to read.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_chain::{
    Block, BlockId, Body, Evidence, Finality, FinalityProof, Header, Height, Register, Slot, Transfer,
    TransferId,
};

use crate::error::{Error, Result};
use crate::ids::IdIndex;
use crate::outlines::Section;
use crate::reader::Reader;
use crate::retention::Leaps;
use crate::unreached::Unreached;

/// A full block takes 6 MB with its ids and its tree.
const CACHED_BLOCKS: usize = 8;
/// A proof with so many descendants is long.
const LONG_PROOF: usize = 4096;

/// Reads final blocks. Calls may wait for the disk. `None` means "not final here yet", and
/// [`Error::Pruned`] that the answer lies below [`Self::first`].
#[derive(Clone)]
pub struct Archive {
    pub(crate) reader: Arc<Reader>,
    pub(crate) ids: Arc<IdIndex>,
    pub(crate) evidence: Arc<Mutex<Vec<Evidence>>>,
    pub(crate) leaps: Arc<Mutex<Leaps>>,
    /// The file system's free bytes, at the last look.
    pub(crate) free: Arc<Mutex<Option<u64>>>,
    /// Whether the last look at the room found the disk nearly full, and a file of the log that only checkpoints hold.
    pub(crate) awaits_room: Arc<Mutex<bool>>,
    unreached: Arc<Unreached>,
    /// The most recently used first.
    cache: Arc<Mutex<VecDeque<Arc<Block>>>>,
    /// The last long proof that was read. A stretch without finality can take longer to read than any asker waits.
    stretch: Arc<Mutex<Option<Arc<FinalityProof>>>>,
    /// The highest certificates in the log. If they are damaged in a stall, no descendant's can stand in.
    highest: Arc<Mutex<Option<Finality>>>,
}

impl Archive {
    pub(crate) fn new(
        reader: Arc<Reader>,
        ids: Arc<IdIndex>,
        evidence: Vec<Evidence>,
        leaps: Leaps,
        unreached: Arc<Unreached>,
    ) -> Self {
        let (evidence, leaps) = (Arc::new(Mutex::new(evidence)), Arc::new(Mutex::new(leaps)));
        let (free, awaits_room, cache, stretch, highest) = Default::default();
        let archive =
            Self { reader, ids, evidence, leaps, free, awaits_room, unreached, cache, stretch, highest };
        archive.measure_free_bytes();
        archive
    }

    /// The height of the last final block.
    pub fn height(&self) -> Height {
        self.reader.tip().height
    }

    /// The slot of the last final block.
    pub fn tip_slot(&self) -> Slot {
        self.reader.tip().slot
    }

    /// The height of the first block that is held, or that will be.
    pub fn first(&self) -> Height {
        self.ids.first()
    }

    fn require(&self, height: Height) -> Result<()> {
        let first = self.first();
        if (1..first).contains(&height) { Err(Error::Pruned { first }) } else { Ok(()) }
    }

    /// What leaps have left behind below [`Self::first`]. Only its headers, certificates and transfers can be read, which
    /// is what the coded archive needs.
    pub fn leaps(&self) -> Leaps {
        self.leaps.lock().clone()
    }

    /// The final blocks above [`Self::height`] that the log has, if damage has shortened the chain.
    pub fn unreached(&self) -> &Unreached {
        &self.unreached
    }

    fn require_or_left(&self, height: Height) -> Result<()> {
        self.require(height).or_else(|pruned| self.leaps.lock().has_left(height).then_some(()).ok_or(pruned))
    }

    /// A final block's header.
    pub fn header(&self, height: Height) -> Result<Option<Header>> {
        self.require_or_left(height)?;
        match height {
            0 => Ok(Some(Header::GENESIS)),
            _ if height > self.height() => Ok(None),
            _ => Ok(Some(self.reader.row(height)?.header)),
        }
    }

    /// A final block's own certificates, if it has any. Damaged ones count as none, but not those that cannot be read.
    pub fn finality(&self, height: Height) -> Result<Option<Finality>> {
        self.require_or_left(height)?;
        if !(1..=self.height()).contains(&height) {
            return Ok(None);
        }
        let (row, reads) = (self.reader.row(height)?, &self.reader.frames.segments.reads);
        // The failure may be another thread's, which only has the caller ask again.
        let failures = reads.failures();
        match self.reader.finality(&row)? {
            None if row.finality_at.is_some() && reads.failures() > failures => {
                Err(Error::CertificatesUnread(height))
            }
            finality => Ok(finality),
        }
    }

    /// Proves a block final, by its own certificates or its nearest descendant's. Genesis has no proof.
    pub fn proof(&self, height: Height) -> Result<Option<FinalityProof>> {
        self.require(height)?;
        let mut headers = Vec::new();
        for height in (height..=self.height()).take_while(|&height| height > 0) {
            let row = self.reader.row(height)?;
            headers.push(row.header);
            let is_its_own = |it: &Finality| it.block() == Some(row.header.id(&self.reader.chain_id));
            let kept = || row.finality_at.and_then(|_| self.highest.lock().clone()).filter(is_its_own);
            let mut finality = self.reader.finality(&row)?.or_else(kept);
            // The first are always read, for certificates may have come since.
            if finality.is_none() && headers.len() > LONG_PROOF {
                finality = self.rest_of_stretch(height, &mut headers);
            }
            if let Some(finality) = finality {
                let proof = FinalityProof { header: headers.remove(0), descendants: headers, finality };
                self.keep_stretch(&proof);
                return Ok(Some(proof));
            }
        }
        Ok(None)
    }

    /// If the kept proof passes `height`, adds its later headers and gives its certificates.
    fn rest_of_stretch(&self, height: Height, headers: &mut Vec<Header>) -> Option<Finality> {
        let kept = self.stretch.lock().clone()?;
        headers.extend(kept.descendants.get(height.checked_sub(kept.header.height)? as usize..)?);
        Some(kept.finality.clone())
    }

    fn keep_stretch(&self, proof: &FinalityProof) {
        let is_part_of = |kept: &Arc<FinalityProof>| {
            kept.finality == proof.finality && kept.header.height <= proof.header.height
        };
        if proof.descendants.len() > LONG_PROOF && !self.stretch.lock().as_ref().is_some_and(is_part_of) {
            *self.stretch.lock() = Some(proof.clone().into());
        }
    }

    /// A final block in full.
    pub fn block(&self, height: Height) -> Result<Option<Arc<Block>>> {
        self.require(height)?;
        let block = match height {
            0 => {
                return Ok(Block::join(&self.reader.chain_id, Header::GENESIS, Body::default()).map(Arc::new));
            }
            _ if height > self.height() => return Ok(None),
            _ => self.cached(height).map_or_else(|| self.reader.block(height).map(Arc::new), Ok)?,
        };
        self.keep(&block);
        Ok(Some(block))
    }

    /// A final block's transfers. This is cheaper than [`Self::block`], for it trusts the checksums and builds no tree.
    pub fn transfers(&self, height: Height) -> Result<Option<Vec<Transfer>>> {
        self.require_or_left(height)?;
        (1..=self.height()).contains(&height).then(|| self.reader.transfers(height)).transpose()
    }

    /// The part of a final block around the transfer at `place`. Where this gives none, [`Self::block`] may still succeed.
    pub fn section(&self, height: Height, place: u32) -> Result<Option<Section>> {
        self.require(height)?;
        if !(1..=self.height()).contains(&height) {
            return Ok(None);
        }
        let row = self.reader.row(height)?;
        self.reader.outlines.section(&row.header, place, |places| self.reader.peek(&row, places))
    }

    /// A final block's register, which takes none of its tree. Where this gives none, [`Self::block`] says why.
    pub fn register(&self, height: Height) -> Result<Option<(Header, Register)>> {
        self.require(height)?;
        let Some((header, transfers)) = self.header(height)?.zip(self.transfers(height)?) else {
            return Ok(None);
        };
        let ids = Transfer::ids(&self.reader.chain_id, transfers.len(), |index| transfers[index].to_bytes());
        Ok(Some((header, Register::new(&ids))).filter(|(_, register)| register.root() == header.register))
    }

    /// The first final block in `slot` or after it.
    pub fn height_from_slot(&self, slot: Slot) -> Result<Option<Height>> {
        let tip = self.reader.tip();
        if slot == 0 || slot > tip.slot {
            return Ok((slot == 0).then_some(0));
        }
        let first = self.first();
        if first > tip.height || (first > 1 && slot <= self.reader.row(first)?.header.parent.slot) {
            return Err(Error::Pruned { first });
        }
        let (mut low, mut high) = (first, tip.height);
        while low < high {
            let middle = low.midpoint(high);
            let found = match self.reader.heights.id(middle, &tip)? {
                Some(block) => block.slot,
                None => self.reader.row(middle)?.header.slot,
            };
            if found < slot { low = middle + 1 } else { high = middle }
        }
        Ok(Some(low))
    }

    /// A final transfer's height and place in its block. `None` is certain up to the height that [`Self::height`]
    /// gave before the call. Once blocks have been dropped, [`Error::Pruned`] takes its place.
    pub fn locate(&self, id: &TransferId) -> Result<Option<(Height, u32)>> {
        self.locate_within(id, 1..=Height::MAX)
    }

    /// The same for a transfer that is valid only at the heights of its `life`. No other block has to be indexed.
    pub fn locate_within(
        &self,
        id: &TransferId,
        life: RangeInclusive<Height>,
    ) -> Result<Option<(Height, u32)>> {
        let tip = self.height();
        self.ids.find(
            id,
            life,
            |height, indexes| if height <= tip { self.index_of(id, height, indexes) } else { Ok(None) },
        )
    }

    /// The next few damaged blocks that keep [`Self::locate`] from answering. They should be fetched again before anyone asks.
    pub fn damaged_blocks(&self) -> Vec<BlockId> {
        let tip = self.reader.tip();
        self.ids
            .stuck_on()
            .into_iter()
            .filter_map(|height| self.reader.heights.id(height, &tip).ok()?)
            .collect()
    }

    /// The height of a damaged block that cannot be asked for yet, because its header and its child's are lost too.
    pub fn take_nameless(&self) -> Option<Height> {
        self.reader.heights.nameless.lock().take()
    }

    /// Takes the `headers` of final blocks, so that those need not be mended one by one from the top down.
    pub fn name_blocks(&self, headers: &[Header]) {
        self.reader.heights.learn_names(headers);
    }

    /// Which of these `indexes` in a block holds the transfer, if any.
    fn index_of(&self, id: &TransferId, height: Height, indexes: &[u32]) -> Result<Option<u32>> {
        let mut candidates = indexes.iter().copied();
        if let Some(block) = self.cached(height) {
            return Ok(candidates.find(|&index| block.body().ids().get(index as usize) == Some(id)));
        }
        let is_it = |transfer: &Transfer| transfer.id(&self.reader.chain_id) == *id;
        for &index in indexes {
            if self.reader.peek(&self.reader.row(height)?, index..index + 1)?.first().is_some_and(is_it) {
                return Ok(Some(index));
            }
        }
        // A mismatch is another id with the same key, or damage. Only the checksums can tell which.
        let transfers = self.reader.transfers(height)?;
        Ok(candidates.find(|&index| transfers.get(index as usize).is_some_and(is_it)))
    }

    /// The misconduct on record, oldest first.
    pub fn evidence(&self) -> Vec<Evidence> {
        self.evidence.lock().clone()
    }

    pub(crate) fn keep_if_highest(&self, finality: &Finality) {
        let mut highest = self.highest.lock();
        if highest.as_ref().is_none_or(|it| it.block() <= finality.block()) {
            *highest = Some(finality.clone());
        }
    }

    /// Makes the next final block readable.
    pub(crate) fn publish(&self, block: &Arc<Block>) {
        self.ids.add(block);
        self.keep(block);
        self.reader.history.add_header(block.header());
        *self.reader.tip.write() = *block.header();
        self.unreached.on_final(block.header());
        self.measure_free_bytes();
    }

    /// A final block, if it is in memory. This never waits for the disk.
    pub fn cached(&self, height: Height) -> Option<Arc<Block>> {
        self.cache.lock().iter().find(|block| block.header().height == height).cloned()
    }

    fn keep(&self, block: &Arc<Block>) {
        self.reader.outlines.keep(block);
        let mut cache = self.cache.lock();
        cache.retain(|held| held.id() != block.id());
        cache.push_front(block.clone());
        cache.truncate(CACHED_BLOCKS);
    }
}

impl std::fmt::Debug for Archive {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Archive").field("height", &self.height()).finish_non_exhaustive()
    }
}
