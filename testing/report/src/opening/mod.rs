//! How a report opens: the verdict, what ran and what came of it in sentences, and the main figures in tables.
//!
//! It is made from `report.json`, so runs and forecasts share it. A figure that a report lacks is not mentioned.

mod figures;
mod setting;

use serde::Deserialize;
use serde_json::Value;
use tidewater_scenario::expect::Judged;
use tidewater_scenario::fault::Fault;
use tidewater_scenario::plan::Plan;

use crate::markup::{escape, number, wait};

/// `faults` have the seconds from the start of the load at which they struck.
pub(crate) fn render(kind: &str, plan: &Plan, report: &Value, faults: &[(f64, Fault)]) -> String {
    let expectations = Vec::<Judged>::deserialize(&report["expectations"]).unwrap_or_default();
    let failures: Vec<_> =
        ["absent", "violations", "unmet"].iter().flat_map(|key| list(report, key)).collect();
    let (class, verdict) = if failures.is_empty() { ("held", "passed") } else { ("violated", "failed") };
    let failures: String =
        failures.iter().filter_map(|it| it.as_str()).map(|text| format!("<li>{}", escape(text))).collect();
    [
        format!("<h1>This Tidewater {kind} <span class={class}>{verdict}</span></h1>"),
        format!("<p>{}</p>", escape(&setting::what_ran(plan, &report["forecast"]))),
        setting::what_went_wrong(plan, faults),
        format!("<p>{} {}</p>", waits(report), judgement(report, &expectations)),
        format!("<ul class=failures>{failures}</ul>"),
        figures::main(report),
        figures::steps(plan, report),
        figures::limits(&expectations),
    ]
    .join("\n")
}

fn list<'a>(report: &'a Value, key: &str) -> &'a [Value] {
    report[key].as_array().map_or(&[], Vec::as_slice)
}

/// "1 validator", "1,200 validators".
fn counted(count: usize, noun: &str) -> String {
    format!("{} {noun}{}", number(count as f64, 0), if count == 1 { "" } else { "s" })
}

/// What the merchants got.
fn waits(report: &Value) -> String {
    let [offered, unanswered] =
        ["offered", "unanswered"].map(|key| report[key].as_u64().unwrap_or(0) as usize);
    let answered = match (counted(offered, "transfer"), unanswered) {
        _ if offered == 0 => return "No transfer was offered.".to_owned(),
        (all, 0) => format!("Every one of {all} got its receipt."),
        (all, _) => format!("Of {all}, <b>{} got no receipt</b>.", number(unanswered as f64, 0)),
    };
    let times = match ["p50_ms", "p99_ms"].map(|key| report[key].as_f64()) {
        [None, _] => String::new(),
        [p50, None] => format!(" Half of all had it within {}.", wait(p50)),
        [p50, p99] => format!(" Half had it within {}, and <b>99% within {}</b>.", wait(p50), wait(p99)),
    };
    let void = match report["void"] == true {
        true => " <span class=violated>These times are void, for the load generator ran late.</span>",
        false => "",
    };
    answered + &times + void
}

fn judgement(report: &Value, expectations: &[Judged]) -> String {
    let promises = list(report, "promises");
    let with = |verdict: &str| promises.iter().filter(|promise| promise["verdict"] == verdict).count();
    let checked = match (list(report, "violations").len(), promises.len()) {
        (0, 0) => "It kept the limits on a forecast.".to_owned(),
        (broken, 0) => format!("It broke {broken} of the limits on a forecast."),
        (_, all) => {
            let broken = Some(with("violated")).filter(|&count| count > 0);
            let untried = Some(with("not_exercised")).filter(|&count| count > 0);
            format!(
                "Of the checker's {all} promises, {} held{} and {} broke.",
                with("held"),
                untried.map(|count| format!(", {count} did not come into play,")).unwrap_or_default(),
                broken.map_or("none".to_owned(), |count| count.to_string()),
            )
        }
    };
    let missed = expectations.iter().filter(|it| !it.is_met()).count();
    match (counted(expectations.len(), "limit"), missed) {
        _ if expectations.is_empty() => checked,
        (all, 0) => format!("{checked} The scenario sets {all}, and none was missed."),
        (all, 1) => format!("{checked} The scenario sets {all}, and one was missed."),
        (all, _) => format!("{checked} The scenario sets {all}, and {missed} were missed."),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tidewater_scenario::Scenario;
    use tidewater_scenario::plan::Host;

    use super::*;

    fn opening(report: &Value, faults: &[(f64, Fault)]) -> String {
        let scenario = Scenario { validators: 4, ..Scenario::default() };
        let plan = Plan::new(scenario, vec![Host::local()], vec![1, 2, 3, 4], "".into()).unwrap();
        render("run", &plan, report, faults)
    }

    #[test]
    fn it_speaks_only_of_what_there_was() {
        let report = json!({ "offered": 1200, "unanswered": 0, "p50_ms": 400.2, "p99_ms": 1500, "max_ms": 1600,
            "liars_block_held_max_ms": null, "by_block": [{ "honest": true }] });
        let page = opening(&report, &[]);
        assert!(page.contains("passed") && page.contains("99% within 1,500 ms"), "{page}");
        assert!(!page.contains("liar") && !page.contains("never"), "{page}");
    }

    #[test]
    fn an_infinite_wait_is_not_left_out() {
        let report = json!({ "offered": 10, "unanswered": 1, "p50_ms": 400, "p99_ms": null, "max_ms": null,
            "liars_block_held_max_ms": null, "by_block": [{ "honest": false }], "violations": ["a <b>"] });
        let page = opening(&report, &[(2.0, Fault::Kill { validators: vec![0, 1, 2, 3] })]);
        assert!(page.contains("failed") && page.contains("a &lt;b&gt;") && page.contains("1 got no receipt"));
        assert_eq!(page.matches("never").count(), 3, "{page}");
        assert!(page.contains("At 2 s, every validator went down."), "{page}");
    }
}
