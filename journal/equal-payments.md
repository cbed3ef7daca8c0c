# Equal payments

A transfer's id is the hash of its five fields. Two runs that pay one amount to one address under one deposit tag, at one height, so make one transfer, and both took its receipt ([bug 425](bugs/bug-425-two-transfers-one-payment.md)). Only `expires` and the signature are ours to choose.

| option | why, or why not |
|---|---|
| A random `expires` | About 30 values, and 3 at a point of sale. It makes the bug rare. It also lets a run meet one that ended some blocks before, which a rising height had ruled out. Used only to spread runs that have already met |
| Ask the node whether the transfer was new | Two nodes both say yes, and neither has a proof |
| A file or a lock for each account | It does not reach another machine |
| Random bits in the reference | It is the user's, and may have all 16 bytes |
| **A nonce in the upper bits of `expires`** | The only cure for outside signers too. It needs a new protocol, and came [later](#the-nonce) |
| **A mark in the signature, as [`pay`](payout-identity.md) has** | A block keeps the signature. Ed25519 with a canonical `S` is strongly unforgeable, so only the key's holder can make a second one |

Three pieces, each written once:

| piece | where | what |
|---|---|---|
| the mark | `AccountKey::marked` | It is hashed into the secret prefix of the nonce. `pay` gives its id, and `Client::sign` 32 random bytes. The signing key moved from `ed25519-zebra` to `ed25519-dalek`, which lets the prefix be set; plain signatures keep their bytes |
| the check | `own_receipt` | `submit`, `submit_batch` and `audit` give `Error::Duplicate` for a receipt with another signature. `pay`'s own comparison is gone |
| one client's orders | `Client::distinct` | A client remembers the ids that it has prepared at this height, and raises `expires` until the id is new. So its equal orders are all paid with no error, whoever signs |

| choice | why |
|---|---|
| `Duplicate` is not `Expired`, and `submit` gives status 3 for it | Programs sign again after an expiry. But a hedged module that signs one order twice, or a wallet that does, also gives two signatures, and then the order is paid. Only `transfer` knows that it has just drawn the mark, so only it signs again unasked |
| No mark where the caller chooses `expires` | `tidewater sign` promises that the same fields are the same payment, and programs rebuild a lost transfer that way |
| A pending file is compared whole | Two runs that share a `--receipt` used to share an equal transfer. With marks, the second would have seen a duplicate and paid again |
| Without `--receipt`, a name that is taken means another `expires` | The default name is from the id, so it is an equal payment's |

## The nonce

Under protocol 3, `expires` with its top bit set is a nonce of 27 bits above a height of 36. The libraries draw one only for an outside signer, and Python and TypeScript only if the caller has chosen the reference.

| choice | why |
|---|---|
| A flag bit | Every `expires` below 2^63 means what it did. One above was too early for ever, and to 0.3.0 a nonce still is, so both agree on every block of protocols 1 and 2 |
| 36 bits of height | The first guess was 32 and 31. But slots may be 50 ms, and 2^32 of those are seven years. 2^36 are 109 |
| Two equal orders meet once in 2^27 | They must also share a last height. More bits would have to come from the amount or the reference, which are the user's |
| Slices are packed as before | They hold the difference from the last `expires`, so a run with no nonce has the same bytes. A nonce adds at most 18: nine to its own difference, and nine to the next. A code of its own would add 4, but a liar could then make 0.3.0 and this release read one slice in two ways, unless it had a flag that is checked by protocol |
| Rust's `Payment::expires` keeps the raw word | A transfer is hashed and stored as it lies in memory, and programs that write a `Payment` still compile. Code that reads it must call `last_height`, which the simulator's seeds from 78,000,000 check. JSON, Python and TypeScript have two fields, for the word does not fit a JavaScript number |

## What is left

Under protocols 1 and 2, and until a client has seen the last block before protocol 3, two processes that give one order to one deterministic signer get the same 160 bytes. No answer of the chain can then differ between them, and we cannot alter a signature without the key. It takes a reference that the caller has chosen and shared, for Python's default is random. Refusing every chosen reference would end invoices from a hardware module. So it is a known issue there, with an expected failure. A second reader found no cure either: that a receipt is older than the order would show it, but both orders are older than the block.

A saved transfer of a killed `transfer` that turns out to be a duplicate gets status 3 from `submit`, which removes the pending file. The next `transfer` under that name pays.
