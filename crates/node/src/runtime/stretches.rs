//! Remembers the long stretches of final blocks that have no certificates of their own.
//!
//! A peer pays the same for each request for certificates, however long a stretch the answer passes over. So each is read once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidewater_chain::Height;

/// Shorter ones cost about as much as the certificates after them, and are read again.
const SHORTEST: Height = 16;

/// They take about 2 MB. Beyond that, all are forgotten.
const MOST_KEPT: usize = 1 << 16;

/// Where each begins, by the height that follows it.
#[derive(Default)]
pub(super) struct Stretches(BTreeMap<Height, Height>);

impl Stretches {
    /// What `read` finds at those `heights`. A block that gains certificates later may be passed over, for a descendant's prove it too.
    pub(super) fn search<T>(
        &mut self,
        heights: RangeInclusive<Height>,
        mut read: impl FnMut(Height) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        let (mut from, last) = heights.into_inner();
        std::iter::from_fn(move || {
            let mut height = self.pass(from);
            while height <= last {
                if let Some(found) = read(height) {
                    self.remember(std::mem::replace(&mut from, height + 1), height);
                    return Some(found);
                }
                height = self.pass(height + 1);
            }
            None
        })
    }

    /// The height after the stretch that `height` is in, or else itself.
    fn pass(&self, height: Height) -> Height {
        self.0.range(height..).next().filter(|&(_, &start)| start <= height).map_or(height, |(&end, _)| end)
    }

    fn remember(&mut self, start: Height, end: Height) {
        if self.0.len() >= MOST_KEPT {
            self.0.clear();
        }
        if end - start >= SHORTEST {
            self.0.entry(end).and_modify(|known| *known = start.min(*known)).or_insert(start);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_that_begin_anywhere_in_a_long_stretch_have_it_read_only_once() {
        let (mut stretches, mut reads) = (Stretches::default(), 0);
        let certified = |height| (!(3..10_000).contains(&height)).then_some(height);
        for from in (1..=100).rev().chain(9_990..=10_002).chain([Height::MAX]) {
            let found = stretches.search(from..=10_001, |height| {
                reads += 1;
                certified(height)
            });
            assert!(found.eq((from..=10_001).filter_map(certified)), "from {from}");
        }
        assert!(reads < 11_000, "{reads} heights were read");
    }
}
