# Addresses with a checksum

## The problem

An address was 64 hex digits, and the chain pays any 32 bytes. The program refused a key that is no point of the curve, but that catches only
about half of all typos. The rest paid a stranger, or nobody, for good.

## The form

Bech32m (BIP 350) was asked for. It catches any four wrong characters, has no look-alike letters, and there are kept libraries for it: `bech32` in Rust and `@scure/base`
in TypeScript. The prefix is `tide` on every chain. A prefix for each chain would guard against paying on the wrong one, but the same key owns the same address on all of them, so
nothing is lost by that.

## Where

| option | |
|---|---|
| Bech32m on screens and in flags, hex in JSON | The wire stays as quick as it was. But receipts, statements and curl show hex, which people then copy. And `payment.receiver === myAddress` is silently false in TypeScript, whose values keep their JSON form. |
| Read both | Every reader is then a place where a typo pays. |
| **One form, JSON included** | `Address` has no other `FromStr`, so no later flag, file or route can take an unchecked one by mistake. |

The price is time. On one core of a busy Xeon (`cargo bench -p tidewater-client`, medians of 100) an address takes 0.61 µs to read and 0.44 µs to write. A validator that
took all 60,000 transfers a second itself would spend 7% of a core on it, and a full block as JSON takes 21 ms longer. Blocks between validators, and in the API's binary form, are bytes as before.

A leader's slice key had shared the type `Address`. Nobody types one, so it has its own type now and stays hex. The genesis file and the chain's id did not change.

## What had to be watched

- The TypeScript check of a balance proof compared addresses as strings, which was right for hex. Bech32m's alphabet is not in order, so it now compares bytes.
- `@scure/base` lowers the case before it looks letters up, and the Kelvin sign lowers to `k`. The client refuses all but ASCII first, and a vector holds both clients to that.
- The 52nd character has four spare bits. Unless they must be zero, a key has sixteen addresses.
- The Rust library can say where a typo is. We do not: whoever mends the place that it names, with other slips left, may arrive at a stranger's address.
- An id and an address used to look alike, so the dashboard asked for both. Now it can tell them apart.
