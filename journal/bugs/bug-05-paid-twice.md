# 5. Two runs under one `--receipt` paid twice

**Found** on `136a673` by an independent attacker of the clients and the API.

**How it showed.** Two runs of one script waited for the same transfer, which expired. Both got status 1 and signed another, and an invoice of 5,000 was paid 10,000.
And a second `transfer` that could not look into the receipts' folder got 1, "safe to sign another", after the first had paid.

**The cause.** A run removed the pending file by its name, so the slower removed the quicker's *next* transfer. And any failure to look for a file counted as its absence.
Going through every path to status 1 found more:

- `submit FILE --receipt R` left no trace under `R`, so a `transfer` beside it, or after its death, paid too.
- The receipt was looked for before the pending file. A run that was paid between the two looks was missed by both.
- A run could send a pending file that its writer had died before syncing. A power cut would then take the only trace.
- A run that could not begin, as for lack of descriptors, gave 1 without looking.
- The Rust client's `audit` called another chain's transfer expired.

**The fix.** [`Attempts`](../../crates/cli/src/attempt.rs) owns both files. Either command sends a transfer only after it has seen it, synced, in the pending file, with no receipt beside it.
That file is removed under its lock, and only if it holds the transfer that is settled. An expiry gives 1 only if neither file is there afterwards. A file is absent only if its folder says so.

**The tests.** Four in [`attempts.rs`](../../crates/cli/tests/program/attempts.rs), and `another_chains_transfer_is_not_called_expired`. All failed before.
The order of the two looks, the lock and the sync are tested in `attempt.rs` itself. The planted bug is `pending-removed-by-name`.

**Now.** The script pays 5,000, with the second run 100 ms or 20 ms behind. That run gets 3, as does the one that cannot look.

**The cost.** `submit` writes and syncs a file before it sends, so it needs a folder that it can write to. A `--receipt` in a folder that is missing, or a transfer that cannot be saved, gives 3 where it gave 1.

**Attacked.** Twelve workers shared four invoices on a devnet, with 36 expiries and 19 runs killed at random. Each invoice was paid once.
One thing broke: a run that lost the race for the pending file got 3, but was told to "choose another path", which would pay twice. It now hears that another transfer is unfinished.
