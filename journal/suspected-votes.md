# What readers suspected of votes, restarts and stalls

Those who hunted for forks and hangs left six suspicions, from reading alone. Here is what became of each. *Run* means that the test was run again for this page.

| suspected | verdict | how it is known |
|---|---|---|
| A fetched block that is judged invalid is never looked at again, and two validators may judge it differently | Its one known cause was [bug 17](bugs/bug-17-colliding-fingerprints.md), which is mended | Only read. A block is judged by its signatures, its parent's header and the ledger after that parent, which are the same for all. A parent that cannot be built on gives no verdict |
| One that has resumed votes on, though a later certificate shows its log to be old | Real, and [mended](bugs/bug-13-foreign-folder.md#two-copies-of-one-key) | Run: `one_that_has_resumed_on_a_false_word_stops_…`, and `one_that_was_falsely_confirmed_stops_voting_…` in the simulator |
| An attestation waits for no sync, and a leap gives up blocks that are not known to be final, so a block could be lost | Neither shown nor ruled out | Read, and tried without success: see below |
| Among 1,200 a heal may never show in pings | [Mended](bugs/bug-24-stall-feeds-itself.md): an answer counts for longer than a round of probes | Run: `among_1200_the_probes_show_a_heal_…`, with ticks of 30 ms |
| Settling a long stretch is quadratic | Real, and [mended](bugs/bug-24-stall-feeds-itself.md) | Run: `a_stretch_is_listed_once_…` |
| Few validators ask a leader for a lost slice, so among 1,200 that would seldom be in time | Only a validator with six peers or fewer asks the leader. Where there are many relays, [the leader deals the slice again](bugs/bug-40-lost-slice-among-few.md) unasked | Run among 24, with 0, 1, 8 or 24 pieces let through: no window lost in 20 cases. Among 1,200 only read |

Two more were suspected of the fix for [a certificate that rots](bugs/bug-23-split-vote.md#a-certificate-that-rots). Both were run, were real, and are mended, with [bug 57](bugs/bug-57-claim-before-a-fence.md).

## A leap beside attestations that are not synced

Both halves are true. But the honest voters for a block, who hold over 40%, have synced it. To lose it, every one of them must leap over it while it holds it, and every honest validator that took it as final must lose power before its next sync.
A voter has executed the block already, so it should take it as final long before a snapshot is certified and fetched. Even then the snapshot has the balances: the loss would be of history and of old receipts.

It was tried in the simulator: a minute without finality, syncs of 900 ms, two of five validators that take 300 ms over each final block, and then a crash of two others. In 24 seeds nobody leapt, so that shows nothing either way.
In each, a slot waited 2.0 to 2.2 s and the oracle objected. Those delays were put in by hand, outside the plan that it judges by, and its objection was not looked into.
A second try had a stretch of 150 s, and had all retain only four blocks. The slow two fell some 200 blocks behind, and in 8 seeds still neither leapt. The oracle had no objection in the 45 s that it watched after the stretch.
