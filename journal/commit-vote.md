# The commit vote

**Not shipped.** It is safe as far as the model check goes, and gains 31 ms of the p50 and 52 of the p99. But it breaks the two seconds. [The patch](patches/commit-vote.patch) applies to `0a8df19e`.

**The problem.** A block crosses three rounds: attestations, notar votes and final votes. The wires and the clock alone then cost 354 / 572 ms at 200 ms slots, so [no quicker stage](nearest-quorum.md#what-is-left) can meet 350 / 560.
The attestations already leave one block to vote for. So a first sketch cast the final vote with the notar vote. It had two faults. That vote names no block, so safety came to rest on the witnesses, who do not sync. And a leader could hold a slot for eight seconds.

## One vote, and a threshold

A final vote that names the block, and always leaves with the notar vote, is the notar vote. So the patch adds no vote. **It makes a block final on notar votes of `T`%,** where today that takes 80, and moves the fallback rules so that this is safe. `X_COMMIT` sets `T`.

| rule | today | with `T` | why |
|---|---|---|---|
| SafeToSkip: first votes against the best block | 40% | 120 − `T` | The rest and the liars are then under `T`. |
| SafeToNotar: votes for the block | 40% | 120 − `T` | No other block can have `T`. |
| or, with the skip votes at 60%, votes for the block | 20% | `T` − 60 | With fewer, the honest who run reach SafeToSkip. |

Under 20% may all be liars. So such a block must be held, which was so already, and in a window's first slot its parent must be ready here. Liars can show a voter more blocks, so it may cast more fallback votes.
At 80 these are today's rules. At 60 they are the commit vote: a voter is bound, and the others must follow it, however small it is. Between the two, those who must be followed hold `T` − 60% at least, which was meant to keep the two seconds.

## The model check

It runs the patched Votor with a liar of 19%, lying leaders and restarts, and knows nothing of witnesses when it looks for `Fork`, `Bypass` and `ConflictingVotes`. It found none.

| `T` | one slot, of two sets of stakes | 41, 20, 20 within a window | across a window's end | on the thresholds' edges |
|---|---:|---:|---:|---|
| 60 | 2,877 states | 29,396 | 953,043 | not run |
| 65 | 3,538 | 54,934 | 1,291,983 | 46, 31, 4 and 45, 32, 4: 4.6 million; two more sets were not run |
| 70 | 3,538 | 54,934 | 1,291,983 | not run |

**`Stuck` had to be weakened.** It now lets a validator fetch a block that an honest one voted for, and excuses a slot whose honest votes name two blocks. Today 81% get past such a split by themselves. Below 80 they need not, so progress would rest on the witnesses even with nobody down.
The models of restored logs and fences, and the rules' own tests, were not run with a lower `T`.

## What it gains, and what it breaks

These are forecasts of 40 validators on five continents, on seed 1, one run each. The gain is at 300 a second and 200 ms, for 30 s.
The attack is `last-moment` by 19% with a fifth dead, at 40,000 a second and 400 ms, for 14 s. `X_FEW` is the stake that it gives its block to.

| `T` | p50 / p99 | `X_FEW` | the slowest certificate under attack | transfers unanswered |
|---|---|---|---|---|
| 80 | 401 / 634 | unset: a fifth | [2,106](bugs/bug-750-full-block-at-the-last-moment.md) | none |
| 70 | 395 / 593 | 10 | 1,276, but the attack missed: each struck slot was skipped | none |
| 65 | 370 / 586 | 5 | **3,919** | 140,308 |
| 60 | 370 / 582 | 2 | **4,087** | 183,492 |

**We guessed that 5% of holders would be enough, and they are no better than 2%.** Among 40, either is one or two validators. Each serves 32 MB/s, and two dozen others need 3.8 MB each. Even today's fifth was over the edge.
The gain is there only while `T` is under the stake of the two nearest regions, which is 68% in this profile. So no `T` is likely to have both.

## What a release would need

- **Holders that deal the block to relays again,** so that the time does not depend on how few they are. Relays would then forward for others than the leader, which needs an allowance that liars cannot spend. It was not built.
- A claim of its own, so that the certificate at 80% still forms. The patch lowers that certificate's threshold instead. Every client would have to verify the new one.
- An attack by someone else.

Voting only for a block that came through enough relays would not mend it, for the leader chooses the relays.
