# A crowd of connections

**The problem.** 8,000 connections that each kept 64 `GET /x` unanswered made a validator's memory grow until it exited. It took
no key and no money. [The first client flood](floods.md#one-clients-flood) missed it, for it read no answers, so its connections soon stood still.

Nothing leaked. Each connection was a task of the runtime, which runs every ready task once before it runs any again, and the HTTP
library serves up to 16 requests in one run. The desk takes one final block for each such round, and the rounds became longer than slots.
So blocks piled up in the channel from the core, which stops the validator when it is full. A merchant's stream, read one chunk
a round, all but stopped. This is from reading the code; the rounds were not timed.

**The options.** Only the last was built, so the others have no figures.

| option | why not |
|---|---|
| The desk takes all waiting blocks in each round | Memory holds, but merchants still wait seconds for each chunk. |
| Fewer connections, or a limit for each address | The first shuts clients out sooner. Behind a proxy all have one address. |
| A thread for the desk | The merchants' connections still queue with the crowd. |
| One request a turn, first come first served | The crowd chooses the request, and so the length of a round. |
| Connections in good standing go first | One transfer would buy a connection that place for ever. |
| **Time each turn; transfers earn time** | [Chosen](../docs/design/server.md#lanes). |

The limit of 1,024 streams went with it. A connection carries one stream at most, so that limit only let 1,024 silent streams shut out
all others. The limit on connections had the same fault, and now a newcomer always gets a seat.

**What ran.** Seven validators as real processes on 12 cores of a shared Xeon, whose other cores were compiling. 20,000 transfers a
second for 45 s, one run each. The limits were set before the first run. The rise is from the run's middle third to its last.

| scenario | code | p99 | in the victim's region | most memory | rise |
|---|---|---|---|---|---|
| `crowd.toml` | before | none: 55,713 unanswered | none; p50 29 s | 418 MB | 93 MB |
| `crowd.toml` | two lanes | 760 ms | 769 ms | 337 MB | 30.001 MB, which misses the limit of 30 |
| `crowd-overflow.toml` | two lanes, age does not count | 2,506 ms, a miss: all validators were slow for 7 s | 2,449 ms | 349 MB | 25 MB |
| `crowd-overflow.toml` | two lanes | 762 ms | 772 ms | 342 MB | 24 MB |
| `crowd.toml` | **three lanes** | 758 ms | 760 ms | 316 MB | 31.7 MB, a miss |
| `crowd-overflow.toml` | **three lanes** | 758 ms | 767 ms | 333 MB | 29 MB |
| `old-receipts.toml` | before | 12.5 s: all validators were slow, and we do not know why | 13.7 s | 287 MB | 35 MB |
| `old-receipts.toml` | after | 783 ms | 786 ms | 245 MB | 30.8 MB, a miss |

With `old-receipts.toml`, the victim's threads for reading took 107 s of processor time before, and 69 s after.

**Those runs were too short to judge memory.** The rise is the worst validator's, and in the three runs that just missed its limit that was
not the victim. At this rate the id index takes up to 52 s to fill, and the replay window 60 s. Here is the mean memory in MB, from one run of each,
with a range where there are several validators.

| flood | whose | 15–30 s | 30–45 s | 60–75 s | 105–120 s | 165–180 s | p99 |
|---|---|---|---|---|---|---|---|
| none | all seven | 133–156 | 151–171 | 166–186 | 175–189 | 177–188 | 739 ms |
| crowd | the other six | 138–154 | 155–170 | 171–189 | 185–198 | 185–191 | 912 ms |
| crowd | the victim | 295 | 323 | 351 | 364 | 362 | |
| old receipts, for 75 s | the other six | 135–146 | 150–175 | 167–187 | | | 766 ms |
| old receipts, for 75 s | the victim | 214 | 231 | 242 | | | |

So with no flood at all, warming up used as much as 28 of the 30 MB. The three scenarios now run for 180 s, with the same limits. The thirds
that are compared are then 60 s apart, not 15, so a steady leak fails at a quarter of the pace. The rise was 7.5 MB with no flood, and 8.1 MB in
`crowd.toml`. The other two have not yet run for that long.

**Wrong guesses.**

- The first scenario let merchants fail over. They left the victim within seconds, and the p99 was 1.8 s on the old code, though the victim gave only
  317 receipts. So `failover = false` now ties each to its validator.
- A lane's share first grew at the fair pace. Then a crowd that arrives together never uses its head start up, and a newcomer has none. A unit test found that.
- A newcomer first replaced whichever connection had been quiet longest. Among busy connections that is anyone, and the lab's watcher
  of events lost its stream. So a connection's age now counts.
- There were two lanes at first. That watcher then shared one with the crowd, and heard of certificates up to 3.5 s late. So streams have their own.

**Not fixed.** A follower of blocks gets one stream's share, which among 8,000 busy streams is too little. A crowd with funds earns
credit like anyone else. Answers that a client does not read wait in the kernel, up to a socket's send buffer each, for 20 s.

## Details of the design as built

When all connections are taken, a newcomer closes 64: first those without credit of the address that holds most, while that has over 128, and then silent or young ones.
