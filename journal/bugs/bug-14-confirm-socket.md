# 14. Any local user could answer for `confirm`

**Found** on `136a673` by an independent attacker of logs, disks and clocks; and by an independent reader of our own notes and failing seeds.

**How it showed.** While a validator was down, another user took the name of its socket. The validator then started without one, and `tidewater confirm` printed "Confirmed", with status 0, while the stall went on.
It could not forge a confirmation.

**Cause.** The socket has a name but no file, so no permission guards it, and the name followed from the data folder alone. The validator checked who called, but `confirm` did not check who listened.

**The fix.** Each start draws 128 random bits for the name, and notes them in the data folder only once it holds that name. So there is nothing to take in advance. `confirm` believes only a listener that is the owner of that note, and does not wait for one for over 5 s.
A socket with a file in the data folder would have done too, but tools that copy folders fail on those.

**Tests.** The program's tests [`restarts::strangers`](../../crates/cli/tests/program/restarts/strangers.rs). The second needs root, to play another user. Both fail without the fix.
With another user listening at the old name, `confirm` now says that no validator is running, with status 1.

**What it cost.** One small file, `operator`, in the data folder. `confirm` must be of the same release as the validator.

**Attacked,** by reading and by its tests. Nothing broke: a stranger's connection is closed before anything is read from it, and a copy of the note names no socket of another folder.
