//! Bugs that are open. Each test asserts what should hold, and is expected to fail. The README lists them.

use tidewater_archive::{Answer, Message, Parcel, Question};
use tidewater_chain::{Change, Height};

use crate::absences::{admit, grow, outlasts_losses, run_until_whole, young};
use crate::world::World;

/// Liars with 19% say nothing, and 2% is down.
#[test]
#[should_panic(expected = "nothing is dropped")]
fn blocks_are_dropped_while_just_over_a_fifth_is_silent() {
    let mut world = World::new(&[19, 2, 20, 20, 20, 19], &[1; 8]);
    (0..2).for_each(|id| world.stop(id));
    world.run_for(60.0);
    assert!(world.members[2].disk.first > 1, "nothing is dropped");
}

/// A peer keeps asking for cells, as it does for clients who read old blocks. The line carries 30 Mbit/s.
#[test]
#[should_panic(expected = "live blocks have no room")]
fn old_blocks_give_way_at_the_first_sign_of_a_queue() {
    let mut world = World::archived(&[1; 5], &[24_000; 4]);
    world.members[3].outlook.has_queues = true;
    world
        .nagging
        .push_back((0, Message::Want { parcel: Parcel::Cell(0, 0), from: 0, words: vec![u64::MAX; 8] }));
    world.run_for(1.0);
    world.members[3].sent_bytes = 0;
    world.run_for(1.0);
    assert!(world.members[3].sent_bytes > 0);
    assert!(world.members[3].sent_bytes < 30_000_000 / 8, "live blocks have no room");
}

/// All have dropped the same blocks, and the fourth disk goes before the first has its shares again. On an old chain, days between
/// disks are as few as a second is here.
#[test]
#[should_panic(expected = "these volumes are lost")]
fn disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block() {
    let mut world = World::archived(&[1; 5], &[6_400; 48]);
    assert_eq!(world.lost_to_disks_in_turn(1.0), [0; 0], "these volumes are lost");
}

/// The kernel may queue an answer's chunks as one packet, which a queue of 37 kB drops whole.
#[test]
#[should_panic(expected = "the old block does not get through short queues")]
fn an_old_block_comes_through_queues_that_drop_every_long_answer() {
    let is_given = |transfers| {
        let mut world = World::archived(&[1; 5], &[transfers; 4]);
        for member in &mut world.members {
            member.lie = |messages| messages.truncate(if messages.len() > 26 { 0 } else { 26 });
        }
        (0..3).any(|_| matches!(world.ask(0, Question::Block(1)), Answer::Block(..)))
    };
    assert!(is_given(50), "far worse than is known: not even a small block comes");
    assert!(is_given(2_000), "the old block does not get through short queues");
}

/// Validator `id` starts, and `peer` is paused for the next 15 seconds.
fn start_beside_a_paused_peer(world: &mut World, id: usize, peer: usize) {
    let paused = world.members[peer].archivist.take();
    world.start(id);
    world.run_for(15.0);
    world.members[peer].archivist = paused;
    world.run_for(5.0);
}

fn early_volumes_outlast_losses(world: &World) -> bool {
    (0..2).all(|volume| outlasts_losses(world, volume))
}

/// Each founder's part of the newcomer's shards is the very ones that it had to hand on.
#[test]
#[should_panic(expected = "it is whole without its adopted shards")]
fn shards_that_were_kept_for_a_dead_newcomer_are_remade() {
    let mut world = young(&[30, 24, 16]);
    world.members.iter_mut().for_each(|it| it.disk.room = Height::MAX);
    world.run_for(10.0);
    world.change(vec![admit(3, 30)]);
    world.members.iter_mut().for_each(|it| it.disk.room = 0);
    grow(&mut world, 0);
    assert!(early_volumes_outlast_losses(&world), "blocks are dropped too soon");
    world.members[0].disk.files.clear();
    world.start(0);
    run_until_whole(&mut world, &[0, 1, 2]);
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// With its own stake 48% is heard, of which peers that name the volumes are 18%.
#[test]
#[should_panic(expected = "it is whole without its adopted shards")]
fn an_old_copy_of_the_shares_gets_its_adopted_shards_though_a_peer_is_paused_at_the_start() {
    let mut world = young(&[30, 22, 18, 30]);
    world.stop(3);
    world.run_for(10.0);
    let copy = world.members[0].disk.files.clone();
    grow(&mut world, 0);
    assert!(early_volumes_outlast_losses(&world), "blocks are dropped too soon");
    world.members[0].disk.files = copy;
    start_beside_a_paused_peer(&mut world, 0, 1);
    run_until_whole(&mut world, &[0, 1, 2]);
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// In this order of members, each one's part falls on the paused one's shards.
#[test]
#[should_panic(expected = "it is whole without its adopted shards")]
fn adopted_shards_are_remade_though_a_peer_is_paused_meanwhile() {
    let mut world = young(&[20, 15, 15, 15, 15, 20]);
    [1, 4].into_iter().for_each(|id| world.stop(id));
    grow(&mut world, 0);
    assert!(early_volumes_outlast_losses(&world), "blocks are dropped too soon");
    for (id, peer) in [(2, 3), (3, 2)] {
        world.members[id].disk.files.clear();
        start_beside_a_paused_peer(&mut world, id, peer);
        run_until_whole(&mut world, &[0, 2, 3, 5]);
    }
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// Three of four have moved to new disks with their shares. Their trees of history cannot pass the second volume, which all have lost.
#[test]
#[should_panic(expected = "the intact volume is hidden")]
fn a_lost_volume_hides_no_earlier_one_after_leaps() {
    let mut world = World::sharded(&[25; 4], &[2; 8]);
    grow(&mut world, 0);
    world.change(vec![Change::SetStake { member: 0, stake: 26 }]);
    world.test.chain.on_begun(1);
    grow(&mut world, 0);
    world.members.iter_mut().for_each(|it| _ = it.disk.files.remove(&1));
    (0..4).for_each(|id| world.start(id));
    let is_given = |world: &mut World| {
        (0..3).any(
            |_| matches!(world.ask(3, Question::Block(1)), Answer::Block(it, _) if it == *world.block(1)),
        )
    };
    assert!(is_given(&mut world), "far worse than is known: it takes no leap");
    for id in 0..3 {
        let files = world.members[id].disk.files.clone();
        world.replace_disk(id);
        (world.members[id].disk.files, world.members[id].disk.untied_below) = (files, 8);
    }
    world.start(3);
    world.run_for(10.0);
    assert!(is_given(&mut world), "the intact volume is hidden");
}
