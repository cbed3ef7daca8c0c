//! A forecast's figures, under the keys that a real run's report has for them, so that one `[expect]` judges both.

use std::collections::BTreeMap;
use std::ops::Range;

use serde_json::{Value, json};
use tidewater_chain::{Header, ValidatorId};
use tidewater_report::measure::{Latency, NEVER, RAMP_US, SETTLE_US, Spans, percent, slowest_per_s};
use tidewater_scenario::Step;
use tidewater_scenario::clock::Micros;
use tidewater_scenario::fault::Fault;

use super::diary::{Diary, counters};
use super::slots::{self, Leader, Row};
use super::stage::Stage;
use super::{MS, Nanos, SECOND, US, nanos, received};

/// How the keys begin that need real processes or real clients.
const OF_REAL_RUNS: [&str; 7] =
    ["send_lag", "cores", "rss_mb", "honest_rss", "disk_mb", "backlog", "client_counts"];

/// Whether only a real run has this figure.
pub(super) fn needs_real_run(key: &str) -> bool {
    OF_REAL_RUNS.iter().any(|start| key.starts_with(start))
}

pub(super) struct Figures<'a> {
    pub(super) stage: &'a Stage,
    pub(super) diaries: &'a [Diary],
    pub(super) rows: &'a [Row],
    pub(super) run: &'a Range<Nanos>,
}

