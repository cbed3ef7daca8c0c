# 8. Deposits hidden, and deposits credited twice

**Found** on `136a673` by independent attackers of the clients and the API, and of logs, disks and clocks.

## Two keepers of one file of books

**How it showed.** Two of [the deposits example](../../crates/client/examples/deposits/README.md) on one file both printed "credited" for the same deposits. And `books.alice` and `books.bob` were saved through one `books.draft`, so one keeper died.

**The cause.** Only a comment said that books have one keeper, and the draft's name replaced the end of theirs.

**The fix.** The keeper locks `NAME.lock`, after following links, and saves through `NAME.draft`.

**The test.** `books_have_one_keeper_and_share_no_file_with_others`, among the client's. It failed before.

**Now.** The second keeper ends with "another process keeps these books", and no deposit of 30 is credited twice. Those of `books.alice` and `books.bob` both run on.

**The cost.** An empty file beside the books.

**Attacked.** By reading only. The lock is taken before the books are read, and outlives every save. Two hard links to one file are two books after the first save.

## A gap in a follower's index

**How it showed.** On the index alone: with blocks missing from over seven hours before its last, a statement silently left out their deposits.

**The cause.** A damaged journal of the database loses blocks, while a later one keeps those that follow. A start looked for such a gap only in the last 64 eras, and a quiet chain's journal holds days.

**The fix.** A start looks for every block, from the first. To look only for each old era's last block would miss a short gap. So the rule that threw away an index which began at another height than the log has gone,
and a follower that must begin again at a later snapshot keeps its statements.

**The test.** `no_gap_hides_a_deposit` is the first reproduction, with a short gap beside the long one. Both now list every deposit. The planted bug is `old-gap-unseen`.

**The cost.** A follower's start now grows with the chain, for it reads one key for each block. A million small blocks took 0.9 s on a crowded machine, which would be 70 s for a year. Full blocks were not measured.

**Attacked.** The index, by reading only. A block's keys and its mark are one batch, a search stops at the first gap, and a statement from before the index's beginning is refused. No way to a short statement was found.
