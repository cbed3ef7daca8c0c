# 57. A leader could forget the window at its fence

**How it showed.** An attacker of the fix for [a certificate that rots](bug-23-split-vote.md#a-certificate-that-rots) found it, in the store's tests. With one bit flipped in the record that a leader has begun a window, the log came back without it, and still had its fence.
By reading, a validator that resumed from that log in a stall would lead the window again, and so sign two blocks for one slot. That was not run.

**The cause.** A fence makes up for all damage before it, for what was signed before lies in earlier slots. But a leader claims the window at its fence *before* it passes that, so that its first slice waits for no sync.

**The fix.** The claim is written again after the fence, as [the certificates](bug-23-split-vote.md#a-certificate-that-rots) are, and by the next start if a crash came between.

**The tests** are the store's `nor_the_claim_to_the_window_at_a_fence` and `nor_either_if_a_crash_came_just_after_the_fence`, which flip a bit in each byte of the log. Both failed before, and the first is also the first reproduction.

**Attacked,** by a reader of that fix. If the crash had left the fence without its copies, and the claim or a certificate rotted *before* the next start, there was nothing left to write again, and the fence hid the loss.
Now the claim is always the last of the copies. A fence that follows damage, is not known to be synced, and has no claim after it makes up for nothing: the start revokes the log, and the validator waits for another fence.
`not_even_if_the_damage_comes_before_the_next_start` failed before. By reading, the loss still goes unseen if that very start is also cut off between noting the log's end and revoking it, or has a read fail.

**The cost.** 41 bytes of log at a fence. No format changed.
