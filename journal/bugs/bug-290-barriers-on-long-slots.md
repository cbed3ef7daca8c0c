# 290. On long slots, barriers failed with no fault

**Who found it.** A model that tested the voting, and wrote none of the code.

**How it showed.** Among 112 validators on slots of 60 s, no barrier passed, so `tidewater balance` always failed. Among six on slots of 30 s, a loss of 0.3 s stopped one's barriers for 27 s.

**The cause.** A round asked 32 peers in each tick, and asked again after `hello_interval`. Both grow with the slot, and a client's wait of 3 s does not.

**The fix.** While it has a question, the barrier has a timer of its own. It asks the next peers every 20 ms and asks again after 390 ms, whatever the slot. On slots of up to 400 ms nothing changes.

**The test.** `a_barrier_asks_every_peer_and_asks_again_within_a_second_however_long_the_slots` fails without it: 47 of 111 peers were not asked, and none twice.

**The cost.** While clients ask, a chain of long slots sends as many hellos as one of short slots.

**Other ways, and wrong guesses.** A barrier could go on after its request has timed out, and vouch for later reads. The first read would still fail, and so would every `/v1/barrier`.
