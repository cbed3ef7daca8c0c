//! A log of whole records, which gives back after a restart what the real store would.
//!
//! It has the store's limits, from [`retention`]. They count slots and blocks, so small blocks meet them as soon as full ones.
//! Two are left out. The store syncs unasked when much is waiting, and here a power cut may take all of that too. And it keeps
//! only so much evidence, which no validator reads back.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{
    Batch, Block, BlockId, Body, Certificate, Chain, EpochRecord, Evidence, Finality, Hash, Header, Height,
    HistoryPeaks, Manifest, PartId, Reached, Record, Recovered, SignedVote, SigningState, Slot,
    TRANSFER_BYTES, epoch_of, first_of_epoch,
};
use tidewater_ledger::{Ledger, Snapshot};
use tidewater_snapshot::{Image, restore};
use tidewater_store::retention::{self, Leaps, MAX_RECORD_BYTES, Parts};
use tidewater_validator::{Answer, PROOFS_PER_QUERY, Query};

use super::anchor::{Anchor, Finding, Stamp};
use super::saved::SavedSnapshot;
use super::shelf::Shelf;

/// What can happen to a disk while its validator is down.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Mishap {
    /// Restored from its backup, or else from any earlier copy. Nothing on the disk betrays that.
    Old,
    Empty,
    /// One record fails its checksum.
    Damaged,
}

#[derive(Debug, Clone)]
pub(super) enum Entry {
    Block(Arc<Block>),
    Final(BlockId, Option<Finality>),
    Upgrade(Height, Finality),
    Vote(SignedVote),
    Certificate(Certificate),
    Leading(Slot),
    Fence(Slot),
    LastingFence(Slot),
    Revocation,
    /// The store keeps these twice, in files of their own, so no damage touches them.
    Epoch(EpochRecord),
    History(HistoryPeaks),
    DroppedBelow(Height),
    /// The chain goes on from this snapshot, which is kept as pages.
    Leap(Arc<(Manifest, Vec<Vec<u8>>)>),
    /// A record that cannot be read.
    Hole,
    /// Another, whose head still says that it was no pledge.
    Gap,
}

impl Entry {
    /// Whether it says, or may have said, what we have signed.
    fn is_pledge(&self) -> bool {
        matches!(self, Self::Vote(_) | Self::Leading(_) | Self::Fence(_) | Self::Revocation | Self::Hole)
    }
}

pub(super) struct Final {
    pub(super) block: Arc<Block>,
    pub(super) finality: Option<Finality>,
    place: usize,
}

pub(super) struct Disk {
    chain_id: Hash,
    chain: Arc<Chain>,
    log: Vec<Entry>,
    /// One for each entry, and the last that was given out.
    stamps: Vec<Stamp>,
    last_stamp: Stamp,
    /// How many entries are durable.
    synced: usize,
    backup: Option<(Vec<Entry>, Vec<Stamp>, Shelf)>,
    /// What was beside the anchor when that was made.
    signing_at_backup: Option<SigningState>,
    /// It is on no disk, so no mishap touches it.
    anchor: Anchor,
    /// What its operator knows: that it is a copy, and its validator has passed no fence since.
    is_restored: bool,
    /// And that its machine has been down, and its validator has not been back to voting since.
    is_rebooted: bool,
    /// At the next start only.
    pub(super) fails_to_read: bool,
    parts: Parts<Arc<Batch>>,
    /// Each block, and its first place in the log.
    blocks: BTreeMap<BlockId, (Arc<Block>, usize)>,
    /// The block that the chain last leapt to, or else the genesis, and how many entries the log had with that.
    base: (Header, usize),
    /// From the one after it.
    finals: Vec<Final>,
    /// The highest slot that any entry calls final.
    decided: Slot,
    /// The last block that has been given up. The model keeps it and those before it, to make a ledger and for the oracle.
    dropped: Height,
    leaps: Leaps,
    /// Every block from before a leap, whether or not it is still left behind.
    earlier: BTreeMap<Height, Final>,
    pub(super) shelf: Shelf,
    pub(super) snapshot: SavedSnapshot,
    /// Final blocks that fail their checksums until they are written again.
    pub(super) rotten: BTreeSet<BlockId>,
    /// All that was ever written, which no mishap touches.
    pub(super) evidence: Vec<Evidence>,
}

