//! For how long the calling thread could have run, and had no core.
//!
//! The scheduler counts the wait behind other threads. It does not see all that a host or a signal takes away, but a timer is then
//! late, at any load. One wait may show in both ways, so the longer counts.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

pub(super) struct Waits {
    /// Not every kernel has it.
    schedstat: Option<File>,
    queued_in_all: Duration,
    overslept: Duration,
}

impl Waits {
    pub(super) fn of_this_thread() -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let mut waits = Self { schedstat, queued_in_all: Duration::ZERO, overslept: Duration::ZERO };
        waits.take();
        waits
    }

    /// Calls `sleep`, which is to return `by` then.
    pub(super) fn time<T>(&mut self, by: Instant, sleep: impl FnOnce() -> T) -> T {
        let by = by.max(Instant::now());
        let result = sleep();
        self.overslept += by.elapsed();
        result
    }

    /// The wait since the last call.
    pub(super) fn take(&mut self) -> Duration {
        let in_all = self.read_schedstat().unwrap_or(self.queued_in_all);
        let queued = in_all.saturating_sub(std::mem::replace(&mut self.queued_in_all, in_all));
        queued.max(std::mem::take(&mut self.overslept))
    }

    fn read_schedstat(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_wake_counts_and_so_does_the_wait_behind_other_threads() {
        let (mut waits, late) = (Waits::of_this_thread(), Duration::from_millis(30));
        waits.time(Instant::now() + late, || std::thread::sleep(late * 2));
        assert!(waits.take() >= late);
        assert_eq!(waits.overslept, Duration::ZERO);
        assert_eq!(waits.read_schedstat().is_some(), waits.schedstat.is_some());
    }
}
