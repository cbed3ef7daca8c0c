//! What a whole machine did in each second, as its kernel counts it. That shows what the validators cannot see: the
//! processor time of the network, and the datagrams that were dropped below them.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{fs, thread};

use anyhow::Result;
use tidewater_report::record::machine::{Second, path};
use tidewater_scenario::clock::{Micros, SECOND, now_us, until};
use tidewater_scenario::files;
use tidewater_scenario::plan::Host;

/// Measures until it is dropped.
pub(crate) struct Meter {
    _running: mpsc::Sender<()>,
}

impl Meter {
    pub(crate) fn start(record: &Path, address: &str, start_us: Micros) -> Result<Self> {
        let (mut file, (running, stopped)) = (files::append(&path(record, address))?, mpsc::channel());
        thread::Builder::new().name("machine".to_owned()).spawn(move || {
            let (first, mut before) = (now_us().saturating_sub(start_us).div_ceil(SECOND), None);
            for second in first.. {
                if stopped.recv_timeout(until(start_us + second * SECOND)) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
                let (now, mut line) = (totals(), Vec::new());
                if let Some((before, now)) = before.zip(now) {
                    tidewater_api::write_line(&between(second - 1, before, now), &mut line);
                }
                before = now.filter(|_| file.write_all(&line).is_ok());
            }
        })?;
        Ok(Self { _running: running })
    }
}

/// Writes `machines.json` into `out`: each host's seconds.
pub(crate) fn write_summary(hosts: &[Host], record: &Path, out: &Path) -> Result<()> {
    let read = |host: &Host| files::read_lines::<Second>(&path(record, &host.address)).unwrap_or_default();
    let machines: BTreeMap<_, _> = hosts.iter().map(|host| (&host.address, read(host))).collect();
    files::write(&out.join("machines.json"), serde_json::to_vec(&machines)?)
}

fn between(second: u64, before: [u64; 9], now: [u64; 9]) -> Second {
    let [
        ticks,
        idle,
        stolen,
        datagrams_in,
        datagrams_out,
        dropped_in,
        dropped_out,
        tcp_segments,
        tcp_retransmissions,
    ] = std::array::from_fn(|place| now[place].saturating_sub(before[place]));
    let [busy_percent, stolen_percent] =
        [ticks.saturating_sub(idle), stolen].map(|it| 100 * it / ticks.max(1));
    Second {
        second,
        busy_percent,
        stolen_percent,
        datagrams_in,
        datagrams_out,
        dropped_in,
        dropped_out,
        tcp_segments,
        tcp_retransmissions,
    }
}

/// The counters since the machine started, in the order that [`between`] names them. See proc(5).
fn totals() -> Option<[u64; 9]> {
    let numbers = |line: &str| line.split_whitespace().flat_map(str::parse).collect::<Vec<u64>>();
    let [stat, snmp, devices] = ["/proc/stat", "/proc/net/snmp", "/proc/net/dev"].map(fs::read_to_string);
    let (cpu, snmp, devices) = (numbers(stat.ok()?.lines().next()?), snmp.ok()?, devices.ok()?);
    let udp = numbers(snmp.lines().rfind(|line| line.starts_with("Udp:"))?);
    // One of its numbers is negative, so these are counted from the end.
    let tcp = numbers(snmp.lines().rfind(|line| line.starts_with("Tcp:"))?);
    let [segments, retransmissions, _, _, _] = *tcp.last_chunk()?;
    let (cpu @ [_, _, _, idle, waiting, _, _, stolen], [received, _, _, sent, full_in, full_out]) =
        (cpu.first_chunk::<8>()?, udp.first_chunk()?);
    let unsent = devices.lines().filter_map(|line| numbers(line.split_once(':')?.1).get(11).copied());
    let dropped_out = full_out + unsent.sum::<u64>();
    Some([
        cpu.iter().sum(),
        idle + waiting,
        *stolen,
        *received,
        *sent,
        *full_in,
        dropped_out,
        segments,
        retransmissions,
    ])
}
