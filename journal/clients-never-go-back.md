# Clients that never go back

**The problem.** A follower was cut off for 20 s, and listed before a healthy validator. `tidewater transfer` paid 250 at height 54, and `tidewater balance` then printed 0 at height 3.
Signing had the same root: it guessed from `healthy`, two grace periods and a list of doubted nodes whether a height was current. Four tests of [45](bugs/bug-45-small-ones-of-the-node.md#what-stays-open) and [120](bugs/bug-120-cut-off-majority.md) were expected to fail.

## Reading

| option | why not, or what it costs |
|---|---|
| Pass over a node that is not healthy | A follower stays healthy for 10 s after it is cut off. Not built |
| A floor: the highest height that the client has proven | Built, for it also holds against a false barrier. But it ends with the process, and the payee is another client anyway |
| Save the floor in a file | It helps neither another machine nor another user, and a read-only home would silently lose it. Not built |
| Take a balance if the node's last block is dated now | A payment takes less time than any tolerance for clocks. Not built |
| **A read barrier before each balance** | Chosen. It costs a round among the validators, and gives no answer in a stall |

An error in a stall breaks programs that read balances then. We took that, for a stall and a partition look alike from inside, and in a partition the old answer is wrong.
`--min-height` and `balance_since` are the way out. They are off by default, and skip the barrier. A node of 0.1.0 has no barrier. To fall back on its `healthy` would have kept the fault, so the client says to upgrade it.

Only a proof raises the floor. If a barrier or a balance could, one liar would stop all later reads.
A statement needs the barrier only for its claim that there is no more. So a cut-off follower still gives its receipts, and the error comes after them.
A proven balance is as of a snapshot, so it has a floor of its own: to hold it to the last receipt would make it wait for up to a minute.

## Signing

A barrier before each payment would add up to a second and more among 1,200 validators. And it is not signed, so it does nothing against a liar. A header's date is signed.
So a height counts at once if its block is dated within six slots of the client's clock, and otherwise after a barrier. The ordinary payment makes the same requests as before.

- The first design signed by the first answer with a good date. But with a clock that is a minute slow, a liar could always give a block that is a minute old. So the client still gives a majority three slots to answer.
- Without a majority, the blocks since the header's date are added to `expires`. A height that is a little old then takes nothing from a till's payment.
- With barriers only, it waits for a majority, or for all. A till used to wait 2.4 s at most, which is what a liar made use of.
  **So a till is now slower in one case:** half its nodes are silent, *and* its clock is out. It then waits 9.6 s. We thought of learning the clock's offset from earlier answers, but a stall teaches a wrong one.
- That wait at first applied after every stall too, since the chain's date then lags, and a no would have taken about 13 s. But the leader's own reading is right then, so a barrier with a matching `leader_ms` limits the wait to nine slots.
  A liar who also leads can plant such a reading in advance. It then still needs every honest node to be that slow. A TypeScript till always stops at nine slots, and so keeps its ten seconds with a wrong clock, and gives that opening to any liar.
- If no node is current, it signs by the floor. The worst outcome is a proven expiry, and a payment can still be sent in a stall, or through nodes of 0.1.0.

## The price

Four idle validators and a follower ran on one shared machine. Each command ran 20 times, in turns with the release program of 0.1.0. The new program was a debug build.

| whole run of the program, median and worst | 0.1.0 | now |
|---|---|---|
| `balance` at a validator | 17 and 111 ms | 51 and 226 ms |
| `balance` at a follower | 16 and 17 ms | 52 and 237 ms |
| `transfer`, less the wait for its receipt | 21 and 23 ms | 21 and 24 ms |

Between continents a barrier also costs a round trip to 60% of the stake. We did not measure that.

## The tests

The four that were expected to fail now pass. Their cut-off nodes had to refuse a barrier, as real ones do. Four others have an honest node beside silent ones, and it now dates its block by the clock, where the fake chain is of 1970.
Without that they are the slow case above.
`a_height_is_proven_without_its_stretch` expected a client to follow a liar down from 6,001 to 1. It now expects the highest proven height, with the same limit on the headers fetched.
