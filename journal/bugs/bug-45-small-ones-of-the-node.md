# 45. Small ones of the node, with a part of 44

**Found** on `136a673` by independent attackers of logs, disks and clocks, and of catching up; and by the first check of the promises.

| how it showed | cause | fix | test |
|---|---|---|---|
| Under floods, `wait_ms=3000` took 5 s | The first verdict had 10 s, whatever the wait | It has the wait, and at least 0.9 s. Then the answer is `busy` | `a_transfer_that_is_not_judged_in_time_is_answered_when_its_wait_ends` |
| A follower that waited for a snapshot took connections and answered none | Its port was opened first | It is [opened when there is someone to answer](bug-48-starting-port.md) | `a_follower_that_waits_for_a_snapshot_refuses_clients_and_stops_cleanly` |
| SIGTERM during a start killed by the signal | Signals were caught only after the start | They are caught first, and the start has a thread of its own | the same, and `a_validator_that_is_starting_stops_cleanly` |
| (44) 32 streams of bare proofs drew 40 MB/s, and `/v1/evidence` had no limit | Neither had a share of the line | Proofs have a quarter of `api_blocks_mb_per_s`, and the evidence shares that of the genesis | `bare_proofs_and_the_evidence_keep_to_a_share_of_the_line` |

**The first cases now.** `floods` keeps D16 in 5,142 requests. 32 streams of bare proofs drew 7.4 and 8.3 MB/s in two runs. A follower that waits for a snapshot refuses a connection in 3 ms.
SIGTERM gave status 0 in all of 40 starts, from 5 ms to 1 s after each began.

**What it cost.** A client with a short wait may get `busy` from a node that would have answered a little later, also for an old transfer that must be fetched from the archive. By default, bare proofs leave at 8 MB/s at most.

**A starved validator suspected a copy of itself.** On starved cores, validators logged that a peer keeps its link with a copy of them, though none ran. They went by silence after two handshakes, which is the same in both cases.
Now the peer says so, in a sealed datagram of a new kind, and only if the old address has answered it since the hello. `a_peer_that_is_starved_is_not_taken_to_have_found_a_copy` shows it, and
`a_copy_gets_nothing_while_the_original_answers_and_everything_once_it_stops` that a real copy is still named. The run on starved cores was not repeated. The cost: a copy whose peers all run an older build says only `no_answer`.

**A till was slow when most of its nodes were silent.** In `pauses` it took 16.6 s to a proven expiry. It waited out a whole request for a majority's heights, and after the last block it asked the next node in turn, silent or not.
Now a till waits 2.4 s from the first height, and the proof of an expiry begins with the node that gave the last block. The test is `a_till_signs_soon_though_most_of_its_nodes_are_silent`, in both clients.
`pauses` now keeps D46, narrowly: the longest of 235 payments, there and in two other runs, took 9.65 s. `slow-disks` still breaks it: with syncs of 900 ms a no took 10.6 s, where it took 10.1.
The cost: if every honest node takes longer than 2.4 s, a liar's old height makes the payment expire. That no is true.

**Attacked.** The evidence's half of the test of shares fails without its fix. By reading, each share is first come, first served, so a crowd that asks for long proofs or for the genesis delays all bare proofs or the evidence.
And a slot's outcome and a receipt carry the same proofs with no share. Neither was tried.

*Taken* was only read. It is sealed with its kind, so a stranger can neither make one nor turn another datagram into one. A lying peer can send one, which changes only words, and `tidewater status` now allows for that.
It needs no version: those are for what the other end must understand, and an older build drops it and loses only the word `rival`.

## A liar's old height, payment after payment

**How it showed.** Since a till waits only 2.4 s, a liar beside slow honest nodes could have it sign every transfer by an old height. Before that fix, the honest had to take over 9.6 s, or 15 s in TypeScript.

**The fix.** A till that has signed without a majority [hears the rest out](../../crates/client/src/heights.rs) in the background. If one proves more than the chain can have grown since, and three blocks more, the early answers were old.
Their nodes' word then never again cuts the wait short.

**The tests.** `a_till_does_not_go_on_signing_by_one_whose_height_has_proved_old`, and its like in TypeScript. Both failed before.

**The cost.** One more question to each node, for each payment that is signed without a majority. An honest node that was behind is doubted too, for the client's life: while only such nodes answer, signing takes a whole request's time.
In Node.js an open request keeps a script from ending, so there the first payment is not looked into.

## What stays open

**A new till's first payments.** `an_old_height_loses_to_slow_honest_ones_at_a_till_too` shows it in Rust. The liar is found out only when an honest node has answered the second question, and the program remembers nothing between runs.
Nor is a liar found out whose height is older by less than the honest take, and 3.6 s. That is enough to make a payment expire. We read this off the rule, and did not run it.

For 2.4 s, a liar beside slow nodes looks just like an honest node beside silent ones. And a late, higher answer may be a liar's too, so to wait for whoever was late last time would let one liar beside one silent node hold up every sale.
Only a clock could tell them apart, and a block's time will not do: it lags for a minute after a stall, and liars can put it out by more than a till's transfer lives.
The short wait stays, for the old bug needed no liar, and held up every payment for 9.6 s while most nodes were silent. This one gives a true no, and only while all honest nodes are that slow.

**Slow syncs** are mended in part. In `slow-disks` a no took up to 11.9 s. With syncs of 900 ms a window took three of them, though no slot was skipped, so a till's twelve blocks took 8.1 s.
A window's first block closed late, and the rest followed a slot apart, so their votes needed a sync more. A leader whose syncs outlast a slot now closes those as if the first had been on time.
Twelve blocks take 5.6 s in a forecast, and `a_window_takes_two_slow_syncs_and_not_three` holds that. The cost: on such disks the later blocks of a window are open only briefly, and heights pass faster, though never faster than on quick ones.

In one rerun of `slow-disks`, on a machine with several times more work than cores, the Rust client's slowest no took 7.3 s, and the TypeScript client's 10.1 s. So D46 was still broken, in one payment of 83.
`slow_syncs_leave_a_till_half_of_its_ten_seconds` is still expected to fail. It would take under two syncs a window, but the final votes of one window begin a sync just before the first vote of the next is cast. Fewer blocks would make more good payments expire.
