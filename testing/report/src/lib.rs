//! From a record to `report.json`, `report.html` and a verdict.

mod absent;
mod archived;
mod blocks;
mod chart;
mod cost;
mod history;
mod html;
mod latency;
mod leaders;
mod machines;
mod markup;
pub mod measure;
mod opening;
mod phases;
pub mod record;
mod skips;
mod slots;
mod split;
mod summary;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;
use tidewater_scenario::Step;
use tidewater_scenario::clock::{Micros, SECOND, from_seconds, to_seconds};
use tidewater_scenario::expect::{self, Judged};
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;
use tidewater_scenario::{files, stake};

use self::history::History;
pub use self::html::forecast_page;
use self::latency::{Backlog, Second, Traffic};
use self::measure::{Latency, RAMP_US, SETTLE_US, Spans, slowest_per_s};
pub use self::skips::{Windows, Yielded};

const MAX_SEND_LAG_MS: f64 = 10.0;
const NEAR_BOUNDARY_US: Micros = 2 * SECOND;

/// The contents of `report.json`, whose main keys `docs/reference/lab.md` explains.
#[derive(Serialize)]
pub struct Report {
    seed: u64,
    validators: usize,
    crashed_percent: f64,
    byzantine_percent: f64,
    #[serde(flatten)]
    all: Latency,
    p99_settled_ms: Option<f64>,
    honest_p99_ms: Option<f64>,
    p99_in_order_ms: Option<f64>,
    /// Those that took effect.
    committee_changes: usize,
    boundary_p99_ms: Option<f64>,
    /// When their boundary blocks were final.
    boundaries_s: Vec<f64>,
    /// The fees in the checker's replay, which the audit holds against each validator's balance of the fee account.
    fees_paid: u64,
    final_per_s: Option<f64>,
    /// The longest from a restart to a vote.
    rejoin_max_s: Option<f64>,
    send_lag_p99_ms: Option<f64>,
    void: bool,
    /// Planned hosts and faults that never came. They fail the run.
    absent: Vec<String>,
    /// The hosts that a fleet went on without.
    sick_hosts: BTreeMap<String, String>,
    #[serde(flatten)]
    tcp: machines::Tcp,
    violations: Vec<String>,
    unmet: Vec<String>,
    expectations: Vec<Judged>,
    promises: Vec<tidewater_checker::Promise>,
    /// The transfers that were told `busy`, and when they were through.
    backlog: Option<Backlog>,
    /// With `read_archive`, how long dropped blocks took.
    archived: Option<archived::Archived>,
    by_region: BTreeMap<String, Latency>,
    by_step: Vec<StepReport>,
    client_counts: BTreeMap<String, u64>,
    #[serde(flatten)]
    slots: slots::Slots,
    #[serde(flatten)]
    skips: skips::Skips,
    by_window: Vec<leaders::Led>,
    #[serde(flatten)]
    spread: blocks::Spread,
    #[serde(flatten)]
    upload: upload::Upload,
    #[serde(flatten)]
    phases: phases::Phases,
    split: Vec<split::Stage>,
    split_transfers: u64,
    seconds: Vec<Second>,
    #[serde(flatten)]
    cost: cost::Cost,
}

/// One step of the load.
#[derive(Serialize)]
struct StepReport {
    rate: f64,
    final_per_s_min: Option<f64>,
    final_per_s: Option<f64>,
    /// That as a share of the most that any step carried.
    of_best_percent: Option<f64>,
    #[serde(flatten)]
    latency: Latency,
    by_region: BTreeMap<String, Latency>,
    #[serde(flatten)]
    cost: Option<cost::Mean>,
}

