# 680. Before a longer slot, a till's transfer lived for three blocks

**Found** by a model that tested the slot's time and wrote none of it, in comparing TypeScript with Rust.

**The cause.** TypeScript turned the least life of 8 blocks into time by the present slot, and that back into blocks across the boundary. One block before a change from 400 ms to 1,600, that left three. One silent leader's window would outlast them, so a good payment expired. No answer was wrong.

**The fix.** The least life is counted in blocks, as in Rust.

**The test.** `a till's transfer lives for eight blocks, …` fails without it.
