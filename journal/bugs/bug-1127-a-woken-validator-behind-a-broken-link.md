# 1127. A woken validator behind a broken link does not help a chain that needs it

**Found** by a model that tried to break the fix of [1007](bug-1007-signing-beside-a-copy.md), and wrote none of the code.

**How it showed.** Of four equal validators, one was cut off for 40 slots, and another died. The first came back, but for its link to a third. No block came in 45 s. Release 0.4.0 went on.

**The cause** is that fix. The validator signs nothing until 60% has said that no copy of its key has voted. Votes get round a broken link in certificates. Those answers are unsigned, so they cannot.

**Open.** It ends when the link is mended or stake returns. A validator that restarts has always waited for the same 60%. A deadline, also one only for stalls, would bring 1007 back, for a copy may vote in the stalled slot. That bug was the worse. The fix left to try is a signed answer that a peer can relay.

**The test** is `one_that_wakes_helps_a_chain_that_needs_it_though_one_of_its_links_is_broken`, an expected failure. It first shows that the chain goes on after a short pause.
