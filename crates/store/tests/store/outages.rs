//! A disk that is away for a moment fails reads as a bad sector does. Whatever a start then does, the next finds everything.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use tidewater_chain::{Claim, Record, Recovered, SignedVote, Vote};

use crate::bad_sectors::{PAGE_BYTES, during_outage, heal, spoil};
use crate::pruning::{advance_dropping, with_small_files};
use crate::world::{Backup, Memory, World, append, certificate, eventually, flip};

const TIP: u64 = 5;

/// A folder as a power cut leaves it: `synced` is behind, and the tail is torn. The log does not reach back to the genesis.
/// Also gives what a start on a sound disk finds.
fn after_a_power_cut(anchor: Option<&Memory>) -> (World, Backup, Recovered) {
    let (mut world, other) = (World::new(TIP + 1, 3), World::new(1, 3));
    world.limits.segment_bytes = PAGE_BYTES as u64;
    world.owner = anchor.map(|memory| memory.owner(0));
    append(&mut world.open(), &[Record::Trust]);
    let mut source = other.open();
    other.advance(&mut source, 1);
    world.open().log.leap(source.ledger.snapshot(), None).unwrap();
    world.checkpoint_at(2);
    world.advance(&mut world.open(), 3);
    let watermark = Backup::of(&world, &["synced"]);
    let mut store = world.open();
    world.advance(&mut store, TIP);
    append(&mut store, &[Record::Vote(world.vote(TIP + 1))]);
    store.log.sync().unwrap();
    append(&mut store, &world.copy_of(TIP + 1)[..1]);
    drop(store);
    watermark.restore();
    let last = fs::File::options().write(true).open(world.files_in("log").pop().unwrap()).unwrap();
    last.set_len(last.metadata().unwrap().len() - 1).unwrap();

    let backup = Backup::of_all(&world);
    let expected = world.open().recovered;
    assert_eq!(expected.is_anchored, anchor.is_some());
    assert!(expected.fence.is_some() && expected.votes.contains(&world.vote(TIP + 1)));
    (world, backup, expected)
}

/// A start that may fail, or do without. If it vouches, it has every vote. It writes something, as a validator would.
fn start_unwell(world: &World, expected: &Recovered) {
    let Ok(mut store) = world.try_open() else { return };
    assert!(store.recovered.fence.is_none() || store.recovered.votes.ends_with(&expected.votes));
    let _may_fail = store.log.append(&Record::Leading(expected.led)).and_then(|()| store.log.sync());
}

fn assert_nothing_is_lost(world: &World, expected: &Recovered, case: &str) {
    assert_eq!(world.files_in("checkpoints").len(), 2, "{case}");
    let store = world.open();
    // A start that could not compare the log with its anchor has gone on without it. And no log has a row for a leap.
    let (is_anchored, upgradable) = (expected.is_anchored, expected.upgradable.clone());
    let recovered = Recovered { is_anchored, upgradable, ..store.recovered };
    assert_eq!((store.archive.height(), &recovered), (TIP, expected), "{case}");
    for height in 2..=TIP {
        assert_eq!(store.archive.block(height).unwrap().as_ref(), Some(world.block(height)), "{case}");
    }
}

fn at_each_call(anchor: Option<&Memory>, failing: impl Fn(usize) -> Range<usize>) {
    let (world, backup, expected) = after_a_power_cut(anchor);
    for call in 0.. {
        backup.restore_alone(&world);
        if !during_outage(&world.path(""), failing(call), || start_unwell(&world, &expected)) {
            return assert!(call > 100, "the store's calls pass the test by");
        }
        assert_nothing_is_lost(&world, &expected, &format!("call {call}"));
    }
}

#[test]
fn a_start_in_which_any_one_call_fails_loses_nothing() {
    at_each_call(Some(&Memory::new()), |call| call..call + 1);
}

