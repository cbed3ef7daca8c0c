//! Dead addresses on a validator's own network, for which the kernel holds datagrams while it asks who is there.
//!
//! The test runs again in a network namespace of its own, where 10.9.0.0/24 is such a network.

#![cfg(target_os = "linux")]

mod common;
mod namespace;

use std::{
    net::{SocketAddr, UdpSocket},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use curve25519_dalek::MontgomeryPoint;
use tidewater_net::{Config, DropReason, Network, Priority, Recipients, UdpWire};

const VICTIM: usize = 0;
const FRIEND: usize = 1;
const LIARS: usize = 8;
const VOTES: usize = 4000;
const PATIENCE: Duration = Duration::from_secs(20);

const SETUP: &str = "ip link set lo up && ip link add name near type veth peer name far \
    && ip addr add 10.9.0.1/24 dev near && ip link set near up && ip link set far up";

/// What validator `liar` says to the victim, to have it call `address`.
fn introduction(victim: &Config, liar: usize) -> impl Fn(SocketAddr) -> Vec<u8> + use<> {
    let shared = MontgomeryPoint(victim.peers[VICTIM].key).mul_clamped(common::secret(liar));
    let key = blake3::derive_key("Tidewater link stamp, version 1", &[shared.0, victim.prologue].concat());
    move |address| {
        let body = borsh::to_vec(&(9_u8, liar as u16, true, [Some(address), None])).unwrap();
        let stamp = blake3::keyed_hash(&key, &[&(VICTIM as u16).to_le_bytes(), &body[..]].concat());
        [&body, &stamp.as_bytes()[..16]].concat()
    }
}

/// Each liar names 250 dead addresses, four times a second. The victim meanwhile votes, to a friend on the same network.
#[test]
fn liars_who_name_dead_neighbours_do_not_fill_the_send_buffer() {
    if !namespace::is_inside(SETUP) {
        return;
    }
    let wires = [(); 2].map(|()| UdpWire::bind(([0; 4], 0).into()).unwrap());
    let ports = wires.iter().map(|wire| ([10, 9, 0, 1], wire.local_addr().unwrap().port()));
    let addresses = Vec::from_iter(ports.chain(vec![([127, 0, 0, 1], 9); LIARS]).map(SocketAddr::from));
    let (sender, inbox) = mpsc::channel();
    let nodes = Vec::from_iter(wires.into_iter().enumerate().map(|(me, wire)| {
        let sender = sender.clone();
        let deliver = move |batch: Vec<_>| batch.into_iter().for_each(|message| _ = sender.send(message));
        Network::start(common::config(me, &addresses), Arc::new(wire), deliver).unwrap()
    }));
    while nodes.iter().any(|node| node.stats().peers_linked == 0) {
        thread::sleep(Duration::from_millis(10));
    }
    let (config, socket) = (common::config(VICTIM, &addresses), UdpSocket::bind("0.0.0.0:0").unwrap());
    let introductions = Vec::from_iter((2..2 + LIARS).map(|liar| introduction(&config, liar)));
    for host in (2..252).cycle().take(VOTES) {
        for introduce in &introductions {
            socket.send_to(&introduce(([10, 9, 0, host], 8600).into()), addresses[VICTIM]).unwrap();
        }
        nodes[VICTIM].send(Recipients::One(FRIEND as u16), Priority::Urgent, vec!["vote".into()]);
        thread::sleep(Duration::from_millis(1));
    }
    let arrived = (0..VOTES).take_while(|_| inbox.recv_timeout(PATIENCE).is_ok()).count();
    assert_eq!((arrived, nodes[VICTIM].stats().dropped(DropReason::SocketError)), (VOTES, 0));
}
