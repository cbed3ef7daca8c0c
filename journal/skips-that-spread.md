# One skipped window must not cost the next

**The problem.** Among [1,200 real validators](twelve-hundred.md) that were short of processor, two honest leaders in a row were skipped. A forecast of 16 validators, each with one worker 10 to 30 times slower than
measured and offered 8,000 transfers a second, skipped up to five in a row, though their blocks had by then shrunk to what the machines could check.

We printed what each validator was waiting for when it gave up. It had all the new leader's slices, and had checked none of them. Its worker was still on the window before. The fastest fifth of the stake had voted for those
blocks, which made them *wanted*, for a notar-fallback vote. But skip certificates already led past that window, and [then no such vote is cast](healing.md). The rule that wants a block had not been told.

Now both ask the same question. Each row is ten seeds, 11 to 20, for 25 s.

| | honest slots skipped, mean | seeds with any | most leaders in a row | final a second, mean |
|---|---|---|---|---|
| before | 9.9% | 6 | 5 | 3,736 |
| **no block is wanted in a slot that is passed** | 3.0% | 6 | 2 | 3,962 |
| and workers who are behind retreat at once to twice the most that they have carried (efd0f28) | 0.9% | 2 | 1 | 3,934 |

The first window is lost because a capacity that was never tried is 24,000, and may only halve in a slot. The third row cures most of that, and we took it out again. On a quiet chain, liars whose bad votes keep the workers
searching for a slot could then take every capacity down to 250, and it needs half a minute to grow back. Machines that can check a third of a block or more need two halvings at most.

## Tried with no gain

- **Judging a spared validator by the end of a block,** and not by its oldest job, so that very slow machines never hold blocks down while the others keep up. With 30% and 37% of the stake ten times slower, the figures were
  the same to the millisecond on three seeds of four. Those machines did not report anyway. The waits came of their turns as leaders. Not committed.
- **Halving the slow start's limit in a stall,** and not only the reported one. The same figures again: the reports were already the smaller. Not committed.

## Not built: each checks three fifths

Signatures are half of a validator's work. Lay the stake out on a circle, and give each transfer an arc of 60% to check it. Any certificate has over 40% of honest voters, so one of them is in every arc. That saves two fifths
of the checks, with no appeal to odds. A validator that has voted would check the rest only if the slot is late, and cast a skip-fallback vote if it finds a forgery.

But today it takes 60% of the stake to make a forged transfer final, and then it would take 20%, on a healthy network. We would not sell that for a fifth of a processor.