impl Figures<'_> {
    pub(super) fn to_json(&self) -> Value {
        let (plan, load, finals) = (&self.stage.plan, self.load(), self.finals());
        let all = self.waits(self.run, |_| true);
        let in_one_round = |header: &Header| {
            self.steady().any(|it| it.slots.get(&header.slot).is_some_and(|it| it.one_round))
        };
        let settled = plan.faults.last().map_or(0, |timed| load.start + nanos(timed.at_s) + SETTLE_US * US);
        let intervals = Spans::new(finals.windows(2).map(|pair| pair[1].0 - pair[0].0).collect());
        let honest = self.rows.iter().filter(|row| row.leader == Leader::Honest);
        let share = |part: usize, whole: usize| percent(part as u64, whole as u64);
        let skipped = share(honest.clone().filter(|row| row.transfers.is_none()).count(), honest.count());
        let steady: Vec<_> = self.steady().map(|diary| &diary.received).collect();
        let [bytes, datagrams] = received::per_transfer(&steady, self.receipts(&load));
        let mut figures = json!({
            "seed": plan.scenario.seed,
            "protocol": plan.scenario.protocol,
            "validators": plan.roles.len(),
            "forecast": self.stage.machines,
            "p99_settled_ms": self.waits(&(settled..self.run.end), |_| true).percentile_ms(99.0),
            "honest_p99_ms": all.percentile_ms(99.0),
            "p99_in_order_ms": self.waits_in_order().percentile_ms(99.0),
            "final_per_s": self.final_per_s(&load),
            "by_region": self.by_region(self.run),
            "by_step": self.steps(&finals),
            "seconds": self.seconds(),
            "blocks": finals.len(),
            "largest_block": self.rows.iter().map(|row| row.transfers).max(),
            "block_interval_mean_ms": intervals.mean_ms(),
            "block_interval_max_ms": intervals.percentile_ms(100.0),
            "one_round_percent": share(finals.iter().filter(|(_, header)| in_one_round(header)).count(), finals.len()),
            "slot_certified_max_ms": self.rows.iter().map(|row| row.certified_after_start_ms).max(),
            "slot_final_max_ms": self.rows.iter().map(|row| row.decided_after_start_ms).max(),
            "finality_after_heal_ms": self.after_heals().map(|wait| wait / MS),
            "honest_slots_skipped_percent": skipped,
            "connected_slots_skipped_percent": skipped,
            "connected_leaders_skipped_in_a_row": slots::honest_leaders_skipped(self.rows).1,
            "received_bytes_per_transfer": bytes,
            "received_datagrams_per_transfer": datagrams,
            "counters": BTreeMap::from_iter(counters(self.diaries).into_iter().map(|(it, count)| (it.name(), count))),
        });
        let windows = json!(slots::windows(self.rows));
        windows.as_object().into_iter().flatten().for_each(|(key, count)| figures[key] = count.clone());
        with_latency(figures, &all)
    }

    fn load(&self) -> Range<Nanos> {
        self.run.start..self.run.start + nanos(self.stage.plan.scenario.load_seconds())
    }

    fn steady(&self) -> impl Iterator<Item = &Diary> {
        self.stage.steady.iter().map(|&id| &self.diaries[usize::from(id)])
    }

    /// Of the transfers scheduled `during` that time at the `wanted` validators. An unanswered one waits for ever.
    fn waits(&self, during: &Range<Nanos>, wanted: impl Fn(ValidatorId) -> bool) -> Spans {
        let diaries = || (0..).zip(self.diaries).filter(|(id, _)| wanted(*id)).map(|(_, diary)| diary);
        let answered = diaries().flat_map(|diary| &diary.waits).filter(|(at, _)| during.contains(at));
        let mut waits: Vec<_> = answered.map(|(_, wait)| wait / US).collect();
        let offered = diaries().flat_map(|diary| &diary.offered).filter(|at| during.contains(at)).count();
        waits.resize(offered.max(waits.len()), NEVER);
        Spans::new(waits)
    }

    fn waits_in_order(&self) -> Spans {
        let offered = self.diaries.iter().flat_map(|diary| &diary.offered).map(|at| at / US);
        let receipts = self.diaries.iter().flat_map(|diary| &diary.waits).map(|(at, wait)| (at + wait) / US);
        Spans::in_order(offered.collect(), receipts.collect())
    }

    fn by_region(&self, during: &Range<Nanos>) -> BTreeMap<&String, Latency> {
        let plan = &self.stage.plan;
        let in_region = |region| Latency::from(&self.waits(during, |id| plan.role(id).region == region));
        plan.scenario.profile.regions.iter().zip((0..).map(in_region)).collect()
    }

    pub(super) fn receipts(&self, during: &Range<Nanos>) -> usize {
        self.diaries
            .iter()
            .flat_map(|diary| &diary.waits)
            .filter(|(at, wait)| during.contains(&(at + wait)))
            .count()
    }

    fn final_per_s(&self, load: &Range<Nanos>) -> Option<f64> {
        let steady = load.start + RAMP_US * US..load.end;
        (!steady.is_empty())
            .then(|| self.receipts(&steady) as f64 * SECOND as f64 / (steady.end - steady.start) as f64)
    }

    fn steps(&self, finals: &[(Micros, Header)]) -> Vec<Value> {
        let mut end = self.run.start;
        let measure = |Step { seconds, rate }| {
            let span = end..end + nanos(seconds);
            end = span.end;
            let least = slowest_per_s(finals, &(span.start / US + RAMP_US..span.end / US));
            let rates = json!({ "rate": rate, "final_per_s": self.final_per_s(&span), "final_per_s_min": least, "by_region": self.by_region(&span) });
            with_latency(rates, &self.waits(&span, |_| true))
        };
        self.stage.plan.scenario.steps().into_iter().map(measure).collect()
    }

    /// The waits of the transfers that were scheduled in each second of the load.
    fn seconds(&self) -> Vec<Value> {
        let second = |(second, from)| {
            with_latency(json!({ "second": second }), &self.waits(&(from..from + SECOND), |_| true))
        };
        (0..).zip(self.load().step_by(SECOND as usize)).map(second).collect()
    }

    /// The blocks that became final during the load, and when each first did.
    fn finals(&self) -> Vec<(Micros, Header)> {
        let first = |header: Header| {
            let at = self.steady().filter_map(|diary| diary.slots.get(&header.slot)?.decided).min()?;
            self.load().contains(&at).then_some((at / US, header))
        };
        self.stage.finals.read().iter().filter_map(|settled| first(*settled.block.header())).collect()
    }

    /// The longest that a validator waited, after a heal, for a block higher than any that was final before it.
    fn after_heals(&self) -> Option<Nanos> {
        let heals = self.stage.plan.faults.iter().filter(|timed| timed.fault == Fault::Heal);
        let wait = |heal: Nanos| {
            let slots = self.steady().flat_map(|diary| &diary.slots);
            let before = slots.filter(|(_, it)| it.decided.is_some_and(|at| at < heal)).map(|(slot, _)| slot);
            let next = before.max().map_or(1, |&slot| self.stage.chain.timeline().next(slot));
            let decided = |diary: &Diary| diary.slots.get(&next).and_then(|it| it.decided);
            self.steady().map(|diary| decided(diary).unwrap_or(self.run.end) - heal).max()
        };
        heals.filter_map(|timed| wait(self.run.start + nanos(timed.at_s))).max()
    }
}

fn with_latency(mut figures: Value, waits: &Spans) -> Value {
    if let (Some(figures), Value::Object(latency)) = (figures.as_object_mut(), json!(Latency::from(waits))) {
        figures.extend(latency);
    }
    figures
}
