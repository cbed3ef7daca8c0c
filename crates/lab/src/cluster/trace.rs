//! A validator's notes on its own progress, with wall-clock times, from which the report splits the wait.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_chain::{BlockId, Claim, Slot, TransferId, ValidatorId, Vote};
use tidewater_validator::{Note, Phase};

use crate::clock::{Micros, now_us};
use crate::files;

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WAITING_MARKS: usize = 1 << 16;

/// A moment worth knowing the time of. A trace is lines of `[at_us, mark]`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// It began to vote after a start.
    Voting,
    /// It did so only from this slot on.
    Fenced(Slot),
    /// These transfers, named by [`tag`], reached its queue as leader.
    Queued(Vec<u64>),
    /// It closed its block.
    Closed(BlockId),
    /// It had enough pieces of a block's last slice.
    Rebuilt(Slot),
    /// It had fetched a block by its hash.
    Fetched(BlockId),
    /// It had checked a block.
    Executed(BlockId),
    /// Its notar vote was synced and sent.
    Voted(BlockId),
    /// It held a certificate.
    Certified(Claim),
}

/// Names a transfer in a trace, if it is one of the one in 64 that validators trace.
pub fn tag(id: &TransferId) -> Option<u64> {
    id.0.first_chunk().filter(|bytes| bytes[0] < 4).copied().map(u64::from_be_bytes)
}

/// A validator's marks, over all its lives. One that never ran has none.
pub fn read(inside: &Path, id: ValidatorId) -> Result<Vec<(Micros, Mark)>> {
    let path = path(inside, id);
    if path.exists() { files::read_lines(&path) } else { Ok(Vec::new()) }
}

fn path(inside: &Path, id: ValidatorId) -> PathBuf {
    inside.join(format!("{id}.trace"))
}

/// A hook for the thread that votes. It takes the time, and leaves the writing to a thread of its own.
pub(super) fn writer(inside: &Path, id: ValidatorId) -> Result<impl FnMut(&Note) + Send + use<>> {
    let mut file = files::append(&path(inside, id))?;
    let (marks, waiting) = crossbeam_channel::unbounded::<(Micros, Mark)>();
    thread::Builder::new().name("lab-trace".to_owned()).spawn(move || {
        // An earlier life may have left half a line.
        let mut lines = b"\n".to_vec();
        while file.write_all(&lines).is_ok() {
            lines.clear();
            thread::sleep(FLUSH_INTERVAL);
            waiting.try_iter().for_each(|mark| tidewater_api::write_line(&mark, &mut lines));
        }
    })?;
    Ok(move |note: &Note| {
        if let Some(mark) = mark(note).filter(|_| marks.len() < MAX_WAITING_MARKS) {
            let _ = marks.send((now_us(), mark));
        }
    })
}

fn mark(note: &Note) -> Option<Mark> {
    Some(match note {
        Note::Phase(Phase::Voting) => Mark::Voting,
        Note::Fenced(slot) => Mark::Fenced(*slot),
        Note::Queued(ids) => Mark::Queued(ids.iter().filter_map(tag).collect()),
        Note::Closed(block) => Mark::Closed(*block),
        Note::Rebuilt(slot) => Mark::Rebuilt(*slot),
        Note::Fetched(block) => Mark::Fetched(*block),
        Note::Executed(block) => Mark::Executed(*block),
        Note::Voted(Vote::Notar(block)) => Mark::Voted(*block),
        Note::Certified(certificate) => Mark::Certified(certificate.claim),
        _ => return None,
    })
}
