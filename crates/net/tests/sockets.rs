//! Whole networks over real UDP sockets on loopback.

mod common;

use std::{
    net::{SocketAddr, UdpSocket},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_net::{DropReason, MAX_MESSAGE_BYTES, Network, Priority, Recipients, UdpWire};

/// Only a broken network waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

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
        wait_until(|| nodes[1].network.stats().sent(priority).datagrams == 3 * messages.len() as u64);
    }
}

#[test]
fn a_restarted_validator_links_again_unaided() {
    let (mut nodes, addresses) = linked_nodes(2);
    nodes.pop();
    let before = nodes[0].network.stats().handshakes;
    nodes.push(Node::start(1, UdpWire::bind(addresses[1]).unwrap(), &addresses));
    wait_until(|| nodes[0].network.stats().handshakes > before);
    for (from, to) in [(0, 1), (1, 0)] {
        wait_until(|| {
            nodes[from].network.send(Recipients::One(to as u16), Priority::Urgent, vec!["vote".into()]);
            nodes[to].inbox.try_recv() == Ok((from as u16, "vote".into()))
        });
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
