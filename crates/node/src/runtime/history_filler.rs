//! Fills the tree of history in on the archivist's thread: from the tip down, and past the volumes that are lost.

use std::task::Poll;
use std::time::Duration;

use tidewater_archive::{Archivist, Disk, Output};
use tidewater_chain::{Header, Height};
use tidewater_store::{Filling, Vouched};
use tidewater_validator::Time;

use super::holdings::Holdings;

/// It works for so long at a time.
const WORK: Duration = Duration::from_millis(10);
/// While the tree has gaps, the committee is asked about them again after this long. More may answer by then, or another committee.
const ROUND_PAUSE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct HistoryFiller {
    /// The block below a gap from which this round goes on.
    vouched: Option<Vouched>,
    round_at: Time,
}

impl HistoryFiller {
    /// Says whether it has more to do, or awaits peers.
    pub(super) fn turn(
        &mut self,
        now: Time,
        (archivist, disk): (&mut Archivist, &mut Holdings),
        out: &mut Vec<Output>,
    ) -> bool {
        let (archive, base) = (&disk.node.archive, disk.base());
        let (mut headers, mut is_waiting) = (Vec::<Header>::new(), false);
        let mut header = |height: Height| {
            if headers.iter().all(|it| it.height != height) {
                if let Some(header) = disk.candidate_header(height) {
                    return Some(header);
                }
                headers = archivist.fetch_headers(now, disk, height, out);
                is_waiting = headers.is_empty();
            }
            headers.iter().find(|it| it.height == height).copied()
        };
        let mut gap = match archive.fill_history(WORK, &mut header) {
            Filling::Stuck(gap) if base > 0 && now >= self.round_at => gap,
            filling => {
                self.vouched = None;
                return filling == Filling::More || is_waiting;
            }
        };
        if let Some(vouched) = self.vouched {
            match archive.fill_history_below(vouched, WORK, header) {
                Filling::More => return true,
                Filling::Done => gap = 0,
                Filling::Stuck(lower) => gap = lower.min(vouched.height - 1),
            }
        }
        let found = if gap == 0 { Poll::Ready(None) } else { archivist.vouched_below(now, disk, gap, out) };
        if let Poll::Ready(found) = found {
            self.vouched = found.map(|(height, hash)| Vouched { height, hash, base });
            self.round_at = if found.is_some() { now } else { now + ROUND_PAUSE };
        }
        true
    }
}
