//! What one validator's links cost at full load, over real sockets on loopback.
//!
//!     cargo run --release -p tidewater-net --example full_load [noise|quic]
//!
//! This process is the validator that is measured. A child process plays all of its peers.

#[path = "../../tests/common/mod.rs"]
mod common;
mod delay;
mod noise;
mod quic;

use std::{
    env,
    io::{self, BufRead, BufReader, Write},
    net::SocketAddr,
    process::{Command, Stdio},
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use bytes::Bytes;
use nix::sys::{
    resource::{Resource, UsageWho, getrlimit, getrusage, setrlimit},
    time::TimeValLike,
};
use parking_lot::Mutex;
use tidewater_net::{Priority, Recipients};
use tokio::runtime::{Builder, Runtime};

const VALIDATORS: u16 = 1200;
const LOAD_MS: u64 = 10_000;

/// Kinds of traffic: a name, messages at once, bytes in each.
const KINDS: [(&str, usize, usize); 3] = [("votes", 1, 150), ("pieces", 4, 1400), ("bursts", 64, 1400)];
const VOTE: usize = 0;
const PIECES: usize = 1;
/// A leader's pieces for one large relay.
const BURST: usize = 2;

/// The hub gets two threads, like `Network`. The peers get enough not to be the limit.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = if env::args().count() > 2 { 8 } else { 2 };
    Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap()
});
static RECEIVED: AtomicU64 = AtomicU64::new(0);
static LATENCIES_US: [Mutex<Vec<u64>>; 3] = [const { Mutex::new(Vec::new()) }; 3];

/// The measured validator, number 0.
trait Hub {
    fn send(&self, to: Recipients, priority: Priority, messages: Vec<Bytes>);
    fn peers_linked(&self) -> usize;
    fn datagrams_sent(&self) -> u64;
}

/// One of the others.
struct Spoke {
    address: SocketAddr,
    send: Box<dyn Fn(Vec<Bytes>)>,
}

fn main() -> io::Result<()> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let transport = env::args().nth(1).unwrap_or("noise".into());
    match env::args().nth(2) {
        Some(hub) => play_peers(&transport, hub.parse().map_err(io::Error::other)?),
        None => measure(&transport),
    }
}

fn measure(transport: &str) -> io::Result<()> {
    let reservation = std::net::UdpSocket::bind("127.0.0.1:0")?;
    let address = reservation.local_addr()?;
    let mut command = Command::new(env::current_exe()?);
    command.args([transport, &address.to_string()]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut peers = command.spawn()?;
    let mut lines = BufReader::new(peers.stdout.take().expect("piped")).lines().map_while(Result::ok);
    let spokes = lines.by_ref().take(usize::from(VALIDATORS) - 1).filter_map(|line| line.parse().ok());
    let addresses: Vec<_> = [address].into_iter().chain(spokes).collect();
    drop(reservation);

    let start_hub = if transport == "quic" { quic::hub } else { noise::hub };
    let (start, (cpu_before_us, rss_before_kib)) = (Instant::now(), usage()?);
    let hub = start_hub(&addresses)?;
    while hub.peers_linked() < addresses.len() - 1 {
        thread::sleep(Duration::from_millis(10));
    }
    let linked_in = start.elapsed();
    thread::sleep(Duration::from_secs(2));
    let (cpu_linked_us, datagrams_linked) = (usage()?.0, hub.datagrams_sent());
    println!("linked in {linked_in:.0?} with {} ms of CPU", (cpu_linked_us - cpu_before_us) / 1000);

    writeln!(peers.stdin.as_ref().expect("piped"))?;
    let sent = offer_load(&*hub);
    let ((cpu_us, rss_kib), received) = (usage()?, RECEIVED.load(Ordering::Relaxed));
    let (cpu_us, datagrams) = ((cpu_us - cpu_linked_us) as f64, hub.datagrams_sent() - datagrams_linked);
    println!("sent {sent} messages in {datagrams} datagrams, received {received}");
    println!(
        "{:.3} cores, {:.2} µs a message",
        cpu_us / 1e3 / LOAD_MS as f64,
        cpu_us / (sent + received) as f64
    );
    println!("{:.1} KiB a peer", (rss_kib - rss_before_kib) as f64 / f64::from(VALIDATORS));
    drop(peers.stdin.take());
    lines.for_each(|line| println!("{line}"));
    peers.wait().map(drop)
}

/// 6,000 votes and 17,000 pieces a second, and a burst to a different peer each slot. Returns the count.
fn offer_load(hub: &dyn Hub) -> u64 {
    let (everyone, mut sent) = (Recipients::Many((1..VALIDATORS).collect()), 0);
    each_millisecond(|ms| {
        let plan =
            [(VOTE, 200, Priority::Urgent), (PIECES, 282, Priority::Live), (BURST, 400, Priority::Live)];
        for (kind, _, priority) in
            plan.into_iter().filter(|&(kind, gap_ms, _)| ms % gap_ms == kind as u64 * 60)
        {
            let one = Recipients::One(1 + (ms / 400) as u16);
            let (to, count) = if kind == BURST { (one, 1) } else { (everyone.clone(), VALIDATORS - 1) };
            sent += KINDS[kind].1 as u64 * u64::from(count);
            hub.send(to, priority, messages(kind));
        }
    });
    thread::sleep(Duration::from_secs(1));
    sent
}

fn play_peers(transport: &str, hub: SocketAddr) -> io::Result<()> {
    let spokes = if transport == "quic" { quic::spokes(hub) } else { noise::spokes(hub) }?;
    for spoke in &spokes {
        println!("{}", delay::front(hub, spoke.address)?);
    }
    if io::stdin().read_line(&mut String::new())? == 0 {
        return Ok(());
    }
    let (mut voters, mut relays) = (spokes.iter().cycle(), spokes.iter().rev().cycle());
    each_millisecond(|ms| {
        voters.by_ref().take(6).for_each(|spoke| (spoke.send)(messages(VOTE)));
        relays.by_ref().take(4 + usize::from(ms % 4 == 0)).for_each(|spoke| (spoke.send)(messages(PIECES)));
    });
    io::stdin().read_line(&mut String::new())?;
    for ((name, ..), latencies) in KINDS.iter().zip(&LATENCIES_US) {
        let mut latencies = latencies.lock();
        latencies.sort();
        let [p50, p99] = [50, 99].map(|rank| latencies[latencies.len() * rank / 100] as f64 / 1e3);
        println!("{name}: {} arrived, p50 {p50:.1} ms, p99 {p99:.1} ms", latencies.len());
    }
    Ok(())
}

fn each_millisecond(mut step: impl FnMut(u64)) {
    let start = Instant::now();
    for ms in 0..LOAD_MS {
        thread::sleep(Duration::from_millis(ms).saturating_sub(start.elapsed()));
        step(ms);
    }
}

fn messages(kind: usize) -> Vec<Bytes> {
    let (_, count, bytes) = KINDS[kind];
    let mut message = vec![kind as u8; bytes];
    message[..8].copy_from_slice(&clock_us().to_le_bytes());
    vec![message.into(); count]
}

fn record_latency(message: &[u8]) {
    let sent_us = u64::from_le_bytes(*message.first_chunk().expect("a time"));
    LATENCIES_US[usize::from(message[8])].lock().push(clock_us().saturating_sub(sent_us));
}

fn clock_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Processor time in microseconds, and peak memory in KiB.
fn usage() -> io::Result<(i64, i64)> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok(((usage.user_time() + usage.system_time()).num_microseconds(), usage.max_rss()))
}
