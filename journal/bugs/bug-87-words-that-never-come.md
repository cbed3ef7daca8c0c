# 87. Restarts grew the wait for words that would never come

**How it showed.** An independent tester of the votes found it, in attacking the last fix of [bug 39](bug-39-unseen-heal.md). Of five honest validators, 18% was down, and 24% was killed and started again each time that a certificate came.
After about fifty restarts a slot took 7 to 15 s, with 82% voting, a healthy network and no liar. Before that fix it never took over 0.4 s. No answer was wrong.

**The cause.** That fix took it that words are never overdue on a healthy network. But one who has resumed gives no word in the windows that it forfeits. The others held a sealed block with the words of 58%, and each timeout made the next wait longer.
The one who had resumed voted to skip those windows, but 24% is too little for others to follow.

**The fix.** While timeouts are stretched, a validator gives up on overdue words once the slot is *spoilt*: a fifth has voted to skip it, and those who are neither among them nor silent are too few to notarize a block.
The same rule already skips coming windows. Liars are too few to bring it about. With no liar, and 80% voting, one whose word is needed has over a fifth. No format changed, and nothing changes while timeouts are plain.

**The test** is `restarts_of_a_needed_validator_leave_slots_within_two_seconds` in [`crash_loop.rs`](../../testing/sim/src/attacks/crash_loop.rs). Without the fix the 24th restart took 2.2 s, and from the 47th on most took 47 s. With it the longest of 400 takes 1.4 s.
The tester's own case, run once with real processes, took at most 0.5 s in 101 restarts.

**The cost.** The wait still grows, and only its use is cut short. So in such a loop a window takes up to 1.4 s, where it takes 0.9 s with plain timeouts.

**Considered, and not built.** The wait could grow only when the missing words do come, late. But a liar can give its word late at will. And on very slow lines honest words come after their slot is forgotten, so the wait would not grow where it must.

## What stays open

[The signing state](../signing-state.md) has since mended all of this, and replaced the fix above.

A slot does not look spoilt if the one who restarts has under a fifth, or is needed only because liars who are heard keep back their words and votes. Dozens of restarts then still make slots long.
Two tests in `crash_loop.rs` are expected to fail. In one, 30% is down and 15% restarts. In the other, 12% is down, 19% withholds and 12% restarts. In both a window takes 9.2 s after 32 restarts, and about 24 s after 40.
Both have over a fifth down, if the one who restarts is counted.

At first they only allowed a window 8 s, which a reviewer found too loose. Now each slot also has 2 s, at both honest validators that stay up: from when all earlier slots are certified, or from when the restarted one votes again if that is later, as in the promise.
They fail after 25 and 26 restarts, and both pass all 100 if the wait for words is never stretched.
Timed from the crash itself, the second failed at the second restart, and for another reason. The liar says that it is ready, so the restarted one waits 2 s for a fence before it resumes, and such a slot takes 2.3 s. That wait is a row of its own in known issue 41, beside [the wait in a long stretch](bug-41-other-misses.md#stake-that-returns-to-a-long-stretch), and `one_that_is_needed_beside_a_liar_…` shows it.
In the check's `chaos@476672`, on `70c2f6e`, such a validator took 5 s to resume, and an outcome 6 s. That fits two waits of 2.2 s, for a fence to be set and for a certificate on the way, but was not traced.

### What was tried

| attempt | the first test | the second | why it lost |
|---|---|---|---|
| The wait for words grows by 16 steps at most, to 2.2 times | passes | passes | It brings bug 39 back. With the slow lines of `prompt_liar.rs` at 1,200 ms, the two tests that hide under a fifth get no honest leader's block. With no cap both pass |
| While pings are prompt, a validator gives up on overdue words once those who skip or are silent leave under 60%, however few skip | passes | fails, as before | Silence alone could then end every wait, after the last resort too. Among 1,200 it is only an estimate, and the rule was not tried there. We did not risk a halt for a case that the promise does not cover |

We see no rule that mends the second and keeps the fix of bug 39. The others hear 12% vote to skip, miss 12%, and wait for the words of 19%.
If that 19% lies, and delays its pongs too, no wait helps. If it is honest and slow, and the 12% who skip lie, only a longer wait does. Until the words come, the two look the same, and a liar can send its word just after each timeout.
