# 274. TypeScript misread a rounded number and an undefined id

**How it showed.** `parseAmount(2 ** 60)` gave 24 too much, and `verifyReceipt(chain, json, undefined)` took any transfer's receipt. Two models that wrote none of the code found them, the second by reading.

**The cause.** The first made a string of anything. The second could not tell an id that was left out from a misspelt one.

**The fix.** Amounts go through the reader that `sign` uses. An id or a `notBefore` that is given as `undefined` is refused.

**The test.** "an offline check refuses an argument that it would misread" has these cases, and failed before.

**The cost.** A caller that gave `undefined` to reach `notBefore` must give `ANY_TRANSFER`.
