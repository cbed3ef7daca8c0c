//! Clients that try to take all the room that a validator has for unanswered transfers.

use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::{Buf, Bytes};
use rayon::prelude::*;
use socket2::{Domain, Socket, Type};
use tidewater_chain::{AccountKey, DEFAULT_REPLAY_WINDOW, Hash, Height, Payment, Reference, Transfer};
use tidewater_report::record::EntryFile;
use tidewater_scenario::clock::{MS, Micros, SECOND, now_us, until};
use tidewater_scenario::plan::Plan;
use tidewater_scenario::plan::accounts::{ATTACKERS, BALANCE, attacker_key, attacker_seed};

use super::{allow_many_files, chain_height};
use crate::signer::{self, Signer};

const HEAD: &str = "POST /v1/transfers/stream HTTP/1.1\r\nhost: x\r\ntransfer-encoding: chunked\r\n\r\n";
/// A connection that the victim's backlog has no room for must not hold up the others.
const CONNECT_PATIENCE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(20);
/// Buffers and segments so small that the kernel takes few answers off the victim's hands.
const SMALL_BUFFER: usize = 2048;
const SMALL_SEGMENT: u32 = 1400;

/// Just fewer than a validator takes.
const DEAF_STREAMS: usize = 8000;
/// Four times as many as would hold every seat if each had all that one stream may.
const HOARDING_STREAMS: usize = 16;
const HOARDED_PER_CHUNK: usize = 32;
/// At each validator.
const COPYING_STREAMS: usize = 5;
const COPIES_PER_CHUNK: usize = 1024;
const COPYING_ROUND_US: Micros = 4 * SECOND;
const HOT_SENDERS: u64 = 3;
const HOT_ROUND_US: Micros = 20 * MS;

/// Has no money and reads nothing. Returns how many bytes were sent.
pub(super) fn deaf(victim: SocketAddr, chain_id: Hash, end_us: Micros) -> io::Result<usize> {
    allow_many_files()?;
    let key = AccountKey::from_seed(&rand::random());
    let line = lines(&[pay(&chain_id, &key, &key, 1, 0)]);
    // Short nonsense gets long answers.
    let (small, large) = (chunk(&[b"x\nx\nx\n", &line[..]].concat().repeat(32)), chunk(&line.repeat(128)));
    let mut streams = Vec::from_iter((0..DEAF_STREAMS).map(|_| Stream::new(victim, false)));
    while now_us() < end_us {
        for (place, stream) in streams.iter_mut().enumerate().take_while(|_| now_us() < end_us) {
            let (chunk, times) = if place < 3 { (&large, 200) } else { (&small, 8) };
            stream.push(times, || chunk.clone())?;
        }
        thread::sleep(PAUSE);
    }
    Ok(streams.iter().map(|stream| stream.sent).sum())
}

/// Stays in good standing with transfers that are paid, sends each twice, and reads nothing.
pub(super) fn hoard(
    plan: &Arc<Plan>,
    victim: SocketAddr,
    end_us: Micros,
    record: &mut EntryFile,
) -> Result<()> {
    let (chain_id, seed) = (plan.chain()?.id(), plan.scenario.seed);
    let keys = Vec::from_iter((0..ATTACKERS).map(|number| attacker_key(seed, number)));
    let (mut senders, mut signed) = (keys.iter().cycle(), Vec::new());
    let mut streams = Vec::from_iter((0..HOARDING_STREAMS).map(|_| Stream::new(victim, false)));
    let (mut height, mut asked_us) = (0, 0);
    while now_us() < end_us {
        if now_us() > asked_us + 10 * SECOND {
            (height, asked_us) = (chain_height(plan)?, now_us());
        }
        for stream in &mut streams {
            stream.push(1, || {
                let some = senders.by_ref().take(HOARDED_PER_CHUNK);
                let transfers = Vec::from_iter(some.map(|key| pay(&chain_id, key, &keys[0], 1, height)));
                signed.extend_from_slice(&transfers);
                chunk(&lines(&Vec::from_iter(transfers.into_iter().flat_map(|it| [it; 2]))))
            })?;
        }
        record.append_flood(&std::mem::take(&mut signed))?;
        thread::sleep(PAUSE);
    }
    Ok(())
}

/// Has every validator admit a transfer that the one before it makes unpayable, and sends them copies of it. It reads
/// its answers.
pub(super) fn copy(plan: &Arc<Plan>, end_us: Micros, record: &mut EntryFile) -> Result<()> {
    let (chain_id, key) = (plan.chain()?.id(), |number| attacker_key(plan.scenario.seed, number));
    let mut streams = Vec::new();
    for validator in plan.ids() {
        let address = plan.address(validator).parse().context("a flood needs addresses, not names")?;
        streams.extend((0..COPYING_STREAMS).map(|_| Stream::new(address, true)));
    }
    for emptied in (1..ATTACKERS).map(key).take_while(|_| now_us() < end_us) {
        let (height, rich) = (chain_height(plan)?, key(0));
        let pair =
            [pay(&chain_id, &emptied, &rich, BALANCE, height), pay(&chain_id, &rich, &emptied, 1, height)];
        record.append_flood(&pair)?;
        let (opening, copies) = (lines(&pair), lines(&pair[1..]).repeat(COPIES_PER_CHUNK));
        let (copies, round_ends_us) = (chunk(&[opening, copies].concat()), now_us() + COPYING_ROUND_US);
        while now_us() < round_ends_us.min(end_us) {
            streams.iter_mut().try_for_each(|stream| stream.push(1, || copies.clone()))?;
            thread::sleep(PAUSE);
        }
    }
    Ok(())
}

