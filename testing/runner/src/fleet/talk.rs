//! All that the hosts say to each other.

use serde::{Deserialize, Serialize};
use tidewater_scenario::clock::Micros;

/// A host posts a [`Word`] here, and gets a [`Call`].
pub(super) const WORD_PATH: &str = "/word";
/// A host posts a piece of a file here, compressed, with a [`Parcel`] as the query.
pub(super) const RECORD_PATH: &str = "/record";
/// How much of a file goes at a time.
pub(super) const PARCEL_BYTES: usize = 1 << 20;

/// What the hosts do together, in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Step {
    /// Write the plan, and get the load's keys ready.
    Prepare,
    /// Start the validators. It is done when they vote.
    Launch,
    /// Offer the load, and audit.
    Load,
    /// Stop the validators. A host that offers no load also hands in its record.
    Stop,
    /// No more runs follow. The hosts that offer load hand in their records, which are large.
    Leave,
}

/// A step of a run. With [`Step::Leave`], `run` is how many were finished.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Stage {
    pub(super) run: usize,
    pub(super) step: Step,
}

/// How a host is getting on.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Word {
    pub(super) fingerprint: [u8; 32],
    pub(super) address: String,
    /// When its command was started. A new time means that it has lost power.
    pub(super) born_us: Micros,
    pub(super) at_us: Micros,
    /// The keeper that it has joined, by when that was started.
    pub(super) keeper_born_us: Option<Micros>,
    pub(super) done: Option<Stage>,
    /// What it is waiting for.
    pub(super) remark: String,
    pub(super) failure: Option<String>,
}

/// What the keeper wants now.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Call {
    pub(super) born_us: Micros,
    pub(super) at_us: Micros,
    pub(super) stage: Stage,
    /// When the load begins, once the step is [`Step::Load`].
    pub(super) start_us: Micros,
    /// The hosts that the runs go on without.
    pub(super) sick: Vec<usize>,
    /// Why the runs were ended early.
    pub(super) failure: Option<String>,
}

/// Where a piece of a record belongs.
#[derive(Serialize, Deserialize)]
pub(super) struct Parcel {
    pub(super) keeper_born_us: Micros,
    pub(super) run: usize,
    pub(super) host: usize,
    pub(super) inside: bool,
    pub(super) name: String,
    pub(super) offset: u64,
}
