//! The machines that validators run on: the weak ones of any scenario, and those that a forecast plays.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

const BURST_MS: u64 = 20;

/// A machine that never ran would be a pause, which is a fault.
pub const MOST_STOLEN: f64 = 0.9;

/// What is wrong with the machine that some validators share. They lose cores and time only once the load begins.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Weakness {
    /// They have only so many cores between them, and no other validator runs there.
    pub cores: Option<NonZeroUsize>,
    /// Each is stopped for this share of the time, at random.
    pub stolen_percent: f64,
    /// Each stop lasts a multiple of this.
    pub burst_ms: u64,
    /// Each of their syncs takes this much longer, unless they lie.
    pub sync_ms: u64,
}

impl Default for Weakness {
    fn default() -> Self {
        Self { cores: None, stolen_percent: 0.0, burst_ms: BURST_MS, sync_ms: 0 }
    }
}

impl Weakness {
    pub(crate) fn check(&self) -> Result<()> {
        let most = MOST_STOLEN * 100.0;
        ensure!((0.0..=most).contains(&self.stolen_percent), "stolen_percent must be from 0 to {most}");
        ensure!((5..=10_000).contains(&self.burst_ms), "burst_ms must be from 5 to 10,000");
        ensure!(self.sync_ms <= 60_000, "sync_ms must be at most 60,000");
        Ok(())
    }
}

/// Whether the `burst`-th stretch of time is stolen from the thread or process with this random `key`, which loses this `share`
/// of them. It keeps no state, so it can be asked of any time in any order.
pub fn is_stolen(key: u64, burst: u64, share: f64) -> bool {
    let mix = |bits: u64| (bits ^ (bits >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(burst) ^ key)) as f64) < share * u64::MAX as f64
}

/// The machines that a forecast plays.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Machines {
    /// Each validator's link, in Mbit/s each way.
    pub link_mbit: u32,
    /// A validator gets this much for each percent of the stake that it holds, if that is more.
    pub link_mbit_per_percent: u32,
    /// How many validators share a machine.
    pub per_machine: usize,
    /// How many datagrams a machine can send in a second.
    pub machine_datagrams_per_s: Option<u64>,
    /// What a machine may send, in Mbit/s. It can save up a second's worth, and the rest is dropped with no queue.
    pub machine_mbit: Option<u64>,
    /// With this, that line saves nothing up, and drops what does not fit a queue of so many milliseconds.
    pub machine_queue_ms: Option<u64>,
    /// The workers take this many times as long as was measured. Above 1, as was measured without AVX-512.
    pub slowdown: u64,
    /// With this, each machine draws how many times as long its workers take, from `slowdown` up to this.
    pub slowest: Option<u64>,
    /// How long every sync takes, from when the load begins.
    pub sync_ms: Option<u64>,
    /// Liars leave gaps in their links' counters for so many milliseconds in every four seconds. Otherwise they hide all loss.
    pub forged_gaps_ms: Option<u64>,
    /// The cores that a machine's validators share, less what its kernel, disks and archives take. Without it, every thread has one of its own.
    pub cores: Option<f64>,
    /// With `cores`, all work takes this many times as long as was measured.
    pub cost_factor: f64,
    /// A fleet's `machines.json`, relative to the scenario. With `cores`, each machine has its time stolen as one of those had,
    /// second by second.
    pub recorded: Option<PathBuf>,
    /// That time is stolen from each thread in bursts of a multiple of this.
    pub burst_ms: u64,
    /// Whether clients fail over and retry as those of `run` do. Otherwise each keeps to its home, and signs afresh after `busy`.
    pub roaming_clients: bool,
    /// Whether validators send and measure as those of a large committee do, however few they are.
    pub has_long_fan_outs: bool,
}

impl Default for Machines {
    fn default() -> Self {
        Self {
            link_mbit: 1000,
            link_mbit_per_percent: 0,
            per_machine: 1,
            machine_datagrams_per_s: None,
            machine_mbit: None,
            machine_queue_ms: None,
            slowdown: 1,
            slowest: None,
            sync_ms: None,
            forged_gaps_ms: None,
            cores: None,
            cost_factor: 1.0,
            recorded: None,
            burst_ms: BURST_MS,
            roaming_clients: false,
            has_long_fan_outs: false,
        }
    }
}

impl Machines {
    /// Refuses what cannot be played.
    pub fn check(&self) -> Result<()> {
        ensure!(self.link_mbit > 0 && self.per_machine > 0, "link_mbit and per_machine must be at least 1");
        ensure!(self.recorded.is_none() || self.cores.is_some(), "recorded machines need `cores` too");
        ensure!(self.cores.is_none_or(|cores| cores >= 0.1), "cores must be at least 0.1");
        ensure!((0.01..=100.0).contains(&self.cost_factor), "cost_factor must be from 0.01 to 100");
        Weakness { burst_ms: self.burst_ms, ..Weakness::default() }.check()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_that_is_asked_for_is_stolen_and_from_each_key_apart() {
        let count = |stolen: &dyn Fn(u64) -> bool| (0..100_000).filter(|&burst| stolen(burst)).count() / 500;
        assert_eq!(count(&|burst| is_stolen(1, burst, 0.0)), 0);
        assert!((59..=60).contains(&count(&|burst| is_stolen(1, burst, 0.3))));
        assert!((17..=18).contains(&count(&|burst| is_stolen(1, burst, 0.3) && is_stolen(2, burst, 0.3))));
        assert!(
            (17..=18).contains(&count(&|burst| is_stolen(1, burst, 0.3) && is_stolen(1, burst + 1, 0.3)))
        );
    }
}
