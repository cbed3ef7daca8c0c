//! Shares pass from one committee to the next.

use std::ops::Range;

use tidewater_archive::{Answer, Custody, Grade, Message, Parcel, Question, Standing, Word};
use tidewater_chain::testing::entry;
use tidewater_chain::{Change, Hash, Member};

use crate::world::World;

const BLOCKS: [u64; 8] = [700, 0, 9_000, 3, 1, 0, 0, 40];

pub(crate) fn admit(ids: Range<u16>) -> Vec<Change> {
    ids.map(|id| Change::Admit(Member { stake: 1, entry: entry(id) })).collect()
}

pub(crate) fn remove(members: Range<u32>) -> Vec<Change> {
    members.map(|member| Change::SetStake { member, stake: 0 }).collect()
}

/// Four founders have dropped their blocks, and give way to five newcomers, who are yet to start.
fn turnover() -> World {
    let mut world = World::archived(&[3, 1, 4, 2], &BLOCKS);
    world.change([remove(0..4), admit(4..9)].concat());
    world
}

fn run_until_released(world: &mut World, leavers: Range<usize>) {
    world.run_until(|world| leavers.clone().all(|id| world.stock(id).is_released()));
    leavers.for_each(|id| world.stop(id));
}

#[track_caller]
fn check_all_blocks(world: &mut World, id: usize) {
    (1..=8).for_each(|height| world.check(id, Question::Block(height), height));
    let (id_of_transfer, expires) = (world.block(3).body().ids()[0], 3);
    world.check(id, Question::Transfer { id: id_of_transfer, expires, before: 9 }, 3);
}

fn shares(world: &World, id: usize) -> Vec<u16> {
    let member = &world.members[id];
    member.archivist.as_ref().unwrap().shares(&member.disk, 0).into_iter().collect()
}

#[test]
fn two_fifths_of_the_third_committee_rebuild_the_founders_blocks() {
    let mut world = turnover();
    (4..9).for_each(|id| world.start(id));
    run_until_released(&mut world, 0..4);
    world.change([remove(4..9), admit(9..19)].concat());
    (9..19).for_each(|id| world.start(id));
    run_until_released(&mut world, 4..9);
    (9..15).for_each(|id| world.stop(id));
    (15..19).for_each(|id| world.start(id));
    check_all_blocks(&mut world, 18);
}

/// The honest founders who stay have 2 of the new committee's 13, and the liar has a third.
#[test]
fn a_liar_who_completes_a_fifth_of_the_new_committee_and_overstates_its_copy_holds_up_no_hand_over() {
    let mut world = World::certified_at(&[3, 1, 1, 1], &BLOCKS, |height| height % 2 == 0);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > 8));
    world.change([remove(0..1), admit(4..14)].concat());
    world.members[1].lie = |all| {
        if let [Message::Word(_, word) | Message::WordIn(_, word, _)] = &mut all[..] {
            word.grade = Grade { certified: u8::MAX, one_round: u8::MAX };
        }
    };
    (4..14).for_each(|id| world.start(id));
    run_until_released(&mut world, 0..1);
    check_all_blocks(&mut world, 13);
}

#[test]
fn founders_are_held_through_a_committee_that_never_took_over() {
    let mut world = turnover();
    world.change([remove(4..9), admit(9..12)].concat());
    (4..12).for_each(|id| world.start(id));
    run_until_released(&mut world, 0..9);
    check_all_blocks(&mut world, 9);
}

#[test]
fn nobody_is_released_until_four_fifths_are_whole_whatever_under_a_fifth_says() {
    let mut world = World::archived(&[1; 4], &BLOCKS);
    world.change([remove(0..4), admit(4..10)].concat());
    world.members[4].lie = |all| all.push(Message::Standing(Standing { whole: Some(1), settled: 1 }));
    (4..8).for_each(|id| world.start(id));
    world.run_for(30.0);
    assert_eq!((world.stock(0).is_released(), world.stock(0).handed_on()), (false, Some(66)));
    check_all_blocks(&mut world, 5);
    world.start(8);
    run_until_released(&mut world, 0..4);
}