impl Report {
    /// Checks and measures the record in `dir`, and writes the report there.
    pub fn write(plan: &Plan, dir: &Path) -> Result<Self> {
        let chain = plan.chain()?;
        let history = History::read(plan, &chain, dir)?;
        let load = &history.load;
        let traffic = Traffic::read(plan, dir, &chain.id(), load.start)?;
        let settled_us = history.faults().last().map_or(0, |(at_us, _)| at_us + SETTLE_US);
        let lags = Spans::new(traffic.offers.iter().map(|offer| offer.lag_us.into()).collect());
        let send_lag_p99_ms = lags.percentile_ms(99.0);
        let regions = plan.scenario.profile.regions.iter().zip(0..=u8::MAX);
        let regions: Vec<_> =
            regions.map(|(name, place)| (name, traffic.waits(|offer| offer.region == place))).collect();
        let killed = history.faults().filter(|(_, fault)| matches!(fault, Fault::Kill { .. }));
        let killed: BTreeSet<_> = killed.flat_map(|(_, fault)| fault.victims()).collect();
        let slots = slots::measure(plan, &chain, &history);
        let times: Vec<_> = history.traces.par_iter().map(|trace| split::Times::new(trace)).collect();
        let cost = cost::measure(plan, dir, load, &slots.finals)?;
        let (split, split_transfers) = split::measure(&chain, &times, &traffic.traced);
        let (seconds, checked) = (traffic.seconds(load.start), tidewater_checker::check(dir)?);
        let sick_file = dir.join(record::SICK_FILE);
        let sick_hosts = if sick_file.exists() { files::read_json(&sick_file)? } else { BTreeMap::new() };
        let is_near_boundary =
            |at_us| history.boundaries_us.iter().any(|it| it.abs_diff(at_us) <= NEAR_BOUNDARY_US);
        let spread = blocks::measure(plan, &chain, &history, &times, &slots.finals);
        let ends = Vec::from_iter(spread.by_block.iter().map(|block| block.ends.clone()));
        let (tcp, machines) = machines::measure(plan, dir)?;
        let mut report = Self {
            seed: plan.scenario.seed,
            validators: plan.founders().len(),
            crashed_percent: stake::to_percent(plan.stake_of(plan.ids().filter(|id| killed.contains(id)))),
            byzantine_percent: stake::to_percent(plan.stake_of(plan.ids().filter(|id| !plan.is_honest(*id)))),
            all: Latency::from(&traffic.waits(|_| true)),
            p99_settled_ms: traffic.waits(|offer| offer.scheduled_us >= settled_us).percentile_ms(99.0),
            honest_p99_ms: traffic.honest_waits().percentile_ms(99.0),
            p99_in_order_ms: traffic.waits_in_order().percentile_ms(99.0),
            committee_changes: history.boundaries_us.len(),
            boundary_p99_ms: traffic.waits(|offer| is_near_boundary(offer.scheduled_us)).percentile_ms(99.0),
            boundaries_s: history
                .boundaries_us
                .iter()
                .map(|at_us| to_seconds(at_us.saturating_sub(load.start)))
                .collect(),
            fees_paid: checked.fees_paid,
            final_per_s: final_per_s(&traffic, load.start, load.end),
            rejoin_max_s: history.rejoin_max_s(plan),
            send_lag_p99_ms,
            void: send_lag_p99_ms.is_some_and(|lag_ms| lag_ms > MAX_SEND_LAG_MS),
            absent: absent::find(plan, &history, dir, &sick_hosts)?,
            sick_hosts,
            tcp,
            violations: checked.violations,
            promises: checked.promises,
            backlog: traffic.backlog(load.start, &seconds),
            archived: archived::measure(&history.lines),
            unmet: Vec::new(),
            expectations: Vec::new(),
            by_region: regions.iter().map(|(name, waits)| ((*name).clone(), waits.into())).collect(),
            by_step: steps(plan, &slots, &traffic, &cost, load.start),
            client_counts: traffic.counts.clone(),
            skips: skips::measure(plan, &chain, &history, &slots.finals),
            by_window: leaders::measure(plan, &chain, &history, &slots.finals),
            spread,
            phases: phases::measure(plan, &ends, &cost, &machines),
            upload: upload::measure(plan, &chain, &cost, &slots.finals),
            slots,
            split,
            split_transfers,
            seconds,
            cost,
        };
        if report.committee_changes < plan.changes.len() {
            report.absent.push(format!(
                "only {} of {} changes of committee took effect",
                report.committee_changes,
                plan.changes.len()
            ));
        }
        report.expectations = expect::judge(&plan.scenario.expect, &serde_json::to_value(&report)?);
        report.unmet = expect::unmet(&report.expectations);
        files::write_json(&dir.join("report.json"), &report)?;
        let page = html::run_page(
            (&report, &serde_json::to_value(&report)?),
            plan,
            &regions,
            &history.fault_marks(),
        );
        files::write(&dir.join("report.html"), page)?;
        Ok(report)
    }

    /// Whether every host did its part, nothing was violated, and the scenario's expectations were met.
    pub fn passed(&self) -> bool {
        self.failures().next().is_none()
    }
}

/// Receipts a second, once the load has had time to fill the pipe.
fn final_per_s(traffic: &Traffic, start_us: Micros, end_us: Micros) -> Option<f64> {
    let steady = start_us + RAMP_US..end_us;
    let receipts = traffic.receipts_us().filter(|at_us| steady.contains(at_us)).count();
    (!steady.is_empty()).then(|| receipts as f64 * SECOND as f64 / (steady.end - steady.start) as f64)
}

fn steps(
    plan: &Plan,
    slots: &slots::Slots,
    traffic: &Traffic,
    cost: &cost::Cost,
    start_us: Micros,
) -> Vec<StepReport> {
    let mut end_us = start_us;
    let measure = |Step { seconds, rate }| {
        let span = end_us..end_us + from_seconds(seconds);
        end_us = span.end;
        let latency = Latency::from(&traffic.waits(|offer| span.contains(&offer.scheduled_us)));
        let in_region = |(name, region): (&String, u8)| {
            let waits = traffic.waits(|offer| offer.region == region && span.contains(&offer.scheduled_us));
            (name.clone(), Latency::from(&waits))
        };
        let final_per_s_min = slowest_per_s(&slots.finals, &(span.start + RAMP_US..span.end));
        let cost = cost.during(&((span.start - start_us) / SECOND + 2..(span.end - start_us) / SECOND + 1));
        StepReport {
            rate,
            final_per_s_min,
            final_per_s: final_per_s(traffic, span.start, span.end),
            of_best_percent: None,
            latency,
            by_region: plan.scenario.profile.regions.iter().zip(0..=u8::MAX).map(in_region).collect(),
            cost,
        }
    };
    let mut steps: Vec<_> = plan.scenario.steps().into_iter().map(measure).collect();
    let best = steps.iter().filter_map(|step| step.final_per_s).fold(0.0, f64::max);
    steps.iter_mut().for_each(|step| step.of_best_percent = step.final_per_s.map(|it| 100.0 * it / best));
    steps
}
