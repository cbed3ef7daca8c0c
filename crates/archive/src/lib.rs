//! The coded archive. `docs/design/archive.md` explains it.
//!
//! The final chain is cut into **volumes** of a few dozen blocks, and each volume into **stripes**. A stripe is coded
//! into one **cell** for each **share** of the volume. Validators keep shares by stake, so that those of any 40% give it back. A
//! validator drops the volume's blocks only if its disk is short of room, and enough of the stake has just read its shares and
//! found them sound. When the committee changes, a few shares are handed on whole.
//!
//! An [`Archivist`] does all of that for one validator, apart from consensus. It has no sockets, clocks, threads or
//! unseeded randomness, and reaches the disk only through the [`Disk`] that it is lent. So the node and the simulator drive
//! the very same code.

mod adopter;
mod appeal;
mod archivist;
mod audit;
mod calls;
mod catalogue;
mod census;
mod code;
mod context;
mod dealer;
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
mod ranges;
mod rationing;
mod rescue;
mod roll;
mod roots;
mod route;
mod run;
mod sampler;
mod scrubbing;
mod seats;
mod server;
mod shelf;
mod silence;
mod stock;
mod ties;
mod vouching;

pub use archivist::{Archivist, Borrower, Setup};
pub use code::Code;
pub use context::{Volume, volume_blocks};
pub use dealer::{Dealer, Table};
pub use io::{Answer, Counter, Disk, Outlook, Output, Question, Sample, Space};
pub use message::{Custody, Finding, Grade, Message, Parcel, Standing, Testimony, Word};
pub use policy::{
    CHUNK_BYTES, DEFAULT_RETAINED_BLOCKS, HOLDING_PERCENT, MAX_QUESTIONS, MOST_ADOPTED_RANGES,
    MOST_EXTRA_RUNS, OFFERED_VOLUMES, check_retention,
};
pub use run::{Run, ShareId};
pub use scrubbing::scrub_rest;
pub use stock::{Shortfall, Stock};
pub use ties::Refusal;
