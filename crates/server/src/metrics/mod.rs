//! What `/metrics` serves.

mod process;
mod stages;

use std::fmt::Write;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use tidewater_api::{IntentStage, IntentStatus, Lacking, Membership, Phase, Status};
use tidewater_chain::Header;
use tidewater_net::{Priority, Stats, Survey, Traffic};
use tidewater_validator as validator;

use self::process::ProcessorTime;
pub use self::stages::Stages;

const PREFIX: &str = "tidewater";
/// Finer around the times in which a transfer becomes final.
const BUCKETS_MS: [f64; 23] = [
    0.1, 0.25, 0.5, 1., 2., 4., 8., 16., 32., 64., 100., 150., 200., 300., 400., 500., 600., 700., 850.,
    1000., 2000., 4000., 10_000.,
];

type Label = [(&'static str, &'static str); 1];

/// What is counted as it happens.
pub struct Metrics {
    registry: Registry,
    processor_time: Mutex<ProcessorTime>,
    blocks: Family<Label, Counter>,
    skipped_slots: Counter,
    transfers: Counter,
    answers: Family<Label, Counter>,
    drops: Family<Label, Counter>,
    archive: Family<Label, Counter>,
    /// In the order of the validator's counters.
    protocol: Vec<Counter>,
    stages: Family<Label, Histogram>,
    /// Peers caught sending something forged.
    pub culprits: Counter,
    pub(crate) submit_to_final: Histogram,
    /// The time that each sync of the log takes.
    pub sync: Histogram,
    /// The time that the core spends between looks at its inbox.
    pub turn: Histogram,
    pub(crate) connections: Gauge,
}

impl Default for Metrics {
    fn default() -> Self {
        let mut registry = Registry::with_prefix(PREFIX);
        let r = &mut registry;
        let stages = Family::<Label, Histogram>::new_with_constructor(seconds);
        let metrics = Self {
            blocks: add(r, "final_blocks", "Final blocks, by how they became final here", Family::default()),
            skipped_slots: add(
                r,
                "skipped_slots",
                "Slots that a final block passed over",
                Counter::default(),
            ),
            transfers: add(r, "final_transfers", "Transfers in final blocks", Counter::default()),
            answers: add(r, "submit_answers", "Answers to transfers submitted here", Family::default()),
            drops: add(r, "queue_drops", "Inputs dropped, by the queue that was full", Family::default()),
            archive: add(r, "archive", "What the coded archive has done", Family::default()),
            protocol: validator::Counter::ALL
                .iter()
                .map(|counter| {
                    add(r, counter.name(), counter.help().trim_end_matches('.'), Counter::default())
                })
                .collect(),
            culprits: add(r, "culprits", "Peers caught sending something forged", Counter::default()),
            stages: add(r, "stage_seconds", "Time spent in each stage on the way to finality", stages),
            submit_to_final: add(
                r,
                "submit_to_final_seconds",
                "From a transfer's arrival to its finality",
                seconds(),
            ),
            sync: add(r, "sync_seconds", "Time that a sync of the log takes", seconds()),
            turn: add(
                r,
                "core_turn_seconds",
                "Time that the core spends between looks at its inbox",
                seconds(),
            ),
            connections: add(r, "http_connections", "Open HTTP connections", Gauge::default()),
            processor_time: Mutex::default(),
            registry,
        };
        // A series that appears only with its first event hides that event from `rate` and `increase`.
        for rounds in ["one", "two", "descendant"] {
            drop(metrics.blocks.get_or_create(&[("rounds", rounds)]));
        }
        for queue in [
            "urgent",
            "live",
            "forwards",
            "bulk",
            "clients",
            "reader",
            "archive",
            "connections",
            "undecodable",
        ] {
            drop(metrics.drops.get_or_create(&[("queue", queue)]));
        }
        tidewater_archive::Counter::ALL.into_iter().for_each(|counter| metrics.count_archive(counter, 0));
        metrics
    }
}

impl Metrics {
    /// Adds to one of the validator's counters.
    pub fn count(&self, counter: validator::Counter, amount: u64) {
        self.protocol[counter as usize].inc_by(amount);
    }

    /// Adds to one of the coded archive's counters.
    pub fn count_archive(&self, counter: tidewater_archive::Counter, amount: u64) {
        self.archive.get_or_create(&[("what", counter.label())]).inc_by(amount);
    }

    /// Counts inputs that were dropped because `queue` was full.
    pub fn count_drops(&self, queue: &'static str, count: usize) {
        if count > 0 {
            self.drops.get_or_create(&[("queue", queue)]).inc_by(count as u64);
        }
    }

    pub(crate) fn count_answers(&self, answer: &'static str, count: usize) {
        self.answers.get_or_create(&[("answer", answer)]).inc_by(count as u64);
    }

