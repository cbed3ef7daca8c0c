# Closing the books

## The problem

No call proved yesterday's balances or the supply. A model that tried an exchange's audit got 174 proofs a second from a follower, so 10,462 addresses came from two heights, and the snapshot was gone 400 blocks later.

## The file

| option | |
|---|---|
| The validator's own saved file: a certificate, and all pages in order | Damage shows only at the end, with no place. Bundles come out of order, so one silent node would make the client hold all that follow |
| Only the pages of accounts | Up to 110 MB less, but a reader must then prove where those end, and the file restores no ledger |
| **The bundles as they came, each with its index** | No new signed format. Each is checked by itself, so a reader holds one at a time and names the byte. Two files of one snapshot may differ in order, so the root names it |

The sum and the look-ups need no order. A reader passes over pages that are not of accounts, so it outlasts new kinds of page.

One download serves the command, Python and `follow --from-snapshot`: the follower's moved into the client, and hands each bundle on as it comes. The wait for a current snapshot is that of a proven balance. A follower makes no snapshot, which would cost it the hashing, and passes on its sources' after checking them.

## What it takes

From three real validators under load, on loopback and a crowded machine, 20 million accounts were saved in 18 s as 914 MB. The check took 2.9 s of processor in the program, built without LTO, and 12 s in TypeScript. Each ran once, and gave the genesis's supply.

## Retired keys

A receipt stops counting when any key of its committee has left, for a few leaked keys can complete honest votes for a block that was skipped. It is then renewed by hashes. A snapshot's root is in no block, so nothing can renew it. But no honest validator attests to a false one, so it counts until its committee is
overturned, as a proven balance does. The stricter rule would void all saved books at every change, and stop no forgery. The epochs, the trusted hash and status 5 are as for receipts. After that point only a record of the file's hash helps. To mend it, each change would have to commit to the roots of past snapshots.
