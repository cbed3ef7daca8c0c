//! A slow way to one peer, whose queue is on our own machine, as with a tunnel or a shaper.

#![cfg(target_os = "linux")]

mod namespace;

use tidewater_net::{UdpWire, Wire};

const SETUP: &str = "ip link set lo up && ip link add name near type veth peer name far \
    && ip addr add 10.9.0.1/24 dev near && ip link set near up && ip link set far up \
    && ip neigh add 10.9.0.2 lladdr 02:00:00:00:00:02 dev near \
    && tc qdisc add dev near root handle 1: htb default 1 && tc class add dev near parent 1: classid 1:1 htb rate 1kbit \
    && tc qdisc add dev near parent 1:1 pfifo limit 1000";

/// A known issue, so it expects the failure. `should_panic` would fail where there is no namespace.
/// See journal/bugs/bug-432-slow-path-fills-the-socket.md.
#[test]
fn a_slow_path_to_one_peer_leaves_room_in_the_socket_for_the_others() {
    if namespace::is_inside(SETUP) {
        let wire = UdpWire::bind(([0; 4], 0).into()).unwrap();
        let _ = (0..1000).try_for_each(|_| wire.send(1, ([10, 9, 0, 2], 8600).into(), &[0; 14_000], 1400));
        let vote = wire.send(2, ([127, 0, 0, 1], 8600).into(), &[0; 200], 200);
        assert!(vote.is_err(), "the vote has left: the issue has ended, so turn this check round");
    }
}
