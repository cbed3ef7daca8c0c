//! Balances, replay protection, and a leader's queue of transfers. No I/O, clocks or threads.
//!
//! The [`Ledger`] holds the final state, and above it a tree of states that are not yet final. A block is executed
//! in a [`Draft`] while it streams in, kept with [`Ledger::insert`], and merged by [`Ledger::finalize`].

mod accounts;
mod column;
mod draft;
mod hashing;
mod ledger;
mod queue;
mod replay;
mod snapshot;
mod turns;

pub use draft::{Draft, Rejection};
pub use ledger::{Ledger, OpeningError};
pub use queue::{Forwarded, Queue};
pub use snapshot::Snapshot;
pub use turns::Turns;