    pub(crate) fn count_block(&self, header: &Header, rounds: u8, direct: bool) {
        let rounds = match (direct, rounds) {
            (true, 1) => "one",
            (true, _) => "two",
            (false, _) => "descendant",
        };
        self.blocks.get_or_create(&[("rounds", rounds)]).inc();
        let skipped = header.skipped_slots();
        self.skipped_slots.inc_by(skipped.end - skipped.start);
        self.transfers.inc_by(header.transfers.into());
    }

    pub(crate) fn time_stage(&self, stage: &'static str, time: Duration) {
        self.stages.get_or_create(&[("stage", stage)]).observe(time.as_secs_f64());
    }

    /// Everything, in Prometheus's text format.
    pub(crate) fn render(&self, mut now: Scrape) -> String {
        now.gauge("resident_memory_bytes", "Memory in use", process::resident_bytes() as f64);
        now.counters("thread_cpu_seconds", "Processor time", "role", self.processor_time.lock().by_role());

        let mut text = String::new();
        for registry in [&self.registry, &now.0] {
            encode_registry(&mut text, registry).expect("writing to memory cannot fail");
        }
        name_counters_in_full(&text)
    }
}

fn seconds() -> Histogram {
    Histogram::new(BUCKETS_MS.map(|ms| ms / 1000.))
}

fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
    registry.register(name, help, metric.clone());
    metric
}

/// The library writes OpenMetrics, which describes `x_total` under the name `x`. The classic format, which every
/// tool reads, differs only in describing it under its full name.
fn name_counters_in_full(open_metrics: &str) -> String {
    let mut text = String::with_capacity(open_metrics.len() + 1024);
    for family in open_metrics.split("# HELP ").skip(1) {
        let name = family.split(' ').next().unwrap_or_default();
        let family = match family.contains(&format!("# TYPE {name} counter")) {
            true => &family.replacen(&format!("{name} "), &format!("{name}_total "), 2),
            false => family,
        };
        write!(text, "# HELP {family}").expect("writing to memory cannot fail");
    }
    text
}

/// The metrics that live for one scrape.
pub struct Scrape(Registry);

impl Default for Scrape {
    fn default() -> Self {
        Self(Registry::with_prefix(PREFIX))
    }
}

impl Scrape {
    /// Adds the gauges that every kind of node has.
    pub fn progress(&mut self, status: &Status) {
        let phases = Family::<Label, Gauge>::default();
        // A follower that said that it is not voting would set off alerts.
        let later = match status.validator {
            Some(_) => &[(Phase::Observing, "observing"), (Phase::Voting, "voting")][..],
            None => &[(Phase::Following, "following")],
        };
        for &(phase, name) in [(Phase::CatchingUp, "catching_up")].iter().chain(later) {
            phases.get_or_create(&[("phase", name)]).set((phase == status.phase).into());
        }
        self.0.register("phase", "1 for the phase that the node is in", phases);
        self.gauge("serving", "1 while it answers clients", status.serving.into());
        self.gauge("healthy", "1 while /health answers 200", status.healthy.into());
        self.gauge("height", "The height of the last final block", status.height as f64);
        self.gauge("epoch", "The epoch of the last final block", status.epoch.into());
        let blocks_left =
            status.boundary_height.map_or(f64::NAN, |it| it.saturating_sub(status.height) as f64);
        self.gauge("blocks_to_boundary", "Blocks left in this epoch, once a change is final", blocks_left);
        if let Some(money) = &status.money {
            self.gauge("supply", "The sum of all balances", money.supply.0 as f64);
            self.gauge("accounts", "The accounts that hold money", money.accounts as f64);
            let cap = money.max_accounts.map_or(tidewater_chain::MAX_ACCOUNTS, u64::from);
            self.gauge("max_accounts", "The most accounts that there can be", cap as f64);
        }
        let ahead_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 - status.unix_ms as f64;
        self.gauge(
            "clock_ahead_seconds",
            "This machine's clock, less the last final block's time",
            ahead_ms / 1e3,
        );
        self.gauge("slot", "The slot of the last final block", status.slot as f64);
        self.gauge("finalized_slot", "The highest slot known to be final", status.finalized_slot as f64);
        self.gauge(
            "since_final_seconds",
            "Time since a block became final",
            status.since_final_ms as f64 / 1000.,
        );
        self.gauge("pending_transfers", "Transfers submitted here and not yet final", status.pending as f64);
        self.gauge("hung_disk", "1 while its disk does not answer", status.hung_disk.into());
    }

