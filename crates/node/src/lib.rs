//! A running validator: the threads that drive the state machine, the HTTP API, and metrics.
//!
//! ```text
//!  net-receive ──▶ ┌───────┐     ┌──────┐ ──▶ net-send
//!  http ─────────▶ │ inbox │ ──▶ │ core │ ──▶ http                        admissions and final blocks
//!             ┌──▶ └───────┘     └──────┘ ──▶ votes, worker, disk, reader ──┐
//!             └─────────────────────────────────────────────────────────────┘
//! ```
//!
//! The core thread owns the machine, and waits for nothing but its inbox. Whatever takes time, it hands to another
//! thread, whose result comes back as an event. `docs/design/node.md` lists the threads, the queues and their limits.

mod anchored;
mod asker;
mod barriers;
mod config;
mod desk;
pub mod files;
mod gate;
mod halt;
mod hooks;
mod http;
mod identity;
mod key_file;
mod metrics;
mod names;
mod node;
mod operator;
mod registers;
mod runtime;
mod service;
mod sightings;
pub mod trace;
mod validator_key;
mod verifier;
mod vigil;

pub use config::Config;
pub use hooks::Hooks;
pub use key_file::{read_seed, write_seed};
pub use node::{Node, init, run};
pub use operator::{Confirmation, confirm, restore_block, wanted_blocks};
pub use runtime::{SecondCopy, wall_clock_ms};
pub use validator_key::ValidatorKey;

/// What another kind of node needs to serve the same API.
pub mod serve {
    pub use tidewater_validator::Admission;

    pub use crate::barriers::Barriers;
    pub use crate::halt::{Halt, Signals};
    pub use crate::http::{Listener, Server};
    pub use crate::metrics::{Metrics, Scrape};
    pub use crate::service::{
        Asked, Backend, Mentions, NEAR_TIP_SLOTS, Notice, Notices, PATIENCE, Progress, Service, explain,
        report_failure,
    };
    pub use crate::verifier::RememberingVerifier;
}
