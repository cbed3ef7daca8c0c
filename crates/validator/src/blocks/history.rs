//! The peaks of the tree of history, from which a validator works out the root that a change of committee must have.

use std::collections::VecDeque;

use tidewater_chain::{Hash, Height, HistoryPeaks};

/// The peaks can be given, or taken, for any of so many heights below the ledger's tip.
pub(crate) const HISTORY_REACH: Height = 256;

pub(crate) struct History {
    base: Height,
    /// Those at `base`. They are unknown after a snapshot sync, or a start from a folder that lacks them.
    peaks: Option<HistoryPeaks>,
    /// The hashes of the final blocks above `base`.
    recent: VecDeque<Hash>,
}

impl History {
    /// For a ledger at the height `tip`.
    pub(super) fn at(tip: Height) -> Self {
        Self { base: tip, peaks: (tip == 0).then(HistoryPeaks::default), recent: VecDeque::new() }
    }

    pub(crate) fn is_known(&self) -> bool {
        self.peaks.is_some()
    }

    /// How many of the recent blocks lie up to `height`, if that is within reach.
    fn count_to(&self, height: Height) -> Option<usize> {
        usize::try_from(height.checked_sub(self.base)?).ok().filter(|&count| count <= self.recent.len())
    }

    pub(crate) fn peaks_at(&self, height: Height) -> Option<HistoryPeaks> {
        let (count, mut peaks) = (self.count_to(height)?, self.peaks.clone()?);
        self.recent.range(..count).for_each(|hash| peaks.push(hash));
        Some(peaks)
    }

    pub(super) fn on_final(&mut self, hash: Hash) {
        self.recent.push_back(hash);
        if self.recent.len() > HISTORY_REACH as usize
            && let Some(oldest) = self.recent.pop_front()
        {
            self.base += 1;
            self.peaks.iter_mut().for_each(|peaks| peaks.push(&oldest));
        }
    }

    /// Takes `peaks` for the true ones, if they are within reach.
    pub(crate) fn learn(&mut self, peaks: HistoryPeaks) {
        let height = peaks.blocks();
        if let Some(count) = self.count_to(height)
            && self.peaks_at(height).as_ref() != Some(&peaks)
        {
            self.recent.drain(..count);
            (self.base, self.peaks) = (height, Some(peaks));
        }
    }
}

#[test]
fn peaks_that_are_learnt_late_are_carried_on_to_the_tip() {
    let hash = |height: Height| Hash::of(&[&height.to_le_bytes()]);
    let (mut whole, mut joined) = (History::at(0), History::at(500));
    (1..=1_000).for_each(|height| whole.on_final(hash(height)));
    (501..=900).for_each(|height| joined.on_final(hash(height)));
    assert_eq!([whole.peaks_at(743), whole.peaks_at(1_001), joined.peaks_at(900)], [None, None, None]);
    joined.learn(whole.peaks_at(901).unwrap());
    assert!(!joined.is_known(), "it took peaks from beyond its tip");
    joined.learn(whole.peaks_at(744).unwrap());
    (901..=1_000).for_each(|height| joined.on_final(hash(height)));

    let mut expected = HistoryPeaks::default();
    (1..=1_000).for_each(|height| expected.push(&hash(height)));
    assert_eq!([whole.peaks_at(1_000), joined.peaks_at(1_000)], [Some(expected.clone()), Some(expected)]);
}
