//! `report.html`: one file that needs nothing else.

use std::collections::BTreeSet;

use serde_json::Value;
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;

use super::Report;
use super::blocks::Journey;
use super::chart::{Chart, Series, colour, legend};
use super::cost::{MBIT_PER_BYTE, Moment, Spender, total};
use super::latency::Second;
use super::markup::{escape, folded, number, page, section, table, wait};
use super::measure::Spans;
use super::opening;
use super::split::Stage;
use super::summary::figure;
use super::upload::repair_percent;

const RUN_TIME: &str = "seconds from the start of the load";

/// A forecast's page. `report` is its `report.json`, and `details` all that it prints.
pub fn forecast_page(plan: &Plan, report: &Value, details: &str) -> String {
    let faults: Vec<_> = plan.faults.iter().map(|timed| (timed.at_s, timed.fault.clone())).collect();
    let regions = report["by_region"].as_object().into_iter().flatten();
    let regions = regions.filter(|(_, it)| it["offered"] != 0).map(|(name, it)| {
        let waits = ["p50_ms", "p99_ms", "max_ms"].map(|key| wait(it[key].as_f64()));
        [escape(name), number(it["offered"].as_f64().unwrap_or(0.0), 0)].into_iter().chain(waits).collect()
    });
    let heads = ["region", "offered", "median", "99th percentile", "longest"];
    let body = [
        opening::render("forecast", plan, report, &faults),
        latency(report, &marks(&faults)),
        section(
            "Latency by region",
            "Of the validator that was handed the transfer.",
            table("figures", &heads, regions),
        ),
        folded(
            "Each slot, each second, and each kind of message",
            &format!("<pre>{}</pre>", escape(details)),
        ),
    ];
    page("Tidewater forecast", &body.concat())
}

/// A run's page. `json` is its `report.json`, and `faults` have their seconds from the start of the load.
pub(super) fn run_page(
    (report, json): (&Report, &Value),
    plan: &Plan,
    regions: &[(&String, Spans)],
    faults: &[(f64, Fault)],
) -> String {
    let marks = &marks(faults);
    let over_time = |y_label, series| Chart { x_label: RUN_TIME, y_label, marks, series }.render();
    let by_second = |name: &str, value: fn(&Second) -> Option<f64>| {
        series(name, report.seconds.iter().map(|second| (second.second as f64 + 0.5, value(second))))
    };
    let by_moment = |name: &str, value: &dyn Fn(&Moment) -> f64| {
        series(name, report.cost.usage.iter().map(|moment| (moment.second as f64, Some(value(moment)))))
    };
    let by_block = |name: &str, value: fn(&Journey) -> Option<f64>| {
        series(name, report.spread.by_block.iter().map(|block| (block.closed_s, value(block))))
    };
    let flows = [
        by_second("offered", |second| Some(second.offered as f64)),
        by_second("told busy", |second| Some(second.busy as f64)),
        by_second("final", |second| Some(second.receipts as f64)),
    ];
    let memory = vec![by_moment("mean", &|at| at.rss_mb_mean), by_moment("largest", &|at| at.rss_mb_max)];
    let disk = vec![by_moment("largest", &|at| at.disk_mb_max)];
    let cores = vec![by_moment("mean", &|at| at.cores_mean)];
    let counters: BTreeSet<_> =
        report.cost.usage.iter().flat_map(|moment| moment.bytes_per_s.keys()).collect();
    let rate =
        |name: &String| by_moment(name, &|at| at.bytes_per_s.get(name).unwrap_or(&0.0) * MBIT_PER_BYTE);
    let sections = [
        opening::render("run", plan, json, faults),
        latency(json, marks),
        section(
            "Throughput",
            "Means over two seconds.",
            over_time("transfers a second", flows.map(smooth).into()),
        ),
        section(
            "Latency by region",
            "The share of each region's transfers that had a receipt by then.",
            by_region(regions),
        ),
        section(
            "Where the wait goes",
            &format!("From {} traced transfers.", report.split_transfers),
            split(&report.split),
        ),
        section("Promises", "Decided by the checker from what clients sent and got back.", promises(report)),
        section("Memory", "Resident, for one validator.", over_time("MB", memory)),
        section("Disk", "One validator's data folder.", over_time("MB", disk)),
        section("Processor", "For one validator.", over_time("cores", cores)),
        section(
            "Traffic",
            "For the mean validator.",
            over_time("Mbit/s", counters.into_iter().map(rate).collect()),
        ),
        section("Upload by stake", "What each validator sent to the others.", upload(report, plan)),
        section(
            "Distribution",
            "From a final block's close until honest validators held all of it.",
            over_time(
                "ms",
                vec![by_block("median", |it| it.held_p50_ms), by_block("last", |it| it.held_max_ms)],
            ),
        ),
        section(
            "Votes",
            "From a validator's own vote until it held the block as final.",
            over_time("ms", vec![by_block("median", |it| it.voting_p50_ms)]),
        ),
        section(
            "Repair",
            "All validators' repair, against the pieces that they relayed. Then the most that one of them served.",
            over_time(
                "percent",
                vec![by_moment("repair", &|at| repair_percent(&at.bytes_per_s).unwrap_or(0.0))],
            ) + &over_time("MB/s", vec![by_moment("busiest", &|at| at.repair_mb_per_s_max)]),
        ),
        section("Skipped leaders", "Honest ones that were running and voting.", skipped(report)),
    ];
    let totals = report.cost.counters.iter().map(|(name, total)| vec![escape(name), number(*total, 0)]);
    let counters = folded("Counters, over all validators", &table("figures", &[], totals));
    let printed =
        folded("The summary that the lab printed", &format!("<pre>{}</pre>", escape(&report.to_string())));
    page("Tidewater run", &(sections.concat() + &counters + &printed))
}

