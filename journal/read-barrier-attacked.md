# Trying to get an old answer

**The problem.** [The read barrier](read-barrier.md) and [the clients' rules](clients-never-go-back.md) had not run under load, and only their authors had tried them.
A model that wrote none of it spent an hour on them, on `verify` and on `restore`. That hour includes the mending.

## Random faults

Six validators and four followers ran in network namespaces, on three busy cores. Followers were up to three steps from a validator. HAProxy spread requests at random with no health checks.
One nginx cached what it was allowed to, and another ignored `Cache-Control`. Nodes were cut off (also one way, in islands and in halves), slowed, paused, killed, and restarted from old and empty disks.
The TypeScript client's clock was right, 8 s slow or a minute fast. Every read used a new client, and counted as old if it was below a receipt that anyone had before it began.

The table gives old answers out of all answers. Both columns have the same faults for 150 s, at 700 transfers a second before and 350 after, when the programs were debug builds.

| read | before | after | cause |
|---|---|---|---|
| a client's balance | 21 of 704 | 0 of 517 | the cache that ignores `no-store` |
| the end of a statement | 9 of 367 | 0 of 284 | the same |
| `/v1/barrier` | 6 of 1,071 | 0 of 843 | the same cache before a follower's source |
| a proven balance | 198 of 220 | 0 of 27 | the snapshot trails |
| no receipt for a paid transfer | 18 of 396 | 0 of 349 | a new client has no floor, and asked for no barrier |
| `expired` for a paid transfer | 0 of 316 | 0 of 247 | |
| a plain request for a balance | 123 of 1,241, by up to 13.5 s | 42 of 897, by up to 1.7 s | a node that is cut off or behind |
| a plain look-up says `unknown` | 22 of 1,249 | 6 of 951 | the same |
| TypeScript's `height()` | 9 of 84 | 1 of 66 | by design: six slots, or any age if no listed node is current |

**The barrier itself held.** In 300 s without that cache, before any mend and with two validators of 0.1.0, none of 3,894 balances, statements and barriers was old.
After the mends, in 400 s with both that cache and the old validators, none of 7,526 current reads was. No balance was ever wrong for the height that it named.

## What we chose

**A nonce on each barrier.** A cached barrier makes every later check pass. A POST would escape caches too, but a nonce keeps the route a plain read. The reads after it need none, for `min_height` is in their URL.

**Plain reads pass a barrier once the last block is six slots old.** A barrier for every read would take 200 ms each, back to back. To go by `healthy` would leave 10 s, and refuse where a barrier could pass.
The block's age is taken from `leader_ms` when it arrives, since a backlog arrives fresh and `unix_ms` lags after a stall. From then on it is counted by the uptime, so a false date buys no more than six slots.
A node with a wrong clock pays a barrier for every plain read. We first asked for one before every `unknown`, and the test in which two of five validators answer failed: past its `expires`, that answer cannot change.

**A proven balance waits only if it has changed.** Always to wait for a snapshot beyond the barrier costs up to 51 s. To prove the blocks since the last one takes up to 490 MB.
So the client also asks each node for the current balance, and waits if one differs. A liar can then cost a minute, but no more, for it must prove the height that it names.
This also rejects an old proof from another node behind the same balancer.

*That was wrong, and it now always waits.* `everyday` broke B15, D55, D76 and D82: an unchanged balance came with its snapshot's height, below receipts that were already out. And that it was unchanged was only the nodes' word.
To print their height beside the old proof would have passed the check, but called a claim proven. So both clients wait for a snapshot at or above the barrier, and ask for no other balance.
An idle account now pays the wait too, up to 51 s by default, and in a stall the call fails. `--min-height 0` still answers at once. All four promises held in `everyday` afterwards.

**Half of a follower's sources.** With two sources, a liar lowered a barrier from 13 to 3 while the honest one's stream was a second late. A strict majority would make two sources less available than one.
So when exactly half have answered, the round waits three slots for another source that still counts. If the honest half is out of reach, the liar still wins.

**Stalls.** With 60% in reach, a refusal is needed only while a block with votes may be final among the rest. A skip certificate rules that out, so skipped slots now count as reached.
Only a unit test shows the gain: our one real stall with all in reach passed barriers before the change too. In the simulator, 200 seeds checked 32,153 barriers after it.

**A till's wait.** With a clock a minute slow and two of three nodes silent, a Rust till's no took 13.2 s. It now takes 7.0 to 7.3 s, and TypeScript's 7.7 to 9.0 s.
A new field in `Timing` would have broken programs that write that struct out. The cap is three eighths of `request` instead, so the tests with a long `request` stand as they were.
With the default timing, a liar now wins at a till if no honest node answers in 3.6 s. It gains a true `expired`.

## `verify` and `genesis`

`verify` exited with 0 for a block, a slot, a balance proof or a statement, all of which 0.1.0 refused. Those now need `--kind`. Evidence still passes without it, as in 0.1.0.
The unproven `file` beside a receipt could hold the merchant's address, which a script might search for. An address there must now be the sender's or the receiver's.
Of 200 files with one value changed, only two passed: a statement's `next` and `more`, which `verify` names as unproven.

Under `address,amount,note`, nothing tells a typed `1,000` from an amount and a note, so it is refused. That also refuses an honest `500,123`, with the remedy.

## `restore` lost blocks

We damaged the shares of 32 blocks under four running validators, restored the blocks through a source that corrupts answers and a sound one, and then stopped the follower. `restore` always reported success.

| blocks lost | shares deleted | one bit of each share changed |
|---|---|---|
| before | 29 | 27 |
| a roll call checks the file's size | 0 | 29 |
| and each stripe is gathered before the blocks go | 0 | 0, also with three kills of the restorer |

Roll calls were answered from labels in memory, so the restored blocks went at once. The same word let ordinary blocks be dropped. We thought the first mend was enough until we tried rot.
To read a whole share for every call would let peers load the disk. So the restorer gathers each stripe, which makes holders read it, and then calls the roll afresh.
**Ordinary dropping has no such trial,** and relies on the scrub to find rot.

## The tests that had changed since 0.1.0

A model review found two losses, both in the Rust client. The stalled nodes of `in_a_stall_the_unhealthy_still_give_a_height` passed barriers, so the fallback went untried there; it now runs both ways.
Four tests with silent nodes had been given a right clock, which dropped the case of a wrong one. A new test has that case for a till. Away from a till, such a client still waits out its requests, where 0.1.0 did not.

The follower's tests, the TypeScript client's and the simulator's oracles are as strict as before, apart from two decided changes: resuming on exactly 60%, and the leap back of protocol 2.
The follower's oracle is stricter, and `tools/check_api.py` is unchanged.
