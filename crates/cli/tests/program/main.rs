//! The `tidewater` program from outside, with real validators.

mod common;
mod devnet;
mod launch;
mod library;
mod tls;
