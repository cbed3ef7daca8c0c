# The load generator

Every figure here is from a shared 32-core Xeon that other work kept busy, often with no idle time at all.

## The problem

The generator's lateness counts against the chain, and over 10 ms at p99 it voids a run. It must offer up to 120,000
freshly signed transfers a second, check every receipt, and record it all, on the machine that the validators use.

## What it does

Signing runs ahead of the schedule. Pacing threads wake every 2 ms and only queue lines. Other threads move bytes,
check receipts and compress the record. A block's receipts arrive all at once, so checking has a pool of its own.
No other design was built.

At 5,000 a second on 16 validators, send lag p99 was 2.1 ms. At 120,000 a second, signing took 23 µs a transfer,
and one pacing thread about half a core. A transfer takes about 320 bytes of its client's file and 130 of the audit's.

## What went wrong

**Retries fed on themselves.** The first version held retries to what blocks can carry, 60,000 a second, whatever the
load. It also sent all that a failed stream owed at once, outside that limit. On a starved machine a run at 5,000 a
second stalled, and its 349,945 transfers became 4,208,349 attempts. Now every retry counts against a limit of twice
the peak load. Those runs were void anyway, and that stall was not repeated to compare.

**Signers starved.** With no idle time, four signing threads ran for 9.7 s and waited for a core for 12.6 s. Lag p99
at 120,000 a second was 4.7 s. With eight of them, at a higher priority and a second ahead, it was 120 ms. Pacing was
then spread over several threads too. Lag under 10 ms at that rate has yet to be shown; it needs a quiet machine.

**Wrong guesses.** `top -H` showed the main thread at 100%, and we looked for a spin. `schedstat` said that it had run
for 0.1 s. And one lag of 16 s was not the generator's: every validator's trace had the same gap, for the whole machine
had stood still. The send lag caught that, and the report called the run void.
