# 42. Liars who lead in a row make blocks smaller

**Open.** It was [first seen](flow-attacked.md#what-is-not-mended) with a liar that was not kept. `smother` is that liar, written again from its description: ten keys with 19% keep each relay as busy as it lets one leader, resign, and go on into the next leader's time.

**How it shows.** Among 20, at 1,000 a second for 20 s, three of the first eight seeds had 32 to 40 blocks with a lower limit, and a p99 of 1,808 to 2,275 ms. In two of them, liars led in a row within the first eight windows. The other five had none, and at most 1,099 ms.
No honest leader was skipped there, nor among 40 at 2,000 a second for 120 s. The first record, with skipped leaders at 10,000 a second, has not been run to its end again.

**Cause, by reading.** A relay forwards at its whole pace for each leader, and for the slot before the first that is uncertified. So two keys in a row leave a queue, which relays take for overload.

**What might mend it.** Turns for leaders in the live lane of the send queue, as peers have in that for repair; or forwarding nothing for a slot that is skipped. Neither has been tried.

**Test.** `liars_who_lead_in_a_row_make_no_honest_block_smaller`, which is expected to fail.
