//! A running validator: the threads that drive the state machine, the HTTP API, and metrics.

mod config;
mod key_file;

pub use config::Config;
pub use key_file::{read_seed, write_seed};
