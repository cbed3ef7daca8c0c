# Fixed shards, attacked

A model that wrote none of it read [the shards](fixed-shards.md) and the fix of [bug 462](bugs/bug-462-leavers-can-spoil-an-index.md), and tested what it suspected.

| bug | what |
|---|---|
| [670 and 671](bugs/bug-670-a-boundary-spoilt-the-copies.md) | **Lost blocks,** with no fault at all, if an epoch began while shares were being copied. It is older than the shards |
| [672 to 674](bugs/bug-672-adopted-shards-were-not-kept-up.md) | Adopted shards were not remade, not asked of leavers, and written to full disks |
| [675](bugs/bug-675-the-dead-filled-the-line.md) | The starvation behind the test that passed by luck |

## Do the promises stand?

- **Any 40% decodes.** The claims of any 40% fill the needed shards even if all the slack falls on them, and no shard holds more than its room. This does not rest on adoption.
- **A drop with less than 80%.** Each shard gives out one credit in all, however often a liar names it, so no set has more credit than shards. Liars are among the 40% that is taken away. They can hold a drop up, and cannot bring one about.
- So D34 is narrower in its words, and what it was for still holds at the drop. It did not hold afterwards, until bug 672 was fixed. For seven minutes after a lost disk, a validator that says "whole" still lacks what it had adopted.

## The oracle was too lenient

After the first minute it allowed any drop under 80% that outlasted one greedy choice of losses, whether or not anyone was silent. Now over a fifth of the stake must have sent the dropper nothing for a minute, and two thirds must hold their shards.
It tries up to 1,024 choices of losses, in that same committee.

## The stall of `archive-silent`

The machine caused it. The record has each thread's time on the processor, and its time in the queue for one. These are the eight validators that ran throughout, in percent of the time:

| | before | in the stall | after |
|---|---|---|---|
| the core thread waits for a processor | 14 to 23 | **73 to 89** | 26 to 55 |
| the sending thread waits for one | 6 to 8 | **38 to 96** | 6 to 35 |
| the whole validator runs | 13 to 18 | 6 to 7 | 9 to 15 |
| its archive runs | 2 | 1 | 1 to 3 |

The waits began in all at once, two seconds before the stall. Blocks then came after their timeouts, and were skipped. Finality resumed within the second in which the waits ended.

## Also seen

- The bytes of a file of the first release seemed to have changed. The test's made-up signatures had their top bit set, which now marks a half, and no valid block has such a one. Without that bit, the code from before the halves and today's give the same file.
- One validator that mangles its messages stopped two that started on empty disks without a `trusted_hash`. That is [the rule for rival epochs](../docs/design/restarts.md#retired-keys).

## On real processes

One run each, in a debug build on a crowded machine.

| run | result |
|---|---|
| Four validators of 0.3.0 that retain 16 blocks, under payouts. Two are upgraded, and a stake changes. The rest follow, then protocol 3, another change, and an empty disk. Then two are stopped | The two that were left gave all 401 blocks as a follower had them, with 107,000 transfers |
| 22% is dead for two minutes beside a censor, and returns on empty disks. Another tenth is restarted, and later emptied. Seed 67004 | Nothing was violated |
| Four changes, with restarts at the boundaries and a censor. Seed 67003 | **It failed** the limits of time, left transfers unanswered, and missed its last change. A sampled core thread waited for a processor 36 to 93% of the time. The checker found no wrong answer and no lost block, but lacked two audits |

Two more runs were void, for the same crowding. Bug 670 was shown only in the crate's tests.

**A second reader found the oracle looser in one respect, which is not mended.** It allows a drop under 80% after 60 s of silence, where the product waits for `long_absence()`. So it would pass an excuse that came too early.
