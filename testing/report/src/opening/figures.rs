//! The tables of the main figures, of the load's steps, and of the scenario's limits.

use serde_json::Value;
use tidewater_scenario::expect::Judged;
use tidewater_scenario::plan::Plan;

use super::list;
use crate::markup::{escape, number, section, table, wait};

/// A key of `report.json`, its meaning, its decimals and its unit.
type Figure = (&'static str, &'static str, usize, &'static str);

#[rustfmt::skip]
const TOPICS: [(&str, &[Figure]); 4] = [
    ("Wait for a receipt", &[
        ("p50_ms", "median", 0, " ms"),
        ("p99_ms", "99th percentile", 0, " ms"),
        ("max_ms", "longest", 0, " ms"),
        ("p99_settled_ms", "99th percentile, from 10 s after the last fault", 0, " ms"),
        ("honest_p99_ms", "99th percentile, less the time that clients gave to liars", 0, " ms"),
    ]),
    ("Blocks", &[
        ("final_per_s", "transfers made final each second", 0, ""),
        ("block_interval_mean_ms", "mean time from one to the next", 1, " ms"),
        ("largest_block", "transfers in the largest", 0, ""),
        ("one_round_percent", "final after one round of votes", 1, "%"),
        ("honest_block_held_max_ms", "longest until all held an honest leader's", 0, " ms"),
        ("liars_block_held_max_ms", "longest until all held a liar's", 0, " ms"),
    ]),
    ("Slots", &[
        ("slot_certified_max_ms", "longest until certified, while the promise of two seconds applied", 0, " ms"),
        ("slot_final_max_ms", "longest until irrevocable, likewise", 0, " ms"),
        ("slot_final_max_with_trailing_ms", "the same, with every validator that trailed", 0, " ms"),
        ("honest_slots_skipped_percent", "skipped, of those of honest, running leaders", 1, "%"),
        ("finality_after_heal_ms", "longest from a healing until a final block", 0, " ms"),
        ("rejoin_max_s", "longest from a restart until a vote", 1, " s"),
    ]),
    ("Cost of a validator", &[
        ("cores_per_validator", "cores, on average", 2, ""),
        ("rss_mb_max", "memory, at most", 0, " MB"),
        ("disk_mb_max", "disk, at most", 0, " MB"),
        ("received_bytes_per_transfer", "bytes received for each transfer", 0, ""),
        ("received_datagrams_per_transfer", "datagrams received for each transfer", 3, ""),
    ]),
];

/// Whether a null under `key` stands for a wait that never ended. Otherwise there was nothing to measure.
fn is_infinite(report: &Value, key: &str) -> bool {
    let has_block = |honest: bool| list(report, "by_block").iter().any(|block| block["honest"] == honest);
    match key {
        _ if report.get(key).is_none() => false,
        "p50_ms" | "p99_ms" | "max_ms" => report["offered"].as_u64() > Some(0),
        "honest_block_held_max_ms" => has_block(true),
        "liars_block_held_max_ms" => has_block(false),
        "rejoin_max_s" => true,
        _ => false,
    }
}

/// Whether the figure says nothing new, because there was no fault or no liar for it to measure.
fn is_idle(report: &Value, key: &str) -> bool {
    match key {
        "p99_settled_ms" | "honest_p99_ms" => report[key] == report["p99_ms"],
        "rejoin_max_s" => report[key] == 0.0,
        _ => false,
    }
}

pub(super) fn main(report: &Value) -> String {
    let cells = |&(key, meaning, decimals, unit): &Figure| {
        let figure =
            report[key].as_f64().filter(|_| !is_idle(report, key)).map(|it| number(it, decimals) + unit);
        Some((meaning.to_owned(), figure.or_else(|| is_infinite(report, key).then(|| wait(None)))?))
    };
    let rows = TOPICS.iter().flat_map(|(topic, figures)| {
        figures.iter().filter_map(cells).enumerate().map(move |(place, (meaning, figure))| {
            vec![if place == 0 { format!("<b>{topic}</b>") } else { String::new() }, meaning, figure]
        })
    });
    table("main", &[], rows)
}

pub(super) fn steps(plan: &Plan, report: &Value) -> String {
    let steps = plan.scenario.steps();
    if steps.len() < 2 {
        return String::new();
    }
    let rows = steps.iter().zip(list(report, "by_step")).map(|(step, figures)| {
        let per_s = figures["final_per_s"].as_f64().map(|it| number(it, 0)).unwrap_or_default();
        let waits = ["p50_ms", "p99_ms", "max_ms"]
            .map(|key| if figures["offered"] == 0 { String::new() } else { wait(figures[key].as_f64()) });
        [format!("{} s", step.seconds), number(step.rate, 0), per_s].into_iter().chain(waits).collect()
    });
    let heads = ["step", "offered a second", "final a second", "median wait", "99th percentile", "longest"];
    let note = "A step's rate of final transfers counts from 5 s into it.";
    section("Steps of the load", note, table("figures", &heads, rows))
}

pub(super) fn limits(expectations: &[Judged]) -> String {
    if expectations.is_empty() {
        return String::new();
    }
    let rows = expectations.iter().map(|it| {
        let verdict =
            if it.is_met() { "<span class=held>met</span>" } else { "<span class=violated>missed</span>" };
        vec![
            format!("<code>{}</code>", escape(&it.key)),
            it.figure_text(),
            it.bounds.to_string(),
            verdict.to_owned(),
        ]
    });
    let body = table("figures", &["key", "figure", "limit", ""], rows);
    section("The scenario's limits", "On keys of report.json, which docs/reference/lab.md explains.", body)
}
