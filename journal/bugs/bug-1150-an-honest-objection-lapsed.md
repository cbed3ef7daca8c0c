# 1150. A replacement machine dropped an honest objection, and served a forged chain

**Found** by a model that tried to break the fix of [1009](bug-1009-one-member-kept-a-replacement-out.md), and wrote none of the code.

**How it showed.** Retired founders ran a history that removes the one honest validator. A replacement with no sources and no trusted hash heard that validator, which was then paused for 20 s. The replacement followed the founders, and gave a forged balance for good. Release 0.4.0 stopped.

**The cause** was that fix. The objection lapsed by its weight in the forgers' own committee, and was forgotten at the join.

**The fix.** An objection lapses only if its peer keeps its seat and its link key in the history that is followed. It is asked for its proof for as long as the validator runs, and a late proof stops the validator.
To weigh it also in the first committee would not have done: the finder's honest validator had a tenth there.

**What it costs.** A former member of the genesis that still runs and lies can keep a replacement waiting, until that is given a trusted hash.

**What is left.** If the forgers leave the honest member a small stake, the replacement serves their chain while that member is silent. A liar looks the same, so one of this and 1009 must remain. Those who can silence it a second earlier have L3 anyway.

**A second attempt,** on paper only. An objection that proved itself in one datagram would need no weighing: the certificate of the header that announces the other change. But the objector must first learn at which epoch the two histories part, and the replacement may meet the forged one only after that peer has fallen silent. All the changes since the genesis do not fit a datagram. So the gap between an objection and its proof would stay.

**The tests** are `the_objection_of_a_peer_that_the_other_history_removes_never_lapses` and an assertion in `a_member_that_names_false_epochs_keeps_no_replacement_machine_out`, which failed before. `a_replacement_machine_serves_nothing_while_a_true_objection_is_unproven` is an expected failure.
