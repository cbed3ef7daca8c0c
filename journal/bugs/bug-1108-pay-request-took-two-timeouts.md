# TypeScript's `payRequest` took twice its timeout

**Who found it.** A model that tested the clients of 0.4.0, and wrote none of them.

**How it showed.** In a stall, a new client's `payRequest` took 38.6 s with a timeout of 20 s.

**Cause.** The question for the height and the submission each had the whole timeout. So had the barrier and the height of `signThaw`.

**Fix.** The steps of each share one. The signer's own time is not counted, as in `sign`, or a short timeout would shut out a wallet that waits for a person.

**Cost.** The submission has less time after a slow height.

**Test.** `in a stall, paying a request takes one timeout in all`. `signThaw` has no test of its own for this.
