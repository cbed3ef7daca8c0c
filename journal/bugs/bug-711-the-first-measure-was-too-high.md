# 711. After an overload, blocks went straight back to a size that the line does not carry

`the_blocks_that_begin_an_overload_of_a_shared_line_are_final_in_one_round` began to fail on two of its 24 seeds. **No new rule was to blame.** With trailing, giving way, passing on, the new aim and the new price of repair all off, the same two failed. The code from before those passes the test's seeds, and has two-round blocks on seven of the next 24. A millisecond's difference after the first loss decides.

**The cause.** The first congestion sets the capacity to what was delivered. But the line had saved up its spare room, so that was up to 1,590 a block where it carries about 1,000. Blocks doubled back to that within two seconds, or crept over the true limit soon after. A block then reached three fifths in time, and not four.

**The fix.** If the episode that began with no limit costs a window, the capacity is halved once, but not below a quarter more than the usual block. The unit test is `a_lost_window_halves_only_the_first_measure_…`.

| on seeds 1 to 48 | seeds with a two-round block | honest slots skipped | backlog at the end |
|---|---|---|---|
| before | 7 | 11.2% | 9,840 |
| a timeout waits 260, 400 or 800 ms longer on a congested line, once a fifth has voted for the block | 8; 6; 5 | | |
| the same for 260 or 400 ms, once anyone has | 12; 10 | | |
| the capacity falls by a quarter | 4 | 10.1% | 9,752 |
| **it falls by half** | **2** | **9.5%** | 10,237 |

**Longer timeouts were a wrong guess.** They only move the moment at which some have the block and some do not.

**The price** is a backlog that is 4% larger eight seconds after the overload began. A chain whose usual blocks are four fifths full or more is not affected.

**What is left.** On seeds 28 and 40 it is the overload's own first large block that takes two rounds, before anything can have been measured. That is [a known issue](../../docs/known-issues.md#under-overload).
