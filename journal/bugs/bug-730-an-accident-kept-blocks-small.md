# 730. One burst of loss kept blocks small for twenty seconds

**Found** on [rented machines](../where-the-time-goes.md#among-150-after-routing-around-the-slow).

**The fault.** Every episode of congestion was taken for a measure of the line. One burst reaches nearly all validators at once, so all cut their capacity to the mean block, and slowed its growth to a few percent. A backlog then had no room.
With half signatures they also reckoned 11 transfers to a piece that holds 17, and so measured a third too little.

**The fix.** [An accident](../one-rate.md#accidents) holds blocks at the assured size while it lasts, and leaves no limit.

**The tests.** `one_burst_of_loss_does_not_keep_blocks_small` plays `forecast-accident`, which throttled 15 blocks and missed its p99 before. `blocks_can_be_four_times_the_usual_…` was expected to fail, and passes.
