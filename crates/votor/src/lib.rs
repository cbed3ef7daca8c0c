//! Alpenglow's voting (white paper 2.4 to 2.6): votes and blocks go in; votes, certificates and finality come out.
//!
//! [`Votor`] has no clock, does no I/O and checks no signature itself. Its owner tells it of timeouts, runs the
//! [`Check`]s that it asks for, and carries its votes. The owner must keep three promises:
//!
//! 1. It logs outputs in the order polled, so that a certificate is on disk before any vote that it allowed.
//! 2. It syncs a vote before it sends it, or hands it back through [`Votor::on_vote`].
//! 3. It passes on only those votes that came on the voter's own authenticated link.
//!
//! | module | what it is |
//! |---|---|
//! | `votes` | one slot's votes, and when falling back is safe (Definitions 12 and 16) |
//! | `certificates` | the certificates held, and finality (Definitions 13 and 14) |
//! | `parent_ready` | which blocks a window may build on (Definition 15) |
//! | `pool` | those three together, and what to forget |
//! | `rules` | when to vote (Algorithms 1 and 2) |
//! | `certifier` | which signatures are worth checking |
//! | `check` | the checking itself |
//!
//! `docs/design/voting.md` says where we depart from the paper, and `spec/README.md` what has been model-checked.

mod certificates;
mod certifier;
mod check;
mod parent_ready;
mod pool;
mod rules;
mod votes;
mod votor;

use tidewater_chain::{BlockId, Certificate, Evidence, Finality, SignedVote, ValidatorId, Verified};

pub use check::{Check, Checked};
pub use pool::{SLOTS_KEPT_BELOW_FINAL, SLOTS_KEPT_BELOW_READY};
pub use votor::Votor;

/// How many windows beyond [`Votor::ready_window`] a validator may vote to skip. It casts no other vote beyond
/// that window, so this also bounds how far a validator can have voted before it lost its disk.
pub const SKIP_AHEAD_WINDOWS: u64 = 3;

/// What a [`Votor`] asks for, or has found out.
#[derive(Debug, Clone)]
#[allow(clippy::large_enum_variant, reason = "a few are made each slot, and consumed at once")]
pub enum Output {
    /// Log this vote and sync it. Then send it to all, and hand it back through [`Votor::on_vote`].
    Cast(SignedVote),
    /// Run this, on any thread, and hand the result to [`Votor::on_checked`].
    Check(Check),
    /// A certificate was added, and none held before implies it.
    Certified(Verified<Certificate>),
    /// A block became final by its own certificates. Blocks come in any order, and one comes a second time if its
    /// one-round certificate forms after two rounds have ended.
    Finalized(Finality),
    /// `SafeToNotar` needs this block's parent link: answer with [`Votor::on_header`]. Asked once.
    Fetch(BlockId),
    /// A validator signed two conflicting votes. Reported once for each validator.
    Evidence(Evidence),
    /// A validator sent a bad signature, and those of its others that awaited a check are struck out. Hand in
    /// nothing more of its for a time, or it can cost a check again and again. It may be named more than once.
    Culprit(ValidatorId),
}
