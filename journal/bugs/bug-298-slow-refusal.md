# 298. A till's refusal takes over ten seconds

**Open.** [The promise check](../../docs/audit.md) found it: 11.3 s in `cut-off`, once 42.6 s, and lately 10.4 s for a TypeScript till in `floods`.

**Cause.** A proven refusal waits for twelve blocks, which is 4.8 s. A TypeScript till that has just started also needs 1.5 to 2.2 s of processor, to load and to check proofs. In `floods` it shares its cores with the flooders.

**It is no regression of the client.** In one run of `floods`, each TypeScript payment was made twice at the same moment, by this client and by that of 0.2.0. The validators were this release's. The machine's load was near 190, so only the comparison counts.

| seconds: this client; that of 0.2.0 | in all | on a processor | waiting for one |
|---|---|---|---|
| first refusal | 9.7; 10.4 | 1.7; 1.6 | 5.9; 5.9 |
| second | 13.9; 12.6 | 1.5; 1.5 | 7.2; 6.1 |
| third | 17.3; 26.4 | 1.6; 1.9 | 14.1; 20.1 |
| fourth | 21.2; 20.4 | 1.9; 1.8 | 18.7; 15.8 |

One funded payment of this client's expired there, after 25 s of waiting for a processor, while its twin was paid after 31 s. In another run the program's refusals took 5.2 to 8.9 s, and TypeScript's 6.0 to 17.0.

**No fix was made.** A shorter life would not outlast [a silent node and a leader who censors](../till.md#the-till), and every proof must be checked. The 42.6 s was not seen again, and is still unexplained.

**The test.** `slow_syncs_leave_a_till_half_of_its_ten_seconds` is expected to fail. It shows the chain's part, and no test shows the client's.
