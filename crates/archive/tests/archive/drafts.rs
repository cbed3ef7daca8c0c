//! A volume has one draft, and several parts of the archivist write drafts.

use tidewater_archive::{Answer, Question};
use tidewater_chain::Change;

use crate::handover::remove;
use crate::world::World;

const BLOCKS: [u64; 8] = [9_000; 8];

/// All but the last now keep their neighbour's share too.
fn after_a_drift(members: usize) -> World {
    let mut world = World::archived(&vec![1_000; members], &BLOCKS);
    world.change(vec![Change::SetStake { member: 0, stake: 1_001 }]);
    world
}

fn is_writing_an_old_volume(world: &World, id: usize) -> bool {
    world.members[id].disk.drafts.range(..2).next().is_some()
}

#[track_caller]
fn gives_all_blocks(world: &mut World, id: usize) {
    for height in 1..=8 {
        let answer = world.ask(id, Question::Block(height));
        assert!(
            matches!(answer, Answer::Block(it, _) if it == *world.block(height)),
            "block {height} is lost"
        );
    }
}

fn begin_the_epoch_amid_copies(world: &mut World, heirs: std::ops::Range<usize>) {
    world.run_until(|world| heirs.clone().all(|id| is_writing_an_old_volume(world, id)));
    world.test.chain.on_begun(1);
    world.run_for(60.0);
}

/// Copying starts when a change is announced, and starts again when the old committee retires.
#[test]
fn no_block_is_lost_when_an_epoch_begins_amid_copies() {
    let mut world = after_a_drift(5);
    begin_the_epoch_amid_copies(&mut world, 0..4);
    gives_all_blocks(&mut world, 4);
}

#[test]
fn no_block_of_shards_is_lost_when_an_epoch_begins_amid_copies() {
    let mut world = World::sharded(&[1; 5], &BLOCKS);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > 8 && it.disk.files.len() == 6));
    world.change(remove(4..5));
    begin_the_epoch_amid_copies(&mut world, 0..4);
    gives_all_blocks(&mut world, 0);
}

/// With all its peers away, it tries both to copy and to remake. Then it is behind for longer than it holds on to a volume to remake.
#[test]
fn a_copy_is_not_spoilt_when_the_remaking_of_its_volume_is_given_up() {
    for seconds in [20.0, 28.0] {
        let mut world = after_a_drift(6);
        (1..6).for_each(|id| world.stop(id));
        world.run_for(20.0);
        world.start(1);
        world.members[0].fetched_bytes = 0;
        world.run_until(|world| world.members[0].fetched_bytes > 1 << 20);
        assert!(is_writing_an_old_volume(&world, 0));
        world.members[0].outlook.is_behind = true;
        world.run_for(seconds);
        world.members[0].outlook.is_behind = false;
        world.run_for(60.0);
        world.start(3);
        gives_all_blocks(&mut world, 0);
    }
}
