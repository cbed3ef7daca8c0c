//! Two endpoints, and an attacker who owns the wire between them. Keys are fresh on each run, so the attacker's script
//! tampers with real datagrams. Whatever is delivered must have been sealed by the other side, and is delivered once.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use tidewater_net::{
    Config, Endpoint, MAX_DATAGRAM_BYTES, Outbox, Outgoing, Peer, Versions, link_public_key,
};

use crate::script::Script;

/// The first two are the endpoints' own.
fn address(place: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + place as u16).into()
}

fn endpoint(me: u16) -> Endpoint {
    let secret = |id: u16| [id as u8 + 1; 32];
    let peer = |id| Peer {
        key: link_public_key(&secret(id)),
        stake: 1,
        addresses: vec![address(id.into())],
        is_pinned: false,
    };
    let config = Config {
        me,
        secret: secret(me),
        prologue: [7; 32],
        versions: Versions::BUILT,
        peers: [0, 1].map(peer).into(),
    };
    Endpoint::new(config).expect("the keys match")
}

/// Plays the attacker's script.
pub fn run(bytes: &[u8]) -> bool {
    let (mut script, mut endpoints) = (Script(bytes), [0, 1].map(endpoint));
    let (mut now, mut wire, mut next) = (Duration::ZERO, Outbox::new(), 0);
    let (mut undelivered, mut delivered) = (HashSet::new(), false);
    for step in (0..256u32).take(bytes.len()) {
        let side = script.below(2);
        let mut arriving = None;
        let choice = script.below(16);
        match choice {
            0 if script.below(4) == 0 => endpoints[side] = endpoint(side as u16),
            0..=2 => {
                now += Duration::from_millis(script.byte().into()) * 8;
                endpoints[side].poll(now, &mut wire);
            }
            3..=4 => {
                let (message, mut datagram) = ([&step.to_le_bytes(), script.bytes(4)].concat(), Vec::new());
                let peer = 1 - side as u16;
                let parts = if step % 4 == 3 { 2 } else { 1 };
                let seal = if parts == 2 { Endpoint::seal_halves } else { Endpoint::seal };
                if let Ok(to) = seal(&endpoints[side], peer, &message, &mut datagram) {
                    undelivered.insert((side as u16, message));
                    wire.extend(datagram.chunks(datagram.len() / parts).map(|part| Outgoing {
                        peer,
                        to,
                        datagram: part.to_vec(),
                    }));
                }
            }
            5 => {
                let most = if script.below(8) == 0 { MAX_DATAGRAM_BYTES } else { 8 };
                arriving = Some((side as u16, script.bytes(most).to_vec()));
            }
            6..=9 => {
                // Number 9 reflects a datagram to its sender.
                arriving = script
                    .recent(&wire, 256)
                    .map(|it| (it.peer ^ u16::from(choice == 9), it.datagram.clone()));
                arriving.iter_mut().for_each(|(_, datagram)| script.tamper(datagram));
            }
            _ => {
                (arriving, next) =
                    (wire.get(next).map(|it| (it.peer, it.datagram.clone())), wire.len().min(next + 1))
            }
        }
        let Some((to, datagram)) = arriving else { continue };
        // Some come from a forged address.
        let source = address(if choice.is_multiple_of(3) { 2 + side } else { usize::from(1 - to) });
        if let Ok(Some((from, message))) =
            endpoints[usize::from(to)].receive(now, source, &datagram, &mut wire)
        {
            assert!(from != to && undelivered.remove(&(from, message.to_vec())), "forged or replayed");
            delivered = true;
        }
    }
    delivered
}
