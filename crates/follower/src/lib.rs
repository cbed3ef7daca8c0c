//! A node with no stake and no vote. `docs/guide/follower.md` says what it promises.
//!
//! ```text
//!                  proven blocks          ┌──────┐ ──▶ log ──▶ index
//!  validators ◀─▶ sources ──────────────▶ │ core │
//!                         ◀────────────── └──────┘ ◀─▶ http ◀─▶ clients
//!                  clients' transfers
//! ```
//!
//! The `sources` thread talks to validators through their public API, and lets nothing by that it has not checked. The
//! `core` thread owns the log and the [`Replica`], which has the ledger and does no I/O.
//! The HTTP server is the validator's own, from `tidewater-server`.

mod beginning;
mod bootstrap;
mod core;
mod follower;
mod handle;
mod index;
mod left_behind;
mod misled;
mod outbox;
mod replica;
mod snapshots;
mod sources;
mod standing;

pub use follower::{Config, Follower, run};
pub use outbox::SourceId;
pub use replica::{Outlet, Proven, Replica};
