//! The hosts that did not do their part. Without them the record is that of a smaller run, which could well pass.

use std::path::Path;

use anyhow::Result;

use crate::plan::Plan;
use crate::record::{Entry, LOG_SUFFIX, client_path, host_log, load_log, read_entries};

/// Transfers come at random times, so a host that is to offer fewer than this may offer none by chance.
const FEWEST_EXPECTED: f64 = 20.0;

/// A line for each part of the plan of which `dir` holds no record.
pub(super) fn find(plan: &Plan, dir: &Path) -> Result<Vec<String>> {
    let has_log = |name: String| dir.join(name + LOG_SUFFIX).exists();
    let advice = "did it run, and was its folder given?";
    let mut absent = Vec::new();
    for (place, host) in plan.hosts.iter().enumerate() {
        let address = &host.address;
        if plan.placement.contains(&place) && !has_log(host_log(address)) {
            absent.push(format!("{address} left no record of `tidewater-lab host`; {advice}"));
        }
        if host.load && !has_log(load_log(address)) {
            absent.push(format!("{address} left no record of `tidewater-lab load`; {advice}"));
        } else if withheld_load(plan, place, dir)? {
            absent.push(format!("{address} offered no load; see what its `tidewater-lab load` printed"));
        }
    }
    Ok(absent)
}

fn withheld_load(plan: &Plan, host: usize, dir: &Path) -> Result<bool> {
    let mut share = 0.0;
    for (number, merchant) in plan.merchants.iter().enumerate().filter(|(_, it)| it.host == host) {
        let path = client_path(dir, number);
        if path.exists() && read_entries(&path)?.any(|entry| matches!(entry, Entry::Offered { .. })) {
            return Ok(false);
        }
        share += merchant.share;
    }
    Ok(share * plan.scenario.transfers() >= FEWEST_EXPECTED)
}
