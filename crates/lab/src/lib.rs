//! Measures Tidewater and tries to break it. `docs/lab.md` says how to use it.

mod brake;
pub mod clock;
pub mod cluster;
pub mod expect;
pub mod fault;
mod files;
pub mod fleet;
pub mod flood;
mod http;
pub mod liars;
pub mod load;
pub mod plan;
pub mod profile;
pub mod record;
pub mod report;
pub mod run;
pub mod scenario;
pub mod seed;
pub mod sim;
pub mod stake;
pub mod suite;
