//! Dead addresses on a validator's own network, for which the kernel holds datagrams while it asks who is there.
//!
//! The test runs again in a network namespace of its own, where 10.9.0.0/24 and fd09::/64 are such networks. Routes alone
//! say the same of 10.8.0.0/16 and fd08::/64.

#![cfg(target_os = "linux")]

mod common;
mod namespace;

use std::{
    net::{IpAddr, SocketAddr, UdpSocket},
    process::Command,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use curve25519_dalek::MontgomeryPoint;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tidewater_net::{Config, DropReason, Network, Priority, Recipients, UdpWire, Wire};

const VICTIM: usize = 0;
const FRIEND: usize = 1;
const LIARS: usize = 8;
const VOTES: usize = 4000;
const PATIENCE: Duration = Duration::from_secs(20);

const SETUP: &str = "ip link set lo up && ip link add name near type veth peer name far \
    && ip addr add 10.9.0.1/24 dev near && ip link set near up && ip link set far up \
    && ip addr add fd09::1/64 dev near nodad && ip route add 10.8.0.0/16 dev near && ip route add fd08::/64 dev near";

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

/// The liars name one of the `dead` addresses in each millisecond. The victim meanwhile votes, to a friend on the same network.
fn vote_while_liars_name(dead: impl Iterator<Item = IpAddr>, listen: IpAddr) {
    let wires = [(); 2].map(|()| UdpWire::bind((listen, 0).into()).unwrap());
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
    for host in dead.take(VOTES) {
        for introduce in &introductions {
            socket.send_to(&introduce((host, 8600).into()), addresses[VICTIM]).unwrap();
        }
        nodes[VICTIM].send(Recipients::One(FRIEND as u16), Priority::Urgent, vec!["vote".into()]);
        thread::sleep(Duration::from_millis(1));
    }
    let arrived = (0..VOTES).take_while(|_| inbox.recv_timeout(PATIENCE).is_ok()).count();
    assert_eq!((arrived, nodes[VICTIM].stats().dropped(DropReason::SocketError)), (VOTES, 0));
}

#[test]
fn liars_who_name_dead_neighbours_do_not_fill_the_send_buffer() {
    if namespace::is_inside(SETUP) {
        vote_while_liars_name((2..252).cycle().map(|host| [10, 9, 0, host].into()), [0; 4].into());
    }
}

/// The kernel's default of 1,024 entries is for all namespaces together, so the entries are counted, and the limit is left alone.
fn assert_half_of_the_table_stays_free(dead: fn(u16) -> IpAddr) {
    if namespace::is_inside(SETUP) {
        // Other namespaces can make the kernel empty it at any moment, so the most that it ever has counts.
        let (voting, mut entries) =
            (thread::spawn(move || vote_while_liars_name((2..).map(dead), [0_u16; 8].into())), 0);
        while !voting.is_finished() {
            thread::sleep(Duration::from_millis(100));
            let table = Command::new("ip").arg("neighbour").output().unwrap().stdout;
            entries = entries.max(String::from_utf8(table).unwrap().lines().count());
        }
        voting.join().unwrap();
        assert!((1..=512).contains(&entries), "the table has {entries} entries");
    }
}

#[test]
fn liars_do_not_fill_the_table_of_neighbours_on_a_network_of_ipv6() {
    assert_half_of_the_table_stays_free(|host| [0xfd09, 0, 0, 0, 0, 0, 0, host].into());
}

#[test]
fn liars_do_not_fill_the_table_of_neighbours_on_networks_that_only_routes_name() {
    assert_half_of_the_table_stays_free(|host| match host.to_be_bytes() {
        [high, low] if low % 2 == 0 => [10, 8, high, low].into(),
        _ => [0xfd08, 0, 0, 0, 0, 0, 0, host].into(),
    });
}

/// The thread's own processor time is counted, so a busy machine changes nothing.
#[test]
fn a_thread_that_sends_does_not_read_a_large_routing_table() {
    let routes =
        "seq 30000 | xargs printf 'route add 2001:db8:%x::/48 via fe80::1 dev near\\n' | ip -batch -";
    if namespace::is_inside(&format!("{SETUP} && {routes}")) {
        let wire = UdpWire::bind(([0; 4], 0).into()).unwrap();
        let spent =
            || getrusage(UsageWho::RUSAGE_THREAD).map(|it| it.user_time() + it.system_time()).unwrap();
        let clogs = |ip: [u8; 4]| wire.would_clog(1, 1_200, (ip, 8600).into());
        let before = spent();
        let dead_neighbours = [2, 3, 4].map(|host| clogs([10, 8, 0, host]));
        let took = (spent() - before).num_milliseconds();
        assert!(took < 50, "three datagrams took {took} ms");
        assert_eq!(dead_neighbours, [false, false, true]);
        // Once the table has been read, an address behind a router is no longer held to the share.
        assert!((0..6000).any(|_| {
            thread::sleep(Duration::from_millis(10));
            !clogs([192, 0, 2, 1])
        }));
    }
}
