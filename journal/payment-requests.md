# Payment requests and tags

A model that tried 0.3.0 as a payments engineer sent 50 EUR to a dollar address, for nothing carried an address, an amount, a reference and a chain together. As an exchange it needed a key and a sweep for each customer, since a reference that names a customer also makes [two equal withdrawals one transfer](equal-payments.md). Both cures are in the clients. No node changed, and no transfer grew.

## Paying once

| option | why, or why not |
|---|---|
| The wallet remembers what it has paid | It does not reach a second process, or outlast a lost disk |
| The wallet searches its statement for the reference | It needs a follower, takes its word, and two scans at once both find nothing |
| The ledger remembers references | 16 bytes for each transfer, for ever |
| **The request fixes `expires`** | Every scan by one account then makes one id, which the chain takes once. Nothing is stored. The price is that a request lasts only a replay window |
| A request of many periods, as [`pay`](payout-identity.md) has | A wallet signs for one period once each earlier one is proven empty. A quarter of an hour is nine proofs of up to 0.5 MB before the payer may sign. Not built. It would be a new field, which today's readers refuse |

| choice | why |
|---|---|
| `Duplicate` counts as paid | The sender and all the terms are the same, so it is an earlier scan. A threshold signer gives a new signature each time |
| No mark and no nonce | They exist to make equal payments differ |
| A request beyond the replay window is not signed | It would be refused as too early, and its receiver could send it next week |
| `is_paid_by` compares `expires` too | Otherwise yesterday's receipt for "table 5" pays today's. So a payment that is typed in by hand pays no request |
| `chain` comes last | The first sketch ended with `expires`. Cut by a digit, that is another good request, and so a second payment. A test tries every prefix |
| An unknown field is refused | It may be a condition. So there is no label for people either, which nobody could check |
| The program keeps its pending file | A request needs none, but two requests for one sale under one `--receipt` must not both be paid |
| Status 3 even if nothing was sent | Status 1 invites another payment, and an earlier scan may have paid. The first version gave 1 when no node answered |
| Status 0 for a second scan | The status answers "is it paid?". Plain `transfer` gives 3 there, for its second run may mean a second payment |

The QR code is by `qrcode`, with no picture library. The longest request fits 80 columns, and a test has `rqrr` read it back from the terminal's text. No phone has read one.

## Tags

| choice | why |
|---|---|
| Big-endian, in the first half of the reference | The hex of a reference then shows it |
| Never 0 | A client that leaves the reference empty would credit that customer |
| Every reference has a `tag` | Nothing says whether one was meant. A limit of 2^40 would make a random reference pass for tagged only once in 16 million, but the receiver must look each tag up anyway |
| A chosen reference is refused unless it begins with the tag | To drop either in silence loses a deposit or an invoice |
| `Address` refuses a tagged one, and `Payee` takes both | Whatever has not learned of tags fails, and does not pay without one |
| In `watch`, a tagged address means only that tag | Whoever watches its own address at an exchange would else credit everybody's deposits |
| A payout's hash has no byte for a missing tag | The ids of 0.3.0 still fit |

Equal payments to one tag differ in 64 random bits, so an outside signer needs no nonce for them.

## The recipes

The first plan for a refund was to store `expires` with the order. A request is just that, with the handling of `Duplicate` built in, so the recipe stores one. Rival processes that find it expired must agree on the next, so each request's successor is stored under its name.
A hold stores its decision before it pays either part. Otherwise a cancellation, which has no charge, and a full capture, which has no release, would both be paid.
