# 81. A validator that nobody heard was healthy

**How it showed.** An independent tester of the operator's tools dropped all that one validator sent over UDP. For the 80 s watched it said `Healthy.` and logged nothing, and none of 26 payments through it got a receipt.

**The cause.** Health went only by what a validator hears.

**The fix.** It is not healthy while 60% of the stake goes on speaking to it, and has answered none of its pings for 25 slots' time. `/health`, `status`, the dashboard and the log say so. Liars and the crashed are too few to bring that about.

**The test.** `one_that_nobody_hears_is_not_healthy` fails without the judgement.

**The cost.** The status has a new field, `unheard`. Peers are pinged in turn, so among 1,200 it takes about 25 s to show, by arithmetic. One that under 60% cannot hear is still healthy.
It still answers 202, and forwards those transfers once it is heard.

**Attacked.** Another tester found that a sound validator called itself unheard for up to 2.75 s after a heal, on account of pings that were lost meanwhile. Those no longer count for a peer that has been silent for half of the 25 slots.
`pings_that_were_lost_in_a_partition_…` failed before.
