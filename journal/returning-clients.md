# A returning client, and a quick one in TypeScript

A model that drilled 0.3.0 as an operator found that after a year of changes among 1,200, `verify` took 0.5 s and TypeScript 22 s to read the epochs. The aims are 50 ms and 0.3 s.
`cargo run --example year` writes such a chain: 122 changes, each of one member's keys. All times here are from a machine with a load of 130 to 250 on 32 threads, three runs each. They are provisional, and the old code took up to three times what the drill saw.

## The cause

Each change takes three or four pairings. A client that had been online skipped them, by its file of epochs or its saved hash. A reader with only `epochs.bin` paid them at every start.

| option | why, or why not |
|---|---|
| Tell readers to keep a trusted hash | It also says that its epoch has begun, and rules out rivals. A reader cannot know the first offline, and would give up the second |
| Let `verify` write the file of remembered epochs | The same: a file cannot say what has begun, and one that was read under a mistaken hash would stay |
| Remember the hash of the last change that passed | That hash leaves out the certificates, so a file with damaged ones would pass, and be passed on |
| Store the last committee | It is the only way to constant time, but old receipts, retired keys and used keys need the earlier ones. It is a new format, for about 0.15 ms a change |
| Check all pairings in one batch | The keys differ, so only the final exponentiations are shared. It helps a first visit by half at best. Not built |
| **Remember which proofs have passed, by a hash of all their bytes** | A proof names the epoch before it, so its verdict never changes. It is a cache: to lose it costs only time |

The program keeps those hashes beside its record of the genesis, under the same guard, with the latest committee's keys uncompressed. What a trusted hash or a succession lets through is not recorded. Everything but the signatures is still checked at every run.
TypeScript has no files, so `readEpochs` returns one digest, which covers the trusted hash too. Python's and Rust's `remember_in` already skipped the pairings. They gain from the cheaper changes, and no longer apply a known change twice.

| change | `verify`, ms | TypeScript's `readEpochs`, ms |
|---|---|---|
| before | 1,500 to 1,550, or 145 to 150 with a trusted hash | 27,000, or 580 to 630 with one |
| no signature twice; a set of the new keys, not of all, in Rust | 76 to 81, in a debug build | 560 to 620 |
| no map or set of the whole committee for each change | 54 to 57, in a release build too | 300 to 320 |
| seats that all have one shape | | 180 to 210 |

The guess was that the pairings were all of it. Without them, most of the time went into sets of 3,600 keys, made anew for each change. And seats that were made by spreading objects cost V8 about 180 ns a read.

On another machine, at a load of 120, the same release build took 28 to 37 ms of processor, and 40, 55 and 244 ms by the clock. Callgrind counts 191 million instructions: 29% read the genesis, 29% apply the 122 changes, and no function has a tenth. We found nothing cheap in that, and changed nothing.

Left: no quiet machine has timed `verify` against its 50 ms. A first visit still takes every pairing, also one that fetches the changes from a node under a trusted hash. A process's first receipt takes TypeScript 1.3 s among 1,200, at any age, to decompress the keys.

## Paying many from TypeScript

One key signs with `chain.sign` for as many new receivers, and `submitMany` sends to one validator over loopback. The aim is 3,000 a second.

| change | processor, µs a transfer | a second |
|---|---|---|
| before | 1,640 to 1,780 | 620 to 730 |
| Node's own Ed25519 (475 µs to 80), and a Jacobi symbol in place of the receiver's square root (140 to 45) | 630, with the profiler | 1,940 |
| Node's SHA-256; integers and structs with no arrays between; each domain's bytes made once | 410 to 430 | 2,320 to 2,660 |
| one pass over plain hex; only signatures compared where the ids agree | 385 | 2,960 to 3,000 |

The two pairs of figures in brackets are from profiles at a lower load, where the old code paid 1,000 a second. The profile is now flat: a fifth is the signature, and an eighth the blocks' pairings.

`process.getBuiltinModule` reaches Node's library with no import, so browsers and bundlers see no change, and gain only the rest. WebCrypto would serve both, but it cannot answer at once, so every caller would have to change.
A marked signature needs a nonce of our own, and stays in JavaScript. To take the nonce's point from a fresh native key pair is quick and **unsafe**: a clamped scalar is biased by about a bit, which gives the key away over many signatures.
