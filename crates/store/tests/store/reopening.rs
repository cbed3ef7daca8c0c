//! What is written comes back.

use std::fs;

use tidewater_chain::*;

use crate::bad_sectors::during_outage;
use crate::world::{World, append, certificate, eventually};

#[test]
fn a_revocation_holds_until_the_next_fence() {
    let world = World::new(1, 1);
    append(&mut world.open(), &[Record::Revocation]);
    assert_eq!(world.open().recovered.fence, None);
    append(&mut world.open(), &[Record::Fence(40)]);
    assert_eq!(world.open().recovered.fence, Some(40));
}

#[test]
fn a_reopened_store_has_the_chain_and_what_lies_beyond_it() {
    let world = World::new(7, 5);
    let mut store = world.open();
    assert_eq!(
        store.recovered,
        Recovered { fence: Some(0), history: Some(world.peaks(0)), ..Recovered::default() }
    );
    world.advance(&mut store, 5);
    let [old, new] = [9, 11].map(|slot| certificate(Claim::Skip(slot)));
    append(&mut store, &[world.copy_of(7), world.copy_of(6), world.copy_of(6)].concat());
    append(
        &mut store,
        &[Record::Certificate(old), Record::Certificate(new.clone()), Record::Vote(world.vote(6))],
    );
    append(&mut store, &[Record::Leading(12), Record::Leading(8), Record::LastingFence(4), Record::Fence(4)]);
    world.check(&store, 5);
    let expected = Recovered {
        reached: Default::default(),
        lasting_fence: Some(4),
        may_regain_fence: false,
        may_lack_change: false,
        outside: Default::default(),
        history: Some(world.peaks(5)),
        epochs: Vec::new(),
        unreached: None,
        is_anchored: false,
        signing: None,
        fence: Some(4),
        finality: Some(world.finality(5)),
        upgradable: Vec::new(),
        votes: vec![world.vote(5), world.vote(6)],
        certificates: vec![new],
        led: 12,
        blocks: vec![world.block(6).clone(), world.block(7).clone()],
    };
    // Once from the log, and once from a checkpoint alone.
    for _ in 0..2 {
        drop(store);
        store = world.open();
        assert_eq!(store.recovered, expected);
        world.check(&store, 5);
        store.log.checkpoint(store.ledger.snapshot());
    }

    let before = world.log_bytes();
    append(&mut store, &[world.final_record(6)]);
    assert!(world.log_bytes() - before < 2 * TRANSFER_BYTES, "the transfers were written again");
    drop(store);
    world.check(&world.open(), 6);
}

#[test]
fn checkpoints_come_less_often_as_accounts_are_opened() {
    // By height 36 there are 18,016 accounts, and a quarter of them is more than twice the limit.
    let world = World::new(41, 1000);
    let mut store = world.open();
    world.advance(&mut store, 36);
    store.log.checkpoint(store.ledger.snapshot());
    eventually(|| !world.files_in("checkpoints").is_empty());
    world.advance(&mut store, 39);
    assert!(!store.log.wants_checkpoint());
    drop(store);
    let mut store = world.open();
    assert!(!store.log.wants_checkpoint());
    world.advance(&mut store, 41);
    assert!(store.log.wants_checkpoint());
}

#[test]
fn checkpoints_change_nothing_and_do_not_pile_up() {
    let world = World::new(700, 3);
    for height in [1, 100, 255, 256, 257, 300, 420, 600] {
        world.checkpoint_at(height);
        world.check_ledger(&world.open());
    }
    assert_eq!(world.files_in("checkpoints").len(), 3);
    world.advance(&mut world.open(), 700);
    let with = world.open().recovered;
    world.check(&world.open(), 700);
    fs::remove_dir_all(world.path("checkpoints")).unwrap();
    assert_eq!(world.open().recovered, with);
    world.check(&world.open(), 700);
}

#[test]
fn a_restart_reads_nothing_from_before_the_replay_window() {
    let world = World::new(400, 2);
    world.checkpoint_at(400);
    let mut log = fs::read(world.segment()).unwrap();
    log[..world.place_of(400 - DEFAULT_REPLAY_WINDOW)].fill(0);
    fs::write(world.segment(), log).unwrap();
    let store = world.open();
    assert_eq!((store.archive.height(), store.recovered.fence), (400, Some(0)));
    world.check_ledger(&store);
}

