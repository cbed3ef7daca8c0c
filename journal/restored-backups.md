# Restored backups

*Partly replaced:* no number of answers makes a log trusted now. That takes [an anchor](bugs/bug-01-restored-disks.md), or the operator's word.

**The problem.** Two forks, each with a partition and a backup (`sim/attacks/backup.rs`, twelve seeds each, on 25def5c).

- A validator that had found its log to be old kept that in memory only. Catching up then buried the evidence, and after one more restart it voted again: 2 forks.
- In a stall, a validator resumed from its log once over 60% had answered. We had written that down as "the risk that remains". It forked all twelve
  seeds with 19% lying and 2% restored, and all twelve with 21% restored and nobody lying.

The first needs one record, written ahead of whatever is learnt next. The second is a choice between safety and resuming unaided.

| a log is trusted on | |
|---|---|
| over 60% | The forks above. |
| **80%, or the operator's word** | A block that over a fifth knows to be final stays so. A stall can wait for a person. |
| 80%, and 60% besides the asker | Would also cover one restored validator of over 20% beside 19% of liars. But one with 40% could then never start unaided, and two of half the size get round it. Not built. |
| all | One dead validator would make every power cut wait for all operators. And the model still forks: [lost votes that only liars hold](../spec/README.md#trusting-a-log) look like no lost votes. |

## What went away

- **The unsure fence.** With too few voters answering, a validator used to sit out a fence that rested on its log. It bought nothing against liars, who could stall the chain instead. It now resumes after 2.2 s, by the same rule as in a stall.
- **Fresh answers.** Every lost vote was cast before the start, so any answer since is as good as another. To keep them fresh, all had asked all again every 0.8 s for as long as they waited, and now a wait can be long.
- **Counting its own stake after 600 ms**, and serving clients on that. Both now wait until the log is trusted.
- **Answers from a validator with no log.** They counted once it had caught up. With those, an empty 20% made up the 80% for a backup, and the chain forked.

## Hellos

A hello used to list 32 votes, and said nothing of earlier slots, though the validator might resume there. It now has a byte for each of 128 slots.
It also says how far the asker's certificates reach, and the answer leaves those out. They had been one way to find a backup out, so a peer now searches all
its certificates for a vote that the hello lacks, and the asker also looks at those of the blocks that it fetches.

Forecasts on five continents, at 200 transfers a second, in which 95% of the stake restarts at once:

| | validators | certificates sent in that second, where 0.7 Mbit/s is usual | all had caught up in | transfers' p99 |
|---|---|---|---|---|
| 25def5c | 400 | 3.3 Mbit/s | 440 ms | 1,776 ms |
| now | 400 | 0.7 | 420 | 1,986 |
| now, five to a machine | 1,200 | 0.4 | 520 | 2,983 |

Each of the others got about one hello from each that restarted. The slower p99 at 400 is one run each, with windows of two slots in the first and four in the second.

## The operator's word

| way | why not |
|---|---|
| a flag or a file | It ends up in a start script, or in the backup. |
| a signal | Log rotation sends those, and there is no answer. |
| a signed request to the API | Works from anywhere, but is one more thing for strangers to reach. |
| a socket in the data folder | Paths are limited to 108 bytes, and tools that copy folders trip over it. |
| **a local socket with no file, that checks the caller's user** | Linux only, as the validator is. Another local user can take its name first; the validator then logs that it cannot be confirmed. |

## What we got wrong

- We expected the 80% to leave only votes that liars hold. The model shows that a silent honest fifth does as well, and with 19% lying and 21% restored a plain
  partition is enough. The assumption says so, and a test keeps that fork.
- Our first test of the revocation beside 80% of answers could not fail: the peers showed the lost votes again. Freezing the validator before the partition mended that, and then one seed forked with
  the revocation in place. Its windows had been skipped so fast that nobody kept its votes, so it had never been shown: the fork just named.
- We gave the oracle a second, lesser excuse, for votes that only the silent hold. No seed of 16,500 needed it, and it is gone.

With either mend taken out, the first 1,000 seeds fail: 5 without the revocation, from seed 79, and 4 with trust at 60%, from seed 133.
