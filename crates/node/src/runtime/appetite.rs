//! How much a validator takes in while its disk cannot keep up, or is nearly full.
//!
//! A write cannot be dropped, but a message can. What it has passed over, it fetches afterwards, as after a partition.

use tidewater_store::{Limits, Room};
use tidewater_validator::Message;

/// Most of a minute of full blocks.
const MAX_BACKLOG_BYTES: usize = 1 << 30;
/// What votes and certificates may add to that.
const VOTES_BACKLOG_BYTES: usize = 64 << 20;

/// With less free than this, and more on its way back, it waits for that.
const WAITING_BYTES: u64 = 1 << 30;

/// Each refuses what those before it do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Appetite {
    #[default]
    All,
    /// So its own blocks are empty. If all disks are as full, the chain goes on with hardly any growth.
    NoTransfers,
    /// It still hears how far the chain has come, and serves its peers.
    NoBlocks,
    Nothing,
}

impl Appetite {
    /// `backlog` is the bytes that wait to be written. Dropping `is_held_up` while no old block can go.
    pub(super) fn of(backlog: usize, room: Option<Room>, is_held_up: bool) -> Self {
        // Room comes back only after more blocks, and full ones would not fit.
        let must_wait = room.is_some_and(|it| {
            it.returning >= Limits::default().segment_bytes && it.free < it.returning.min(WAITING_BYTES)
        });
        let is_under =
            |part| is_held_up && room.is_some_and(|it| it.free + it.returning < it.last_reserve() / part);
        if backlog >= MAX_BACKLOG_BYTES + VOTES_BACKLOG_BYTES {
            Self::Nothing
        } else if backlog >= MAX_BACKLOG_BYTES || is_under(2) {
            Self::NoBlocks
        } else if is_under(1) || must_wait {
            Self::NoTransfers
        } else {
            Self::All
        }
    }

    pub(super) fn takes(self, message: &Message) -> bool {
        match message {
            Message::Forward { .. } => self < Self::NoTransfers,
            Message::Relay { .. }
            | Message::Piece(_)
            | Message::RepairedPiece(_)
            | Message::Block(_)
            | Message::Snapshot(tidewater_snapshot::Message::Fragment(_)) => self < Self::NoBlocks,
            _ => self < Self::Nothing,
        }
    }

    /// It asks for nothing that it would not take.
    pub(super) fn sends(self, message: &Message) -> bool {
        let is_snapshots = matches!(message, Message::Snapshot(tidewater_snapshot::Message::Want(_)));
        self < Self::NoBlocks
            || !(is_snapshots || matches!(message, Message::WantPieces(_) | Message::WantBlock(_)))
    }

    /// What is wrong, if anything is.
    pub(super) fn complaint(self) -> Option<&'static str> {
        match self {
            Self::All => None,
            Self::NoTransfers => Some("it takes no transfers, for its disk is nearly full of old blocks"),
            _ => Some("it takes no blocks, for its disk is nearly full or far behind"),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Header;
    use tidewater_rotor::BlockReply;

    use super::super::disk::{Disk, Task};
    use super::*;

    /// Whether it takes transfers, blocks and votes.
    fn taken(appetite: Appetite) -> [bool; 3] {
        let forward = Message::Forward { number: 0, transfers: Vec::new() };
        [forward, Message::Block(BlockReply::Header(Header::GENESIS)), Message::Votes(Vec::new())]
            .map(|it| appetite.takes(&it))
    }

    /// Each message that is taken makes a write.
    #[test]
    fn a_disk_that_takes_nothing_bounds_the_writes_and_is_not_fatal() {
        let (disk, mut stages) = (Disk::default(), Vec::new());
        while stages.last() != Some(&[false; 3]) {
            disk.submit(&mut vec![Task::Sync(0)]);
            stages.push(taken(Appetite::of(disk.backlog_bytes(), None, false)));
            stages.dedup();
            assert!(disk.backlog_bytes() <= 1088 << 20);
        }
        assert_eq!(stages, [[true; 3], [false, false, true], [false; 3]]);
    }

    #[test]
    fn a_small_disk_waits_for_its_dropped_blocks_only_if_a_file_of_them_can_go() {
        let with = |free: u64, returning: u64| {
            Appetite::of(
                0,
                Some(Room { free: free << 20, returning: returning << 20, held: 40 << 20, daily: 0 }),
                false,
            )
        };
        assert_eq!(
            [with(200, 400), with(500, 400), with(100, 200)],
            [Appetite::NoTransfers, Appetite::All, Appetite::All]
        );
    }

    #[test]
    fn a_disk_that_can_drop_nothing_stops_growing_while_it_has_the_room_to_recover() {
        let with = |free: u64, returning: u64| {
            taken(Appetite::of(
                0,
                Some(Room { free: free << 30, returning: returning << 30, held: 1 << 40, daily: 0 }),
                true,
            ))
        };
        assert_eq!(
            [with(4, 0), with(3, 0), with(1, 0)],
            [[true; 3], [false, true, true], [false, false, true]]
        );
        assert_eq!(with(1, 3), [true; 3]);
        assert_eq!(with(0, 100), [false, true, true]);
    }
}
