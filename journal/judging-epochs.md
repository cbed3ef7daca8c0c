# Judging epochs and fees from outside

The checker, the lab and the promise check all took the committee for fixed, and slots for consecutive. A model that wrote none of the product changed that, from the formats page and the vectors.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| What names a node | Its validator index, so new keys are a new process with a role of their own | The member number. Old and new keys run side by side, and certificates name indices anyway |
| Where the checker gets the changes | From every answer to `/v1/epochs` in the record, a liar's too | An epochs file in the record. That would hide a validator that serves a false or short list |
| When stakes change | When a watched validator announces the boundary block | The first block of the new epoch. A stall at the boundary would then be weighed by the old stakes |
| When a newcomer counts as voting | From the boundary on, whatever it says | Once it is seen to vote, as after a restart. A late newcomer would then excuse the delay that it causes |
| How hosts of a fleet learn of a change | They do not. Each starts its newcomers' `init` at the launch, and that waits for the proof | A new step of the keeper's protocol |
| How to aim a fault at a boundary | `boundary_faults`, timed from the blocks that are still to come | Fixed times. The boundary is rounded to a snapshot, and moves with each skipped slot |
| Where CI gets the old program | Built once from the history, unoptimized | Saved answers, which cannot show what an old program refuses; a binary in the repository |

The merchants fetch a change only when they meet a proof that needs it, so `boundary_p99_ms` includes that round trip.

The activation delay is four replay windows, which is seven minutes by default. The lab shortens the window to fit, down to 8 blocks. That makes snapshots up to 32 times as frequent, and transfers' lives short,
so such a run is harder than a real change. The load then signs less far ahead, or a transfer would spend a third of its life waiting to be sent.

## What it found

- The checker agreed with every vector of epochs at its first run, so the formats page was enough.
- **A damaged disk stopped a validator for good once its chain had had a change.** The lab flips bytes in every file, which spoilt both copies of `epochs`, and the validator refused to start. An empty disk came back unaided. Now both do.
- A node that was not serving gave `/v1/epochs`, against D25's words. The judge lets that pass as it does blocks, which cannot be verified without it, but not after a lost disk.
- In `boundary-partitions`, both validators of a fifth that was cut off across a boundary lost their next windows, the second 1.5 s after the heal (B14).

## What failed

The lab's first two runs ended on the same mistake of mine, in two places: each change lists the stakes of the keys that exist by then, and I indexed it by later ones.

Among 150 real validators, the audit did not ask a newcomer for old blocks, and the checker rightly called the record incomplete. In small runs a sample had always happened to see it starting.

Two runs of `bench-change` beside other work (load average over 250 on 32 cores) lost 784,916 and 717,590 of 2.2 million transfers. In both, latency ran away 10 to 14 s in, long before the first boundary. In the second, 169 of 268 blocks were throttled,
with workers behind and queues standing, and lives of 15 blocks then ran out. A 35 s run of the same build, window and first change was calm a minute later. A third whole run, as the load average fell to 54, answered everything but missed the target, with 1,588 ms: the worst seconds at its three boundaries had a p99 of 1,837, 1,117 and 919 ms. I blame the machine, but only a run on an idle one can show that.
