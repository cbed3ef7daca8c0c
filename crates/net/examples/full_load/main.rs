//! What one validator's links cost at full load, over real sockets on loopback.
//!
//!     cargo run --release -p tidewater-net --example full_load
//!
//! This process is the validator that is measured, the hub. A child process plays all of its peers. The traffic is that of
//! one among 1,200 at 48,000 transfers a second: 6,000 pieces and 700 votes a second each way, nearly all of them alone.

#[path = "../../tests/common/mod.rs"]
mod common;
mod spokes;

use std::{
    collections::BTreeMap,
    env, fs,
    io::{self, BufRead, BufReader, Write},
    net::SocketAddr,
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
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
use tidewater_net::{Network, Priority, Recipients, UdpWire};

const VALIDATORS: u16 = 1200;
const LOAD_MS: u64 = 10_000;

/// Kinds of traffic: a name, messages at once, bytes in each.
const KINDS: [(&str, usize, usize); 3] = [("votes", 1, 150), ("pieces", 1, 1400), ("bursts", 64, 1400)];
const VOTE: usize = 0;
const PIECES: usize = 1;
/// A leader's pieces for one large relay.
const BURST: usize = 2;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static RECEIVED: AtomicU64 = AtomicU64::new(0);
static LATENCIES_US: [Mutex<Vec<u64>>; 3] = [const { Mutex::new(Vec::new()) }; 3];

fn main() -> io::Result<()> {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    match env::args().nth(1) {
        Some(hub) => play_peers(hub.parse().map_err(io::Error::other)?),
        None => measure(),
    }
}

fn measure() -> io::Result<()> {
    let reservation = std::net::UdpSocket::bind("127.0.0.1:0")?;
    let address = reservation.local_addr()?;
    let mut command = Command::new(env::current_exe()?);
    command.arg(address.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut peers = command.spawn()?;
    let mut lines = BufReader::new(peers.stdout.take().expect("piped")).lines().map_while(Result::ok);
    let spokes = lines.by_ref().take(usize::from(VALIDATORS) - 1).filter_map(|line| line.parse().ok());
    let addresses: Vec<_> = [address].into_iter().chain(spokes).collect();
    drop(reservation);

    let (start, (cpu_before_us, rss_before_kib)) = (Instant::now(), usage()?);
    let (to_core, batches) = mpsc::channel::<Vec<_>>();
    let count = |batch: Vec<(u16, Bytes)>| {
        RECEIVED.fetch_add(batch.len() as u64, Ordering::Relaxed);
        batch.iter().for_each(|(_, message)| record_latency(message));
    };
    thread::Builder::new().name("core".into()).spawn(move || batches.into_iter().for_each(count))?;
    let deliver = move |batch| _ = to_core.send(batch);
    let hub = Network::start(common::config(0, &addresses), Arc::new(UdpWire::bind(address)?), deliver)?;
    while hub.stats().peers_linked < addresses.len() - 1 {
        thread::sleep(Duration::from_millis(10));
    }
    let linked_in = start.elapsed();
    thread::sleep(Duration::from_secs(2));
    let (cpu_linked_us, _) = usage()?;
    println!("linked in {linked_in:.0?} with {} ms of CPU", (cpu_linked_us - cpu_before_us) / 1000);

    writeln!(peers.stdin.as_ref().expect("piped"))?;
    let threads_before = thread_usage()?;
    let sent = offer_load(&hub);
    for (name, [nanos, wakes]) in thread_usage()? {
        let [nanos, wakes] = [nanos - threads_before[&name][0], wakes - threads_before[&name][1]];
        println!("{name}: {} µs and {} wake-ups a second", nanos / LOAD_MS, wakes * 1000 / LOAD_MS);
    }
    let ((cpu_us, rss_kib), received) = (usage()?, RECEIVED.load(Ordering::Relaxed));
    let cpu_us = (cpu_us - cpu_linked_us) as f64;
    println!("sent {sent} messages, received {received}");
    println!(
        "{:.3} cores, {:.2} µs a message",
        cpu_us / 1e3 / LOAD_MS as f64,
        cpu_us / (sent + received) as f64
    );
    println!("{:.1} KiB a peer", (rss_kib - rss_before_kib) as f64 / f64::from(VALIDATORS));
    print_latencies("the hub");
    drop(peers.stdin.take());
    lines.for_each(|line| println!("{line}"));
    peers.wait().map(drop)
}

/// Votes and pieces for everyone, and a burst to a different peer each slot. Returns the count.
fn offer_load(hub: &Network) -> u64 {
    let (everyone, mut sent) = (Recipients::Many((1..VALIDATORS).collect()), 0);
    each_millisecond(|ms| {
        let plan =
            [(VOTE, 1700, Priority::Urgent), (PIECES, 200, Priority::Live), (BURST, 400, Priority::Live)];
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

fn play_peers(hub: SocketAddr) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(8).enable_io().build()?;
    let spokes = runtime.block_on(spokes::start(hub))?;
    for spoke in &spokes {
        println!("{}", spoke.address()?);
    }
    if io::stdin().read_line(&mut String::new())? == 0 {
        return Ok(());
    }
    let (mut voters, mut relays) = (spokes.iter().cycle(), spokes.iter().rev().cycle());
    each_millisecond(|ms| {
        // A slice's pieces come in a wave.
        let (votes, pieces) = (usize::from(ms % 10 < 7), (ms % 39 / 3) as usize);
        voters.by_ref().take(votes).for_each(|spoke| spoke.send(&messages(VOTE)));
        relays.by_ref().take(pieces).for_each(|spoke| spoke.send(&messages(PIECES)));
    });
    io::stdin().read_line(&mut String::new())?;
    print_latencies("the peers");
    Ok(())
}

fn print_latencies(place: &str) {
    for ((name, ..), latencies) in KINDS.iter().zip(&LATENCIES_US).filter(|(_, it)| !it.lock().is_empty()) {
        let mut latencies = latencies.lock();
        latencies.sort();
        let [p50, p99] = [50, 99].map(|rank| latencies[latencies.len() * rank / 100] as f64 / 1e3);
        println!("{name}: {} reached {place}, p50 {p50:.2} ms, p99 {p99:.2} ms", latencies.len());
    }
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

/// Processor time in microseconds, and resident memory in KiB. (`max_rss` would be our launcher's.)
fn usage() -> io::Result<(i64, i64)> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    let status = fs::read_to_string("/proc/self/status")?;
    let rss_kib =
        status.split_whitespace().skip_while(|word| *word != "VmRSS:").find_map(|word| word.parse().ok());
    Ok((
        (usage.user_time() + usage.system_time()).num_microseconds(),
        rss_kib.ok_or(io::ErrorKind::NotFound)?,
    ))
}

/// For each thread by its name, the nanoseconds that it has run, and how often it was put on a processor.
fn thread_usage() -> io::Result<BTreeMap<String, [u64; 2]>> {
    let read = |task: io::Result<fs::DirEntry>| {
        let task = task?.path();
        let counts = fs::read_to_string(task.join("schedstat"))?;
        let counts: Vec<u64> = counts.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        Ok((fs::read_to_string(task.join("comm"))?.trim().to_owned(), [counts[0], counts[2]]))
    };
    fs::read_dir("/proc/self/task")?.map(read).collect()
}
