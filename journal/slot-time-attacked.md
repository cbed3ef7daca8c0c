# The slot's time, attacked

A model that wrote none of [it](slot-time.md) looked for a payment made twice and for a false proof of expiry. It found neither. The machine was crowded many times over, so no time here counts.

## On real processes

Each chain had five validators and a follower, and a new follower began from a snapshot at each boundary. One process was killed every ten seconds or so, and one validator often lost its disk.
Beside that ran a till, transfers signed offline with expiries on both sides of the window's end, and three payouts at a time. Those were killed, lost their journals, ran in two copies, and waited before they went on. Old transfers were sent again, up to four changes later.

| slots, in ms | genesis's window | what the balances showed |
|---|---|---|
| 400, 100, 1,600, 200, 400 | 32 | 68 payouts and 256 other transfers, each paid once |
| 200, 800, 100, 600 | 48 | 67 payouts and 192 transfers, and 10,234 by long-lived TypeScript and Python clients |
| 400, 1,600, 100 | 64 | 84 payouts, 193 transfers, and 13,953 by those clients |
| 400, 1,600 | the default, 256 | 198 payouts, 485 transfers, and 17,409 by those clients |
| 200 as in the guide, 800 | the default, 512 | 194 payouts, 751 transfers, and 1,325 by TypeScript |

Every transfer that was sent again got its first answer. A lab run at 2,000 a second went to 200 ms and back, with an empty disk and restarts at the boundaries, and passed. Another got 0.04 cores a validator, reached no boundary, and was void.

## Nodes that hide a change

Nothing tested that a client works out the lowest block only after it has proven the highest. Rust and TypeScript now have a node that calls a paid transfer expired, and tells of the change late or never. With the old order, TypeScript's audit believes it.

## What was found

- [A till's transfer lived for three blocks](bugs/bug-680-a-tills-three-blocks.md) in TypeScript. Mended.
- [A client keeps its first waits](bugs/bug-681-a-clients-first-waits.md). Open.
- The program's hint at `too_early` no longer named `replay_window`, which failed a test. Mended.
- The guide did not say that a payout pauses for longer once the slot is longer than the genesis's. At four times as long, runs took up to 349 s, of which 307 are by design.
- The checker's limit for a slot is that of the run's longest slot, in every epoch. No scenario has one above 400 ms yet.

Seeds 4003001000 to 4003001019 all pass. They had only been short of processor.