#[test]
fn a_start_in_which_all_calls_fail_from_any_on_loses_nothing() {
    at_each_call(Some(&Memory::new()), |call| call..usize::MAX);
}

#[test]
fn nor_does_one_without_an_anchor() {
    at_each_call(None, |call| call..usize::MAX);
}

/// Files open, for their names are in memory, but none of these can be read.
#[test]
fn a_start_that_cannot_read_some_of_the_files_loses_nothing() {
    let anchor = Memory::new();
    let (world, backup, expected) = after_a_power_cut(Some(&anchor));
    backup.restore_alone(&world);
    let single = ["label", "synced", "heights"].map(|name| world.path(name)).to_vec();
    let all = [single, world.files_in("log"), world.files_in("checkpoints")].concat();
    for chosen in 1..1 << all.len() {
        backup.restore_alone(&world);
        let files = Vec::from_iter((0..all.len()).filter(|bit| chosen >> bit & 1 == 1).map(|bit| &all[bit]));
        files.iter().for_each(|file| [0, PAGE_BYTES].into_iter().for_each(|page| spoil(file, page)));
        (0..2).for_each(|_| start_unwell(&world, &expected));
        heal(&world.path(""));
        assert_nothing_is_lost(&world, &expected, &format!("{files:?}"));
    }
}

#[test]
fn a_start_waits_for_a_disk_that_soon_comes_back_and_keeps_its_anchor() {
    let anchor = Memory::new();
    let (mut world, backup, expected) = after_a_power_cut(Some(&anchor));
    world.limits.patience = Duration::from_secs(600);
    let mut succeeded = 0;
    for call in 0..200 {
        backup.restore_alone(&world);
        during_outage(&world.path(""), call..call + 2, || {
            if let Ok(store) = world.try_open() {
                assert_eq!(store.recovered, expected, "call {call}");
                succeeded += 1;
            }
        });
    }
    assert!(succeeded > 30);
}

#[test]
fn a_sector_that_is_bad_for_good_in_a_torn_tail_costs_only_the_fence() {
    let (world, backup, _) = after_a_power_cut(None);
    backup.restore_alone(&world);
    spoil(&world.files_in("log").pop().unwrap(), 0);
    let mut store = world.open();
    assert_eq!(store.recovered.fence, None);
    append(&mut store, &[Record::Fence(40)]);
    world.advance(&mut store, TIP + 1);
    drop(store);
    let store = world.open();
    assert_eq!((store.archive.height(), store.recovered.fence), (TIP + 1, Some(40)));
}

pub(crate) fn place_of(world: &World, vote: &SignedVote) -> (usize, PathBuf) {
    let vote = borsh::to_vec(vote).unwrap();
    let find = |file| Some((fs::read(&file).unwrap().windows(vote.len()).position(|it| it == vote)?, file));
    world.files_in("log").into_iter().find_map(find).unwrap()
}

#[test]
fn a_tail_that_was_left_unjudged_still_shows_damage_to_what_was_synced() {
    let (world, backup, expected) = after_a_power_cut(None);
    backup.restore_alone(&world);
    let (place, file) = place_of(&world, &world.vote(TIP + 1));
    spoil(&file, place);
    start_unwell(&world, &expected);
    heal(&world.path(""));
    flip(&file, place);
    assert_eq!(world.open().recovered.fence, None);
}

#[test]
fn a_second_outage_hides_no_vote_that_follows_an_unjudged_tail() {
    let anchor = Memory::new();
    let (world, backup, _) = after_a_power_cut(Some(&anchor));
    backup.restore_alone(&world);
    spoil(&world.files_in("checkpoints").pop().unwrap(), 0);
    let (mut store, vote) = (world.open(), SignedVote { vote: Vote::Skip(40), ..world.vote(1) });
    heal(&world.path(""));
    append(&mut store, &[Record::Vote(vote)]);
    store.log.sync().unwrap();
    drop(store);
    let backup = Backup::of_all(&world);
    for call in 0.. {
        backup.restore_alone(&world);
        let start = || {
            let recovered = world.try_open().map(|it| it.recovered).unwrap_or_default();
            assert!(recovered.fence.is_none() || recovered.votes.contains(&vote), "call {call}");
        };
        // The call between them opens the file.
        let twice = || _ = during_outage(&world.path("log"), call + 2..call + 3, start);
        if !during_outage(&world.path("log"), call..call + 1, twice) {
            return assert!(call > 100, "the store's calls pass the test by");
        }
    }
}

