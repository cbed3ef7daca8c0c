# Ending a stretch that is not final

In `scenarios/relapse.toml`, 22% of the stake is down and a liar of 19% keeps the chain certified and not final. Then 2% come back. On real processes it failed in three ways.
All runs here are of eight validators on one machine that other work kept overloaded, so the times are noisy. The chain id, and so who leads, follows from the seed and from the ports that were free.

## The fence was too far

The 2% must sit out nine windows, which is up to 14 s. Finality came back after 12.5 and 13.2 s, where 10 are allowed.

| option | verdict |
|---|---|
| resume from the log when nothing is *final* | A run of lying leaders could then have a restored backup trusted, on a chain that does not need it. Since there are anchors, [it does](bugs/bug-41-other-misses.md#stake-that-returns-to-a-long-stretch). |
| a nearer fence, from the highest vote that the answers name | Liars name any vote. The bound from certificates is tight. |
| leaders always hurry in a stall | Heights pass three times as fast for nobody's good, and transfers expire by height. |
| **leaders hurry while someone waits for a fence** | Chosen. The fence is counted in windows, so its argument does not change. |

In 24 simulated seeds, the time from the restart to finality fell from 6.7 to 13.5 s (15 over 10 s) to 1.3 to 5.7 s. On real processes it was 4.1 to 6.3 s.

## Blocks shrank for nothing

The limit halved while nothing was final, though every block was notarized on time. Only 64 slots of a stretch may hold transfers, and most of them held 250. So 30,000 to 158,000 transfers expired.
A control with the other mend alone left 29,560. We had suspected the slow start too, but it began from the large blocks before the stall, as it should.

The unanswered that the checker counted came with these. A merchant stops at an `expired` from the liar, and the checker does not count a liar's word.

| option | verdict |
|---|---|
| halve only while nothing is notarized | Liars could notarize blocks that are too large for honest stake which finality needs. That is within the promises, and a stretch is not. |
| halve, and grow again in turns | It adds load where load may be the trouble. |
| **do not halve while windows end notarized, with no vote to skip** | Chosen. One late validator of any size keeps the old rule. |

So a liar who votes to skip can still keep a stretch's blocks small. No vote tells it from an honest validator that is slow.

## All were behind, and nobody lacked anything

Working through a stretch once took 2.7 s. We could not make that happen again: the ledger's part was 40 to 490 ms, and once 1.3 s. We had suspected the review of the outbox, which was under a third of it.

But the traces showed what that moment cost. Each validator's tip was over 32 slots behind finality, so it stopped leading, dropped the pieces under way, and closed its clients' streams.
The leader lost the rest of its window, and an outcome took 1.7 s. A validator is now behind only if it has *executed* no certified block near finality. The slowest outcome was then 0.5 s.

## The scenario did not bite

With witnesses made to forget again, the simulator's test failed and the scenario passed. The liar's second seal came while the ledgers were still at work, and was not heard. And where
it did split the votes, it took the skip vote of the returning 2% for a failure, and ended the split with its own. It now repeats the seal, and minds only those that it aimed at.
With forgetful witnesses the chain then stalled for good, and the scenario failed.

The first form of the scenario had 61% honest and running. It passes, at 2,500 transfers a second for 330 s, but shows nothing: with no leader paused the liar is never needed, and every block was final in one round.

## What remains

**The scenario can still miss `unanswered`.** The liar ends the stretch only in a window of its own. On one chain id, in both its runs, it had none for so long that over 160 blocks passed, and transfers last 150.
Those that came after its first 64 slots could be in no block, by [the bound on what is held](unsettled-blocks.md), and 8,035 and 8,274 expired. A longer life for the transfers would pass, but might hide the halving too, so the scenario stays.
