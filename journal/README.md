# The journal

Why things are as they are. Each page takes one decision: the problem, the options with their figures, the choice, and what went wrong.

A page tells of the code as it was when the page was written, and is not kept up to date. [The documents](../docs/design/protocol.md) say what is so now.
A page whose design has since been *replaced* says so at its top.
A page called *attacked* tells of an attempt to break a design, and is listed after it. [The glossary](../docs/design/protocol.md#glossary) has the words.

## The twenty decisions that matter most

1. [A block's hash covers a header, and not the coding](block-hash.md). Receipts are short, and blocks are stored without their pieces.
2. [Blocks close on a cadence](slot-clock.md). No block waits for the one before to be final.
3. [A leader starts before it has a parent](early-start.md). A window's first block is as full as the others.
4. [Dead leaders are skipped ahead, after a pre-vote](pre-vote.md). A crash costs no timeout, and a minority cannot spoil a window.
5. [Every validator attests to a block before any votes for it](bugs/bug-23-split-vote.md). A leader cannot halt the chain by splitting the votes.
6. [Votes go through collectors](vote-collectors.md). All to all is too many datagrams among 1,200.
7. [Votes are verified late, and in aggregate](vote-checking.md). A slot takes a few pairings, and not 1,200.
8. [One rule ends every standstill](standstill.md). It needs neither knowledge of what is lost nor a right timeout.
9. [Slices name accounts by number](account-numbers.md). A transfer of 160 bytes travels as 89.
10. [Links are Noise over UDP, and not QUIC](transport.md). The protocol above already retries.
11. [Congestion is measured from what links lose](congestion-control.md). A healthy chain pays nothing, and nobody sets a capacity.
12. [Signatures are checked with our own vector arithmetic](signature-sum.md). They were half of a validator's work.
13. [One log, and a sync before each vote](log.md). One sync covers a block and the vote for it.
14. [A restarted validator waits for a fence](restarts.md). It cannot contradict votes that its disk has forgotten.
15. [An anchor outside the data folder shows a restored disk](bugs/bug-01-restored-disks.md). No rule among peers can, and backups had forked the chain.
16. [Old blocks are kept as coded shares](archive.md). Whole ones would take each validator 325 TB a year.
17. [Snapshots are certified outside the blocks](snapshots.md). They can neither stall nor fork the chain.
18. [An expiry has a short proof](till.md). A point of sale gets a definitive no in seconds.
19. [Reads pass a barrier](read-barrier.md). A node knows that it is current, with no clock.
20. [Each epoch has its own range of slots](the-boundary.md). No vote counts under two committees.

[The first runs of 1,200 real validators](twelve-hundred.md) show what these have not yet achieved.

## All pages, by subject

| subject | is about |
|---|---|
| [Agreeing](#agreeing) | how votes are cast, sent and checked |
| [Moving blocks](#moving-blocks) | how a block gets from its leader to everyone |
| [Load](#load) | getting transfers in, and what happens when there are too many |
| [The machine](#the-machine) | where the processor's time and the disk's space go |
| [Restarts](#restarts) | coming back with a good, old or empty disk |
| [Clients and operators](#clients-and-operators) | what merchants, exchanges and operators are given |
| [The code and its checks](#the-code-and-its-checks) | how we know that it is right |
| [Measuring](#measuring) | how the figures were got, and the earlier ones |
| [The bugs](#the-bugs) | each bug that has been found since `136a673`: how it showed, its cause, its fix and what that cost |

## Agreeing

### Slots, windows and time

- [Two slots to a window](window-length.md): four slots to a leader, two, or one; *replaced*
- [The slot clock](slot-clock.md): closing blocks on a cadence; 400 ms against 200
- [A time in the header](block-time.md): steps and leaps, so that no vote hangs on a clock
- [A time that can leap back](leap-back.md): protocol 2, a launch with no start, and both ends of a date
- [Preparing for epochs](preparing-for-epochs.md): whose stake is counted, slots that jump, and what a change of committee still needs
- [The boundary](the-boundary.md): epochs as built, what failed, and what was left for later
- [Judging epochs and fees from outside](judging-epochs.md): how the checker and the lab follow a change, and what they found
- [Fixed shards](fixed-shards.md): an archive that stays put through changes, and silent stake that is excused from storage
- [Fixed shards, attacked](fixed-shards-attacked.md): blocks lost at a boundary, and adopted shards that wore away
- [Handing the archive over](handing-over.md): who keeps old shares, what lies about epochs found, and where each schedule is tested
- [Changes without a mailing list](intents.md): say first and sign last, what an intent may outlast, and when the protocol switches
- [Intents, attacked](intents-attacked.md): a backup that brought one back, and slow restarts that could stop a large chain
- [The frame of protocol 3](protocol-3.md): one `Rules` for each epoch, a version of proofs, and who is ready
- [The slot's time as a parameter](slot-time.md): a replay window that changes, and what keeps its length in time
- [The slot's time, attacked](slot-time-attacked.md): hidden changes, killed payouts and late resends, and what held
- [Changing the committee on real processes](changing-the-committee.md): the commands, links that follow epochs, and what playing the operator found
- [One door for every block](the-one-door.md): what ties a retired committee's blocks to the present, on each way into a validator
- [The one door, attacked](the-one-door-attacked.md): three ways to keep a validator from knowing of a retirement, and what held
- [The root of history](root-of-history.md): what a change commits to, who checks it, and how a node that lacks old blocks gets it
- [Protocol 3 and the root of history, attacked](protocol-3-attacked.md): an upgrade that could be the last change, and what held
- [Readers across epochs](readers-across-epochs.md): when clients fetch changes, what they remember, and what retired keys can do
- [Readers and retired keys](readers-and-retired-keys.md): ties in the place of a vote, a grace before the boundary, and renewal
- [Retiring every committee](retiring-every-committee.md): why any change does, and what no reader can do
- [The retirement of every committee, attacked](retirement-attacked.md): a shop that checks offline, a thin line, and sleepers
- [The readers, attacked](readers-attacked.md): four faults in the grace, and what held
- [Fees and issuing](fees-and-issuing.md): where the rules live, when the most fee is fixed, and how to type 12.50

### Leaders that fail or lie

- [Skipping dead leaders ahead of time](dead-leaders.md): voting to skip before a timeout
- [A pre-vote before skipping ahead](pre-vote.md): a suspicion binds nobody until 60% shares it
- [Leaders that withhold](withholding.md): what liars who keep blocks back cost
- [Pausing offenders](pausing.md): with and without, and two ways out that a liar found; *replaced*
- [The clock and the flow, attacked](clock-attacked.md): five aimed liars, and what still works
- [A certified block that nobody holds](lost-blocks.md): why a fallback vote may wait for the block

### Witnesses

- [Witnesses against split votes](witnesses.md): keeping a leader from halting the chain with two blocks; partly *replaced*
- [The witnesses, attacked](witnesses-attacked.md): the same rule, checked by another; partly *replaced*
- [How many witnesses, once fan-outs are paced](panel-size.md): why 320 are faster than 208; *replaced*

### Votes among 1,200

- [Checking 1,200 votes](vote-checking.md): verifying votes late and in sums
- [Votes through collectors](vote-collectors.md): fewer datagrams in a large committee
- [The nearest quorum first, and fewer collectors](nearest-quorum.md): the order of a fan-out, what lost, and why censors cost what they do
- [The commit vote](commit-vote.md): a round fewer, which is safe in the model check and breaks the two seconds
- [Why two thresholds of size remain](two-size-thresholds.md): one would cost a committee of 112 its slots under overload
- [Fewer small messages to all](small-messages.md): 208 witnesses against 96 with a reserve, and votes that go to all only when they must; partly *replaced*
- [The witnesses, the collectors and the restarts, attacked](votes-attacked.md): answers that used up the pace, and what held

### Stalls, and their end

- [One rule for the standstill](standstill.md): three halts, the end of pausing, and how timeouts grow
- [The two seconds after a heal](healing.md): why finality was slow after a partition; partly *replaced*
- [The first seconds after a heal or a restart](after-a-heal.md): a slow start, a divided window, and a long way back
- [Blocks that only liars know to be final](unsettled-blocks.md): bounding a chain that is certified but not final
- [Fetching a long chain that is not final](long-stretches.md): coming back to such a chain
- [Ending a stretch that is not final](ending-a-stretch.md): hurrying to a fence, and who is behind

## Moving blocks

### Coding and packing

- [What a block's hash binds](block-hash.md): a header, and not the slices' roots
- [Slices: the coder, the width, the rate and the relays](slices.md): the first choice of code and relays
- [Naming accounts by number](account-numbers.md): 89 bytes for a transfer of 160
- [Lean pieces](lean-pieces.md): less wrapping, and a rate that the leader chooses
- [A code that follows the loss](adaptive-code.md): spare pieces only when they are needed
- [More pieces for a block's closing slices](closing-slices.md): extra pieces through near relays; *replaced*

### A change of leader

- [A new leader's first block](first-blocks.md): what real machines showed that forecasts had not
- [A leader that does not wait for its parent](early-start.md): slices that propose, and a last one that names the parent
- [The early start, attacked](early-start-attacked.md): three liars that did harm, and their mends

### Loss and repair

- [Slices that never leave the leader](lost-slices.md): echoes from relays
- [Coming back without a storm](coming-back.md): the asker paces bulk downloads, and links wait longer in a large committee
- [When a fifth dies at peak load](a-fifth-dies.md): a dead leader in play makes the worst 1%, and catching up takes longer than the fence
- [Repair: the storm, and catching up](repair.md): fetching blocks by their hash
- [Catching up without costing a slot](catching-up.md): a budget that yields, and fetching only the gap

### Links and bans

- [The transport: Noise over UDP, or QUIC datagrams](transport.md): why the links are not QUIC
- [What a datagram costs](datagrams.md): the roofline, cold links, and why the core is still woken
- [A small MTU](small-mtu.md): why long messages go in halves, and not in IP fragments
- [A second copy of a key](second-copy.md): when it exits, and why nothing else is taken for one
- [Validators that move, or sit behind NAT](moving.md): following a peer without letting anyone steer its traffic
- [Protocol versions](versions.md): why there are two numbers, and what a rolling upgrade cost
- [Links that move, and the latest rules, attacked](links-attacked.md): dead neighbours, silent name servers, and five more
- [The fixes of bugs 430 to 436, attacked](network-fixes-attacked.md): three finds, and what the gauge of runs costs
- [Pacing every fan-out](pacing.md): why half-idle machines dropped datagrams
- [Junk in slots that have not begun, and bans that end](junk-ahead.md): why early pieces wait
- [Telling a validator that it is banned](told-of-a-ban.md): one bit in the answer to a ping

## Load

### Forwarding

- [Getting a transfer to the leader](forwarding.md): aiming at the right leader, and pacing; partly *replaced*
- [The block limit as a parameter](block-limit.md): what stood in the way of 100,000
- [Latency, the leader's core thread, and the generator](latency-and-the-leader.md): small gains, two misses, and a collapse at 200,000 a second
- [A leader that is short of processor](busy-leaders.md): threads for its checks, its measured speed, and what a backlog cost the forwarders
- [Forwarding that does not multiply](late-is-not-lost.md): fewer answers, and late is not lost
- [What to do with a transfer that can no longer be paid](unpayable.md): why none is kept in case the funds return
- [Forwarding with short windows, and with many forwarders](short-windows.md): aiming further, passing on, and fuller datagrams
- [The outbox looks each transfer up once](flat-outbox.md): why it stays on the core thread
- [The ceiling of four validators](the-ceiling.md): no regression, a cheaper backlog, larger batches, and why forwarding seemed slower
- [Measuring what a machine carries](capacity.md): a search over steady loads
- [Leaders that were buried, and leaders that starved](starved-leaders.md): credit, and who is told "busy"

### Overload

- [Blocks that the machines can carry](overload.md): the throttle; *replaced*
- [Machines that drop bursts](shared-machines.md): several validators behind one queue; partly *replaced*
- [Flow control from validators' own queues](flow-control.md): how large a block may be, and fixed deadlines; partly *replaced*
- [Making overload level off](levelling-off.md): seeing queues that are outside the process; *replaced*
- [Congestion control](congestion-control.md): measuring what links lose and deliver, with no setting
- [One rate](one-rate.md): a ramp, accidents that leave no limit, a share for catching up, and why the default limit stays
- [Congestion control, after 1,200 real validators](congestion-among-many.md): bursts, a backlog that skips hid, and a brake that wasted the line
- [What an absent fifth costs the rest](sending-to-the-dead.md): no pieces for the dead, no hopeless votes to all, and a floor for small stakes
- [One skipped window must not cost the next](skips-that-spread.md): checks that nobody needed, and a way to check less that we did not take
- [A leader's core thread must not wait for checks](starved-cores.md): why blocks were half empty on busy machines
- [The flow, attacked](flow-attacked.md): what liars could do with the pace of sending, the controller and forwarding
- [A notarized block waits for no checks of ours](unchecked-blocks.md): going at the speed of the fastest 60%
- [Blocks taken unchecked, attacked](unchecked-blocks-attacked.md): a forged transfer made final by way of the log, and three ways to lose a window

### Floods and fairness

- [Nobody spends another's share](shares.md): fairness under junk transfers
- [A sender's flood delays only that sender](hot-senders.md): piles, and a `busy` that takes no check
- [Forwarding and admission, attacked](admission-attacked.md): floods, forgers, a stall and a pool of two releases
- [Binary lines and short paths](compact-stream.md): a cheaper stream of transfers
- [Memory under floods, and in a long stall](floods.md): every queue, measured
- [Five misses that looked like one](starved-merchants.md): heights spent on nothing, a liar that keeps a client, and why the schedule stays
- [How submitted transfers reach the machine](api-intake.md): batching on the API's thread
- [A crowd of connections](crowds.md): sharing that thread
- [Lanes, and what the entry validator pays](lanes.md): threads in place of that scheduler, batches that wait only when it is free, and receipts from a part of a block
- [Seats that nobody can take from a merchant](seats.md): copies, and clients that read nothing
- [The tail of seconds, in forecasts](the-tail-in-forecasts.md): slow minorities, starved leaders, room to drain, and what to try first
- [A slow minority](a-slow-minority.md): slow disks, lossy lines, a run's check in parts, and the slow whom the chain needs
- [Room to drain, and shorter gaps](room-to-drain.md): the reserve in size and in time, and runs of absent leaders
- [A backlog in order, and an overload that levels off](a-backlog-in-order.md): rations, arrears, and serving the oldest first
- [When a fifth returns](a-fifth-returns.md): where the 20 s go, pauses, and who reads which block
- [Less for each machine to do](less-to-do.md): huge pages for the ledger, and what stands in the way of 0.30 cores

## The machine

### The processor

- [The signature verifier](signature-verifier.md): which Ed25519, and in what batches; partly *replaced*
- [One sum over a batch](signature-sum.md): our own arithmetic in vector lanes, its roofline, and what forgeries cost
- [What a full block costs](full-blocks.md): the first profile
- [The processor, after the pieces became lean](processor.md): the second profile
- [Signatures in floats](signatures-in-floats.md): AVX2's fused multiply-add, and a table of known keys
- [Signed floats](signed-floats.md): a fifth off AVX2's signatures, and a stack that was not aligned
- [What one validator among 1,200 pays](one-among-1200.md): a way to measure it on one machine, and each thread against its roofline
- [Fewer datagrams](fewer-datagrams.md): half-aggregated signatures, cheaper wrapping and leaner redundancy
- [Half-aggregation](half-aggregation.md): one `S` for a run of transfers, in a block of the same form
- [What a transfer costs besides its signature](cost-of-a-transfer.md): each step against its roofline

### The ledger and the disk

- [The ledger: cache misses and pauses](ledger.md): executing on the thread that votes
- [The flat ledger, without an undo](flat-ledger.md): rows, tables of one cache line, and why rival blocks keep tables of their own
- [Snapshots that follow what changed](snapshots-that-follow-changes.md): no copy, no lock, anchored pages, and 200 million accounts
- [Joining 200 million accounts](joining-a-nation.md): loans, a leap in place, and the first snapshot
- [Closing the books](closing-the-books.md): a snapshot as a file, and why it cannot be renewed
- [Saved snapshots and the leap in place, attacked](books-attacked.md): auditors beside liars, real loans, and a date in doubt
- [The flat ledger and its snapshots, attacked](flat-ledger-attacked.md): an independent model of every root, beside 0.3.0 and across the upgrade
- [Dust: bounding the accounts](dust.md): the least balance
- [The log: a short sync before each vote](log.md): what a vote waits for
- [The id index: sorted runs](id-index.md): finding any transfer by its id

### Running for years

- [The coded archive](archive.md): shares of old blocks, and why they need no certificate
- [Keeping blocks while there is room](keeping-blocks.md): when a disk is short, remaking from one whole copy, and restoring from a follower
- [Each validator keeps other old blocks](sampling-old-blocks.md): what survives a loss of over 60% of the shares
- [Cold storage](cold-storage.md): blocks as plain files, and restoring from them
- [Cold storage and the clock after a boot, attacked](cold-storage-attacked.md): forged folders, full disks and false jumps
- [Certified snapshots](snapshots.md): joining an old chain, and proving a balance
- [The archive, snapshots and time, attacked](years-attacked.md): how a leap lost blocks, and what else was tried
- [What was only suspected of disks and the archive](suspected-disks.md): twelve leads, and readers who fill a thin line

## Restarts

- [When a restarted validator may vote](restarts.md): the fence
- [Giving way](giving-way.md): a download at its least window, old blocks on thin lines, and memory that was no leak
- [Where the time goes after a restart, a pause or a partition](coming-back.md): names, stragglers, snapshots, and why empty blocks still take heights
- [The audit's misses after a heal](last-misses-after-a-heal.md): a suspicion that never ended, leaders that resigned too soon, and what still takes over 2 s
- [Why transfers expired in two seeds of chaos](expiry-in-chaos.md): a stall that was no fault, late retries, and slow growth
- [An intact disk is no lost disk](signing-state.md): what a witness and a leader have signed is recorded, and one rule says when to resume
- [Whose answers set a fence](who-sets-the-fence.md): a fork, and its cure
- [Restored backups](restored-backups.md): two more forks, 80% of answers, and the operator's word; partly *replaced*
- [One anchor, in one place](one-anchor.md): `/run/tidewater`, no signature without its lock, and how local chains do without root
- [An anchor on the data's own disk](an-anchor-on-the-disk.md): a serial number in the seal, and who would resume after a power cut
- [A succession by hand](succession.md): going on after over 40% is lost
- [A succession, attacked](succession-attacked.md): kills under load, and the anchor on one disk
- [The one anchor, attacked](one-anchor-attacked.md): the forks that a second model found, the note that came back, and what stays open
- [The anchor's tally](the-anchors-tally.md): one invariant for restores, kills and power cuts, and what it costs on a device
- [Answers after everyone has lost power](receipts-and-power-cuts.md): why no answer trails a receipt

## Clients and operators

### Clients

- [What a client checks, and what that costs](client.md): trusting no validator
- [A second client, from the documents alone](typescript-client.md): a test of the documents
- [What a JavaScript caller can pass](typescript-arguments.md): a rounded amount, and its siblings
- [The TypeScript client's statements, and its till's wait](typescript-connections.md): polling, to spare a browser's six connections
- [Paying a file exactly once](bulk-payout.md): a journal of whole files, and proofs of expiry in bulk
- [A payout's identity](payout-identity.md): why `pay` takes an id, how it marks its signatures, and what that costs
- [Equal payments](equal-payments.md): a mark in every signature, and a nonce for an outside signer
- [The guardian](guardian.md): freezing a stolen key in one block, where the flag lives, and thaws that cannot come late
- [The guardian and nonces, attacked](guardian-attacked.md): an upgrade, floods, a succession, and three faults of the program
- [A returning client, and a quick one in TypeScript](returning-clients.md): each change is checked once; 3,000 payments a second
- [Payment requests and tags](payment-requests.md): a fixed last height pays once, with nothing stored
- [Requests, tags and returning clients, attacked](requests-attacked.md): rival scans while nodes fail, and the rewritten rules of membership
- [A proof of freshness](proof-of-freshness.md): signed barriers, or a transfer to oneself, before `pay` says `unpaid`
- [Equal payments and freshness, attacked](payments-attacked.md): four finds, and what held
- [The Python client](python.md): a binding, in a crate that is empty by default
- [Watching many addresses, and finding one payment](watching.md): sets named by their hash, and dates that leap back
- [Checking a receipt among 1,200](checking-receipts.md): what is remembered, JavaScript's square roots, and a till that is short of processor
- [A proven no within ten seconds](till.md): a short proof that a transfer is absent, and the till
- [Clients that never go back](clients-never-go-back.md): a floor, a barrier before each balance, and signing by a block's date
- [One URL, many nodes](one-url-many-nodes.md): balancers, names, buffering proxies, and secrets in a URL
- [Addresses with a checksum](addresses.md): one form everywhere, JSON included
- [A node for exchanges](follower.md): whom to ask for each block, and which database
- [A read barrier](read-barrier.md): how a node knows that it has the latest block, with no clock
- [Trying to get an old answer](read-barrier-attacked.md): random faults against the barrier, misleading files for `verify`, and blocks that `restore` lost
- [The follower, attacked](follower-attacked.md): statements that skip or stand still, and a flood that starves the checkers
- [The till, the program and the API, attacked](merchants-attacked.md): second attempts, an index that forgot its start, and a height that grew old
- [Half signatures, attacked](half-aggregation-attacked.md): a fourth implementation, odd signatures, and an upgrade under load
- [The one door in TypeScript](typescript-door.md): three verifiers, and the end of the vote among nodes

### Operators

- [Trying it as an operator](operator.md): a launch among strangers
- [Shipping it](shipping.md): a package that restarts nothing, and 200 ms that a proxy added
- [Files as people save them](saved-files.md): one decoder, no row left out in silence, and what `verify` lets pass

## The code and its checks

- [Components that own their state](components.md): the shape of the validator
- [One gate, one poll and one stall](one-gate.md): what merging them saved, what went with the old programs, and why there are four downloaders
- [Model-checking the real voting code](model-check.md): every interleaving of a few slots
- [The simulator](simulator.md): seeds, and the bugs that they found
- [The seeds of 0.2.0](seeds-of-0.2.0.md): the large run, what it found, and what made seeds cheaper
- [The seeds of 0.4.0](seeds-of-0.4.0.md): what fresh seeds cost and found, and late resignations
- [Checks that bite](checks-that-bite.md): false witnesses, slow disks, and judges that had gone soft
- [What the checks caught](what-the-checks-caught.md): each planted bug by layer, and the real ones
- [Sieges and slow events](sieges-and-slow-events.md): what the seeds had missed
- [The checker](checker.md): a judge that shares no code
- [Checking new promises, and old releases](promises-and-compatibility.md): what `only` may hide, and a fixture in place of an old build
- [The audit of 0.1.0](audit-of-0.1.0.md): its verdicts, the earlier audits, and every review of a changed test until then
- [The first audit of 0.2.0](first-audit-of-0.2.0.md): 69 promises held and 15 broke, on a busy host
- [The second audit of 0.2.0](second-audit-of-0.2.0.md): 92 held and 11 broke, before epochs
- [The third audit of 0.2.0](third-audit-of-0.2.0.md): 103 held and 11 broke, before the last mends
- [The fourth audit of 0.2.0](fourth-audit-of-0.2.0.md): 113 held and 9 broke
- [The fifth audit of 0.2.0](fifth-audit-of-0.2.0.md): 112 held and 10 broke, with one chain that was not verified
- [The sixth audit of 0.2.0](sixth-audit-of-0.2.0.md): 113 held and 9 broke
- [The checks of 0.3.0](checks-of-0.3.0.md): the reproductions, the seeds, and three verdicts that needed a second look
- [The checks of 0.4.0](checks-of-0.4.0.md): the last promise check and its trials, the faults of its harness, and the second readings
- [The changed tests of 0.2.0, reviewed](changed-tests-of-0.2.0.md): a halt that the judge excuses, and the promises that the list lacks
- [Tests that raced the clock](racy-tests.md): what starved cores and pauses showed, a fault of the follower, and what is still timed
- [The pinned scenarios, on protocol 3](pinned-scenarios.md): seven forecasts that miss there, and twenty real runs
- [Fuzzing](fuzzing.md): every decoder
- [What the fixes since 0.2.0 cost the main job](cost-of-the-fixes.md)
- [What protocol 3 and the one door cost it](cost-of-the-one-door.md)
- [Reviewing the speed work](reviewing-the-speed-work.md): a model review of the shortcuts that right answers rest on, and two forgeries by retired keys
- [Proving the field code](proving-the-field-code.md): the proof, the fuzzing and the model review of our signature arithmetic
- [What readers suspected of votes, restarts and stalls](suspected-votes.md): six suspicions, and one that is still undecided
- [Shortening the manual](the-manual.md): what was cut, what moved, and what code went with it
- [Trying the guide, as a newcomer](trying-the-guide.md): a model ran its commands, and an error printed a secret key
- [The lab's crates](lab-crates.md): imports that run one way, and the check that keeps them so

## Measuring

### The lab and its benchmarks

- [The load generator](load-generator.md): measuring without hiding a stall
- [One command on each host](one-command-on-each-host.md): running a scenario on many hosts
- [Benchmarks of the first design](first-benchmarks.md): sixteen validators, commit by commit
- [Benchmarks of the second design](earlier-benchmarks.md): two slots to a window, and the first runs on many machines
- [Benchmarks up to release 0.1.0](benchmarks-of-0.1.0.md): fleets, forecasts, attacks and seeds, commit by commit
- [Benchmarks before release 0.4.0](benchmarks-before-0.4.0.md): the figures of 0.2.0 and 0.3.0, and those not measured since 0.1.0
- [Ten validators, against 0.1.0](ten-validators.md): what each change to the processor's work gained, run by run

### Large committees

- [Hundreds of validators on one machine](scale-one-machine.md): what large committees cost
- [1,200 validators, simulated](scale-simulated.md): forecasts at full size
- [Real machines](scale-real-machines.md): up to 1,200 validators on 249 machines
- [1,200 real validators, after the redesign](twelve-hundred.md): 41,000 a second of 48,000, and why
- [1,200 real validators, on 0.2.0](twelve-hundred-on-0.2.0.md): without AVX-512, the leader's threads run out first, and then the processor
- [Where the time goes](where-the-time-goes.md): the main job among 1,200, phase by phase, against its limit
- [Uneven machines in a forecast](uneven-machines.md): the collapse of 0.3.0 among 1,200, and the model that shows it
- [A slow validator should cost no more than a dead one](slow-validators.md): the causes, the remedies, and how one that trails is routed around
- [A starved leader resigns](resigning.md): the signal, the comparison with peers, and why a long wait is not yet a failure
- [Resigning and the nearest quorum, attacked](resigning-attacked.md): old peers, an excuse that was too wide, and the uneven fleet again
- [What a change of leader costs](change-of-leader.md): the bound on any gain at short slots, and why none was taken
- [The cheaper leader and overload, attacked](overload-attacked.md): floods beside 0.3.0, the guardian in a backlog, and why `busy` stays dear
- [Routing around slow validators, attacked](slow-validators-attacked.md): floods, overload, small chains, and the share for catching up

## Patches that were set aside

The page that links to each says what it gained, and why it was not taken.

- [`begin-during-a-skip`](patches/begin-during-a-skip.patch): when a fifth dies, beginning a block during a skip
- [`change-of-leader`](patches/change-of-leader.patch): closing on the likely parent, and making up for a late first block
- [`confirm-loss-in-large-committees`](patches/confirm-loss-in-large-committees.patch): confirming a loss before it counts, in large committees
- [`confirm-loss-in-small-committees`](patches/confirm-loss-in-small-committees.patch): the same in small ones
- [`trim-by-present-loss`](patches/trim-by-present-loss.patch): leaving out the links that lose most now
- [`growing-window`](patches/growing-window.patch): a congestion window that grows from block to block
- [`slow-cadence`](patches/slow-cadence.patch): a slower cadence on crowded machines
- [`fewer-datagrams`](patches/fewer-datagrams.patch): variants that send fewer datagrams
- [`fewer-timers-and-jobs`](patches/fewer-timers-and-jobs.patch): fewer timers and jobs for small slices
- [`trailing-validators`](patches/trailing-validators.patch): routing around validators that trail, and the switches that found the causes
- [`one-rate`](patches/one-rate.patch): an assured block and a ramp, in place of urgency and the slow start
- [`ramp-and-loss`](patches/ramp-and-loss.patch): a ramp in place of urgency, fewer pieces in an overload, and a window that makes up lost time
- [`repair-follows-capacity`](patches/repair-follows-capacity.patch): less repair on a congested line
- [`small-last-slice`](patches/small-last-slice.patch): the open slice leaves ahead of the close
- [`closing-variants`](patches/closing-variants.patch): narrow closing slices, near relays, and a forecast's stages
- [`commit-vote`](patches/commit-vote.patch): finality on fewer notar votes than 80%
- [`hung-core-passes-on`](patches/hung-core-passes-on.patch): asking peers for a block when the core hangs, which served forgeries
- [`vouched-tip`](patches/vouched-tip.patch): tying a log that ends at a boundary on the committee's word, which served forgeries
- [`informed-attesters`](patches/informed-attesters.patch): ignoring a peer's word for a volume if it names an earlier epoch, which was not enough
- [`follow-the-needed`](patches/follow-the-needed.patch): following a slow fifth that the chain needs, which liars can steer
- [`oldest-first`](patches/oldest-first.patch): every second turn at the leader for the oldest transfers
- [`sorted-buckets`](patches/sorted-buckets.patch): sorting a signature sum's points by digit

## The bugs

The first 47 are numbered by their harm, worst first. Those that are still open are among [the known issues](../docs/known-issues.md).

- [1. Restored disks forked the chain](bugs/bug-01-restored-disks.md): an anchor outside the data folder, and no trust on answers alone
- [2. A validator on its own intact disk waited for an operator](bugs/bug-02-intact-disk.md): the anchor vouches for it, and what that costs a vote
- [3. Disks that were replaced in turn destroyed old blocks](bugs/bug-03-disks-in-turn.md): a faster pace, an order of one's own, "not whole", and peers who share the remaking
- [4. Reads that failed for a moment destroyed a sound log](bugs/bug-04-failed-reads.md): a failed read is not zeros, and destroys nothing
- [5. Two runs under one `--receipt` paid twice](bugs/bug-05-paid-twice.md): a file removed by its name, and doubts that gave status 1
- [6. `Expired` with no proof](bugs/bug-06-expired-without-proof.md): another realm's error passed for an answer
- [7. `verify` gave 0 for a forgery](bugs/bug-07-verify-ignored-the-rest.md): it checked a part of the file
- [8. Deposits hidden, and deposits credited twice](bugs/bug-08-hidden-deposits.md): two keepers of one file of books, and an old gap in a follower's index
- [9. A failed read was written over a sound share](bugs/bug-09-spoilt-share.md): only checked cells are copied, or nothing is dropped
- [10. Losing `heights` cost every checkpoint](bugs/bug-10-lost-heights.md): lost rows are made again from the log
- [11. Liars stripped certificates from remade volumes](bugs/bug-11-stripped-certificates.md): peers say how good their copies are
- [12. Healthy in a stall, and old balances](bugs/bug-12-false-health.md): one judgement of health, and a node that is behind gives only what is proven
- [13. Another validator's folder, and two copies of one key](bugs/bug-13-foreign-folder.md): the label names its owner, and what a copy can notice
- [14. Any local user could answer for `confirm`](bugs/bug-14-confirm-socket.md): a name that is drawn at each start
- [15. Money at an address of small order](bugs/bug-15-small-order.md): the ledger now refuses all 14
- [16. Wrong clocks misdated every block for years](bugs/bug-16-clocks.md): a jump is believed only if the chain bears it out; protocol 1 has no way back
- [17. A transfer's fate could depend on whether its parent was final yet](bugs/bug-17-colliding-fingerprints.md): a replay is sought by fingerprint and expiry everywhere
- [18. A broken log killed or hung a node](bugs/bug-18-broken-log.md): a thread for each stream, behind a queue that drops lines
- [19. Two small keys stopped all repair](bugs/bug-19-choked-repair.md): datagrams are charged, and peers take turns in the queue
- [20. One key took the whole share for catching up](bugs/bug-20-drained-share.md): requests wait, and are served by stake
- [21. A datagram of 52 bytes cost a megabyte](bugs/bug-21-false-lengths.md): no room on the word of a length
- [22. Liars' questions buried honest votes](bugs/bug-22-pestered.md): answers have a part of the pace, and what stays open
- [23. A split vote outlasted the heal](bugs/bug-23-split-vote.md): everyone is a witness, and collectors sum the words
- [24. A stall fed itself](bugs/bug-24-stall-feeds-itself.md): votes go round in turn, and crowded machines repeat things less often
- [25. An overload outlasted its load](bugs/bug-25-overload.md): nothing remembered the size that had failed; its first seconds are still open
- [26. A validator on a busy machine never caught up](bugs/bug-26-slow-catch-up.md): no more old certificates are asked for until the last are checked
- [27. Machines that freeze again and again](bugs/bug-27-repeated-pauses.md): each pause began the wait for a dead leader afresh
- [28. One bad page of `heights` stopped a validator](bugs/bug-28-bad-page-of-heights.md): one copy of each damaged block, and a follower that asks for its height
- [29. One flipped bit in its index stopped a follower](bugs/bug-29-damaged-index.md): a failed merge is looked into
- [30. One liar could hang a client](bugs/bug-30-clients-hung.md): lost timeouts, long forgeries, and pages that get nowhere
- [31. A long stretch without finality shut followers out](bugs/bug-31-long-stretch.md): proofs in pages, and room for every large answer
- [32. A crowd stopped a follower that was far behind](bugs/bug-32-crowded-follower.md): catching up waits for the API
- [33. Disks filled after an absence](bugs/bug-33-disks-fill.md): the shares that are waited for go first
- [34. A node refused final blocks that it held](bugs/bug-34-refused-blocks.md): what proves itself is given at any time
- [35. One old receipt, asked for without pause, stopped the archivist](bugs/bug-35-old-receipt-flood.md): the block is hashed once, clients take turns by address, and those who hoard room are closed
- [36. One validator took its peers' archives and disks](bugs/bug-36-greedy-peers.md): turns there too, and headers without their blocks
- [37. A damaged block stayed `unavailable`](bugs/bug-37-damaged-block-unavailable.md): the oldest of those wanted gives way
- [38. One that had leapt lacked old answers](bugs/bug-38-old-answers-after-a-leap.md): a question keeps its work, and can do without the index
- [39. A heal that pings do not show](bugs/bug-39-unseen-heal.md): timeouts grow blindly only after ten minutes, but at once for overdue words
- [40. A lost slice among few](bugs/bug-40-lost-slice-among-few.md): too few echoes, and always the same peer
- [41. Outcomes that are late behind honest leaders](bugs/bug-41-late-outcomes.md): votes that were spent ahead
- [41. The other misses of the two seconds](bugs/bug-41-other-misses.md): catching up and restarts are mended in part; why the rest stay
- [42. Liars who lead in a row make blocks smaller](bugs/bug-42-smothered.md): all leaders share one pace at a relay
- [43. Funded transfers waited, or expired](bugs/bug-43-expired-or-waiting.md): three ways to wait, mended; fewer blocks in a stretch, tried and left
- [44. A stranger could pass for a validator's address](bugs/bug-44-steering.md): a secret in the key
- [45. Small ones of the node, with a part of 44](bugs/bug-45-small-ones-of-the-node.md): `wait_ms`, signals during a start, and shares of the line
- [46. The checks were blind in places](bugs/bug-46-blind-checks.md): the excuses that went
- [47. Documents that were false](bugs/bug-47-false-documents.md): thirteen statements, and two more
- [48. A starting node kept its clients waiting](bugs/bug-48-starting-port.md): the port opens last
- [51. Transfers expired behind the small blocks after a stall](bugs/bug-51-slow-start.md): small blocks grow faster
- [52. An overload came back on a line with little room](bugs/bug-52-tight-line.md): small blocks count under a low ceiling
- [53. Catching up on short volumes took a roll call for each](bugs/bug-53-short-volumes.md): their rolls are called together
- [57. A leader could forget the window at its fence](bugs/bug-57-claim-before-a-fence.md): the claim is written again after the fence
- [62. One wrong bit in its index hid deposits](bugs/bug-62-list-of-tables.md): a checksum that the database never reads
- [63. A flipped bit, and then a leap, gave up sound blocks](bugs/bug-63-unreached-blocks.md): the log is searched after damage too
- [64. A lost label cost the whole folder](bugs/bug-64-lost-label.md): its spare was sound, and was not read
- [65. Dropping stopped, or fell behind](bugs/bug-65-dropping-stops.md): a lost row and short volumes
- [66. A follower's index took descriptors and room](bugs/bug-66-greedy-index.md): limits on both
- [72. Three small ones among peers](bugs/bug-72-small-ones-of-the-peers.md): an empty catalogue, forged refusals, and a group's address
- [73. A stranger's dust stopped an account's statements](bugs/bug-73-twin-address.md): the index is keyed by a hash
- [74. A restart forgot that a sync had failed](bugs/bug-74-failed-sync.md): the log's tail is read from the disk, and not from the cache
- [75. An empty receipt kept a payment from being finished](bugs/bug-75-empty-receipt.md): files appear whole or not at all
- [76. HTTP/2 got round the proxy's limit on connections](bugs/bug-76-proxy-http2.md): the proxy no longer speaks it unasked
- [77. Builds with different messages spoke the same version](bugs/bug-77-link-versions.md): the link versions are now 3 and 4
- [78. Two alerts were wrong after a restore or a new disk](bugs/bug-78-two-alerts.md): `OldDisk` was silent, and `NotDropping` was not
- [79. A leap dropped transfers that had been accepted](bugs/bug-79-leap-drops-transfers.md): it keeps those that can still be paid
- [80. A block that was damaged in every log stopped the chain, though the shares held it](bugs/bug-80-damaged-everywhere.md): those who have lost it say so
- [81. A validator that nobody heard was healthy](bugs/bug-81-unheard.md): it goes by its unanswered pings
- [82. Two small ones of the clients](bugs/bug-82-small-ones-of-the-clients.md): a statement's height, and a very long time limit
- [83. Validators that had all moved lost each other at a restart](bugs/bug-83-moved-and-restarted.md): learnt addresses are kept
- [84. Nobody served the final blocks above a damaged one](bugs/bug-84-unreached-blocks.md): a validator serves what its log has above its tip, and reads it back itself
- [85. After damage, a checkpoint hid the sound blocks above it from a leap](bugs/bug-85-hidden-by-a-checkpoint.md): the last of them is named again
- [86. The clock's note forgot a right setting](bugs/bug-86-clock-note.md): it says that the chain has agreed
- [87. Restarts grew the wait for words that would never come](bugs/bug-87-words-that-never-come.md): mended by [the signing state](signing-state.md)
- [88. A till waited out the silent, though a node had come back](bugs/bug-88-survey-asked-once.md): those that fail are asked again
- [89. One that had lost its disk answered just before it served](bugs/bug-89-served-while-waking.md): a pause kept it from serving, and not from answering
- [90. A change of user left the anchor behind](bugs/bug-90-change-of-user.md): users who have the key note their turns, and `init` heeds those
- [91. An anchor in another subvolume passed for one on another device](bugs/bug-91-subvolumes.md): the mounts are compared
- [92. A follower that was refused cost a validator its anchor](bugs/bug-92-refused-follower.md): it reads the label first
- [93. The blocks of a leader that has just come back can take two rounds](bugs/bug-93-two-rounds-after-a-pause.md): the far validators have skipped it ahead; mended by [the pre-vote](pre-vote.md)
- [94. The lab's clients send a refused transfer again too late](bugs/bug-94-slow-resending.md): older ones went first
- [95. The checker took a break in a stream for a slow slot](bugs/bug-95-closed-stream.md): the status shows what the break hid
- [96. A full disk left an empty key file](bugs/bug-96-empty-key-file.md): a key appears whole or not at all
- [97. A follower gave old balances at a heal](bugs/bug-97-old-balance-at-a-heal.md): five fixes by hearsay, since replaced by a read barrier
- [98. One look-up went round among followers for ever](bugs/bug-98-look-up-goes-round.md): it ends when its asker leaves
- [99. The index of another chain hid deposits](bugs/bug-99-foreign-index.md): its keys name the chain
- [100. A damaged transfer made a sound log pass for a copy](bugs/bug-100-damaged-tail.md): it can be confirmed; it still needs that
- [103. A final slot became undecided](bugs/bug-103-undecided-again.md): what cannot be read is `unavailable`
- [104. Blocks that get their last votes together could lack a one-round certificate](bugs/bug-104-votes-in-a-heap.md): sixteen slots passed at once; votes that are over 64 slots late are still open
- [105. After a long partition, blocks can stay empty for three seconds](bugs/bug-105-empty-after-a-partition.md): under collectors nobody joins those who skipped ahead; mended by [the pre-vote](pre-vote.md)
- [106. Committing a long stretch can cost an honest leader its window](bugs/bug-106-questions-after-a-stretch.md): votes waited behind questions that nobody could answer; mended in part
- [107. A slot that a long partition has left behind waits for the next final block](bugs/bug-107-slot-left-behind.md): its votes have been dropped; open
- [108. A leader that a liar has misled can hear too late which block won](bugs/bug-108-leader-not-told.md): no collector told it, and gossip missed it; the votes now do
- [110. A start that could not read its log never looked again](bugs/bug-110-disk-is-back.md): in a stall it starts again once it can; only 32 pages are tried
- [111. A devnet did not start once Alice had no money](bugs/bug-111-devnet-without-money.md): it goes on without her transfer
- [112. A refused `init` left its files in an empty folder](bugs/bug-112-refused-init.md): it removes what it has made
- [113. A turn on one chain passed for one on another](bugs/bug-113-turn-of-another-chain.md): its name depends on the chain
- [114. An upgrade hid another user's turn](bugs/bug-114-turns-of-earlier-builds.md): the former names are read too; a life on an earlier build can still go unseen
- [115. A life under another boot id left the usual anchor vouching](bugs/bug-115-another-boot-id.md): one that cannot be unsealed is erased
- [116. A stranger can put back a turn](bugs/bug-116-turn-put-back.md): it costs a `confirm`, or a start; open
- [120. Cut-off validators had clients sign transfers that had expired](bugs/bug-120-cut-off-majority.md): the height of one that is not healthy does not end the wait; mended in part
- [121. A follower had a proven balance, and said `busy`](bugs/bug-121-proof-in-hand.md): one recent proof ends the wait after a second
- [122. A till waited out a silent node while no other was healthy](bugs/bug-122-till-waits.md): its six slots run from the first answer
- [123. With short slots, followers in a line were not healthy](bugs/bug-123-short-slots.md): the word is renewed by the slot
- [124. Each start in one process left a trace open](bugs/bug-124-trace-left-open.md): its thread ends with the validator
- [140. Beside a crowd, one slow turn holds up an answer](bugs/bug-140-interrupted-turn.md): turns were timed by the clock; lanes ended the rest
- [141. One that has lost its disk withholds blocks in a stall](bugs/bug-141-withheld-in-a-stall.md): two promises conflict; open
- [142. A crowd can hold up those who follow blocks](bugs/bug-142-pass-in-the-crowd.md): a pass goes to one who waits for the thread; ended by lanes
- [144. The proxy's test did not wait for its validator to stop](bugs/bug-144-proxy-test-race.md): a race in the test, which broke D51 once
- [145. The lab hung when no stream had announced a boundary block](bugs/bug-145-hidden-boundary.md): no block was lost; and two false alarms of the check
- [201. Restored validators forgot a final change, and forked the chain](bugs/bug-201-forgotten-change.md)
- [202. Every whole copy was dropped on the word of rotted shares](bugs/bug-202-dropped-on-rotted-shares.md)
- [203. After a leap, the last whole copy was dropped though shares were too few](bugs/bug-203-last-copy-dropped-after-a-leap.md)
- [204. Nobody served the last copy of a block if a leap had cut its volume](bugs/bug-204-last-copy-in-part-of-a-volume.md)
- [205. A sleeper gave up its sound log at the next boundary](bugs/bug-205-sleeper-loses-its-log.md)
- [206. A page that was unreadable for 15 s cost a validator its log](bugs/bug-206-failed-read-and-a-leap.md)
- [207. A reboot just before a boundary cost a validator its log](bugs/bug-207-fence-beyond-the-boundary.md)
- [208. The chain halted for good over a block that a follower had](bugs/bug-208-block-damaged-in-every-log.md)
- [209. Validators of 0.1.0 passed `enact`, and then stopped all payments](bugs/bug-209-old-validators-stop-payments.md)
- [210. All members aborted together as they dropped the leaver with the highest index](bugs/bug-210-abort-when-a-leaver-is-dropped.md)
- [211. A backup that spanned a change could not start](bugs/bug-211-backup-across-a-change.md)
- [212. A validator that was restarted now and then never freed the room of dropped blocks](bugs/bug-212-restarts-keep-dropped-blocks.md)
- [213. A validator that stopped at a boundary, and knew three later epochs, aborted at every start](bugs/bug-213-abort-at-every-start.md)
- [214. A raised block limit did not reach the receivers](bugs/bug-214-raised-limit-and-the-receiver.md)
- [215. One damaged stretch of the log caused hundreds of refusals](bugs/bug-215-refusals-after-damage.md)
- [216. One lost volume hid the slots of sound ones](bugs/bug-216-lost-volume-hides-slots.md)
- [217. After a restart of all, old blocks were sought among keys that were long gone](bugs/bug-217-blocks-sought-among-the-departed.md)
- [218. A key voted twice after a move, a copy, a second `init` or a rollback](bugs/bug-218-a-key-votes-twice.md)
- [219. Retired keys led a validator with an empty disk onto a false chain](bugs/bug-219-retired-keys-mislead-a-validator.md)
- [220. The scrub fell behind, and never read whole blocks](bugs/bug-220-scrub-falls-behind.md)
- [221, seed 3002060. One liar held up the archive's hand-over for good](bugs/bug-221-liar-holds-up-a-hand-over.md)
- [221. A chain that needed its newcomers stood for good after a restart of all](bugs/bug-221-snapshots-only-in-memory.md)
- [222. One that restarted as an epoch began voted before it had caught up](bugs/bug-222-votes-before-the-boundary-block.md)
- [223. One reboot near a change made the chain wait for `confirm`](bugs/bug-223-reboot-near-a-change.md)
- [224. A hung disk ended its validator, and every disk filled](bugs/bug-224-hung-and-full-disks.md)
- [225. A change that a build could not decode was taken for a forgery](bugs/bug-225-unreadable-change.md)
- [226. Liars kept a last copy from coming back, and a pause remade an epoch](bugs/bug-226-liars-and-pauses-hold-up-shares.md)
- [227. A start with no checkpoint replays the whole log](bugs/bug-227-start-replays-the-log.md)
- [228. Restored blocks lack their one-round certificate](bugs/bug-228-restored-without-one-round.md)
- [229. The error of a final change that could not be applied was dropped](bugs/bug-229-swallowed-error-at-a-change.md)
- [230. A payout whose journal was lost paid everything again](bugs/bug-230-lost-journal-pays-again.md)
- [231. Last month's journal called this month's payout paid](bugs/bug-231-last-months-journal.md)
- [232. Two payouts both said `paid` for one transfer](bugs/bug-232-shared-transfer.md)
- [233. A liar had a paid line called `unpaid`](bugs/bug-233-unpaid-on-a-liars-word.md)
- [234. A stray quotation mark took a row out of a payout or a watch](bugs/bug-234-stray-quote.md)
- [235. `250,50 EUR` paid 2.50](bugs/bug-235-decimal-comma.md)
- [236. A column that was not the amount was paid](bugs/bug-236-guessed-columns.md)
- [237. References were dropped, or paid as a spreadsheet had ruined them](bugs/bug-237-lost-references.md)
- [238. After a failed sync, `paid` rows led to other rows' receipts](bugs/bug-238-overwritten-receipts.md)
- [239. `watch` saved its cursor beyond lines whose sync had failed](bugs/bug-239-cursor-past-a-failed-sync.md)
- [240. A cursor that was a link was replaced](bugs/bug-240-cursor-behind-a-link.md)
- [241. A payment was joined to a torn line](bugs/bug-241-torn-line.md)
- [242. A webhook's bad port became port 80](bugs/bug-242-webhook-port.md)
- [243. A row without an address replaced a list's header](bugs/bug-243-lost-header.md)
- [244. `statement --until` named a height beyond what it showed](bugs/bug-244-until-named-the-tip.md)
- [245. A payout that could not be paid passed its checks](bugs/bug-245-payout-passes-its-checks.md)
- [246. A statement from just after a block's last transfer was refused for good](bugs/bug-246-statement-after-a-blocks-last.md)
- [247. A webhook's 200 did not count unless its body ended](bugs/bug-247-webhook-body.md)
- [248. Behind a balancer of three, `watch` gave nothing](bugs/bug-248-watch-in-step.md)
- [249. `watch` stayed with a follower at which it never caught up](bugs/bug-249-watch-at-a-laggard.md)
- [250. One `statements` from a later height stopped the others](bugs/bug-250-crowd-held-up.md)
- [251. A payout's search saved no progress](bugs/bug-251-search-saves-nothing.md)
- [252. After 50 restarts of a follower, `statement --since` timed out](bugs/bug-252-since-after-restarts.md)
- [253. Through the shipped proxy, a busy account got no statement](bugs/bug-253-statement-through-the-proxy.md)
- [254. A browser's `EventSource` closed for good](bugs/bug-254-event-source-gives-up.md)
- [255. A payout with UUIDs as references was refused](bugs/bug-255-uuid-references.md)
- [256. A transfer that was sent again got 202, and was thrown away](bugs/bug-256-accepted-again-and-dropped.md)
- [257. A payable transfer was dropped beside an unpayable one](bugs/bug-257-dropped-beside-an-unpayable.md)
- [258. A stream said `rejected` of lines that were paid](bugs/bug-258-rejected-but-paid.md)
- [259. Retired keys proved a paid transfer expired](bugs/bug-259-forged-expiry.md)
- [260. One liar of three gave an old balance as the current one](bugs/bug-260-one-liars-balance.md)
- [261. One wrong clock made a node give old balances](bugs/bug-261-clock-vouched-for-reads.md)
- [262. Errors and `--help` printed whole secret keys](bugs/bug-262-keys-printed.md)
- [263. Python paid an address that no key can have](bugs/bug-263-keyless-receiver.md)
- [264. Retired keys forged blocks and receipts](bugs/bug-264-retired-keys-forge.md)
- [265. `onEpoch` moved the saved hash back](bugs/bug-265-hash-goes-back.md)
- [266. A reader that had seen a rival went on accepting receipts](bugs/bug-266-rival-forgotten.md)
- [267. A removed validator said `serving`, and gave old answers](bugs/bug-267-retired-but-serving.md)
- [268. `/v1/events` went on past a gap](bugs/bug-268-events-past-a-gap.md)
- [269. A brief jump of the clocks in a stall misdated receipts](bugs/bug-269-clock-jump-in-a-stall.md)
- [270. `fee()` missed a rise behind a load balancer](bugs/bug-270-stale-fee.md)
- [271. `transfer --all` left money, and a liar could steer it](bugs/bug-271-transfer-all.md)
- [272. A wrong path gave "no such transfer"](bugs/bug-272-wrong-path.md)
- [273. `submitMany` gave all declined transfers one reason](bugs/bug-273-one-reason.md)
- [274. TypeScript misread a rounded number and an undefined id](bugs/bug-274-misread-arguments.md)
- [275. `restore --heights` exited with 0 though it had left blocks out](bugs/bug-275-restore-passes-over-heights.md)
- [276. A URL's password was printed](bugs/bug-276-passwords-printed.md)
- [277. One address kept all others from paying](bugs/bug-277-one-address-shuts-out.md)
- [278. Readers of a large block starved each other](bugs/bug-278-large-blocks-starve-readers.md)
- [279. TypeScript's errors showed a liar's words](bugs/bug-279-nodes-words.md)
- [280. Half of a follower's sources could vouch for an old chain](bugs/bug-280-half-the-sources.md)
- [281. A liar could lengthen a follower's proofs for good](bugs/bug-281-long-proofs-for-good.md)
- [281. Lying peers could fill the table of neighbours, and have long stretches read](bugs/bug-281-neighbours-and-long-searches.md)
- [282. A follower gave transfers to sources that were cut off](bugs/bug-282-transfers-for-cut-off-sources.md)
- [283. A follower let a third of a burst expire beside empty blocks](bugs/bug-283-burst-expires-at-a-follower.md)
- [284. A validator that could send and not receive held blocks to 250 transfers](bugs/bug-284-deaf-validator-shrinks-blocks.md)
- [285. The clients' own retries shut a merchant out of the proxy](bugs/bug-285-retries-shut-out.md)
- [286. Behind one URL, clients stayed with a dead end](bugs/bug-286-dead-ends-behind-one-url.md)
- [287. Transfers expired in the clients' own queues](bugs/bug-287-expired-in-our-queues.md)
- [288. `follow --from-snapshot` never started with a short replay window](bugs/bug-288-snapshot-gone-too-soon.md)
- [289. Calls outlasted their timeouts, and ignored an abort](bugs/bug-289-timeouts.md)
- [290. On long slots, barriers failed with no fault](bugs/bug-290-barriers-on-long-slots.md)
- [291. One liar ended `provenBalance`, and an honest node was called a liar](bugs/bug-291-liar-ends-balance.md)
- [292. Thousands of funded transfers expired after a stall](bugs/bug-292-backlog-expires.md)
- [293. Funded transfers expire while blocks are certified and not final](bugs/bug-293-expiry-in-a-long-stretch.md)
- [294. Running nodes refused final blocks](bugs/bug-294-final-blocks-refused.md)
- [295. A follower had 100 ms for its second source, and a stall hid `pending`](bugs/bug-295-two-regressions-in-look-ups.md)
- [296. Outcomes take over two seconds](bugs/bug-296-late-outcomes.md)
- [297. Timeouts took minutes to outgrow a very slow network](bugs/bug-297-timeouts-grow-slowly.md)
- [298. A till's refusal takes over ten seconds](bugs/bug-298-slow-refusal.md)
- [299. A validator's state passed its bound as a long stretch became final](bugs/bug-299-state-past-its-bound.md)
- [300. 1,200 validators have not carried the full load](bugs/bug-300-full-load-among-1200.md)
- [301. Installing the package ended a validator that ran by hand](bugs/bug-301-package-ends-a-validator.md)
- [302. `enact` waited for ever at a validator that leaves](bugs/bug-302-enact-waits-at-a-leaver.md)
- [303. The guide's steps left the anchor on the old device](bugs/bug-303-anchor-stays-on-the-old-device.md)
- [304. The way back to 0.1.0 failed with an anchor on a device](bugs/bug-304-no-way-back-from-a-device.md)
- [305. `TidewaterSlotsSkipped` was blind for 20 minutes after a change](bugs/bug-305-skipped-slots-alert.md)
- [306. An epochs file could shrink](bugs/bug-306-epochs-file-shrinks.md)
- [307. A devnet could not always start again](bugs/bug-307-devnet-cannot-start-again.md)
- [308. The clients differed in small ways](bugs/bug-308-clients-differ.md)
- [309. A validator that started on a full disk could not be confirmed](bugs/bug-309-no-socket-after-a-full-disk.md)
- [310. The documents contradicted each other in 20 places](bugs/bug-310-documents-disagree.md)
- [311. Fault tests were loosened after they failed](bugs/bug-311-loosened-tests.md)
- [312. The simulator did not draw what broke the real chain](bugs/bug-312-seeds-without-upheavals.md)
- [313. Two tests failed once, with no known cause](bugs/bug-313-rare-failures.md)
- [320. A follower ended when it mended a block of over 26,214 transfers](bugs/bug-320-mending-a-large-block.md)
- [321. A burst of full blocks stopped a follower on a thin line](bugs/bug-321-burst-on-a-thin-line.md)
- [322. `follow --from-snapshot` never started on a thin line](bugs/bug-322-snapshot-on-a-thin-line.md)
- [323. Sweeping the fee account passed the cap without bound](bugs/bug-323-sweeping-past-the-cap.md)
- [324. An expired transfer cost the paid ones of its batch their receipts](bugs/bug-324-unpaid-line-hides-paid-ones.md)
- [325. A follower lost its earlier statements after a second snapshot](bugs/bug-325-statements-after-a-second-snapshot.md)
- [326. A new key was taken for its index's former holder](bugs/bug-326-reused-index.md)
- [327. `genesis` left a holder out in silence](bugs/bug-327-row-in-a-comment.md)
- [328. `tidewater validators` showed a dead validator as having just voted](bugs/bug-328-dead-validator-shown-voting.md)
- [329. A pending file that could not be written blocked its payment](bugs/bug-329-unwritable-pending-file.md)
- [330. A validator that had moved lost its address when its key was replaced](bugs/bug-330-moved-and-replaced.md)
- [331. A late newcomer's `init` printed another hash than `enact`](bugs/bug-331-init-prints-another-hash.md)
- [332. The printed `submit` did not finish the payment](bugs/bug-332-printed-command-fails.md)
- [333. A validator took over a follower's data folder](bugs/bug-333-validator-takes-followers-folder.md)
- [334. `balance --min-height 0` fails at a node that restarted in a stall](bugs/bug-334-old-balance-after-a-restart.md)
- [335. A leaver's index is given away while it hands over](bugs/bug-335-leaver-loses-its-index.md)
- [336. A message that was too large for the webhook was posted for ever](bugs/bug-336-webhook-too-large.md)
- [337. `restore` waited for ever](bugs/bug-337-restore-waits-for-ever.md)
- [338. Declined transfers held up funded ones](bugs/bug-338-declined-hold-up-funded.md)
- [339. `tidewater epochs` hung beside a running devnet](bugs/bug-339-epochs-waits-for-a-devnet.md)
- [340. Four alerts fired at every newcomer](bugs/bug-340-alerts-at-a-newcomer.md)
- [341. Operators' commands misled at a follower](bugs/bug-341-commands-at-a-follower.md)
- [342. `restore` could not cross a change that the validator did not know](bugs/bug-342-restore-stops-at-a-change.md)
- [343. A follower that catches up uses its address's whole share of the proxy](bugs/bug-343-follower-fills-the-proxy.md)
- [344. Two damaged transfers cost a validator its log](bugs/bug-344-two-transfers-cost-the-log.md)
- [345. After a leap, one flipped bit cost a validator its log](bugs/bug-345-one-bit-after-a-leap.md)
- [346. A damaged transfer at the log's end needed `confirm`](bugs/bug-346-last-transfer-needs-confirm.md)
- [347. The spare watermark was not read if the first was damaged](bugs/bug-347-spare-watermark-unread.md)
- [348. A trusted hash that was set too soon halted its validator](bugs/bug-348-trusted-hash-set-too-soon.md)
- [349. With a trusted hash and no source in reach, a validator never started](bugs/bug-349-trusted-hash-needs-a-source.md)
- [350. Advice that left a validator down](bugs/bug-350-advice-that-left-a-validator-down.md)
- [360. Forecasts blamed the validator for leaders who were skipped while cut off](bugs/bug-360-forecast-misdates-skips.md)
- [361. A validator voted for a window after its fence, and did not attest](bugs/bug-361-no-word-after-a-fence.md)
- [362. Behind short queues, a missed block never arrives](bugs/bug-362-short-queues.md)
- [365. `--restored yes` paid a line again that had been paid by hand](bugs/bug-365-hand-payment-skipped.md)
- [366. TypeScript's retries shut a merchant out of the proxy](bugs/bug-366-typescript-shut-out.md)
- [367. `submit` gave no receipt for a transfer to an address with no key](bugs/bug-367-no-receipt-for-no-key.md)
- [368. A paused `pay` died by a signal in a test](bugs/bug-368-paused-pay-hung-up.md)
- [375. A follower whose disk hung gave no status](bugs/bug-375-no-status-with-a-hung-disk.md)
- [376. A validator with a full disk said that it needed only time](bugs/bug-376-full-disk-is-catching-up.md)
- [377. `restore` at a validator of 0.2.0 blamed the user's rights](bugs/bug-377-restore-blames-the-user.md)
- [378. A node with an empty disk gave blocks, and refused their epochs](bugs/bug-378-blocks-without-their-epochs.md)
- [379. A follower said `serving`, and refused every transfer](bugs/bug-379-serving-but-refusing.md)
- [380. A small disk filled with blocks that had been dropped](bugs/bug-380-room-comes-back-late.md)
- [385. `submitMany` let a saved batch expire if its source awaited](bugs/bug-385-slow-source-expires.md)
- [386. A source that was behind cost a follower a slot for each block](bugs/bug-386-stale-source-costs-slots.md)
- [387. Several `submit_many` at one address were shut out of the proxy in a stall](bugs/bug-387-batches-shut-out-in-a-stall.md)
- [388. An old block stayed unavailable after the committee was twice replaced](bugs/bug-388-old-block-unavailable.md)
- [389. Behind short queues, an archived block does not arrive](bugs/bug-389-old-blocks-behind-short-queues.md)
- [390. On a starved machine, blocks stay small beside a backlog](bugs/bug-390-hiccups-keep-blocks-small.md)
- [393. A simulation could pass before its changes of committee](bugs/bug-393-runs-end-before-their-changes.md)
- [397. A node that was behind made a majority with retired keys](bugs/bug-397-stale-node-ends-the-survey.md)
- [398. `pay` sent a line again that had been paid by hand, while its own transfer lived](bugs/bug-398-hand-payment-beside-a-live-transfer.md)
- [402. A forked child kept a lock that its parent had closed](bugs/bug-402-a-child-keeps-a-lock.md)
- [403. An anchor that was restored twice vouched again](bugs/bug-403-anchor-restored-twice.md)
- [404. After one restored backup, a kill made a sound anchor "an old copy"](bugs/bug-404-sound-anchor-belied.md)
- [405. The anchor of a log that the tally had never seen vouched after `cp`](bugs/bug-405-a-log-with-no-tally.md)
- [406. The advice of `init` ended the validator that ran on the same machine](bugs/bug-406-advice-ends-a-validator.md)
- [407. With under 0.7 GB free no hand-over begins, however small it is](bugs/bug-407-small-disks-release-no-leaver.md)
- [413. In a stall that only `restore` ends, every status said "It needs only time"](bugs/bug-413-stall-needs-only-time.md)
- [414. A sound restart warned, and a follower did not say how it checks signatures](bugs/bug-414-two-false-lines-in-logs.md)
- [415. A validator went on though it could not make its anchor's tally](bugs/bug-415-no-room-for-the-tally.md)
- [416. `pay` gives up behind a balancer most of whose nodes are cut off](bugs/bug-416-pay-among-cut-off-turns.md)
- [417. A test's first payout raced a boundary](bugs/bug-417-a-test-raced-a-boundary.md)
- [418. A test of damaged logs no longer met its damage, and raced the repair](bugs/bug-418-a-test-missed-its-damage.md)
- [419. A test's dead source gave up its port](bugs/bug-419-a-dead-source-gave-up-its-port.md)
- [420. The archive fed a retired key's blocks to a validator that knew better](bugs/bug-420-archive-feeds-retired-keys.md)
- [421. `restore` put forged blocks in the place of lost ones](bugs/bug-421-restore-takes-retired-keys.md)
- [422. A follower that was down across a change took forged blocks](bugs/bug-422-a-follower-took-retired-keys-blocks.md)
- [423. One small member passed a retired key's blocks to a validator that knew better](bugs/bug-423-a-member-passes-on-retired-keys.md)
- [424. `verify` said "valid for good" of a forged receipt](bugs/bug-424-verify-passed-a-forged-receipt.md)
- [425. Two transfers both gave status 0, and one payment moved](bugs/bug-425-two-transfers-one-payment.md)
- [426. One UUID in 500,000 came back as other text](bugs/bug-426-uuid-taken-for-text.md)
- [427. Books kept from webhooks drifted](bugs/bug-427-webhooks-had-no-fee.md)
- [428. `OPTIONS /health` passed on an unhealthy node](bugs/bug-428-health-by-options.md)
- [429. A core dump had the secret keys](bugs/bug-429-keys-in-core-dumps.md)
- [430. With a large routing table, one dead peer stopped a validator's sending](bugs/bug-430-large-routing-table.md)
- [431. If offloaded sends vanished, blocks stopped, and all said "Healthy"](bugs/bug-431-offloaded-runs-vanish.md)
- [432. One slow path fills the socket for all peers](bugs/bug-432-slow-path-fills-the-socket.md)
- [433. A start among 1,200 slow names ran out of files](bugs/bug-433-slow-names-took-all-files.md)
- [434. A follower passed transfers to itself, and stayed healthy](bugs/bug-434-follower-relayed-to-itself.md)
- [435. A validator tried only the first address of a name](bugs/bug-435-only-the-first-address.md)
- [441 to 443, and 445. Dates of several widths, a consent that needed a key file, and two false messages](bugs/bug-441-small-faults-for-merchants.md)
- [437. As a first process, `watch` and `init` ignored SIGTERM](bugs/bug-437-causes-that-were-hidden.md)
- [438. `confirm` on a container's host said that no validator was running](bugs/bug-438-confirm-from-the-host.md)
- [439. A refused certificate named no cause](bugs/bug-439-unknown-issuer.md)
- [440. Among very many validators, strangers got no socket of their own](bugs/bug-440-filter-too-long.md)
- [436. The Python and TypeScript clients opened sockets without bound](bugs/bug-436-sockets-without-bound.md)
- [443 and 444. A hand-over of nothing, and a silent fee](bugs/bug-444-small-faults-left-over.md)
- [446. `solo` could measure only one round](bugs/bug-446-one-round-of-solo.md)
- [447. Each devnet left its anchors behind](bugs/bug-447-devnet-left-anchors.md)
- [448. `pay` ignored `--restored yes`, and paid a line again](bugs/bug-448-restored-was-ignored.md)
- [460. A fence that was logged again moved into the next epoch](bugs/bug-460-a-repeated-fence-crosses-a-boundary.md)
- [461. A validator served a forged copy of `shares/`](bugs/bug-461-a-forged-copy-of-the-shares.md)
- [670 and 671. A hand-over could spoil the shares that it copied, and lose blocks](bugs/bug-670-a-boundary-spoilt-the-copies.md)
- [672 to 674. Adopted shards were lost with each disk, ignored from leavers, and written to full disks](bugs/bug-672-adopted-shards-were-not-kept-up.md)
- [675. Requests to dead peers starved a block that a live one had](bugs/bug-675-the-dead-filled-the-line.md)
- [462. Leavers that lie before their release can spoil a volume's index](bugs/bug-462-leavers-can-spoil-an-index.md)
- [463. A forged change ended a new machine's hearing of its peers](bugs/bug-463-a-forged-change-ends-the-hearing.md)
- [465. `balance --proven --min-height` believed retired keys beside a slow honest node](bugs/bug-465-a-balance-since-a-height.md)
- [470. An id with an inflated height disowned its own receipts](bugs/bug-470-inflated-payout-id.md)
- [480. A clock that was set by hand after a boot was doubted for two minutes](bugs/bug-480-clock-set-by-hand.md)
- [481. The judge took kept blocks for dropped, and a dry run for a payout](bugs/bug-481-two-false-verdicts.md)
- [510. A resumed payout missed a payment by hand that an earlier run had read past](bugs/bug-510-searched-past-a-payment-by-hand.md)
- [511. `receipt` finished a transfer with an equal payment's receipt](bugs/bug-511-lookup-took-an-equal-payment.md)
- [512. `transfer` ignored a signal after a duplicate, and paid](bugs/bug-512-signal-lost-after-a-duplicate.md)
- [513. A key that had left could attest a height](bugs/bug-513-retired-key-attested-a-height.md)
- [545. Payments expired in the client's own queue](bugs/bug-545-payments-expired-in-the-queue.md)
- [546. A sound follower was unhealthy in an overload](bugs/bug-546-sound-follower-unhealthy-in-an-overload.md)
- [690. One forwarder of 0.3.0 in 256 was taken for a pile](bugs/bug-690-old-forwarder-taken-for-a-pile.md)
- [691. Single requests could keep streams refused](bugs/bug-691-single-requests-kept-streams-refused.md)
- [692. After a stall, a shop was `busy` for another's flood](bugs/bug-692-a-stall-made-a-shop-a-pile.md)
- [525. A long hole in the tree of history was never mended](bugs/bug-525-long-hole-in-the-tree.md)
- [526. An upgrade could be a chain's last change](bugs/bug-526-upgrade-without-the-history.md)
- [527. `enact` called upgraded validators old, and pointed to `--force`](bugs/bug-527-laggard-makes-all-look-old.md)
- [528. The rehearsals of an upgrade ended on link version 5](bugs/bug-528-upgrade-scenarios-end-on-link-5.md)
- [500 and 501. An export left a folder without its epochs, and the check said too much](bugs/bug-500-cold-storage-without-its-epochs.md)
- [502. A brief false jump after a boot misdated blocks for two more minutes](bugs/bug-502-false-jump-after-a-boot.md)
- [490. A second Rust client of one chain got no receipts until a boundary](bugs/bug-490-a-second-client-had-no-grace.md)
- [491. A follower with one source stood still from its restart to a boundary](bugs/bug-491-a-restarted-follower-had-no-grace.md)
- [492. Two nodes could make any old retirement pending again](bugs/bug-492-a-majority-revived-a-retirement.md)
- [493. A forger was believed beside an honest node that said the boundary had passed](bugs/bug-493-an-unproven-boundary-left-the-grace.md)
- [535. A newcomer ignored the trusted hash of its own epoch](bugs/bug-535-a-newcomers-trusted-hash.md)
- [536. A forged snapshot with an early slot slipped past the door](bugs/bug-536-a-snapshot-with-an-early-slot.md)
- [537. A forged change at one source silenced the honest ones](bugs/bug-537-a-rival-change-silences-the-sources.md)
- [640. Offline checks refused fresh receipts while any change was announced](bugs/bug-640-offline-checks-refused-fresh-receipts.md)
- [641. On a thin line, the guard against a slow path dropped votes](bugs/bug-641-a-thin-line-dropped-votes.md)
- [642. A validator joined at a boundary before it had caught up](bugs/bug-642-joined-before-it-had-caught-up.md)
- [643. After a hasty turnover nobody had the peaks of history](bugs/bug-643-a-turnover-lost-the-peaks.md): partly open
- [538. With a trusted hash that is set too soon, a sleeper can lack both words](bugs/bug-538-too-few-for-either-word.md)
- [539. A few leaked keys can complete the honest votes for a skipped block](bugs/bug-539-leaked-keys-complete-old-votes.md)
- [660. An old snapshot kept every later change in memory](bugs/bug-660-an-old-snapshot-kept-every-change.md)
- [555. A follower's failed core passed for a hung disk](bugs/bug-555-a-failed-core-passed-for-a-hung-disk.md)
- [650. An empty slice of halves was valid under the older protocols](bugs/bug-650-an-empty-slice-of-halves.md)
- [651. Whoever sent a receipt's transfer again was told to sign it](bugs/bug-651-advice-to-sign-a-paid-transfer.md)
- [652. The judge of promises took a register's page for a half](bugs/bug-652-a-page-taken-for-a-half.md)
- [710. Where all were short of something, nobody asked for smaller blocks](bugs/bug-710-the-late-were-not-heard.md)
- [680. Before a longer slot, a till's transfer lived for three blocks](bugs/bug-680-a-tills-three-blocks.md)
- [681. A client keeps the waits that it began with](bugs/bug-681-a-clients-first-waits.md)
- [711. After an overload, blocks went straight back to a size that the line does not carry](bugs/bug-711-the-first-measure-was-too-high.md)
- [820. `pay` left out a column of tags](bugs/bug-820-a-column-of-tags.md)
- [821. A QR code could take the place of a key](bugs/bug-821-a-picture-over-a-key.md)
- [822. A digest carried trust to a reader without the trusted hash](bugs/bug-822-a-digest-carried-trust.md)
- [823. A scan that heard no node said that it was safe to pay again](bugs/bug-823-a-scan-that-heard-no-node.md)
- [900. An intent was called lapsed while it could still take effect](bugs/bug-900-lapsed-and-still-alive.md)
- [901. After a succession, a status did not say what was missing](bugs/bug-901-no-word-of-a-succession.md)
- [902. `await-restart` waited an hour to say that there was no turn](bugs/bug-902-no-turn-until-the-timeout.md)
- [903. `check-blocks` refused a true folder while a change was announced](bugs/bug-903-a-true-folder-called-forged.md)
- [904. `restore` waited ten seconds for each volume that its node had lost too](bugs/bug-904-restore-waited-for-each-lost-volume.md)
- [905. A failed `export` left its proof behind](bugs/bug-905-a-failed-export-left-its-proof.md)
- [842. After a succession, a follower's status said to replace every source](bugs/bug-842-replace-every-source.md)
- [841. Nothing could check the proof that `export` wrote](bugs/bug-841-an-exports-proof.md)
- [840. After a succession, `restore` refused cold storage and new blocks](bugs/bug-840-no-restore-after-a-succession.md)
- [801. A wholly new committee could never change again](bugs/bug-801-peaks-only-at-the-boundary.md)
- [800. `enact` refused just after the last upgrade](bugs/bug-800-enact-saw-a-former-link.md)
- [830. A backup brought a withdrawn intent back](bugs/bug-830-a-backup-brought-an-intent-back.md)
- [831. Slow restarts could stop a large chain](bugs/bug-831-slow-restarts-at-once.md)
- [832. One busy answer ended `await-restart`](bugs/bug-832-a-busy-moment-ended-the-wait.md)
- [833. "Withdrawn", of an upgrade that the validator still signs](bugs/bug-833-withdrawn-and-still-ready.md)
- [720. A leader that had been stopped dealt all its slices again at once](bugs/bug-720-a-stopped-leader-dealt-all-again.md)
- [721. A sound leader gave way after a skipped window](bugs/bug-721-a-sound-leader-gave-way-after-a-skip.md)
- [880. Beside release 0.3.0, upgraded validators resigned though all waited alike](bugs/bug-880-old-peers-passed-for-well-fed.md)
- [881. A window that was lost could pass for resigned](bugs/bug-881-a-lost-window-passed-for-resigned.md)
- [882. The lab left a robbed validator stopped, and `shirk` had grown milder](bugs/bug-882-two-of-the-labs-weak-machines.md)
- [883. With `skip_ahead` off, each resignation cost a timeout](bugs/bug-883-resigning-without-skipping-ahead.md)
- [700. Unchecked slices of a rival held up the notarized block](bugs/bug-700-a-rival-holds-up-the-fetch.md)
- [701. One peer's flood passed for a slow machine](bugs/bug-701-a-flood-passes-for-a-backlog.md)
- [702. Those who came back could not gain on the chain](bugs/bug-702-too-small-a-share-to-gain.md)
- [703. Validators that said they trailed switched off the checks of time](bugs/bug-703-trailing-excused-everybody.md)
- [930. With short slots, a validator trailed for ten blocks after it had recovered](bugs/bug-930-trailing-at-short-slots.md)
- [810. A payout took a nonce for a height, and stopped searching](bugs/bug-810-a-nonce-passed-for-a-height.md)
- [811. `genesis` refused an export with a frozen account](bugs/bug-811-an-export-that-genesis-refused.md)
- [812. A dry run said that a frozen account would pay](bugs/bug-812-a-dry-run-of-a-frozen-payer.md)
- [730. One burst of loss kept blocks small for twenty seconds](bugs/bug-730-an-accident-kept-blocks-small.md)
- [870. `capacity` found nothing with long slots, and anything with short trials](bugs/bug-870-capacity-with-long-slots.md)
- [871. After a restart of all, a backlog that is about to expire is turned away](bugs/bug-871-a-restart-turns-a-backlog-away.md)
- [740. A leader with a backlog did nothing else until its block was full](bugs/bug-740-a-backlog-holds-up-the-leader.md)
- [975. One who was over 32 slots behind fetched every block that it already had](bugs/bug-975-live-slices-thrown-away.md)
- [750. A full block at the last moment took over two seconds](bugs/bug-750-full-block-at-the-last-moment.md)
- [760. An empty disk could not join a chain of 200 million accounts](bugs/bug-760-too-large-to-join.md)
- [860. The order of a short fan-out cost slots on a full line](bugs/bug-860-the-order-of-a-short-fan-out.md)
- [861. The start of an overload passed for an accident](bugs/bug-861-an-overload-passes-for-an-accident.md)
- [850. Python gave a snapshot's date, and not that it was in doubt](bugs/bug-850-books-hide-a-doubtful-date.md)
- [890. A quick majority of forgers hid a retirement](bugs/bug-890-a-quick-majority-of-forgers.md): every node now gets nine slots
- [891 to 895. The wait for every node, and an empty list](bugs/bug-891-the-wait-for-every-node.md): short timeouts, waits paid twice, and a watch that began late
- [950. Under protocol 3, very slow workers lose leader after leader](bugs/bug-950-a-run-is-one-job.md): a run of half signatures is one job
- [951. The repair storm's liar gave up every large block](bugs/bug-951-the-storms-liar-gave-up.md): so storms under load showed little
- [1001. A restored backup undid a testament](bugs/bug-1001-a-backup-undid-a-testament.md)
- [1002. A kill at a boundary stopped the chain for good](bugs/bug-1002-a-kill-at-a-boundary.md)
- [1003. After a leap to a snapshot, a validator gave false balances](bugs/bug-1003-a-leap-spoilt-drafts.md)
- [1004. Adopted shards were never remade after a lost disk](bugs/bug-1004-adopted-shards-not-remade.md)
- [1005. Disks that were replaced in turn, each on the word "whole", lost old blocks](bugs/bug-1005-whole-without-adopted-shards.md)
- [1006. A whole copy brought no block back](bugs/bug-1006-whole-copy-unused.md)
- [1007. A validator that woke beside its copy signed before 60% had answered](bugs/bug-1007-signing-beside-a-copy.md)
- [1008. A misled follower went on serving forged blocks, or could not start](bugs/bug-1008-misled-follower.md)
- [1008. A misled validator returned healthy, and kept the forged blocks](bugs/bug-1008-misled-validator-keeps-forged-blocks.md)
- [1009. One member of any stake kept a replacement machine out](bugs/bug-1009-one-member-kept-a-replacement-out.md)
- [1010. `export` of a damaged folder gave old balances with status 0](bugs/bug-1010-export-hid-damage.md)
- [1011. Dropping stopped for good when one silent validator returned and another went](bugs/bug-1011-dropping-stops-when-the-silent-change.md)
- [1012. A succession never moved, if a survivor had just been restarted](bugs/bug-1012-a-succession-stood-after-a-restart.md)
- [1013. The switch of protocol stopped leavers in their hand-over](bugs/bug-1013-the-switch-stopped-leavers.md)
- [1014. A validator with `withhold_upgrade` signed the switch](bugs/bug-1014-a-withheld-upgrade-was-signed.md)
- [1015. A succession set protocol 3 unasked](bugs/bug-1015-a-succession-set-the-protocol.md)
- [1016. In a stall during a change, `testament` closed each survivor and `succeed` then refused](bugs/bug-1016-no-succession-during-a-change.md)
- [1017. A validator that made every block never stopped trailing](bugs/bug-1017-a-sole-leader-trailed.md)
- [1018. A path that lost offloaded runs of three stopped payments](bugs/bug-1018-long-offloaded-runs.md)
- [1019. After a boot, a false jump of the clock dated receipts a day late](bugs/bug-1019-a-false-jump-after-a-boot.md)
- [1020. In four seeds a member seemed never to make its share, and in three it dropped a volume early](bugs/bug-1020-seven-seeds-of-the-archive.md)
- [1023. A dead or cut-off node answered for its whole balancer](bugs/bug-1023-the-lease.md)
- [1024. A client's own work used up its wait for every node](bugs/bug-1024-own-work-used-up-the-wait.md)
- [1025. A paused client dated old answers from its waking](bugs/bug-1025-a-paused-client-believed-old-answers.md)
- [1026. A short timeout took a forged receipt](bugs/bug-1026-a-short-timeout-took-a-forged-receipt.md)
- [1027. TypeScript saved a forger's epoch as its trusted hash](bugs/bug-1027-a-forged-epoch-was-saved.md)
- [1028. A transfer was signed by a forged currency or height](bugs/bug-1028-signed-by-a-forged-currency.md)
- [1029. The plainest offline check believed retired keys](bugs/bug-1029-the-plainest-check-believed-retired-keys.md)
- [1030. An offline verdict of "valid" rested on the clock](bugs/bug-1030-a-verdict-rested-on-the-clock.md)
- [1031. A run that could write no file forgot two rival changes](bugs/bug-1031-rivals-were-forgotten.md)
- [1032. A restored payout paid every line twice, after the slot was made shorter](bugs/bug-1032-searched-height-was-inferred.md)
- [1033. A payout with no journal paid again a line that was paid by hand](bugs/bug-1033-lost-journal-missed-a-payment-by-hand.md)
- [1034. `pay` dropped a tag that a spreadsheet or a database had spelled its own way](bugs/bug-1034-tag-dropped-by-its-spelling.md)
- [1035. Two new requests were one, and one payment passed for both sales](bugs/bug-1035-two-requests-were-one.md)
- [1036. Two equal orders counted as paid, and one was](bugs/bug-1036-two-orders-were-one.md)
- [1037. A first `watch` skipped what was paid while its follower was slow](bugs/bug-1037-first-watch-skipped-payments.md)
- [1038. `pay` paid 1200 EUR as 12.00 USD](bugs/bug-1038-amounts-read-before-the-rules.md)
- [1039. As a container's first process, `transfer` ignored Ctrl-C and then paid](bugs/bug-1039-first-process-ignored-ctrl-c.md)
- [1040. The guide's TypeScript line emptied the saved books](bugs/bug-1040-the-recipe-emptied-the-books.md)
- [1041. `verify` passed a balance with `"frozen": true` added](bugs/bug-1041-verify-passed-frozen.md)
- [1042. A refused argument handed a stranger's escape codes to the terminal](bugs/bug-1042-refused-argument-steered-the-terminal.md)
- [1043. A proxy or one bad node hung TypeScript's calls, or ended its program](bugs/bug-1043-typescript-calls-never-ended.md)
- [1044. An old unpaid transfer got no outcome at a follower that keeps less](bugs/bug-1044-old-transfer-had-no-outcome.md)
- [1045. The sum that `pay` said to add was never enough](bugs/bug-1045-sum-to-add-was-never-enough.md)
- [1054. A restarted validator with a large ledger never had a snapshot again](bugs/bug-1054-never-a-snapshot-again.md)
- [1062. `genesis` refused an export, its proof could not be checked, and a read-only folder could not be read](bugs/bug-1062-an-export-could-not-be-used.md)
- [1064. A bad sector under `history` was never mended](bugs/bug-1064-bad-sector-under-history.md)
- [1065. An intent that named no stake lapsed when the total moved](bugs/bug-1065-an-intent-without-a-stake-lapsed.md)
- [1073. The judges excused two fifths for trailing, and any leader that said it had resigned](bugs/bug-1073-excuses-for-trailing-and-resigning.md)
- [1074. Judges decided less than they claimed, and tests had been eased](bugs/bug-1074-judges-that-decided-less.md)
- [1100. Forked workers shared their randomness, and four orders were paid once](bugs/bug-1100-forked-workers-shared-their-randomness.md)
- [1101. `freeze` and `thaw` gave status 1 for an order that took effect](bugs/bug-1101-an-order-gave-status-1.md)
- [1102. `verify` called a true statement not valid, if it was made with `--newest`](bugs/bug-1102-newest-first-statement-was-not-valid.md)
- [1103. The dry run of a payout passed a frozen receiver](bugs/bug-1103-dry-run-passed-a-frozen-receiver.md)
- [1104. `renew` called a true receipt forged](bugs/bug-1104-a-true-receipt-called-forged.md)
- [1105. A paid request was called `Invalid` at a node that was cut off](bugs/bug-1105-paid-request-was-called-invalid.md)
- [1107. TypeScript's `submitMany` threw after 25 days](bugs/bug-1107-submit-many-ended-after-25-days.md)
- [1108. TypeScript's `payRequest` took twice its timeout](bugs/bug-1108-pay-request-took-two-timeouts.md)
- [1110. A scheduled export at a node that had stopped following succeeded for ever](bugs/bug-1110-an-export-at-a-stale-node.md)
- [1111. `tidewater epochs` at a stale node named a retired epoch as the one to trust](bugs/bug-1111-a-retired-epoch-as-the-present.md)
- [1112. Without hard links, a stopped export left a cut file](bugs/bug-1112-a-cut-file-without-hard-links.md)
- [1113. A validator that had moved looked for its new key at its own address](bugs/bug-1113-a-moved-key-and-its-successor.md)
- [1114. `await-restart` misjudged a downtime while some stake was silent](bugs/bug-1114-a-downtime-among-silent-leaders.md)
- [1115. Where no node gave its height, an export left out the file of its last block](bugs/bug-1115-an-export-rounded-down.md)
- [1116. `restore` said "needs no block" before the shares had been checked](bugs/bug-1116-restore-done-before-the-check.md)
- [1118. `propose` with no option wrote the move to protocol 3](bugs/bug-1118-a-bare-proposal-held-the-upgrade.md)
- [1119. For two seconds after a start, `intents` said "None."](bugs/bug-1119-no-intents-after-a-start.md)
- [1120. A validator whose disk hung never answered for an old block](bugs/bug-1120-no-old-block-from-a-hung-disk.md)
- [1121. A silent or stalled source delays the end of a long stall](bugs/bug-1121-a-source-delays-the-end-of-a-stall.md)
- [1122. A validator whose disk hung at a boundary denied every later block](bugs/bug-1122-a-hung-disk-at-a-boundary-denied-blocks.md)
- [1123. A follower began at a forged snapshot](bugs/bug-1123-a-follower-began-at-a-forged-snapshot.md)
- [1124. A follower's failed survey held no block back](bugs/bug-1124-a-failed-survey-held-no-block-back.md)
- [1125. A validator asked each source once](bugs/bug-1125-a-validator-asked-each-source-once.md)
- [1126. A validator took a suspend for no absence](bugs/bug-1126-a-suspend-was-no-absence.md)
- [1127. A woken validator behind a broken link does not help a chain that needs it](bugs/bug-1127-a-woken-validator-behind-a-broken-link.md)
- [1128. A validator that returned into a stall gave no balance of any age](bugs/bug-1128-no-balance-while-asking-about-a-copy.md)
- [1129. `await-restart` misjudges a downtime beside a validator that trails](bugs/bug-1129-a-downtime-among-trailing-leaders.md)
- [1130. A payment that was signed again from its own fields was paid twice](bugs/bug-1130-signed-again-and-paid-twice.md)
- [1131. A first `watch` delivered payments from before its start](bugs/bug-1131-a-first-watch-gave-earlier-payments.md)
- [1132. A payout passed over a payment by hand that had its own first expiry](bugs/bug-1132-a-hand-payment-with-the-first-expiry.md)
- [1133. A lookup by a payment's `expires` missed a paid transfer](bugs/bug-1133-a-lookup-with-a-nonce-found-nothing.md)
- [1140. Damage brought a revoked testament back](bugs/bug-1140-damage-brought-a-testament-back.md)
- [1141. A bad sector hid an intent, which was enacted later](bugs/bug-1141-damage-hid-an-intent.md)
- [1142. One flipped bit lifted a dispute](bugs/bug-1142-damage-lifted-a-dispute.md)
- [1143. A job's second export was refused](bugs/bug-1143-a-second-export-was-refused.md)
- [1150. A replacement machine dropped an honest objection, and served a forged chain](bugs/bug-1150-an-honest-objection-lapsed.md)
- [1151. A forged change with an early boundary hid the true one](bugs/bug-1151-a-forged-change-hid-the-true-one.md)
- [1152. A follower set true blocks aside, and kept forged ones that ended at the boundary](bugs/bug-1152-true-blocks-set-aside.md)
- [1106. Many batches or watches at once use up a program's files](bugs/bug-1106-batches-and-streams-take-no-turn.md)
- [1117. `check-blocks` passed a folder that `restore` refused](bugs/bug-1117-the-check-borrowed-epochs.md)
- [1164. In a stall at a boundary, a member with the new trusted hash gives no block](bugs/bug-1164-no-block-in-a-stall-at-a-boundary.md)
- [1154. A remembered silence let a forged receipt past a node that was up](bugs/bug-1154-a-remembered-silence.md)
- [1155. One liar with no key stops every call with a short timeout](bugs/bug-1155-an-unproven-change-stops-short-calls.md)
- [1160. Shards that were kept for a dead newcomer were not remade](bugs/bug-1160-shards-kept-for-a-dead-newcomer.md)
- [1161. An old copy of the shares passed the census while a peer was paused](bugs/bug-1161-an-old-copy-passed-the-census.md)
- [1162. A paused peer's shards were adopted in place of the lost ones](bugs/bug-1162-a-paused-peers-shards-were-adopted.md)
- [1163. One lost volume hides the history below it after a leap](bugs/bug-1163-a-lost-volume-hides-earlier-ones.md)
- [1165. In a stall a follower gave no old block to an impatient reader](bugs/bug-1165-a-survey-ended-with-its-reader.md)
- [1166. A test removed the anchor of a validator that still ran](bugs/bug-1166-a-test-removed-a-running-validators-anchor.md)
- [1078. Slow disks at a minority choked the chain](bugs/bug-1078-slow-disks-choke-the-chain.md)
- [1231. A false jump of the clock was believed while the chain's time stood ahead](bugs/bug-1231-a-jump-while-the-time-stands.md)
- [1232. `renew` called the program's own answer forged](bugs/bug-1232-renew-called-an-answer-forged.md)
- [1233. A request that is made at a stale node has already expired](bugs/bug-1233-a-request-from-an-old-height.md)
- [1047. Bug 1047: past its ceiling the chain collapsed, and left transfers unanswered](bugs/bug-1047-an-overload-collapses.md)
- [1048. One thread checked a whole run of signatures](bugs/bug-1048-one-thread-for-a-run.md)
- [1050. Validators that returned to a fully loaded chain never caught up](bugs/bug-1050-returning-validators-never-catch-up.md)
- [1052. A validator whose core thread hangs denies final blocks](bugs/bug-1052-a-hung-core-denied-final-blocks.md)
- [1167. "Whole" was said without adopted shards while a further peer was silent](bugs/bug-1167-whole-while-a-further-peer-is-silent.md)
- [1168. After a leap, no block beside a lost volume had a path of history](bugs/bug-1168-no-path-across-a-lost-volume.md)
- [1210. A validator that often stood still took its own pauses for loss, and hardly caught up](bugs/bug-1210-our-pauses-taken-for-loss.md)
- [1230. `restore` said "needs no block" of a lost block that the log should have had](bugs/bug-1230-restore-passed-a-retained-block.md)
- [1234. A validator whose core hung handed on retired keys' forged blocks](bugs/bug-1234-a-hung-core-handed-on-forged-blocks.md)
- [1235. A misled peer vouched for a forged log](bugs/bug-1235-a-misled-peer-vouched-for-a-forged-log.md)
- [1236. A new disk got no path of history if the first volume was lost](bugs/bug-1236-no-path-above-a-lost-first-volume.md)
- [1240. Bug 1240: one client used up an overload's ration, and kept it on](bugs/bug-1240-one-client-uses-up-the-ration.md)
- [1246. Peers that could not name their adopted shards counted as having none](bugs/bug-1246-old-peers-counted-as-naming-nothing.md)
- [1170. A lossy minority sets the size of blocks](bugs/bug-1170-a-lossy-minority.md)
- [1171. A validator with a choked disk did not keep one-round certificates that it had announced](bugs/bug-1171-certificates-that-were-not-kept.md)
- [1046. Among 1,200, one stumble became a tail of seconds](bugs/bug-1046-the-tail-among-1200.md)
- [1049. 1,200 validators had never carried full blocks](bugs/bug-1049-full-blocks-among-1200.md)
- [1247. A misled peer's forged volumes are served, in spite of `trusted_hash`](bugs/bug-1247-a-misled-peers-volumes-are-served.md)