impl Disk {
    /// What `init` leaves.
    pub(super) fn new(chain: &Arc<Chain>) -> Self {
        let (parts, blocks, finals, rotten, evidence) = Default::default();
        Self {
            chain_id: chain.id(),
            chain: chain.clone(),
            log: vec![Entry::Fence(0)],
            stamps: vec![0],
            last_stamp: 0,
            synced: 1,
            backup: None,
            signing_at_backup: None,
            anchor: Anchor::at(&[0], Some(SigningState::default())),
            is_restored: false,
            is_rebooted: false,
            fails_to_read: false,
            parts,
            blocks,
            base: (Header::GENESIS, 0),
            finals,
            decided: 0,
            dropped: 0,
            leaps: Leaps::default(),
            earlier: BTreeMap::new(),
            shelf: Shelf::default(),
            snapshot: SavedSnapshot::default(),
            rotten,
            evidence,
        }
    }

    /// All that is durable, on another machine whose anchor vouches for it.
    pub(super) fn copy(&self) -> Self {
        let (log, stamps) = (self.log[..self.synced].to_vec(), self.stamps[..self.synced].to_vec());
        let (anchor, shelf) = (Anchor::at(&stamps, None), self.shelf.clone());
        let mut copy =
            Self { log, stamps, last_stamp: self.last_stamp, anchor, shelf, ..Self::new(&self.chain) };
        copy.shelf.lose_power();
        copy.reindex();
        copy
    }

    pub(super) fn len(&self) -> usize {
        self.log.len()
    }

    pub(super) fn is_restored(&self) -> bool {
        self.is_restored
    }

    pub(super) fn is_rebooted(&self) -> bool {
        self.is_rebooted
    }

    pub(super) fn finals(&self) -> &[Final] {
        &self.finals
    }

    /// The height that it last leapt to, or 0.
    pub(super) fn base(&self) -> Height {
        self.base.0.height
    }

    pub(super) fn height(&self) -> Height {
        self.base() + self.finals.len() as Height
    }

    /// While a leap is not yet durable, this says too little.
    pub(super) fn durable_height(&self) -> Height {
        let above = self.finals.partition_point(|it| it.place < self.synced) as Height;
        if self.base.1 <= self.synced { self.base() + above } else { 0 }
    }

    /// Whether `block` and all its ancestors are durable, and a restart would give them back.
    pub(super) fn holds_durably(&self, block: BlockId) -> bool {
        let (tip, unsettled) = (self.tip().slot, BTreeMap::from_iter(self.unsettled()));
        let mut next = block;
        while next != self.base.0.id(&self.chain_id) || self.base.1 > self.synced {
            if next.slot > tip && !unsettled.contains_key(&next) {
                return false;
            }
            let Some((held, _)) = self.blocks.get(&next).filter(|(_, place)| *place < self.synced) else {
                return false;
            };
            if self
                .final_at(held.header().height)
                .is_some_and(|it| it.block.id() == next && it.place < self.synced)
            {
                break;
            }
            next = held.header().parent;
        }
        true
    }

    fn final_at(&self, height: Height) -> Option<&Final> {
        self.finals.get(height.checked_sub(self.base() + 1)? as usize)
    }

    /// A block that has become final here, even if it has been dropped since.
    pub(super) fn ever_final(&self, height: Height) -> Option<&Final> {
        self.final_at(height).or(self.earlier.get(&height))
    }

    /// The first block that it holds whole.
    pub(super) fn first(&self) -> Height {
        self.dropped + 1
    }

    pub(super) fn whole(&self, height: Height) -> Option<&Final> {
        self.final_at(height).filter(|_| height > self.dropped)
    }

    pub(super) fn left_behind(&self) -> Vec<Range<Height>> {
        self.leaps.left_behind.clone()
    }

    /// The first block that its archivist can read.
    pub(super) fn oldest(&self) -> Height {
        self.leaps.oldest().unwrap_or(self.first())
    }

    pub(super) fn whole_or_left(&self, height: Height) -> Option<&Final> {
        self.whole(height).or(self.earlier.get(&height).filter(|_| self.leaps.has_left(height)))
    }

