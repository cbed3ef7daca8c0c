# 12. Healthy in a stall, and old balances

**Found** on `136a673` by an independent attacker of logs, disks and clocks; and by the first check of the promises; and by an independent reader of our own notes and failing seeds.

**How it showed.** A validator whose disk had hung for a minute said `Healthy.`, logged nothing, and was not silent to its peers. In a stall of 22 s, `/health` turned green. After a pause of
three minutes a validator said healthy, and gave a balance, 449 blocks behind, and a follower gave balances all the while that it caught up. By reading, a follower on an empty disk could take
its goal from sources that were cut off.

**Causes.** Health looked at neither the disk nor the phase, and `tidewater status` had a rule of its own. Any certificate counted as progress, also a late one for a block that was final already.
A follower that had once served did so for good. And after a pause, the messages that wait in the sockets look like a chain that moves.

**The fix.**

- [One judgement](../../docs/reference/metrics.md#health) serves `/health`, the status, the dashboard and the alerts. A vote that has waited 10 s for its sync is a hung disk, and the validator then stops saying that it votes.
- Only a certificate above the highest final slot is progress, for health and for the timers of the standstill, the blocks' size and the timeouts.
- A node that proofs show to be far behind [says `catching_up`](../../docs/reference/api.md#a-node-that-is-behind) in place of what may be out of date, and so does any node for 2.5 s after a long pause.
  It goes on giving its final blocks, receipts and slots, which a validator used to refuse. It gives them after a restart too, unless it knows that its disk was old or empty. That is [bug 34](bug-34-refused-blocks.md).
- After a start, a follower counts only sources that see the chain move.

**Tests.** The node's `health` and `vigil`, the follower's `behind`, `a_late_certificate_for_a_final_block_is_no_progress`, and a case of `ops/alerts.test.yml`.

**The first cases now.** The hung disk is named by `/health`, the status and the log, and its peers list the validator as silent. The runs `late-certificate` and `far-behind` break no promise.
After a pause of 180 s the validator and the follower both answer `catching_up` at once, and the validator gives a receipt after 3.0 s.

**What it cost.** `/health` fails sooner: after 2.2 s of a stall and not 10 s, and after a restart until the validator votes. A node takes no transfer for 2.5 s after a long pause. A follower that starts in a stall
gives no balance and takes no transfer until it ends. The status has a new field, `hung_disk`.

**Attacked.** Three things broke, and each has a test that failed first.

- A follower on an old disk served on the word of sources that were cut off (`nor_does_an_old_disk`). It cannot tell those from a stall, so it now waits in both cases.
- On an empty disk it ignored an unhealthy source altogether. So it fetched nothing in a stall, and a liar's old height became its goal though the other source could prove a later one
  (`what_a_stalled_source_proves_counts_against_a_liars_old_height`). Such a source now gives blocks and raises the goal. It only does not count towards the half.
- After a restart in a stall, a node refused the blocks that it held (`a_restart_in_a_stall_still_gives_its_blocks_unless_the_disk_is_known_to_be_old`, `a_restart_with_no_source_in_reach_still_gives_its_blocks`).
  Mending that narrows promise D25, [and its judge](../../promises/check/README.md).

The guard after a pause held on real processes, and now has the test `after_a_long_pause_no_node_gives_an_old_balance`.

The runs `long-stall` and `reboot-all` broke B4, with refusals of 85 s and 37 s, and now keep it. B18 held in `backups`. That was a debug build on a crowded machine, once each.

**Found later, by the check from outside.** In `far-behind`, a validator that got certificates late and no blocks at all was healthy 10.6 s after its last block, in one look of 2,648. Its time since a final block counted from certificates alone.
It now also counts from the last block that it applied. `one_that_gets_certificates_and_no_blocks_says_how_old_its_last_block_is` fails without that.