#[test]
fn a_change_of_no_key_or_stake_shows_no_hand_over_and_hides_none() {
    let mut world = World::archived(&[1; 4], &BLOCKS);
    (2..4).for_each(|id| world.stop(id));
    for (changes, shown) in [(Vec::new(), false), (admit(4..5), true)] {
        world.change(changes);
        world.run_for(30.0);
        assert_eq!(world.stock(0).handed_on().is_some(), shown);
    }
}

#[test]
fn a_leaver_that_slept_through_its_release_learns_of_it_though_fewer_are_whole_by_now() {
    let mut world = turnover();
    world.stop(1);
    (4..9).for_each(|id| world.start(id));
    world.run_until(|world| (4..9).all(|id| world.stock(id).handed_on().is_none()));
    (4..6).for_each(|id| world.stop(id));
    world.start(1);
    run_until_released(&mut world, 1..2);
}

#[test]
fn a_leaver_that_is_released_while_it_remakes_a_lost_disk_gives_that_up() {
    let mut world = turnover();
    (4..9).for_each(|id| world.start(id));
    run_until_released(&mut world, 0..4);
    for wait in 0..10 {
        world.replace_disk(1);
        world.members[1].lie = |all| all.retain(|it| *it != Message::HowFar);
        world.run_for(f64::from(wait) * 0.1);
        world.members[1].lie = |_| {};
        world.run_until(|world| world.stock(1).is_released() && world.shortfall(1).is_none());
        world.run_for(1.0);
    }
}

#[test]
fn a_newcomer_fetches_its_shares_and_not_the_history() {
    let mut world = World::archived(&[1; 20], &[24_000; 4]);
    world.change(admit(20..21));
    world.start(20);
    world.run_until(|world| world.shortfall(20).is_none());
    let (fetched, kept) = (world.members[20].received_bytes, world.members[20].disk.files[&0].len());
    assert!(kept < 4 * 24_000 * 160 / 7 && fetched < kept * 11 / 10, "{fetched} bytes for {kept}");
}

/// Only the few volumes that were in hand during the pause may be remade.
#[test]
fn a_newcomer_goes_back_to_copying_after_a_pause_in_the_hand_over() {
    let mut world = World::archived(&[1; 20], &[20; 800]);
    world.change(admit(20..21));
    world.members[20].lie = Vec::clear;
    world.start(20);
    world.run_for(10.0);
    world.members[20].lie = |_| {};
    world.run_until(|world| world.shortfall(20).is_none());
    assert!(world.members[20].remade <= 12, "{} of 200 volumes were remade", world.members[20].remade);
}

#[test]
fn forged_and_withheld_shares_are_remade_from_the_others() {
    let mut world = World::archived(&[1; 6], &BLOCKS);
    world.change([remove(0..6), admit(6..11)].concat());
    world.stop(0);
    world.members[3].lie = |all| {
        if let Some(Message::Chunk { bytes, .. }) = all.first_mut() {
            *bytes = vec![9; bytes.len()].into();
        }
    };
    (6..11).for_each(|id| world.start(id));
    world.run_until(|world| {
        let mut files = world.members[6..].iter().filter_map(|it| it.disk.files.get(&0));
        assert!(!files.any(|file| file.chunks(256).any(|it| it == [9; 256])), "a forged cell is kept");
        world.stock(1).is_released()
    });
    run_until_released(&mut world, 1..6);
    [7, 9, 10].into_iter().for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 6);
}

/// Liars with 19% say nothing, and 2% is down.
#[test]
fn blocks_are_dropped_again_once_a_silent_fifth_is_removed() {
    let mut world = World::new(&[19, 2, 20, 20, 20, 19], &BLOCKS);
    (0..2).for_each(|id| world.stop(id));
    world.run_for(10.0);
    assert_eq!(world.members[2].disk.first, 1);
    world.change(remove(0..2));
    world.run_until(|world| world.members[2..].iter().all(|it| it.disk.first + 20 > it.disk.tip));
    world.stop(3);
    check_all_blocks(&mut world, 2);
}

