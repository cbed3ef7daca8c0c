# The till, the program and the API, attacked

Someone who had written none of it read the register and its proof, the till, addresses, the program, both clients, snapshots over HTTP, the follower's start from one, the coding of volumes,
the proxy and the package. No forged proof got through. The holes were in second attempts, in what is forgotten, and in the age of a true answer.

Everything ran in debug builds on one busy machine, so the times are noisy.

## Found and mended

Each has a test now.

| what happened | control | why | the mend |
|---|---|---|---|
| `transfer --receipt F`, run again, gave status 1, "safe to sign another": after the first run had paid, and after it had left a live transfer if the validators were now down. A script that believed it would **pay twice**. | With the validators up, a live transfer gave 3. | The files of an earlier attempt were looked for only after signing, and only one of the two counted. | Both are looked for first, and again after any failure. |
| With `payout.1` unfinished, `--receipt payout.2` printed a command that would file the first payment as the second: **a false yes**. | Names that end in `.json`. | Both used `payout.pending.json`. | No two names share a pending file. |
| A follower **left deposits out of a statement**, and said nothing. It had begun at a snapshot, indexed seven hours, and gone back to the genesis, as it does when its checkpoints are damaged. | After four blocks, all was listed. | The index did not know where it had begun, and a start looks for gaps only in the last seven hours. | An index whose first block is not the log's is made again. |
| With one validator of three down and one silent, a till's good payment **expired before it was sent**, after 9 s. | With only the silent one, it was paid in 0.4 s. | The one true height waited 9.6 s for a majority, and the transfer lived for 4.8 s from that height. | The blocks of that wait are added. It was then paid. |
| A liar that had lost its place got three transfers of three, in both clients. | A test that asks for no height between payments passed. | Asking all for the height put the first that answered in front, and a liar is always quick at that. The honest one was only the farthest. | Only a new client goes by that. |
| The TypeScript client signed by height 0, and took another chain's balance. | The Rust client checks both. | A validator with an empty disk made a majority with one liar. | It checks them too. |
| Each source that sat on a bundle cost a start from a snapshot 10 s: 30 s with three. Validators keep one for under two minutes. | 0.07 s with none. | A bundle was asked of one source at a time. | A bundle stays in the queue until it is here. That also removed the polling. |
| Four connections drew 262 MB/s of `/openapi.json`, where whole blocks are held to 32. The genesis of 1,200 has 0.8 MB, so the proxy's 200 requests a second would be 1.2 Gbit/s from one address. | | Answers that never change cost no work, and had no share of the line. | They have one. |
| 127 connections, which the proxy allows one address, made a proof of expiry take 1.78 s. Blocks were empty; full ones make it four times as long, and so put a no past ten seconds. | 0.02 s alone, and 0.12 s beside 8. | The proxy did not count excerpts. | An address may have 8 open. |

The seven hours of the third were run on the index alone, and the way back to the genesis on a whole follower. The two were not run as one.

For the till there were two other options. Asking again after a slow survey gives the liar a second wait to spin out. Ending the survey early lets a quick liar's old height win. Adding the wait needs no request, and
a liar can add only time that has really passed. If the chain stood still meanwhile, the no comes later by as many blocks.

For the proxy, a limit on the rate of excerpts was rejected unbuilt. Refused requests count, so a merchant with many transfers that expired together would have stayed refused.

## What held

A follower was killed 60 times within 0.15 s of its start, during 20 starts from a real validator's snapshot, while payments were made. It then had the validators' balance, gave the receipt of a transfer from
before its snapshot, and proved the expiry of another.

The rest is by reading, beside the tests that were there:

| tried | what stands in the way |
|---|---|
| a false "expired" from the wrong page, a gap between pages, an empty block or a short walk | pages overlap, the count is in the header, and each header is named by its child |
| ground ids, to make a proof long or impossible | a page has 17 fingerprints whatever they are. A collision costs 2^64 hashes and the reading of one block |
| two spellings of an address, or an order by text | the spare bits must be zero, case is folded, and pages go by bytes |
| a bundle from another place or snapshot | its path, and the whole root again before a ledger is made |
| a follower that keeps less dropping below its snapshot, and then saying `expired` | the first block that is held never falls |
| an open volume whose stripes change, or whose draft outlives a crash | only a stripe that is full is coded, and a draft begins empty |
| passing the proxy's rules by another spelling of a path | the validator knows only one |

## Left

- **A liar can freeze a TypeScript client.** A false receipt through 41,514 descendants held its event loop for 1.6 s, and a payment took 3.6 s where a short forgery made it 0.7. It can do so whenever it is asked.
  A limit on the length would refuse true receipts from a long stall. A server should keep the client in a worker thread.
- A till that hears only one validator of three waits 9.6 s before it signs.
- Sixteen addresses can do to excerpts what one did, and without the proxy one still can.
- Not run: streams of bare proofs, and events, have no share of the line. One request for an old expiry's excerpts has the validator read or rebuild 256 blocks.
- The package was only read.
