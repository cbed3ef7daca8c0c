# A proxy or one bad node hung TypeScript's calls, or ended its program

**Who found it.** A model that tested the clients, and wrote none of them.

| how it showed | cause | fix |
|---|---|---|
| Behind proxies that compress, a call now and then never ended. Four answers of bad gzip from one node disabled a client for good | In Node.js 20 and 22 the read of a compressed body may neither end nor fail, even after an abort. A survey waited for every question | `fetch` and each read race their signal, and so does each question of a survey |
| A status with 45 MB of `{}` ended a program that had a heap of 512 MB | Every route had the limit of the largest block | Each route has a limit, of bytes and of values |
| Not shown, but found by reading: lines that came in one chunk were all checked before any timer could fire | Each check made way only within itself | The reader makes way between lines |

A limit of bytes alone was not enough: a block may have 39 MB, and as much of `{}` takes twenty times that. So commas and brackets are counted before a line is parsed. Asking for no compression would not have helped, for a node can compress unasked.

The first test of bad gzip passed without the fix. The head and the body must come apart.

**Cost.** The count takes about 0.1 s for a block of 100,000 transfers, beside 0.12 s of parsing, on a busy machine. No answer under 3 kB is counted, and no status or proof under 200 kB. A payment takes as long as before.

**Test.** `clients/typescript/test/hostile-answers.test.ts`.
