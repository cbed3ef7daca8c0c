//! Archivists under protocol 3: hand-overs of shards, and silent stake.

use std::ops::Range;

use tidewater_archive::{Answer, Message, Question, Run, Space};
use tidewater_chain::{Change, Parameter};

use crate::handover::{admit, remove};
use crate::world::World;

const BLOCKS: [u64; 8] = [700, 0, 9_000, 3, 1, 0, 0, 40];

#[track_caller]
fn check_all_blocks(world: &mut World, id: usize) {
    (1..=8).for_each(|height| world.check(id, Question::Block(height), height));
    let transfer = world.block(3).body().ids()[0];
    world.check(id, Question::Transfer { id: transfer, expires: 3, before: 9 }, 3);
}

fn archived(stakes: &[u64]) -> World {
    let mut world = World::sharded(stakes, &BLOCKS);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > 8 && it.disk.files.len() == 6));
    world
}

fn kept(world: &World, ids: Range<usize>) -> usize {
    world.members[ids].iter().map(|it| it.disk.files[&0].len()).sum()
}

fn settle(world: &mut World, ids: Range<usize>) {
    world.run_until(|world| {
        ids.clone().all(|id| world.stock(id).handed_on().is_none() && world.shortfall(id).is_none())
    });
    world.run_for(20.0);
}

#[test]
fn a_drift_of_stake_rewrites_no_file() {
    let mut world = archived(&[1_000; 5]);
    let before = Vec::from_iter(world.members.iter().map(|it| it.disk.files[&0].clone()));
    world.change(vec![Change::SetStake { member: 0, stake: 1_001 }]);
    world.run_for(1.0);
    settle(&mut world, 0..5);
    assert!(world.members.iter().map(|it| &it.disk.files[&0]).eq(&before));
    assert!(world.members.iter().all(|it| it.fetched_bytes == 0));
}

#[test]
fn an_admission_and_a_removal_copy_one_members_part_and_take_no_more_room() {
    let mut world = archived(&[1; 20]);
    let before = kept(&world, 0..20);
    for (changes, members) in [(admit(20..21), 0..21), (remove(0..1), 1..21)] {
        world.members.iter_mut().for_each(|it| it.fetched_bytes = 0);
        world.change(changes);
        world.start(20);
        world.run_for(1.0);
        settle(&mut world, members.clone());
        let fetched: usize = world.members.iter().map(|it| it.fetched_bytes).sum();
        assert!(fetched > 0 && fetched < 2 * before / 21, "{fetched} of {before} bytes");
        assert!(kept(&world, members) < before * 101 / 100);
    }
    (0..13).for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 20);
}

#[test]
fn a_newcomer_that_starts_late_still_finds_its_shards() {
    let mut world = World::sharded(&[1; 20], &[20; 200]);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > 200));
    world.change(admit(20..21));
    world.run_for(10.0);
    world.start(20);
    world.run_until(|world| world.shortfall(20).is_none());
    assert_eq!(world.members[20].remade, 0);
}

#[test]
fn a_leaver_waits_for_its_heirs_but_not_for_ever() {
    let mut world = archived(&[1; 20]);
    world.change(vec![Change::ReplaceKeys { member: 0, entry: tidewater_chain::testing::entry(20) }]);
    world.members[20].lie = |all| all.retain(|it| !matches!(it, Message::Want { .. }));
    world.start(20);
    world.run_for(20.0);
    assert_eq!((world.stock(0).is_released(), world.stock(0).handed_on()), (false, Some(95)));
    world.run_until(|world| world.stock(0).is_released());
}

#[test]
fn a_dead_leavers_shards_and_a_rotted_one_are_remade() {
    let mut world = archived(&[1; 6]);
    world.stop(0);
    world.members[5].disk.files.get_mut(&0).unwrap()[99_999] ^= 1;
    world.change(remove(0..1));
    world.run_for(1.0);
    settle(&mut world, 1..6);
    (1..4).for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 4);
}

#[test]
fn volumes_from_before_the_upgrade_are_handed_on_beside_shards() {
    let mut world = World::archived(&[3, 1, 4, 2], &BLOCKS);
    world.change(vec![Change::Set(Parameter::Protocol(3))]);
    let later = world.test.chain.latest_epoch().first_height;
    world.change([remove(0..4), admit(4..9)].concat());
    (4..9).for_each(|id| world.start(id));
    world.run_until(|world| (0..4).all(|id| world.stock(id).is_released()));
    settle(&mut world, 4..9);
    (0..7).for_each(|id| world.stop(id));
    let member = &world.members[8];
    let shares = |volume| member.archivist.as_ref().unwrap().shares(&member.disk, volume).len();
    assert!(shares(0) == 1 && shares(later / 4) > 16, "{} and {}", shares(0), shares(later / 4));
    check_all_blocks(&mut world, 8);
    world.check(8, Question::Block(later), later);
}

