//! Each validator keeps other old volumes whole.

use std::collections::BTreeSet;

use tidewater_archive::Question;
use tidewater_chain::Height;

use crate::world::{WINDOW, World};

const OLD: Height = 160;
const SAMPLE: Height = 40;

/// Each of so many `validators` has room for a quarter of the old blocks in its log, and for as many in its sample.
fn sampled(validators: usize) -> World {
    let mut world = World::new(&vec![1; validators], &[20; OLD as usize]);
    for member in &mut world.members {
        (member.disk.room, member.disk.sample_room) = (WINDOW + SAMPLE, SAMPLE);
    }
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > OLD - SAMPLE));
    world.run_for(5.0);
    world
}

#[test]
fn disks_that_each_hold_a_part_of_the_history_bring_all_back_after_two_thirds_are_emptied_at_once() {
    let mut world = sampled(21);
    (0..14).for_each(|id| world.replace_disk(id));
    (14..21).for_each(|id| world.start(id));
    world.run_until(|world| (0..21).all(|id| world.shortfall(id).is_none()));
    (14..21).for_each(|id| world.stop(id));
    (1..=OLD).for_each(|height| world.check(0, Question::Block(height), height));
}

#[test]
fn samples_differ_and_each_fills_its_room_and_no_more() {
    let world = sampled(5);
    let samples = BTreeSet::from_iter(world.members.iter().map(|it| &it.disk.sample));
    assert_eq!(samples.len(), 5);
    assert!(samples.iter().all(|it| (9..=10).contains(&it.len())), "{samples:?}");
}

#[test]
fn a_sample_gives_up_its_room_only_once_four_fifths_have_read_their_shares() {
    let mut world = sampled(5);
    (3..5).for_each(|id| world.stop(id));
    let before = world.members[0].disk.sample.clone();
    world.members[0].disk.sample_room = 0;
    world.run_for(60.0);
    assert_eq!(world.members[0].disk.sample, before);
    world.start(3);
    world.run_until(|world| world.members[0].disk.sample.is_empty());
}

#[test]
fn a_block_that_cannot_be_copied_into_the_sample_does_not_stop_dropping() {
    let mut world = crate::losses::roomy(&[1; 5], &[20; 16]);
    let disk = &mut world.members[0].disk;
    (disk.room, disk.sample_room, disk.damaged) = (0, SAMPLE, 2);
    world.run_until(|world| world.members[0].disk.first > 16);
    assert_eq!(world.members[0].disk.sample, [2].into());
}
