# One gate, one poll and one stall

A model's review of 0.3.0 counted seven fields that hold up a vote, six polls that each count stake, and three meanings of "stalled".
It proposed one `Blocker`, one `Poll` and one `Health`. The rule for this work was that no behaviour may change, and that what is not shorter and plainer is dropped. One of the three passed whole.

## What was merged

| step | lines added | lines removed | what it is now |
|---|---|---|---|
| The poll | 167 | 188 | `Poll` knows whom to ask next, keeps the answers and sums their stake. The roll, the inquiry, the hearsay, the awaited epoch, the lapse and the read barrier use it. Five sums of stake became one. |
| The gate | 9 | 14 | Only `Lifecycle::report` sets the phase and `serving`. Crossing a boundary had a copy of it. |
| The stall | 20 | 15 | `Progress` has `is_stalled` and `lacks_finality`. Flow control and the forwarder had each written out the second, and given it the first's name. It is five lines longer, and was kept because the name had misled. |

**The proof.** `tidewater-lab sim --digest` ran on 425 seeds, from each of the 22 ranges of `./test`, before the first step and after each. 21 ranges gave the same digest four times.
The other differs from run to run of the *unchanged* program, in seeds 78000011 and 78000013. Their traces are the same in every run and after every step, and so are the digests of its other 18 seeds.
So the run is deterministic, and the digest takes in something that is not. It hashes the `Debug` text of most commands. Which one varies was not found.

## What was left, and why

- **`enum Blocker`.** The doubts already meet in one function, `is_in_doubt`, which only `update_phase` reads. Several hold at once, and the status reports three of them side by side, so it could not use a single answer. The enum would be a second list of the same conditions.
- **Two sets of doubts.** `doubts_its_peers` is a part of `is_in_doubt`, and is also asked alone, of a fence's epoch.
- **Nonces stay outside `Poll`.** The hearsay has none, and an answer to one round of the barrier counts for the earlier ones.
- **The committee is passed to `Poll::stake`.** A lapse counts by the present committee, and the awaited epoch by its own.
- **Two meanings of standing still.** While window after window is skipped, certificates form and nothing is final. The status rightly shows no stall then, and flow control must still act. `enum Health` would have to hold both.
- **Other readers of `timing.stall`** use it as a length of time, as for a snapshot's patience. They define no stall.

**The phase is not the whole gate.** Votor and the witnesses each hold their own first slot, which only joining, a boundary and a revocation set. A doubt that arises *after* joining, as a lapse does, stops leading, timeouts, repeats and serving.
By reading, it does not stop a notar or final vote for a block that arrives meanwhile, though a comment said so. No test was written for it. Closing that changes behaviour, and would take votes away from every validator that wakes from a pause, for up to 2.2 s. It matters only if two copies of a key run, which is [known](bugs/bug-218-a-key-votes-twice.md).

## What went with the programs before 0.3.0

| what | lines added | lines removed |
|---|---|---|
| Link versions 3 and 4, and ignoring bans by peers that know no epochs | 70 | 202 |
| Slower barriers under protocol 1, a follower's words for a source with no barrier, and blaming 0.2.0 for unanswered audits | 16 | 44 |
| Joining a fifth that skips with no [pre-vote](pre-vote.md) | 11 | 17 |

These do change behaviour, and the last two move seeds.
0.3.0 wrote `# link_versions = [3, 5]` into every config. Someone may have taken the `#` away, so a range that begins too low is cut to what is spoken, and refused only if nothing is left.
The archive still notices unanswered audits, for a slow or Byzantine peer causes them too. The inquiry stays, for it serves folders that 0.2.0 stored.

## Would one downloader pay?

No. This was read, and nothing was built. The four have 2,116 lines.

| | lines | a part is proved by | the sources | the pace |
|---|---|---|---|---|
| blocks | 1,043 | the block's hash | whoever answers for the header, raced | `Pacer`, `Burst` and `Quota` |
| snapshots | 277 | its hash, from the tier above | seats, kept by delivering | the same `Pacer` and `Burst` |
| cells | 675 | a path to the cells' root | fixed by who holds which shard | a rate for each purpose |
| epochs | 121 | nothing, until the document is whole | three, each for a whole copy | 32 parts at a time |

The review guessed at 800 lines saved by "parts, by their hashes, from a set of sources". That describes only the first two, and they already share the congestion control, which is the hard part.
Merging them might save 150 of the snapshot's 277 lines, and would put an interface into the path of live blocks. Cells cannot be had from just any source, and an epoch's document has no hashes of parts without a new format.
One *budget* might pay, since each download now learns of the others only from the delay that they cause. That is a change of behaviour, and wants a forecast that shows one starving another first.
