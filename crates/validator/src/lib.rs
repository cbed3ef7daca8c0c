//! A whole validator as a state machine: an [`Event`] and the time go in, [`Command`]s come out.
//!
//! There are no sockets, disks, clocks, threads or unseeded randomness here, so the real node and the simulator drive
//! the very same code. Heavy work is a [`Job`] whose [`Outcome`] comes back as an event.
//!
//! [`Validator`] owns Votor, Rotor and the ledger, and some small `parts` that each keep one kind of state. The modules
//! under `flow` join them, one module for each thing that a validator does. `docs/protocol.md` tells the story.

mod flow;
mod io;
mod job;
mod machine;
mod message;
mod note;
mod parts;
mod status;
mod tuning;

pub use io::{Admission, Answer, Command, Event, Halt, Machine, PROOFS_PER_QUERY, Query};
pub use job::{Job, Lane, Outcome};
pub use machine::{Setup, Validator};
pub use message::{
    Ask, CLAIMS_PER_MESSAGE, Hello, Message, SLICES_PER_MESSAGE, TRANSFERS_PER_MESSAGE, VOTES_PER_MESSAGE,
    Welcome,
};
pub use note::{Counter, Note};
pub use status::{Phase, Stall, Status};
pub use tidewater_chain::{MAX_MESSAGE_BYTES, Priority, Recipients};
pub use tidewater_rotor::Time;
pub use tuning::Tuning;
