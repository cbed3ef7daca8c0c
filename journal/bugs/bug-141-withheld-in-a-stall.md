# 141. One that has lost its disk withholds blocks in a stall

**Open.** The check of the promises found it on `e47e454`.

**How it showed.** In `chaos@775761` a validator was emptied while the chain stood. It fetched a snapshot, and the blocks up to the tip. It was restarted on that disk, and for 20 s said `catching_up` to every request for a block,
also for the tip, and for one that it had given before it was emptied. That ended 3 s after enough stake was back. It breaks B4, which holds in a stall too. Other validators gave the tip meanwhile.

**The cause.** It is meant to. One that knows that its disk was lost [gives nothing until it serves](bug-89-served-while-waking.md), and it cannot learn that it has caught up until 60% has said how far the chain has come. A restart does not end that, for it still lacks its log.

**No fix was tried, for the promises conflict here.** B18 and D25 ask for just this refusal. The judge excuses a life that began on an empty disk from B4, but not the next one, in which it also counts any block as a break of D25.
A final block proves itself, so to give it would be safe. But that would trade one broken promise for two. The judge was left as it is.

**The test.** `one_that_has_lost_its_disk_gives_the_blocks_that_it_has_fetched_in_a_stall`, in [the program's restarts](../../crates/cli/tests/program/restarts/known_issues.rs), is expected to fail.
