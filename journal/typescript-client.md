# A second client, from the documents alone

The documents claim to be enough to write a client from. To test that, `clients/typescript` was written from
`docs/reference/formats.md`, `docs/reference/api.md`, `docs/vectors.json` and a running devnet, without reading any Rust.

Every vector passed on the first run, in Node.js and in Chromium. So the byte formats were complete. The gaps were in
how to behave towards a validator that lies, and in what surrounds the API.

## Bugs in the documents, now fixed

1. "Paying safely" guarded against a height that is too high, but not one that is too low. An old block has a good
   proof. A liar could make every transfer expire before it is sent. The client takes the best of a majority.
2. It did not say what to do after `insufficient_funds` or `too_early`. A client that stops at the first lets one liar
   block its payments. One that signs again may pay twice.
3. Its last step allowed a replacement "after `expired`", without saying that the answer must be checked first.
4. The check of an expiry called for a proof of each of 256 blocks. One proof and the parent links do as well. Nor did
   it say what to do when the transfer turns up.
5. The two documents advised different lifetimes for a transfer: 200 blocks and 150.
6. The format of a key file was nowhere. Nor were a devnet's files, or what its `--json` prints.
7. Nothing bounded the size of an answer, so a client could not choose a limit.
8. The edges were missing: height 0, slot 0, `from=0`, and a `from` not yet reached.
9. Browsers were not warned that `fetch` cannot read a stream while it sends, or that an HTTPS page needs a proxy.
10. It was unclear whether a genesis refuses unknown fields at every depth. The document now says that it does, which is
    the reading that this client took. No vector covers it.

## Choices

Values stay in their JSON form, with hex and money as strings. Then `JSON.stringify` saves a signed transfer, which is
the step that keeps a merchant from paying twice. Each verifier returns a checked copy with no unknown fields.

There is one error, `Unanswered`, for a timeout and for a refusal, because both mean "it may yet be paid".

On a shared, busy 32-core Xeon with Node.js 22, a receipt of the test vectors takes 27 ms to check with one round and
58 ms with two (medians of 21). Their genesis of ten validators takes 540 ms, cold. A genesis of 1,200 would take tens
of seconds, so `Chain` takes the id of a genesis that has passed before.

The first test of skipped slots killed validator 0 and waited for its turn to lead. That once took 25 s. The test now
kills whoever leads soon.

## The tests can fail

Five bugs were planted in the client, one at a time. The tests caught each: no check of a receipt's id, no check of a
certificate's signature, an expiry believed, no check of parent links in the search, and a height from one validator.

## The API from outside

`tools/check_api.py` runs schemathesis and `promtool check metrics`. It found no server error and no answer outside the
schema, in 884 cases (seed 1, which `./test` runs) and 4,484 (seed 7). Most fuzzed transfers stop at the signature check.
The two endless streams are left out, as schemathesis waits for an answer's end. Ten odd queries to them, by hand, got
400 or 200.

Two of its checks are off, as they ask that the schema and the server accept the same requests. No schema can tell a
well-signed transfer. But they also showed where the schema was loose when this was written:

- 64-bit numbers are called `int64`, yet the server takes them up to 2^64 - 1.
- The stream's body is called required, yet an empty one gets an empty 200.

And by hand: the pattern of `amount` allows `007` and 2^64, which the server refuses.

Since then the numbers are `uint64`, the body is optional, and the pattern refuses `007`. It still allows 2^64.

## Paying many

`submitMany` paid about 300 a second. A profile showed that most of it was done twice. One payer sent 3,000 transfers to 3,000 new receivers on a devnet, on a crowded machine, so these are µs of processor for each, and not rates.

| | µs |
|---|---|
| before | 6,945; 6,629 |
| a copy keeps the knowledge that its signature is good; an address is decoded and checked once; a batch's paths share their hashes | 2,819, under the profiler |
| and `sign` keeps the expanded key, which the library derives at each call | **1,812; 1,976** |

Alone, the second check of the signature had cost 3,100, and the second derivation about 700. **That is 3.6 times as many, and about 1,100 a second on a quiet core by proportion, so 3,000 is missed.** What is left is one multiplication and one square root in `BigInt`, which only native code or WebAssembly would cut.
WebCrypto could make the nonce's point, from a random seed. We did not try it: such a scalar is clamped, and a biased nonce leaks the key.
