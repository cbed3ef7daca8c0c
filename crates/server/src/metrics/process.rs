//! Processor time and memory, from Linux's `/proc`. Elsewhere they read zero.

use std::fs;
use std::path::Path;

use rustix::param::{clock_ticks_per_second, page_size};

/// The names of the threads that last as long as the node. The rest, such as a checkpoint's, are "other".
const ROLES: [&str; 22] = [
    "core",
    "votes",
    "worker",
    "checker",
    "intake",
    "disk",
    "reader",
    "archive",
    "http",
    "http-ask",
    "http-follow",
    "http-submit",
    "http-crowd",
    "http-desk",
    "http-door",
    "http-check",
    "http-read",
    "net-receive",
    "net-send",
    "sources",
    "index",
    "other",
];
const OTHER: usize = ROLES.len() - 1;

/// Clock ticks for each role. It remembers them so that rounding never makes a counter fall.
#[derive(Default)]
pub(super) struct ProcessorTime([u64; ROLES.len()]);

impl ProcessorTime {
    /// The seconds that each role has used.
    pub(super) fn by_role(&mut self) -> impl Iterator<Item = (&'static str, f64)> {
        let mut ticks = [0; ROLES.len()];
        let whole = stat(Path::new("/proc/self")).map_or(0, |(_, ticks)| ticks);
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        for (name, used) in threads.filter_map(|thread| stat(&thread.path())) {
            if let Some(role) = ROLES.iter().position(|role| *role == name) {
                ticks[role] += used;
            }
        }
        ticks[OTHER] = whole.saturating_sub(ticks.iter().sum());
        self.0 = std::array::from_fn(|role| self.0[role].max(ticks[role]));
        ROLES.into_iter().zip(self.0.map(|ticks| ticks as f64 / clock_ticks_per_second() as f64))
    }
}

pub(super) fn resident_bytes() -> usize {
    let pages = || fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse::<usize>().ok();
    pages().unwrap_or(0) * page_size()
}

/// A task's name, and its user and system time: fields 2, 14 and 15 of proc_pid_stat(5).
fn stat(task: &Path) -> Option<(String, u64)> {
    let text = fs::read_to_string(task.join("stat")).ok()?;
    let (name, rest) = text.split_once('(')?.1.rsplit_once(") ")?;
    let ticks =
        rest.split(' ').skip(11).take(2).map(|field| field.parse::<u64>().ok()).sum::<Option<u64>>()?;
    Some((name.to_owned(), ticks))
}
