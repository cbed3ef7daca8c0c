# 6. The TypeScript client said `Expired` with no proof

**Found** on `136a673` by an independent attacker of the clients and the API.

**How it showed.** Under Jest, with one validator down, `submit` threw "expired without taking effect; sign a new one" for a transfer that had been paid. Bob got 500 for a sale of 250.

**The cause.** A failure was told from an answer by `instanceof Error`. What a sandbox's `fetch` throws is of another realm, so it passed for an answer of `undefined`. And `submit` took whatever was falsy for a proven expiry.

**The fix.** An answer is a promise that was fulfilled, whatever is thrown. Only the audit's own `null` is an expiry. What `fetch` throws is wrapped, so that callers still get an `Error`.

**The test.** "a failure from another realm is no expiry", in [`runtimes.test.ts`](../../clients/typescript/test/runtimes.test.ts). It failed before. The planted bug is `foreign-failure-answers`.

**Now.** Under Jest, Bob gets 250.

**The cost.** None.

**Attacked.** By reading only. Every way to `Expired` goes through a checked header at the last height and an excerpt of each block, or through a last height of 0.
