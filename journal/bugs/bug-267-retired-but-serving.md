# 267. A removed validator said `serving`, and gave old answers

**Who found it.** A model that read the design, and one that tested changes of the committee. Neither wrote any of the code.

**How it showed.** A validator was cut off and removed, and another change passed. After the heal it said `voting` and `serving` at height 9 of 291, gave old balances, and called an expired transfer pending. Any leaver also gave the last committee that it knew as the present one.

**The cause.** `phase` and `serving` were brought up to date only by a tick, which a retired validator never runs. One that skips an epoch retires before its next. The routes of the committee had no guard.

**The fix.** After every event, a retired validator reports that it neither votes nor serves, through the same function as a tick does. Clients who still wait there are told `undecided`. `/v1/validators` and `/v1/members` are `catching_up` at a node that has retired, that knows of an epoch beyond its next, or that is fetching the chain anew and knows of any later one.

**The test.** `a_validator_that_skips_past_its_removal_neither_votes_nor_serves` fails without it. `blocks_of_an_earlier_committee_that_all_have_lost_are_restored_from_a_follower` now asks a leaver for the committee, before and after it loses its disk.

**The cost.** `tidewater validators` must be pointed at another node than a retired one.

**Other ways, and wrong guesses.** A guard for the retired alone was not enough: the second test showed that a leaver with an empty disk never retires, and named the founders. To refuse whenever a node does not serve would take the table from operators in a launch or a stall.
Retirement is still a flag beside `Life`, and not one of its states.

**Open streams.** A model that tested the fix, and wrote none of it, read that `/v1/events` stayed open and silent at a retirement. It now ends, and `a_stream_of_events_ends_when_the_validator_retires` fails without that.
A stream of blocks did the same, and now ends after the last block: `a_stream_of_blocks_ends_after_the_last_…`.

**One change behind.** A node that is cut off, or has just started, may not know of a change at all, so no guard on what it knows is enough. `/v1/validators` now passes a read barrier, as a balance does, and `min_height=0` asks for a committee of any age. `status` and the dashboard ask so.
That answer and `/v1/members`, which is one node's view, name the next committee as soon as the node knows that the epoch has ended. `a_node_that_is_one_change_behind_…` fails without these.
The cost: a plain `/v1/validators` is `catching_up` before a launch, in most stalls, and at a validator that is no member.

**`tidewater validators`** still gave a cut-off node's committee as the present one. It now takes the table of the first node whose `/v1/validators` passes its barrier. If none does, it heads the table as not known to be up to date, sets `up_to_date` to false, and exits with 1.
To print nothing would take the table from operators in a stall. The node also no longer keeps a table across a boundary. `validators_does_not_pass_off_the_committee_…` fails without this. The cost is that exit status in a stall, and a barrier for each call.
A model that tested this found that a node of 0.2.0 passed, for its `/v1/validators` has no barrier. The command now asks for one itself.