#[test]
fn no_block_is_dropped_on_shares_that_were_enough_only_for_the_committee_before() {
    let mut world = World::new(&[1; 5], &BLOCKS);
    world.members.iter_mut().for_each(|it| it.disk.room = 1_000);
    world.run_for(5.0);
    world.change(remove(0..1));
    world.members[1].disk.room = 0;
    for member in &mut world.members[1..] {
        member.lie = |all| all.retain(|it| !matches!(it, Message::Chunk { .. }));
    }
    world.run_for(5.0);
    assert_eq!((world.members[1].disk.first, shares(&world, 2)), (1, vec![2]));
    world.run_until(|world| world.members[1].disk.first > 8);
}

#[test]
fn shares_that_are_no_longer_due_are_deleted_only_after_the_hand_over() {
    let mut world = World::archived(&[1; 4], &BLOCKS);
    world.change(admit(4..8));
    world.run_for(20.0);
    assert_eq!(shares(&world, 3), [1, 3]);
    (4..8).for_each(|id| world.start(id));
    world.run_until(|world| shares(world, 3) == [1]);
    [0, 1, 4, 5].into_iter().for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 3);
}

#[test]
fn new_keys_take_over_their_members_files_as_they_are() {
    let mut world = World::archived(&[1; 5], &BLOCKS);
    world.change(vec![Change::ReplaceKeys { member: 2, entry: entry(5) }]);
    world.stop(2);
    let files = world.members[2].disk.files.clone();
    world.members[5].disk.files = files.clone();
    world.start(5);
    world.run_until(|world| world.shortfall(5).is_none());
    assert!(world.members[5].disk.files[&0] == files[&0]);
    [0, 1, 3].into_iter().for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 4);
}

/// Every member has new keys, and a copy of its files in which a cell is spoilt. Under load, none has read its copy yet.
#[test]
fn nobody_is_released_on_copies_that_have_not_been_read() {
    let mut world = World::archived(&[1; 3], &BLOCKS);
    world.change((0..3).map(|it| Change::ReplaceKeys { member: it.into(), entry: entry(it + 3) }).collect());
    world.run_for(3.0);
    for id in 3..6 {
        world.members[id].disk.files = world.members[id - 3].disk.files.clone();
        world.members[id].disk.files.get_mut(&0).unwrap()[0] ^= 1;
        world.members[id].outlook.is_swamped = true;
        world.start(id);
    }
    world.run_for(10.0);
    assert!(!world.stock(0).is_released(), "the only sound shares may be switched off");
    (3..6).for_each(|id| world.members[id].outlook.is_swamped = false);
    run_until_released(&mut world, 0..3);
    check_all_blocks(&mut world, 3);
}

#[test]
fn a_lost_disk_of_inherited_shares_is_remade_with_gifts() {
    let mut world = World::archived(&[1; 20], &[6_000; 64]);
    world.change(remove(0..1));
    run_until_released(&mut world, 0..1);
    let before = shares(&world, 9);
    [8, 10].into_iter().for_each(|id| world.stop(id));
    world.replace_disk(9);
    world.members[9].lie = |all| {
        all.retain(|it| !matches!(it, Message::Want { parcel: Parcel::Cell(..) | Parcel::CellOf(..), .. }))
    };
    world.run_until(|world| world.members[9].disk.files.range(..16).count() >= 4);
    let member = &world.members[9];
    let volume = *member.disk.files.keys().next().unwrap();
    assert!(member.archivist.as_ref().unwrap().shares(&member.disk, volume).into_iter().eq(before));
    world.members[9].lie = |_| {};
    (1..8).chain(18..20).for_each(|id| world.stop(id));
    world.check(9, Question::Block(4 * volume + 1), 4 * volume + 1);
}

