//! Processor, memory, disk, traffic and the validators' own counters, over the time of the load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use tidewater_chain::{Header, ValidatorId};
use tidewater_scenario::clock::{Micros, SECOND};
use tidewater_scenario::files;
use tidewater_scenario::plan::Plan;

use crate::record::INSIDE_DIR;
use crate::record::usage::{self, Sample};

pub(super) const MBIT_PER_BYTE: f64 = 8e-6;

pub(super) type Named = BTreeMap<String, f64>;

#[derive(Serialize)]
pub(super) struct Cost {
    pub(super) cores_per_validator: Option<f64>,
    pub(super) cores_max: Option<f64>,
    pub(super) rss_mb_max: Option<f64>,
    pub(super) honest_rss_mb_max: Option<f64>,
    /// The most that an honest validator's mean memory rose from the load's middle third to its last.
    pub(super) honest_rss_growth_mb: Option<f64>,
    pub(super) follower_cores_max: Option<f64>,
    pub(super) follower_rss_mb_max: Option<f64>,
    /// The largest data folder, each as it was last seen.
    pub(super) disk_mb_max: Option<f64>,
    /// The shares that were copied or remade after changes of committee, in percent of those that are kept at the end.
    pub(super) handover_copied_percent: Option<f64>,
    /// The most that an honest validator's data folder grew for each final transfer, once a third of the load was over.
    pub(super) disk_bytes_per_transfer_max: Option<f64>,
    /// The UDP payload that the mean honest validator received during the load, for each transfer made final in it.
    pub(super) received_bytes_per_transfer: Option<f64>,
    pub(super) received_datagrams_per_transfer: Option<f64>,
    /// Cores by the name of the thread, for the mean validator.
    pub(super) cores_by_thread: Named,
    /// How many of those threads could have run, and had no core.
    pub(super) queued_by_thread: Named,
    /// How much each counter rose, over all validators.
    pub(super) counters: Named,
    pub(super) by_validator: Vec<Spender>,
    pub(super) usage: Vec<Moment>,
}

/// One validator, while it ran during the load.
#[derive(Default, Serialize)]
pub(super) struct Spender {
    pub(super) validator: ValidatorId,
    pub(super) seconds: f64,
    pub(super) cores: f64,
    /// How long its threads waited for a core.
    pub(super) queued_s: f64,
    pub(super) rss_growth_mb: Option<f64>,
    pub(super) disk_bytes_per_transfer: Option<f64>,
    pub(super) counters: Named,
}

/// The validators at one time.
#[derive(Default, Serialize)]
pub(super) struct Moment {
    pub(super) second: u64,
    #[serde(skip)]
    samples: f64,
    pub(super) cores_mean: f64,
    pub(super) rss_mb_mean: f64,
    pub(super) rss_mb_max: f64,
    pub(super) disk_mb_max: f64,
    /// How fast the mean validator's counters of bytes rose.
    pub(super) bytes_per_s: Named,
    /// The most repair that any one validator served.
    pub(super) repair_mb_per_s_max: f64,
}

/// The mean validator over some seconds.
#[derive(Serialize)]
pub(super) struct Mean {
    pub(super) cores: f64,
    pub(super) rss_mb: f64,
    pub(super) sent_mbit_per_s: f64,
    /// Votes, certificates and pings.
    pub(super) urgent_mbit_per_s: f64,
}

impl Cost {
    pub(super) fn during(&self, seconds: &Range<u64>) -> Option<Mean> {
        let moments: Vec<_> = self.usage.iter().filter(|moment| seconds.contains(&moment.second)).collect();
        let mean = |value: &dyn Fn(&Moment) -> f64| {
            moments.iter().copied().map(value).sum::<f64>() / moments.len() as f64
        };
        let mbit_per_s = |counter| mean(&|moment| total(&moment.bytes_per_s, counter)) * MBIT_PER_BYTE;
        (!moments.is_empty()).then(|| Mean {
            cores: mean(&|moment| moment.cores_mean),
            rss_mb: mean(&|moment| moment.rss_mb_mean),
            sent_mbit_per_s: mbit_per_s("net_sent_bytes"),
            urgent_mbit_per_s: mbit_per_s("net_sent_bytes{priority=urgent}"),
        })
    }
}

/// The sum of the counters whose names begin with `prefix`.
pub(super) fn total(counters: &Named, prefix: &str) -> f64 {
    counters.iter().filter(|(name, _)| name.starts_with(prefix)).fold(0.0, |sum, (_, value)| sum + value)
}

