//! A log that begins above height 1: after old blocks were dropped, or after a leap.

use std::fs;

use tidewater_chain::{Height, Record, Recovered};
use tidewater_store::{Error, Opened, Room};

use crate::world::{World, append, eventually, flip, locate};

pub(crate) fn with_small_files(height: Height) -> World {
    let mut world = World::new(height, 12);
    world.limits.segment_bytes = 1 << 15;
    world
}

/// Advances to `height` as a validator that retains `kept` blocks would.
pub(crate) fn advance_dropping(world: &World, store: &mut Opened, height: Height, kept: Height) {
    for height in (store.archive.height() + 50..=height).step_by(50) {
        world.advance(store, height);
        store.log.drop_below(height.saturating_sub(kept)).unwrap();
        eventually(|| store.log.wants_checkpoint());
        store.log.checkpoint(store.ledger.snapshot());
    }
}

/// Checks that all from `first` to `tip` is there, and that nothing below is said to be missing.
fn check_from(world: &World, store: &Opened, first: Height, tip: Height) {
    let archive = &store.archive;
    assert_eq!((archive.first(), archive.height()), (first, tip));
    for height in 1..=tip {
        let block = world.block(height);
        let (place, read) = (locate(archive, &block.body().ids()[3]), archive.block(height));
        let by_slot = archive.height_from_slot(2 * height - 1);
        if height < first {
            let errors = [place.err(), read.err(), by_slot.err(), archive.proof(height).err()];
            assert!(errors.iter().all(|it| matches!(it, Some(Error::Pruned { first: at }) if *at == first)));
        } else {
            assert_eq!((place.unwrap(), read.unwrap().as_ref()), (Some((height, 3)), Some(block)));
            assert_eq!(by_slot.unwrap(), Some(height));
        }
    }
}

#[test]
fn the_log_and_the_index_stop_growing() {
    let world = with_small_files(2400);
    let bytes =
        |name| world.files_in(name).iter().flat_map(|it| it.metadata()).map(|it| it.len()).sum::<u64>();
    let mut store = world.open();
    advance_dropping(&world, &mut store, 300, 300);
    let (log, ids) = (bytes("log"), bytes("ids"));
    advance_dropping(&world, &mut store, 2400, 300);
    eventually(|| store.log.flush().is_ok() && bytes("log") < 3 * log && bytes("ids") < 3 * ids);
    check_from(&world, &store, 2100, 2400);
    drop(store);

    let store = world.open();
    assert_eq!(store.recovered.fence, Some(0));
    world.check_ledger(&store);
    check_from(&world, &store, 2100, 2400);
}

#[test]
fn the_log_stops_growing_though_it_is_opened_again_after_every_checkpoint() {
    let world = with_small_files(1500);
    for height in (150..=1500).step_by(150) {
        let mut store = world.open();
        world.advance(&mut store, height);
        store.log.drop_below(height - 100).unwrap();
        store.log.checkpoint(store.ledger.snapshot());
    }
    assert!(!world.segment().exists(), "no file has been removed");
    let last: usize =
        world.files_in("log").last().unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap();
    assert!(world.files_in("log").len() < last * 2 / 3);
    world.files_in("checkpoints")[1..].iter().try_for_each(fs::remove_file).unwrap();
    let store = world.open();
    assert_eq!(store.recovered.fence, Some(0));
    world.check_ledger(&store);
    check_from(&world, &store, 1400, 1500);
}

#[test]
fn the_room_of_dropped_blocks_counts_as_returning_until_their_files_go() {
    let world = with_small_files(1500);
    let mut store = world.open();
    // So a day has 100 blocks.
    let room =
        |store: &Opened, first| store.archive.room(first, std::time::Duration::from_secs(864)).unwrap();
    world.advance(&mut store, 401);
    let whole = room(&store, 1);
    assert_eq!(whole.held / whole.daily, 4);

    store.log.drop_below(301).unwrap();
    append(&mut store, &world.copy_of(301));
    let dropped = room(&store, 301);
    assert_eq!(dropped.returning / whole.daily, 3, "a block that was mended must not hide those after it");
    assert_eq!(dropped.returning + dropped.held, whole.returning + whole.held);

    for height in (500..=1500).step_by(100) {
        world.advance(&mut store, height);
        eventually(|| store.log.wants_checkpoint());
        store.log.checkpoint(store.ledger.snapshot());
    }
    assert!(room(&store, 301).returning < 2 * world.limits.segment_bytes);
}