    pub(super) fn drop_below(&mut self, first: Height) {
        self.push(Entry::DroppedBelow(first));
        let last = self.final_at(self.dropped).map_or(0, |it| it.block.id().slot);
        self.rotten.retain(|block| block.slot > last);
    }

    pub(super) fn tip(&self) -> BlockId {
        self.finals.last().map_or_else(|| self.base.0.id(&self.chain_id), |tip| tip.block.id())
    }

    /// Fails where the real store would stop the validator.
    pub(super) fn append(&mut self, record: Record) -> Result<(), String> {
        // A window that is claimed is led before the fence is synced.
        let supersedes = matches!(record, Record::Leading(_)) && self.fence().is_none();
        if supersedes || matches!(record, Record::Fence(_) | Record::Trust) {
            self.anchor.cast();
        }
        let entry = match record {
            Record::Part { batch, .. } if batch.ids().len() * TRANSFER_BYTES > MAX_RECORD_BYTES => {
                return Err(format!("a part of {} transfers", batch.ids().len()));
            }
            Record::Part { id, slot, batch } => {
                self.parts.insert(id, slot, self.height(), batch);
                return Ok(());
            }
            Record::Block { header, parts } => {
                let block =
                    self.join(header, &parts).ok_or_else(|| format!("{header:?} without its parts"))?;
                self.rotten.remove(&block.id());
                Entry::Block(Arc::new(block))
            }
            Record::Final { block, .. } if block.header().parent != self.tip() => {
                return Err(format!("final block {:?}, which does not follow the last one", block.id()));
            }
            Record::Final { block, finality } => {
                if !self.blocks.contains_key(&block.id()) {
                    self.push(Entry::Block(block.clone()));
                }
                self.parts.on_final(block.header());
                Entry::Final(block.id(), finality)
            }
            Record::Upgrade { height, finality } => {
                if self.final_at(height).map(|it| it.block.id()) != finality.block() {
                    return Err(format!("certificates of {:?} for height {height}", finality.block()));
                }
                Entry::Upgrade(height, finality)
            }
            Record::Vote(vote) => Entry::Vote(vote),
            Record::Certificate(certificate) => Entry::Certificate(certificate),
            Record::Leading(slot) => Entry::Leading(slot),
            Record::Fence(slot) => Entry::Fence(slot),
            Record::LastingFence(slot) => Entry::LastingFence(slot),
            Record::Trust | Record::ChangesKnown(_) => return Ok(()),
            Record::Epoch(record) => Entry::Epoch(record),
            Record::History(peaks) => Entry::History(peaks),
            Record::Revocation => Entry::Revocation,
            Record::Evidence(evidence) => {
                self.evidence.push(evidence);
                return Ok(());
            }
        };
        self.push(entry);
        Ok(())
    }

    pub(super) fn leap(&mut self, snapshot: Snapshot) -> Result<(), String> {
        let image = Image::new(snapshot);
        if image.height() <= self.height() {
            return Err(format!("a leap from height {} to {}", self.height(), image.height()));
        }
        self.rotten.clear();
        self.push(Entry::Leap(Arc::new((image.manifest(), image.pages(0).map(|it| it.encode()).collect()))));
        Ok(())
    }

    fn join(&self, header: Header, parts: &[PartId]) -> Option<Block> {
        let mut body = Body::default();
        self.parts.get(parts)?.iter().for_each(|part| body.extend(part));
        Block::join(&self.chain_id, header, body)
    }

    fn new_stamp(&mut self) -> Stamp {
        self.last_stamp += 1;
        self.last_stamp
    }

    fn push(&mut self, entry: Entry) {
        let stamp = self.new_stamp();
        self.stamps.push(stamp);
        self.index(entry);
    }

