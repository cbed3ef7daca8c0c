# 47. Documents that were false

**Found** on `136a673` by an independent attacker of the clients and the API; and by an independent reader of our own notes and failing seeds.

**How it showed.** Someone read every document against the code, and found thirteen statements that were false or stale, and two that contradicted others.

**Cause.** The code had moved on, or a limit had been written down in one place and promised away in another.

**The fix.**

| where | was wrong about | now |
|---|---|---|
| SECURITY.md | addresses having no checksum, and balances no proof | corrected |
| spec/README.md | the fence's distance, and how far votes go ahead | nine windows, and four |
| formats.md | how often a snapshot is made | rounded as the code does |
| promises.md | which promises depend on crashes; the checks' excuses; the unseen heal | corrected, and the list is longer |
| promises.md, README | that no fault could cost a right answer | made so by the fixes of [1](bug-01-restored-disks.md) and [3](bug-03-disks-in-turn.md), but for [the known issues](../../README.md#known-issues) |
| README | what it left out: lost shares, liars in a row, liars' questions | there |
| operating.md | how much lost stake stops the chain; the order of validators in the genesis | corrected |
| node.md | that a status never trails a receipt | it may |
| distribution.md | that a lost slice is always dealt again | made so by the fix of [40](bug-40-lost-slice-among-few.md) |
| checks.md | that `logged-unchecked` was caught, and `any-word-holds` by no test | the first [is again](bug-46-blind-checks.md); the second is corrected |
| [checks-that-bite.md](../checks-that-bite.md) | five kinds of failure being open | the known issues are the one list |

**Test.** None: `./test` checks links, and no program checks prose. It cost nothing.
