//! How blocks travel (white paper 2.2, 2.3 and 2.8). No I/O: time is passed in and messages are returned.
//!
//! A leader streams its block as slices. Each is erasure-coded into pieces under a signed Merkle root
//! ([`CodedSlice`]), and each piece goes once to a relay ([`Relays`]) that forwards it to all. The [`Assembler`]
//! checks and collects pieces until a slice can be rebuilt.
//!
//! Repair comes in two kinds. The assembler asks for the missing *pieces* of a live slice, which the leader's
//! signature vouches for. The [`Fetcher`] asks for the *transfers* of a block that votes have named, which the
//! block's hash vouches for. Both are answered at a [`Desk`].

mod assembly;
mod attempt;
mod budget;
mod burst;
mod code;
mod contents;
mod desk;
mod engine;
mod fetch;
mod fetcher;
mod pacer;
mod packed;
mod per_peer;
mod piece;
mod quota;
mod reed_solomon;
mod relays;
mod repair;
mod segment;
mod time;
mod tree;
mod urn;

pub use assembly::{Accepted, Arrivals, Assembler, MAX_SLICES, Refusal, Via};
pub use attempt::BULK_PATIENCE;
pub use budget::Budget;
pub use burst::Burst;
pub use code::{CodedSlice, MAX_NEEDED, Rebuild, Redundancy};
pub use contents::{Basis, Contents};
pub use desk::{Desk, Limits};
pub use engine::FastestEngine;
pub use fetch::Want;
pub use fetcher::{Fetched, Fetcher};
pub use pacer::Pacer;
pub use packed::{Packed, Packer};
pub use per_peer::PerPeer;
pub use piece::{Label, MAX_PIECE_BYTES, Parts, Piece};
pub use relays::{Relays, Seating};
pub use repair::{BlockReply, BlockRequest, PieceRequest, PieceSet};
pub use time::Time;
pub use tree::Node;
pub use urn::Urn;
