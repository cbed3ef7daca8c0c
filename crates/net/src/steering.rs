//! Has the kernel sort datagrams by their source: the validators' addresses to one socket, and all others to a second.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use nix::libc::{
    BPF_ABS, BPF_ALU, BPF_H, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MISC, BPF_MUL, BPF_RET, BPF_TAX, BPF_W,
    BPF_X, BPF_XOR, SKF_NET_OFF, sock_filter, sock_fprog,
};
use nix::sys::socket::{setsockopt, sockopt};

/// Where the source is, from the start of an IPv4 header without options. A datagram with options is a stranger's.
const SOURCE_ADDRESS: i32 = 12;
const SOURCE_PORT: i32 = 20;

/// Spreads a port over 32 bits, so that it and the address make one key.
const SPREAD: u32 = 0x9e37_79b1;

/// A conditional jump reaches no further.
const KEYS_PER_RUN: usize = 255;

/// The sockets of a port are numbered in the order in which they were bound.
const FIRST_SOCKET: u32 = 0;
const SECOND_SOCKET: u32 = 1;

/// From now on `first` gets only what comes from the IPv4 addresses among `known`.
pub(crate) fn steer(first: &UdpSocket, known: &[SocketAddr]) -> io::Result<()> {
    let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let mut program = vec![
        step(BPF_LD | BPF_H | BPF_ABS, (SKF_NET_OFF + SOURCE_PORT) as u32),
        step(BPF_ALU | BPF_MUL, SPREAD),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_LD | BPF_W | BPF_ABS, (SKF_NET_OFF + SOURCE_ADDRESS) as u32),
        step(BPF_ALU | BPF_XOR | BPF_X, 0),
    ];
    let keys: Vec<_> = known.iter().filter_map(key).collect();
    for run in keys.chunks(KEYS_PER_RUN) {
        let matches = run.iter().zip((1..=run.len() as u8).rev());
        program.extend(matches.map(|(&key, jt)| sock_filter { jt, ..step(BPF_JMP | BPF_JEQ, key) }));
        program.extend([step(BPF_JMP | BPF_JA, 1), step(BPF_RET, FIRST_SOCKET)]);
    }
    program.push(step(BPF_RET, SECOND_SOCKET));
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    Ok(setsockopt(first, sockopt::AttachReusePortCbpf, &program)?)
}

fn key(address: &SocketAddr) -> Option<u32> {
    let SocketAddr::V4(address) = address else { return None };
    Some(address.ip().to_bits() ^ u32::from(address.port()).wrapping_mul(SPREAD))
}
