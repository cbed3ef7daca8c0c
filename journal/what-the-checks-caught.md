# What the checks caught

Which layer caught each [planted bug](../docs/testing.md#planted-bugs) when it was last tried, and the real bugs that the checks found before release 0.1.0.

## Planted bugs

The simulator gets 1,000 seeds, or those that the patch names. If none fails, it runs the aimed tests that the patch names, which
are simulations with scripted faults. A real run is 6 validators for 15 s, with the liar or the crash that the patch names, and
promises of time do not count, for a busy machine can break those. Fuzzing is the size in `./test`. "Tests" are only the
test programs that the patch names, up to the first that fails. A dash means that the layer does not reach that code.

Each bug was caught when it was last tried. For the first 33 that were planted, the model, the simulator and the tests ran on the code of 08f9cfb, and the real runs and the fuzzing on
that of 65a8387. A cell with † is from f4ee89d, and was not run again. With nothing planted there was no alarm from any of these
seeds, the model, the fuzzing, the node's tests, or the one real run that was repeated so, that of `signatures-unchecked`.

| bug | model | simulator | real run | fuzzing | tests |
|---|---|---|---|---|---|
| `low-threshold`: one round at 60% | **`Bypass`** | **thresholds** | **`proofs_verify`** | missed † | **caught** |
| `final-after-fallback` | **`ConflictingVotes`** or **`Bypass`** | **no conflict** | not run | missed | **caught** |
| `fallback-after-final` | **`ConflictingVotes`** or **`Bypass`** | **no conflict** | not run | missed | **caught** |
| `any-parent`: no ParentReady | **`Bypass`** | **voting rules** | missed | missed † | **caught** |
| `final-for-another` block than its own | not run | **voting rules** | not run | not run | missed |
| `second-notar-vote` | not run | **no conflict** | not run | not run | **caught** |
| `child-of-another` block than it voted for | not run | **voting rules**, in a schism | not run | not run | **caught** |
| `uncertified-parent` of a fallback vote | not run | **voting rules** | not run | not run | **caught** |
| `window-goes-on` after a fallback vote | not run | **voting rules** | not run | not run | **caught** |
| `rival-counts-as-skip` | not run | **voting rules** | not run | not run | **caught** |
| `thin-block-certified`, though only a fifth holds it | missed | **an aimed test** | not run | missed † | **caught** |
| `skip-reported-final` by the API | – | – | **`skipped_is_definitive`** | – | **caught** |
| `expired-early`, by one block | – | – | missed | – | **caught** |
| `vote-before-sync` in the validator | – | **durable first** | not run | missed † | **caught** |
| `sync-reported-early` by the node | – | – | not run | – | **caught** |
| `sync-does-nothing` in the store | – | – | missed † | – | **caught** |
| `no-fence` after a restart | – | **no conflict** | not run | missed † | **caught** |
| `short-fence`: three windows, not nine | – | missed | not run | missed † | **caught** |
| `answers-too-soon` after a restart | – | **no answer trails a receipt** | not run | not run | **caught** |
| `old-log-trusted` | – | not run | not run | missed † | **caught** |
| `revocation-forgotten` at a restart | – | **an aimed test** | not run | not run | **caught** |
| `trusted-at-sixty`: a log, with no anchor and no operator | – | not run | not run | not run | **caught** |
| `trusted-at-eighty`: the same, on 80% | – | **an aimed test** | not run | not run | **caught** |
| `copy-anchored` by the store | – | – | not run | not run | **caught** |
| `anchor-loss-unseen` by a running validator | – | – | not run | not run | **caught** |
| `old-anchor-unretired` at an upgrade | – | – | not run | not run | **caught** |
| `anchor-unnoted` in the data folder | – | – | not run | not run | **caught** |
| `signs-without-anchor` | – | – | not run | not run | **caught** |
| `unanchored-vouches` for other logs | – | not run | not run | not run | **caught** |
| `anchor-unheeded` | – | not run | not run | not run | **caught** |
| `anchored-at-eighty`, not 60% | – | **an aimed test** | not run | not run | **caught** |
| `own-session-a-copy`: a validator exits for a copy that is itself | – | – | not run | not run | **caught** |
| `mtu-assumed` until a path is shown too small | – | – | not run | not run | **caught** |
| `nonce-reversed` on a link | – | – | not run | not run | **caught** |
| `window-led-twice` after a restart | – | **no conflict** | not run | missed † | **caught** |
| `no-re-encoding` | – | **one slice** | not run | **`pieces`** | **caught** |
| `signatures-unchecked` in slices | – | **money** | **`money_adds_up`** | missed † | **caught** |
| `segments-unverified` when fetched | – | missed | not run | missed † | **caught** |
| `blocks-unverified` when fetched | – | **money** | not run | missed † | **caught** |
| `no-replay-check` | – | **money** | **`money_adds_up`** | missed † | **caught** |
| `no-funds-check` | – | **money** | **`money_adds_up`** | missed † | **caught** |
| `dust-received` | – | **money** | **`money_adds_up`** | not run | **caught** |
| `emptied-account-kept` | – | **money** | not run | not run | **caught** |
| `recovery-limited` to the oldest 88 blocks | – | **durable first** | not run | not run | **caught** |
| `own-stake-answers` with no log | – | **no answer trails a receipt**, in a siege | not run | not run | **caught** |
| `pinned-cursor`: asks start at an old gap | – | **honest leaders**, in a siege | not run | not run | **caught** |
| `outbox-scanned` on every tick | – | **two seconds**, in a metered pile | not run | not run | **caught** |
| `unwitnessed-vote` | – | **no split** | not run | not run | **caught** |
| `two-fifths-decide` | – | **no split**, in an aimed test | not run | not run | **caught** |
| `second-seal-ignored` | – | not run | not run | not run | **caught** |
| `liars-followed` | – | **no split** | not run | not run | **caught** |
| `witness-speaks-again` | – | **an aimed test** | not run | not run | **caught** |
| `witness-forgets` while it is behind | – | **one word**, in a siege | not run | not run | not run |
| `word-waits-for-sync` | – | **honest leaders**, on slow disks | not run | not run | **caught** |
| `failure-kept` in a block | – | **money** | not run | not run | **caught** |
| `hint-binds`, not the last slice | – | **honest leaders** | not run | not run | **caught** |
| `stale-numbering` accepted | – | not run | not run | not run | **caught** |
| `stretch-drops-certificate` | – | not run | not run | not run | **caught** |
| `false-end-awaited` | – | missed | not run | not run | **caught** |
| `mirage-believed` | – | not run | not run | not run | **caught** |
| `fetched-in-turn` | – | not run | not run | not run | **caught** |
| `checked-out-of-turn` | – | not run | not run | not run | **caught** |
| `fallback-vouches` for signatures | – | not run | not run | not run | **caught** |
| `skipped-still-checked` | – | not run | not run | not run | **caught** |
| `logged-unchecked` when fetched | – | **an aimed test** | not run | not run | not run |
| `parent-unwanted` of a block that has votes | – | **an aimed test** | not run | not run | not run |
| `nothing-offered` in a standstill | – | **an aimed test** | not run | not run | not run |
| `timeouts-never-grow` | – | **live while slow**, in a crawl | not run | not run | not run |
| `timeouts-reset` by one final block | – | not run | not run | not run | **caught** |
| `heal-unseen` | – | **an aimed test** | not run | not run | not run |
| `time-unbounded`: any later time that a leader names | – | **time** | **`blocks_are_dated`** | not run | **caught** |
| `time-goes-back` | – | **time** | not run | not run | **caught** |
| `leap-unopposed` by clocks that have not reached it | – | **time** | not run | not run | **caught** |
| `fetched-time-trusted` | – | not run | not run | not run | **caught** |
| `dropped-at-sixty`: blocks, on 60% of the shares | – | **shares first** | not run | – | **caught** |
| `any-word-holds` a share | – | **shares first** | not run | – | **caught** |
| `share-unpublished`, but said to be held | – | **shares first** | not run | – | **caught** |
| `half-must-decode` a stripe | – | missed | not run | – | **caught** |
| `cells-unverified` | – | **archived answers** | not run | – | **caught** |
| `search-too-short` for an old transfer | – | **archived answers** | not run | – | **caught** |
| `never-scrubbed` | – | **an aimed test** | not run | – | **caught** |
| `laggard-unfed` | – | **an aimed test** | not run | – | **caught** |
| `remade-slowly`, whatever the line can spare | – | not run | not run | – | **caught** |
| `remade-in-one-order` by all | – | not run | not run | – | **caught** |
| `any-catalogue-will-do`, though liars have stripped it | – | not run | not run | – | **caught** |
| `fed-unbounded`: any number of blocks without a proof | – | not run | not run | – | **caught** |
| `dropped-is-unknown` in the store | – | – | not run | – | **caught** |
| `unread-is-torn`: a start cuts off what it could not read | – | – | not run | – | **caught** |
| `rows-never-restored` from the log | – | – | not run | – | **caught** |
| `dropped-unread`: blocks go though a read failed | – | – | not run | – | **caught** |
| `old-gap-unseen` in a follower's index | – | – | not run | – | **caught** |
| `pages-unverified` in a snapshot that is fetched | – | **money**, in a join | not run | not run | **caught** |
| `snapshot-undersigned`: any stake certifies it | – | **money**, in a join | not run | not run | **caught** |
| `snapshot-forgets-spent`: no replay window after a leap | – | **money**, in a join | not run | not run | **caught** |
| `leap-forgets-spent`: none after the next restart | – | – | not run | not run | **caught** |
| `free-numbers-lost` in a leap | – | not run | not run | not run | **caught** |
| `pages-unsorted`, so that they prove funded accounts empty | – | missed: its accounts fit one page | not run | not run | **caught** |
| `any-page-proves-zero` | – | not run | not run | not run | **caught** |
| `never-attests` | – | **live once healed**, in a join | not run | not run | not run |
| `left-out-forgotten`: a transfer is never sent again | – | **transfers move** | not run | not run | not run |
| `leap-tells-nobody` whose transfer was pending | – | – | not run | not run | **caught** |
| `group-unweighted`: forgeries can cancel | – | – | not run | **`signatures`** | not run |
| `limb-carry-dropped` in a multiplication | – | – | not run | **`signatures`** | **caught** |
| `subtraction-underflows` for the widest limbs | – | – | not run | missed | **caught** |
| `wrong-reduction-constant` | – | – | not run | missed | **caught** |
| `decoder-panics` on a short frame | – | – | not run | **`frame`** | **caught** |
| `pending-removed-by-name`, though it is the next attempt's | – | – | – | – | **caught** |
| `foreign-failure-answers`, in the TypeScript client | – | – | – | – | **caught** |
| `number-amount-rounded`, in the TypeScript client | – | – | – | – | **caught** |
| `typescript-forgets-receipt`, and gives an older balance | – | – | – | – | **caught** |
| `statements-take-every-connection` of a browser | – | – | – | – | **caught** |
| `verify-ignores-the-rest` of a file | – | – | – | – | **caught** |
| `books-unlocked` in the deposits example | – | – | – | – | **caught** |
| `descendant-earlier` than its parent, in a proof | not run | not run | not run | not run | **caught** |
| `piece-slot-cut` to five bytes | not run | not run | not run | not run | **caught** |
| `boundary-unplaced` in an epoch's Votor | not run | not run | not run | not run | **caught** |
| `jump-counted` in a distance between slots | not run | not run | not run | not run | **caught** |
| `follower-unproven` blocks taken | – | **follower** | not run | – | **caught** |
| `follower-unsynced` blocks announced | – | **follower** | not run | – | **caught** |
| `follower-trusts-first` source to answer | – | **follower** | not run | – | **caught** |
| `follower-loyal` to a source that drops transfers | – | **follower** | not run | – | not run |
| `statement-lacks-debits` | – | – | **`streams_have_no_gaps`** | – | **caught** |

Each of [bugs 1 to 11](README.md#the-bugs) has a planted bug. All 104 were planted again on commits from `b212ff9` to `70c2f6e`, and each was caught: 96 by their tests, and the other eight by the simulator.
The six rows after `any-parent` ran on a0267ee. So did the simulator for that bug, for `witness-forgets` and for `word-waits-for-sync`.

`segments-unverified` costs only time, since the whole block is checked again. `blocks-unverified` removes that check too.
The journals of [the model](model-check.md), [the simulator](simulator.md) and
[the fuzzers](fuzzing.md) list more bugs, planted by hand.

**What was missing.**

- Nothing noticed a sync that did nothing, or that was reported before it was done. A killed process keeps its writes, and
  the simulator has a disk of its own. The node's test `durability` now runs two validators under `strace`. Each vote's
  signature must have been written to a file, and that file synced, before the vote leaves. It cannot tell whether the
  drive honours the sync, and it follows votes only, not a leader's slices.
- Only a real run, by its random questions, noticed a skip certificate reported as final. A test now asks on purpose.
- Nothing noticed a short fence. The model proves its length, but not with the code that sets it, and random faults do not
  get there. A unit test of the lifecycle now pins the very slot.
- `old-log-trusted` and `window-led-twice` rested on the simulator alone, which has taken from 77 to 178 seeds to catch the
  first. `./test` now runs 500, and each bug has a unit test.
- Once emptied accounts stayed in the tables for 64 blocks, the simulator missed `emptied-account-kept` in 1,000 seeds: it
  counted only the accounts that hold money. It now also counts those that a ledger keeps.

**What shifts.** Which seed or mutation finds a bug changes with every change to the validator.

- `blocks-unverified` has been as rare as 2 seeds in 4,000, so an aimed test makes a validator fetch every block among liars.
- Fuzzing once found `no-funds-check`, `final-after-fallback` and `fallback-after-final`, and does not now. Its validators
  still cast fallback votes. Three other layers catch each.
- `pinned-cursor` no longer halts the chain in the aimed tests of that name, because the search for missing certificates
  brings a returning validator past the gap. They fail if that search is taken out too.
- A real run has missed `skip-reported-final`, for its questions are random.

### The bugs planted for 0.2.0

All 95 that were added since 0.1.0 went through `tools/planted/run` on `2355d717`. To save time, a copy of the script built single packages, and each bug met only the cheapest layer that it names, and the simulator if that missed.
The named tests caught 87, the simulator 5, and fuzzing 1. **Two got through:**

- `boundary-lag-skips-windows` passed the unit tests, its 100 seeds and the aimed tests. The unit test that was meant for it never reported a lag, and only one seed in 400 had shown the real bug. A new unit test catches it.
- With `payout-signs-again` its test never ended, for it kills each run at its first step, and each run signed anew. The test now bounds the steps, and fails.

With nothing planted, the seeds that caught bugs passed, and so did a sample of the test programs. The 104 older bugs were only checked to apply.

## Real bugs that the checks found

The commits and the journal say more.

| found by | bug |
|---|---|
| fuzzing | The chain could stall for good. Votes of a skip-certified slot were never sent again, though the next slot needed them (b8fc5c4). |
| the checker | A validator whose data folder had a damaged label exited, instead of catching up (9ee5105). |
| the checker | Among 200 validators short of processor, finality came over 2 s after a heal ([journal](healing.md)). |
| the checker | In the stall of Example 44, no validator had the promised evidence: each half saw only its own slice (d77376a). |
| the checker | After a real power cut on all, validators answered from before their own receipts ([journal](receipts-and-power-cuts.md)). |
| the checker | After a restart of all, two windows timed out one after the other, and a slot took 2.1 s ([journal](receipts-and-power-cuts.md#the-slots-after-a-restart-of-all)). |
| real runs | A block that had streamed through a stall lifted the limit on blocks just as the backlog came ([journal](shared-machines.md)). |
| the forecast | Under heavy loss, a third of a large committee voted to skip a live leader ahead of time (the same journal). |
| the checker | The lab's audit left out validators that were slow to answer, and did not say so. |
| the model check | The stated condition for the fence was too weak. An asker that counts its own answer is within the 20%, and so is an answerer until it has passed its own fence. |
| the simulator | Liars that sent only a segment's path kept a block from an honest leader until it was skipped (c99b648). |
| real runs | The lab's retries fed on themselves in a stall: twelve attempts for each transfer ([journal](load-generator.md)). |
| the simulator | Liars could keep everything from finality, with a block whose transfers were too far beyond the tip and whose body came before its header (5c14e25). |
| the store's tests | A frame that had lost only trailing zeros passed for whole, and a log cut short in its last frame kept its fence (e987496). |
| Rotor's tests and review | Flooders starved all other repair, a second signature on one header split a slice's pieces, a far source was dropped, and a dripping one held a fetch (9d5e35d). |
| the forecast | In a repair storm, far validators asked far peers, waited out silent refusals, and had sat out a common start ([journal](repair.md)). |
| the floods | Pongs had no limit, and go ahead of blocks (815943f). A stranger's and two validators' floods together outran the receiving thread, and cost their victim its windows ([journal](floods.md)). |
| an emulated old processor | Code compiled for AVX-512 leaked into other crates, and crashed (53fa7f6). |
| reading the code | With `send_datagrams_per_s` set, messages for one peer that the limit held back, a leader's pieces among them, waited for the next send (4945ece). |
| reading the code | `tidewater submit` with the wrong genesis deleted the only copy of an unfinished transfer (f3bed14). |
| a second client | Ten gaps in the API's documents, one of which could make a merchant pay twice ([journal](typescript-client.md)). |

[The simulator](simulator.md) also found these:

| commit | bug |
|---|---|
| 918e1df | A validator voted for a fetched block before its ancestors were in the log. |
| 2b38792 | Of validators that started together, one could miss the others' answers and sit out nine windows. |
| d28dddd | A block was not fetched while slices of its slot, on another parent, were held. |
| 3ac3183 | After a restart, the blocks of logged certificates were not fetched. |
| 3ad849f | A leader that was still fetching its parent was taken for dead. |
| 1232695 | Certified blocks that nobody held crowded out the fetching of others. |
| 5da4666 | After a long standstill, timeouts stayed long though the network had healed. |
| c683ac0 | A validator was slow to ask for the certificate of a window that the others had skipped without it. |
| c174a3e | Near liars could stall the fetch of every block anew, and cost an honest leader its window. |
| after 1cb9262 | A validator that had been far behind did not fetch the ready parent, and lost its own window. Since 8528008 the wanted blocks are read from the pool afresh. |
| 805de11 | The windows just after a returning leader's fence were skipped before it could vote. [An audit](audit-of-0.1.0.md) saw it once on real processes; a stricter oracle then saw it in 18 seeds of 2,000. |
| eaf8325 | A long run of missing certificates was fetched too slowly for the two seconds. A leader whose only ready parent was lost did not ask for another's certificates. |
| after 77304df | **The chain could stall for good.** A block had only a notar-fallback certificate, all who held it died, and the skip certificate that leads round it lacked the vote of one who had never timed that slot out (seed 1025428). A fetch also waited over a second for a dead source, whose round trip had been timed across a partition (51508). |
| after d8857b9 | **That stall was mended only in part.** It remained if the chain had skipped on for 64 slots, or if the needed voter had restarted. Reading found both, and aimed tests showed them; no drawn seed had. Such a block is now not certified at all ([journal](lost-blocks.md)). |
| after 781643d | Near liars took turns at keeping a parent from the next leader (seeds 73910 and 109803; [journal](repair.md#near-liars-take-turns)). Timeouts stayed long after a stall that had spared pings (89066). |
