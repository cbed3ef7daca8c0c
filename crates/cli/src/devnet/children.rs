//! The devnet's validators: real processes, which never outlive it.

use std::fs::{self, File};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::folder::Folder;

/// How long a validator has to stop cleanly before it is killed.
const GRACE: Duration = Duration::from_secs(5);
const LOG_LINES_SHOWN: usize = 5;

/// The running validators, each with its number.
pub(super) struct Children(Vec<(u16, Child)>);

impl Children {
    pub(super) fn start(folder: &Folder, count: u16) -> Result<Self> {
        let start = |validator| {
            let child =
                spawn(folder, validator).with_context(|| format!("cannot start validator {validator}"))?;
            Ok((validator, child))
        };
        (0..count).map(start).collect::<Result<_>>().map(Self)
    }

    pub(super) fn pids(&self) -> Vec<u32> {
        self.0.iter().filter_map(|(_, child)| child.id()).collect()
    }

    /// Waits for a validator to end, or says `None` if none is left. Cancel safe.
    pub(super) async fn next_exit(&mut self) -> Option<(u16, std::io::Result<ExitStatus>)> {
        if self.0.is_empty() {
            return None;
        }
        let (status, place, _) = select_all(self.0.iter_mut().map(|(_, child)| Box::pin(child.wait()))).await;
        Some((self.0.remove(place).0, status))
    }

    /// Stops them all, and waits until they have gone.
    pub(super) async fn stop(mut self) {
        // An error here means that the process has ended already.
        for pid in self.pids().into_iter().filter_map(|pid| Pid::from_raw(pid.cast_signed())) {
            let _ = kill_process(pid, Signal::TERM);
        }
        let stops = self.0.iter_mut().map(|(_, child)| async {
            if tokio::time::timeout(GRACE, child.wait()).await.is_err() {
                let _ = child.kill().await;
            }
        });
        join_all(stops).await;
    }
}

fn spawn(folder: &Folder, validator: u16) -> std::io::Result<Child> {
    Command::new(std::env::current_exe()?)
        .args(["run", "--config"])
        .arg(folder.config(validator))
        .args(["--api", &folder.address(validator).to_string(), "--parent", &std::process::id().to_string()])
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::options().create(true).append(true).open(folder.log(validator))?)
        // Ctrl-C then reaches the devnet alone, which does not mistake the stops for crashes.
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
}

/// Says that a validator has ended, with its last words.
pub(super) fn obituary(folder: &Folder, validator: u16, status: std::io::Result<ExitStatus>) -> String {
    let (path, status) =
        (folder.log(validator), status.map_or_else(|error| error.to_string(), |s| s.to_string()));
    let log = fs::read_to_string(&path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
    format!("validator {validator} has stopped ({status}). The end of {}:\n  {tail}", path.display())
}
