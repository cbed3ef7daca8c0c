# Equal payments and freshness, attacked

A model that tested [equal payments](equal-payments.md), [payments by hand](bugs/bug-448-restored-was-ignored.md) and [the proof of freshness](proof-of-freshness.md), and wrote none of them, ran real validators behind proxies that lie.
It found bugs [510](bugs/bug-510-searched-past-a-payment-by-hand.md), [511](bugs/bug-511-lookup-took-an-equal-payment.md), [512](bugs/bug-512-signal-lost-after-a-duplicate.md) and [513](bugs/bug-513-retired-key-attested-a-height.md).

## What held

| tried | result |
|---|---|
| Six receipts' names with three runs each, `transfer` and `submit` mixed, all equal and at one height, half of them killed, until each name had a receipt. Ten times | 60 paid, with 60 signatures, through 88 reported duplicates. No name had status 0 twice |
| 30 equal runs at once, and 30 more with `--till` | 30 paid each time |
| A node that makes a false duplicate: the signature with `S + L`, to the chain or in the receipt, or in capitals | Paid once. The chain refuses the first, and the Merkle path the second |
| TypeScript: two clients, 20 orders of one client, twins in one batch, capitals in the saved transfer or the receipt | One payment for each receipt |
| Python: up to three clients with 50 equal orders each, at a till too, and a saved transfer sent three times | One payment for each receipt, and `Duplicate` for the rest. The 108th equal order of one client at one height is refused in words |
| A pending file and a killed payout of 0.3.0, finished by the new program; `sign` of both | Paid once; the same bytes |
| 400 connections that ask a validator for signed barriers | About 120 µs of its time each, against 75 for a plain barrier. No slot was lost |
| A signed barrier with half the stake stopped | Refused |
| Twelve unfunded payouts whose periods end around a boundary at which half the stake leaves | `unpaid` on both sides, and `undecided` where only leavers were named. None of 10,152 answers had a height below a final block |
| Eight payouts of 12,001 lines, each killed five times beside a killed validator, half restored from a copy, half with a line paid by hand | Each line paid once |
| A node that passes on the sender's transfers to itself, and hides their receipts | Three fees, each announced, and the line `undecided` |

## The tests

Two old tests of replays no longer reached the check of the date, for their liar spoilt the barrier's signature, and their sender was empty. That liar now signs, and each fails without its part of that check.
The margin of the signed height had no test. `a_barrier_just_past_the_margin_…` fails if it is one block wider. The three planted bugs that were rewritten are still caught.

Two of Python's tests of batches took 120 s each. Their mock answered the read barrier with 501, which a client waits out. The program of 0.3.0 takes 120 s at such a mock too. The mock now answers.