/// The anchor is on a device, so it outlasts the power cut.
#[test]
fn a_power_cut_after_an_outage_does_not_make_the_log_a_copy() {
    let anchor = Memory::new();
    let (world, backup, expected) = after_a_power_cut(Some(&anchor));
    backup.restore_alone(&world);
    let watermark = Backup::of(&world, &["synced"]);
    spoil(&world.files_in("checkpoints").pop().unwrap(), 0);
    assert!(world.open().recovered.is_anchored);
    heal(&world.path(""));
    watermark.restore();
    let Recovered { fence, is_anchored, .. } = world.open().recovered;
    assert_eq!((fence, is_anchored), (expected.fence, true));
}

/// Nothing in the log says that its last frame was synced, but a start that has read the vote may send it.
#[test]
fn damage_to_the_last_vote_of_an_unjudged_tail_does_not_pass_for_a_tear() {
    let world = World::new(2, 3);
    world.advance(&mut world.open(), 1);
    let (watermark, mut store) = (Backup::of(&world, &["synced"]), world.open());
    append(&mut store, &[Record::Vote(world.vote(2))]);
    store.log.sync().unwrap();
    drop(store);
    watermark.restore();
    let (place, file) = place_of(&world, &world.vote(2));
    spoil(&file, place);
    drop(world.open());
    heal(&world.path(""));
    let expected = world.open().recovered;
    assert!(expected.fence.is_some() && expected.votes == [world.vote(1), world.vote(2)]);
    flip(&file, place);
    let recovered = world.open().recovered;
    assert!(recovered.fence.is_none() || recovered == expected);
}

/// A start that has read it may bear witness beyond it.
#[test]
fn nor_does_damage_to_its_last_certificate() {
    let (world, skip) = (World::new(1, 3), certificate(Claim::Skip(40)));
    world.advance(&mut world.open(), 1);
    let (watermark, mut store) = (Backup::of(&world, &["synced"]), world.open());
    append(&mut store, &[Record::Certificate(skip.clone())]);
    store.log.sync().unwrap();
    drop(store);
    watermark.restore();
    let place = fs::read(world.segment()).unwrap().iter().rposition(|&byte| byte == 40).unwrap();
    spoil(&world.segment(), place);
    drop(world.open());
    heal(&world.path(""));
    let expected = world.open().recovered;
    assert!(expected.fence.is_some() && expected.certificates == [skip]);
    flip(&world.segment(), place);
    let recovered = world.open().recovered;
    assert!(recovered.fence.is_none() || recovered == expected);
}

/// The fence before it is that of a copy, which lacks votes in the slots between the two.
#[test]
fn nor_does_damage_to_its_fence() {
    let world = World::new(2, 3);
    world.advance(&mut world.open(), 1);
    let (watermark, mut store) = (Backup::of(&world, &["synced"]), world.open());
    append(&mut store, &[Record::Fence(40)]);
    store.log.sync().unwrap();
    drop(store);
    watermark.restore();
    let place = fs::read(world.segment()).unwrap().iter().rposition(|&byte| byte == 40).unwrap();
    spoil(&world.segment(), place);
    drop(world.open());
    heal(&world.path(""));
    assert_eq!(world.open().recovered.fence, Some(40));
    flip(&world.segment(), place);
    let fence = world.open().recovered.fence;
    assert!(matches!(fence, None | Some(40)), "an older fence is back: {fence:?}");
}

