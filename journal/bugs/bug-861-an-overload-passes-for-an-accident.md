# 861. The start of an overload passed for an accident

**Found** by seed 20 of a forecast, once [bug 860](bug-860-the-order-of-a-short-fan-out.md) was mended.

**The fault.** A line that has saved up room carries an overload's first large block without loss. In that seed, blocks of 874 and 2,395 raised the assured block from 340 to 500.
The next had 1,832, but when the loss showed, the last slot's pieces came to under three times the new figure. So it was [an accident](../one-rate.md#accidents), and blocks stayed at 500 while repair alone asked for the whole line. Two were final only in two rounds.

**The fix.** Congestion is no accident within three slots of a final block of over three times the assured size.

**The price.** A true accident that comes just after such a rise leaves a limit, as every accident did in 0.3.0.
The known issue of a flood after an outage showed on none of 24 seeds with bug 860 mended alone. With this too it shows on seed 13, so it stays. We did not find whether that is chance.

**The tests** are `the_blocks_that_begin_an_overload_of_a_shared_line_…`, which failed, and `congestion_just_after_a_surge_…`.
