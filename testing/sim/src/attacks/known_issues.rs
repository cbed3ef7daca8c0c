//! Known issue 107. Its cause is not mended, but no seed is known to show it any more.

use crate::plan::Plan;
use crate::play;

/// A partition of half a minute, beside a liar who falls silent and a validator that loses its disk.
const LONG_PARTITION: u64 = 123_001_685;

/// Those faults, with other leaders and delays. In these seeds only the liar once had an early slot's certificate.
#[test]
fn a_slot_that_a_long_partition_has_left_behind_is_certified_within_two_seconds_of_the_heal() {
    for seed in [1, 44, 48, 12] {
        assert_eq!(
            play(&Plan { seed, ..Plan::draw_for_protocol_1(LONG_PARTITION) }, false).0,
            Ok(()),
            "seed {seed}"
        );
    }
}
