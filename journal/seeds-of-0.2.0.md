# The seeds of 0.2.0

100,000 fresh seeds were wanted on the last code, half of them with changes of committee. About 8,000 of those had run.

## What the seeds did not draw

A quarter of the ordinary seeds sent as a large committee does, and **none of those that change the committee.** Now half of each do.
The ranges 800,000 to 1,000,000 and 3,000,000 to 3,001,000 keep their plans, for tests and planted bugs pin them.

Six traps of [the design's list](handing-over.md#where-each-schedule-is-tested) were tested only in part, or only by chance: 2, 5, 6, 11, 12 and 14. Each now has a schedule, and none found a fault in the validator.
One found a fault in the oracle. Its bound on state counted no suffix slot once any validator knew of the end, though those slots are open for the others.
Trap 3 has not been tried on the programs of 0.1.0. A suffix block is hashed in a domain that they lack.

## What failed

**An epoch's first leaders were skipped (3,500,573; mended).** With collectors, a validator is heard by all through certificates, which leave out the slowest fifth. So a leader speaks to all for twelve windows before its own.
That looked only within the epoch. At a boundary the new windows come into view at once, and a slow leader lost three of them in 60 ms. The first leaders of an announced epoch now speak too, which is 12 more speakers during an activation delay.
We could have counted every member as heard at a boundary. Dead first leaders would then cost their timeouts.
Our first test for this, 16 equal validators with one collector, passed without the mend. The one that we kept fails without it.

**The chain stops for newcomers who cannot sync (3,301,807 and 3,302,205; open).** It takes all of these:

1. Founders are switched off before their release, and their successors had joined from a snapshot, so some old blocks are lost.
2. A later change needs its newcomers for a quorum, and they have not synced by the boundary.
3. A suffix block ends that epoch, so every ledger stops short of the boundary block.
4. All restart, which loses every snapshot. Only a ledger that is at the boundary block takes one again.

Both seeds pass if leavers stay until they are released. We left the seeds as they are, so such seeds go on failing.

| mend | verdict |
|---|---|
| At a start, take a snapshot at any of the usual heights | It would help a quarter or half of these seeds, and one real case in 128 |
| Take one at whatever height the ledger has | The activation delay is rounded so that a snapshot's height says whether it follows the announcement. Other heights break that |
| Keep snapshots on disk, or take the boundary's from its draft | Either should mend it. Both are new design, and were not built |

**A rebooted validator lost its log for the next epoch, and the chain stopped for good (3,304,139; mended).** One that has a log passes no fence beyond the boundary block. But it knew of a boundary only once the change was final.
With nothing final for a whole activation delay, it passed such a fence, and no operator could then confirm it. The boundary of a change that is only announced now counts too. The price: in that stretch a needed validator waits for `confirm`.
Two ideas were dropped. To pass no fence while any change is only announced would call for operators far more often. To keep that boundary for good would let a losing branch block every later fence.

These three came after the code was frozen, and are open:

- **A validator resumed two blocks short (3,717,802).** Until an epoch has a final block, a welcome names slot 0 as final. The validator then requires the boundary block, but only while it knows of no final block in the new epoch itself. Here that came in between, so being within four slots was enough. By reading, it serves no client until it has the boundary block. `update_phase` should require that block in both arms.
- **253 entries of state, against a bound of 250 (7,732,020),** in the event that made 68 blocks final, just before a boundary. We have not found which table holds them.
- **Nothing final for 240 s, with every datagram up to 5 s late (1,733,591).** Timeouts grow by 5% a window, and 35 windows had passed. Blocks were just beginning to be certified.

## Cheaper seeds

The profile is flat. The validators take half, the archivists a fifth, the real signatures of proposals a tenth, and the oracle about 4%. So the harness has little to give.

| change | gain by itself |
|---|---|
| A cache of the leaders that were drawn lately. This is in the product | The draws were 7.9% of a profile |
| A program of the simulator alone, with thin LTO, `target-cpu=native`, profile-guided optimisation, and free lists that reuse the last freed block | Not measured apart. Allocation was 7.6% of the profile, nearly all of it cache misses |
| Both | Seeds 3,000,000 to 3,000,016 fell from 16.6 to 8.7 s of processor, and 800,000 to 800,016 from 6.4 to 3.9 s. One run each, on a busy machine, with other mends between the two commits |

That program made the large run, with overflow checks on in the crates that it runs. What went wrong with it:

- Fat LTO was stopped after five minutes in its last step.
- With those flags `eval_poly` of the Reed-Solomon library took four times as long, so that library was built without them.
- A few commits later the same seeds took 11.5 s where they had taken 9.8, and a new profile cured that.

## Counts

Only finished chunks are counted.

| code | seeds | from 3,000,000..4,000,000 | failed |
|---|---|---|---|
| 2355d717 | 1,810 | 960 | none |
| two trees just before 5154359b | 2,748 | 1,848 | none |
| 5154359b | 3,740 | 1,680 | none |
| 435223a5 | 4,015 | 1,240 | 3301807, 3302205 |
| f020128f | 2,037 | 828 | none |
| 811b6704 | 10,640 | 4,740 | 3304139 |
| 3bc73b2c, before its test was added | 8,820 | 4,520 | 3308976, 3309085 |
| **1cc6d27a** | **100,000** | **50,000** | 750945, 1733591, 1736321, 2734100, 3717802, 7732020; 3713054, 3713134, 3713213, 3719829, 3724938, 3725758, 3728569, 3733122, 3734212, 3739197, 3742889, 3750527, 3751446, 3752911, 3758317, 3759410, 7734384 |

Those after the semicolon, and the two of 3bc73b2c, are the newcomers' stall: each passes when replayed with leavers who wait for their release. 1736321 has the same delays and the same failure as 1733591.

The last run drew on these in equal parts: 3,713,000..3,763,000; and 20,000 from 731,000, 15,000 from 1,731,000, 5,000 each from 2,731,000 and 7,731,000, 3,000 from 941,000 and 2,000 from 843,000. We found no record of an earlier run of any.
32 free cores ran 3,300 a minute.

750945 and 2734100 each skip the last slot of an honest leader's window, after votes that came about a slot late. We first guessed that each vote waited for the next seal. It does not.
In both, one validator has just passed its fence, with 23% and 29% of the stake. It votes in that window but gives no word, since an earlier life may have. Another 19% is Byzantine, so the honest witnesses have 58% and 52%,
and each block waits for a Byzantine word. The oracle owes the leader its slots as soon as that validator votes. We changed neither the rule nor the oracle.