/// Its fence is only hidden, and comes back with the disk.
#[test]
fn a_copy_that_claims_a_window_during_an_outage_is_not_anchored_by_that() {
    for has_rebooted in [false, true] {
        let (mut world, anchor) = (World::new(2, 60), Memory::new());
        world.owner = Some(anchor.owner(0));
        world.advance(&mut world.open(), 1);
        let copy = Backup::of(&world, &["synced", "heights", "log/00000000"]);
        world.advance(&mut world.open(), 2);
        copy.restore();
        has_rebooted.then(|| fs::remove_dir_all(anchor.owner(0).anchors).unwrap());
        spoil(&world.segment(), 0);
        let mut store = world.open();
        append(&mut store, &[Record::Leading(40)]);
        store.log.sync().unwrap();
        drop(store);
        heal(&world.path(""));
        let recovered = world.open().recovered;
        assert_eq!((recovered.is_anchored, recovered.fence.is_some()), (false, has_rebooted));
    }
}

#[test]
fn a_leap_keeps_the_blocks_that_its_start_could_not_reach() {
    let (world, other) = (with_small_files(1300), World::new(750, 12));
    let mut source = other.open();
    other.advance(&mut source, 750);
    advance_dropping(&world, &mut world.open(), 700, 300);
    let backup = Backup::of_all(&world);
    for unreadable in [&["checkpoints"][..], &["checkpoints", "log"]] {
        backup.restore_alone(&world);
        for file in unreadable.iter().flat_map(|name| world.files_in(name)) {
            (0..8).for_each(|page| spoil(&file, page * PAGE_BYTES));
        }
        let mut store = world.open();
        assert_eq!(store.archive.height(), 0);
        heal(&world.path(""));
        store.log.leap(source.ledger.snapshot(), None).unwrap();
        drop(store);
        advance_dropping(&world, &mut world.open(), 1300, 1300);
        let archive = world.open().archive;
        for height in 1..=750 {
            let due = (400..=700).contains(&height).then(|| world.block(height).body().transfers().to_vec());
            assert!(archive.transfers(height).ok().flatten() == due, "{unreadable:?}: {height}");
        }
    }
}

/// Block 2 is the last that begins in the log's first file, so only its entry says that the file is still needed.
#[test]
fn an_entry_that_a_start_could_not_read_still_keeps_its_file() {
    let mut world = World::new(270, 0);
    world.limits.segment_bytes = 1 << 16;
    let mut store = world.open();
    world.advance(&mut store, 2);
    append(&mut store, &World::new(1, 420).copy_of(1)[..2]);
    store.log.sync().unwrap();
    drop(store);
    let backup = Backup::of_all(&world);
    for call in 0.. {
        backup.restore_alone(&world);
        let mut opened = None;
        if !during_outage(&world.path("log"), call..call + 1, || opened = world.try_open().ok()) {
            return assert!(call > 20, "the store's calls pass the test by");
        }
        let Some(mut store) = opened else { continue };
        for height in [260, 270] {
            world.advance(&mut store, height);
            store.log.drop_below(2).unwrap();
            eventually(|| store.log.wants_checkpoint());
            store.log.checkpoint(store.ledger.snapshot());
        }
        let archive = store.archive.clone();
        drop(store);
        assert!(archive.transfers(2).is_ok(), "call {call}");
    }
}

/// The archivist would drop the block, though its share may lack that certificate.
#[test]
fn a_certificate_that_cannot_be_read_is_not_taken_for_none() {
    let world = World::new(1, 3);
    let mut store = world.open();
    world.advance(&mut store, 1);
    assert_eq!(store.archive.finality(1).unwrap(), Some(world.finality(1)));
    spoil(&world.segment(), 0);
    let finality = store.archive.finality(1);
    heal(&world.path(""));
    assert!(!matches!(finality, Ok(None)), "it is taken for none");
}

