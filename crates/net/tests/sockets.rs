//! Whole networks over real UDP sockets on loopback.

mod common;
mod namespace;

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::{Arc, RwLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_net::{Cause, DropReason, MAX_MESSAGE_BYTES, Network, Priority, Recipients, UdpWire};

/// Only a broken network waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// A child process holds a copy of every socket until it has begun its program. So none may start while a port is bound again.
static CHILDREN: RwLock<()> = RwLock::new(());

fn is_in_namespace(set_up: &str) -> bool {
    let _starting = CHILDREN.read().unwrap();
    namespace::is_inside(set_up)
}

struct Node {
    network: Network,
    inbox: mpsc::Receiver<(u16, Bytes)>,
}

impl Node {
    fn start(me: usize, wire: UdpWire, addresses: &[SocketAddr]) -> Self {
        let (sender, inbox) = mpsc::channel();
        let deliver = move |batch: Vec<_>| batch.into_iter().for_each(|message| _ = sender.send(message));
        Self {
            network: Network::start(common::config(me, addresses), Arc::new(wire), deliver).unwrap(),
            inbox,
        }
    }

    fn take(&self, count: usize) -> Vec<(u16, Bytes)> {
        let mut messages: Vec<_> = (0..count).map(|_| self.inbox.recv_timeout(PATIENCE).unwrap()).collect();
        messages.sort();
        messages
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "waited in vain");
        thread::sleep(Duration::from_millis(2));
    }
}

fn linked_nodes(count: usize) -> (Vec<Node>, Vec<SocketAddr>) {
    let wires: Vec<_> = (0..count).map(|_| UdpWire::bind(([127, 0, 0, 1], 0).into()).unwrap()).collect();
    let addresses: Vec<_> = wires.iter().map(|wire| wire.local_addr().unwrap()).collect();
    let nodes: Vec<_> =
        wires.into_iter().enumerate().map(|(me, wire)| Node::start(me, wire, &addresses)).collect();
    wait_until(|| nodes.iter().all(|node| node.network.stats().peers_linked == count - 1));
    (nodes, addresses)
}

#[test]
fn messages_of_every_length_reach_every_recipient_at_every_priority() {
    let (nodes, _) = linked_nodes(4);
    let lengths = [[MAX_MESSAGE_BYTES; 35].as_slice(), &[700, 0, 0, 1, 150, 150, 1000]].concat();
    let messages: Vec<Bytes> =
        (0..).zip(&lengths).map(|(index, &length)| vec![index; length].into()).collect();
    let mut expected: Vec<_> = messages.iter().map(|message| (1, message.clone())).collect();
    expected.sort();
    for priority in Priority::ALL {
        nodes[1].network.send(Recipients::Many([3, 1, 0, 2].into()), priority, messages.clone());
        for recipient in [0, 2, 3] {
            assert_eq!(nodes[recipient].take(messages.len()), expected);
        }
        // Until a path has been gauged, a long message takes one more datagram, and a label in each half.
        wait_until(|| {
            let (sent, bytes) =
                (nodes[1].network.stats().sent(priority), 3 * lengths.iter().sum::<usize>() as u64);
            let split = sent.datagrams.checked_sub(3 * messages.len() as u64);
            split.is_some_and(|split| sent.bytes == bytes + 31 * sent.datagrams + 4 * split)
        });
    }
}

#[test]
fn a_restarted_validator_links_again_unaided() {
    let (mut nodes, addresses) = linked_nodes(2);
    let no_children = CHILDREN.write().unwrap();
    nodes.pop();
    let before = nodes[0].network.stats().handshakes;
    nodes.push(Node::start(1, UdpWire::bind(addresses[1]).unwrap(), &addresses));
    drop(no_children);
    wait_until(|| nodes[0].network.stats().handshakes > before);
    for (from, to) in [(0, 1), (1, 0)] {
        wait_until(|| {
            nodes[from].network.send(Recipients::One(to as u16), Priority::Urgent, vec!["vote".into()]);
            nodes[to].inbox.try_recv() == Ok((from as u16, "vote".into()))
        });
    }
}

