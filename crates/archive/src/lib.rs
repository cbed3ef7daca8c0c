//! The coded archive. `docs/design/archive.md` explains it.
//!
//! The final chain is cut into **volumes** of a few dozen blocks, and each volume into **stripes**. A stripe is coded
//! into one **cell** for each validator, sized by stake, so that the cells of any 40% of the stake give it back. A
//! validator's cells of one volume are its **share**. It drops the volume's blocks only if its disk is short of room, and
//! 80% of the stake has just read its shares and found them sound. When the committee changes, shares are handed on whole.
//!
//! An [`Archivist`] does all of that for one validator, apart from consensus. It has no sockets, clocks, threads or
//! unseeded randomness, and reaches the disk only through the [`Disk`] that it is lent. So the node and the simulator drive
//! the very same code.

mod appeal;
mod archivist;
mod audit;
mod calls;
mod catalogue;
mod code;
mod context;
mod donor;
mod download;
mod feeder;
pub mod fuzz;
mod gather;
mod handover;
mod heir;
mod in_use;
mod index;
mod io;
mod label;
mod layout;
mod library;
mod maker;
mod mender;
mod message;
mod outline;
mod patchwork;
mod policy;
mod poll;
mod question;
mod rationing;
mod rescue;
mod roll;
mod route;
mod sampler;
mod scrubbing;
mod seats;
mod server;
mod shelf;
mod stock;
mod ties;

pub use archivist::{Archivist, Borrower, Setup};
pub use code::Code;
pub use context::{Volume, volume_blocks};
pub use io::{Answer, Counter, Disk, Outlook, Output, Question, Sample, Space};
pub use layout::{ShareId, overlaps};
pub use message::{Custody, Finding, Grade, Message, Parcel, Standing, Word};
pub use policy::{
    CHUNK_BYTES, DEFAULT_RETAINED_BLOCKS, HOLDING_PERCENT, MAX_QUESTIONS, OFFERED_VOLUMES, check_retention,
};
pub use scrubbing::scrub_rest;
pub use stock::{Shortfall, Stock};
pub use ties::Refusal;
