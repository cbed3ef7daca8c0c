//! A digest of all that the validators do in a run. A change that only moves code must leave it as it was.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;
use tidewater_chain::Record;
use tidewater_validator::Command;

use super::{HostId, Micros};

fn hash(value: impl Hash) -> u64 {
    FixedState::with_seed(0).hash_one(value)
}

/// `digest`, after `host` has answered an event with `commands`. Nothing acts on notes, so their order does not count.
pub(super) fn extend(digest: u64, now: Micros, host: HostId, commands: &[Command]) -> u64 {
    let (mut acts, mut notes) = (hash((digest, now, host)), 0u64);
    for command in commands {
        match command {
            Command::Note(note) => notes = notes.wrapping_add(hash(format!("{note:?}"))),
            Command::Send { to, priority, messages } => {
                let bytes: Vec<_> = messages.iter().map(|message| message.encode()).collect();
                acts = hash((acts, to.as_slice(), priority.label(), bytes));
            }
            Command::Write(Record::Part { id, slot, batch }) => acts = hash((acts, id, slot, batch.ids())),
            Command::Write(Record::Final { block, .. }) | Command::Final { block, .. } => {
                acts = hash((acts, block.id()));
            }
            other => acts = hash((acts, format!("{other:?}"))),
        }
    }
    hash((acts, notes))
}
