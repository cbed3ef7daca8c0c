//! Distances and walks across the jump in slot numbers from one epoch to the next.

use tidewater_chain::{BlockId, Header, MAX_SLOTS_OF_TRANSFERS, SLOTS_PER_EPOCH as EPOCH, Slot, Timeline};

#[test]
fn a_timeline_counts_and_walks_only_the_slots_up_to_each_boundary() {
    let timeline = Timeline::new(&[3, EPOCH + 1, 2 * EPOCH + 2]);
    let slots = [0, 1, 2, 3, EPOCH + 1, 2 * EPOCH + 1, 2 * EPOCH + 2, 3 * EPOCH + 1, 3 * EPOCH + 2];
    for (place, &slot) in slots.iter().enumerate() {
        let later = &slots[place + 1..];
        assert_eq!(Vec::from_iter(timeline.after(slot).take(later.len())), later);
        assert_eq!(Some(timeline.next(slot)), timeline.after(slot).next());
        for (count, &other) in slots.iter().enumerate() {
            assert_eq!(timeline.distance(slot, other), count.saturating_sub(place) as u64);
            assert_eq!(timeline.back(slot, count as u64), slots[place.saturating_sub(count)]);
        }
    }
}

#[test]
fn an_unused_slot_is_as_far_away_as_its_epochs_boundary_block() {
    let timeline = Timeline::new(&[7]);
    for unused in [8, EPOCH - 1, EPOCH] {
        assert_eq!([timeline.distance(5, unused), timeline.distance(unused, EPOCH + 3)], [2, 3]);
    }
}

#[test]
fn a_slot_of_an_epoch_that_has_not_begun_is_not_near() {
    assert_eq!(Timeline::default().distance(5, EPOCH + 1), EPOCH - 4);
    assert_eq!(Timeline::default().distance(0, Slot::MAX), Slot::MAX);
    assert_eq!(Timeline::new(&[7]).distance(EPOCH + 1, 2 * EPOCH + 1), EPOCH);
    assert_eq!(Timeline::new(&[7]).next(Slot::MAX), Slot::MAX);
}

#[test]
fn blocks_hold_transfers_as_far_across_a_boundary_as_within_an_epoch() {
    let (timeline, last) = (Timeline::new(&[100]), EPOCH + MAX_SLOTS_OF_TRANSFERS - 10);
    let takes = [EPOCH + 1, last, last + 1].map(|slot| timeline.takes_transfers(90, slot));
    assert_eq!(takes, [true, true, false]);
}

#[test]
fn a_block_skips_only_slots_of_its_own_epoch() {
    let skipped = |parent, slot| {
        let parent = BlockId { slot: parent, ..Header::GENESIS.parent };
        Header { slot, parent, ..Header::GENESIS }.skipped_slots()
    };
    assert_eq!([skipped(0, 0), skipped(0, 1), skipped(2, 5)], [0..0, 1..1, 3..5]);
    assert!(skipped(7, EPOCH + 1).is_empty());
    assert_eq!(skipped(7, EPOCH + 5), EPOCH + 1..EPOCH + 5);
}