/// A few senders offer twice what blocks hold, spread over all validators. What a stream will not take is not offered again.
pub(super) fn run_hot(plan: &Arc<Plan>, end_us: Micros, record: &mut EntryFile) -> Result<()> {
    let (chain_id, scenario) = (plan.chain()?.id(), &plan.scenario);
    let seeds = Vec::from_iter((0..HOT_SENDERS).map(|number| attacker_seed(scenario.seed, number)));
    let senders =
        Vec::from_iter(seeds.iter().map(|it| (AccountKey::from_seed(it).address(), signer::secret(it))));
    let per_round =
        2 * u64::from(scenario.block_transfers) * HOT_ROUND_US / (u64::from(scenario.slot_ms) * MS);
    let per_stream = (per_round as usize).div_ceil(plan.roles.len());
    let mut streams = Vec::new();
    for validator in plan.ids() {
        let address = plan.address(validator).parse().context("a flood needs addresses, not names")?;
        streams.push((Stream::new(address, true), Signer::new(&mut rand::rng())));
    }
    let (first_height, began_us, mut offered) = (chain_height(plan)?, now_us(), 0);
    for round_us in (began_us..end_us).step_by(HOT_ROUND_US as usize).take_while(|_| now_us() < end_us) {
        thread::sleep(until(round_us));
        // Asking would hold the flood up. The chain has at least every second slot's block.
        let height = first_height + (round_us - began_us) / (2 * u64::from(scenario.slot_ms) * MS);
        let payment = |&(sender, secret): &(_, _)| {
            let (reference, expires) = (Reference(rand::random()), height + scenario.replay_window - 1);
            (Payment { sender, receiver: senders[0].0, amount: 1, reference, expires }, secret)
        };
        let push = |(stream, signer): &mut (Stream, Signer)| {
            let mut signed = Vec::new();
            stream.push(1, || {
                signed = signer
                    .sign(&chain_id, &Vec::from_iter(senders.iter().cycle().take(per_stream).map(payment)));
                chunk(&lines(&signed))
            })?;
            Ok(signed)
        };
        let signed = streams.par_iter_mut().map(push).collect::<Result<Vec<_>>>()?.concat();
        offered += signed.len() as u64;
        record.append_flood(&signed)?;
    }
    eprintln!("the hot senders offered {} a second", offered * SECOND / (now_us() - began_us).max(1));
    Ok(())
}

/// A transfer that is valid from `height` for as long as one can be.
fn pay(chain_id: &Hash, from: &AccountKey, to: &AccountKey, amount: u64, height: Height) -> Transfer {
    let (reference, expires) = (Reference(rand::random()), height + DEFAULT_REPLAY_WINDOW - 1);
    from.sign(
        chain_id,
        Payment { sender: from.address(), receiver: to.address(), amount, reference, expires },
    )
}

fn lines(transfers: &[Transfer]) -> Vec<u8> {
    let mut lines = Vec::new();
    transfers.iter().for_each(|transfer| tidewater_api::write_line(transfer, &mut lines));
    lines
}

fn chunk(lines: &[u8]) -> Bytes {
    [format!("{:x}\r\n", lines.len()).as_bytes(), lines, b"\r\n"].concat().into()
}

/// A stream of transfers that never waits, and is opened again whenever it is closed.
struct Stream {
    victim: SocketAddr,
    reads: bool,
    socket: Option<TcpStream>,
    unsent: Bytes,
    sent: usize,
}

impl Stream {
    fn new(victim: SocketAddr, reads: bool) -> Self {
        Self { victim, reads, socket: None, unsent: Bytes::new(), sent: 0 }
    }

    /// Sends what the socket will take of the last chunk, and of the `next` ones, in so many `tries`.
    fn push(&mut self, tries: usize, mut next: impl FnMut() -> Bytes) -> io::Result<()> {
        let mut socket = match self.socket.take().map_or_else(|| self.open(), Ok) {
            Err(error) if error.kind() == ErrorKind::TimedOut => return Ok(()),
            // The scenario may have killed the victim since.
            Err(error) if error.kind() == ErrorKind::ConnectionRefused && self.sent > 0 => return Ok(()),
            // A flood that is short of files or ports must not pass for the real thing.
            socket => socket?,
        };
        let mut outcome = (0..tries).try_for_each(|_| {
            if self.unsent.is_empty() {
                self.unsent = next();
            }
            let bytes = socket.write(&self.unsent)?;
            self.unsent.advance(bytes);
            self.sent += bytes;
            io::Result::Ok(())
        });
        if self.reads {
            outcome = outcome.and(io::copy(&mut socket, &mut io::sink()).map(drop));
        }
        self.socket =
            outcome.err().is_none_or(|error| error.kind() == ErrorKind::WouldBlock).then_some(socket);
        Ok(())
    }

    fn open(&mut self) -> io::Result<TcpStream> {
        let socket = Socket::new(Domain::for_address(self.victim), Type::STREAM, None)?;
        if !self.reads {
            socket.set_recv_buffer_size(SMALL_BUFFER)?;
            socket.set_tcp_mss(SMALL_SEGMENT)?;
            socket.set_send_buffer_size(16 * SMALL_BUFFER)?;
        }
        socket.connect_timeout(&self.victim.into(), CONNECT_PATIENCE)?;
        socket.set_nonblocking(true)?;
        self.unsent = HEAD.into();
        Ok(socket.into())
    }
}
