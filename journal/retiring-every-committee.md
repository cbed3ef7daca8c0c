# Retiring every committee

**The problem.** A committee was retired only once leaked keys could hold 60% of it. But the honest votes for a skipped block are on record, and [one leaver of five can complete them](bugs/bug-539-leaked-keys-complete-old-votes.md).

## Options

| option | verdict |
|---|---|
| Lower the threshold until it is sound | The sound one is a fifth, which the liars of the time may already have used up. So it is reached by any removal, and by any admission, since a fifth of five is a quarter of four. |
| Discount the signers that have left | Most certificates have little more than their quorum, so a true receipt would fail by chance. |
| A path wherever a root of history covers the block, and 60% above it | Protocols 1 and 2 have no root, and would need 0.3.0's vote among the nodes again. Under protocol 3 the 1,024 or more blocks before each boundary stay open, and a liar who knows that it is leaving can choose just those. |
| With that, a root up to the boundary in each epoch's first header | It was the plan. But that header is proven by the new committee's certificate, which the next change retires, so such a renewal would not last either. It would only be shorter, for a change to the header. |
| **Any other committee id retires** | One comparison, for every protocol, with no new format. The door, the archive, `restore`, the follower and the clients already asked this question, and only its answer changes. |

## Where 60% still counts

We call that *overturned*. Short of it, whatever has a quorum has an honest signer.

- **A reader's snapshot.** Nobody honest attests to a false one, so there is nothing to complete. A proven balance cannot be renewed, so this matters.
- **The time before the boundary.** With the single rule alone, every admission would have stopped the receipts of a client with an epochs file for seven minutes, and every survey would have waited for silent nodes. But a block with an honest vote has a true date. So it grants the grace that was left at that date: two slots for each block to come, and ten seconds. An overturned committee can choose its dates, and gets no such grace.

A validator asks only whether a committee has retired, for snapshots too.

## What it costs

| who | after any change of a key or stake |
|---|---|
| a saved receipt | One renewal, which lasts for good where a root covers its block. That is every block before the announcement, under protocol 3. |
| a receipt from between the announcement and the boundary | It is renewed by headers, and once more after the next change, whose root covers it. If it is first renewed after `propose --history-root`, once is enough. |
| an offline check | With the change in its epochs, it called new receipts untied until the boundary. [Now it goes by their dates](bugs/bug-640-offline-checks-refused-fresh-receipts.md). |
| a client at the boundary | It asks its nodes again, until a majority has answered. A receipt of the old epoch that comes after a block of the new takes a page of headers. Neither was timed. |
| a validator that sleeps over the boundary for more than a snapshot's interval | It syncs from a snapshot, and remakes its shares of the gap. |
| an old receipt on a chain that has no root yet | Every header up to the present committee. The upgrade and `propose --history-root` end that. |

To make every renewal last, the *next change* could name its epoch's first block, where renewals by headers end. Voters that joined from a snapshot would have to learn that hash along with the peaks. Not built.

## What no reader can do

**Before the boundary.** Take a chain that is slow after an announcement, and leavers that replay its messages after the true boundary, with one block exchanged. A reader that hears only them gets the same bytes at the same times. So one that gives receipts for some time after the announcement can be misled for as long, and one that never does stops payments at each change. That time was a day, and [is now](bugs/bug-492-a-majority-revived-a-retirement.md) twice what a change takes.

**A quick majority.** Take a new client with three nodes. In one world two are honest and the third is silent. In the other the two run leaked keys and replay the first world, and the third is honest and answers after a time T. Until T the client cannot tell them apart, so if it gives a receipt sooner in the first, it takes a forged one in the second.
No proof from the two helps, for they hold the keys of the only committee that it knows. So a client can only choose T. A follower waits nine slots. A client at first did not, since a till was promised that a silent node costs it three. But a fault may cost time and never a right answer, so [it now waits as long](bugs/bug-890-a-quick-majority-of-forgers.md).

**A skipped announcement.** A few leavers can complete that too, and so prove a rival change. A reader that sees both believes nobody until it has a trusted hash. One that sees only the false one is as well off as one that has missed the change, for no later vote is signed for that committee's id.
