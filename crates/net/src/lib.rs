//! Authenticated, replay-refusing datagrams between validators.
//!
//! Every validator's link key and first address are known from the chain, and a validator is named by its index.
//! A message is delivered at most once, unchanged, with its true sender. It may be lost or reordered:
//! the protocol above retries. `docs/design/links.md` has the byte format and the guarantees.
//!
//! [`Network`] is what a validator uses: two threads around a [`Wire`]. All the cryptography and every
//! decision is in [`Endpoint`], which touches no socket and no clock.

mod clog;
mod config;
mod endpoint;
mod family;
mod halves;
mod handshake;
mod link;
mod meter;
mod mirror;
mod moderator;
mod mtu;
mod neighbours;
mod network;
mod packet;
mod queue;
mod replay;
mod route;
mod session;
mod sidings;
mod stats;
#[cfg(target_os = "linux")]
mod steering;
mod timers;
mod trouble;
mod version;
mod wire;

pub use config::{Config, Peer, link_public_key};
pub use endpoint::{Endpoint, Outbox, Outgoing, Survey};
pub use family::canonical;
pub use meter::LossMeter;
pub use network::Network;
pub use packet::MAX_DATAGRAM_BYTES;
pub use queue::{Payload, Run, SendQueue};
pub use stats::{DropReason, Stats, Traffic};
pub use tidewater_chain::{MAX_MESSAGE_BYTES, Priority, Recipients};
pub use trouble::{Cause, Trouble};
pub use version::Versions;
pub use wire::{Arrival, RECEIVE_BUFFER_BYTES, UdpWire, Wire};
