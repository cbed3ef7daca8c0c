# Readers across epochs

After [the boundary](the-boundary.md), a follower or a client took every proof by a later committee for a forgery. They had to fetch the changes, and believe retired keys no further than they must.
[The guide](../docs/guide/following-the-committee.md) says what users see.

## Choices

The options that we did not choose were reasoned through, and not built.

| question | option | verdict |
|---|---|---|
| when to fetch | once a proof fails as `UnknownEpoch` | The design's way. But a change of only the fee leaves the committee, so nothing fails and a statement is wrong |
| | **before checking any proof of an unknown epoch, and whenever a status tells of one** | Chosen. It needs no retry, and most clients have the change long before its boundary |
| what to remember | every known epoch, and which have begun | Two facts to keep in step among processes |
| | **only the epochs that have begun, as a plain epochs file** | Chosen. The file's last epoch is then also a floor for what counts as current |
| signatures up to a trusted hash | skip them, as for a file | The hash does not cover a change's certificates, so a follower would keep and serve a liar's junk |
| | **hold the changes until they lead to the hash, then check all** | Chosen |
| a trusted hash and the proven height | raise the one to the other's epoch | A hash that is handed out before its epoch begins would give transfers a far `expires` |
| | **a separate least height** | Chosen. Such a hash only makes calls fail until then |

## What retired keys can do

They can forge a receipt of their own epoch, and anything at all for a reader that knows no later epoch and hears only them. Going through each answer, we found four more ways, and each is now a test:

- A block that is dated now spares its node a read barrier, and retired keys choose any date. A tip below the latest epoch that has begun is refused.
- A follower passed a barrier at the old epoch's last height, on a forged history. It now needs a block of the trusted epoch, which links to all before.
- The snapshot at the boundary is the old committee's. `proven_balance` waits for the new committee's first.
- A merchant's client that only submits or watches asks one node, which could hide the change for ever. It now asks all its nodes twice in an activation delay. That costs one receipt a round trip, or up to three slots if half of them are silent.

## Measured

Reading the epochs of 1,200 validators, where each change admits one. The program's figures are a whole `verify`, as the mean of three in a development build on a busy host. Node.js ran once.

| changes | file | program, from a file | with a trusted hash | remembered | Node.js | with a trusted hash |
|---|---|---|---|---|---|---|
| 1 | 1.3 kB | 33 ms | 19 ms | 32 ms | 1.7 s | 0.07 s |
| 100 | 131 kB | 1,330 ms | 130 ms | 140 ms | 23 s | 0.6 s |

So some 700 changes outlast a request, and a command would never have got through them. A request's time limit now starts again while proven epochs keep coming. That has no test.

Four real validators on a chain of protocol 1, with slots of 100 ms, went through two changes in 45 s. Through a follower, Python made 442 payments in turn and TypeScript 315. Their watches saw each, no call failed, the slowest took 623 ms, and 800 probes of the
follower's `/health` all passed. In the same run 0.1.0's follower stopped before the reconfiguration block and refused a later snapshot. Its client paid until the committee changed, and then refused every proof. That run was made by hand, once.

## What went wrong

- One fetch at a time for each node was a plain lock. But a stream whose `next` was cancelled keeps its work in progress, and so the lock. The wait now ends after three slots.
- A follower that began at a snapshot copied its sources through their displayed form, which drops a password and a path.
