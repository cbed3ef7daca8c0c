# 1025. A paused client dated old answers from its waking

**Found** by a model that tested the clients, and wrote none of them. A review of the design added the batch.

**How it showed.** A client was stopped while a status was on its way, and woken after a whole change. It then took a forged receipt, with no request to either honest node. A batch checked only its stream's first block.

**The cause.** A survey was dated from its end, and a call that had waited for one never looked at its age.

**The fix.** A [lease](bug-1023-the-lease.md) is dated from its survey's start, on the longer of two clocks. One that has ended on arrival is void, and gives no grace. `Client::complete` looks at it after each answer has come, and so for each block of a stream.

**What it costs.** Two readings of the clocks for each block, and another survey after a long pause.

**In TypeScript.** A TypeScript lease is dated from its survey's start, and a grace from the request for its page. Each block of a batch's stream passes the door. Test: `after a sleep, the next receipt of a stream waits for a new lease`.

**The tests** in Rust are `a_client_that_is_paused_during_a_survey_asks_again` and `a_batch_that_is_paused_after_its_first_block_asks_again`.
