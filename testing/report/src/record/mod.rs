//! The record of a run: everything that clients sent and got back. `docs/reference/record.md` is its specification.

mod entry;
mod log;
pub mod machine;
pub mod trace;
pub mod usage;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_scenario::files;
use tidewater_scenario::plan::{ACCOUNTS_FILE, GENESIS_FILE, Plan};

pub use self::entry::{
    BLOCKS_SUFFIX, BlockEntry, Entry, EntryFile, FLOOD_SUFFIX, TRANSFERS_SUFFIX, read_entries,
};
pub use self::log::{Happening, LOG_SUFFIX, Line, Log, Purpose, Request};

/// The run's description.
pub const RUN_FILE: &str = "run.json";

/// The hosts that a fleet went on without: for each address, why.
pub const SICK_FILE: &str = "sick-hosts.json";

/// The folder, beside the record, for what validators and their hosts say of themselves.
pub const INSIDE_DIR: &str = "inside";

/// The name of the log that a host keeps about its validators.
pub fn host_log(address: &str) -> String {
    format!("{address}-host")
}

/// The name of the log that a host keeps while it offers load.
pub fn load_log(address: &str) -> String {
    format!("{address}-load")
}

/// The file of all that a client sent and got back.
pub fn client_path(dir: &Path, number: usize) -> PathBuf {
    dir.join(format!("client-{number}{TRANSFERS_SUFFIX}"))
}

/// Writes the part of the record that the plan gives.
pub fn describe(plan: &Plan, dir: &Path) -> Result<()> {
    let profile = &plan.scenario.profile;
    let validators = plan.roles.iter();
    let validators = validators
        .map(|role| json!({"region": profile.regions[role.region], "stake": role.stake, "lie": role.lie}));
    let run = json!({
        "seed": plan.scenario.seed,
        "regions": profile.regions,
        "validators": validators.collect::<Vec<_>>(),
        "committees": Vec::from_iter(plan.changes.iter().map(|change| &change.stakes)),
        "followers": plan.scenario.followers,
        "apis": Vec::from_iter(plan.ids().map(|id| plan.address(id))),
        "loss_percent": profile.loss_percent,
        "audit_all": plan.scenario.audit_all,
        "settings": plan.scenario,
    });
    files::write_json(&dir.join(RUN_FILE), &run)?;
    [GENESIS_FILE, ACCOUNTS_FILE].iter().try_for_each(|name| link(&plan.dir.join(name), &dir.join(name)))
}

/// Puts the files that a host left in `from` beside those of the others in `to`.
pub fn merge(from: &Path, to: &Path) -> Result<()> {
    files::create_dir(&to.join(INSIDE_DIR))?;
    let mut paths = files::list(&from.join(INSIDE_DIR), "")?;
    for suffix in [LOG_SUFFIX, TRANSFERS_SUFFIX, BLOCKS_SUFFIX] {
        paths.extend(files::list(from, suffix)?);
    }
    paths.iter().try_for_each(|path| link(path, &to.join(path.strip_prefix(from)?)))
}

/// Clears away an earlier run's record, which would otherwise be read as part of the next.
pub fn clear(dir: &Path) -> Result<()> {
    let mut earlier = files::list(dir, LOG_SUFFIX)?;
    earlier.extend(files::list(dir, TRANSFERS_SUFFIX)?);
    earlier.extend(files::list(dir, FLOOD_SUFFIX)?);
    earlier.extend(files::list(dir, BLOCKS_SUFFIX)?);
    earlier.extend(Some(dir.join(INSIDE_DIR)).filter(|inside| inside.exists()));
    if !dir.join(RUN_FILE).exists() {
        anyhow::ensure!(
            earlier.is_empty(),
            "{} holds files that are not a run's; choose another",
            dir.display()
        );
        return Ok(());
    }
    earlier.extend(["report.json", "report.html"].map(|name| dir.join(name)));
    earlier.iter().try_for_each(|path| files::remove(path))
}

/// Copies a file, for nothing where the file system allows.
fn link(from: &Path, to: &Path) -> Result<()> {
    let source = fs::canonicalize(from).with_context(|| format!("cannot find {}", from.display()))?;
    if fs::canonicalize(to).is_ok_and(|target| target == source) {
        return Ok(());
    }
    files::remove(to)?;
    let copied = fs::hard_link(from, to).or_else(|_| fs::copy(from, to).map(drop));
    copied.with_context(|| format!("cannot copy {} to {}", from.display(), to.display()))
}
