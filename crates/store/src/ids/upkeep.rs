//! The id index's background work: writing runs, merging them, filling gaps, and shedding the keys of dropped blocks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::Arc;

use tidewater_chain::Height;

use super::run::{Item, Run, RunWriter, Span};
use super::{BlockKeys, IdIndex, Tiers};
use crate::error::{Error, Result, unless_damaged};

/// How many runs are merged at once.
const FAN_IN: usize = 8;

/// Beyond this many runs, even an uneven merge is worth its cost.
const MAX_RUNS: usize = 48;

/// After so many keys, a merge gives way to one of the runs that have come since.
const MERGE_STEP: u64 = 1 << 16;
/// The end of a long stretch of damage is found to within one in so many of its blocks.
const DAMAGE_PRECISION: Height = 64;

pub(super) enum Chore {
    Fill(Span),
    /// This also sheds keys, so one run alone may be worth it.
    Merge(Vec<Arc<Run>>),
    Remove(Arc<Run>),
}

impl Tiers {
    pub(super) fn chore(&self) -> Option<Chore> {
        if let Some(run) = self.runs.first() {
            let Span { first, last } = run.name.span;
            if last < self.first {
                return Some(Chore::Remove(run.clone()));
            } else if first.midpoint(last) < self.first && first < self.first {
                return Some(Chore::Merge(vec![run.clone()]));
            }
        }
        match self.fillable().last() {
            Some(gap) => Some(Chore::Fill(gap)),
            None => self.cheapest_merge(0).map(|runs| Chore::Merge(runs.to_vec())),
        }
    }

    /// A merge should leave each key in a run at least four times as large, or keys are written too often. It
    /// takes only runs `above` that height.
    fn cheapest_merge(&self, above: Height) -> Option<&[Arc<Run>]> {
        let later = &self.runs[self.runs.partition_point(|run| run.name.span.first <= above)..];
        let size = |run: &Arc<Run>| run.name.pages + 1;
        let total = |runs: &&[Arc<Run>]| runs.iter().map(size).sum::<u64>();
        let is_even = |runs: &&[Arc<Run>]| runs.iter().all(|run| 4 * size(run) <= total(runs));
        let is_joinable = |runs: &&[Arc<Run>]| {
            runs.is_sorted_by(|low, high| low.name.span.last + 1 == high.name.span.first)
                && u32::try_from(runs[FAN_IN - 1].name.span.last - runs[0].name.span.first).is_ok()
        };
        let windows = later.windows(FAN_IN).filter(is_joinable);
        windows.filter(|runs| later.len() > MAX_RUNS || is_even(runs)).min_by_key(total)
    }

    /// Adds `run` in place of any that it overlaps.
    fn adopt(&mut self, run: Run) {
        let Span { first, last } = run.name.span;
        self.runs.retain(|held| held.name.span.last < first || last < held.name.span.first);
        let place = self.runs.partition_point(|held| held.name.span.first < first);
        self.runs.insert(place, Arc::new(run));
    }
}

impl IdIndex {
    /// Moves the recent blocks into a run.
    pub(super) fn spill(&self) -> Result<()> {
        let blocks = self.view().recent.clone();
        let Some(run) = self.write_run(&blocks)? else { return Ok(()) };
        self.change(|tiers| {
            tiers.recent.drain(..blocks.len());
            tiers.recent_from = run.name.span.last + 1;
            tiers.adopt(run);
        });
        Ok(())
    }

    fn write_run(&self, blocks: &[Arc<BlockKeys>]) -> Result<Option<Run>> {
        let Some((first, last)) = blocks.first().zip(blocks.last()) else { return Ok(None) };
        let mut items = Vec::new();
        for (rise, block) in (0..).zip(blocks) {
            items.extend(block.keys.lock().0.iter().map(|&key| Item { key, rise }));
        }
        items.sort_unstable_by_key(|item| item.key);
        let mut writer = self.writer(Span { first: first.height, last: last.height })?;
        items.into_iter().try_for_each(|item| writer.push(item))?;
        writer.finish().map(Some)
    }

