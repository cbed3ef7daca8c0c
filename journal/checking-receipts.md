# Checking a receipt among 1,200

Each command spent 1.5 s on the genesis's proofs of possession. TypeScript took 2.9 s over its first receipt even when given the chain id, and 60 to 76 ms over each later one. [BENCHMARKS.md](../BENCHMARKS.md#what-does-each-call-take) has the present figures.

## The program

The proofs of possession cannot be made cheap: their messages differ, so a batch still takes a Miller loop for each. So the program remembers that a chain id has passed, and that record has to be trusted.
Anyone can compute an id, so the record also names its own inode and birth time, and counts only if this user alone can write it. A secret key beside the records would have been copied with them.

That leaves a square root for each signer's key: a new process's first receipt takes 67 ms. The record therefore holds the keys uncompressed, and `verify` takes 26 ms in all.
These need no trust, for a point is used only for the key that it compresses to. They are found by key, so they will serve any committee.

## TypeScript

Each figure is the best of twenty, in Node.js 20 on a busy machine.

| cost | was | change |
|---|---|---|
| reading a key | 5.4 ms | The subgroup check is left to the proof of possession, which leaves a square root of 1.1 ms. Ours takes two exponentiations of 0.34 ms, where the library's takes three |
| summing 960 keys | 50 ms | 240 subtractions from the sum of all, or fewer changes to the last sum |
| the pairing | 35 ms | The generator's lines are kept, and the sum of checked keys gets no subgroup check: 29 ms, adding up its parts |
| a certificate that has passed | all of the above | It is remembered whole, so that a forged proof of a final block still fails |

We expected to need WebAssembly. Chromium meets the aims without it, at the median. Node.js 20 is half as fast, and checking a whole genesis is no quicker than it was.

## A till that is short of processor

A TypeScript till had taken up to 30 s over a no. With two of ten validators frozen and first on its list, a no took 4.9 to 7.6 s, and after a stall up to 8.4 s. The program took 6.0 and 7.2 s. So neither cause was enough alone.
With a fourteenth of a core, the trace showed the rest: status, proof, pairing, barrier, proof, pairing, and only then the wait for the silent. A slow pairing could also make a current block look old, for its date was judged afterwards.

Now the date is judged as of the node's answer, and a node whose status has an old date is asked for its barrier first, so that one proof serves. Old and new ran side by side, after a stall, on one core with ten busy loops:

| nodes listed, two of them frozen | before | the quicker pairing alone, in another run | both changes |
|---|---|---|---|
| three | 24.2 s | 16.2 → 13.8 s | 18.1 and 17.4 s |
| seven | 21.5 s | 14.2 → 11.7 s | 14.8 and 15.0 s |

So each change gains about 15%, and **such a till still misses its ten seconds.** It needs about a second of processor, much of it to start Node.js and warm up.
The Rust client is unchanged, for its pairing takes a millisecond or two, and the order would save it only a round trip. The 42.6 s were not reproduced.
That scenario stops the chain twice within 32 s, and a no is counted in blocks, which could explain them, but we have no record that shows it.
