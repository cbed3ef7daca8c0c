# 1164. In a stall at a boundary, a member with the new trusted hash gave no block

**Fixed, unless nearly all have that hash. Found** by a model that tried to break the fix of 1008, and wrote none of the code. Release 0.4.0 gave the blocks.

**How it showed.** The chain waited at a boundary for a late newcomer. A founder restarted with the new epoch's `trusted_hash`, and said `catching_up` of every block and receipt.

**The cause** was that fix. A member whose log ends in a retired epoch gives nothing until it serves, for retired keys may have forged that log. In a stall it cannot serve.

**The fix.** A member whose log ends at the boundary asks the new committee which block is there, with the question of [1163](bug-1163-a-lost-volume-hides-earlier-ones.md). If 20% of that stake names its last block, the log is tied. A member that is in the same doubt names none. The word is not stored.

**It costs** a round trip after such a start, and nothing at other times.

**What is left.** If under 20% of the new committee runs without that hash, nobody vouches. A log that ends at the boundary proves nothing, as [1152](bug-1152-true-blocks-set-aside.md) showed.
We had meant to believe the blocks up to the announcement. But a trusted hash covers the change, and not the header that announces it, so only protocol 3's root of history ties those. And a search for a transfer reads up to the tip, so each read would need a bound of its own. That was not built.

**The tests** are in [`retired.rs`](../../crates/cli/tests/program/committee/retired.rs). `a_member_with_the_next_epochs_hash_…` was an expected failure, and `members_that_all_have_the_next_epochs_hash_…` is one.