/// It may be sound, so only its spare can take its place.
fn starts_with_bad(name: &str) {
    let (world, backup, _) = after_a_power_cut(None);
    backup.restore_alone(&world);
    [0, PAGE_BYTES].into_iter().for_each(|page| spoil(&world.path(name), page));
    world.try_open().expect("it needs the operator");
}

#[test]
fn a_label_of_which_neither_copy_can_ever_be_read_needs_no_operator() {
    starts_with_bad("label");
}

#[test]
fn nor_does_a_watermark_beside_a_torn_tail() {
    starts_with_bad("synced");
}

#[test]
fn a_start_on_the_spares_has_every_vote_and_block_and_mends_both_files() {
    let anchor = Memory::new();
    let (world, backup, expected) = after_a_power_cut(Some(&anchor));
    backup.restore_alone(&world);
    for name in ["label", "synced"] {
        [0, PAGE_BYTES].into_iter().for_each(|page| spoil(&world.path(name), page));
    }
    assert_eq!(world.open().recovered, expected);
    for name in ["spare-label", "spare-synced"] {
        [0, PAGE_BYTES].into_iter().for_each(|page| spoil(&world.path(name), page));
    }
    assert_nothing_is_lost(&world, &expected, "without the spares");
}

/// As when a backup from before there were spares is copied over a folder that has been made since.
#[test]
fn the_spare_of_another_folder_does_not_take_the_place_of_a_label() {
    keeps_its_label_beside_a_foreign_spare(|_, _| ());
}

#[test]
fn nor_does_it_if_the_watermark_cannot_be_read_either() {
    keeps_its_label_beside_a_foreign_spare(|world, _| spoil(&world.path("synced"), 0));
}

#[test]
fn nor_does_it_if_the_backup_had_no_watermark() {
    keeps_its_label_beside_a_foreign_spare(|world, other| {
        fs::copy(other.path("synced"), world.path("synced")).unwrap();
    });
}

fn keeps_its_label_beside_a_foreign_spare(besides: impl FnOnce(&World, &World)) {
    let ((world, backup, expected), other) = (after_a_power_cut(None), World::new(1, 3));
    drop(other.open());
    backup.restore_alone(&world);
    for name in ["spare-label", "spare-synced"] {
        fs::copy(other.path(name), world.path(name)).unwrap();
    }
    besides(&world, &other);
    let label = fs::read(world.path("label")).unwrap();
    [0, PAGE_BYTES].into_iter().for_each(|page| spoil(&world.path("label"), page));
    start_unwell(&world, &expected);
    heal(&world.path(""));
    assert!(fs::read(world.path("label")).unwrap() == label, "a sound label is overwritten");
    assert_nothing_is_lost(&world, &expected, "with the label back");
}

/// The other folder's log was longer, so the backup has not replaced all its files.
#[test]
fn a_foreign_spare_is_refused_though_part_of_the_log_is_as_foreign() {
    let (mut world, mut other) = (World::new(1, 3), World::new(1, 3));
    (world.limits.segment_bytes, other.limits.segment_bytes) = (16 << 20, 16 << 20);
    world.advance(&mut world.open(), 1);
    let (mut store, part) = (other.open(), World::new(1, 420).copy_of(1));
    while other.files_in("log").len() < 2 {
        append(&mut store, &part[..part.len() - 1]);
    }
    append(&mut store, &[Record::Trust]);
    drop(store);
    for name in ["spare-label", "spare-synced", "log/00000001"] {
        fs::copy(other.path(name), world.path(name)).unwrap();
    }
    let label = fs::read(world.path("label")).unwrap();
    for name in ["label", "synced"] {
        [0, PAGE_BYTES].into_iter().for_each(|page| spoil(&world.path(name), page));
    }
    drop(world.try_open());
    heal(&world.path(""));
    assert!(fs::read(world.path("label")).unwrap() == label, "a sound label is overwritten");
}

