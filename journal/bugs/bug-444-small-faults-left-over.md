# 443, 444, 446 and 447. A hand-over of nothing, a silent fee, one round of `solo`, and anchors that stayed

**Found** on `0d26b7ed` by models that built a checkout and measured throughput, and wrote none of the code.

| | how it showed | fix | test |
|---|---|---|---|
| 443 | After a change of fee, `status` showed "hand-over 0%" for seven minutes | There is one only while the latest committee's id differs from that of the last that took the archive over. That holds for the API and the metric too. The poll itself still runs | `a_change_of_no_key_or_stake_shows_no_hand_over_and_hides_none` |
| 444 | With only the genesis, `verify` showed a later epoch's burn with a fee as a free payment | It says that both are unknown, and to fetch the epochs. The receipt is valid all the same, for its committee is the genesis's | `verify_says_that_it_cannot_tell_the_fee_…` |
| 446 | The second round of `solo` failed, for `init` found the first's note that the key had voted | Each round removes those notes | `solo_measures_a_program_more_than_once` |
| 447 | Each devnet left its anchors in `/dev/shm` until a reboot | A devnet that stops removes them, unless a validator still has one locked | `a_devnet_that_stops_leaves_no_anchors_…` |

**What 447 costs.** Each later start of a devnet is like one after a reboot, so it confirms its validators' disks. One that is started by hand after the devnet has stopped needs `tidewater confirm`. A devnet that is killed still leaves its anchors.

**Not chosen.** Each devnet could remove the anchors of those whose folders have gone. But it cannot see the folders of another mount namespace, and the last one's would always stay.
