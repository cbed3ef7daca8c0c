//! Damage to synced bytes may cost blocks or the fence, but never gives a wrong answer.

use std::{fs, slice};

use proptest::prelude::*;
use tidewater_chain::{Claim, Record, Recovered};
use tidewater_store::Error;

use crate::world::{Backup, World, append, certificate, flip};

#[test]
fn no_flipped_bit_loses_a_vote_in_silence() {
    let world = World::new(2, 2);
    let mut store = world.open();
    world.advance(&mut store, 1);
    append(&mut store, &[world.copy_of(2), vec![Record::Leading(4), Record::Vote(world.vote(2))]].concat());
    store.log.sync().unwrap();
    drop(store);
    let (backup, transfer) = (Backup::of(&world, &["synced", "heights", "log/00000000"]), world.place_of(1));

    for offset in 0..world.log_bytes() {
        backup.restore();
        flip(&world.segment(), offset);
        let mut store = world.open();
        let recovered = &store.recovered;
        let is_whole = recovered.votes == [world.vote(1), world.vote(2)] && recovered.led == 4;
        assert!(recovered.fence.is_none() || is_whole, "byte {offset}");
        assert!(recovered.fence.is_some() || !(transfer..transfer + 160).contains(&offset), "byte {offset}");
        world.check(&store, store.archive.height());
        if offset % 16 == 0 {
            world.advance(&mut store, 2);
            drop(store);
            world.check(&world.open(), 2);
        }
    }
}

/// A witness's words are not logged. Its certificates say how far it may have spoken, so one that resumed without them could
/// speak twice.
#[test]
fn nor_does_one_lose_a_certificate() {
    loses_no_certificate_in_silence(&[]);
}

/// A fence makes up for all damage before it, also for what comes later.
#[test]
fn not_even_one_that_led_to_a_fence() {
    loses_no_certificate_in_silence(&[Record::Fence(9)]);
}

fn loses_no_certificate_in_silence(later: &[Record]) {
    let (world, skip) = (World::new(0, 0), certificate(Claim::Skip(8)));
    let mut store = world.open();
    append(&mut store, &[Record::Certificate(skip.clone())]);
    append(&mut store, later);
    store.log.sync().unwrap();
    drop(store);
    let backup = Backup::of(&world, &["synced", "heights", "log/00000000"]);

    for offset in 0..world.log_bytes() {
        backup.restore();
        flip(&world.segment(), offset);
        let Recovered { fence, certificates, .. } = world.open().recovered;
        assert!(fence.is_none() || certificates == slice::from_ref(&skip), "byte {offset}");
    }
}

/// A leader claims the window at its fence before it has passed that. One that forgot this would lead the window again.
#[test]
fn nor_the_claim_to_the_window_at_a_fence() {
    let world = World::new(0, 0);
    append(&mut world.open(), &[Record::Leading(9), Record::Fence(9)]);
    vouches_only_with(&world, |recovered| recovered.led == 9);
}

/// A log for each kind of pledge that outlasts a fence. A crash has left the fence, and nothing after it.
fn torn_after_a_fence() -> [World; 2] {
    let plain = World::new(0, 0);
    let before = plain.log_bytes();
    append(&mut plain.open(), &[Record::Fence(9)]);
    let fence_bytes = plain.log_bytes() - before;
    [Record::Certificate(certificate(Claim::Skip(8))), Record::Leading(9)].map(|record| {
        let world = World::new(0, 0);
        let mut store = world.open();
        append(&mut store, &[record]);
        store.log.sync().unwrap();
        let end = world.log_bytes() + fence_bytes;
        append(&mut store, &[Record::Fence(9)]);
        drop(store);
        fs::write(world.segment(), &fs::read(world.segment()).unwrap()[..end]).unwrap();
        world
    })
}

#[test]
fn nor_either_if_a_crash_came_just_after_the_fence() {
    for world in torn_after_a_fence() {
        let expected = world.open().recovered;
        assert_eq!(expected.fence, Some(9));
        vouches_only_with(&world, |recovered| *recovered == expected);
    }
}

#[test]
fn not_even_if_the_damage_comes_before_the_next_start() {
    for world in torn_after_a_fence() {
        let backup = Backup::of(&world, &["synced", "heights", "log/00000000"]);
        let (bytes, expected) = (world.log_bytes(), world.open().recovered);
        for offset in 0..bytes {
            backup.restore();
            flip(&world.segment(), offset);
            for recovered in [(); 2].map(|()| world.open().recovered) {
                assert!(recovered.fence != Some(9) || recovered == expected, "byte {offset}");
            }
        }
    }
}

/// Starts once, and sees that another start writes nothing more. Then flips a bit in each byte of the log in turn.
fn vouches_only_with(world: &World, is_whole: impl Fn(&Recovered) -> bool) {
    let [first, second] = [(); 2].map(|()| (world.open().recovered.fence, world.log_bytes()));
    assert_eq!(first, second);
    let backup = Backup::of(world, &["synced", "heights", "log/00000000"]);
    for offset in 0..world.log_bytes() {
        backup.restore();
        flip(&world.segment(), offset);
        let recovered = world.open().recovered;
        assert!(recovered.fence.is_none() || is_whole(&recovered), "byte {offset}");
    }
}

#[test]
fn a_log_cut_short_of_its_last_sync_has_no_fence_until_it_gets_a_new_one() {
    let world = World::new(2, 1);
    world.advance(&mut world.open(), 2);
    let (backup, log) = (Backup::of(&world, &["synced", "heights"]), fs::read(world.segment()).unwrap());
    for length in (0..log.len()).rev().step_by(11) {
        backup.restore();
        fs::write(world.segment(), &log[..length]).unwrap();
        assert_eq!(world.open().recovered.fence, None);
        let mut store = world.open();
        assert_eq!(store.recovered.fence, None, "the second start forgot");
        append(&mut store, &[Record::Fence(40)]);
        world.advance(&mut store, 2);
        drop(store);
        assert_eq!(world.open().recovered.fence, Some(40));
    }
}

