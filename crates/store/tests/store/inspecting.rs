//! Reading a stopped folder changes nothing, and gives its last state or says why not.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tidewater_chain::Height;
use tidewater_store::Damage;

use crate::saved_snapshot::with_a_snapshot;
use crate::world::{World, append, flip};

fn contents(dir: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let each = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).flat_map(|path| match path.is_dir() {
        true => contents(&path),
        false => {
            [(path.clone(), (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap()))].into()
        }
    });
    each.collect()
}

/// The height that it gives, and the damage.
fn inspect(world: &World) -> (Height, Option<Damage>) {
    let (dir, chain) = (world.path(""), world.test.chain.at_genesis());
    let before = contents(&dir);
    let found = tidewater_store::inspect(&dir, &chain, &world.accounts(), 1, world.limits).unwrap();
    assert!(contents(&dir) == before, "the folder has changed");
    let height = found.ledger.tip().height;
    assert!(found.proof.iter().all(|it| it.finality == world.finality(height)));
    (height, found.damage)
}

fn with_a_checkpoint() -> World {
    let world = World::new(9, 2);
    world.checkpoint_at(4);
    world.advance(&mut world.open(), 8);
    world
}

#[test]
fn no_flipped_bit_and_no_cut_in_the_log_passes_an_older_state_off_as_the_last() {
    let world = with_a_checkpoint();
    assert_eq!(inspect(&world), (8, None));
    let sound = fs::read(world.segment()).unwrap();
    for at in (0..sound.len()).step_by(7) {
        flip(&world.segment(), at);
        let flipped = inspect(&world);
        fs::write(world.segment(), &sound[..at]).unwrap();
        for (height, damage) in [flipped, inspect(&world)] {
            assert!(height == 8 || damage.is_some(), "byte {at} gives height {height}");
        }
        fs::write(world.segment(), &sound).unwrap();
    }
    flip(&world.segment(), world.place_of(6));
    assert_eq!(inspect(&world), (5, Some(Damage::Unreached(8))));
    fs::remove_dir_all(world.path("log")).unwrap();
    assert_eq!(inspect(&world), (4, Some(Damage::End)));
}

#[test]
fn damage_that_hides_no_final_block_costs_nothing() {
    let world = with_a_checkpoint();
    let (mut store, synced) = (world.open(), world.log_bytes());
    append(&mut store, &world.copy_of(9));
    drop(store);
    flip(&world.segment(), synced + 40);
    assert_eq!(inspect(&world), (8, None), "a torn tail");
    flip(&world.segment(), world.place_of(3));
    assert_eq!(inspect(&world), (8, None), "a block below the checkpoint");
    flip(&world.files_in("checkpoints")[0], 50);
    assert_eq!(inspect(&world), (2, Some(Damage::Unreached(8))));
}

#[test]
fn the_saved_snapshot_leads_past_damage() {
    let world = with_a_snapshot(2);
    flip(&world.segment(), world.place_of(3));
    assert_eq!(inspect(&world), (400, None));
}