#[test]
fn the_oldest_checkpoint_still_has_its_blocks() {
    let world = with_small_files(1200);
    advance_dropping(&world, &mut world.open(), 1200, 1);
    assert!(!world.segment().exists());
    world.files_in("checkpoints")[1..].iter().try_for_each(fs::remove_file).unwrap();
    let store = world.open();
    assert_eq!((store.recovered.fence, store.archive.height()), (Some(0), 1200));
    world.check_ledger(&store);
}

#[test]
fn the_height_index_is_made_again_from_a_log_that_has_been_pruned() {
    let world = with_small_files(1200);
    advance_dropping(&world, &mut world.open(), 1200, 600);
    let checkpoints = world.files_in("checkpoints");
    fs::remove_file(world.path("heights")).unwrap();
    let store = world.open();
    assert_eq!((store.archive.height(), store.recovered.fence), (1200, Some(0)));
    assert_eq!(world.files_in("checkpoints"), checkpoints);
    check_from(&world, &store, 600, 1200);
    assert_eq!(store.archive.finality(700).unwrap(), Some(world.finality(700)));
}

#[test]
fn a_block_that_was_written_long_before_its_turn_is_kept() {
    let world = with_small_files(1300);
    let mut store = world.open();
    append(&mut store, &world.copy_of(1251));
    advance_dropping(&world, &mut store, 1250, 1);
    append(&mut store, &[world.final_record(1251)]);
    store.log.sync().unwrap();
    drop(store);
    check_from(&world, &world.open(), 1249, 1251);
}

/// Checks that the log has a fence, and every vote from there up to the height `last`.
fn check_votes(world: &World, recovered: &Recovered, last: Height) {
    let first = recovered.fence.expect("it has lost its fence").div_ceil(2);
    assert!(first <= last && (first..=last).all(|height| recovered.votes.contains(&world.vote(height))));
}

#[test]
fn without_checkpoints_the_chain_is_fetched_again() {
    let world = with_small_files(1200);
    advance_dropping(&world, &mut world.open(), 1200, 1);
    world.files_in("checkpoints").iter().try_for_each(fs::remove_file).unwrap();
    let mut store = world.open();
    check_votes(&world, &store.recovered, 1200);
    world.advance(&mut store, 20);
    world.check(&store, 20);
}

#[test]
fn a_leap_keeps_votes_and_says_nothing_of_what_it_passed_over() {
    let (world, other) = (with_small_files(900), World::new(500, 12));
    let mut source = other.open();
    other.advance(&mut source, 500);

    let mut store = world.open();
    world.advance(&mut store, 30);
    append(&mut store, &[Record::Vote(world.vote(502))]);
    store.log.leap(source.ledger.snapshot(), Some(world.finality(500))).unwrap();
    check_from(&world, &store, 501, 500);
    drop(store);

    let mut store = world.open();
    assert_eq!((store.recovered.fence, &store.recovered.votes), (Some(0), &vec![world.vote(502)]));
    assert_eq!(store.recovered.finality, Some(world.finality(500)));
    advance_dropping(&world, &mut store, 900, 900);
    drop(store);

    let store = world.open();
    world.check_ledger(&store);
    check_from(&world, &store, 501, 900);
}