/// `finals` are the blocks that became final during the load.
pub(super) fn measure(
    plan: &Plan,
    dir: &Path,
    load: &Range<Micros>,
    finals: &[(Micros, Header)],
) -> Result<Cost> {
    let (samples, of_followers): (Vec<_>, Vec<_>) =
        read_samples(dir)?.into_iter().partition(|sample| plan.ids().contains(&sample.validator));
    let (mut spenders, mut moments, mut threads) = (BTreeMap::new(), BTreeMap::new(), Named::new());
    let mut queued = Named::new();
    let during = |pair: &&[Sample]| {
        is_one_life(&pair[0], &pair[1]) && load.contains(&pair[0].at_us.midpoint(pair[1].at_us))
    };
    for pair in samples.windows(2).filter(|pair| pair[0].validator == pair[1].validator).filter(during) {
        let (before, after) = (&pair[0], &pair[1]);
        let seconds = (after.at_us - before.at_us).max(1) as f64 / SECOND as f64;
        let busy_s = (after.cpu_ms - before.cpu_ms) / 1000.0;
        let counted =
            after.counters.iter().zip(&before.counters).flat_map(|(after, before)| rises(before, after));
        let spender: &mut Spender = spenders.entry(after.validator).or_default();
        (spender.validator, spender.seconds) = (after.validator, spender.seconds + seconds);
        spender.cores += (busy_s - spender.cores * seconds) / spender.seconds;
        add(&mut spender.counters, counted.clone(), 1.0);
        add(&mut threads, rises(&before.thread_ms, &after.thread_ms), 0.001);
        let waits = rises(&before.queued_ms, &after.queued_ms);
        spender.queued_s += waits.clone().map(|(_, ms)| ms / 1000.0).sum::<f64>();
        add(&mut queued, waits, 0.001);
        let moment: &mut Moment = moments.entry(after.at_us.saturating_sub(load.start) / SECOND).or_default();
        (moment.samples, moment.rss_mb_max) = (moment.samples + 1.0, moment.rss_mb_max.max(after.rss_mb));
        moment.disk_mb_max = moment.disk_mb_max.max(after.disk_mb);
        moment.cores_mean += (busy_s / seconds - moment.cores_mean) / moment.samples;
        moment.rss_mb_mean += (after.rss_mb - moment.rss_mb_mean) / moment.samples;
        let served =
            counted.clone().find(|(name, _)| *name == "repair_bytes").map_or(0.0, |(_, bytes)| bytes);
        moment.repair_mb_per_s_max = moment.repair_mb_per_s_max.max(served / seconds / 1e6);
        add(&mut moment.bytes_per_s, counted.filter(|(name, _)| name.contains("bytes")), 1.0 / seconds);
    }
    note_growth(&mut spenders, &samples, load, finals);
    let by_validator: Vec<_> = spenders.into_values().collect();
    let seconds: f64 = by_validator.iter().map(|spender| spender.seconds).sum();
    let busy_s: f64 = by_validator.iter().map(|spender| spender.cores * spender.seconds).sum();
    let mut counters = Named::new();
    by_validator
        .iter()
        .for_each(|spender| add(&mut counters, spender.counters.iter().map(|(k, v)| (k, *v)), 1.0));
    let finish = |(second, mut moment): (u64, Moment)| {
        moment.bytes_per_s.values_mut().for_each(|rate| *rate /= moment.samples);
        Moment { second, ..moment }
    };
    let peak_mb = |sample: &Sample| sample.rss_mb.max(sample.peak_rss_mb);
    let honest = || samples.chunk_by(is_one_life).filter(|life| plan.is_honest(life[0].validator));
    let transfers: f64 = finals.iter().map(|(_, header)| f64::from(header.transfers)).sum();
    let final_per_s = transfers * SECOND as f64 / (load.end - load.start) as f64;
    let honest_spenders = || by_validator.iter().filter(|spender| plan.is_honest(spender.validator));
    // By rates, so that one that crashes counts for as long as it ran.
    let per_transfer = |counter| {
        let count: f64 = honest_spenders().map(|spender| total(&spender.counters, counter)).sum();
        let seconds: f64 = honest_spenders().map(|spender| spender.seconds).sum();
        Some(count / seconds / final_per_s).filter(|each| each.is_finite())
    };
    let last_seen = samples.chunk_by(|a, b| a.validator == b.validator).filter_map(<[_]>::last);
    Ok(Cost {
        handover_copied_percent: handover_copied_percent(&samples),
        disk_mb_max: last_seen.map(|sample| sample.disk_mb).reduce(f64::max),
        received_bytes_per_transfer: per_transfer("net_received_bytes"),
        received_datagrams_per_transfer: per_transfer("net_received_datagrams"),
        cores_per_validator: (seconds > 0.0).then(|| busy_s / seconds),
        cores_max: by_validator.iter().map(|spender| spender.cores).reduce(f64::max),
        rss_mb_max: samples.iter().map(peak_mb).reduce(f64::max),
        honest_rss_mb_max: honest().flatten().map(peak_mb).reduce(f64::max),
        honest_rss_growth_mb: honest_spenders().filter_map(|it| it.rss_growth_mb).reduce(f64::max),
        disk_bytes_per_transfer_max: honest_spenders()
            .filter_map(|it| it.disk_bytes_per_transfer)
            .reduce(f64::max),
        follower_cores_max: of_followers
            .chunk_by(is_one_life)
            .filter_map(|life| cores(life, load))
            .reduce(f64::max),
        follower_rss_mb_max: of_followers.iter().map(peak_mb).reduce(f64::max),
        cores_by_thread: threads.into_iter().map(|(name, busy_s)| (name, busy_s / seconds)).collect(),
        queued_by_thread: queued.into_iter().map(|(name, waited_s)| (name, waited_s / seconds)).collect(),
        counters,
        by_validator,
        usage: moments.into_iter().map(finish).collect(),
    })
}

