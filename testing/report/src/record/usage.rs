//! What the validators cost, as each host samples it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_chain::ValidatorId;
use tidewater_scenario::clock::Micros;

/// How the name of a host's file of samples ends.
pub const SUFFIX: &str = ".usage";

/// One look at one validator. Totals count from the start of its process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sample {
    /// When.
    pub at_us: Micros,
    /// Which validator.
    pub validator: ValidatorId,
    /// Which of its lives.
    pub pid: u32,
    /// Its processor time, user and system.
    pub cpu_ms: f64,
    /// Its resident memory.
    pub rss_mb: f64,
    /// The most resident memory that it has had.
    pub peak_rss_mb: f64,
    /// What its data folder takes on the disk.
    pub disk_mb: f64,
    /// The size of its shares of the archive.
    #[serde(default)]
    pub shares_mb: f64,
    /// Processor time by the name of the thread, less any number.
    pub thread_ms: BTreeMap<String, f64>,
    /// How long those threads could have run, and had no core.
    #[serde(default)]
    pub queued_ms: BTreeMap<String, f64>,
    /// The counters of `/metrics` that are not zero, with the number and the time of its syncs, if it answered.
    pub counters: Option<BTreeMap<String, f64>>,
}
