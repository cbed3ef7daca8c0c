# Checks that bite

**The problem.** Attacks on 25def5c found forks and halts that 100,000 seeds had not. Several checks had quietly stopped being able to fail.
Seeds and forecasts here are simulated. The real runs shared a 32-core machine with much other work.

## Forecasts did not judge

`forecast` read no `[expect]`, and exited 0 on a miss. It now gives its figures the keys of a run's report, and one piece of code judges both. Its printed
waits are of the answered transfers, which flatters a collapse, so the judged ones count an unanswered transfer as never final.
A figure that only real processes have is named as not judged. Any other that is missing is a miss, so a misspelt key cannot pass.

## Two blocks in a slot

The witnesses keep leaders from splitting the votes, so only 3 seeds of 48,000 certified two blocks in a slot. There were three ways to do without them.

| way | |
|---|---|
| a switch in the validator's tuning | An operator could then turn a defence off. Not built. |
| liars with enough stake to be the witnesses | Then safety is not promised either. Not built. |
| the simulated network forges every witness's word | A word has no signature, and this is just what a bad draw of the panel looks like. **Chosen.** |

With any honest stakes, 63 schisms of 1,000 certified two blocks. With honest stake that can be halved in three of four, 231 of 2,000 did.

**A wrong guess: that reaching the state was enough.** We planted six bugs in the rules for such slots. In 2,000 seeds the oracle found three.
It also missed `any-parent`, which it had once found. It knew those rules only by the fork that breaking them allows, and that needs far more luck than
the wrong vote does. It now checks each vote against its parent and its window, and finds all seven.
Its first form raised one false alarm in 3,000 seeds: a certificate was logged, and the crash came before the note of it.

## Slow disks

Syncs of up to 900 ms were first drawn with the oracle unchanged. 11 seeds of 600 failed, all with 500 or 900 ms, and all on time. Those that we traced had three causes:

- A slot can wait for two syncs, which leaves too little of two seconds. (This one is by arithmetic.)
- A leader that waits for its fence claims its window only when it may vote. If that window is the first, the claim is late.
- After three skipped windows the next comes up before its claim is on disk. We tried claiming it earlier. The leader was then on time, but lost the window all the
  same, for the witnesses' logs reach only as far as may be skipped ahead. Reaching further would lengthen the fence for every restart, so we left it.

