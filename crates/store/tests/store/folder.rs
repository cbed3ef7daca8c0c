//! Mistakes and a full disk give errors that say what to do.

use std::fs;

use tidewater_chain::Record;
use tidewater_chain::testing::TestChain;
use tidewater_store::{Error, chain_id, init, open};

use crate::world::{World, append, flip};

#[test]
fn only_init_makes_a_trusted_log() {
    let world = World::new(1, 1);
    assert_eq!(chain_id(world.path("")), Some(world.test.chain.id()));
    assert!(matches!(init(world.path(""), &world.test.chain), Err(Error::Exists(_))));
    fs::remove_dir_all(world.path("")).unwrap();
    assert_eq!(chain_id(world.path("")), None);
    world.checkpoint_at(1);
    assert_eq!(world.open().recovered.fence, None);
    fs::remove_dir_all(world.path("log")).unwrap();
    assert!(matches!(init(world.path(""), &world.test.chain), Err(Error::Exists(_))));
    world.check(&world.open(), 0);
}

#[test]
fn a_folder_has_one_user_and_one_chain() {
    let world = World::new(0, 0);
    let store = world.open();
    assert!(matches!(world.try_open(), Err(Error::InUse(_))));
    drop(store);
    let other = TestChain::new(&[5]).chain;
    assert!(matches!(open(world.path(""), other, &world.accounts(), 0), Err(Error::OtherChain { .. })));
}

#[test]
fn a_folder_whose_label_is_lost_is_set_aside_and_vouches_for_nothing() {
    let world = World::new(2, 1);
    world.checkpoint_at(1);
    append(&mut world.open(), &[Record::Vote(world.vote(2))]);
    let before = world.open().recovered;
    assert!(before.fence.is_some() && before.votes.contains(&world.vote(2)));
    ["label", "spare-label"].iter().for_each(|name| fs::write(world.path(name), []).unwrap());
    for _start in 0..2 {
        let store = world.open();
        assert_eq!(store.recovered.fence, None);
        assert!(store.recovered.votes.is_empty());
        world.check(&store, 0);
    }
    assert!(world.path("unreadable-1/log").read_dir().unwrap().next().is_some());
    assert!(!world.path("unreadable-2").exists());
}

/// Its two copies lie side by side, in one file.
#[test]
fn a_label_that_is_lost_beside_a_sound_spare_costs_nothing() {
    let world = World::new(2, 1);
    world.checkpoint_at(1);
    append(&mut world.open(), &[Record::Vote(world.vote(2))]);
    let (before, label) = (world.open().recovered, fs::read(world.path("label")).unwrap());
    for lost in [Some(vec![0; label.len()]), Some(Vec::new()), None] {
        fs::remove_file(world.path("label")).unwrap();
        lost.into_iter().for_each(|bytes| fs::write(world.path("label"), bytes).unwrap());
        let store = world.open();
        assert_eq!(store.recovered, before);
        world.check(&store, 1);
        assert!(fs::read(world.path("label")).unwrap() == label);
    }
}

/// Spells out the label's layout, which no version may change.
#[test]
fn a_folder_of_another_version_is_refused_and_left_as_it_is() {
    let world = World::new(1, 1);
    world.checkpoint_at(1);
    let ours = fs::read(world.path("label")).unwrap();
    let mut copy = ours[..4088].to_vec();
    copy[40..48].copy_from_slice(&99_u64.to_le_bytes());
    copy.extend(xxhash_rust::xxh3::xxh3_64_with_seed(&copy, 1).to_le_bytes());
    for label in [copy.repeat(2), [vec![0; 4096], copy].concat()] {
        fs::write(world.path("label"), &label).unwrap();
        let error = world.try_open().unwrap_err();
        assert!(matches!(error, Error::OtherVersion { found: 99, .. }), "{error}");
        assert!(error.to_string().contains("run the release that wrote it"), "{error}");
        assert!(matches!(init(world.path(""), &world.test.chain), Err(Error::OtherVersion { .. })));
        assert_eq!(fs::read(world.path("label")).unwrap(), label);
    }
    fs::write(world.path("label"), ours).unwrap();
    world.check(&world.open(), 1);
}

#[test]
fn the_accounts_must_be_those_of_the_genesis() {
    let world = World::new(1, 1);
    world.checkpoint_at(1);
    flip(&world.accounts(), 3);
    assert!(matches!(world.try_open(), Err(Error::Accounts { .. })));
    fs::write(world.accounts(), [0; 41]).unwrap();
    assert!(matches!(world.try_open(), Err(Error::Accounts { .. })));
    fs::remove_file(world.accounts()).unwrap();
    assert!(world.try_open().unwrap_err().to_string().contains("accounts file"));
    assert_eq!(world.files_in("checkpoints").len(), 1, "a mistake must not cost the checkpoint");
}

#[test]
fn a_final_block_out_of_order_is_refused() {
    let world = World::new(2, 1);
    assert!(matches!(world.open().log.append(&world.final_record(2)), Err(Error::Misuse(_))));
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_is_an_error_for_good() {
    let world = World::new(2, 1);
    world.advance(&mut world.open(), 1);
    let (mut store, aside) = (world.open(), world.path("aside"));
    fs::rename(world.segment(), &aside).unwrap();
    std::os::unix::fs::symlink("/dev/full", world.segment()).unwrap();
    let error = store.log.append(&Record::Vote(world.vote(2))).unwrap_err();
    assert!(error.to_string().contains("make room"), "{error}");

    fs::rename(&aside, world.segment()).unwrap();
    assert!(store.log.append(&Record::Leading(4)).is_err() && store.log.sync().is_err());
    drop(store);
    let store = world.open();
    assert_eq!((store.recovered.fence, store.recovered.led), (Some(0), 0));
    world.check(&store, 1);
}

#[test]
fn a_checkpoint_that_fails_stops_the_log() {
    let world = World::new(0, 0);
    let mut store = world.open();
    fs::remove_dir(world.path("checkpoints")).unwrap();
    store.log.checkpoint(store.ledger.snapshot());
    crate::world::eventually(|| store.log.flush().is_err());
    assert!(store.log.sync().is_err());
}