/// Twenty equal members, of which the `silent` have never run.
fn with_silent(silent: Range<usize>) -> World {
    let mut world = World::sharded(&[1; 20], &BLOCKS);
    silent.for_each(|id| world.stop(id));
    world
}

fn has_dropped(world: &World, ids: Range<usize>) -> bool {
    world.members[ids].iter().all(|it| it.disk.first > 8)
}

/// The six who are left have too few shards of their own.
#[test]
fn blocks_are_dropped_with_30_percent_silent_and_outlast_the_loss_of_40_percent_more() {
    let mut world = with_silent(0..6);
    world.run_for(55.0);
    assert!(world.members.iter().all(|it| it.disk.first == 1), "they are excused too soon");
    world.run_until(|world| has_dropped(world, 6..20));
    // The last have the fewest shards.
    (6..14).for_each(|id| world.stop(id));
    (14..20).for_each(|id| world.start(id));
    check_all_blocks(&mut world, 19);
    world.replace_disk(6);
    world.run_until(|world| world.members[6].disk.files.range(..2).count() == 2);
}

#[test]
fn one_who_drops_late_gets_the_others_to_adopt_for_blocks_that_they_have_dropped() {
    let mut world = World::sharded(&[1; 20], &BLOCKS);
    world.members[19].disk.room = 1_000;
    world.run_until(|world| has_dropped(world, 0..19));
    (0..6).for_each(|id| world.stop(id));
    world.members[19].disk.room = 0;
    world.run_until(|world| has_dropped(world, 19..20));
    (6..14).for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 14);
}

#[test]
fn nobody_adopts_without_the_room() {
    let mut world = with_silent(0..6);
    world.members.iter_mut().for_each(|it| it.disk.space = |_| Space::Exhausted);
    world.run_for(10.0);
    let before = kept(&world, 6..20);
    world.run_for(90.0);
    assert_eq!(kept(&world, 6..20), before);
    world.members.iter_mut().for_each(|it| it.disk.space = |_| Space::Scant);
    world.run_until(|world| has_dropped(world, 6..20));
}

/// A validator that starts has excused nobody, so it first remakes only its own shards.
#[test]
fn adopted_shards_outlast_the_replacement_of_disks_in_turn() {
    let mut world = with_silent(0..6);
    world.run_until(|world| has_dropped(world, 6..20));
    for id in 14..20 {
        world.replace_disk(id);
        world.run_until(|world| world.members[id].disk.files.len() == 6);
    }
    world.run_for(90.0);
    (6..14).for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 19);
}

#[test]
fn a_leaver_gives_the_shards_that_it_has_adopted() {
    let mut world = with_silent(0..6);
    world.run_until(|world| has_dropped(world, 6..20));
    (6..14).for_each(|id| world.stop(id));
    world.change(remove(14..19));
    world.members[19].disk.space = |_| Space::Exhausted;
    check_all_blocks(&mut world, 19);
}

#[test]
fn adopted_shards_stay_until_the_silent_are_back_and_have_their_own() {
    let mut world = with_silent(0..6);
    world.run_for(10.0);
    let before = kept(&world, 6..20);
    world.run_until(|world| has_dropped(world, 6..20));
    (6..20).for_each(|id| world.start(id));
    world.run_for(90.0);
    assert!(kept(&world, 6..20) > before * 13 / 10);
    (0..6).for_each(|id| world.replace_disk(id));
    world.run_until(|world| kept(world, 6..20) == before);
    (8..20).for_each(|id| world.stop(id));
    check_all_blocks(&mut world, 0);
}

/// The small liar says that it has every shard. The others claim those that they have adopted, but never say that they have read them.
#[test]
fn no_block_is_dropped_on_adopted_shards_that_only_a_liar_has_read() {
    let mut world = with_silent(0..6);
    for member in &mut world.members {
        member.lie = |all| {
            if let [Message::AuditedExtras(volume, finding, _)] = all[..] {
                all[0] = Message::Audited(volume, finding);
            }
        };
    }
    world.members[6].lie = |all| {
        if let [Message::Extras(_, runs) | Message::AuditedExtras(.., runs)] = &mut all[..] {
            *runs = vec![Run { first: 0, count: 96 }, Run { first: 90, count: u16::MAX }];
        }
    };
    world.run_for(150.0);
    assert!(world.members.iter().all(|it| it.disk.first == 1));
}

#[test]
fn nobody_is_excused_while_over_a_third_is_silent() {
    let mut world = with_silent(0..7);
    world.run_for(10.0);
    let before = kept(&world, 7..20);
    world.run_for(140.0);
    assert!(world.members.iter().all(|it| it.disk.first == 1) && kept(&world, 7..20) == before);
}

#[test]
fn shards_of_under_a_third_do_not_decode() {
    let mut world = archived(&[1; 20]);
    (0..14).for_each(|id| world.stop(id));
    assert_eq!(world.ask(19, Question::Block(1)), Answer::Unavailable);
}
