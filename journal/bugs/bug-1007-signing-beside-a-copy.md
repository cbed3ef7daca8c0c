# 1007. A validator that woke beside its copy signed before 60% had answered

**Found** by a model that read the project's records, and shown on real processes by another. Neither wrote any of the code.

**How it showed.** A frozen validator was replaced, and then woke. It could reach only a peer that the replacement could not. It voted while it was still asking whether a copy had, gave the question up after 2.2 s, and convicted its key within 7 s.

**The cause.** The question only set the phase, which neither Votor nor the witnesses read. It had a deadline, and was raised at the next tick.

**The fix.** The gap is looked for at each certificate and each boundary. From then until 60% has answered, Votor is held in both epochs, no word is given and no block begun. There is no deadline, and a new epoch's committee is asked anew. Afterwards Votor casts what is still due.

The finder's script then still saw one vote, 0.35 s into the question. A guess that old votes were being resent was wrong, and was undone. A trace of all that the validator sent showed no vote after the gap. The script reads `last_vote_ms` from the peer's `/v1/members`, which was kept for 500 ms, so that a vote from before the gap seemed later. That table is now kept for 0.4 ms a member, which is as before among 1,200.

**What it costs.** One round trip of votes after a pause of six windows. With over a fifth away, liars who vote and never answer can keep such a validator waiting until stake returns. They could stall that chain anyway.

**What is left.** A first machine that can reach under 60% waits for good, and does not say that its key is taken. The rest of K1 stands.

**The test** is `one_that_wakes_from_a_long_pause_signs_nothing_until_sixty_percent_has_answered`.
