//! The id index: from a transfer's id to its height and its place in the block.
//!
//! The newest blocks' keys are in memory, and the rest in sorted runs that are merged as they pile up. A key is only
//! 48 bits of a salted hash, so every hit is checked against the log. The final chain never changes, so a run is
//! never wrong, whatever a crash does to the log. Heights that nothing covers are indexed again from the log.

mod run;
mod upkeep;

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_chain::{Block, Height, MAX_BLOCK_LIMIT, TransferId};

pub(crate) use self::run::{Name, Page};
use self::run::{Run, Span};
use crate::error::{Error, Result, unless_damaged};
use crate::files::{list, remove};
use crate::reader::Reader;
use crate::seal::checksum;
use crate::task::{Closing, Task};
use crate::{BLOCK_WEIGHT, MENDED_AT_ONCE};

/// If the disk falls behind by this many runs' worth of ids, the log waits for it.
const MAX_BACKLOG_RUNS: u64 = 4;

/// 48 bits of an id's hash, then the low 16 bits of the transfer's index in its block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Key(u64);

impl Key {
    const MAX_HASH: u64 = (1 << 48) - 1;

    fn new(hash: u64, index: u16) -> Self {
        Self(hash << 16 | u64::from(index))
    }

    fn hash(self) -> u64 {
        self.0 >> 16
    }

    fn index(self) -> u32 {
        u32::from(self.0 as u16)
    }
}

/// One block's keys.
struct BlockKeys {
    height: Height,
    weight: u64,
    /// With whether they are sorted. That is left to the first search, to spare the log's thread.
    keys: Mutex<(Vec<Key>, bool)>,
}

impl BlockKeys {
    fn find(&self, hash: u64) -> Vec<(Height, u32)> {
        let (keys, is_sorted) = &mut *self.keys.lock();
        if !std::mem::replace(is_sorted, true) {
            keys.sort_unstable();
        }
        let from = keys[keys.partition_point(|key| key.hash() < hash)..].iter();
        from.take_while(|key| key.hash() == hash).map(|key| (self.height, key.index())).collect()
    }
}

#[derive(Clone)]
struct Tiers {
    /// No block below this is looked for.
    first: Height,
    /// In order, without overlap, and all below `recent_from`.
    runs: Vec<Arc<Run>>,
    recent_from: Height,
    /// Every block from `recent_from` up.
    recent: Vec<Arc<BlockKeys>>,
    /// The stretches of the gaps whose blocks were found damaged, in order.
    damaged: Vec<Span>,
    /// How often a block may have been mended. Damage that was seen before the last time is looked at again.
    mends: u64,
}

impl Tiers {
    fn gaps(&self) -> impl Iterator<Item = Span> {
        between(self.first..self.recent_from, self.runs.iter().map(|run| run.name.span))
    }

    /// The parts of those that are not known to be damaged.
    fn fillable(&self) -> impl Iterator<Item = Span> {
        self.gaps().flat_map(|gap| between(gap.first..gap.last + 1, self.damaged.iter().copied()))
    }
}

/// What is left of `heights` without the `spans`, which are in order.
fn between(heights: Range<Height>, spans: impl Iterator<Item = Span> + Clone) -> impl Iterator<Item = Span> {
    let Range { start, end } = heights;
    let firsts = [start].into_iter().chain(spans.clone().map(move |span| start.max(span.last + 1)));
    let ends = spans.map(move |span| end.min(span.first)).chain([end]);
    firsts.zip(ends).filter(|(first, end)| first < end).map(|(first, end)| Span { first, last: end - 1 })
}

#[derive(Default)]
struct Tasks {
    spill: Task,
    upkeep: Task,
}

pub(crate) struct IdIndex {
    dir: PathBuf,
    reader: Arc<Reader>,
    /// The weight of the recent blocks that makes a run.
    run_weight: u64,
    /// Copied on write, so a search works on one consistent view and holds no lock.
    tiers: Mutex<Arc<Tiers>>,
    tasks: Mutex<Tasks>,
    closing: Closing,
}

