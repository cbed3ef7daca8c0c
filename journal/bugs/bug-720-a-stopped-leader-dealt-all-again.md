# 720. A leader that had been stopped dealt all its slices again at once

A leader deals a slice again when too few relays have echoed it. After its core thread has been without a core, the timers fire before the inbox is read, so every slice in flight seemed lost. Up to 2,048 pieces then left within 32 ms, and each relay sent its piece to all.

We think that this is what [150 real validators](../where-the-time-goes.md#among-150-after-routing-around-the-slow) showed: a starved leader dealt twelve slices again, and in the next second 29 machines of 30 dropped datagrams. That was found by reading, and has not been tried on those machines again. Release 0.3.0 has it too.

**The fix.** A tick that comes late repeats nothing, and slices are dealt again one at a time, each when the last has left. Echoes that come meanwhile still count. The test is `a_leader_that_was_stopped_…`.
