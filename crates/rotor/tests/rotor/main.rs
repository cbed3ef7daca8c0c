//! Rotor against forgers, equivocators, silent relays and lying peers.

mod budget;
mod coding;
mod fetching;
mod fixture;
mod live_repair;
mod pacing;
mod packing;
mod pieces;
mod relaying;
mod sampling;