impl IdIndex {
    pub(crate) fn open(
        dir: PathBuf,
        reader: Arc<Reader>,
        first: Height,
        run_weight: u64,
    ) -> Result<Arc<Self>> {
        let tip = reader.tip().height;
        let mut names = list(&dir, Name::parse)?;
        // A crash can leave a merged run beside its sources. The widest comes first and wins.
        names.sort_by_key(|name| (name.span.first, std::cmp::Reverse(name.span.last)));
        let (mut runs, mut covered) = (Vec::new(), 0);
        for name in names {
            if name.span.first > covered && name.span.last <= tip {
                runs.push(Arc::new(Run::open(&dir, reader.frames.salt, name)?));
                covered = name.span.last;
            } else if reader.frames.segments.reads.all_read().is_some() {
                remove(&name.path(&dir))?;
            }
        }
        let tiers =
            Tiers { first, runs, recent_from: tip + 1, recent: Vec::new(), damaged: Vec::new(), mends: 0 };
        let tiers = Mutex::new(Arc::new(tiers));
        let index =
            Self { dir, reader, run_weight, tiers, tasks: Mutex::default(), closing: Closing::default() };
        index.load_recent(first.max(covered + 1), tip)?;
        Ok(Arc::new(index))
    }

    /// Reads as many of these blocks as belong in memory, from the top. Any others are left as a gap.
    fn load_recent(&self, first: Height, last: Height) -> Result<()> {
        let (mut recent, mut weight) = (Vec::new(), 0);
        for height in (first..=last).rev() {
            let Some(keys) = unless_damaged(self.read_keys(height))? else { break };
            weight += keys.weight;
            recent.push(keys);
            if weight > MAX_BACKLOG_RUNS * self.run_weight {
                break;
            }
        }
        recent.reverse();
        self.change(|tiers| (tiers.recent_from, tiers.recent) = (last + 1 - recent.len() as u64, recent));
        Ok(())
    }

    fn hash(&self, id: &TransferId) -> u64 {
        checksum(self.reader.frames.salt, &id.0) & Key::MAX_HASH
    }

    fn keys(&self, height: Height, ids: impl Iterator<Item = TransferId>) -> Arc<BlockKeys> {
        let keys: Vec<_> =
            ids.enumerate().map(|(index, id)| Key::new(self.hash(&id), index as u16)).collect();
        let weight = BLOCK_WEIGHT.max(keys.len() as u64);
        Arc::new(BlockKeys { height, weight, keys: Mutex::new((keys, false)) })
    }

    fn read_keys(&self, height: Height) -> Result<Arc<BlockKeys>> {
        let transfers = self.reader.transfers(height)?;
        Ok(self.keys(height, transfers.iter().map(|transfer| transfer.id(&self.reader.chain_id))))
    }

    fn view(&self) -> Arc<Tiers> {
        self.tiers.lock().clone()
    }

    fn change(&self, change: impl FnOnce(&mut Tiers)) {
        change(Arc::make_mut(&mut self.tiers.lock()));
    }

    /// Adds the next final block.
    pub(crate) fn add(&self, block: &Block) {
        let keys = self.keys(block.header().height, block.body().ids().iter().copied());
        self.change(|tiers| tiers.recent.push(keys));
    }

    /// The first block that it covers.
    pub(crate) fn first(&self) -> Height {
        self.tiers.lock().first
    }

    /// Stops covering the blocks below `first`. Their keys go in the background.
    pub(crate) fn drop_below(&self, first: Height) {
        self.change(|tiers| tiers.first = first);
        self.forget_damage(Span { first: 0, last: first - 1 });
    }

    /// Starts afresh, with the block at `first` as the next.
    pub(crate) fn leap(&self, first: Height) -> Result<()> {
        self.tasks.lock().spill.wait()?;
        self.change(|tiers| (tiers.first, tiers.recent_from, tiers.recent) = (first, first, Vec::new()));
        self.drop_below(first);
        Ok(())
    }

