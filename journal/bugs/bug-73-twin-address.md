# 73. A stranger's dust stopped an account's statements

**How it showed.** An independent tester of the clients paid, in 32 blocks running, an address whose first 12 bytes were those of a victim. `tidewater statement` and TypeScript's `statement` then never got past those blocks, at any follower.

**The cause.** The index was keyed by the start of an address, and a receiver need not be a key. A page ends after 16 blocks that the index names, so these were empty and short. Since [bug 30](bug-30-clients-hung.md), clients take such a page for no answer.

**The fix.** The key is the start of the address's hash. The new keys are of new kinds, so neither an older build nor this one takes the other's blocks for indexed.

**The tests.** `payments_to_an_address_that_is_nearly_another_do_not_fill_its_pages` and `the_keys_of_an_older_build_hide_no_deposit`. Both failed before.

**The cost.** Two hashes for each transfer, which were not timed. After the upgrade a follower indexes its chain again, and its pages trail until it has. The old keys go on taking room.
A follower with `--retain-blocks` fetches each dropped block for that, one at a time, and drops no more meanwhile. Another tester measured 9 blocks a second at a round trip of 100 ms, which is 28% of the chain's age. So start a new one beside it.
