# Bug 23: a split vote outlasted the heal

**How it showed.** A fifth of the stake is down. A lying leader signs two blocks while the rest are parted for two seconds, and gives one to each side. After the heal nothing was final again until 80% of the stake voted.

**The cause.** A validator voted for a block that was *credible*: it had the word of 40% of the witnesses, and no other seal had come in 320 ms. A wait shows nothing across a partition, and 21% honest with 19% lying are 40% on each side.
Among over 320 that rule could not simply go. The witnesses were a drawn panel, and with two fifths away too few of its seats spoke to decide a block.

**The fix.** A split cannot be mended, so it is prevented. [Everyone is a witness](../docs/witnesses.md), and a block needs the words of 60%. Words are signed, so that collectors can sum them. The panel and the credible rule are gone.

- Words that are lost are asked for, since every one may be needed. The leader always collects.
- A witness that restarted in the chain's first window could speak twice. It now logs that it has begun that window.
- A side with 41% whose liars keep their words back now skips for as long as a partition lasts. So that the other side need not fetch all those certificates before it votes, a long run of skips makes the next window ready for timeouts. [That is model-checked](../spec/README.md#long-runs-of-skips).
- The oracle fails any split outside a schism, and any second word.

**The tests.** `a_partition_lets_no_leader_halt_the_chain`, `nor_when_words_are_summed_by_collectors`, `a_partition_lets_no_leader_halt_a_chain_of_four_hundred`, `nor_does_one_that_restarts_in_the_first_window`, and those in `witnesses/tests.rs`.

## The cost

Each validator signs once more in each slot. In a large committee it also checks one sum.
