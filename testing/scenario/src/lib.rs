//! What the lab is asked to do, and the plan that follows from it: stakes, hosts, faults, and the names of lies and
//! floods. Runs, forecasts and reports all start from here. `docs/reference/lab.md` explains a scenario file.

pub mod brake;
pub mod clock;
pub mod expect;
pub mod fault;
pub mod files;
pub mod flood;
pub mod lie;
pub mod machines;
pub mod outages;
pub mod plan;
pub mod profile;
pub mod retries;
pub mod routes;
mod scenario;
pub mod seed;
pub mod stake;

pub use machines::Machines;
pub use scenario::{Flags, Group, Life, Scenario, Step};