    fn index(&mut self, entry: Entry) {
        let place = self.log.len();
        match &entry {
            Entry::Block(block) => drop(self.blocks.entry(block.id()).or_insert((block.clone(), place))),
            Entry::Final(id, finality) => {
                self.decided = self.decided.max(id.slot);
                if let Some((block, _)) =
                    self.blocks.get(id).filter(|(block, _)| block.header().parent == self.tip())
                {
                    self.finals.push(Final { block: block.clone(), finality: finality.clone(), place });
                }
            }
            Entry::DroppedBelow(first) => {
                self.dropped = self.dropped.max((first - 1).min(self.height()));
                self.leaps.drop_below(*first);
            }
            Entry::Leap(snapshot) => {
                self.leaps.leap(self.first()..self.height() + 1, snapshot.0.header.height);
                self.earlier.extend(self.finals.drain(..).map(|it| (it.block.header().height, it)));
                self.base = (snapshot.0.header, place + 1);
                (self.decided, self.dropped) = (self.decided.max(self.base.0.slot), self.base());
            }
            Entry::Upgrade(height, finality) => {
                let place = height.checked_sub(self.base() + 1);
                if let Some(upgraded) = place.and_then(|place| self.finals.get_mut(place as usize)) {
                    upgraded.finality = Some(finality.clone());
                }
            }
            _ => {}
        }
        self.log.push(entry);
    }

    /// Makes the first `length` entries durable, and returns those that were not yet.
    pub(super) fn sync(&mut self, length: usize) -> Vec<Entry> {
        let from = self.synced;
        self.synced = from.max(length);
        let entries = &self.log[from..self.synced];
        if !entries.is_empty() {
            self.anchor.on_synced(&self.stamps[..self.synced]);
        }
        self.is_restored &= !entries.iter().any(|entry| matches!(entry, Entry::Fence(_)));
        self.is_rebooted &= !entries.iter().any(|entry| matches!(entry, Entry::Fence(_) | Entry::Vote(_)));
        entries.to_vec()
    }

    /// Of what was not synced, any first part survives: the store cuts a torn record off, with all that follows it.
    pub(super) fn lose_power(&mut self, rng: &mut impl Rng) -> Vec<Entry> {
        let survivors = self.sync(rng.random_range(self.synced..=self.log.len()));
        self.log.truncate(self.synced);
        self.shelf.lose_power();
        self.reindex();
        survivors
    }

    /// The anchor is in memory, so it outlasts a process but not its machine.
    pub(super) fn reboot(&mut self) {
        (self.anchor, self.is_rebooted) = (Anchor::default(), true);
    }

    /// The machine's memory has been put back with its disk, so the two agree.
    pub(super) fn roll_back_anchor(&mut self) {
        self.anchor = Anchor::at(&self.stamps, self.signing_at_backup.clone());
    }

    pub(super) fn remember(&mut self, state: SigningState) {
        self.anchor.signing = Some(state);
    }

    pub(super) fn back_up(&mut self) {
        self.signing_at_backup = self.anchor.signing.clone();
        self.backup =
            Some((self.log[..self.synced].to_vec(), self.stamps[..self.synced].to_vec(), self.shelf.clone()));
    }

    pub(super) fn restore_shares(&mut self) {
        self.shelf = self.backup.as_ref().map(|it| it.2.clone()).unwrap_or_default();
        self.shelf.lose_power();
    }

    pub(super) fn suffer(&mut self, mishap: Mishap, rng: &mut impl Rng) {
        let length = self.log.len();
        let reach = if rng.random() { length } else { length.min(20) };
        let place = length - rng.random_range(reach.min(1)..=reach);
        match mishap {
            Mishap::Old => match &self.backup {
                Some(backup) => (self.log, self.stamps, self.shelf) = backup.clone(),
                None => self.log.truncate(place.max(1)),
            },
            Mishap::Empty => (self.log, self.shelf, self.snapshot) = Default::default(),
            Mishap::Damaged if place < length && !matches!(self.log[place], Entry::Epoch(_)) => {
                // A record's head says whether it was a pledge. If that survives and says no, the log keeps its fence.
                let is_harmless = !self.log[place].is_pledge() && rng.random();
                self.log[place] = if is_harmless { Entry::Gap } else { Entry::Hole };
                self.stamps[place] = self.new_stamp();
            }
            Mishap::Damaged => {}
        }
        self.is_restored |= mishap == Mishap::Old;
        self.rotten.clear();
        self.shelf.lose_power();
        if mishap == Mishap::Damaged {
            self.shelf.spoil(rng);
        }
        self.reindex();
    }

