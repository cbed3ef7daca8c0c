//! A slow way to one peer, whose queue is on our own machine, as with a tunnel or a shaper.

#![cfg(target_os = "linux")]

mod common;
mod namespace;

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tidewater_net::{DropReason, Network, Priority, Recipients, UdpWire};

const FRIEND: u16 = 1;
const SLOW: u16 = 2;
const VOTES: usize = 200;
const PATIENCE: Duration = Duration::from_secs(60);

/// The first class is fast, and the second is for the way to 127.0.0.3.
const SETUP: &str = "ip link set lo up && tc qdisc add dev lo root handle 1: htb default 1 \
    && tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000 \
    && tc class add dev lo parent 1: classid 1:2 htb rate 128kbit && tc qdisc add dev lo parent 1:2 pfifo limit 10000 \
    && tc filter add dev lo parent 1: u32 match ip dst 127.0.0.3 flowid 1:2";

/// The same, but the second class is for all that the sender sends.
const THIN_LINE: &str = "ip link set lo up && tc qdisc add dev lo root handle 1: htb default 1 \
    && tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000 \
    && tc class add dev lo parent 1: classid 1:2 htb rate 4mbit && tc qdisc add dev lo parent 1:2 pfifo limit 10000 \
    && tc filter add dev lo parent 1: u32 match ip src 127.0.0.4 flowid 1:2";

/// A sender at this `host`, and two peers, which are linked. The receiver is told how many messages the friend gets.
fn start(host: u8) -> (Vec<Network>, mpsc::Receiver<usize>) {
    let wires = [host, 2, 3].map(|host| UdpWire::bind(SocketAddr::from(([127, 0, 0, host], 0))).unwrap());
    let (addresses, (sender, inbox)) = (wires.each_ref().map(|it| it.local_addr().unwrap()), mpsc::channel());
    let nodes = Vec::from_iter(wires.into_iter().enumerate().map(|(me, wire)| {
        let sender = Some(sender.clone()).filter(|_| me == usize::from(FRIEND));
        let deliver = move |batch: Vec<_>| sender.iter().for_each(|it| _ = it.send(batch.len()));
        Network::start(common::config(me, &addresses), Arc::new(wire), deliver).unwrap()
    }));
    while nodes.iter().any(|node| node.stats().peers_linked < 2) {
        thread::sleep(Duration::from_millis(10));
    }
    (nodes, inbox)
}

/// How many votes arrive, and how many datagrams the socket refuses meanwhile.
fn vote_in_a_flood(host: u8) -> (usize, u64) {
    let (nodes, inbox) = start(host);
    let send = |to, priority, messages| nodes[0].send(Recipients::One(to), priority, messages);
    let flood = || {
        send(SLOW, Priority::Live, vec![vec![0; 1000].into(); 40]);
        thread::sleep(Duration::from_millis(10));
    };
    // The buffer is full before the cause can be known, and has room again once some of it has left.
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(10) {
        flood();
    }
    let refused = nodes[0].stats().dropped(DropReason::SocketError);
    for _ in 0..VOTES {
        flood();
        send(FRIEND, Priority::Urgent, vec!["vote".into()]);
    }
    let mut arrived = 0;
    while arrived < VOTES
        && let Ok(votes) = inbox.recv_timeout(PATIENCE)
    {
        arrived += votes;
    }
    (arrived, nodes[0].stats().dropped(DropReason::SocketError) - refused)
}

#[test]
fn a_slow_path_to_one_peer_leaves_room_in_the_socket_for_the_others() {
    if namespace::is_inside(SETUP) {
        assert_eq!(vote_in_a_flood(1), (VOTES, 0));
    }
}

#[test]
fn a_line_so_thin_that_every_peer_answers_late_still_carries_every_vote() {
    if namespace::is_inside(THIN_LINE) {
        assert_eq!(vote_in_a_flood(4), (VOTES, 0));
    }
}
