# 28. One bad page of `heights` stopped a validator, and a follower never mended it

**Found** on `136a673` by an independent attacker of the clients and the API.

**How it showed.** With 4 KiB of `heights` zeroed below the checkpoint, and a client that kept asking, a validator stopped within 10 s with "the disk has fallen 1024 MiB behind", at every start.
A follower answered `unavailable` for those blocks, and for every statement that needed one, for ever.

**Cause.** A block reads as damaged until its new copy is written, and each such read queued another copy. The archivist's own rebuilding was such a read, 140,000 times a second.
The follower looked for a damaged block's height in its own rows, and gave up if the next was damaged too.

**The fix.** Lost rows now [come from the log](bug-10-lost-heights.md), with no peer. For blocks that must still be fetched, a validator writes one copy of each in a second at most,
and its archivist begins one mend in 20 ms. A follower whose rows do not give the height has its sources prove it.

**Tests.** `readers_who_find_a_block_damaged_while_its_copy_waits…` in the validator, `a_block_that_is_reported_again_and_again…` in the archive, and
`a_run_of_rows_that_the_log_has_lost_too_is_fetched_again` and `a_bad_page_in_any_file_heals` in the follower.

**Now.** In the first reproduction both serve the block, and stay healthy, with no restart. Real validators and followers were also started with a flipped bit, and with a page that could not be read, in each kind of file:
`heights` and the log below a checkpoint and above it, a checkpoint, a run of ids, the label, `synced`, a share and the index's journal. A client kept asking. All 40 cases healed, within 26 s. The blocks were nearly empty, and none had been dropped.

**What it cost.** Such a follower makes one more request for the block, whose answer holds the block's whole proof. A copy that is itself damaged waits a second for the next.

**Attacked.** The fix had made a new bug. A slot's proof does not come in pages, so a follower never mended a block with over about 40,000 more before the next certificate.
It now asks its own rows for the height first, and `so_is_one_whose_proof_is_too_long_for_one_answer` failed before that. A block so deep in a stretch still stays damaged if its row, its entry and the next block's are all lost too.
