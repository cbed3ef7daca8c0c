//! The report in a few lines, for a terminal.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::split::Stage;

const MAX_LISTED: usize = 10;

/// A figure with that many decimals, or a dash if it is infinite or there is none.
pub(super) fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".to_owned(), |value| format!("{value:.decimals$}"))
}

impl Report {
    /// The main figures, a topic a line.
    fn headlines(&self) -> [(&'static str, String); 10] {
        let (all, slots, cost) = (&self.all, &self.slots, &self.cost);
        let (ms, tenths) = (|value| figure(value, 0), |value| figure(value, 1));
        let sick: String = self.sick_hosts.keys().map(|address| format!(", without {address}")).collect();
        let changes = match self.committee_changes {
            0 => String::new(),
            count => {
                format!("; {count} changes of committee, p99 {} ms around them", ms(self.boundary_p99_ms))
            }
        };
        let cluster = format!(
            "{} validators, {:.1}% of the stake killed at some time, {:.1}% lying, seed {}{sick}{changes}",
            self.validators, self.crashed_percent, self.byzantine_percent, self.seed
        );
        let counts: String =
            self.client_counts.iter().map(|(name, count)| format!(", {name} {count}")).collect();
        let load = format!(
            "offered {}, final {} ({}/s), unanswered {}{counts}",
            all.offered,
            all.receipts,
            ms(self.final_per_s),
            all.unanswered
        );
        let latency = format!(
            "p50 {} ms, p99 {} ms, max {} ms, settled p99 {} ms; send lag p99 {} ms; TCP sent {} of {} segments again",
            ms(all.p50_ms),
            ms(all.p99_ms),
            ms(all.max_ms),
            ms(self.p99_settled_ms),
            tenths(self.send_lag_p99_ms),
            self.tcp.tcp_retransmissions,
            self.tcp.tcp_segments
        );
        let blocks = format!(
            "{}, every {} ms, {}% in one round, largest {}",
            slots.blocks,
            tenths(slots.block_interval_mean_ms),
            tenths(slots.one_round_percent),
            slots.largest_block
        );
        let skips = &self.skips;
        let skipped = format!(
            "{}% of honest slots, and {}% without those of leaders who were cut off; at most {} such leaders in a row; {} trailed",
            tenths(skips.honest_slots_skipped_percent),
            tenths(skips.connected_slots_skipped_percent),
            skips.connected_leaders_skipped_in_a_row,
            skips.trailed.len()
        );
        let healed = slots.finality_after_heal_ms.map(|ms| format!("; final {ms:.0} ms after a heal"));
        let timing = format!(
            "certified within {} ms, final within {} ms ({} with all who trailed), {} of {} over 2 s{}",
            ms(slots.slot_certified_max_ms),
            ms(slots.slot_final_max_ms),
            ms(slots.slot_final_max_with_trailing_ms),
            slots.slot_final_over_2s,
            slots.slots_timed,
            healed.unwrap_or_default()
        );
        let spent = format!(
            "{} cores a validator (most {}), {} MB at most, {} MB of disk; received {} bytes and {} datagrams a transfer",
            figure(cost.cores_per_validator, 2),
            figure(cost.cores_max, 2),
            ms(cost.rss_mb_max),
            ms(cost.disk_mb_max),
            ms(cost.received_bytes_per_transfer),
            figure(cost.received_datagrams_per_transfer, 3)
        );
        [
            ("cluster", cluster),
            ("load", load),
            ("latency", latency),
            ("blocks", blocks),
            ("skipped", skipped),
            ("windows", skips.windows.to_string()),
            ("slots", timing),
            ("spread", self.spread.to_string()),
            ("upload", self.upload.to_string()),
            ("cost", spent),
        ]
    }

    /// All that makes the run a failure.
    pub(super) fn failures(&self) -> impl Iterator<Item = String> {
        let absent = self.absent.iter().map(|text| format!("absent: {text}"));
        let violations = self.violations.iter().map(|text| format!("violation: {text}"));
        absent.chain(violations).chain(self.unmet.iter().map(|text| format!("unmet: {text}")))
    }

    fn verdict(&self) -> String {
        let void = if self.void { ", but its times are void: the load generator ran late" } else { "" };
        match self.failures().count() {
            0 => format!("PASSED{void}"),
            count => format!("FAILED ({count}){void}"),
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let stage = |stage: &Stage| {
            format!("{} {}/{}", stage.stage, figure(stage.mean_ms, 0), figure(stage.slowest_mean_ms, 0))
        };
        let threads = self.cost.cores_by_thread.iter().filter(|(_, cores)| **cores >= 0.005);
        let threads: Vec<_> = threads.map(|(name, cores)| format!("{name} {cores:.2}")).collect();
        let stages: Vec<_> = self.split.iter().map(stage).collect();
        self.failures().take(MAX_LISTED).try_for_each(|failure| writeln!(f, "{failure}"))?;
        self.headlines().iter().try_for_each(|(topic, line)| writeln!(f, "{topic:8} {line}"))?;
        for step in self.by_step.iter().filter(|_| self.by_step.len() > 1) {
            let [mean, least, p50, p99] =
                [step.final_per_s, step.final_per_s_min, step.latency.p50_ms, step.latency.p99_ms]
                    .map(|value| figure(value, 0));
            let cost = step
                .cost
                .as_ref()
                .map(|it| format!("; {:.2} cores, {:.0} Mbit/s", it.cores, it.sent_mbit_per_s));
            let cost = cost.unwrap_or_default();
            writeln!(
                f,
                "step     {}/s: final {mean}/s (least {least}), p50 {p50} ms, p99 {p99} ms{cost}",
                step.rate
            )?;
        }
        if let Some(backlog) = &self.backlog {
            let (end, calm) = (figure(backlog.end_s, 1), figure(backlog.calm_after_s, 1));
            writeln!(
                f,
                "backlog  {} told busy; gone at {end} s; p99 under 1 s again {calm} s later",
                backlog.transfers
            )?;
        }
        if let Some(archived) = &self.archived {
            let cost = &self.cost;
            let disks =
                Vec::from_iter(cost.by_validator.iter().map(|it| figure(it.disk_bytes_per_transfer, 0)));
            let memory = figure(cost.honest_rss_growth_mb, 1);
            let [p50, max, full_max] =
                [archived.p50_ms, archived.max_ms, archived.full_max_ms].map(|ms| figure(ms, 0));
            let (blocks, full) = (archived.blocks, archived.full_blocks);
            writeln!(
                f,
                "archive  {blocks} blocks, p50 {p50} ms, max {max} ms; {full} full, max {full_max} ms"
            )?;
            writeln!(f, "growth   memory {memory} MB at most; disks {} bytes a transfer", disks.join(", "))?;
        }
        writeln!(f, "threads  {}", threads.join(", "))?;
        writeln!(f, "{}", self.phases)?;
        writeln!(f, "split    {} (ms, mean/slowest 1%)", stages.join(", "))?;
        f.write_str(&self.verdict())
    }
}
