# Coming back without a storm

When 240 of 1,200 real validators returned, repair was refused 3,067,277 times for 9,374 blocks, 26 did not vote again during the run, and each link took about 50 datagrams. Nothing below has been run among 1,200 since.

## What the records of that run show

- **17 of the 26 were in a congestion collapse.** They had fetched one block or none. Three machines were still receiving 70,000 to 100,000 datagrams a second half a minute after the load had ended.
  A fetch asked for 480 segments at once, gave each 200 ms, ignored what came later, and asked again. On a machine whose queue was longer than that, no segment ever counted. The other nine had fetched their blocks, but late.
- **The refusals** came of asking one source for 64 segments at once, when its share served 5 in the 100 ms that it let them wait.
- **The worst second was not a burst of the returned.** Their votes shorten the voting only from 34 s on, and it came at 30 s. The leader of slots 149 to 152 had never been down. It was on a slow machine, and a collector.
  Its blocks took twice as long to spread, and its last was skipped. Four nearly full blocks followed, and those doubled the traffic. The other skipped leader had returned. We did not find why it lost its window.
- **`forged`.** The stamp of a welcome covers the hello that it answers. So a late welcome for a hello that had since been replaced failed its check. It now counts as `unsolicited`, for the two cannot be told apart.

## Downloads

`scenarios/forecast-return-storm.toml` shows the storm among 150. Five of the 30 who return have thin lines, which stand for slow machines. One seed each:

| | refusals | caught up | median, longest |
|---|---|---|---|
| before | 372,349 | 27 of 30 | 12.4 s, never |
| a pacer with a target of 60 ms, and more sources only for the first block | 5,278 | 20 of 30 | 14.1 s, never |
| a target of 120 ms; more sources for every slow block; a source is kept over one lost segment | 11,682 | 30 of 30 | 8.7 s, 19.1 s |

The first attempt was too timid: each source fell to one segment a round trip, and the last blocks crawled while the line was idle. The three changes of the last row were not measured apart.
What landed also sheds a queue in proportion to its length, where that row shed at most half a window. Among 50, with ten who return, that code had 2,368 refusals for 129,550 before, and all ten caught up, for nine before.
The scenario's p99 is 2,223 ms in every row, and comes of the deaths, not of the return.

A source that is first timed through our own queue hides it, so the pacer takes its base from the pings. We rejected subtracting the estimated queue instead: a wrong estimate would pass to every new source, and never end.

The source's budget used to follow ping jitter and demand. It now follows how full its latest blocks are. Forecasts of seeds 7311 to 7313, with both changes together:

| scenario | before | after |
|---|---|---|
| `thin-return`: the slowest certificate, ms | 3,207; 3,293; 3,095 | 1,539; 1,684; 1,680 |
| `cut-off-region`: the same | 2,221; 2,360; 3,468 | 2,238; 2,487; 2,610 |
| `forecast-drain`, two seeds: the last to catch up, ms | 7,880; 6,749 | 3,264; 3,134 |
| `repair-storm`: p99, ms | 883; 1,351; 1,185 | the same |
| `forecast-choke`: p99, ms | 1,547; 1,661; 1,583 | the same |

We took `thin-return` for mended on those three seeds, which was wrong: 2 of its test's 24 missed on an early build, and 7 on a later one, with up to 2,286 ms. The first window alone fills that line for half a second. With a first window of 24 requests in place of 64 (`ALL_SOURCES`), only 1 seed missed.
But the slowest outcome of `cut-off-region` then went from 2,684, 1,949, 2,536, 2,859 and 1,983 ms to 2,808, 2,117, 2,690, 2,530 and 2,855. Wide lines are the usual case, so 64 stayed.

Attacked afterwards, the pacer took ways that had become 300 ms longer for a queue, and stayed at its least window: 20 blocks took 26 s. It now leaves out a delay that stays while it asks for next to nothing, and they take 6.8 s.

The race for a block that a vote waits for is not paced. **The archive still has a downloader and budgets of its own.** Its pace decides whether blocks outlive disks that fail in turn, and that was not measured anew.

**A follower** that reads dropped blocks waited a round trip for each stripe, and several for each volume, for nothing was fetched before it was asked for. The archivist now reads three stripes and a volume ahead.
That is from reading the code, and from a simulated reader. No real follower was timed. Reading ahead while short of room starved the stripe that was needed, so it is off then.

## Links

A link needs ten datagrams: a hello, a welcome, and each way a probe, an ack, a gauge and its answer. The rest were repeats. The first came after 100 ms, which is less than most round trips.
After 1 s a slow peer was taken for lost, and each search for it cost a new handshake, which made it slower still. Every such wait now grows with the committee.

`cargo run --release -p tidewater-net --example returning -- 600` runs the real endpoints in simulated time. The medians of three runs:

| datagrams for each link | before | after |
|---|---|---|
| in the 10 s after all start | 34.2 | 16.3 |
| the last validator hears 99% of its peers after | not within 10 s | 5.5 s |
| in 12 s while a fifth is away | 56.2, for the slow never settle | 19.1 |
| counted as `forged` in both | 2.0 | 0 |

One run among 400, of the new code only, took 14.1 datagrams for each link in the 10 s after a fifth returned, and the last heard 99% of its peers after 3 s.

The price among 1,200 is that a lost hello is repeated after 1.2 s, and that a peer who moves is followed after about 4 s. One budget for all of a validator's repeats was rejected, for it does not protect a slow validator from the 1,199 others.