#[test]
fn the_blocks_before_a_leap_stay_until_they_are_dropped() {
    let (world, other) = (with_small_files(1800), World::new(500, 12));
    let mut source = other.open();
    other.advance(&mut source, 500);
    let mut store = world.open();
    advance_dropping(&world, &mut store, 300, 200);
    store.log.leap(source.ledger.snapshot(), None).unwrap();
    drop(store);

    let check = |store: &Opened, left: std::ops::Range<Height>| {
        for height in 1..=500 {
            let due = left.contains(&height).then(|| world.block(height).body().transfers().to_vec());
            assert_eq!(store.archive.transfers(height).ok().flatten(), due, "{height}");
        }
    };
    let mut store = world.open();
    advance_dropping(&world, &mut store, 1200, 1200);
    check(&store, 100..301);
    store.log.drop_below(200).unwrap();
    check(&store, 200..301);
    store.log.sync().unwrap();
    drop(store);

    let mut store = world.open();
    check(&store, 200..301);
    check_from(&world, &store, 501, 1200);
    let oldest = world.files_in("log").remove(0);
    advance_dropping(&world, &mut store, 1800, 300);
    check(&store, 0..0);
    eventually(|| !oldest.exists());
}

#[test]
fn the_replay_window_of_a_leap_outlasts_restarts_and_later_checkpoints() {
    let (world, other) = (World::new(600, 12), World::new(300, 12));
    let mut source = other.open();
    other.advance(&mut source, 300);
    world.open().log.leap(source.ledger.snapshot(), None).unwrap();
    for height in [300, 310, 400, 600] {
        (height > 300).then(|| world.checkpoint_at(height));
        let store = world.open();
        world.check_ledger(&store);
        // It goes into snapshots, so it must be just as at one who never restarted.
        world.advance(&mut source, height);
        assert_eq!(store.ledger.snapshot().spent(), source.ledger.snapshot().spent());
    }
}

/// A leap leaves only its own checkpoint. Without that the chain starts from the genesis, far behind, and leaps again.
#[test]
fn one_flipped_bit_in_the_checkpoint_of_a_leap_costs_none_of_the_blocks_that_it_left_behind() {
    let (world, other) = (with_small_files(1300), World::new(800, 12));
    let (mut store, mut source) = (world.open(), other.open());
    advance_dropping(&world, &mut store, 700, 300);
    other.advance(&mut source, 750);
    store.log.leap(source.ledger.snapshot(), None).unwrap();
    drop(store);
    flip(&world.files_in("checkpoints")[0], 9);
    let mut store = world.open();
    other.advance(&mut source, 800);
    store.log.leap(source.ledger.snapshot(), None).unwrap();
    drop(store);
    advance_dropping(&world, &mut world.open(), 1300, 1300);
    let archive = world.open().archive;
    for height in 1..=800 {
        let due = (400..=700).contains(&height).then(|| world.block(height).body().transfers().to_vec());
        assert!(archive.transfers(height).ok().flatten() == due, "{height}");
    }
}

#[test]
fn nor_does_one_in_a_block_cost_those_after_it() {
    let (world, other) = (World::new(50, 12), World::new(50, 12));
    world.advance(&mut world.open(), 30);
    flip(&world.segment(), world.place_of(10));
    let (mut store, mut source) = (world.open(), other.open());
    assert_eq!(store.archive.height(), 9);
    other.advance(&mut source, 50);
    store.log.leap(source.ledger.snapshot(), None).unwrap();
    for height in (1..=30).filter(|&height| height != 10) {
        let transfers = store.archive.transfers(height).ok().flatten();
        assert!(transfers.as_deref() == Some(world.block(height).body().transfers()), "{height}");
    }
}

/// Block 10 of 30 is damaged. The chain gets to 15 in some way that may write a checkpoint, and after a restart it leaps.
fn sound_blocks_outlast(getting_to_15: impl Fn(&World, &mut Opened, &mut Opened)) {
    let (world, other) = (World::new(50, 12), World::new(50, 12));
    world.advance(&mut world.open(), 30);
    flip(&world.segment(), world.place_of(10));
    let (mut store, mut source) = (world.open(), other.open());
    other.advance(&mut source, 15);
    getting_to_15(&world, &mut store, &mut source);
    drop(store);
    let mut store = world.open();
    other.advance(&mut source, 50);
    store.log.leap(source.ledger.snapshot(), None).unwrap();
    for height in 16..=30 {
        let transfers = store.archive.transfers(height).ok().flatten();
        assert!(transfers.as_deref() == Some(world.block(height).body().transfers()), "{height}");
    }
}

