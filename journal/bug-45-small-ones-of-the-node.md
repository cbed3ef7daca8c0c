# 45. Small ones of the node, with a part of 44

| how it showed | cause | fix | test |
|---|---|---|---|
| Under floods, `wait_ms=3000` took 5 s | The first verdict had 10 s, whatever the wait | It has the wait, and at least 0.9 s. Then the answer is `busy` | `a_transfer_that_is_not_judged_in_time_is_answered_when_its_wait_ends` |
| A follower that waited for a snapshot took connections and answered none | Its port was opened first | It is only tried first, and opened when there is someone to answer | `a_follower_that_waits_for_a_snapshot_refuses_clients_and_stops_cleanly` |
| SIGTERM during a start killed by the signal | Signals were caught only after the start | They are caught first, and the start has a thread of its own | the same, and `a_validator_that_is_starting_stops_cleanly` |
| (44) 32 streams of bare proofs drew 40 MB/s, and `/v1/evidence` had no limit | Neither had a share of the line | Proofs have a quarter of `api_blocks_mb_per_s`, and the evidence shares that of the genesis | `bare_proofs_and_the_evidence_keep_to_a_share_of_the_line` |

The runs under floods and with 32 streams were not repeated.

**What it cost.** A client with a short wait may get `busy` from a node that would have answered a little later, also for an old transfer that must be fetched from the archive. By default, bare proofs leave at 8 MB/s at most.

**Still open.** On starved cores, validators logged that a peer keeps its link with a copy of them, though none ran. A peer that shakes hands twice and then says nothing looks the same in both cases, so the words now name both. The cause is still
called `rival`. To tell them apart, the peer would have to say that it holds a link with another. `a_peer_that_is_starved_is_not_taken_to_have_found_a_copy` is expected to fail.

**Attacked.** The evidence's half of the test of shares fails without its fix. By reading, each share is first come, first served, so a crowd that asks for long proofs or for the genesis delays all bare proofs or the evidence.
And a slot's outcome and a receipt carry the same proofs with no share. Neither was tried.
