//! The devnet's validators and its follower: real processes, which never outlive it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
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
/// How many validators the follower follows.
const SOURCES: usize = 7;

/// One of the devnet's processes.
#[derive(Clone, Copy)]
pub(super) enum Node {
    Validator(u16),
    Follower(SocketAddr),
}

impl std::fmt::Display for Node {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Validator(validator) => write!(f, "validator {validator}"),
            Self::Follower(_) => write!(f, "the follower"),
        }
    }
}

impl Node {
    /// The arguments that start it. The `members` are the validators that have not been removed.
    pub(super) fn arguments(self, folder: &Folder, members: &[u16]) -> Vec<OsString> {
        let text = |address: SocketAddr| address.to_string();
        match self {
            Self::Validator(validator) => {
                let (config, api) = (folder.config(validator), text(folder.address(validator)));
                vec!["run".into(), "--config".into(), config.into(), "--api".into(), api.into()]
            }
            Self::Follower(api) => {
                let sources: Vec<_> =
                    members.iter().take(SOURCES).map(|&k| text(folder.address(k))).collect();
                let options: [(&str, OsString); 4] = [
                    ("--genesis", folder.genesis().into()),
                    ("--data-dir", folder.path.join("follower").into()),
                    ("--api", text(api).into()),
                    ("--sources", sources.join(",").into()),
                ];
                let options = options.into_iter().flat_map(|(name, value)| [name.into(), value]);
                ["follow".into()].into_iter().chain(options).collect()
            }
        }
    }

    pub(super) fn log(self, folder: &Folder) -> PathBuf {
        match self {
            Self::Validator(validator) => folder.log(validator),
            Self::Follower(_) => folder.path.join("follower.log"),
        }
    }
}

/// The running processes: the validators in order, and then the follower.
pub(super) struct Children(Vec<(Node, Child)>);

impl Children {
    pub(super) fn start(
        folder: &Folder,
        count: u16,
        members: &[u16],
        follower: SocketAddr,
        retain_blocks: Option<u64>,
    ) -> Result<Self> {
        let start = |node| {
            Ok((
                node,
                spawn(folder, node, members, retain_blocks)
                    .with_context(|| format!("cannot start {node}"))?,
            ))
        };
        (0..count)
            .map(Node::Validator)
            .chain([Node::Follower(follower)])
            .map(start)
            .collect::<Result<_>>()
            .map(Self)
    }

    pub(super) fn pids(&self) -> Vec<u32> {
        self.0.iter().filter_map(|(_, child)| child.id()).collect()
    }

    /// Waits for a process to end, or says `None` if no validator is left. Cancel safe.
    pub(super) async fn next_exit(&mut self) -> Option<(Node, std::io::Result<ExitStatus>)> {
        self.0.iter().find(|(node, _)| matches!(node, Node::Validator(_)))?;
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

fn spawn(folder: &Folder, node: Node, members: &[u16], retain_blocks: Option<u64>) -> std::io::Result<Child> {
    let retain_blocks = retain_blocks.filter(|_| matches!(node, Node::Validator(_)));
    Command::new(std::env::current_exe()?)
        .args(node.arguments(folder, members))
        .args(["--parent", &std::process::id().to_string()])
        .args(retain_blocks.map(|blocks| format!("--retain-blocks={blocks}")))
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(File::options().create(true).append(true).open(node.log(folder))?)
        // Ctrl-C then reaches the devnet alone, which does not mistake the stops for crashes.
        .process_group(0)
        .kill_on_drop(true)
        .spawn()
}

/// Says that a process has ended, with its last words.
pub(super) fn obituary(folder: &Folder, node: Node, status: std::io::Result<ExitStatus>) -> String {
    let (path, status) = (node.log(folder), status.map_or_else(|error| error.to_string(), |s| s.to_string()));
    let log = fs::read_to_string(&path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
    format!("{node} has stopped ({status}). The end of {}:\n  {tail}", path.display())
}
