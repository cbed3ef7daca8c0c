//! Measures Tidewater and tries to break it. `docs/lab.md` says how to use it.

pub mod liars;
pub mod profile;
pub mod scenario;
pub mod seed;
pub mod stake;
