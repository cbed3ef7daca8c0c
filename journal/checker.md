# The checker

**The problem.** The system's own tests share its code, and so its mistakes. The promises need a judge that does not.

**What was built.** A crate written from the documents alone, with no Tidewater dependency
([docs/checker.md](../docs/testing.md#the-checker)). Its reading of [formats.md](../docs/reference/formats.md) passed the vectors of transfers,
blocks, leaders, certificates, receipts and evidence on its first run. So that document is enough to write a verifier from.

**Choices.** None was measured against another.

- Every proof and certificate goes into one pool, whoever sent it. A fork then shows even if no one validator saw both sides.
- The chain is replayed as it is read, and only 28 bytes a transfer are kept: half its id, and its place.
- Example 44 is excused by the reported tally and the evidence, not by the name of the lie. A name would excuse any stall
  in such a run.
- A record that is not whole lets nothing hold.

**Cost.** A real run of 4 validators with 3.0 million transfers offered, 1.9 million in the chain and 1 million accounts
(914 MB) took 8.4 s, 82 s of processor time and 274 MB. That was one run, on a shared, busy 32-core Xeon.

**A wrong guess.** The first version blamed validators for balances and expiries above the end of a chain file that had
been cut short. A doctored record showed it. Now such heights are judged only if the audit is known to be complete.

**What its first real runs found.** These were small runs of `scenarios/`, on the same machine.

| run | finding |
|---|---|
| `disks` | Validators with a damaged label in their data folder exited instead of catching up. |
| `example-44` | The stall was safe and reported, but no validator had the evidence that the documents promise. |
| several, on a starved machine | The lab's audit left out running validators that were slow to answer, and did not say so. |
| 45% of the stake lying, with `fork` | It found the fork, as it must. |

The machine itself stood still several times, for 16 to 83 s, in every cluster at once. That breaks the promises of time,
and looks like the system's fault. The verdict stays `violated`, but its detail now points out a silent log.