/// Processes on different hosts often have the same id.
fn is_one_life(a: &Sample, b: &Sample) -> bool {
    (a.validator, a.pid) == (b.validator, b.pid)
}

/// The mean over as much of one process's life as fell within the load.
fn cores(life: &[Sample], load: &Range<Micros>) -> Option<f64> {
    let mut during = life.iter().filter(|sample| load.contains(&sample.at_us));
    let (first, last) = (during.next()?, during.next_back()?);
    Some((last.cpu_ms - first.cpu_ms) * 1000.0 / (last.at_us - first.at_us) as f64)
}

/// At most one life of a validator has samples in both of the load's last thirds.
fn note_growth(
    spenders: &mut BTreeMap<ValidatorId, Spender>,
    samples: &[Sample],
    load: &Range<Micros>,
    finals: &[(Micros, Header)],
) {
    let transfers_per_third = rise(
        load,
        finals.iter().scan(0.0, |sum, (at_us, header)| {
            *sum += f64::from(header.transfers);
            Some((*at_us, *sum))
        }),
    );
    for life in samples.chunk_by(is_one_life) {
        let Some(spender) = spenders.get_mut(&life[0].validator) else { continue };
        let growth = |value: fn(&Sample) -> f64| rise(load, life.iter().map(|it| (it.at_us, value(it))));
        let disk = growth(|it| it.disk_mb * 1e6).zip(transfers_per_third).map(|(bytes, count)| bytes / count);
        spender.rss_growth_mb = spender.rss_growth_mb.or(growth(|it| it.rss_mb));
        spender.disk_bytes_per_transfer = spender.disk_bytes_per_transfer.or(disk);
    }
}

/// How far the mean of some timed values rose from the load's middle third to its last. The first is left for buffers and
/// caches to fill.
fn rise(load: &Range<Micros>, values: impl Iterator<Item = (Micros, f64)> + Clone) -> Option<f64> {
    let third_us = (load.end - load.start) / 3;
    let mean = |from_us: Micros| {
        let during = values.clone().filter(|(at_us, _)| (from_us..from_us + third_us).contains(at_us));
        let (count, sum) = during.fold((0.0, 0.0), |(count, sum), (_, value)| (count + 1.0, sum + value));
        (count > 0.0).then(|| sum / count)
    };
    Some(mean(load.end - third_us)? - mean(load.start + third_us)?)
}

/// It counts the drain too, in which a hand-over may end. A leaver that has been switched off keeps nothing.
fn handover_copied_percent(samples: &[Sample]) -> Option<f64> {
    let lasts = || samples.chunk_by(is_one_life).filter_map(<[_]>::last);
    let names = ["archive{what=bytes_inherited}", "archive{what=bytes_remade}"];
    let copied = lasts().flat_map(|it| &it.counters).flat_map(|it| names.map(|name| total(it, name)));
    let end = lasts().map(|it| it.at_us).max()?;
    let kept_mb: f64 = lasts().filter(|it| it.at_us + 3 * SECOND >= end).map(|it| it.shares_mb).sum();
    Some(100.0 * copied.sum::<f64>() / 1e6 / kept_mb).filter(|it| it.is_finite())
}

/// By validator and time. One that did not answer is taken to have counted nothing until it next did.
fn read_samples(dir: &Path) -> Result<Vec<Sample>> {
    let mut samples = Vec::<Sample>::new();
    for path in files::list(&dir.join(INSIDE_DIR), usage::SUFFIX)? {
        samples.extend(files::read_lines(&path)?);
    }
    samples.sort_by_key(|sample| (sample.validator, sample.at_us));
    for place in 0..samples.len() {
        if samples[place].counters.is_none() {
            let before = samples[..place].last().filter(|before| is_one_life(before, &samples[place]));
            samples[place].counters =
                Some(before.and_then(|before| before.counters.clone()).unwrap_or_default());
        }
    }
    Ok(samples)
}

fn rises<'a>(before: &'a Named, after: &'a Named) -> impl Iterator<Item = (&'a String, f64)> + Clone {
    after
        .iter()
        .map(|(name, value)| (name, value - before.get(name).unwrap_or(&0.0)))
        .filter(|(_, rise)| *rise > 0.0)
}

fn add<'a>(totals: &mut Named, parts: impl Iterator<Item = (&'a String, f64)>, scale: f64) {
    parts.for_each(|(name, part)| *totals.entry(name.clone()).or_default() += part * scale);
}
