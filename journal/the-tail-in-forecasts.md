# The tail of seconds, in forecasts

**The problem.** A good run [among 1,200](where-the-time-goes.md#the-last-runs-among-1200) is within twice the limit, but one stumble becomes a backlog that does not drain: a p99 of 4 s when a fifth dies, and of 9 s on one seed with no death. And on nine real validators, slow disks at 28% of the stake cut 9,000 transfers a second to 1,587, where their death cost nothing (bug 1078).

This page tries the remedies in forecasts. **When it was written none was in the product, none had run on real machines, and no second model had attacked any.**

| patch | what it does | verdict |
|---|---|---|
| `slow-disks-set-no-limit` | Removes the rule that a slow disk lowers a capacity | **It has shipped,** and ends [bug 1078](bugs/bug-1078-slow-disks-choke-the-chain.md) |
| `guarded-limit` | A quarter of a limit of 32,000 is used only while the chain keeps up | Halves the tail where machines have room. **It has shipped,** [in another form](room-to-drain.md) |
| [`whole-signatures-for-slow-voters`](patches/whole-signatures-for-slow-voters.patch) | Leaders do not halve signatures while voters ask for small blocks | Ends K72, but one seed of an old test then fails. [Sharing the check](a-slow-minority.md) has shipped instead |
| [`lossy-lines-are-late`](patches/lossy-lines-are-late.patch) | Removes the rule that no block is late on a congested line | Halves the p99 beside a lossy minority, and harms a shared line. The patch now has [a narrower form](a-slow-minority.md) |
| [`fuller-first-blocks`](patches/fuller-first-blocks.patch) | A first block keeps its grace while transfers wait | A seventh at best |
| [`tail-switches`](patches/tail-switches.patch) | Every sketch, each behind a variable `X_…`, and the scenarios `trial-*`, which only this page uses | For measuring. It must never ship |

## How it was measured

Times are p99s in ms unless a table says otherwise: the geometric mean of the seeds, and then the worst. Each row changes one thing, on the same leaders. **Runs are chaotic,** so there is a placebo, `--link-mbit 990`. Seeds begin at 1, but `roomy` has 11 to 16.

    git apply journal/patches/tail-switches.patch
    X_SAME_LEADERS=1 X_PROMPT=500 X_FAIR=1 cargo run --release -p tidewater-lab -- forecast --threads 1 \
        --scenario scenarios/forecast-tail-roomy.toml --seed 11 --block-transfers 32000

A block limit enters the chain's id, which draws the leaders, and `X_SAME_LEADERS` prevents that. `X_TRACE=1` prints each leader's state. The counts of skipped leaders are by [the stricter judges](bugs/bug-1073-excuses-for-trailing-and-resigning.md), so they exceed those of earlier pages.

Each `forecast-tail-*` has 30 validators on 15 uneven machines, at 48,000 a second. In `tight` leaders fail by themselves. In `roomy`, `lost` and `worst`, loitering liars stand in for such leaders.

## 1. A slow minority

### Disks

While a vote waits a slot for its sync, a validator takes an eighth off its capacity in every slot. A smaller block makes no sync faster, so **nothing stops the fall before 250 transfers.** The validator has executed each block in time, so it is never late, and its report counts. The trace shows just that: blocks shrink by an eighth each, while all are certified in 300 ms.

It is worse than the bug said. With 19% of liars who report no capacity, **one slow disk at 8% is enough.** And where all disks are slow, the rule alone chokes a chain that would carry its load.

| six seeds, at 9,000 a second | [28% has slow disks](../scenarios/forecast-slow-disks.toml) | 8% has, and 19% misleads | all have |
|---|---|---|---|
| unchanged | 16,795; 31,967 | 11,564; 21,410 | 20,787; 24,156 |
| placebo | 16,801; 32,753 | 11,505; 21,379 | |
| that 28% is killed instead | 1,069; 1,364 | | |
| **a slow disk lowers no capacity,** `X_NODISK` | **953; 973** | **1,882; 3,069** | **2,620; 2,650** |
| leaders follow only those whom a certificate needs, `X_QUORUM` | 955; 971 | 1,910; 3,263 | 19,902; 24,136 |
| a slow disk makes blocks late, `X_DISKLATE` | 1,167; 2,300 | 2,129; 3,447 | 15,240; 25,476 |

With the rule removed every transfer is answered, and liars have no slow disk to add their reports to. What is left in the middle column is the liars' own windows. Counting a disk as lateness had 106 windows resigned where all were slow.

**What it may cost.** A forecast's disk has a delay and no bandwidth. A real one that cannot write 10 MB a second does gain from smaller blocks, and would no longer ask for them. If most disks are like that, their votes come late and the chain slows by itself. Only real processes can show how well.

### Lines

A validator whose line seems congested never counts a block as late, so that a shared line's reports are heard. A lossy minority therefore sets the limit.

| 28% loses 30% of its datagrams | twelve seeds | six, under protocol 1 |
|---|---|---|
| unchanged | 2,142; 3,281 | 2,969; 4,056 |
| placebo, on six | 2,741; 3,652 | |
| **congestion is no excuse,** `X_LOSSLATE` | **1,137; 1,389** | 1,441; 3,536 |
| `X_QUORUM` | 1,116; 1,683 | 1,574; 4,618 |
| both | 1,117; 1,538 | 1,475; 5,380 |

In the worst seed under protocol 1, two lossy leaders came just as the loss began, and cut their own blocks. With syncs of 500 ms and a fifth lost, `X_NODISK` alone gives 1,085; 1,231, against 1,251; 1,817 unchanged and 3,619; 13,685 with the placebo.

**But the rule has a use.** With it and the disks' rule removed, the 24 seeds of `a_long_backlog_brings_an_overload_back_in_no_seed` skip a mean of 6.2% of their slots and not 4.5%. The worst skips 14.3%, which is past that test's ceiling of 12%. So the patch does not pass, and needs a way to tell one's own lossy line from a shared one.

### Following only the needed fails

`X_QUORUM` looked best: one rule for every cause, with no lateness in it. But it takes all who are heard for voters. Let 19% be heard and withhold their votes, and 28% have slow processors. The chain needs the slow, and ignores them.

| the longest wait for an outcome: the median of six seeds; the worst | 19% withholds | 19% is dead |
|---|---|---|
| **unchanged** | **15,600; 21,705** | **20,200; 21,953** |
| `X_QUORUM` | 15,000; 29,704, and in three seeds nothing was final for 28 s | |
| that, but all count for 1.6 s after an overdue block, `X_DOUBT=1600` | 20,100; 26,775 | |
| a needed fifth is followed, and not only a quarter, `X_FIFTH` | | 14,400; 18,005 |
| workers that are behind ask for room to catch up, `X_DRAIN=800` | 10,200; 15,754 | 21,400; 23,636 |
| that, with runs checked in parts, `X_PARTS` | 11,200; 12,907 | 16,100; 22,320 |
| those three, and `X_DOUBT=6400` beside liars | 11,400; 12,476 | **2,000; 6,798** |

**So the unchanged product has a fault here too: a slow minority that is needed, and is offered more than it can check, stops finality for 20 s.** Its votes miss the deadline, and every block gets only fallback certificates. We see three causes, and only all three remedies together help much:

- The slow who are alive can hold less than the quarter that leaders follow.
- They ask for seven eighths of their speed, so a queue of a second takes eight to clear.
- One thread checks a whole run of signatures.

This has not been shown on real processes.

## 2. Why starved leaders fail without resigning

These are from the traces of `tight`, seeds 1 and 5. The real runs recorded no such thing, so that the four leaders of seed 4201 failed alike is a guess.

1. **They are not starved until they lead.** One waited for a core 37% of the time in the window before its own, against a bar of 62%. Leading beside a backlog took it to 65%, and its inbox was not empty once in 1.5 s. Three of its blocks were skipped.
2. **The bar rises with the backlog,** for it is half as much again as most wait. In that run it went from about 40% to over 60%.
3. **One starved leader disarms the next two.** To give up, a leader must also wait half as long again as either of the two before it. After one at 62% that is 93%, which nobody reaches. So failures come in runs.
4. **Some begin to trail just as their window comes up,** when resigning costs two rounds of votes.

**Giving up sooner makes it worse.**

| `tight`, twelve seeds | p99 | seeds that gained | windows resigned or given up |
|---|---|---|---|
| unchanged | 2,638; 10,383 | | 69 |
| placebo | 3,637; 15,442 | 4 | 86 |
| no comparing with the leaders before, `X_ACUTE=1` | 2,947; 10,612 | 1 | 99 |
| no bar either, `X_ACUTE=2` | 4,566; 13,445 | 0 | 183 |

The next leader is as short of processor, and inherits the backlog. So we would add no rule here, and make leading cheaper.

### Absent windows in a row

Votes may skip only three windows ahead, for the fence after a restart allows for no more. Pre-votes bind nobody, and peers already keep them for seven. `X_FAR=4` sends them so far, and lets forwarders look as far.

| absent windows in a row, with 38% dead for six times 300 s | 1 to 3 | 4 | 5 | 6 to 8 |
|---|---|---|---|---|
| how often | 371 | 13 | 9 | 4 |
| from one block's close to the next, typically: unchanged | 401 to 423 | 769 | 773 | 806 to 1,134 |
| `X_FAR=4` | 401 to 426 | 597 | 640 | 627 to 796 |

It saves one round of two, and the p99 does not move: 1,150 against 1,162. Leaders of a large committee would also have to announce themselves further ahead. That is not worth it yet.

## 3. Room to drain, and a backlog in order

Each figure is the p99 over the unchanged build's, with the seeds that gained and the worst seed's p99.

| | switches | `roomy`, six seeds | `tight`, twelve |
|---|---|---|---|
| unchanged | | 5,642; 8,993 | 2,638; 10,383 |
| placebo | | 1.04 (2); 9,373 | 1.38 (4); 15,442 |
| **32,000, guarded** | as above | **0.53 (6); 4,082** | 1.02 (4); 12,437 |
| a full block of 24,000 closes after 300 ms, guarded | `X_EARLY=300 X_PROMPT=500` | 0.76 (5); 6,875 | 1.01 (5); 11,832 |
| a first block keeps its grace | `X_GRACE=100` | 0.86 (6); 6,835 | 1.11 (4); 10,916 |
| that with the guarded 32,000 | | 0.50 (6); 3,727 | |
| the next leader checks sooner | `X_PRECHECK=1` | 0.99 (5); 9,386 | |
| full nodes stop reading, and leaders serve the oldest first | `X_STOP=1 X_OLDEST=2` | 0.85 (6); 8,032 | |

- **The guard** returns a leader to three quarters of the limit for 1.6 s when a block is uncertified 500 ms after its close, or its own inbox is 40 ms behind. The sketch returns to 24,000 whatever the limit. The patch differs there so as to spare chains with far larger blocks, which has not been measured.
- **It still misses the aim of 2,000,** at 2,985. On `lost` it gives 0.81 (5 of 6); 4,783, against 3,599; 9,349.
- **The two seconds.** On one seed of `tight` a slot took 2,071 ms to be certified, against at most 1,456 unchanged and 1,919 with the placebo. In `last-moment-full` under protocol 3, at 70,000 a second for 20 s, the longest of six seeds took 1,870 against 1,937. Those liars kept to the guard, so the worst case is still to be played.
- **A short first block is not lost room.** After a skip one was open for 52 ms, and took 6,623 of the 26,526 that were checked and waiting. The next began at once. Slices leave at no more than 1.25 times the limit's rate, so only a higher limit drains much faster.
- **Closing full blocks early** needs no new genesis, and leaves the largest block as it is. It gains half as much, and spends transfers' lives faster.
- **Order** takes a seventh off the p99, and adds a fifth to the median. It cannot shorten the backlog. The sketch changes only the forecast's desk, which has no hot senders.

An earlier series on 0.4.0 tried these. Its placebo gave 1.00 to 1.18.

| | switch | ratios, over `roomy`, `worst`, `lost` and `tight` as far as run |
|---|---|---|
| 32,000 with no guard | | 0.49 on `roomy`, and **1.92** on `tight` |
| 45,000 with no guard | | 0.47 on `roomy`, 1.37 on `lost` and 1.41 on `tight` |
| stopping reading alone | `X_STOP=1` | 0.88 to 0.95 |
| the oldest first alone | `X_OLDEST=2` | 0.88 to 1.15 |
| holding more before `busy` | `X_HOLD=12` | 0.95 to 1.00 |
| forwarding to the next leader sooner | `X_SOONER=1` | 0.97 to 1.02 |
| resigning by lateness | `X_LATE=150`, `X_SPARED=1` | 0.95 to 1.01 |
| a leader that delivers does not give way | `X_STAY=1` | 0.98 to 1.08 |
| beginning early after three skips | `X_FOURTH=1` | 1.00 to 1.08 |
| clients race only after 4 s | `X_PATIENT=4000` | 0.91 to 1.02 |

## 4. Sharing a run's check (K72)

Half of eight validators take 3 ms for each signature, as in K72's test. There are eight seeds.

| | honest leaders skipped; the most in a row | p99 | the longest wait for an outcome |
|---|---|---|---|
| unchanged | 35; 6 | 7,120; 9,754 | 5,265 |
| placebo, on six | 22 | 7,786; 9,766 | 1,921 |
| runs are checked in parts, `X_PARTS` | 3; 2 | **3,569; 6,687** | 2,720 |
| **no halves while voters ask for under 8,192** | **2; 1** | 4,358; 6,406 | **1,423** |

`X_PARTS` models only the scheduling. To build it, each part must return a partial sum in every backend of `tidewater-ed25519`. The older `X_SPLIT` gave the parts threads of their own, and so proves nothing.

Whole signatures can be shared already, but take half as many bytes again. Sending them under any small limit, `X_WHOLE`, broke two tests of thin lines: 13.6% of the slots were skipped in one. The patch sends them only while the leader's own line has no limit. That mends that test, but one of 24 seeds of `a_flood_of_short_lived_transfers_…` still has two leaders skipped in a row.

## What has been tested

- The new forecast tests of the first, third and fourth patch fail without them under protocol 3, and pass with them under 1 and 3. The lossy one expects its miss under protocol 1.
- With the first and third together, 60 of 61 tests in `forecast.rs` pass under protocol 3. The other is the flood above, which passes with the disks' rule alone removed. Two long tests were left out.
- The five patches together, with the third in its first form, gave the same summary as their switches on one seed of `roomy`.
- **Not run:** any unit test, those that the patches edit included; `known_issues.rs`; clippy on the patches; and real processes.

## The order of work

1. **Apply `slow-disks-set-no-limit`,** and play [`uneven-slow-disks`](../scenarios/uneven-slow-disks.toml) on real processes, also with disks that lack bandwidth.
2. **Show the needed slow minority on real processes.** It stops finality, which is worse than any tail here. Then build `X_FIFTH`, `X_DRAIN` and the check in parts together. The last also ends K72 at no cost in bytes. `whole-signatures-for-slow-voters` is the cheap way to that alone.
3. **The guarded limit,** with tests, and with the two seconds checked again. On a fleet, give both runs one genesis of 32,000, and hold the control to 24,000 by `tuning.block_transfers`.
4. **Make a validator, and above all a leader, cheaper.** Nothing on this page helps `tight`, and by their times for full blocks the rented machines were like it.
5. The lossy minority, once a validator can tell its own line from a shared one.
6. Leave resigning, pre-votes, first blocks and the order of a backlog as they are.

**Only real machines can tell** whether the fleet has the room that the guard asks for, whether its leaders fail as these do, what a disk without bandwidth does, and what `busy` costs beside hot senders. For the second, a run must record each leader's wait, bar and inbox, as `X_TRACE` does.
