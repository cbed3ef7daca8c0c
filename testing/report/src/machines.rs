//! What the machines' kernels counted during the load.

use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use tidewater_scenario::files;
use tidewater_scenario::plan::Plan;

use crate::record::machine::{Second, path};

/// Over all machines. A segment that is lost at the end of a burst is sent again only after 200 ms, and its receipts wait.
#[derive(Serialize, Default)]
pub(super) struct Tcp {
    pub(super) tcp_segments: u64,
    pub(super) tcp_retransmissions: u64,
}

/// One machine's means.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub(super) busy_percent: f64,
    pub(super) stolen_percent: f64,
    pub(super) drops_per_s: f64,
}

/// The conditions are by host.
pub(super) fn measure(plan: &Plan, dir: &Path) -> Result<(Tcp, Vec<Option<Conditions>>)> {
    let (mut tcp, mut machines) = (Tcp::default(), Vec::new());
    for file in plan.hosts.iter().map(|host| path(dir, &host.address)) {
        let mut seconds = if file.exists() { files::read_lines::<Second>(&file)? } else { Vec::new() };
        seconds.retain(|it| (it.second as f64) < plan.scenario.load_seconds());
        let sum = |value: fn(&Second) -> u64| seconds.iter().map(value).sum::<u64>();
        let mean = |value| sum(value) as f64 / seconds.len() as f64;
        tcp.tcp_segments += sum(|it| it.tcp_segments);
        tcp.tcp_retransmissions += sum(|it| it.tcp_retransmissions);
        machines.push((!seconds.is_empty()).then(|| Conditions {
            busy_percent: mean(|it| it.busy_percent),
            stolen_percent: mean(|it| it.stolen_percent),
            drops_per_s: mean(|it| it.dropped_in + it.dropped_out),
        }));
    }
    Ok((tcp, machines))
}
