# 12. Healthy in a stall, and old balances

**How it showed.** A validator whose disk had hung for a minute said `Healthy.`, logged nothing, and was not silent to its peers. In a stall of 22 s, `/health` turned green. After a pause of
three minutes a validator said healthy, and gave a balance, 449 blocks behind, and a follower gave balances all the while that it caught up. By reading, a follower on an empty disk could take
its goal from sources that were cut off.

**Causes.** Health looked at neither the disk nor the phase, and `tidewater status` had a rule of its own. Any certificate counted as progress, also a late one for a block that was final already.
A follower that had once served did so for good. And after a pause, the messages that wait in the sockets look like a chain that moves.

**The fix.**

- [One judgement](../docs/node.md#health) serves `/health`, the status, the dashboard and the alerts. A vote that has waited 10 s for its sync is a hung disk, and the validator then stops saying that it votes.
- Only a certificate above the highest final slot is progress, for health and for the timers of the standstill, the blocks' size and the timeouts.
- A node that proofs show to be far behind [says `catching_up`](../docs/api.md#a-node-that-is-behind) in place of what may be out of date, and so does any node for 2.5 s after a long pause.
  It goes on giving its final blocks, receipts and slots, which a validator used to refuse. That is half of bug 34.
- On an empty disk a follower counts only healthy sources.

**Tests.** The node's `health` and `vigil`, the follower's `behind`, `a_late_certificate_for_a_final_block_is_no_progress`, and a case of `ops/alerts.test.yml`.

**The first cases now.** The hung disk is named by `/health`, the status and the log, and its peers list the validator as silent. The runs `late-certificate` and `far-behind` break no promise.
After a pause of 180 s the validator and the follower both answer `catching_up` at once, and the validator gives a receipt after 3.0 s.

**What it cost.** `/health` fails sooner: after 2.2 s of a stall and not 10 s, and after a restart until the validator votes. A node takes no transfer for 2.5 s after a long pause. A follower on an empty disk does not
start in a stall. The status has a new field, `hung_disk`.

**Still open.** A follower cannot tell an old disk from a good one, nor sources that are cut off from a stall. Were it to need healthy sources at every start, a restart in a stall would shut it.
That can be made safe once a node gives its final blocks before it serves, which is the other half of bug 34. Each has a test that is expected to fail.
