# 18. A broken log killed or hung a node

**Found** on `136a673` by an independent attacker of logs, disks and clocks.

**How it showed.** With a log on a full disk, or a reader that had died, a node aborted at its next line. With a reader that had stopped reading, it answered
"overloaded" and ignored SIGTERM. The log is quiet while all is well, so the fault lay hidden until a stall, or until a stranger sent one datagram of 40 bytes.

**Cause.** Every thread wrote to stderr itself. The logging library reports a failed write with `eprintln!`, which panics, and a write that blocks held up the core.
The devnet's own lines, the last `error:` line, a panic's message and the spinners were written directly too.

**The fix.** All that the program says goes through [`console.rs`](../../crates/cli/src/console.rs). In a validator, a follower and the devnet, each stream has a thread of its own,
behind a queue of 4,096 lines that drops the oldest. An exit or a panic waits at most a second for each. They draw no spinner, for it would wait for a stopped terminal.

**Tests.** The program's tests `streams` start all three, and a start that fails, with both streams broken, full and stuck. Each fails on `136a673`.
`a_panic_is_told_if_stderr_is_read_and_ends_the_program_if_it_is_not` covers a panic.

**The first case now.** Five validators and a follower, with a reader that has gone or is stuck, stay healthy through the datagram and through a pause of three, and end on SIGTERM. They start on a full log disk.

**What it cost.** Two threads. Lines are lost while a stream is stuck, and a `kill -9` can lose those of its last instant.

**Attacked.** Nothing broke. No other code of a node writes to either stream. Without the hook for panics, the test of a panic hangs, as it should.
