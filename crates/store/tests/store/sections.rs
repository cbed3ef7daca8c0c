//! A receipt comes from one section of its block, and is never wrong.

use std::fs;

use tidewater_chain::MAX_BLOCK_LIMIT;
use tidewater_store::Archive;

use crate::world::{World, append, flip};

/// Says whether the section is there. If so it must be right.
fn has_section(world: &World, archive: &Archive, place: u32) -> bool {
    let body = world.block(1).body();
    archive.section(1, place).unwrap().is_some_and(|section| {
        assert_eq!(section.transfer(place), &body.transfers()[place as usize]);
        assert_eq!(section.path(place), body.tree().path(place as usize));
        assert!(section.places().len() <= 2048);
        true
    })
}

#[test]
fn every_section_gives_the_paths_of_the_whole_tree() {
    for count in [1, 2, 3, 512, 513, 1030, 24_000, MAX_BLOCK_LIMIT as u32] {
        let world = World::new(1, count.into());
        let mut store = world.open();
        append(&mut store, &if count <= 24_000 { world.records(1) } else { vec![world.final_record(1)] });
        for place in (0..count).step_by(1 + count as usize / 7).chain([count / 2, count - 1]) {
            assert!(has_section(&world, &store.archive, place), "{place} of {count}");
        }
        assert!(store.archive.section(1, count).unwrap().is_none());
    }
}

/// Release 0.1.0 wrote none.
#[test]
fn an_outline_that_is_missing_or_damaged_is_made_when_its_block_is_read() {
    let world = World::new(2, 1500);
    world.checkpoint_at(2);
    let store = world.open();
    for is_missing in [false, true] {
        match is_missing {
            true => fs::write(world.path("outlines"), []).unwrap(),
            false => flip(&world.path("outlines"), 2048 + 70),
        }
        assert!(!has_section(&world, &store.archive, 0));
        store.archive.block(1).unwrap();
        assert!(has_section(&world, &store.archive, 0));
    }
}

#[test]
fn damage_to_the_log_costs_only_its_own_section() {
    let world = World::new(1, 1500);
    let mut store = world.open();
    world.advance(&mut store, 1);
    flip(&world.segment(), world.place_of(1) + 5 * 160);
    assert_eq!([0, 600].map(|place| has_section(&world, &store.archive, place)), [false, true]);
}
