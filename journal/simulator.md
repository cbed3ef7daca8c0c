# The simulator

[docs/simulator.md](../docs/testing.md#the-simulator) says what it does. All figures are from a shared, busy 32-core Xeon, under `nice`.

## Making it cheap

The aim was 100,000 seeds in about ten minutes. By the known costs, pairings and the decoder's fixed 250 µs a call would
each have taken more than that. So signatures are stand-ins and honest slices are not decoded, but for a few seeds. This
was decided by arithmetic, and the slow way was never timed. A liar's slices are always decoded, or a missing re-encoding
could not show.

A seed takes about 65 ms and covers 18 simulated seconds. The largest cost left is SHA-256, at 20%.

## Bugs found

A seed means something only on the commit before its fix. Most changes to the validator or the plan give it another run.

| seed | symptom | cause | fix |
|---|---|---|---|
| 16, and 5 more of 200 | a notar vote without its ancestors on disk | a fetched final block was voted for before its ancestors had come | 918e1df |
| two fixed plans | a validator sat out nine windows at genesis | its hello had been sent before its peers were up. One retry later the chain was moving without it | 2b38792 |
| 6071 | an honest leader skipped | a twin's slices on another parent held back the fetch of the real block for 1.1 s | d28dddd |
| 7918 | honest leaders skipped after a blackout | blocks of logged certificates were not fetched, and nobody asked about a parent that it did not hold. Read from the trace: the seed had moved before the fix could be tried on it | 3ac3183 |
| 1781 | an honest leader skipped | a source sent a path and no transfers, and was asked twice more. The leader sent nothing while it waited for its parent | c99b648, 3ad849f |
| 12446 | a validator never caught up, and the chain stood still for good | certified blocks that nobody served filled all 24 places for fetches, ahead of a final one | 1232695 |
| 9472 | a slot took over 2 s after the healing | 150 s without finality had stretched the timeouts, and the next leader lied | 5da4666 |
| 32596 | an honest leader skipped | it missed one skip certificate of a window that it had not voted in, and so never asked | c683ac0 |
| 73910 | an honest leader skipped | two near liars in turn offered its parent and did not serve it, as they could for every block | c174a3e |

No seed broke a safety promise.

## Where the simulator was wrong

- Seeds 656 and 1618: it wanted blocks from a leader that had logged its window and then crashed. Such a leader must not
  lead it again. That window is now excused.
- Seed 8687: it held the chain to two seconds while `equivocating` liars were still sitting out a restart, so that only 74%
  voted. That is Example 44's corner. Until they vote, those liars now count as absent in the windows that
  a liar leads.
- Seed 4625: a liar was shown its own double votes after a restart, took its disk for old, and never voted again. Liars now
  ignore that.

## Can the checks fail?

Sixteen bugs were planted, one at a time, on fb2c511. Each got seeds 0..300.

| bug | caught by | seeds |
|---|---|---|
| the 60% threshold is 55% | thresholds | 219 |
| a final vote after a fallback vote | no conflict | 7 |
| a vote leaves on any earlier sync | durable first | 233 |
| a slice leaves before the leader's record is synced | durable first | 254 |
| no re-encoding | one slice | 4 |
| transfers' signatures in a slice are not checked | money | 1 |
| no skip-fallback votes | two seconds | 8 |
| a late one-round certificate is not stored | one round | 129 |
| a relay forwards duplicates | relays once | 97 |
| old votes are never forgotten | bounded state | 1 |
| logged votes are not restored | no conflict | 18 |
| the logged window of a leader is ignored | no conflict | 11 |
| it answers before it has caught up | catches up first | 27 |
| a lost vote that a peer shows is ignored | old disk | 2 |
| no fence | no conflict | 2 |
| a fence of three windows, not nine | **nothing**, in 5,000 seeds | 0 |

The last takes answerers that lag by windows, and an earlier self that had voted far ahead, at once. Random faults did not
get there. The [model check](model-check.md) is what shows that eight windows are too few.

## What is still open

- Timeouts grow in a standstill, and a fault that spares pings ends unnoticed. Seed 89066 lost all pieces for 55 s, and its first slot after that took 2,250 ms.
  No rule can tell a network that is slow in secret from a silent leader. So while pings are prompt, timeouts now stay short for ten minutes. Growing only when a block
  turned up late was the other candidate; it leaves the same hole whenever pieces are delayed and not lost. After ten such minutes the hole is still there, and
  until then a chain whose blocks are slow for reasons that pings do not show stands still, where it used to crawl.
- On real processes (10 validators, five continents, 20,000 transfers/s, 19% `repair-storm`, seed 3, c683ac0) one honest
  window was skipped, in both of two runs. The simulator's blocks are too small to show it. The likely cause is that a far
  leader needs three round trips for a large parent. With `mix`, none was skipped. No run had a violation. It has [passed since](repair.md).

## 100,000 seeds

Seeds 0..100000 on c683ac0 took 690 s on 10 threads, and covered 506 simulated hours. One failed: 73910, above. After its
fix, seeds 70000..95000 passed on c174a3e. The whole range has not been run again.

Names with underscores, and single words, are the validator's own counters.
Every seed resumes from its log at genesis.

```text
path                                                    seeds        times
asks                                                    99747      9434192
blocks_fetched                                          78058      1071288
certificate: fast-final                                 96178      2501018
certificate: final                                      96409      2250366
certificate: notar                                      99383      3414851
certificate: notar-fallback                             61211       321457
certificate: skip                                       90589      1521908
disk: final block damaged                                6485         7641
ended early: too much stake forgot its votes               38           38
evidence                                                26739       272316
fenced                                                  44760        68229
final: in one round                                     95871      9599310
final: in two rounds                                    96374      8267948
final: through a descendant                             63565       820447
forwards_lost                                           53324      2020519
liar: blamed                                             9468        77536
old_disk                                                11210        14559
parent_switches                                         14374        18148
piece_requests                                          69277      1519126
plan: liars                                             53767        53767
plan: real decoding                                      1024         1024
plan: real signatures                                      94           94
plan: some stay down                                    20145        20145
plan: twins                                              7611         7611
reforwarded                                             58547       445698
repair: a piece                                         63476      9352886
repair: an old block's certificates                     27254      1489935
resumed_from_log                                       100000       599577
skipped_ahead                                           69454       785278
slot: certified both as skipped and with a block        35439       114547
slot: certified with two blocks                          3825         5970
stall: reported                                         34746      1129410
standstills                                             70988      1048422
start: first                                           100000       617540
start: with a damaged disk                              10156        12610
start: with an empty disk                                9984        12427
start: with an old disk                                 16935        25044
start: with its disk                                    46006       187741
timeouts                                                86801       837405
transfer: expired                                       36140       123916
vote: final                                             99983     15648522
vote: notar                                            100000     16338540
vote: notar-fallback                                    64103       653789
vote: skip                                              94197      6245175
vote: skip-fallback                                     47598       324630
```