    fn writer(&self, span: Span) -> Result<RunWriter<'_>> {
        RunWriter::create(&self.dir, self.reader.frames.salt, span, self.closing.clone())
    }

    pub(super) fn upkeep(&self) -> Result<()> {
        while !self.closing.has_begun() {
            let chore = self.view().chore();
            match chore {
                Some(Chore::Fill(gap)) => self.fill(gap)?,
                // A source that is damaged has become a gap, which is the next chore.
                Some(Chore::Merge(runs)) => match self.merge(&runs) {
                    Err(Error::Reindexing) => {}
                    other => other?,
                },
                Some(Chore::Remove(run)) => {
                    self.change(|tiers| tiers.runs.retain(|held| !Arc::ptr_eq(held, &run)));
                    run.remove()?;
                }
                None => break,
            }
        }
        Ok(())
    }

    /// Indexes one run's worth from the top of `gap`, or as far as a damaged block.
    fn fill(&self, gap: Span) -> Result<()> {
        let (mut blocks, mut weight, mends) = (Vec::new(), 0, self.view().mends);
        for height in (gap.first..=gap.last).rev() {
            match unless_damaged(self.read_keys(height))? {
                Some(keys) => {
                    weight += keys.weight;
                    blocks.push(keys);
                }
                None if blocks.is_empty() => return self.pass_over_damage(gap, mends),
                None => break,
            }
            if weight >= self.run_weight {
                break;
            }
        }
        blocks.reverse();
        if let Some(run) = self.write_run(&blocks)? {
            self.change(|tiers| tiers.adopt(run));
        }
        Ok(())
    }

    /// Notes the damaged stretch at the top of `gap`, unless there have been more `mends` meanwhile.
    fn pass_over_damage(&self, gap: Span, mends: u64) -> Result<()> {
        let mut first = gap.last;
        while let Some(next) = first.checked_sub(1 + (gap.last - first) / DAMAGE_PRECISION)
            && next >= gap.first
            && !self.closing.has_begun()
            && unless_damaged(self.reader.transfers(next))?.is_none()
        {
            first = next;
        }
        self.change(|tiers| {
            if tiers.mends == mends && first >= tiers.first {
                let place = tiers.damaged.partition_point(|held| held.first < first);
                tiers.damaged.insert(place, Span { first, ..gap });
            }
        });
        Ok(())
    }

    fn merge(&self, runs: &[Arc<Run>]) -> Result<()> {
        let last = runs[runs.len() - 1].name.span.last;
        let span = Span { first: self.first().clamp(runs[0].name.span.first, last), last };
        let mut sources: Vec<_> = runs.iter().map(|run| self.items(run, span)).collect();
        let mut heads = BinaryHeap::new();
        for (source, items) in sources.iter_mut().enumerate() {
            heads.extend(items.next().transpose()?.map(|item| Reverse((item, source))));
        }
        let (mut writer, mut written) = (self.writer(span)?, 0u64);
        while let Some(mut head) = heads.peek_mut() {
            if self.closing.has_begun() {
                return Ok(());
            }
            let Reverse((item, source)) = *head;
            writer.push(item)?;
            written += 1;
            // The largest merge grows with the blocks that are held, to hours. New runs would pile up by the hundred meanwhile, each
            // an open file, and a read for every search.
            if written.is_multiple_of(MERGE_STEP)
                && let Some(later) = self.view().cheapest_merge(last)
            {
                self.merge(later)?;
            }
            match sources[source].next().transpose()? {
                Some(next) => *head = Reverse((next, source)),
                None => drop(PeekMut::pop(head)),
            }
        }
        let merged = writer.finish()?;
        self.change(|tiers| tiers.adopt(merged));
        runs.iter().try_for_each(|run| run.remove())
    }

    /// A run's items, as items of `span`, less those before it.
    fn items<'a>(&'a self, run: &'a Arc<Run>, span: Span) -> impl Iterator<Item = Result<Item>> + 'a {
        let lift = move |item: Item| {
            let rise = (run.name.span.first + u64::from(item.rise)).checked_sub(span.first)?;
            Some(Ok(Item { rise: rise as u32, ..item }))
        };
        (0..run.name.pages).flat_map(move |page| {
            let (items, error) = match self.watch(run, run.page(page)) {
                Ok(items) => (items, None),
                Err(error) => (Vec::new(), Some(Err(error))),
            };
            items.into_iter().filter_map(lift).chain(error)
        })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;
    use crate::ids::Key;
    use crate::seal::encode;

    #[test]
    fn runs_that_come_during_a_long_merge_are_merged_before_it_ends() -> Result<()> {
        let (dir, test) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
        let accounts = dir.path().join("accounts");
        std::fs::write(&accounts, Vec::from_iter(test.allocations.iter().flat_map(encode))).unwrap();
        let store = crate::open(dir.path().join("data"), test.chain.clone(), &accounts, 0)?;
        let index = &store.archive.ids;
        for height in 1..=2 * FAN_IN as Height {
            let mut writer = index.writer(Span { first: height, last: height })?;
            let keys = if height <= FAN_IN as Height { MERGE_STEP / 4 } else { 1 };
            (0..keys).try_for_each(|hash| writer.push(Item { key: Key::new(hash, 0), rise: 0 }))?;
            let run = writer.finish()?;
            index.change(|tiers| tiers.adopt(run));
        }
        index.merge(&index.view().runs[..FAN_IN])?;
        let found: Result<Vec<_>> = index.view().runs.iter().map(|run| Ok(run.find(0)?.len())).collect();
        assert_eq!(found?, [FAN_IN; 2]);
        Ok(())
    }
}