    /// Adds the gauges of a validator's part in consensus.
    pub fn voting(&mut self, status: &Status) {
        self.gauge(
            "trailing",
            "1 while it is too slow for the chain, and is routed around",
            status.trailing.into(),
        );
        self.gauge(
            "resuming_stake_ratio",
            "Stake that says that it would resume after a power cut with no operator",
            status.resuming_stake as f64 / status.total_stake.max(1) as f64,
        );
        let is_released = status.membership == Some(Membership::Released);
        let is_retired = status.membership.is_some_and(Membership::has_left);
        let is_joining = status.membership == Some(Membership::Joining);
        self.gauge("joining", "1 until its key's first epoch begins", is_joining.into());
        self.gauge("retired", "1 once its key has left the committee", is_retired.into());
        self.gauge("released", "1 once it may then be switched off", is_released.into());
        let handed_over = status.handed_over_percent.map_or(f64::NAN, |percent| f64::from(percent) / 100.);
        self.gauge(
            "archive_handed_over_ratio",
            "New stake that has its old shares, during a hand-over",
            handed_over,
        );
        self.gauge("heard_stake", "Stake lately heard from, ours included", status.heard_stake as f64);
        self.gauge("silent_validators", "Validators not lately heard from", status.silent.len() as f64);
        self.gauge(
            "banned",
            "1 while it takes no transfer because its peers have banned it",
            status.banned.into(),
        );
        self.gauge(
            "banned_by_stake",
            "Stake that says that it has banned this validator",
            status.banned_by_stake as f64,
        );
        self.gauge("stalled", "1 while a slot gets no certificate", status.stall.is_some().into());
        self.intents(&status.intents);
    }

    fn intents(&mut self, intents: &[IntentStatus]) {
        let (lapsed, open): (Vec<_>, Vec<_>) = intents.iter().partition(|it| it.stage == IntentStage::Lapsed);
        let own = lapsed.iter().filter(|it| it.own).count();
        self.gauge("lapsed_intents", "Intents of its operator's that will not be signed", own as f64);
        let mut by_intent = |name, help, value: fn(&IntentStatus) -> f64| {
            let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
            for intent in &open {
                family.get_or_create(&[("intent", intent.id.clone())]).set(value(intent));
            }
            self.0.register(name, help, family);
        };
        by_intent("intent_stake_ratio", "The share of the stake that intends a change", |it| {
            it.stake as f64 / it.total_stake as f64
        });
        by_intent("intent_missing_validators", "Validators not known to intend it", |it| {
            it.missing.len() as f64
        });
        by_intent("intent_own", "1 if this validator intends it too", |it| it.own.into());
    }

    /// An estimate that cannot be made yet is not a number.
    pub fn lacking(&mut self, lacking: Option<Lacking>) {
        let Lacking { shares, stuck, bytes, seconds } =
            lacking.unwrap_or(Lacking { shares: 0, stuck: 0, bytes: Some(0), seconds: Some(0) });
        let [bytes, seconds] = [bytes, seconds].map(|it| it.map_or(f64::NAN, |it| it as f64));
        self.gauge("archive_lacking_shares", "Shares yet to be made, or made again", shares as f64);
        self.gauge(
            "archive_stuck_shares",
            "Those that it has tried to make from peers, in vain",
            stuck as f64,
        );
        self.gauge("archive_lacking_bytes", "History to fetch for them, by those remade so far", bytes);
        self.gauge("archive_lacking_seconds", "How long that will take, at the pace so far", seconds);
    }

    /// Adds the counters and gauges of the links to other validators.
    pub fn network(&mut self, stats: &Stats, survey: &Survey) {
        let sent = |amount: fn(Traffic) -> u64| {
            let all = Priority::ALL.map(|priority| (priority.label(), stats.sent(priority)));
            let all = all.into_iter().chain([("handshake", stats.sent_handshake)]);
            all.map(move |(label, traffic)| (label, amount(traffic) as f64))
        };
        self.counters("net_sent_bytes", "UDP payload sent", "priority", sent(|traffic| traffic.bytes));
        self.counters("net_sent_datagrams", "Datagrams sent", "priority", sent(|traffic| traffic.datagrams));
        self.counter("net_received_bytes", "UDP payload received", stats.received.bytes);
        self.counter("net_received_datagrams", "Datagrams received", stats.received.datagrams);
        self.counter("net_handshakes", "Handshakes completed", stats.handshakes);
        let drops = stats.drops().map(|(reason, count)| (reason, count as f64));
        self.counters("net_drops", "Datagrams dropped", "reason", drops);
        self.gauge("net_peers_linked", "Validators with which a link is up", stats.peers_linked as f64);
        self.gauge(
            "net_peers_unreachable",
            "Validators whose addresses have not answered for 3 s",
            survey.troubles.len() as f64,
        );
        self.gauge(
            "net_peers_small_mtu",
            "Validators that get long messages in halves",
            survey.small_mtu.len() as f64,
        );
        self.gauge(
            "net_peers_too_small_mtu",
            "Validators that long messages do not reach",
            survey.too_small_mtu.len() as f64,
        );
    }

    /// Adds a gauge.
    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// Adds a counter.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        add(&mut self.0, name, help, Counter::<u64>::default()).inc_by(value);
    }

    fn counters(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'static str, f64)>,
    ) {
        let family = add(&mut self.0, name, help, Family::<Label, Counter<f64, AtomicU64>>::default());
        for (name, value) in values {
            family.get_or_create(&[(label, name)]).inc_by(value);
        }
    }
}