#[test]
fn nor_does_a_checkpoint_on_the_way_back_hide_them() {
    sound_blocks_outlast(|world, store, _| {
        world.advance(store, 15);
        store.log.checkpoint(store.ledger.snapshot());
    });
}

#[test]
fn nor_a_leap_that_falls_short_of_them() {
    sound_blocks_outlast(|_, store, source| store.log.leap(source.ledger.snapshot(), None).unwrap());
}

/// The archive looks for a volume in a single range.
#[test]
fn blocks_that_are_left_behind_side_by_side_make_one_range() {
    let (world, other) = (World::new(50, 12), World::new(50, 12));
    world.advance(&mut world.open(), 30);
    flip(&world.segment(), world.place_of(10));
    let (mut store, mut source) = (world.open(), other.open());
    other.advance(&mut source, 50);
    store.log.leap(source.ledger.snapshot(), None).unwrap();
    assert_eq!(store.archive.leaps().left_behind, Vec::from_iter(Some(1..31)));
}

/// The log's first file, which has the fence, is gone.
#[test]
fn a_log_vouches_for_its_votes_though_no_checkpoint_can_be_used() {
    for leaps in [false, true] {
        let (world, other) = (with_small_files(1002), World::new(1000, 12));
        let mut store = world.open();
        advance_dropping(&world, &mut store, 850, 100);
        append(&mut store, &[Record::Vote(world.vote(1001)), Record::Leading(2004)]);
        advance_dropping(&world, &mut store, 900, 100);
        if leaps {
            let mut source = other.open();
            other.advance(&mut source, 1000);
            store.log.leap(source.ledger.snapshot(), None).unwrap();
        }
        append(&mut store, &[Record::Vote(world.vote(1002))]);
        store.log.sync().unwrap();
        drop(store);
        assert!(!world.segment().exists());
        world.files_in("checkpoints").iter().for_each(|path| flip(path, 9));

        let recovered = world.open().recovered;
        check_votes(&world, &recovered, 900);
        assert_eq!(recovered.led, 2004);
        assert!([1001, 1002].iter().all(|&height| recovered.votes.contains(&world.vote(height))));

        let last = world.files_in("log").pop().unwrap();
        let (vote, bytes) = (borsh::to_vec(&world.vote(1002)).unwrap(), fs::read(&last).unwrap());
        flip(&last, bytes.windows(vote.len()).rposition(|it| it == vote).unwrap());
        assert_eq!(world.open().recovered.fence, None, "it vouches for a vote that is lost");
    }
}

#[test]
fn a_revoked_log_stays_revoked_without_its_checkpoints() {
    let world = with_small_files(900);
    let mut store = world.open();
    advance_dropping(&world, &mut store, 850, 100);
    append(&mut store, &[Record::Revocation]);
    advance_dropping(&world, &mut store, 900, 100);
    drop(store);
    world.files_in("checkpoints").iter().try_for_each(fs::remove_file).unwrap();
    assert_eq!(world.open().recovered.fence, None);
}

#[test]
fn a_disk_that_is_nearly_full_gets_the_room_of_dropped_blocks_back_within_a_few_replay_windows() {
    let mut world = with_small_files(1300);
    world.limits.checkpoint_transfers = 1 << 30;
    let (mut store, window) = (world.open(), world.test.chain.replay_window());
    world.advance(&mut store, 2 * window);
    store.log.drop_below(window).unwrap();
    let room = Room { free: 1 << 40, returning: 1 << 20, held: 1 << 20, daily: 0 };
    store.archive.note_room(room);
    assert!(!store.log.wants_checkpoint());
    store.archive.note_room(Room { free: 500 << 20, ..room });
    for windows in 2..5 {
        world.advance(&mut store, windows * window);
        eventually(|| store.log.wants_checkpoint());
        store.log.checkpoint(store.ledger.snapshot());
    }
    eventually(|| !world.segment().exists());
}
