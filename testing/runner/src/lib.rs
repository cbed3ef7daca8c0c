//! Runs real validator processes, on one host or on several, under load, faults and floods, and records what clients
//! see. `docs/reference/lab.md` says how to use it.

pub mod capacity;
pub mod cluster;
pub mod fleet;
mod flood;
mod http;
mod load;
mod machine;
pub mod run;
mod signer;
pub mod solo;
