//! What an operator may tune, and the waits that follow from the slot time.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_chain::MAX_BLOCK_TRANSFERS;
use tidewater_rotor::MAX_NEEDED;

/// Choices that each validator makes for itself. None of them bears on safety.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Vote to skip a silent leader's window before it comes up.
    pub skip_ahead: bool,
    /// Vote to skip a slot as soon as its leader is seen to equivocate.
    pub skip_on_equivocation: bool,
    /// Send routine votes only to the leaders of this many coming windows, who send the certificates to all. With 0, or
    /// in a committee of up to twice this size, every vote goes to all. Validators that differ in it only lose time.
    pub vote_collectors: u16,
    /// How many pieces rebuild a full slice of ours, from 32 to 128.
    pub slice_pieces: u8,
    /// Send the slices that close a block with three pieces for each one needed, instead of two.
    pub hurry_close: bool,
    /// The most transfers in a block of ours. It holds fewer while recent blocks have been late.
    pub block_transfers: usize,
    /// The most repair served to one peer, in MB/s.
    pub repair_peer_mb_per_s: u32,
    /// The most repair served to all peers together, in MB/s.
    pub repair_total_mb_per_s: u32,
    /// The most datagrams sent a second, or 0 for no limit. For a host whose network drops bursts.
    pub send_datagrams_per_s: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            skip_ahead: true,
            skip_on_equivocation: true,
            vote_collectors: 48,
            slice_pieces: MAX_NEEDED,
            hurry_close: true,
            block_transfers: MAX_BLOCK_TRANSFERS,
            repair_peer_mb_per_s: 24,
            repair_total_mb_per_s: 32,
            send_datagrams_per_s: 0,
        }
    }
}

/// The protocol's waits. They are sized for round trips of up to about 320 ms. A chain with slots longer than 400 ms is
/// taken to run on slower wires or machines, and they stretch with it; a shorter slot does not shorten the wires.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    /// Δ_block.
    pub(crate) slot: Duration,
    /// How often timeouts and retries are looked at.
    pub(crate) tick: Duration,
    /// Δ_timeout: how late a block may be.
    pub(crate) late: Duration,
    /// How long after closing a block may be certified, before it is taken for a sign of overload.
    pub(crate) lag: Duration,
    /// How long a leader may go without starting a slice.
    pub(crate) quiet: Duration,
    /// How often a leader sends a slice when it has none to fill.
    pub(crate) slice_interval: Duration,
    /// How long a validator may go unheard before it counts as silent.
    pub(crate) silence: Duration,
    /// The least time after which an answer that has not come is taken for lost.
    pub(crate) patience: Duration,
    /// How long after one certificate the next is overdue: a slot, and `patience`.
    pub(crate) overdue: Duration,
    /// The time between retries.
    pub(crate) retry: Duration,
    /// How long without a new certificate is a standstill.
    pub(crate) standstill: Duration,
}

impl Timing {
    pub(crate) fn new(slot: Duration) -> Self {
        let unit = slot.max(Duration::from_millis(400)) / 400;
        Self {
            slot,
            tick: unit * 20,
            late: unit * 600,
            lag: unit * 450,
            quiet: unit * 480,
            slice_interval: unit * 110,
            silence: unit * 800,
            patience: unit * 260,
            overdue: slot + unit * 260,
            retry: unit * 140,
            standstill: unit * 1100,
        }
    }
}
