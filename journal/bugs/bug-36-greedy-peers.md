# 36. One validator took its peers' archives, or had them read whole blocks for nothing

**Found** on `136a673` by independent attackers of the store and the archive, and of stalls, and of peers' messages.

**How it showed.** Beside one peer that kept asking for stripes, a validator got none of four old blocks, and had no share again in 150 s. Two peers that asked for old headers had 108 of another's 500 requests for a live block refused.
And a request with a true slot and a false hash had a whole block read and hashed.

**Cause.** The archive's budget went to whoever asked most often, as in [20](bug-20-drained-share.md). A header was answered by reading its block, and the read was charged afterwards to the budget for all repair.

**The fix.** The archive's server lets requests wait for 300 ms, and serves them in turn by stake. The disk has a desk of its own, with three reads under way. A header is read by itself, and a block only once its header has the right hash.

**Tests.** The archive's tests `greed`: four blocks of four, and the share in 45 s while all are short of room (42 with no liar), and in 8 or 9 s beside large validators or 40 greedy keys with 19%.
`a_header_is_read_without_its_block`, and `those_who_have_whole_blocks_read_take_no_live_repair_and_only_their_part_of_the_disk`. In `rummage`, on real processes, the reader uses 0.01 of a core, where it used 0.13 to 0.15.

**What it cost.** The first segment of an old block now waits for the read that its header used to cause. A source whose copy is damaged finds that out one request later.
Liars can still keep the reader busy within its budget, which is about 33 full blocks a second: it used 0.26 of a core in `choke`.

**Attacked.** The tests `greed` fail when requests are served or refused as they come, and the other two when a header is read with its block. The false hash had no test, and now has `neither_a_header_nor_a_false_hash_has_a_block_read`.
One key could fill the 128 places of those who wait for a read, and others' requests for that header or block were then dropped without a word. Now they wait for a read of their own:
`a_flooder_does_not_take_all_the_places_of_those_who_wait_for_a_read`.
With four reads under way, the liars' blocks overdrew the disk's budget for about as long as a request can wait, and 4 to 9 of 50 honest requests were turned away. With three, none is.
By reading, a request for old certificates is still charged as one read, however long a stretch without any it passes over.

**Faster disks.** An independent reader of the budgets ran that test with reads of 7 and 11 ms too, where it had only 17. Three of 50 honest requests were then turned away, for one had to outwait the paying for four blocks.
A request for the disk now waits for up to 150 ms, where it was 100, and none is. So a source's *busy* can come 50 ms later.
