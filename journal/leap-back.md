# A time that can leap back

**The problem.** Three kinds of false date came about with default settings, each seen on four real validators:

| | what a receipt said |
|---|---|
| the guide's launch, which gives no `--start-ms` | 1970-01-01T00:00:02Z |
| a `--start-ms` with one zero too many | 2540, for the chain's life |
| all clocks two hours slow for the first 3 s after a boot, or two hours fast for 50 s | 7,200 s out, five minutes after the clocks were set |

The last two have one cause. The time could never go back, so an error ahead was for good, and so [a validator could never believe a jump ahead](bugs/bug-16-clocks.md), even one that set its clock right.

## The rule

A start with fast clocks reads the same as a long stall. A rule that catches up with the stall must therefore either go back later or stay wrong. We modelled five, with 20% lying and 20% crashed:

| rule | went back, in a million windows of right clocks | worst error | return from ten years ahead: with no faults; at worst |
|---|---|---|---|
| protocol 1 | never | 45 s | never |
| the median of the last 25 leaders | 3,162 times | 90 years | 21 s; 80 s |
| the median of the last 215 | 2,471 times | 379 s | 173 s; 331 s |
| a leap back to the latest supporter's clock | never | 48 s | 38 s; not within two hours, for a liar chooses the place |
| a leap back to the proposer's clock | never | 50 s | 46 s; 30 minutes |

Protocol 2 has the last. As first sketched it was undone at once below `start_ms`, and never came with slots of 7 s or more, where 24 windows outlast its ten minutes.
So only the first block looks at the start, and the span grows with the slot. The header is unchanged: a proposal is for going back if it is below the block's time.

## The start

Every operator assembles the genesis alone and compares its id, so no default may read a clock.

| option | outcome |
|---|---|
| default to now, or to midnight | Operators get different ids: always, or across a midnight |
| require `--start-ms` | The documented commands stop working. A launch is hours or days after the agreed moment, so the first 38 s of receipts are always that much too early |
| no transfers until the first leap | Every launch waits 38 s, and the time is still 38 s behind then |
| with no start, the first block takes its leader's clock | Built first, in 77613939, and taken out. A receipt signed at 09:57:53 was dated 09:57:53.741. But one false first leader could date the launch in any year, with no doubt shown in its window |
| **default to the median of the times at which the entries were made** | Chosen. The documented commands work, all get one id, and the protocol needs no special case |

We found the fourth row's fault when the list of promises needed a new exception to "never leaps to the future". The median's price is that of the second row: the first receipts are dated too early, and show both ends. `--start-ms` avoids that.
It may be agreed in advance, so `genesis` refuses only what must be a slip, and `init` refuses a start that has not come. `run` checks nothing, for no clock may keep a validator from voting.

## The validator's clock

Now that every error passes, a jump is believed after two minutes, with no note on disk and no step for operators.
**Our first draft had only that rule, and it made things worse.** A clock that NTP sets 3 s after a boot would have been held at its wrong reading for two minutes, which is long enough to make the chain leap to it.
We saw that on paper. So doubt now defends only a clock that the chain has agreed with.

| all four clocks, in one run each on a busy machine | within 30 s of the truth, after they were set |
|---|---|
| two hours slow for 3 s, with the start a day before | about 80 s |
| two hours fast for 50 s | about 55 s |
| two hours fast for 100 s, so that the chain has agreed | 165 s |

We had hoped to delete the note. Under protocol 1 a restart would then believe a false jump ahead, for good. So it stays for that protocol, in `ceiling.rs`, and the code as a whole did not shrink.

## Both ends of a date

`unix_ms` and `leap_ms` are not the ends. A proposal keeps its first leader's reading, so a block 30 s later was made after both. Nothing is proposed in the window of the leap itself,
or while a time that is a few minutes ahead stands still. Taking in `leader_ms` covers all three, with no threshold. After a stall of 90 s, a payment signed at 09:59:14 was shown as between 09:57:44.6 and 09:59:15.0.

## A new protocol moves every leader

The chain's id binds the protocol, and the leaders follow from the id. We foresaw that for the simulator's pinned seeds, and missed it for the lab: two forecasts failed because their liars no longer had any effect.
Others could have passed without their attack. So a scenario that has liars or a chosen seed states `protocol = 1`, and keeps its genesis to the byte. The other scenarios, runs from flags and the seeds of chaos have protocol 2.

Of the simulator's first 500 seeds, 252 have protocol 2 and none lasts long enough to leap back. Its aimed tests `clocks` do.
