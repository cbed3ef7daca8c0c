//! A start without checkpoints goes on from the saved snapshot.

use tidewater_chain::{Aggregate, Height, Signer, SnapshotCertificate, Verifier};
use tidewater_snapshot::{Certified, Image};

use crate::world::{World, flip};

const SAVED: Height = 384;
const TIP: Height = 400;

/// It has no checkpoint, and its blocks have so many `transfers`.
pub(crate) fn with_a_snapshot(transfers: u64) -> World {
    let world = World::new(TIP, transfers);
    let (mut store, chain) = (world.open(), &world.test.chain);
    world.advance(&mut store, SAVED);
    let image = Image::new(store.ledger.snapshot()).on(chain);
    let (manifest, slot) = (image.manifest(), store.ledger.tip().slot);
    let signatures = [0, 1].map(|it| world.test.signer(it).attest(slot, &manifest.digest(&chain.id())));
    let attested = Aggregate {
        signers: chain.committee(slot).signers([0, 1]),
        signature: chain.sum(&signatures).unwrap(),
    };
    let certified =
        Certified { image: image.into(), certificate: SnapshotCertificate { manifest, attested } };
    store.log.snapshot_file().replace(certified.save(), || true).unwrap();
    world.advance(&mut store, TIP);
    drop(store);
    world
}

/// A replay would end at the damaged block.
#[test]
fn a_start_without_checkpoints_replays_only_the_blocks_after_the_saved_snapshot() {
    let world = with_a_snapshot(2);
    flip(&world.segment(), world.place_of(3));
    let mut store = world.open();
    assert_eq!((store.archive.height(), store.recovered.fence), (TIP, Some(0)));
    world.check_ledger(&store);
    assert!(store.log.wants_checkpoint());
    store.log.checkpoint(store.ledger.snapshot());
    drop(store);
    std::fs::remove_file(world.path("snapshot")).unwrap();
    let store = world.open();
    assert_eq!(store.archive.height(), TIP);
    world.check_ledger(&store);
}

#[test]
fn a_start_recovers_the_same_with_a_sound_a_damaged_or_a_foreign_snapshot() {
    let (world, other) = (with_a_snapshot(2), with_a_snapshot(3));
    let recovered = || {
        let store = world.open();
        world.check(&store, TIP);
        store.recovered
    };
    let expected = recovered();
    flip(&world.path("snapshot"), 2000);
    assert_eq!(recovered(), expected);
    std::fs::copy(other.path("snapshot"), world.path("snapshot")).unwrap();
    assert_eq!(recovered(), expected);
}
