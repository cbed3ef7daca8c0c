//! The id index stays exact while it is merged, damaged and rebuilt.

use std::fs;

use tidewater_chain::{Hash, MAX_BLOCK_LIMIT};
use tidewater_store::Error;

use crate::world::{World, append, eventually, flip, locate};

#[test]
fn ids_are_found_while_runs_are_written_and_merged() {
    let world = World::new(120, 250);
    let mut store = world.open();
    for height in 1..=120 {
        world.advance(&mut store, height);
        for earlier in (1..=height).step_by(7) {
            assert_eq!(
                store.archive.locate(&world.block(earlier).body().ids()[9]).unwrap(),
                Some((earlier, 9))
            );
        }
        assert_eq!(store.archive.locate(&Hash::of(&[&height.to_le_bytes()])).unwrap(), None);
        // Lets each run be written before the next is due, so that there are about 30. A run that fell due while
        // the last one's thread was still ending is begun only by a later flush.
        let is_written = || world.files_in("ids").iter().any(|run| ends_at(run, height));
        eventually(|| store.log.flush().is_ok() && (height % 4 != 0 || is_written()));
    }
    eventually(|| store.log.flush().is_ok() && world.files_in("ids").len() < 16);
    drop(store);
    world.check(&world.open(), 120);
}

#[test]
fn every_part_of_the_largest_block_is_found_before_and_after_a_restart() {
    let world = World::new(1, MAX_BLOCK_LIMIT as u64);
    let mut store = world.open();
    append(&mut store, &[world.final_record(1)]);
    for _ in 0..2 {
        for index in [0, 34_463, 34_464, 65_535, 65_536, MAX_BLOCK_LIMIT - 1] {
            let found = locate(&store.archive, &world.block(1).body().ids()[index]).unwrap();
            assert_eq!(found, Some((1, index as u32)));
        }
        drop(store);
        store = world.open();
    }
}

fn ends_at(run: &std::path::Path, height: u64) -> bool {
    run.file_name().unwrap().to_string_lossy().contains(&format!("-{height:012}-"))
}

#[test]
fn a_damaged_run_never_says_no_and_is_made_again() {
    let world = World::new(30, 20);
    world.advance(&mut world.open(), 30);
    let id = world.block(1).body().ids()[0];
    for is_cut in [false, true] {
        let run = &world.files_in("ids")[0];
        let mut store = world.open();
        if is_cut {
            fs::write(run, []).unwrap()
        } else {
            flip(run, 100)
        }
        assert!(matches!(store.archive.locate(&id), Err(Error::Reindexing)));
        store.log.flush().unwrap();
        world.check(&store, 30);
    }
}

#[test]
fn a_rebuilding_that_meets_a_damaged_block_asks_for_it() {
    let world = with_a_lost_block();
    let mut store = world.open();
    let answer = locate(&store.archive, &Hash::ZERO);
    assert!(matches!(answer, Err(Error::Damaged { block }) if block == world.block(7).id()));
    append(&mut store, &world.copy_of(7));
    world.check(&store, 300);
}

#[test]
fn a_rebuilding_names_a_stretch_of_damaged_blocks_several_at_a_time_though_nobody_searches() {
    let world = World::new(300, 1);
    world.checkpoint_at(300);
    (5..25).for_each(|height| flip(&world.segment(), world.place_of(height)));
    fs::remove_dir_all(world.path("ids")).unwrap();
    let mut store = world.open();
    for heights in [17..25, 9..17, 5..9] {
        let blocks = Vec::from_iter(heights.clone().rev().map(|height| world.block(height).id()));
        crate::world::eventually(|| store.log.flush().is_ok() && store.archive.damaged_blocks() == blocks);
        append(&mut store, &Vec::from_iter(heights.flat_map(|height| world.copy_of(height))));
    }
    world.check(&store, 300);
}

/// Nothing in the store has their headers any more. A validator has them in its shares.
#[test]
fn a_stretch_that_has_lost_its_rows_too_is_named_several_blocks_at_a_time() {
    let world = World::new(300, 1);
    world.checkpoint_at(300);
    let mut log = fs::read(world.segment()).unwrap();
    log[world.place_of(5)..world.place_of(25)].fill(0);
    fs::write(world.segment(), log).unwrap();
    fs::remove_dir_all(world.path("ids")).unwrap();
    fs::remove_file(world.path("heights")).unwrap();
    let mut store = world.open();
    crate::world::eventually(|| store.log.flush().is_ok() && !store.archive.damaged_blocks().is_empty());
    assert!(store.archive.take_nameless().is_some_and(|height| (4..25).contains(&height)));
    store.archive.name_blocks(&Vec::from_iter((1..=64).map(|height| *world.block(height).header())));
    assert!(store.archive.damaged_blocks().len() >= 8, "each block waits for its child");
    append(&mut store, &Vec::from_iter((4..=25).flat_map(|height| world.copy_of(height))));
    for height in 1..=30 {
        eventually(|| {
            store.log.flush().is_ok()
                && store.archive.locate(&world.block(height).body().ids()[0]).ok() == Some(Some((height, 0)))
        });
    }
}

/// The index is to be rebuilt, and block 7 is damaged.
fn with_a_lost_block() -> World {
    let world = World::new(300, 1);
    world.checkpoint_at(300);
    flip(&world.segment(), world.place_of(7));
    fs::remove_dir_all(world.path("ids")).unwrap();
    world
}

#[test]
fn a_lost_block_fails_no_search_for_a_transfer_whose_life_began_after_it() {
    let world = with_a_lost_block();
    let store = world.open();
    assert!(matches!(locate(&store.archive, &Hash::ZERO), Err(Error::Damaged { .. })));
    assert_eq!(store.archive.locate_within(&Hash::ZERO, 8..=72).unwrap(), None);
    for life in [7..=71, 1..=7] {
        assert!(matches!(store.archive.locate_within(&Hash::ZERO, life), Err(Error::Damaged { .. })));
    }
    assert!(!matches!(store.archive.locate_within(&world.block(3).body().ids()[0], 1..=3), Ok(None)));
}

#[test]
fn the_sound_blocks_below_a_lost_one_are_indexed_again() {
    let world = with_a_lost_block();
    let store = world.open();
    let found = locate(&store.archive, &world.block(3).body().ids()[0]);
    assert_eq!(found.ok(), Some(Some((3, 0))), "the rebuilding stops at the lost block");
}