/// The founders' keys have leaked. One member has lost its disk, and hears only them at first.
#[test]
fn retired_keys_cannot_vouch_for_a_catalogue_before_the_members_have_answered() {
    let mut world = turnover();
    (4..9).for_each(|id| world.start(id));
    run_until_released(&mut world, 0..4);
    (5..9).for_each(|id| world.stop(id));
    world.replace_disk(4);
    world.members[4].lie = |all| assert!(!matches!(all[..], [Message::Want { .. }]), "it believes them");
    let word = Word { share: Some(Hash::ZERO), grade: Grade::default(), custody: Custody::Dropped };
    world.nagging.extend((0..4).map(|id| (id, Message::WordIn(0, word, Some(1)))));
    assert_eq!(world.ask(4, Question::Block(1)), Answer::Unavailable);
    world.members[4].lie = |_| {};
    (5..9).for_each(|id| world.start(id));
    check_all_blocks(&mut world, 4);
}

/// The hash is of the file that release 0.1.0 writes in this world.
#[test]
fn a_file_from_before_any_change_has_the_bytes_of_the_first_release() {
    let world = World::archived(&[3, 1, 4, 2], &BLOCKS);
    assert_eq!(
        Hash::of(&[&world.members[1].disk.files[&0]]).to_string(),
        "7a911760aa2ef7a3c3b94b7c17ea66fd96b17ca2dcc7e13f1daf27bfdae0c8d3"
    );
}

/// The holder has the only copy of the newcomer's share, and lets one cell through every seven seconds.
#[test]
fn a_holder_that_drips_its_cells_is_given_up() {
    let mut world = World::archived(&[1; 6], &[7_000; 4]);
    world.change(vec![Change::ReplaceKeys { member: 0, entry: entry(6) }]);
    world.run_for(3.0);
    fn up_to<const LAST: u8>(all: &mut Vec<Message>) {
        all.retain(
            |it| !matches!(it, Message::Chunk { parcel: Parcel::Cell(_, stripe), .. } if *stripe > LAST),
        );
    }
    world.start(6);
    for lie in [up_to::<0>, up_to::<1>, up_to::<2>] {
        world.members[0].lie = lie;
        world.run_for(7.0);
    }
    assert_eq!(world.shortfall(6), None);
}

/// It checks the sums of `examples/handover.rs` against what is sent.
#[test]
#[ignore = "it takes minutes"]
fn among_1200_an_admission_moves_little_more_than_the_shares() {
    let mut world = World::new(&[1; 1_200], &[24_000; 4]);
    world.members.iter_mut().for_each(|it| it.disk.room = 1_000);
    world.run_until(|world| world.members.iter().all(|it| it.disk.files.len() == 5));
    let held = |world: &World| {
        world.members.iter().filter_map(|it| it.disk.files.get(&0)).map(Vec::len).sum::<usize>()
    };
    let before = held(&world);
    world.change(admit(1_200..1_201));
    world.start(1_200);
    let started = world.now;
    world.run_until(|world| {
        (0..=1_200).all(|id| world.shortfall(id).is_none() && world.stock(id).handed_on().is_none())
    });
    let (sent, grown) = (world.members.iter().map(|it| it.sent_bytes).sum::<usize>(), held(&world) - before);
    println!(
        "{sent} bytes sent in {:?}; the shares grew from {before} bytes by {grown}",
        world.now - started
    );
    let fetched: usize = world.members.iter().map(|it| it.fetched_bytes).sum();
    println!("{fetched} of those sent were cells and catalogues");
    assert!(fetched < grown * 3 / 2);
}

/// Under four fifths are up after the restart, so nobody learns again that the hand-overs have ended.
#[test]
fn after_a_restart_of_all_old_blocks_are_not_sought_first_among_keys_that_are_long_gone() {
    let mut world = World::archived(&[1; 4], &BLOCKS);
    for first in (0..48).step_by(4) {
        world.change(
            [remove(first as u32..first as u32 + 4), admit(first as u16 + 4..first as u16 + 8)].concat(),
        );
        (first + 4..first + 8).for_each(|id| world.start(id));
        run_until_released(&mut world, first..first + 4);
    }
    world.stop(48);
    (49..52).for_each(|id| world.start(id));
    for id in 49..52 {
        let asked_at = world.now;
        world.check(id, Question::Block(1), 1);
        assert!(
            (world.now - asked_at).as_millis() < 1_200,
            "more than one timeout: {:?}",
            world.now - asked_at
        );
    }
}