#[test]
fn two_that_move_at_once_to_another_family_are_found_with_no_restart_of_the_others() {
    if lacks_ipv6() {
        return;
    }
    let both = || UdpWire::bind("[::]:0".parse().unwrap()).unwrap();
    let wires = [(); 4].map(|()| both());
    let port = |wire: &UdpWire| wire.local_addr().unwrap().port();
    let mut addresses = wires.each_ref().map(|wire| SocketAddr::from((Ipv6Addr::LOCALHOST, port(wire))));
    addresses[..2].iter_mut().for_each(|address| address.set_ip(Ipv4Addr::LOCALHOST.into()));
    let mut nodes = Vec::from_iter((0..).zip(wires).map(|(me, wire)| Node::start(me, wire, &addresses)));
    all_talk(&nodes);
    // Validator 0 was at an address of IPv4, and can now reach only 2 and 3. They tell it of 1's address of IPv6.
    let new_wires = [UdpWire::bind("[::1]:0".parse().unwrap()).unwrap(), both()];
    (0..).zip(new_wires).for_each(|(me, wire)| nodes[me] = Node::start(me, wire, &addresses));
    all_talk(&nodes);
}

#[test]
fn a_peer_of_a_family_that_we_lack_is_named() {
    if lacks_ipv6() {
        return;
    }
    let wires = ["127.0.0.1:0", "[::1]:0"].map(|address| UdpWire::bind(address.parse().unwrap()).unwrap());
    let addresses = wires.each_ref().map(|wire| wire.local_addr().unwrap());
    let nodes = Vec::from_iter((0..).zip(wires).map(|(me, wire)| Node::start(me, wire, &addresses)));
    for node in &nodes {
        wait_until(|| !node.network.survey().troubles.is_empty());
        assert_eq!(node.network.survey().troubles[0].cause, Cause::NoRoute);
    }
}

#[test]
fn an_interface_with_the_least_mtu_loses_no_message_in_either_family() {
    if !is_in_namespace("ip link set lo up mtu 1280") {
        return;
    }
    let lengths = [[MAX_MESSAGE_BYTES; 35].as_slice(), &[1301, 1301, 1202, 1419, 713, 713, 712, 0]].concat();
    let messages = Vec::from_iter((0..).zip(lengths).map(|(index, length)| Bytes::from(vec![index; length])));
    for host in ["127.0.0.1:0", "[::1]:0"].into_iter().take(if lacks_ipv6() { 1 } else { 2 }) {
        let wires = [(); 2].map(|()| UdpWire::bind(host.parse().unwrap()).unwrap());
        let addresses = wires.each_ref().map(|wire| wire.local_addr().unwrap());
        let nodes = Vec::from_iter((0..).zip(wires).map(|(me, wire)| Node::start(me, wire, &addresses)));
        wait_until(|| nodes[0].network.survey().small_mtu == [1]);
        nodes[0].network.send(Recipients::One(1), Priority::Live, messages.clone());
        assert!(nodes[1].take(messages.len()).iter().all(|(_, message)| messages.contains(message)));
    }
}

fn lacks_ipv6() -> bool {
    UdpSocket::bind("[::1]:0").inspect_err(|_| eprintln!("skipped: this machine has no IPv6")).is_err()
}

/// Waits until a run of the longest messages has gone from everyone to everyone.
fn all_talk(nodes: &[Node]) {
    nodes.iter().for_each(|node| node.inbox.try_iter().for_each(drop));
    for (from, sender) in (0..).zip(nodes) {
        for (to, receiver) in (0..).zip(nodes).filter(|(to, _)| *to != from) {
            wait_until(|| {
                sender.network.send(
                    Recipients::One(to),
                    Priority::Live,
                    vec![vec![0; MAX_MESSAGE_BYTES].into(); 4],
                );
                receiver.inbox.try_iter().any(|(sender, _)| sender == from)
            });
        }
    }
}

#[test]
fn what_cannot_be_sent_or_understood_is_counted() {
    let (nodes, addresses) = linked_nodes(2);
    let network = &nodes[0].network;
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    for garbage in [&[][..], &[9; 60_000]] {
        stranger.send_to(garbage, addresses[0]).unwrap();
    }
    network.send(
        Recipients::One(1),
        Priority::Live,
        vec![vec![0; MAX_MESSAGE_BYTES + 1].into(), "fits".into()],
    );
    network.send(Recipients::One(2), Priority::Live, vec!["for nobody".into()]);
    network.send(Recipients::One(1), Priority::Bulk, vec![vec![0; 1000].into(); 40_000]);
    assert_eq!(nodes[1].take(1), [(0, "fits".into())]);
    let reasons =
        [DropReason::Malformed, DropReason::TooLong, DropReason::UnknownPeer, DropReason::QueueFull];
    wait_until(|| reasons.map(|reason| network.stats().dropped(reason)) == [1, 1, 1, 40_000]);
}
