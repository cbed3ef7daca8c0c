# The follower, attacked

Someone who had written none of it read the follower, the API's newer routes and both clients, as a lying source, a lying follower and an anonymous client.
No false transfer, block or balance got through. The holes were in what has no proof: an empty page, the word "healthy", and the age of a true answer.

## Found and mended

Each has a test that failed before, and passes now.

| what happened | why | the mend |
|---|---|---|
| The deposits example lost deposits for good. | An empty page proves nothing, not even its chain. One page from a follower of another chain, or from a liar, moved the saved place past real deposits, or to height 2^40. Both clients took it. | The follower must prove a height that covers `next`. That is two small requests more for a live page. |
| The TypeScript stream stayed for ever with a follower whose index stood still, beside a sound one. | Pages that got nowhere counted as signs of life. | They count as silence, as in Rust. |
| A follower with no statements at all said that it was healthy. | Health looked only at the ledger. Its index was being made again, and no source had block 1. | The index must be near the tip too. |
| A follower that keeps less never gave its first page. | A page read 16 blocks, however long they took. At a second each, the client gave up first, and began again. | A page ends after a second, with what it has. |
| 100 connections that read nothing made every page with a transfer `busy`. | Pages waited for the room that whole blocks use. | Without room, a page is short. |
| At height 61 or more, a follower passed on a liar's balance of height 5, with snapshots every 5 blocks. | The honest sources had no proof to give, as after a restart, so the liar's was "the latest". | It holds the snapshot against its own height. |
| 200 requests for the proof of a balance became 400 to two sources, all at once. | Nothing bounded them. Each takes a socket, outside the count that keeps descriptors for the log, and up to 16 MB from a liar. | Four at a time. |
| Searches for clients who had left filled all four reading threads, and a queue without a limit. | A search of five days took 4 ms on a nearly empty index, many times what its request does. The test makes it slow with a lock; no real flood was run. | Long searches wait for a turn, and the wait ends with the client. |

## Starving the checkers

Blocks' signatures were always checked [at a lower priority](unchecked-blocks.md#on-real-machines), because others can check them for us. Nothing raised it when they could not.

Two validators had half of the stake each, so every vote was needed. One had two cores by `taskset`, and its AVX-512 turned off. The other took all the load, 24,000 transfers a second for 35 s, on two more cores with the lab and the flood.
The flood was 20 connections: twelve looked up old receipts, and eight asked for `/metrics`. It took about 1.3 of the victim's cores. These were debug builds, on a machine with a load average of 25 to 55, so the times are noisy.

| the victim | honest slots skipped: seed 1, twice; seed 2 | final a second |
|---|---|---|
| no flood | 0 | 23,974 |
| flooded, as it is | **6.9% †, 24.5% †**; 0 | 15,867, 7,697; 24,094 |
| checkers at the normal priority | 0, 0; 0 | 23,846, 24,020; 23,563 |
| `http-read` as low as the checkers | 3.5% † | 15,212 |
| `http-read` at the lowest | 2.3% † | 20,367 |
| `http` and `http-read` as low as the checkers | 2.3%, 2.3%; 0 | 23,973, 19,731; 24,058 |
| with AVX-512, flooded, as it is | 0 | 23,964 |

† The load generator ran late too. The first three of these left transfers unanswered.

The victim was smaller than [the guide](../docs/guide/operating.md) asks for that load, but it carried it until the flood came. Among many validators, a flood must reach over 40% of the stake, or over 20% with a fifth down. Every API is public.

**A wrong guess** was that lowering the reading threads would do. It did not. Only equal priority removed the skips, and that gives back the one clear gain on saturated machines. Lowering the whole API would make merchants wait
behind checks on just those machines, which was not measured.

**The mend** came afterwards: checks give way only for a slot or two after a certificate has spared us some. A victim whose vote is needed is never spared, so it runs as in the third row. A unit test shows that;
the flood was not run again. Liars who vote and then stop could still catch one block at the low priority.

## Tried, and not found

- **Kills.** A follower was killed and restarted 41 times in 45 s under 2,000 transfers a second, some within 0.1 s of its start, and 13 times with every file damaged. The checker found no promise broken, statements included. A kill loses no unsynced write.
- **By reading only:** a false `expired` or `unknown` at the edges of the replay window, at `?expires=0`, or while blocks are dropped; a repeated line; a balance proof of the wrong page; a leader's clock that JSON cannot hold; a source that inflates its height.

## Left as limits

These came of reading, and were not run. [The follower's limits](../docs/guide/follower.md) and [the API](../docs/reference/api.md#a-balance-with-its-proof) state them.

- A client that hears only a liar takes a balance proof of any age.
- Honest sources that are themselves behind can let an empty disk serve too early.
- A quick liar can leave very long proofs in a follower that is catching up.
- A stream of statements stays with a follower that is behind, but moving.
- A crowd can use up a follower's turns for old things.
