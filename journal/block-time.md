# A time in the header

**The problem.** Books and statements need a date for each payment that all validators agree on. It must never go back, a liar may move it only a little,
and no wrong clock may stop the chain. Since it never goes back, one false jump to the future would spoil it for good. And a chain can stall for a day, after which
it must jump, though slots have not moved and nothing in the chain says how long that was.

| option | why not, or why |
|---|---|
| voters refuse a block whose time is far from their own clock | The usual way. Then 40% of wrong clocks stop the chain, and a leader can split the votes by choosing a time at the edge. |
| the median of times in the votes | Votes with different times cannot be summed into one signature. |
| a certificate that says "this time has passed" | It needs no odds. But it is a new message from all to a leader, and a block that is fetched whole must carry it: up to 352 bytes in a header of 94. |
| the leader's clock, within two slots for each *slot* since the parent | A day's stall takes a day to make up. And absent leaders' slots are skipped in no time, which hands the next liar their allowance. |
| the same, with a limit that doubles while leaders keep reaching it | Ten lying windows in a row, which come about twice a year, move it by half an hour. Near the end of a catch-up one liar overshoots by hours. |
| the median of the last leaders' clocks | Those are the leaders whose blocks are in the chain, and whoever holds up the network chooses them. It is also state beside the header, for checkpoints and snapshots. |
| leap to the least reading of 24 leaders in a row | Any liar among them makes the leap tiny, and 199 such runs in 200 have one. |
| **steps of two slots a block, and a leap to a fixed time that 24 more windows are for than against** | Any reading is valid, the state is in the header, and the odds come from the schedule, which nobody steers. It costs 25 bytes a header and 8 a slice. |

Only the last was built. The others fell on paper.

**Why two slots.** At the worst, liars' and crashed leaders' windows take no time. Of five windows the liars' one then gains four steps, and three honest ones take back 4.8 s. With steps of
three slots that is a tie, and the error would wander without bound. With two it is 3.2 s against 4.8.

**Why 24.** A year has 20 million windows. With 16, liars with a fifth would make a false leap once in 200 years, which is too often for a harm that cannot be undone. Each further window divides that by four,
and adds 3.2 s to the recovery from a stall.

**The price.** For 38 s after a long stall, blocks are dated before it. With a fifth lying and a fifth down, the time takes seven minutes to come right, and fourteen in one try of a hundred.
A certificate would do it in a round trip, and is the thing to build if that matters.

**What ran.** The tables in [the document](../docs/design/time.md) come from a model of the rule alone, with leaders drawn at random and honest blocks 400 ms apart. The simulator's aimed tests run
the real validator: with every clock jumping by a day or to the ends of its range, the height at each second is exactly that with right clocks; after an hour with all down, the time is right 90 s later.

**What it cost elsewhere.** The store's row for a height no longer fitted 128 bytes. New fields in the genesis changed every chain's id and so its leaders, and two tests turned out to rely on who leads without saying so.
They now choose their chain by it. Liars that seal what they really sent had to learn the rule too, or their seals would have named no block, and their attacks would have gone blunt.

## Details of the design as built

It believes one at once if that brings it forward to the chain's time, or undoes a jump that the chain never agreed with, or if it has not agreed with the chain since it started.
It begins anew when the kernel first calls the clock synchronized, which with chrony takes `rtcsync`. Until then, in the ten minutes after a boot, it believes a jump ahead at once, and a return from it within two minutes.