#[test]
fn a_checkpoint_is_wanted_now_and_then_and_only_of_the_tip() {
    let world = World::new(9, 1);
    let mut store = world.open();
    world.advance(&mut store, 2);
    assert!(!store.log.wants_checkpoint());
    let old = store.ledger.snapshot();
    world.advance(&mut store, 9);
    store.log.checkpoint(old);
    assert!(store.log.wants_checkpoint());
    store.log.checkpoint(store.ledger.snapshot());
    assert!(!store.log.wants_checkpoint());
    drop(store);
    assert!(!world.open().log.wants_checkpoint());
}

#[test]
fn proofs_go_through_the_nearest_descendant_with_certificates() {
    let world = World::new(3, 0);
    let mut store = world.open();
    for height in [1, 2] {
        append(&mut store, &[Record::Final { block: world.block(height).clone(), finality: None }]);
    }
    assert_eq!(store.archive.proof(1).unwrap(), None);
    append(&mut store, &world.records(3));
    let proof = store.archive.proof(1).unwrap().unwrap();
    assert_eq!(proof.descendants, [*world.block(2).header(), *world.block(3).header()]);
    assert_eq!(proof.finality, world.finality(3));

    let upgrades =
        [(2, 2), (1, 3)].map(|(height, of)| Record::Upgrade { height, finality: world.finality(of) });
    append(&mut store, &upgrades);
    drop(store);
    assert_eq!(world.open().recovered.upgradable, [*world.block(1).header()]);
    let archive = world.open().archive;
    assert_eq!(archive.finality(1).unwrap(), None, "those were another block's certificates");
    assert_eq!(archive.proof(1).unwrap().unwrap().finality, world.finality(2));
    assert_eq!([0, 4, u64::MAX].map(|height| archive.proof(height).unwrap()), [None, None, None]);
    let heights: Vec<_> = (0..8).map(|slot| archive.height_from_slot(slot).unwrap()).collect();
    assert_eq!(heights, [0, 1, 1, 2, 2, 3, 3].map(Some).into_iter().chain([None]).collect::<Vec<_>>());
}

/// Were it read anew each time, a stretch could be so long that no question about it is ever answered in time.
#[test]
fn a_long_stretch_without_finality_is_read_only_once() {
    const END: Height = 12_000;
    let world = World::new(END, 0);
    let mut store = world.open();
    let bare = |height| Record::Final { block: world.block(height).clone(), finality: None };
    append(&mut store, &(1..END).map(bare).chain([world.final_record(END)]).collect::<Vec<_>>());
    let proves = |archive: &tidewater_store::Archive, height, end| {
        let descendants = (height + 1..=end).map(|height| *world.block(height).header()).collect();
        let (header, finality) = (*world.block(height).header(), world.finality(end));
        archive.proof(height).ok().flatten() == Some(FinalityProof { header, descendants, finality })
    };
    assert!(proves(&store.archive, 6_000, END) && proves(&store.archive, 1, END));
    for height in [3_000, 1, 2] {
        let look = || assert!(proves(&store.archive, height, END), "it reads the stretch again");
        during_outage(&world.path(""), 5_000..usize::MAX, look);
    }
    append(&mut store, &[Record::Upgrade { height: 100, finality: world.finality(100) }]);
    assert!(proves(&store.archive, 1, 100));
}

#[test]
fn evidence_is_kept_and_one_liar_cannot_crowd_out_another() {
    let world = World::new(1, 1);
    let against = |voter, slot| {
        let votes = [Vote::Skip(slot), Vote::Final(slot)].map(|vote| SignedVote { vote, ..world.vote(1) });
        Evidence::Votes { voter, votes }
    };
    let mut store = world.open();
    append(&mut store, &(0..99).map(|slot| Record::Evidence(against(0, slot / 2))).collect::<Vec<_>>());
    drop(store);
    world.checkpoint_at(1);
    let mut store = world.open();
    append(&mut store, &[Record::Evidence(against(1, 0))]);
    let expected = [against(0, 0), against(0, 1), against(0, 2), against(0, 3), against(1, 0)];
    assert_eq!(store.archive.evidence(), expected);
    drop(store);
    assert_eq!(world.open().archive.evidence(), expected);
}

#[test]
fn a_checkpoint_keeps_the_frozen_accounts() {
    let (world, frozen) = (World::new(6, 3), vec![(tidewater_chain::Address([9; 32]), 2)]);
    let mut store = world.open();
    world.advance(&mut store, 6);
    store.ledger = store.ledger.with_freezes(frozen.clone());
    store.log.checkpoint(store.ledger.snapshot());
    drop(store);
    let store = world.open();
    world.check(&store, 6);
    assert_eq!(store.ledger.snapshot().freezes().list(), frozen);
}
