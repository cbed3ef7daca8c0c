# 35. A client that asked for one old receipt stopped the archivist

**How it showed.** One address asked for the same old receipt about 200 times a second. Other clients waited up to 7.5 s for old blocks. The validator fell 20 blocks of 30 behind in coding its shares, so its peers could not drop theirs.

**Cause.** Each question hashed the whole block again, which took 20 ms. And the thread took 64 questions before each turn, in which it codes one stripe.

**The fix.** A block that has been rebuilt is kept for as long as it is asked for, up to 32 MiB of them. The thread takes four questions for each turn.

**Test.** `a_block_that_clients_keep_asking_for_is_hashed_only_once`. No test covers the four questions.

**The first reproduction now.** The archivist's thread used 0.2 s for 5,400 requests, where it used 27.4 s. Another client got all of its 99 answers, in 0.35 s at most. No block was left to code, and the peer had dropped 30.

**What it cost.** Up to 32 MiB of memory while old blocks are asked for.

**A sibling, which the check from outside found.** In `greedy-clients` one address asked for bundles of a snapshot on 300 connections. Each held room for an answer while it waited for the line, so five validators of six
said `busy` to recent blocks for 10 to 13 s, and both followers fell behind. Bundles now wait there four at a time. `a_crowd_that_downloads_a_snapshot_leaves_room_for_blocks` fails without that.
It costs nothing but that a bundle is `busy` once it has waited 3 s for its turn.

**Attacked.** At first they waited one at a time. Then each bundle waited for a whole round of those who read blocks, and a follower that starts from a snapshot got a quarter of its part of a busy line.
Four is what one follower asks for at once. `one_who_reads_blocks_leaves_a_snapshot_its_part_of_the_line` fails with one. Several followers that start at once share those four.

**What stays open.** The eight seats for questions are not shared out by client. Nor are the room and the line: a crowd that asks for whole blocks delays other readers of blocks, and one that asks for bundles delays a follower that starts from a snapshot. `one_client_leaves_room_for_the_questions_of_another` is expected to fail.