    /// Spoils every record of the final block at `height`, and nothing else.
    #[cfg(test)]
    pub(super) fn damage_block(&mut self, height: Height) {
        let id = self.final_at(height).expect("the block is final").block.id();
        for place in 0..self.log.len() {
            if matches!(&self.log[place], Entry::Block(block) if block.id() == id) {
                (self.log[place], self.stamps[place]) = (Entry::Gap, self.new_stamp());
            }
        }
        self.reindex();
    }

    fn reindex(&mut self) {
        (self.parts, self.blocks, self.finals, self.decided, self.dropped) = Default::default();
        (self.base, self.leaps, self.earlier) = ((Header::GENESIS, 0), Leaps::default(), BTreeMap::new());
        std::mem::take(&mut self.log).into_iter().for_each(|entry| self.index(entry));
        self.stamps.truncate(self.log.len());
        self.synced = self.log.len();
    }

    /// Takes a ledger from genesis to the last final block.
    pub(super) fn replay(&self, chain: &Chain, mut ledger: Ledger) -> Ledger {
        if let Some(Entry::Leap(snapshot)) = self.log[..self.base.1].last() {
            ledger = restore(chain, &snapshot.0, snapshot.1.clone(), 0).expect("they are its own pages");
        }
        for stored in &self.finals {
            ledger.finalize(&stored.block).expect("the validator applied it before it wrote it");
        }
        ledger
    }

    /// The blocks above the tip that a restart gives back.
    fn unsettled(&self) -> impl Iterator<Item = (BlockId, &Arc<Block>)> {
        let tip = self.tip().slot;
        let above = self.blocks.range(BlockId { slot: tip + 1, hash: Hash::ZERO }..);
        retention::recovered(
            above.map(|(id, (block, _))| (*id, block)),
            self.chain.timeline(),
            tip,
            self.decided,
        )
    }

    /// From which slot the log claims to be complete.
    fn fence(&self) -> Option<Slot> {
        self.log.iter().rev().find_map(|entry| match entry {
            Entry::Fence(slot) => Some(Some(*slot)),
            Entry::Revocation | Entry::Hole => Some(None),
            _ => None,
        })?
    }

    /// Does what the store does at a start.
    pub(super) fn open(&mut self) -> Recovered {
        let finding = self.anchor.judge(&self.stamps[..self.synced]);
        if finding == Finding::Old && self.fence().is_some() {
            self.push(Entry::Revocation);
            self.sync(self.log.len());
        }
        if std::mem::take(&mut self.fails_to_read) {
            return Recovered { fence: None, ..self.recover() };
        }
        Recovered {
            is_anchored: finding == Finding::Whole,
            signing: self.anchor.signing.clone(),
            ..self.recover()
        }
    }

    pub(super) fn epochs(&self) -> Vec<EpochRecord> {
        let (mut kept, mut tip, chain) =
            (Vec::new(), Header::GENESIS, LazyCell::new(|| self.chain.at_genesis()));
        for entry in &self.log {
            match entry {
                Entry::Final(id, _) => tip = self.blocks.get(id).map_or(tip, |it| *it.0.header()),
                Entry::Epoch(record) if !kept.contains(record) => {
                    chain.restore_epochs(std::slice::from_ref(record)).expect("they are in order");
                    retention::add_epoch_record(&chain, &tip, &mut kept, record.clone());
                }
                _ => {}
            }
        }
        kept
    }

    fn reached(&self) -> Reached {
        let mut reached = Reached::default();
        self.earlier.values().chain(&self.finals).for_each(|it| reached.note(it.block.header()));
        for entry in &self.log {
            match entry {
                Entry::Leap(snapshot) => reached.note(&snapshot.0.header),
                Entry::Epoch(EpochRecord::End(end)) => reached.note(&end.boundary),
                _ => {}
            }
        }
        reached
    }

    /// The peaks at the tip: from the latest that peers have given, or else from the genesis, if it has had every block since.
    fn history(&self) -> Option<HistoryPeaks> {
        let given = self.log.iter().rev().find_map(|entry| match entry {
            Entry::History(peaks) if peaks.blocks() <= self.height() => Some(peaks.clone()),
            _ => None,
        });
        let mut peaks = given.unwrap_or_default();
        for height in peaks.blocks() + 1..=self.height() {
            peaks.push(&self.final_at(height).or(self.earlier.get(&height))?.block.id().hash);
        }
        Some(peaks)
    }