/// The backup has dropped its first file, so the other folder's is still there, and ends just before the backup's short one.
#[test]
fn so_it_is_if_a_short_file_of_ours_follows_a_foreign_one() {
    let (mut world, mut other) = (World::new(8, 3), World::new(8, 3));
    for it in [&mut world, &mut other] {
        it.limits.segment_bytes = 2 * PAGE_BYTES as u64;
        it.advance(&mut it.open(), 8);
        assert_eq!(it.files_in("log").len(), 2);
    }
    for name in ["spare-label", "spare-synced", "log/00000000"] {
        fs::copy(other.path(name), world.path(name)).unwrap();
    }
    let label = fs::read(world.path("label")).unwrap();
    [0, PAGE_BYTES].into_iter().for_each(|page| spoil(&world.path("label"), page));
    drop(world.try_open());
    heal(&world.path(""));
    assert!(fs::read(world.path("label")).unwrap() == label, "a sound label is overwritten");
}

/// The spare may be behind after a power cut, as `synced` may. Damage to the last vote then looks like a tear.
#[test]
fn a_spare_watermark_that_is_behind_hides_no_lost_vote_from_the_anchor() {
    let (anchor, mut world) = (Memory::new(), World::new(1, 3));
    world.owner = Some(anchor.owner(0));
    let mut store = world.open();
    append(&mut store, &[Record::Trust]);
    store.log.sync().unwrap();
    let spare = Backup::of(&world, &["spare-synced"]);
    append(&mut store, &[Record::Vote(world.vote(1))]);
    store.log.sync().unwrap();
    drop(store);
    spare.restore();
    let (offset, file) = place_of(&world, &world.vote(1));
    flip(&file, offset);
    spoil(&world.path("synced"), 0);
    for _ in 0..2 {
        let recovered = world.open().recovered;
        assert!(recovered.votes.is_empty() && recovered.fence.is_none() && !recovered.is_anchored);
        heal(&world.path(""));
    }
}

/// Every other page is bad, and the last of those comes back.
#[test]
fn a_page_that_comes_back_is_seen_however_many_stay_bad() {
    for count in [8, 40] {
        let world = World::new(400, 1);
        world.advance(&mut world.open(), 400);
        let bad = Vec::from_iter((0..count).map(|page| (2 * page + 1) * PAGE_BYTES));
        assert!(bad[count - 1] + 2 * PAGE_BYTES < world.log_bytes());
        bad.iter().for_each(|&page| spoil(&world.segment(), page));
        let unread = world.open().unread.unwrap();
        heal(&world.path(""));
        bad[..count - 1].iter().for_each(|&page| spoil(&world.segment(), page));
        let is_seen = unread.is_any_back();
        heal(&world.path(""));
        assert!(is_seen, "one of {count} pages is back, and nothing sees it");
    }
}

mod known_issues {
    use super::*;

    /// An outage that begins after so many calls tells whether a start makes more. Checkpoints come far later than these heights.
    #[test]
    #[should_panic(expected = "a start at height 140 reads more")]
    fn a_start_reads_no_more_of_a_longer_log() {
        for height in [25, 140] {
            let world = World::new(height, 2);
            world.advance(&mut world.open(), height);
            let reads_more = during_outage(&world.path("log"), 3000..3001, || drop(world.try_open()));
            assert!(!reads_more, "a start at height {height} reads more");
        }
    }

    /// A known issue. Peers could give it a snapshot instead.
    #[test]
    #[should_panic(expected = "the whole log is replayed")]
    fn a_start_that_has_lost_its_checkpoints_does_not_replay_the_whole_log() {
        let world = World::new(1000, 1);
        world.checkpoint_at(1000);
        let reads_much = || during_outage(&world.path("log"), 10_000..10_001, || drop(world.try_open()));
        assert!(!reads_much());
        std::fs::remove_dir_all(world.path("checkpoints")).unwrap();
        assert!(!reads_much(), "the whole log is replayed");
    }
}
