# 219. Retired keys led a validator with an empty disk onto a false chain

**Found** on `3bd97c64` by models that read our limits and our journal.

**How it showed.** Three founders with 75% were removed, ran `init` again, and began the chain anew. A member that had lost its disk served their chain within a second. It did so with an honest source in its config, for sources were asked only later, and only by one that was unhealthy.

**Cause.** A validator took its bearings from the first 60% of the last committee that it knew.

**The fix.** It first finds the latest epoch that is known to have begun: from a file beside its anchor, from all its sources, and from `trusted_hash`. It neither votes nor serves before that epoch, and ignores those who had left by then, but for blocks that it asks for by hash.
If it has no log and no trusted hash, it hears all the peers that it knows for 2.2 s before it takes any change, and stops if two tell of different histories. That is noted in its folder, for a forged change may by then have unseated the honest one.

**The tests** are in `crates/cli/tests/program/committee/retired.rs`.

**What it cost.** A silent source delays a start by a slot, or by nine after a reboot or a long absence. One Byzantine or retired peer, or a forged change at a source, can stop a validator that has no log until it is given a trusted hash. One that has followed the chain, and has its log, is stopped by neither. A member whose trusted hash is that of a pending epoch sat out until the boundary, which was [348](bug-348-trusted-hash-set-too-soon.md).

**Options that lost.** To take no change at all from peers would stop every founder that has lost its disk and has no sources, and gain little, for retired keys need forge no change. To wait for a majority of the sources would wait for ever once most have left.

**What is left.** A validator that has missed the retirement, has no trusted hash, and hears no honest source or peer reads just what it would if those keys still ran the chain. There it must vote (D354, B16). A sleeper that has its log does not compare its peers' histories, or retired keys could stop any validator that restarts.

No rule can tell the two cases apart. Take a chain whose founders were never removed, and a founder's new machine that hears 60% of them. Its files and every datagram can be the same, byte for byte, as beside the retired keys, who sign with today's dates too.
Only something from outside differs, which is a source or a trusted hash. To demand one of every empty disk would break D354. Keys that are erased as they age would not help, for each is derived from a seed that its operator must be able to restore.
`retired_keys_do_not_mislead_a_new_machine_that_hears_nobody_else` is expected to fail.

**What the first fix got wrong,** as a model that tested it found. A proof that took 30 s to come counted as a dispute, so a plain cut stopped the validator. Now only a proof that does not fit does.
An empty folder waited for a source for ever, among healthy peers; it now goes on with those. And four ways were left to mislead one that knew better: a trusted hash counted only without a log; a running validator never learned from its sources that an epoch had begun; a second start asked nobody; and any source's answer ended the comparison of peers.
