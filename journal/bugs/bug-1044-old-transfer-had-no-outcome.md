# An old unpaid transfer got no outcome at a follower that keeps less

**Who found it.** A model that used 0.4.0 as an exchange, a shop and an issuer would, and wrote none of it.

**How it showed.** The follower had begun from a snapshot, and lacked the blocks of the transfer's life. Each `submit` or scan waited out its timeout, so no new payment could ever be signed. With `--till` the expiry was proven in 1.2 s.

**Cause.** Such a follower says `unavailable`, and the client began its proof only on the word `expired`.

**Fix.** It begins on either word, and after a transfer's usual life with none. The finder proposed 10 s for that, but in a stall every waiting payer would then hold one more request at each node. The follower's answer stays: it does not know that the transfer expired, and a false `expired` makes a sender pay twice.

**Cost.** A payer who has waited a minute asks for the block at its last height.

**Test.** `an_old_unpaid_request_is_proven_to_have_expired_at_a_follower_that_lacks_the_blocks_of_its_life`.

**TypeScript** had the same fault. After `unavailable`, or 24 slots with no outcome, it begins its proof once some node says that the last height has passed. All waiting payments share that one question, so a stall holds no connection for them.
A model that tested the clients also saw `receipt(id)` of an unpaid id take its whole timeout at validators that had dropped blocks, for `expiry_needed` was not taken as a refusal. It now ends at once, and says to give `{ id, expires }`. The last three tests of `hostile-answers.test.ts` show both.
