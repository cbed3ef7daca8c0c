# Equal payments

A transfer's id is the hash of its five fields. Two runs that pay one amount to one address under one deposit tag, at one height, so make one transfer, and both took its receipt ([bug 425](bugs/bug-425-two-transfers-one-payment.md)). Only `expires` and the signature are ours to choose.

| option | why, or why not |
|---|---|
| A random `expires` | About 30 values, and 3 at a point of sale. It makes the bug rare. It also lets a run meet one that ended some blocks before, which a rising height had ruled out. Used only to spread runs that have already met |
| Ask the node whether the transfer was new | Two nodes both say yes, and neither has a proof |
| A file or a lock for each account | It does not reach another machine |
| Random bits in the reference | It is the user's, and may have all 16 bytes |
| A nonce in the transfer, or in the upper bits of `expires` | The only cure for outside signers too. It changes the id, the replay window, every client and every hardware signer's parser. Not built |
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

## What is left

Two processes that give one order to one deterministic signer get the same 160 bytes. No answer of the chain can then differ between them, and we cannot alter a signature without the key. It takes a reference that the caller has chosen and shared, for Python's default is random. Refusing every chosen reference would end invoices from a hardware module. So it is a known issue, with an expected failure. A second reader found no cure either: that a receipt is older than the order would show it, but both orders are older than the block.

A saved transfer of a killed `transfer` that turns out to be a duplicate gets status 3 from `submit`, which removes the pending file. The next `transfer` under that name pays.
