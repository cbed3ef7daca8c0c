# The readers, attacked

A model that tested the readers, and wrote none of them, ran real validators of protocols 2 and 3 through changes that retire the committee. It then ran the retired key on folders from before and after the announcement.

## What broke

[490](bugs/bug-490-a-second-client-had-no-grace.md), [491](bugs/bug-491-a-restarted-follower-had-no-grace.md), [492](bugs/bug-492-a-majority-revived-a-retirement.md) and [493](bugs/bug-493-an-unproven-boundary-left-the-grace.md), all in the grace.
Renewal by headers is quadratic for a file of many receipts: a statement of 2 MB over 800 blocks became 262 MB. Receipts would have to share their headers, which is a new format.

## What held

- Through the change: `transfer` with one node, kept epochs, a trusted hash, a file and two nodes, a silent node and `--till`; `pay`; Python and TypeScript. Both watches had every payment of the statement, over 5,600.
- With kept epochs or a trusted hash, no forged receipt, balance or statement passed, from one forger or two. Offline, those and a forged block and slot gave status 5.
- A committee that only two changes together retire: its true receipt was renewed, and its forged one refused.
- New readers and followers beside validators of 0.3.0. `renew` on files with a byte order mark, in UTF-16, cut short or altered.
- True receipts were renewed at validators that had dropped the block, and at followers that keep all, keep few or began at a snapshot. They were renewed again after a second retirement. A forged one was called forged.
- A follower whose source gives paths for certificates restarts, and serves true receipts.

## What waits for the boundary

A client with one node and an epochs file that has the change. And after a stall of 35 s, a client or follower with one node. All went on afterwards, and lost nothing. These are known issues.

## Left as it is

A committee that only the sum of changes retires is believed during the last one's grace. That was read, not run: the node that gave the grace could as well have hidden the change.
In Rust, `verify` with a `Chain` that a client has extended believes the leavers until a block of the next epoch is proven. The guide says to use `AsOf::latest`.
