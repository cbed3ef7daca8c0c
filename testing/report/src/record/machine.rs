//! What a whole machine did in each second, as its kernel counts it.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::INSIDE_DIR;

/// One second of one machine.
#[derive(Serialize, Deserialize, Default)]
#[serde(default)]
pub struct Second {
    /// Counted from the start of the load.
    pub second: u64,
    /// The part of the processors' time that was not idle.
    pub busy_percent: u64,
    /// The part of that in which a virtual machine had work, but its host ran another.
    pub stolen_percent: u64,
    /// Datagrams received.
    pub datagrams_in: u64,
    /// Datagrams sent.
    pub datagrams_out: u64,
    /// By a socket's full buffer.
    pub dropped_in: u64,
    /// By a socket's or an interface's full queue.
    pub dropped_out: u64,
    /// TCP's segments that were sent for the first time.
    pub tcp_segments: u64,
    /// Those that were sent again.
    pub tcp_retransmissions: u64,
}

/// The file of a host's seconds, one to a line.
pub fn path(record: &Path, address: &str) -> PathBuf {
    record.join(INSIDE_DIR).join(format!("{address}.machine"))
}