fn marks(faults: &[(f64, Fault)]) -> Vec<(f64, String)> {
    faults.iter().map(|(at_s, fault)| (*at_s, fault.to_string())).collect()
}

fn latency(report: &Value, marks: &[(f64, String)]) -> String {
    let line = |(name, key)| {
        let seconds = report["seconds"].as_array().into_iter().flatten();
        series(name, seconds.zip(0..).map(|(second, at_s)| (f64::from(at_s) + 0.5, second[key].as_f64())))
    };
    let series = [("median", "p50_ms"), ("99th percentile", "p99_ms")].map(line).into();
    section(
        "Latency over time",
        "From the scheduled send to the receipt. Dashed lines are faults. A gap is an infinite wait.",
        Chart { x_label: RUN_TIME, y_label: "ms", marks, series }.render(),
    )
}

fn series(name: &str, points: impl Iterator<Item = (f64, Option<f64>)>) -> Series {
    Series { name: name.to_owned(), points: points.collect() }
}

/// One second holds two blocks and the next three, which would make a saw of a steady flow.
fn smooth(rough: Series) -> Series {
    let middle = |pair: &[(f64, Option<f64>)]| {
        (pair[0].0.midpoint(pair[1].0), pair[0].1.zip(pair[1].1).map(|(a, b)| a.midpoint(b)))
    };
    series(&rough.name, rough.points.windows(2).map(middle))
}

fn by_region(regions: &[(&String, Spans)]) -> String {
    let curve = |(name, waits): &(&String, Spans)| {
        let percents = (0..200).map(|half| f64::from(half) / 2.0).chain([99.9]);
        series(name, percents.filter_map(|percent| Some((waits.percentile_ms(percent)?, Some(percent)))))
    };
    let row = |(name, waits): &(&String, Spans)| {
        let times = [50.0, 90.0, 99.0, 100.0].map(|percent| wait(waits.percentile_ms(percent)));
        [escape(name), number(waits.count() as f64, 0)].into_iter().chain(times).collect()
    };
    let chart =
        Chart { x_label: "ms", y_label: "percent", marks: &[], series: regions.iter().map(curve).collect() };
    let heads = ["region", "offered", "median", "90th percentile", "99th percentile", "longest"];
    chart.render() + &table("figures", &heads, regions.iter().filter(|(_, waits)| waits.count() > 0).map(row))
}

