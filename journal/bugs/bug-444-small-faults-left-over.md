# 443 and 444. A hand-over of nothing, and a silent fee

**Found** on `0d26b7ed` by models that built a checkout and measured throughput, and wrote none of the code.

| | how it showed | fix | test |
|---|---|---|---|
| 443 | After a change of fee, `status` showed "hand-over 0%" for seven minutes | There is one only while the latest committee's id differs from that of the last that took the archive over. That holds for the API and the metric too. The poll itself still runs | `a_change_of_no_key_or_stake_shows_no_hand_over_and_hides_none` |
| 444 | With only the genesis, `verify` showed a later epoch's burn with a fee as a free payment | It says that both are unknown, and to fetch the epochs. The receipt is valid all the same, for its committee is the genesis's | `verify_says_that_it_cannot_tell_the_fee_…` |
