# Blocks taken unchecked, attacked

Someone who wrote none of it attacked the rule that [a notarized block waits for no checks of ours](../docs/design/distribution.md#who-checks-the-signatures), the forwarders' new credit, and the controller's
two capacities, on `366e4aa`. All figures are from the simulator and from forecasts, one run each. *Skipped* counts honest leaders.

## What broke

**Liars with 19% made a forged transfer final.** The rule rests on this: whoever votes before there is a certificate has checked the block. A fetched block went to the log before its checks, and a restart took all that the log
gave back for checked. That was so before the rule, too. Once a standstill has made timeouts grow, a leader's own vote has its block fetched. In `forged_in_the_log`, 42% then restart and vote for it, and the oracle says
"no client signed" it. Without the restart nobody votes. No drawn seed had found it.

Now its transfers are written at once, but the record that makes them a block only when they are known to be good. To check the log's blocks again at a start would have done too, but puts that work into every restart of all.

**A skipped window's checks went ahead of the next leader's** (`bury`). The liar relays all but one piece of each slice of four full blocks, and sends the rest as it resigns. Nothing ever cancelled those 96,000 checks. Taking
jobs as they come did no better. Now a slot that is skipped, or has a block, gives up its slices unless votes call for a block there, and each tick cancels the checks that nothing waits for.

| 16 validators with one worker four times slower than usual, seeds 21 to 23 | before | now |
|---|---|---|
| skipped | 12; 47; 26 | 0 |
| longest wait for a certificate, ms | 1,067; 2,281; 1,131 | up to 572 |
| skipped, with a fifth down | 18; 49; 33 | 0 |

To drop the slices on a skip certificate alone would be simpler. But overload gives a block that and a fallback certificate together, and all would then fetch it just when they are busiest.
Checks that are dropped in this way do not count as work done, as spared ones do, or a chain that skips its blocks would seem fast.

`swamp` should have found this. It proposed more than a block may hold, and since signatures wait for the slices to be rebuilt, that voided the block before they were checked. `forestall` had lost its teeth likewise.

**A job that has waited a slot is reported too late,** where the chain needs every vote: the timeouts allow little more. The threshold had been raised so that slow machines which others spare do not hold blocks down. Now it is
a slot only for one that was spared in that lap, and 100 ms otherwise.

| 8,000/s, one worker each | a slot | 100 ms | by whether it was spared |
|---|---|---|---|
| all 15 times slower, 35% down, four seeds: skipped | 8; 1; 0; 1 | 0; 0; 0; 0 | not run; 0; 0; 1 |
| up to 17 times slower, seeds 11 to 13: p99, ms | 2,087; 1,289; 14,612 | 4,626; 1,488; 9,524 | 2,178; 1,286; 12,582 |
| the same: skipped | 0; 0; 4 | 0; 0; 0 | 0; 0; 2 |

With the later averaging over three laps, the first of those four seeds skips none, and the last of those three skips one.

**Clients could bury a leader.** A forwarder had credit for all that its clients had brought in a slot, up to a block, and the same transfers can be handed to every validator. It all leaves before the leader can answer.
Now that adds at most an equal share of four blocks.

| a million a second for 0.5 s, 24 validators on 200 Mbit/s, seeds 11 and 12 | no bound | four blocks | two | no such credit |
|---|---|---|---|---|
| longest wait for a certificate, ms | 1,796; 1,899 | 799; 831 | 604; 628 | 609; 604 |

With 40 validators and no bound it was 2,374 ms. With 60 on 1 Gbit/s a burst of that size did no harm; it would take five times as much.
The bound has a price where few of many validators get a sudden load. Twelve clients that begin at 40,000/s had a p99 over six seconds of 749 ms with no bound, 1,032 with the share that 1,200 validators would have, and 1,641
with no such credit. Only the leader knows how many are rising at once, so to have both it would have to grant credit in its answers. That was not built.

## What held

- **Miscounted outcomes.** By reading only: a slice's checks are counted in the step that makes it executable; a slot's slices outlive its pieces, so no outcome meets a second count; a fetched copy has a source of its own; and
  `AloneOn` forgets slices but not their checks. A block's hash covers its signatures, so a certificate for another block vouches for nothing.
- **A leader's forwarded checks.** A liar that casts no votes sent each coming leader 30,000 well-signed junk transfers a second, with a fifth down and workers eight times slower. On two seeds nobody was skipped, and the longest slot
  took 789 and 836 ms, against 619 and 690 with no junk and 797 and 689 with jobs taken as they come. Yielding until the parent is ready was tried too. It helped there, but skipped 17 leaders against 2 under plain overload.
- **Liars who vote at once, and then fall silent,** so that slow machines which were being spared are suddenly needed. With a fifth down and machines up to 22 times slower, voting in four windows of six
  cost no leader on three seeds. Never voting and always voting each cost one. That was after the mends.
- **The two capacities.** On links of 16 Mbit/s at 5,000/s they give the very same figures as one. On 10 Mbit/s both fail: 8 leaders skipped against 9, and a slot of 5.4 s against 3.0. One seed cannot tell them apart.

## What is left

- Slices of junk are still rebuilt and hashed ahead of all signatures. `swamp` and `bury` cost no leader with that.
- A step back of 500 for a late certificate comes off the network's capacity, which may stand far above the machine's. It then changes nothing.
- Clients' floods [can starve the node's checkers](follower-attacked.md#starving-the-checkers), which run at a lower priority. A forecast has no such priorities.
