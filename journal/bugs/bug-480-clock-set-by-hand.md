# 480. A clock that was set by hand after a boot was doubted for two minutes

**Known** since [269](bug-269-clock-jump-in-a-stall.md). A model that drilled the operators' work, and wrote none of the code, proposed this remedy.

**How it showed.** After a power cut, machines boot with the time of their shutdown, which the stalled chain agrees with. If the clocks were then set by hand, or by a service that does not tell the kernel, blocks were dated too early for two more minutes.

**The cause.** No reading tells that from a false jump ahead, and every jump was doubted alike.

**The fix.** The uptime tells which is likelier. In the first ten minutes after a boot, a jump ahead is believed at once, unless the kernel has called the clock synchronized. Protocol 1 is unchanged, for its time never leaps back.

**What it costs.** It narrows promise D119. If half the stake has just booted, has no synchronized clock, and takes a false jump ahead together, blocks are dated late until the clocks return. A return within two minutes is believed at once, since [502](bug-502-false-jump-after-a-boot.md).
A clock that is set by hand more than ten minutes after the boot is still doubted for two minutes. It has then been wrong for ten.

**A wrong guess** was that the old rules would believe that return. The chain steps ahead with the false clocks, so after ten seconds the true time no longer fitted it, and the two minutes of doubt would have let the time leap. Now a return to the last setting that the chain agreed with is believed from either side.

| option | why not |
|---|---|
| Any jump ahead between a start and the first block | Tried for 269, and undone. Every restart opened it, also on machines with NTP, and it closed as soon as the chain resumed |
| The proposal as it stood, whatever the kernel says | A synchronized clock has no outage to make up for, so it keeps its two minutes |
| Only if the boot is dated no later than the last block | A machine that outlasted the others on a battery fails that test |
| Only one jump for each boot | People set a clock roughly, and then exactly |

**The tests.** `a_clock_that_boots_at_the_last_blocks_time_is_believed_once_it_is_set_by_hand` was an expected failure, and passes. Two more pin the rule's ends and the return from a false jump.
The older cases took their time for the uptime, by accident. Those of protocol 2 with no NTP now run on a machine that has been up for a day, with the same readings and results. The scenario `clocks` gets ten minutes of uptime from a time namespace, or a new machine would fail it.
