//! How much of the log and of its indexes a checkpoint keeps on the disk.

use tidewater_chain::{Header, Height};

use crate::checkpoint::Checkpoint;
use crate::live::Live;
use crate::segments::Position;

/// What a start from one checkpoint reads, or gives others to read. By default, that is everything.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Needs {
    pub(crate) log_from: Position,
    pub(crate) rows_from: Height,
}

impl Needs {
    /// A start reads the replay `window`, and any block that has not been dropped may be asked for.
    pub(crate) fn last_unneeded(tip: &Header, live: &Live, window: Height) -> Height {
        let unreplayable = tip.height.saturating_sub(window).max(live.leaps.base);
        unreplayable.min(live.leaps.oldest().map_or(live.dropped, |it| it - 1))
    }

    /// These, and those of a `checkpoint` from before this start. It names the files of all the blocks that it needs.
    pub(crate) fn and_those_of(self, checkpoint: &Checkpoint, window: Height) -> Self {
        let Checkpoint { tip, end, live, .. } = checkpoint;
        Self {
            log_from: live.reach.keys().copied().fold(self.log_from.min(*end), Position::min),
            rows_from: self.rows_from.min(Self::last_unneeded(tip, live, window)),
        }
    }
}