    /// Whether a restart would know that the epoch before that of `slot` has ended.
    pub(super) fn has_begun_epoch_of(&self, slot: Slot) -> bool {
        let ends = |entry: &Entry| match entry {
            Entry::Epoch(EpochRecord::End(end)) => end.epoch() + 1 >= epoch_of(slot),
            Entry::Final(id, _) => self.chain.timeline().next(id.slot) >= first_of_epoch(slot),
            Entry::Leap(snapshot) => {
                self.chain.timeline().next(snapshot.0.header.slot) >= first_of_epoch(slot)
            }
            _ => false,
        };
        epoch_of(slot) == 0 || self.log[..self.synced].iter().rev().any(ends)
    }

    /// What the log alone says.
    pub(super) fn recover(&self) -> Recovered {
        let tip = self.tip().slot;
        let recent = &self.finals[self.finals.len().saturating_sub(Recovered::LOOKS_BACK as usize + 1)..];
        let upgradable = recent.iter().filter(|it| !matches!(it.finality, Some(Finality::OneRound(_))));
        let mut recovered = Recovered {
            fence: self.fence(),
            epochs: self.epochs(),
            history: self.history(),
            reached: self.reached().before(tip),
            upgradable: upgradable.map(|it| *it.block.header()).collect(),
            finality: self.finals.last().and_then(|tip| tip.finality.clone()),
            blocks: self.unsettled().map(|(_, block)| block.clone()).collect(),
            unreached: (self.decided > tip).then_some(self.decided),
            ..Recovered::default()
        };
        for entry in &self.log {
            match entry {
                Entry::Vote(signed) if signed.vote.slot() >= tip => recovered.votes.push(*signed),
                Entry::Certificate(it) if it.claim.slot() >= tip => recovered.certificates.push(it.clone()),
                Entry::LastingFence(slot) => recovered.lasting_fence = Some(*slot),
                Entry::Leading(slot) => recovered.led = recovered.led.max(*slot),
                _ => {}
            }
        }
        recovered
    }

    pub(super) fn answer(&self, query: Query) -> Answer {
        match query {
            Query::Block(id) => {
                let found = self
                    .finals
                    .iter()
                    .skip((self.dropped - self.base()) as usize)
                    .find(|it| it.block.id() == id && !self.rotten.contains(&id));
                let found = found.map(|it| &it.block).or_else(|| self.unreached_block(id));
                found.map_or(Answer::Missing, |it| Answer::Block(it.clone()))
            }
            Query::Header(id) => {
                let mut held = self.finals.iter().skip((self.dropped - self.base()) as usize);
                let found = held.find(|it| it.block.id() == id);
                let found = found.map(|it| &it.block).or_else(|| self.unreached_block(id));
                found.map_or(Answer::Missing, |it| Answer::Header(Box::new(*it.header())))
            }
            Query::Proofs { from, .. } => {
                let stored = (from..=self.height()).filter_map(|it| self.whole(it));
                let unreached = self.unreached().into_values().filter(|(it, _)| it.header().height >= from);
                let own = stored.map(|it| &it.finality).chain(unreached.map(|(_, finality)| finality));
                Answer::Proofs(own.flatten().take(PROOFS_PER_QUERY).cloned().collect())
            }
        }
    }

    /// The final blocks above the tip that the log has, if damage has shortened the chain.
    fn unreached(&self) -> BTreeMap<BlockId, (&Arc<Block>, &Option<Finality>)> {
        let tip = self.tip().slot;
        let log = if self.decided > tip { &self.log[..] } else { &[] };
        let finals = log.iter().filter_map(|entry| match entry {
            Entry::Final(id, finality) if id.slot > tip => Some((*id, (&self.blocks.get(id)?.0, finality))),
            _ => None,
        });
        finals.collect()
    }

    fn unreached_block(&self, id: BlockId) -> Option<&Arc<Block>> {
        self.unreached().get(&id).map(|&(block, _)| block)
    }
}
