# Bug 1240: one client used up an overload's ration, and kept it on

**Found by** a model that tested the fix of [bug 1047](bug-1047-an-overload-collapses.md), and wrote none of it. It was in no release.

**How it showed.** From 9 to 21 s after an overload of 3 s, a third of a shop's transfers were `busy`, while one other client sent a few good transfers and many forgeries.

**Cause.** The API counted a merchant's lines against the ration before their check, whatever became of them. Each refusal for want of ration prolonged it. A hot sender's `busy` from a full machine also set it to nothing.

**Fix.** The machine counts, and reports its count with each batch of verdicts. A transfer counts if it is new and funded, and its sender has less than its fair share pending, and less than 256. What a sender has beyond that does not shrink the next ration either. While unjudged lines could use up the ration, others wait in their queues, where good standing goes first. None of the shop's 546 transfers is now `busy`.

Giving back what proved forged would not do, for others would be refused during the check. A transfer that would count does so even if the machine calls it `busy`, or a crowd could be checked without bound.

**Cost.** Not settled. Six validators on two or three crowded cores were offered 66,000 or 50,000 a second for 14 s. Both builds checked about as much, by their checkers' time, and neither drained in the few seconds allowed. The first three pairs ran in turn and the others at once. The later build had other changes too, and was lower in five of six. Its batches may be smaller.

| final, in thousands a second | | | | | | |
|---|---|---|---|---|---|---|
| before | 17.3 | 26.6 | 19.1 | 18.7 | 6.7 | 13.2 |
| after | 16.9 | 8.1 | 15.7 | 12.0 | 9.8 | 11.6 |
| cores that a validator got, before; after | 0.25; 0.25 | 0.31; 0.19 | 0.28; 0.27 | 0.26; 0.21 | 0.18; 0.20 | 0.23; 0.24 |

**Limit.** A client with many funded accounts is an overload like any other, and can use up the ration.

**Tests.** `forged_and_repeated_lines_use_up_no_ration` failed without the fix. See also `neither_repeats_nor_what_a_sender_has_beyond_a_pile_use_up_a_ration` and `lines_that_the_machine_does_not_count_have_nobody_refused_and_keep_no_ration_on`.
