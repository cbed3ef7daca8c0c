//! A block that we voted for may be final, though we have not seen that. It must survive a restart.

use tidewater_chain::{DEFAULT_BLOCK_LIMIT, MAX_SLOTS_OF_TRANSFERS, Record};

use crate::world::{World, append, flip};

#[test]
fn every_block_that_was_voted_for_survives_a_restart() {
    let world = World::new(100, DEFAULT_BLOCK_LIMIT as u64);
    let mut store = world.open();
    for height in 1..=100 {
        append(&mut store, &[world.copy_of(height), vec![Record::Vote(world.vote(height))]].concat());
    }
    store.log.sync().unwrap();
    drop(store);
    let recovered = world.open().recovered;
    assert_eq!((recovered.votes.len(), recovered.blocks.len()), (100, 100));
    assert!(recovered.blocks.iter().zip(1..).all(|(block, height)| block == world.block(height)));
}

#[test]
fn after_damage_they_still_do_but_the_rest_of_the_final_chain_stays_on_the_disk() {
    let world = World::new(200, 2);
    let mut store = world.open();
    world.advance(&mut store, 150);
    (151..=200).for_each(|height| append(&mut store, &world.copy_of(height)));
    drop(store);
    flip(&world.segment(), world.place_of(11));
    let store = world.open();
    assert_eq!(store.archive.height(), 10);
    let heights = Vec::from_iter(store.recovered.blocks.iter().map(|block| block.header().height));
    assert_eq!(heights, Vec::from_iter((12..=10 + MAX_SLOTS_OF_TRANSFERS / 2).chain(151..=200)));
}

#[test]
fn what_stays_on_the_disk_can_be_read_for_peers() {
    let world = World::new(150, 2);
    world.advance(&mut world.open(), 150);
    flip(&world.segment(), world.place_of(11));
    let store = world.open();
    let unreached = store.archive.unreached();
    assert_eq!(store.recovered.unreached, Some(world.block(150).id().slot));
    assert_eq!(unreached.block(world.block(11).id()).unwrap(), None);
    for block in (12..=150).map(|height| world.block(height)) {
        assert_eq!(unreached.header(block.id()).as_ref(), Some(block.header()));
        assert_eq!(unreached.block(block.id()).unwrap().as_ref(), Some(&**block));
    }
    assert_eq!(Vec::from_iter(unreached.certificates(150).flatten()), [world.finality(150)]);
}

#[test]
fn also_after_a_checkpoint_on_the_way_back() {
    let world = World::new(150, 2);
    world.advance(&mut world.open(), 150);
    flip(&world.segment(), world.place_of(11));
    world.checkpoint_at(20);
    let store = world.open();
    for block in (21..=150).map(|height| world.block(height)) {
        assert_eq!(store.archive.unreached().block(block.id()).unwrap().as_ref(), Some(&**block));
    }
}
