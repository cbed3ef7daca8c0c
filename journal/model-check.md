# Model-checking the real voting code

**The problem.** Skipping ahead and the restart fence are ours, so the white paper's proof does not speak of them. And a
model in another language would say nothing of mistakes in our code.

**The choice.** Explore `Votor` itself. Whole validators as states were not tried: each may hold any subset of some
thirty messages. A state is instead just the votes cast, and each step rebuilds a validator from its log. That makes
restarts part of every step for free. Each step adds one vote, so a search needs only two levels in memory. That, and
remembering the real code's answers, is why the search is a page of our own and not a library.

[spec/README.md](../spec/README.md) has the bounds. The largest run, 57 million states, took about a minute and a half on
8 threads of a shared, busy 32-core Xeon. It found no bug in `Votor`.

**Wrong guesses.**

- I expected four honest validators over two slots to suit every test run. That is the 57 million. Three validators over
  three slots was stopped after 2.5 million states, with its levels still growing.
- I took the reduction to be exact. The random walks showed a vote that it missed. The model gave a validator a block's
  header only when asked, so a skip-fallback vote always came out before a notar-fallback vote that was due at the same
  moment. A validator that has the header already casts them the other way round. The model now tries both, which took one
  run from 125,233 states to 134,985. Since then 9,500 walks have found no other gap. That is evidence, not proof.
- The first quick sizes all crossed a window boundary or had one slot. Two planted bugs got through, for they need two
  slots of one window. With stakes of 21, 20, 20, 20 and two blocks, no state is stuck even without `SafeToSkip`; that takes
  27, 27, 27. Both sizes were added.

**Planted bugs**, one at a time, against the quick sizes and against `tests/rules`:

| bug | the model says | rule tests |
|---|---|---|
| certificates at 59% | `Fork` | caught |
| fast finality at 79% | `Bypass` | missed |
| `SafeToNotar` at 39% | `Bypass` | missed |
| `SafeToSkip` at 39% | `Bypass` | missed |
| no `SafeToSkip` | `Stuck` | caught |
| a final vote after a fallback vote | `ConflictingVotes`, `Bypass` | caught |
| a fallback vote after a final vote | `ConflictingVotes`, `Bypass` | caught |
| `SafeToNotar` without the parent's certificate | `Bypass` | caught |
| a notar vote without one for the parent | `Bypass` | caught |
| `ParentReady` without skip certificates | `Bypass` | caught |
| restored votes do not bind | `ConflictingVotes` | caught |
| no `trySkipWindow` before a fallback vote | missed | caught |

The model misses the last because its timeouts always fire in the end, and skip the window anyway.

**The fence.** The margin of nine windows is right, and eight fails. The model made the assumption exact: answers from
over 60% meet a certificate's signers in just over 20%, so liars and forgetful answerers share that 20%. An asker that has
lost its disk and counts its own answer is one of them. With stakes of 27, 27, 27 and a liar of 19, that alone breaks it.
