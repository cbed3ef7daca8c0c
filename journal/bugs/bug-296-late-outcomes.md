# 296. Outcomes take over two seconds

**Partly fixed.** [The promise check](../../docs/audit.md) found it, on idle cores: 3.0 s in `relapse`, 2.3 in `cut-off`, 2.1 in `liars` and in `slow-disks`, and 35.5 in `reboot-all`.

We traced each in a forecast. Real runs had a load of over 100 on 23 cores, so **no fix here has been timed on real processes.** [361](bug-361-no-word-after-a-fence.md) is part of this bug too.

## `relapse`: a walk through one peer at a time

**Cause.** The returning validator lacks a stretch of 190 blocks that one certificate has made final. Only a header names its parent, and an answer has ten. Each step asked one peer, drawn by stake, who might be 260 ms away.

**The fix.** Such a header is asked of the three nearest peers, and of three that are drawn. In seed 1, the walk fell from 1.4 to 0.2 s, and the time from the start to a vote from 2.6 to 1.2 s.

**The test.** `the_header_that_leads_to_further_ancestors_…` fails without it.

**The cost.** Six requests in place of one for each step. A validator with no near peer gains little, and a longer stretch still takes longer.

## `cut-off`: half a first window

**Cause.** News of finality, proofs and headers each take a round trip, and the blocks took three or more. A download may begin with 64 requests, but only four of each source, and this committee has eight sources.

**The fix.** Eight of each.

| requests of each source | from the heal until all hold what they missed, in ms |
|---|---|
| 4 | 1,961 to 2,523, in six seeds |
| **8** | 1,714 to 1,993 |
| 16 | 1,590 to 1,923, in four of them |

That leaves no margin, so real runs may still miss.

**The test.** `eight_sources_bring_a_backlog_…` took 600 ms without it, and takes 441.

**The cost.** A source's first burst is 330 kB, where it was half that. In eight seeds of `thin-return` the backlog came no later, in a mean of 2.7 s against 2.8. But five had a certificate after 2 s, against three, and the slowest took 2.6 s, against 2.4.

## What stays

| case | where the time goes |
|---|---|
| `reboot-all` | The operators confirm 35.1 s after the start. In a real run all were back within 0.3 s of that, and a block was final within 0.6 s. The rest is [the wait for a person](../../docs/design/restarts.md#the-operators-word) |
| `liars` | Each Byzantine window takes 0.7 s to skip, and the next block 0.6 s to become final. Two in a row took up to 1,978 ms, and three 2,679. No other outcome of three seeds passed 1.9 s |
| `slow-disks` | A window's first vote waits behind the sync of the last window's final votes. Two syncs of 900 ms and the network make 2,016 ms |
| `thin-return` | The line is full for most of the wait. The backlog alone needs 1.4 s of it |
| `cut-off-region` | 70 MB for each validator. It was not traced again |

**Tried, and left out.** On slow disks, final votes waited up to a slot for another vote's sync. The slowest outcome fell from 2,016 to 1,940 ms, and with a quarter down from 3.7 to 3.2 s.
Real processes take about 100 ms more than the forecast, so that would mend nothing. A longer wait should lengthen every window, and so a till's twelve blocks.

**Not tried.** [107](bug-107-slot-left-behind.md)'s slot needs a first vote from those who were cut off, and fallback votes from the rest, over 64 slots back. There a validator has forgotten its own votes, so it could contradict them.
The slot's outcome comes with the next final block either way. [104](bug-104-votes-in-a-heap.md) has the same bound, and its blocks are final.
