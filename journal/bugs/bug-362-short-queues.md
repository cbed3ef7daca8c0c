# 362. Behind short queues, a missed block never arrives

**Fixed.** A model that tested the pace of the chain, and wrote none of the code, found it on real processes.

**How it showed.** Eight validators had uplinks of 3 Mbit/s with queues of 37 kB. After a brief overload some stayed behind on idle links. In one run three did, and the chain stood for over 70 s, until the run was ended.

**The cause.** A segment of 41 kB is answered in one burst, and was always asked for whole. The sender hands up to 32 datagrams to the kernel as one packet, which a shorter queue drops whole, however idle its line.
We did not trace that in the kernel. But deeper queues at the same rate cure it at once, and a queue that drops single datagrams must be ten times as short to stop a fetch.
A snapshot's groups of 32 fragments had the same mistake. [The archive still has](bug-389-old-blocks-behind-short-queues.md).

**The fix.** A download whose answers have only been cut short for a second [halves its requests](../../crates/rotor/src/burst.rs), and again each second, down to one datagram. A source that has sent all of one is asked for the next chunks, and keeps them if it is late or busy.
Larger requests are tried after 16 deliveries, after 32, and so on. Requests have always had a bit for each datagram, so no message changed, and 0.2.0 answers them.

| other ways | why not |
|---|---|
| Shorter runs or pacing at the sender | Every network would pay for it, and a source of 0.2.0 would not do it |
| Keeping chunks when the source changes | A false segment would no longer name its liar, and nothing comes of a run that is dropped whole |
| Halving at the first loss | Two near liars would cost an honest source another round trip |
| One size for all blocks | A fault among old blocks would slow the one that a vote waits for |
| Trying a larger size after every 16 deliveries | Tried. A snapshot stalled for two seconds after each 16 datagrams |

**The tests.** `a_block_is_fetched_through_queues_that_drop_…` in [the fetcher's tests](../../crates/rotor/tests/rotor/pacing.rs), and `a_download_gets_through_queues_…` in [the snapshot's](../../crates/snapshot/tests/snapshot.rs).

**The cost.** Nothing changes until a download has failed for a second. Each large block finds the size anew, which takes a second or two. A slow liar can hold a segment for three round trips in each request, where it could for three in all.
Very short queues stay slow. In the fetcher's test, a block of 1 MB from seven sources of 3 Mbit/s takes about 5 s if they queue 100 ms, and 40 s if they queue two datagrams.
