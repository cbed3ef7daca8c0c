# 1008. A misled validator returned healthy, and kept the forged blocks

**Fixed. Found** in 0.4.0 by a model that tried the suspected bugs on real processes, and wrote none of the code. This page is about the validator.

**How it showed.** A validator on an empty machine followed a retired key. With an honest source it came back by a snapshot, and voted. But it went on serving the forged blocks, and said of a paid transfer that it had expired.

**Cause.** A leap keeps the earlier blocks, for they may be the last copies. They, their shares and their leaves in the tree of history were trusted because they were on its own disk. Nothing compared them with the snapshot.

**Fix.** [The tree of history](../../crates/store/src/history.rs) is the one judge, and it is durable already.

- A leaf is put above another only with the header that shows them to be parent and child. So the leaves from the tip down to the first gap are the chain's, and a leap leaves a gap.
- If the header that closes a gap names another parent, or a true peak differs, the tree forgets everything, says so, and is filled in again from the tip.
- Each label of a share, and each whole block from before the leap, is compared with its leaf as it is read. A retired committee's that has no tied leaf yet cannot be read, and the validator is not whole. One that differs counts as damaged, so the share is made again. The forged blocks stay in the log until they are dropped like any others.
- A member whose log still ends in a retired epoch gives no block or receipt until it serves again.

We did not hide such blocks from the archivist's list of what the log has. It would then have dropped them without an audit, though they are nearly always true.

**Cost.** On a chain that has had a retirement, a leap has every label read again, and a label's reading takes 64 hashes and a few dozen small reads more. After a leap over a retirement, or with `shares/` copied to a new disk, the retired committees' shares wait until the tree reaches them.
Nothing changes on a chain that has had none, but for one more read of the tree for each final block.

**What is left.**

- If every file of a volume is lost everywhere, the tree cannot pass it. That became [bug 1163](bug-1163-a-lost-volume-hides-earlier-ones.md).
- A false chain that is longer than the true one keeps the validator out until the true one passes it, or its folder is emptied.
- A folder that 0.4.0 brought back has forged leaves beside true ones, with no gap, and is not found out. Deleting its file `history` has everything compared.

**Tests.** The two `a_misled_validator_…` in [`retired.rs`](../../crates/cli/tests/program/committee/retired.rs) run real processes. `blocks_from_before_a_leap_…` and `true_peaks_…` are in [the store's](../../crates/store/tests/store/history.rs), and `shares_that_are_not_tied_yet_…` in [the archive's](../../crates/archive/tests/archive/retired.rs).
