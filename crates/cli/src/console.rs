//! The way to stdout and stderr.
//!
//! A program that keeps running must outlive both, whether their reader has gone or has stopped reading, or their disk is
//! full. So once it has called [`detach`], each is written by a thread of its own, and its failure costs only lines.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use tidewater_node::secrets;

/// Beyond so many the oldest is dropped, for the last words matter most.
const MAX_UNWRITTEN_LINES: usize = 4096;
/// How long the end of the program waits for a stream.
const LAST_WORDS_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) static STDOUT: Stream = Stream::new(|line| io::stdout().write_all(line));
pub(crate) static STDERR: Stream =
    Stream::new(|line| io::stderr().write_all(secrets::hide(&String::from_utf8_lossy(line)).as_bytes()));

/// From now on no write to either stream fails or waits, not even that of a panic.
pub(crate) fn detach() -> Result<()> {
    for (name, stream) in [("stdout", &STDOUT), ("stderr", &STDERR)] {
        let spawned = thread::Builder::new().name(name.into()).spawn(|| stream.serve());
        spawned.with_context(|| format!("cannot start the {name} thread"))?;
        stream.is_detached.store(true, SeqCst);
    }
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (thread::current(), Backtrace::capture());
        let _ = STDERR.say(&format!("thread '{}' {panic}", thread.name().unwrap_or("unnamed")));
        if backtrace.status() == BacktraceStatus::Captured {
            let _ = STDERR.say(&backtrace.to_string());
        }
        // A release build aborts next.
        finish();
    }));
    Ok(())
}

/// Gives what has been said a moment to be written.
pub(crate) fn finish() {
    for stream in [&STDOUT, &STDERR] {
        let is_busy = |backlog: &mut Backlog| backlog.is_writing || !backlog.lines.is_empty();
        stream.changed.wait_while_for(&mut stream.backlog.lock(), is_busy, LAST_WORDS_PATIENCE);
    }
}

pub(crate) struct Stream {
    write_through: fn(&[u8]) -> io::Result<()>,
    is_detached: AtomicBool,
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

struct Backlog {
    lines: VecDeque<Vec<u8>>,
    is_writing: bool,
    dropped: u64,
}

impl Stream {
    const fn new(write_through: fn(&[u8]) -> io::Result<()>) -> Self {
        let backlog = Mutex::new(Backlog { lines: VecDeque::new(), is_writing: false, dropped: 0 });
        Self { write_through, is_detached: AtomicBool::new(false), backlog, changed: Condvar::new() }
    }

    pub(crate) fn is_detached(&self) -> bool {
        self.is_detached.load(SeqCst)
    }

    /// Writes `text`, and ends the line.
    pub(crate) fn say(mut self: &Self, text: &str) -> io::Result<()> {
        self.write_all(format!("{text}\n").as_bytes())
    }

    fn serve(&self) {
        loop {
            let mut backlog = self.backlog.lock();
            backlog.is_writing = false;
            self.changed.notify_all();
            self.changed.wait_while(&mut backlog, |backlog| backlog.lines.is_empty());
            let line = backlog.lines.pop_front().unwrap_or_default();
            // Said only once there is room, or saying it would drop another.
            let dropped = if backlog.lines.is_empty() { std::mem::take(&mut backlog.dropped) } else { 0 };
            backlog.is_writing = true;
            drop(backlog);
            // There is nowhere to report a failure. The next line may fare better.
            let _ = (self.write_through)(&line);
            if dropped > 0 {
                tracing::warn!(dropped, "lines of this log were lost, for they were not read in time");
            }
        }
    }
}

/// Each write is a whole line.
impl Write for &Stream {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if !self.is_detached() {
            return (self.write_through)(line).map(|()| line.len());
        }
        let mut backlog = self.backlog.lock();
        if backlog.lines.len() == MAX_UNWRITTEN_LINES {
            backlog.lines.pop_front();
            backlog.dropped += 1;
        }
        backlog.lines.push_back(line.to_vec());
        self.changed.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    const AS_CHILD: &str = "TIDEWATER_TEST_PANIC";

    /// It runs itself again, to say more than a pipe and the backlog hold, and then to panic.
    #[test]
    fn a_panic_is_told_if_stderr_is_read_and_ends_the_program_if_it_is_not() {
        if let Ok(lines) = std::env::var(AS_CHILD) {
            detach().unwrap();
            (0..lines.parse().unwrap()).for_each(|_| STDERR.say(&"x".repeat(100)).unwrap());
            assert!(STDERR.backlog.lock().lines.len() <= MAX_UNWRITTEN_LINES);
            let _ = std::panic::catch_unwind(|| panic!("on purpose"));
            std::process::exit(7);
        }
        let child = |lines: usize| {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args(["a_panic_is_told", "--nocapture"]).env(AS_CHILD, lines.to_string());
            command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
        };
        assert_eq!(child(4 * MAX_UNWRITTEN_LINES).wait().unwrap().code(), Some(7));
        assert!(
            String::from_utf8(child(1).wait_with_output().unwrap().stderr).unwrap().contains("on purpose")
        );
    }
}
