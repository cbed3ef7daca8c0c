//! A running validator: the threads that drive the state machine, and the backend of its API.
//!
//! ```text
//!  net-receive ──▶ ┌───────┐     ┌──────┐ ──▶ net-send
//!  http ─────────▶ │ inbox │ ──▶ │ core │ ──▶ http                        admissions and final blocks
//!             ┌──▶ └───────┘     └──────┘ ──▶ votes, worker, disk, reader ──┐
//!             └─────────────────────────────────────────────────────────────┘
//! ```
//!
//! The core thread owns the machine, and waits for nothing but its inbox. Whatever takes time, it hands to another
//! thread, whose result comes back as an event. `docs/design/node.md` lists the threads.

mod anchored;
mod bearings;
mod config;
pub mod files;
mod hooks;
#[cfg(target_os = "linux")]
mod huge_pages;
mod identity;
mod intent_requests;
mod intents;
mod keepsakes;
mod key_file;
mod moved;
mod names;
mod node;
mod operator;
mod peers;
mod restrictions;
mod runtime;
pub mod secrets;
mod sightings;
mod sources;
mod succession;
pub mod trace;
mod validator_key;

pub use config::Config;
pub use hooks::Hooks;
pub use intent_requests::IntentBook;
pub use key_file::{read_seed, write_seed};
pub use node::{Node, init, run};
pub use operator::{
    Confirmation, awaited_block, confirm, confirm_moved, cut_off_blocks, fuzz as fuzz_request, intend,
    intents, restore_block, restore_epoch, stored_height, tie_parent, tie_start, wanted_blocks, withdraw,
};
pub use runtime::{SecondCopy, wall_clock_ms};
pub use succession::{Assurances, Stopped};
pub use validator_key::ValidatorKey;
