//! What the validators cost, as the operating system counts it, and what their own counters say.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_chain::ValidatorId;
use tidewater_report::record::usage::{SUFFIX, Sample};
use tidewater_scenario::clock::{Micros, now_us, until};
use tidewater_scenario::files;
use tidewater_scenario::plan::Plan;

use crate::http::Api;

/// Each validator is sampled every second, or more rarely where a host has so many that sampling would be a load.
const PERIOD_PER_VALIDATOR_US: Micros = 10_000;
const PERIOD_US: std::ops::RangeInclusive<Micros> = 1_000_000..=5_000_000;
const SCRAPE_PATIENCE: Duration = Duration::from_millis(900);

/// Each running validator's process and data folder.
type Pids = Mutex<BTreeMap<ValidatorId, (u32, PathBuf)>>;

/// Samples a host's validators until it is dropped.
pub(super) struct Sampler(Arc<Pids>);

impl Sampler {
    pub(super) fn start(plan: Arc<Plan>, inside: &Path, host: &str) -> Result<Self> {
        let pids = Arc::default();
        let file = files::append(&inside.join(format!("{host}{SUFFIX}")))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let validators = plan.validators_on(plan.host(host)?).len();
        let period_us =
            (validators as u64 * PERIOD_PER_VALIDATOR_US).clamp(*PERIOD_US.start(), *PERIOD_US.end());
        let work = sample_while_wanted(Api::new(plan)?, Arc::downgrade(&pids), period_us, file);
        thread::Builder::new().name("usage".to_owned()).spawn(move || runtime.block_on(work))?;
        Ok(Self(pids))
    }

    /// Says which process is now that validator, and where it keeps its data.
    pub(super) fn follow(&self, validator: ValidatorId, process: Option<(u32, PathBuf)>) {
        let mut pids = self.0.lock();
        pids.remove(&validator);
        pids.extend(process.map(|process| (validator, process)));
    }
}

async fn sample_while_wanted(api: Api, pids: Weak<Pids>, period_us: Micros, mut file: fs::File) {
    while let Some(running) = pids.upgrade().map(|pids| pids.lock().clone()) {
        let (round_us, gap_us) = (now_us(), period_us / running.len().max(1) as u64);
        let mut samples = tokio::task::JoinSet::new();
        for (turn, (validator, (pid, data))) in (0..).zip(running) {
            tokio::time::sleep(until(round_us + turn * gap_us)).await;
            samples.spawn(sample(api.clone(), validator, pid, data));
        }
        let mut lines = Vec::new();
        samples.join_all().await.iter().flatten().for_each(|one| tidewater_api::write_line(one, &mut lines));
        if file.write_all(&lines).is_err() {
            return;
        }
        tokio::time::sleep(until(round_us + period_us)).await;
    }
}

async fn sample(api: Api, validator: ValidatorId, pid: u32, data: PathBuf) -> Option<Sample> {
    let (at_us, dir) = (now_us(), Path::new("/proc").join(pid.to_string()));
    let (_, cpu_ms) = name_and_cpu_ms(&dir)?;
    let status = fs::read_to_string(dir.join("status")).ok()?;
    let megabytes = |key| {
        let kilobytes = status.lines().find_map(|line| line.strip_prefix(key))?.split_whitespace().next()?;
        kilobytes.parse::<f64>().ok().map(|kilobytes| kilobytes / 1024.0)
    };
    let (rss_mb, peak_rss_mb) = (megabytes("VmRSS:")?, megabytes("VmHWM:").unwrap_or(0.0));
    let (mut thread_ms, mut queued_ms) = (BTreeMap::new(), BTreeMap::new());
    for task in files::list(&dir.join("task"), "").ok()? {
        let Some((name, ms)) = name_and_cpu_ms(&task) else { continue };
        let role = name.trim_end_matches(|c: char| c.is_ascii_digit() || c == '-');
        *thread_ms.entry(role.to_owned()).or_default() += ms;
        *queued_ms.entry(role.to_owned()).or_default() += ms_without_a_core(&task).unwrap_or(0.0);
    }
    let scrape = async { api.get(validator, "/metrics").timeout(SCRAPE_PATIENCE).send().await?.text().await };
    let counters = scrape.await.ok().map(|text| counters(&text));
    let disk_mb = bytes_on_disk(&data) as f64 / 1e6;
    let shares_mb = bytes_in_files(&data.join("shares")) as f64 / 1e6;
    Some(Sample {
        at_us,
        validator,
        pid,
        cpu_ms,
        rss_mb,
        peak_rss_mb,
        disk_mb,
        shares_mb,
        thread_ms,
        queued_ms,
        counters,
    })
}

/// Blocks are counted, not lengths, as by du(1). A file that goes meanwhile counts for nothing.
fn bytes_on_disk(path: &Path) -> u64 {
    let inside = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| bytes_on_disk(&entry.path()));
    fs::metadata(path).map_or(0, |metadata| metadata.blocks() * 512) + inside.sum::<u64>()
}

/// The same by their lengths.
fn bytes_in_files(path: &Path) -> u64 {
    let inside =
        fs::read_dir(path).into_iter().flatten().flatten().map(|entry| bytes_in_files(&entry.path()));
    fs::metadata(path).ok().filter(fs::Metadata::is_file).map_or(0, |it| it.len()) + inside.sum::<u64>()
}

/// Reads the `stat` file of a process or a thread: see proc(5).
fn name_and_cpu_ms(dir: &Path) -> Option<(String, f64)> {
    let stat = fs::read_to_string(dir.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
    let ticks: u64 = fields.split_whitespace().skip(11).take(2).flat_map(str::parse::<u64>).sum();
    Some((name.to_owned(), ticks as f64 * 1000.0 / rustix::param::clock_ticks_per_second() as f64))
}

/// The second field of a thread's `schedstat` is in nanoseconds.
fn ms_without_a_core(task: &Path) -> Option<f64> {
    let times = fs::read_to_string(task.join("schedstat")).ok()?;
    Some(times.split_whitespace().nth(1)?.parse::<f64>().ok()? / 1e6)
}

fn counters(metrics: &str) -> BTreeMap<String, f64> {
    let counter = |line: &str| {
        let (series, value) = line.strip_prefix("tidewater_")?.rsplit_once(' ')?;
        let value: f64 = value.parse().ok().filter(|value| *value > 0.0)?;
        let (name, labels) = series.split_at(series.find('{').unwrap_or(series.len()));
        let of_syncs = ["sync_seconds_sum", "sync_seconds_count"].contains(&name).then_some(name);
        Some((format!("{}{}", name.strip_suffix("_total").or(of_syncs)?, labels.replace('"', "")), value))
    };
    metrics.lines().filter_map(counter).collect()
}
