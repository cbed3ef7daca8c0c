# Binary lines and short paths

**The problem.** JSON in, and a kilobyte of hex out, were half of the API thread's time and a quarter of the load generator's.

**Short paths.** Receipts of one block leave in its order, so neighbours share most of their paths. A path now leaves out what it shares with the last. That needs no agreement: an older node ignores `paths=short`, and restoring a whole path changes nothing.

**Binary transfers** do need agreement, for an older node would call them malformed.

| option | verdict |
|---|---|
| A media type for the whole body | No. An endless stream must choose before it has heard from the node, so each new connection would cost a probe, just when a client fails over. And tools send JSON as `application/octet-stream` |
| **A zero byte before each** | Chosen. A stream begins in JSON, and changes once the answer's header has come. A batch goes by the last answer from that URL, and is sent again as JSON if the header is missing, as in a pool of mixed releases |

**Seats.** A connection had at most 65,552 lines unanswered, which is about 130,000 a second. It now has a second of the chain's full blocks if that is more, so a chain with the default limit needs no more memory.

The TypeScript client uses neither form.

## Figures

Four validators at 100,000 a second, once each, built without LTO, on a machine that was busy with other work. These are cores, summed over all processes.

| thread | JSON | both forms |
|---|---:|---:|
| validators' `http` | 0.98 | 0.84 |
| the generator's pacing | 0.53 | 0.22 |
| its checking, which now also hashes shared pairs once | 0.65 | 0.38 |
