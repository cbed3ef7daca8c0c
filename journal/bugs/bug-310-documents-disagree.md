# 310. The documents contradicted each other in 20 places

**How it showed.** Two pages, or a page and a shipped file, said different things. It was found by a model that listed the promises, and wrote none of the product.

**The cause.** Pages were not rewritten when the product changed, or one left out a condition that the other gave.

**The fix.** Each was settled by what the product does.

| the subject | settled so |
|---|---|
| A key in UTF-16 | Python did less than promised. It now decodes with the program's library |
| A remount after a failed sync | It is needed only once the anchor is lost too. The guide says that |
| `fee()` | It is the most, unless all who answer hide a change. All four places say both |
| Names are resolved once | They are resolved again. The unit's comment was old |
| A balancer and `/health` | Prefer healthy nodes, and use all when none is |
| A follower's sources | Five or seven |
| A crowd and old receipts | Receipts have their own readers. A crowd that asks for old receipts is like as many clients, which is a listed limit |
| `NotDropping` | Nothing is dropped until a disk is short, so the hour counts from then |
| Dates after a stall | The known issues link to the figures |
| A wrong clock | The guide adds that `init` needs it past the genesis's start |
| Unknown fields | Clients ignore them, and `verify` refuses them. The format says both |
| A payout pays exactly once | It does since [it has an id](../payout-identity.md). The guide gives the limits of journals of 0.2.0 |
| The time of a start | It grows between checkpoints only |
| 40% or over 40% | Over |
| 16 or 64 slots of first-round votes | 64 |
| Examples with 34% and 60% of the stake | They have 17%, but for the trial of three, which says so |
| The end of a turn on a small MTU | The guide has the changelog's exception |
| The last block after all lose power | It is final again once the chain resumes. The wait for operators is a listed limit |
| A certificate always within 2 s | The promise stands, and the misses are bugs 296 and 297 |
| No proofs from an old or empty disk | The promise stands, and that is bug 294 |

**The test.** `test_a_key_file_is_read_as_editors_save_it_and_only_if_private` fails without Python's fix. The rest are words.

**The cost.** None.
