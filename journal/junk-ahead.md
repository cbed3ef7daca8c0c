# Junk in slots that have not begun, and bans that end

**The problem.** Relays took pieces for any slot from twenty behind to sixteen ahead. A liar could spend all its coming slots during an honest
leader's turn. It could also sign one header in many ways, and each piece under a new signature cost a check on the thread that votes.

**Signatures.** We check the first signature of a header and no other. The root vouches for the rest of the pieces, and a relay passes on only those
under the signature that it checked. That removed a branch.

**Early pieces.** Three ways were weighed.

| option | against it |
|---|---|
| drop them | A liar who leads before can hide its last slice from most relays, who would then drop the honest leader's first slices. |
| a token bucket for each leader | It bounds the rate, not the time, so the junk still lands on another's turn. |
| **keep them unchecked until the slot before has ended** | Some memory, which is bounded for each sender. |

Real processes on twelve shared threads, one run each, with and without the change on the same commit:

| scenario | p99 before / after | honest slots skipped | cores a validator |
|---|---|---|---|
| `resign`: 6 validators, 200/s | 3,338 / 1,161 ms | 1.9% / none | 0.55 / 0.15 |
| `amplify`: 30 validators, 300/s | 1,624 / 1,253 ms | 2.7% / none | 0.11 / 0.12 |

What remains of the p99 is the liar's own windows, which have no block. A liar can still send a window's allowance at its very end.

**Bans** now last ten minutes. A first attempt only emptied the list, and the test still hung: the peer's bad votes were still in the pool, and their good
copies were dropped as repeats. So a signature that has been struck out may be replaced.

**A cursor that liars could pin.** Asks and resends began at the first slot without a certificate, and liars could leave one for good. They now begin at the
ready window. That fix alone made 11 of 1,400 [sieges](sieges-and-slow-events.md) slow, for the old cursor had also fetched the certificates that name a returning
validator's missing blocks. Those are now searched for apart, from a random start, so no gap can hold the search. And a window counts as ready
once a block in it is certified, so a validator that returns does not first walk through all the windows before (seed 900070, 2.07 s).
