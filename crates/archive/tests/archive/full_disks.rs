//! A hand-over on disks that are nearly full, because those who are removed were away.

use tidewater_archive::{Question, Space};
use tidewater_chain::Change;

use crate::world::{Memory, World};

/// How many more new shares fit than it has made. Each volume that it has dropped since `first` pays for two.
fn slack(disk: &Memory, first: u64) -> i64 {
    20 + (disk.first - first) as i64 / 2 - disk.published as i64
}

fn space<const FIRST: u64>(disk: &Memory) -> Space {
    match slack(disk, FIRST) {
        ..=4 => Space::Exhausted,
        5..=20 => Space::Scant,
        _ => Space::Ample,
    }
}

/// A quarter of the stake is away, and has just been removed. There are a hundred old volumes, and the logs begin at these `firsts`.
fn after_the_removal(firsts: [u64; 3]) -> World {
    let mut world = World::new(&[1; 4], &[20; 400]);
    world.stop(3);
    world.run_until(|world| world.members[..3].iter().all(|it| it.disk.files.len() == 104));
    world.change(vec![Change::SetStake { member: 3, stake: 0 }]);
    world.members.iter_mut().zip(firsts).for_each(|(it, first)| it.disk.first = first);
    world.members.iter_mut().for_each(|it| it.disk.space = |_| Space::Exhausted);
    world
        .run_until(|world| world.members[..3].iter().all(|it| it.disk.files.len() as u64 == it.disk.tip / 4));
    world.members.iter_mut().for_each(|it| it.disk.published = 0);
    world
}

#[test]
fn removing_the_absent_lets_blocks_go_before_more_shares_are_made() {
    let mut world = after_the_removal([1; 3]);
    world.members.iter_mut().for_each(|it| it.disk.space = |_| Space::Scant);
    world.run_until(|world| world.members[0].disk.first > 1);
    let (archivist, disk) = (world.members[0].archivist.as_ref().unwrap(), &world.members[0].disk);
    let grown = (0..100).filter(|&it| archivist.shares(disk, it).len() > 1).count();
    assert!(grown <= 4, "the hand-over needs room for {grown} volumes before it gives any");
}

#[test]
fn a_hand_over_ends_within_the_room_that_it_frees_though_each_log_begins_elsewhere() {
    hand_over_within([1, 33, 65], [space::<1>, space::<33>, space::<65>]);
}

/// A known issue. Each must make the shares that the others wait for too, and no order does so before it has run out of room.
#[test]
#[should_panic(expected = "the hand-over waits for room")]
fn a_hand_over_ends_though_the_logs_begin_further_apart_than_there_is_room() {
    hand_over_within([1, 81, 161], [space::<1>, space::<81>, space::<161>]);
}

fn hand_over_within(firsts: [u64; 3], spaces: [fn(&Memory) -> Space; 3]) {
    let mut world = after_the_removal(firsts);
    let end = world.now + std::time::Duration::from_secs(290);
    let has_ended = |world: &World| {
        (0..3).all(|id| world.shortfall(id).is_none() && world.stock(id).handed_on().is_none())
    };
    world.members.iter_mut().zip(spaces).for_each(|(it, space)| it.disk.space = space);
    world.run_until(|world| {
        assert!((0..3).all(|id| slack(&world.members[id].disk, firsts[id]) >= 0), "a disk is full");
        has_ended(world) || world.now > end
    });
    assert!(has_ended(&world), "the hand-over waits for room");
    world.stop(0);
    world.check(1, Question::Block(1), 1);
}

#[test]
fn a_hand_over_waits_while_the_disk_has_no_room_and_then_goes_on() {
    let mut world = after_the_removal([1; 3]);
    world.run_for(30.0);
    assert!(world.members.iter().all(|it| (it.disk.published, it.disk.first) == (0, 1)));
    world.members.iter_mut().for_each(|it| it.disk.space = |_| Space::Ample);
    world.run_until(|world| (0..3).all(|id| world.shortfall(id).is_none()));
}

/// A small member that comes to overlap a large one's share needs many times the room that its own took.
#[test]
fn no_copy_of_a_share_is_begun_that_is_larger_than_the_free_room() {
    let mut world = World::archived(&[1, 12, 12, 12, 12, 1], &[9_000; 4]);
    let before = world.members[0].disk.files[&0].len();
    let free = before * 13 / 2;
    world.members[0].disk.free = free as u64;
    world.change(vec![Change::SetStake { member: 5, stake: 0 }]);
    world.run_for(30.0);
    assert_eq!(world.members[0].disk.files[&0].len(), before, "it has written more than it had room for");
    world.members[0].disk.free = u64::MAX;
    world.run_until(|world| world.members[0].disk.files[&0].len() > free);
}
