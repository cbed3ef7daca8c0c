//! How much of the disk the log's blocks take, and whether there is room to keep them.

use std::time::Duration;

use tidewater_chain::Height;

use crate::Archive;
use crate::segments::Position;

/// For checkpoints and the log's last files, on a chain too small or too quiet for the other two rules.
const LEAST_RESERVE_BYTES: u64 = 4 << 30;
/// Nothing can be dropped while over a fifth of the stake is away, so there must be room to wait for it.
const RESERVE_DAYS: u64 = 4;
const DAY: Duration = Duration::from_secs(86_400);

/// A look at the disk, in bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Room {
    /// What the file system has left.
    pub free: u64,
    /// The files of blocks that are dropped already. They go once no checkpoint needs them.
    pub returning: u64,
    /// The rest of the log, and any other whole blocks that can be dropped.
    pub held: u64,
    /// The part of that which the last day's blocks take.
    pub daily: u64,
}

impl Room {
    /// What should stay free. A quarter of the room that the log could have is for a rise in load, and for merging the id index.
    /// The size of the file system does not count, for others may have filled it.
    pub fn reserve(&self) -> u64 {
        ((self.free + self.returning + self.held) / 4).max(RESERVE_DAYS * self.daily).max(LEAST_RESERVE_BYTES)
    }

    /// What must stay free in any case. Dropped blocks give their room back only after the chain has gone on for some checkpoints.
    pub fn last_reserve(&self) -> u64 {
        LEAST_RESERVE_BYTES.min(self.held / 4)
    }

    /// Whether more blocks must go for the [reserve](Self::reserve).
    pub fn is_short(&self) -> bool {
        self.free + self.returning < self.reserve()
    }
}

impl Archive {
    /// What the data folder's file system had left at the last final block or look, if it says. This never waits for the disk.
    pub fn free_bytes(&self) -> Option<u64> {
        *self.free.lock()
    }

    /// Takes a new look at that.
    pub fn measure_free_bytes(&self) -> Option<u64> {
        let found = rustix::fs::statvfs(&self.reader.frames.segments.dir).ok().filter(|it| it.f_blocks > 0);
        let free = found.map(|it| it.f_bavail.saturating_mul(it.f_frsize));
        *self.free.lock() = free;
        free
    }

    /// The room, once the blocks below `first` are dropped, on a chain with this `slot_time`.
    pub fn room(&self, first: Height, slot_time: Duration) -> Option<Room> {
        let (free, tip) = (self.measure_free_bytes()?, self.height());
        let (start, end) = (self.position(first)?, self.position(tip)?);
        let yesterday = tip.saturating_sub(DAY.div_duration_f64(slot_time) as Height).max(self.first());
        Some(Room {
            free,
            returning: self.reader.frames.segments.bytes_before(start),
            held: end.saturating_sub(start),
            daily: end.saturating_sub(self.position(yesterday)?),
        })
    }

    /// Has checkpoints come early while this is the `room`, if the disk is nearly full and they would free a file.
    pub fn note_room(&self, room: Room) {
        let has_file = room.returning >= self.reader.frames.segments.segment_bytes;
        *self.awaits_room.lock() = has_file && room.free < LEAST_RESERVE_BYTES.max(room.returning);
    }

    /// About how much of the log the blocks from `first` on take.
    pub fn bytes_from(&self, first: Height) -> Option<u64> {
        Some(self.position(self.height())?.saturating_sub(self.position(first.max(self.first()))?))
    }

    /// About where the blocks from `height` on begin. It looks at several, for a row may be lost, and a block that has been
    /// mended lies far ahead. The block that a leap led to lies nowhere.
    fn position(&self, height: Height) -> Option<Position> {
        let heights =
            (0..u32::BITS).map(|power| height + (1 << power) - 1).take_while(|&it| it <= self.height());
        let rows = heights.filter_map(|height| self.reader.heights.row(height).ok()?);
        rows.map(|row| row.block_at).filter(|&at| at > 0).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_short([free, returning, held, daily]: [u64; 4]) -> bool {
        Room { free: free << 30, returning: returning << 30, held: held << 30, daily: daily << 30 }.is_short()
    }

    #[test]
    fn room_is_short_under_a_quarter_or_four_days_or_the_least_reserve() {
        assert!(!is_short([250, 0, 750, 1]) && is_short([249, 0, 751, 1]));
        assert!(!is_short([400, 0, 200, 100]) && is_short([399, 0, 200, 100]));
        assert!(!is_short([4, 0, 0, 0]) && is_short([3, 0, 0, 0]));
    }

    #[test]
    fn room_that_is_on_its_way_back_is_not_made_twice() {
        assert!(!is_short([200, 50, 750, 1]));
    }
}
