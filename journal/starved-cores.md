# A leader's core thread must not wait for checks

**The problem.** [150 real validators](../reports/150-rehearsal) carried 44,983 of 48,000 transfers a second. Only 18 blocks of 145 were throttled, and half the validators held most blocks within 250 ms. Yet blocks held 10,000 to 17,000
while clients were told "busy". So it was the leaders that could not fill them.

**How we knew.** We had a leader print its queues on every tick. It took in almost exactly 1,000 transfers every 20 to 40 ms, which is the 128 datagrams of one turn of its core thread. Forwards waited a second in its inbox.
That thread takes a seventh of a core as a rule, and over half of one while it leads. On a busy machine, beside a dozen threads that check signatures, half a core is about all that it gets.

Checks had once run at a lower priority. We had confined that to validators who were being spared, because [a flood could starve them](follower-attacked.md#starving-the-checkers). That gave the gain back, and we had not measured it.

## The options

Seven rented machines of 8 cores, 100 ms apart, offered 48,000/s for 25 s with a million accounts. One run each, in turn on the same machines. Runs that are alike differ by half in p99.

| checks of blocks | six validators to a machine: p50 / p99 | seven: final a second; p50 / p99 |
|---|---|---|
| at the usual priority, unless spared (before) | 792 / 1,660 | 39,179; 4,203 / never |
| always at nice 5, and the API too | 751 / 1,614 | 37,880; 1,896 / never. Again: 43,550; 970 / 6,561 |
| always at nice 10, or with seven at 19 | 679 / 1,060 | 43,082; 797 / 4,444 |
| and a leader checks only half a block ahead ‡ | 655 / 961 | 44,162; 834 / 3,303 |
| **at nice 10 until they have waited 100 ms, and a block ahead** (`8fa0be6`) | 736 / 1,405 | 47,282; 808 / 1,812 |

‡ With six the API was at nice 5 too, and with seven the leader had six jobs out and not three. Only the first and the last row were committed.

The last keeps the answer to the flood: a check that is overdue, and that nobody is making for us, moves to the workers. That has a unit test, and the flood was not run again. The runs do not show that it is better than the two rows
above it, only that all three beat the first.

## What went wrong

- **Checking only a block ahead let funded junk hold everyone up,** for junk always fills that block. Honest p99 in `junk-funded` rose to 2,239 ms. A leader now still checks for forwarders whose turns come within a block (`9e4f8c2`),
  and it is 1,493.
- **The forecast could not have shown this.** It gives every thread a core of its own.
- It did not save [the 1,200](twelve-hundred.md#the-second-start).

A leader's core thread still spends about 9 µs on a transfer on those machines, in many small cache misses. Nothing in its profile is over 8%.