#[test]
fn without_the_watermark_later_frames_still_show_damage() {
    let world = World::new(2, 1);
    let mut store = world.open();
    append(&mut store, &[Record::Vote(world.vote(1))]);
    store.log.sync().unwrap();
    let vote_end = world.log_bytes();
    append(&mut store, &[Record::Vote(world.vote(2))]);
    drop(store);
    fs::remove_file(world.path("synced")).unwrap();
    flip(&world.segment(), vote_end - 1);
    let recovered = world.open().recovered;
    assert_eq!((recovered.fence, recovered.votes), (None, vec![world.vote(2)]));
}

#[test]
fn an_old_block_or_row_that_is_damaged_is_named_and_can_be_replaced() {
    let world = World::new(300, 2);
    world.checkpoint_at(300);
    flip(&world.segment(), world.place_of(5) + 70);
    world.damage_row(9);
    world.damage_row(10);
    let mut store = world.open();
    assert_eq!((store.archive.height(), store.recovered.fence), (300, Some(0)));
    for (asked, named) in [(5, 5), (9, 10), (9, 9)] {
        let damaged = |error| matches!(error, Error::Damaged { block } if block == world.block(named).id());
        assert!(store.archive.block(asked).is_err_and(damaged));
        assert!(store.archive.locate(&world.block(asked).body().ids()[0]).is_err_and(damaged));
        append(&mut store, &world.copy_of(named));
    }
    world.check(&store, 300);
    drop(store);
    let store = world.open();
    world.check(&store, 300);
    assert_eq!(store.archive.finality(5).unwrap(), Some(world.finality(5)));
    assert_eq!(store.archive.proof(9).unwrap().unwrap().finality, world.finality(11));
}

#[test]
fn a_page_of_rows_that_is_lost_while_it_runs_is_made_again_with_its_later_certificates() {
    let world = World::new(60, 1);
    let mut store = world.open();
    world.advance(&mut store, 41);
    append(&mut store, &[Record::Final { block: world.block(42).clone(), finality: None }]);
    store.ledger.finalize(world.block(42)).unwrap();
    world.advance(&mut store, 50);
    append(&mut store, &[Record::Upgrade { height: 42, finality: world.finality(42) }]);
    world.advance(&mut store, 60);
    let mut rows = fs::read(world.path("heights")).unwrap();
    rows[4096..8192].fill(0);
    fs::write(world.path("heights"), rows).unwrap();
    for height in [25, 21, 42] {
        assert_eq!(store.archive.finality(height).unwrap(), Some(world.finality(height)));
    }
    world.check(&store, 60);
}

#[test]
fn so_is_a_row_whose_certificate_came_as_late_as_one_can() {
    let world = World::new(72, 1);
    let mut store = world.open();
    world.advance(&mut store, 1);
    append(&mut store, &[Record::Final { block: world.block(2).clone(), finality: None }]);
    store.ledger.finalize(world.block(2)).unwrap();
    world.advance(&mut store, 70);
    append(&mut store, &[Record::Upgrade { height: 2, finality: world.finality(2) }]);
    world.advance(&mut store, 72);
    flip(&world.path("heights"), 2 * 192 + 3);
    assert_eq!(store.archive.finality(2).unwrap(), Some(world.finality(2)));
}

#[test]
fn a_block_that_was_replaced_does_not_shorten_the_chain() {
    let world = World::new(6, 2);
    let mut store = world.open();
    world.advance(&mut store, 6);
    flip(&world.segment(), world.place_of(3));
    append(&mut store, &world.copy_of(3));
    drop(store);
    world.check(&world.open(), 6);
}

#[test]
fn damage_in_the_replay_window_shortens_the_chain_and_keeps_the_votes() {
    let world = World::new(300, 2);
    world.checkpoint_at(20);
    world.checkpoint_at(290);
    world.advance(&mut world.open(), 300);
    flip(&world.segment(), world.place_of(100));
    let mut store = world.open();
    world.check(&store, 99);
    assert_eq!(store.recovered.fence, Some(0));
    assert_eq!(store.recovered.votes, (99..=300).map(|height| world.vote(height)).collect::<Vec<_>>());

    world.advance(&mut store, 120);
    store.log.checkpoint(store.ledger.snapshot());
    drop(store);
    let mut store = world.open();
    assert!((120..=300).all(|height| store.recovered.votes.contains(&world.vote(height))));
    world.advance(&mut store, 300);
    world.check(&store, 300);
}

#[test]
fn damage_to_anything_but_the_log_costs_nothing() {
    let world = World::new(40, 3);
    world.checkpoint_at(10);
    world.checkpoint_at(30);
    world.advance(&mut world.open(), 40);
    let expected = world.open().recovered;
    let newest_checkpoint = world.files_in("checkpoints").pop().unwrap();
    let rows = [world.path("heights"), world.path("label"), world.path("synced")];
    for file in [newest_checkpoint].into_iter().chain(rows) {
        flip(&file, 140 % file.metadata().unwrap().len() as usize);
        let store = world.open();
        assert_eq!(store.recovered, expected);
        world.check(&store, 40);
    }
}

proptest! {
    #[test]
    fn no_bytes_make_a_decoder_panic(bytes in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..600)) {
        let accepted = tidewater_store::fuzz::decode(&bytes);
        prop_assert!(bytes.len() < 8 || accepted > 0, "the checksums kept the bytes out");
    }
}
