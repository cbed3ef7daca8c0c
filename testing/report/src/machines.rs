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

pub(super) fn measure(plan: &Plan, dir: &Path) -> Result<Tcp> {
    let mut tcp = Tcp::default();
    for file in plan.hosts.iter().map(|host| path(dir, &host.address)).filter(|file| file.exists()) {
        let seconds = files::read_lines::<Second>(&file)?;
        for second in seconds.iter().filter(|it| (it.second as f64) < plan.scenario.load_seconds()) {
            tcp.tcp_segments += second.tcp_segments;
            tcp.tcp_retransmissions += second.tcp_retransmissions;
        }
    }
    Ok(tcp)
}
