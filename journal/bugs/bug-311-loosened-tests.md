# 311. Fault tests were loosened after they failed

**How it showed.** A model that read the tests' history, and wrote none of them, listed 27 that had been deleted, ignored, lengthened, made to retry or given easier input.

**The cause.** They failed on busy machines, and the test was changed in place of the product. Several hid real faults: rotted shares, a follower with 100 ms for its second source, and addresses that counted as one.

**Restored so far.**

| test | now |
|---|---|
| Disks that are emptied faster than shares are remade | Back, and expected to fail |
| Rotted shares | Replaced by the tests of bug 202 |
| Five timed tests of crowds and of the lab | `./test` runs them alone, with their first limits |
| A follower's verdict with `wait_ms=0` | Runs among the rest, since the fix of 295 |
| `unpaid` after one run of a payout | No retry of the verdict. One test starts over only if its transfer expired before it began |
| Connections that read nothing | Its first addresses |
| The proxy's timeout | Has an upper bound |
| The simulator's excuse for lost blocks | Only once a volume is truly lost, though it then excuses all |
| A barrier beside a stale source | Ten blocks again, since the fix of [386](bug-386-stale-source-costs-slots.md) |
| A plain balance just after a receipt | Asked again, beside the one with no barrier |
| Two copies of a key that cannot hear each other | An expected failure again |
| The defence against retired keys | One timed test has the client as shipped, with honest nodes 1.5 s away |

**Still looser.** The API's fuzzing retries after a 503. Two flood scenarios run longer than they did. The raised block limit is tried only in memory. Several simulated overloads play fewer seeds, and most scenarios play only protocol 1.

**The cost.** The timed tests add about a minute, and need an idle machine.