    /// The first place with this id's key that `confirm` accepts, newest first. It is given a height, and each index in that
    /// block which the key may stand for. Only a gap among the heights of its `life` can hide it.
    pub(crate) fn find(
        &self,
        id: &TransferId,
        life: RangeInclusive<Height>,
        confirm: impl Fn(Height, &[u32]) -> Result<Option<u32>>,
    ) -> Result<Option<(Height, u32)>> {
        let (tiers, hash) = (self.view(), self.hash(id));
        let recent = tiers.recent.iter().rev().map(|block| Ok(block.find(hash)));
        let older = tiers.runs.iter().rev().map(|run| self.watch(run, run.find(hash)));
        for places in recent.chain(older) {
            for (height, low) in places?.into_iter().filter(|&(height, _)| height >= tiers.first) {
                let indexes = Vec::from_iter((low..MAX_BLOCK_LIMIT as u32).step_by(1 << u16::BITS));
                if let Some(index) = confirm(height, &indexes)? {
                    return Ok(Some((height, index)));
                }
            }
        }
        let is_in_life = |span: &Span| span.first <= *life.end() && *life.start() <= span.last;
        match tiers.gaps().find(is_in_life) {
            Some(_) if tiers.fillable().any(|span| is_in_life(&span)) => Err(Error::Reindexing),
            // The read names the block, so that it is fetched. If it succeeds, the disk had failed only for a while.
            Some(gap) => {
                self.reader.transfers(gap.last.min(*life.end()))?;
                self.forget_damage(Span { last: gap.last.min(*life.end()), ..gap });
                Err(Error::Reindexing)
            }
            None if tiers.first > 1 => Err(Error::Pruned { first: tiers.first }),
            None => Ok(None),
        }
    }

    /// Passes on what was read from `run`. If that shows damage, the run gives way to a gap.
    fn watch<T>(&self, run: &Arc<Run>, read: Result<T>) -> Result<T> {
        if matches!(read, Err(Error::Reindexing)) && !self.closing.has_begun() {
            tracing::warn!(span = ?run.name.span, "a run of the id index is damaged; making it again");
            let mut tiers = self.tiers.lock();
            if let Some(place) = tiers.runs.iter().position(|held| Arc::ptr_eq(held, run)) {
                Arc::make_mut(&mut tiers).runs.remove(place).remove()?;
            }
        }
        read
    }

    /// The highest few heights that it lacks for damage.
    pub(crate) fn stuck_on(&self) -> Vec<Height> {
        let tiers = self.view();
        tiers.damaged.iter().flat_map(|span| span.first..=span.last).rev().take(MENDED_AT_ONCE).collect()
    }

    /// The block at `height` may have been mended.
    pub(crate) fn retry(&self, height: Height) {
        self.forget_damage(Span { first: height, last: height });
    }

    fn forget_damage(&self, span: Span) {
        let rest = |held: &Span| between(held.first..held.last + 1, [span].into_iter());
        self.change(|tiers| {
            tiers.damaged = tiers.damaged.iter().flat_map(rest).collect();
            tiers.mends += 1;
        });
    }

    /// Starts whatever background work is due, and reports any that failed.
    pub(crate) fn tend(self: &Arc<Self>) -> Result<()> {
        let tasks = &mut *self.tasks.lock();
        let backlog = || self.view().recent.iter().map(|block| block.weight).sum::<u64>();
        if backlog() > MAX_BACKLOG_RUNS * self.run_weight {
            tasks.spill.wait()
        } else {
            tasks.spill.check()
        }?;
        if !tasks.spill.is_running() && backlog() >= self.run_weight {
            let index = self.clone();
            tasks.spill.start("id-spill", move || index.spill())?;
        }
        tasks.upkeep.check()?;
        if !tasks.upkeep.is_running() && self.view().chore().is_some() {
            let index = self.clone();
            tasks.upkeep.start("id-upkeep", move || index.upkeep())?;
        }
        Ok(())
    }

    /// Ends the background work. Searches still work afterwards.
    pub(crate) fn close(&self) {
        self.closing.begin();
        *self.tasks.lock() = Tasks::default();
    }
}
