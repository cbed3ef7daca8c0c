# 283. A follower let a third of a burst expire beside empty blocks

**How it showed.** Of 60,000 funded transfers that needed 120 of their 150 blocks, 11,041 to 23,793 expired, while 49 to 74 blocks were empty. It was found by a model that tested the path of a transfer, and wrote none of the code.

**The cause.** Its sources took a few thousand and called the rest `busy`. The follower threw those answers away, and sent all the rest again after 4, 8, 16 and 32 blocks.

**The fix.** A transfer that a source turns away goes to the next source early. Each block lets twice as many go as it holds, and 512 more. A source's word can only hasten a try, so a liar delays nothing by it. In the first case all 60,000 are now paid in 123 blocks, of which none is empty.

**What else was tried or weighed.** To send everything again at each block would cost the sources 137,000 signatures a second in that case. That was not built.

**The test.** `a_burst_that_the_chain_has_room_for_…` and `a_transfer_that_a_source_calls_busy_…` failed before.

**The cost.** While sources are busy, they check more signatures of transfers that they then turn away.

**Tested again.** A model that wrote none of it cut off two of five sources, and 6,247 to 7,048 expired. The early tries counted as turns, so cut-off sources soon kept a transfer for 32 blocks. Now they are extra, and pass over sources that trail. The test has that case too.