So where a sync outlasts a slot, [the oracle allows for these](../docs/testing.md#what-the-checks-let-pass). Up to 300 ms it allows nothing.
Since [a review](audit-of-0.1.0.md#the-changed-checks-reviewed), each seed is first played without the allowance, and printed as a miss if it needs it.

The witnesses' mend is enough for such disks, so no seed needed timeouts to grow. Crawls do.

## What seeds found

| seed | fails | cause | mend |
|---|---|---|---|
| 7216547 and 8800012257, on 25def5c | one round | The certificate formed 2.4 s late, from votes that had waited to go to all. Its first holders then kept their votes, and gossip passed one validator by. That one had spent five asks in 1.3 s, and the last was due at 4.9 s. | The asks are spread over the time for which votes may wait. |
| 8800040142 and 8800095774, on 25def5c | bounded state | A validator executed hundreds of fetched blocks at once, and kept each as waiting for its witnesses until the next tick. | They go when the tip moves. The oracle looks then too, so a plain long stretch shows it. |
| 413610, on a35e0af | two seconds | **A halt.** A lying leader put transfers in a block 315 slots past the tip. Those who fetched its body before its header voted for it. Stake that came back saw the header first, and would fetch it only once a block was final, which needed that stake. | The bound is applied to what was fetched too. |
| 7300000606, on a35e0af | honest leaders | Asks grew rarer while anything was overdue, so a leader did not ask for the one skip certificate that it lacked. | They grow rarer for each slot by itself. |
| 940959, on a0267ee | one round | A validator that was catching up voted for each final block as it took it. One such vote, over 3 s late, made 80%, and the certificate reached another validator just after it had stopped counting that slot. | No vote for a block of a window that is settled. Counting for longer would only have moved the edge. |
| 869528, on 6495713 | honest leaders | A leader's window began at its fence. It claimed it only on passing that, and with syncs of 300 ms its first slice came too late. | It claims while it waits. The oracle had excused this on slower disks, and no longer does. |
| 864935, on 6495713 | honest leaders | After a restart of all, most had voted to the end of one window, and so were no witnesses in the next. Its leader had not yet claimed it, and made blocks that nobody could vote for. | A leader that resumes gives up the next window, claimed or not. The turn is still lost, but at once. |
| the test `relapse`, its seed 5, after those | bounded state | A search for old certificates brought some that were newer than any in the pool. They went to the ledger alone, which ran 137 slots ahead while the pool kept them all. | The pool gets them too. |
| 6202477, on b00ff44 | honest leaders | Gossip brought a validator that was waiting for its fence two of a window's four skip certificates. It looked for such gaps only once the window was in play, and then its own late vote hid this one for 260 ms. It led next. | It looks as far as windows are skipped ahead. |
| 540397, 544799 and 6212710, on 366e4aa | no spinning | A leader handed itself a pile of 72,000 transfers by a forwarder's least credit, one datagram's worth in each call. | Credit does not apply to our own. |

The first mend makes that failure rarer, not impossible: one whom gossip passes by still depends on whom it asks. Having late holders send their votes all the same would
close most of what is left, but it adds datagrams when they are already late.

## What seeds still find

On 01fc009, 30,000 fresh seeds from 30100000 on passed, and 1,200 sieges and 1,000 joins. The oracle then stopped taking `unavailable` for an answer, and on 520d920, 33 of the 100,000 from 40000000 on failed for that.
Those are mended, below. With that and the later mends, up to 3810cb9, the 45,000 fresh seeds from 56000000 on passed. Of the next 65,000, on four builds, five failed, and three of those are mended.
On f6109c4, two of the 75,000 from 61400000 on failed, and the longest run that passed was 49,809. So **100,000 in a row have not passed**. Five kinds were **open** then, and no check excused them. [The known issues](../README.md#known-issues) say what is open now.

| seeds | fail | cause | what stands in the way |
|---|---|---|---|
| 6217013 on 366e4aa; 20210410, 21053697 and eight more on d0c773a; 30011625 on 7bc0931 | two seconds | A fault that spared pings lasted a minute or more, so timeouts had grown, and a liar led just after the heal. That was about one seed in 200,000. A block that is final on time now resets them, which mended 77200648. How many are left has not been measured. | It is [the heal that is not seen](standstill.md#a-heal-that-pings-do-not-show): before that block, the liar looks like a slow leader. |
| 61001950 on 7d778ba | transfers move | After two minutes of skipped slots, blocks must be [empty until one is final](../docs/design/protocol.md#a-chain-that-is-certified-but-not-final). With syncs of 900 ms and a divided window, that took six blocks. The oracle counts them as having had room. | The bound is in slots, for any number of blocks can share a height. Nothing has been changed in the oracle. |
| 61423713 on f6109c4 | archived answers | One certificate had settled 460 volumes, and a validator that had leapt over them was asked for eight proofs at once. Each got through about 20 catalogues a second, and was given up after 8 s. | Sending ahead was not enough here. A volume had one block; with the usual 64, that is a stretch of over an hour with nothing final. The answer comes once the validator has remade its shares. |
| 61473523 on f6109c4 | honest leaders | A leader had begun its block early, and its first two slices were lost just before the heal. Two seconds later the voters still lacked them, and skipped it. | It is not traced further: why neither repair nor dealing again brought them is not known. |
| 566330 on fcc89c4; 61101937 just after 7d778ba | no conflict | One came back on an old disk within a second or so. A copy of its lost votes was still in the network, and reached a peer after that peer had answered. | The copy may come later than any wait. A peer could refuse it by closing the earlier life's session, but [a link](../docs/design/links.md#sessions) cannot tell that from the second session of a crossed handshake. It is within [the exact assumption](../docs/design/restarts.md#the-exact-assumption), but the oracle is stricter. 4a0b19e had it excuse this and a silent fifth, and ffd0585 took that back. |

## What seeds found, and what mended it

On fcc89c4, six of 22,860 seeds failed. With the archive and snapshots, on 7bc0931, eight of 12,000 did, and seven of those in new ways. Any change shifts a seed's run, so a seed that passes afterwards shows
little. Each mend but the leap's has a test that aims at its cause.

| seeds | fail | cause | mend |
|---|---|---|---|
| 560222, 6236327 | honest leaders | Many had resumed from their logs, after they had skipped windows ahead. They were no witnesses up to their [reach](../docs/design/witnesses.md#restarts), and each window there waited out a timeout. | One that resumes votes to skip what it sits out. That took the place of the rule that a leader gives up its next window. It still costs those windows, but at once. |
| 865540, 882031 | honest leaders | With syncs of 900 ms, the window before a leader's was skipped before its claim was durable. | On a slow disk it claims three windows ahead. On all disks that would be one rule fewer, but a power cut would then cost four windows. |
| 963020, 30022991 | honest leaders | All could skip three windows ahead, but no reach went beyond the third. So the words for the fourth waited for a sync, which took as long as the timeout. | The reach goes one window further, and a witness begins one window after its fence. Holding the timeout until the sync is done would have let a liar make a slot longer. |
| 30001948, 30010860 | durable first | A validator voted for old blocks, and leapt to a snapshot while those votes were being synced. They left when it had given the blocks up. Those were final already. | A leap waits for such votes. |
| 30005044 | live once healed | So many had leapt that under 40% had shares of the early volumes, so nobody could drop them. | [A stripe can be fetched whole](../docs/design/archive.md#rebuilding). |
| 30007862, 30009552, 30009940 | live once healed | Shares were remade one volume at a time, at several round trips each. With volumes of one block that was slower than the oracle's patience. | Up to 24 small volumes are sent for ahead. |
| 30009975 | live once healed | A validator with a slow disk is always short of room, and so never remade a share. Its peers' disks would have filled. | It remakes at an eighth of the pace. |
| 40000354, 40026342 and 31 more on 520d920 | archived answers | A validator had leapt to a snapshot, and was asked about a block just below it, in a volume that nobody had coded yet. | [A volume is coded as its blocks become final](archive.md#the-blocks-just-below-a-snapshot). |
| 51009867 on 07256ec | no conflict | A validator came back on an old disk. Its lost vote was held only by one with an empty disk, which answered no hello, for it would vouch for anything. | That one answers if it can show a lost vote, which proves itself. An answer that shows one counts for nothing else. |
| 53022476 on 4c0781e | two seconds | Only a liar had a slot's certificate, and all had the next slot's. Those who came back went straight on to the later window, and never voted in that slot. The windows that followed had been half skipped, so nothing final covered it for 2 s. | A slot that has been passed times out like any other, as in the white paper. |
| 54016029 on 7d778ba | honest leaders | Others had skipped a window ahead while two witnesses were cut off. Their reach ended there, for they had not voted in it, and so their words in the next waited for a sync of 900 ms. | The reach passes a window whose end has a skip certificate. |
| 61105529 just after 7d778ba | archived answers | One certificate had settled 300 blocks, and a validator had leapt over them. Its proof of an early one fetched 200 catalogues, one after another. | It sends ahead for as many as it has passed. |
| 61325468 on 065d729 | honest leaders | A window's seals were lost just before the heal, while timeouts were long. Each went round again only when its own slot had stalled, and the last came too late. | The seals of the rest of the window go round with the first. |

## Transfers that are left lying

The oracle asked only that no funded transfer be pending 90 s after the healing. One that is stuck expires before that, the sooner the smaller the replay window, and its client is then told the truth.
With transfers that a leader left out never sent again, 18 seeds of 1,000 failed. The oracle now counts the honest blocks that pass a transfer over, and 204 fail.

It first counted every such block, and sound code reached four in 3 seeds of 2,000. Those were leaders in a hurry, who close a whole window at once. Without theirs, the most in those seeds was three. Five fail.

Six of the next 14,000 seeds then failed, for three causes that had been there all along. Each kept a merchant waiting for seconds on a healthy chain, and each now has a test.

| seeds, on 4c0781e | cause | mend |
|---|---|---|
| 53000345, 53009410, 53013925 | A forwarder that got no answer doubled its wait without bound. After an outage it was silent for as long again, while the same validator led. | The wait stops at `standstill`. |
| 53001746, 53012940 | A validator had voted to skip a leader's windows and the others had not. It sent its transfers past that leader, while it finalized its blocks. | A certified block overrules our skip vote. At first only a notarized one did, and 55022351 and 55024524 failed on b54e964. |
| 53012425 | A leader had two windows in a row. What it had left out of the first was sent again for the second, and dropped as a repeat. | It forgets what it has taken when it closes a window. |
| 54013034, 54014054, after those mends | The datagram that should have broken a silence did not leave, for the credit was overdrawn. | It needs no credit. |
| 54011889, likewise | An overruled validator had put its transfers into its own block, two windows ahead, and waited for that. | A block beyond the window that we send for does not count. |
| 61003812, on 7d778ba | A leader took transfers after it had given its window up. They were meant for its next, beyond three that seemed dead. When those leaders no longer seemed absent it threw the transfers away, and the forwarder went on waiting. | It takes nothing for a window that it has given up, and keeps what it has taken for one that is still to come. |

Seed 55043445 was the check's own mistake. A leader had filled its block, some of that failed and was left out, and so the block seemed to have had room. The check now counts what was proposed, and the planted bug then failed 223.

## Limits that scenarios still miss

Each cause was tried against a control, in one run each. No limit was moved. The last three were [taken up later](starved-merchants.md).

| scenario | p99 and its limit, ms | cause | control |
|---|---|---|---|
| `mislead`, a forecast | 5,190; 2,500 | The liars say that their queues are long, so forwarders hold back and the liars' blocks are under half full. That leaves hardly more room than the load needs. | 833 without that one lie. But a leader can always leave its blocks empty: with `censor` it is 10,131. |
| `mirage`, real | 4,940; 3,000 | A real run's leaders follow from its ports, by way of the chain's id. In this one the liar twice led three windows in a row, which is 4.8 s. | 2,873 in the forecast. When its leaders were listed, the liar had at most two in a row. |
| `junk-funded-long`, real | 2,650; 2,000 | One merchant's nearest validator is the liar. It waits 1.5 s there for each transfer, and keeps coming back. | `junk-funded` had 1,585 with a merchant that leaves for good. The shipped client stays with whoever answered last, but the lab's is part of the test, and was left as it is. |
| `empty-forwards`, real, on a busy machine | 2,134 and 2,116; 2,000 | The liar's flood holds up what it forwards for its own merchant. | 989 and 849 without the time that a merchant gives the liar. |

## The checker was the one that was wrong

A run on real machines passed, though its report had 18 slots over 2 s. The report timed a slot's outcome until the block was announced. The checker stopped at the
certificates. But a validator that lacks the blocks has no parent links, and can tell no client what became of a slot.

That run's record was not kept, so we made the disagreement again on 25def5c: seven real validators, one region's workers slowed for five seconds. The report
had an outcome after 2,475 ms, and the checker passed it with 1,233. The checker now waits for the announcement.

That was too much in one case. On 31 real machines, a region was cut off for 9 s while the chain went on, and announced what it had missed after 3 s.
No design fetches any amount in 2 s. So the checker and the report give such a validator as long again as it missed, and meanwhile ask for its certificates within 2 s.
The review took that out of the report's figures for outcomes again.

## Junk that had expired

The flood's junk was signed once, for 256 blocks, so it was dead through the last third of `junk-funded-long`, where memory is judged. It is now signed anew every 192.
Memory then rose by 32.0 MB, and 30 are allowed. In one run of 600 s, the mean validator had 81 MB at 150 s and 95 at the end, and none ever had over 128.
So it creeps by about 2 MB a minute. We think that is the id index filling, at 1,100 transfers a second, and have not shown it.

The misses were not that creep. `junk-long`, whose junk is never paid, grew by 41.5 MB. Each validator's own curve showed a step of 60 MB when it first led, which stayed, so the figure only told whether
a small validator's first turn fell late in the run. Two things kept the memory. The leader's queue never shrank its tables, and once it did, the allocator still held the pages for up to 40 s, until it was next busy.
Now the tables shrink when no window is near, and the node has the allocator give back unused pages every 2 s. A turn under junk then leaves about 17 MB behind, and one run of `junk-long` grew by 11.3.
