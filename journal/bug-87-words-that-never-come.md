# 87. Restarts grew the wait for words that would never come

**How it showed.** An independent tester of the votes found it, in attacking the last fix of [bug 39](bug-39-unseen-heal.md). Of five honest validators, 18% was down, and 24% was killed and started again each time that a certificate came.
After about fifty restarts a slot took 7 to 15 s, with 82% voting, a healthy network and no liar. Before that fix it never took over 0.4 s. No answer was wrong.

**The cause.** That fix took it that words are never overdue on a healthy network. But one who has resumed gives no word in the windows that it forfeits. The others held a sealed block with the words of 58%, and each timeout made the next wait longer.
The one who had resumed voted to skip those windows, but 24% is too little for others to follow.

**The fix.** While timeouts are stretched, a validator gives up on overdue words once the slot is *spoilt*: a fifth has voted to skip it, and those who are neither among them nor silent are too few to notarize a block.
The same rule already skips coming windows. Liars are too few to bring it about. With no liar, and 80% voting, one whose word is needed has over a fifth. No format changed, and nothing changes while timeouts are plain.

**The test** is `restarts_of_a_needed_validator_leave_slots_within_two_seconds` in [`crash_loop.rs`](../crates/sim/src/attacks/crash_loop.rs). Without the fix the 24th restart took 2.2 s, and from the 47th on most took 47 s. With it the longest of 400 takes 1.4 s.
The tester's own case, run once with real processes, took at most 0.5 s in 101 restarts.

**The cost.** The wait still grows, and only its use is cut short. So in such a loop a window takes up to 1.4 s, where it takes 0.9 s with plain timeouts.

**Considered, and not built.** The wait could grow only when the missing words do come, late. But a liar can give its word late at will. And on very slow lines honest words come after their slot is forgotten, so the wait would not grow where it must.

## What stays open

A slot does not look spoilt if the one who restarts has under a fifth, or is needed only because liars who are heard keep back their words and votes. Dozens of restarts then still make slots long.
Two tests in `crash_loop.rs` are expected to fail. In one, 30% is down and 15% restarts. In the other, 12% is down, 19% withholds and 12% restarts. In both a window takes 9.2 s after 32 restarts, and about 24 s after 40.
They allow a window 8 s, for it has four slots. Both have over a fifth down, if the one who restarts is counted. No fix has been tried.
