//! A validator's notes on its own progress, with wall-clock times, so that several validators' can be compared.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewater_chain::{BlockId, Claim, Slot, TransferId, Vote};
use tidewater_validator::{Note, Phase};

use crate::hooks::WatchNotes;

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WAITING_MARKS: usize = 1 << 12;

/// A moment worth knowing the time of. A trace is lines of `[at_us, mark]`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// It began to vote after a start.
    Voting,
    /// It did so only from this slot on.
    Fenced(Slot),
    /// Whether it trails, from now on.
    Trailing(bool),
    /// It resigned the window that begins with this slot, and whether it was starved and did so ahead of time.
    Resigned(Slot, bool),
    /// It ended that window early.
    GaveWay(Slot),
    /// Clients brought it these transfers, named by [`tag`].
    Submitted(Vec<u64>),
    /// It sent these to a leader.
    Forwarded(Vec<u64>),
    /// These reached its queue as leader.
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

/// A hook that appends a trace to `path`. It takes the time, and leaves the writing to a thread of its own. If that
/// falls behind or fails, marks are lost, and nothing else.
pub fn writer(path: &Path) -> Result<WatchNotes> {
    let file = File::options().create(true).append(true).open(path);
    let mut file = file.with_context(|| format!("cannot write the trace {}", path.display()))?;
    let (marks, waiting) = mpsc::sync_channel::<(u64, Mark)>(MAX_WAITING_MARKS);
    thread::Builder::new().name("trace".to_owned()).spawn(move || {
        // An earlier life may have left half a line.
        let mut lines = b"\n".to_vec();
        while file.write_all(&lines).is_ok() {
            lines.clear();
            let Ok(first) = waiting.recv() else { break };
            thread::sleep(FLUSH_INTERVAL);
            [first]
                .into_iter()
                .chain(waiting.try_iter())
                .for_each(|mark| tidewater_api::write_line(&mark, &mut lines));
        }
    })?;
    Ok(Box::new(move |note| {
        if let Some(mark) = mark(note) {
            let _ = marks.try_send((UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64, mark));
        }
    }))
}

fn mark(note: &Note) -> Option<Mark> {
    Some(match note {
        Note::Phase(Phase::Voting) => Mark::Voting,
        Note::Fenced(slot) => Mark::Fenced(*slot),
        Note::Trailing(trails) => Mark::Trailing(*trails),
        Note::Resigned { slot, is_timely } => Mark::Resigned(*slot, *is_timely),
        Note::GaveWay(slot) => Mark::GaveWay(*slot),
        Note::Submitted(ids) => Mark::Submitted(ids.iter().filter_map(tag).collect()),
        Note::Forwarded(ids) => Mark::Forwarded(ids.iter().filter_map(tag).collect()),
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A validator that starts again in its process makes another.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_writer_lets_go_of_its_file_once_it_has_written_all() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().canonicalize().unwrap().join("trace");
        writer(&path).unwrap()(&Note::Fenced(7));
        let is_open = || {
            let mut files = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
            files.any(|file| file.path().read_link().is_ok_and(|to| to == path))
        };
        let mut looks = (0..200).inspect(|_| thread::sleep(FLUSH_INTERVAL));
        assert!(looks.any(|_| !is_open()), "the file stays open");
        assert!(std::fs::read_to_string(&path).unwrap().contains("fenced"));
    }
}
