# 1128. A validator that returned into a stall gave no balance of any age

**Found** by a model that tried to break the fix of 1007, and wrote none of the code.

**How it showed.** One of four was cut off for 40 slots, and two others died. It came back and caught up, but said `catching_up` for the whole stall, also with `--min-height 0`.

**The cause.** The question whether a copy of its key has voted counted as a doubt of the chain. Since 1007 it has no deadline.

**The fix.** The question holds back the phase, and so all signing, but not the service of clients. It costs nothing.

**The test** is an assertion in `one_that_wakes_from_a_long_pause_signs_nothing_until_sixty_percent_has_answered`, which failed before.
