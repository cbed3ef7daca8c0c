# 328. `tidewater validators` showed a dead validator as having just voted

**How it showed.** A node that had restarted said "1 s ago" of one that had been dead for 31 s. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** Each certificate was dated when it was seen, also old ones from the log or from peers.

**The fix.** A certificate counts only if it is news, by the rule that the status's `silent` already used.

**The test.** `old_certificates_show_a_restarted_node_no_vote_of_a_dead_validator` fails without it.

**The cost.** After a restart in a stall, a live member that sends no vote is "none seen".

**After a pause.** A model that tested the fix, and wrote none of it, paused the node that is asked while another died. It showed a vote of 1 s ago for one of 27 s, for votes were dated when they were read.
Now what is read within 2 s after a silence of three slots is dated at that silence's start. Votes and certificates each have their own silences. `a_node_that_was_paused_shows_no_new_vote_of_a_dead_validator` was expected to fail, and passes.
The cost: for those 2 s a live validator's last vote is shown as too old, and in a stall by up to about 3 s.

A second pause used those 2 s up, as another model that tested it found. Most of a pause no longer counts: `a_second_pause_does_not_make_…`.

To date a vote by its slot was the other way. But skipped slots have no fixed length, and blocks' dates leap after a stall.
