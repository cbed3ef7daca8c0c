//! Certified snapshots of the ledger. No I/O, clocks or threads. `docs/design/snapshots.md` has the whole story.
//!
//! An [`Image`] is the ledger at one height, as pages under a Merkle root. A [`Tally`] gathers attestations of that root
//! until they make a certificate. With only the certificate, a [`Download`] fetches the pages from peers who may lie, and
//! an [`Assembly`] makes a ledger of them. A follower fetches them in [`Bundle`]s instead.

mod download;
mod image;
mod message;
mod order;
mod restore;
mod saved;
mod sources;
mod tally;
mod work;

pub use download::{Download, Lie};
pub use image::{Certified, Image};
pub use message::{Attestation, Fragment, Message, Request};
pub use restore::{Assembly, restore};
pub use tally::{Attestations, Tally};
pub use tidewater_chain::Bundle;
pub use work::{Done, Work};