fn split(stages: &[Stage]) -> String {
    let longest_ms: f64 = stages.iter().filter_map(|stage| stage.slowest_mean_ms).sum();
    let bar = |label: &str, ms: fn(&Stage) -> Option<f64>| {
        let part = |(place, stage)| {
            let width = ms(stage).unwrap_or(0.0) * 100.0 / longest_ms.max(1.0);
            format!("<i style='width:{width:.2}%;background:{}'></i>", colour(place))
        };
        let parts: String = stages.iter().enumerate().map(part).collect();
        format!("{label}: {:.0} ms<div class=bar>{parts}</div>", stages.iter().filter_map(ms).sum::<f64>())
    };
    let names: Vec<_> = stages.iter().map(|stage| stage.stage.replace('_', " ")).collect();
    let row = |(stage, name): (&Stage, &String)| {
        let times =
            [stage.mean_ms, stage.p50_ms, stage.p99_ms, stage.slowest_mean_ms].map(|ms| figure(ms, 1));
        [name.clone()].into_iter().chain(times).collect()
    };
    let heads = ["stage", "mean ms", "p50 ms", "p99 ms", "mean of the slowest 1%"];
    bar("The mean transfer", |stage| stage.mean_ms)
        + &bar("The slowest 1%", |stage| stage.slowest_mean_ms)
        + &legend(names.iter().map(String::as_str))
        + &table("figures", &heads, stages.iter().zip(&names).map(row))
}

fn promises(report: &Report) -> String {
    let rows = report.promises.iter().map(|promise| {
        let verdict = format!("<span class='{0}'>{0}</span>", promise.verdict);
        vec![promise.name.replace('_', "&nbsp;"), verdict, escape(&promise.detail)]
    });
    table("words", &[], rows)
}

fn skipped(report: &Report) -> String {
    if report.skips.skipped_leaders.is_empty() {
        return "<p>None was skipped.</p>".to_owned();
    }
    let rows = report.skips.skipped_leaders.iter().map(|it| {
        let cut_off = if it.cut_off { "yes" } else { "no" };
        vec![
            format!("{:.1}", it.second),
            it.first_slot.to_string(),
            it.slots.to_string(),
            it.leader.to_string(),
            cut_off.into(),
        ]
    });
    table("figures", &["last final block before, s", "first slot", "slots", "leader", "cut off"], rows)
}

fn upload(report: &Report, plan: &Plan) -> String {
    let mut spenders: Vec<_> = report.cost.by_validator.iter().collect();
    spenders.sort_by_key(|spender| std::cmp::Reverse(plan.role(spender.validator).stake));
    let line = |name, prefix: &str| {
        let mbit_per_s =
            |spender: &&Spender| Some(total(&spender.counters, prefix) * MBIT_PER_BYTE / spender.seconds);
        series(name, (1..).map(f64::from).zip(spenders.iter().map(mbit_per_s)))
    };
    let predicted = |spender: &&Spender| {
        Some(report.upload.predicted_relay_bytes_per_s[usize::from(spender.validator)] * MBIT_PER_BYTE)
    };
    let series = vec![
        line("all", "net_sent_bytes"),
        line("as relay", "relay_bytes"),
        line("as leader", "leader_bytes"),
        series(
            "as relay, predicted by stake and cap",
            (1..).map(f64::from).zip(spenders.iter().map(predicted)),
        ),
    ];
    Chart {
        x_label: "validators, from the largest stake to the smallest",
        y_label: "Mbit/s",
        marks: &[],
        series,
    }
    .render()
}
