//! No copy goes before its replacement has been read, and any sound copy brings a block back.

use tidewater_archive::{Answer, Message, Question};
use tidewater_chain::{Change, Hash, Height};

use crate::losses::{LAST, STAKES, TRANSFERS, check_shares, look_up, roomy};
use crate::world::World;

/// A round of the scrub takes ten seconds.
const LONG: [u64; 400] = [1; 400];

/// Flips a bit in the first cell of each of validator `id`'s first ten shares.
fn rot(world: &mut World, id: usize) {
    world.members[id].disk.files.values_mut().take(10).for_each(|file| file[0] ^= 1);
}

#[test]
fn whole_blocks_do_not_go_on_the_word_of_shares_that_have_rotted_unread() {
    for rotted in [0..5, 1..5] {
        let mut world = roomy(&[1; 5], &LONG);
        rotted.for_each(|id| rot(&mut world, id));
        world.members.iter_mut().for_each(|member| member.disk.room = 0);
        world.run_until(|world| world.members.iter().all(|member| member.disk.first > 40));
        (1..=40).for_each(|height| world.check(4, Question::Block(height), height));
    }
}

#[test]
fn shares_that_were_read_when_others_dropped_their_blocks_are_read_again_for_the_last_copy() {
    let mut world = roomy(&[1; 5], &LONG);
    (1..5).for_each(|id| world.members[id].disk.room = 0);
    world.run_until(|world| world.members[1..].iter().all(|member| member.disk.first > 40));
    (1..5).for_each(|id| rot(&mut world, id));
    world.members[0].disk.room = 0;
    world.run_until(|world| world.members[0].disk.first > 40);
    (1..=40).for_each(|height| world.check(4, Question::Block(height), height));
}

/// Validator 0 had half of the stake, so its old shares decode by themselves. It is left with a sixth.
#[test]
fn surplus_shares_are_not_deleted_on_the_word_of_shares_that_have_rotted_unread() {
    let mut world = World::archived(&[1; 6], &LONG);
    world.change(vec![Change::SetStake { member: 0, stake: 5 }]);
    world.run_for(120.0);
    world.change(vec![Change::SetStake { member: 0, stake: 1 }]);
    world.members[0].lie = |all| all.retain(|it| *it != Message::HowFar);
    world.run_for(120.0);
    (1..6).for_each(|id| rot(&mut world, id));
    world.members[0].lie = |_| {};
    world.run_for(30.0);
    (1..=40).for_each(|height| world.check(0, Question::Block(height), height));
}

#[test]
fn blocks_from_before_a_leap_stay_while_shares_are_too_few_though_a_fifth_has_dropped_them() {
    let mut world = World::archived(&[5, 20, 25, 25, 25], &[1; 40]);
    world.members[0].disk.first = 1;
    world.members[0].disk.leap(40, 44);
    world.start(0);
    for id in 2..5 {
        world.replace_disk(id);
        world.members[id].outlook.is_behind = true;
    }
    world.run_for(20.0);
    assert_eq!(world.members[0].disk.left_behind, Some(1..41));
    (2..5).for_each(|id| world.members[id].outlook.is_behind = false);
    world.run_until(|world| world.members[0].disk.left_behind.is_none());
    (1..=40).for_each(|height| world.check(4, Question::Block(height), height));
}

/// All have dropped their blocks, and only the first so many `keepers` still have their shares of the third volume.
fn without_the_third_volume(keepers: usize) -> World {
    let mut world = World::archived(&STAKES, &TRANSFERS);
    for id in keepers..STAKES.len() {
        world.members[id].disk.files.remove(&2);
        world.start(id);
    }
    world
}

/// Has validator `id` leap from the middle of the third volume, and have `room` for so many blocks.
fn cut_by_a_leap(world: &mut World, id: usize, room: Height) {
    let disk = &mut world.members[id].disk;
    (disk.first, disk.room) = (9, room);
    disk.leap(11, LAST);
    world.start(id);
}

#[test]
fn the_last_copies_of_part_of_a_volume_answer_for_blocks_slots_and_transfers_at_every_validator() {
    for (keepers, room) in [(0, Height::MAX), (0, 0), (2, Height::MAX), (2, 0)] {
        let mut world = without_the_third_volume(keepers);
        cut_by_a_leap(&mut world, 0, room);
        world.run_for(30.0);
        assert_eq!(world.members[0].disk.left_behind.is_none(), room == 0);
        for id in 0..STAKES.len() {
            (9..=11).for_each(|height| world.check(id, Question::Block(height), height));
            world.check(id, look_up(&world, 11), 11);
            assert!(matches!(world.ask(id, Question::Slot(19)), Answer::Proof(it) if it.header.height == 10));
        }
        assert_eq!(world.ask(3, Question::Block(12)), Answer::Unavailable);
        for id in [world.block(12).body().ids()[0], Hash::ZERO] {
            let question = Question::Transfer { id, expires: 12, before: LAST };
            assert_eq!(world.ask(3, question), Answer::Unavailable, "a lost block may hold it");
        }
    }
}

#[test]
fn a_volume_whose_blocks_lie_at_different_validators_gives_all_their_shares_back() {
    for keepers in [0, 2] {
        let mut world = without_the_third_volume(keepers);
        cut_by_a_leap(&mut world, 0, Height::MAX);
        world.members[3].disk.rescued.extend([12, 13]);
        world.run_for(1.0);
        check_shares(&mut world, &World::archived(&STAKES, &TRANSFERS));
        world.run_until(|world| world.members[3].disk.rescued.is_empty());
    }
}

#[test]
fn forged_blocks_and_proofs_of_part_of_a_volume_are_not_believed() {
    let mut world = without_the_third_volume(0);
    (0..2).for_each(|id| cut_by_a_leap(&mut world, id, Height::MAX));
    world.members[1].lie = |all| {
        if let Some(Message::Chunk { bytes, .. }) = all.first_mut() {
            *bytes = [&[bytes[0] ^ 1], &bytes[1..]].concat().into();
        }
    };
    world.stop(0);
    assert_eq!(world.ask(3, Question::Proof(11)), Answer::Unavailable);
    world.start(0);
    (2..6).for_each(|id| world.check(id, Question::Block(11), 11));
}

#[test]
fn lost_volumes_do_not_hide_the_slots_of_sound_ones() {
    for lost in [4..5, 2..8, 0..9, 1..10] {
        let mut world = World::archived(&[1; 5], &[1; 40]);
        for id in 0..5 {
            world.members[id].disk.files.retain(|volume, _| !lost.contains(volume));
            world.start(id);
        }
        for height in (0..10).filter(|volume| !lost.contains(volume)).map(|volume| 4 * volume + 1) {
            let answer = world.ask(2, Question::Slot(2 * height - 1));
            assert!(matches!(answer, Answer::Proof(it) if it.header.height == height), "{height}, {lost:?}");
        }
        assert_eq!(world.ask(2, Question::Slot(8 * lost.start + 2)), Answer::Unavailable);
    }
}

#[test]
fn whole_blocks_do_not_go_on_the_word_of_shares_that_are_sound_only_in_the_kernels_cache() {
    let mut world = roomy(&[1; 5], &LONG);
    for id in 0..5 {
        let disk = &mut world.members[id].disk;
        (disk.cached, disk.room) = (disk.files.clone(), 0);
        rot(&mut world, id);
    }
    world.run_until(|world| world.members.iter().all(|member| member.disk.first > 40));
    world.members.iter_mut().for_each(|member| member.disk.cached.clear());
    (1..=40).for_each(|height| world.check(4, Question::Block(height), height));
}

#[test]
fn a_leaver_with_the_last_whole_copies_is_not_released_on_shares_that_have_rotted_unread() {
    let mut world = roomy(&[1; 5], &LONG);
    (0..4).for_each(|id| world.members[id].disk.room = 0);
    world.run_until(|world| world.members[..4].iter().all(|member| member.disk.first > 400));
    world.change(vec![Change::ReplaceKeys { member: 4, entry: tidewater_chain::testing::entry(5) }]);
    (0..4).for_each(|id| rot(&mut world, id));
    world.members[5].disk.files = world.members[4].disk.files.clone();
    world.start(5);
    world.run_until(|world| world.stock(4).is_released());
    world.stop(4);
    (1..=40).for_each(|height| world.check(0, Question::Block(height), height));
}

#[test]
fn a_damaged_block_in_the_last_whole_copy_does_not_hide_the_transfers_after_it() {
    let mut world = without_the_third_volume(1);
    let disk = &mut world.members[0].disk;
    (disk.first, disk.room, disk.damaged) = (1, Height::MAX, 9);
    world.start(0);
    world.run_for(10.0);
    world.check(3, look_up(&world, 12), 12);
    assert_eq!(world.ask(3, look_up(&world, 9)), Answer::Unavailable);
}

#[test]
fn the_slots_of_a_sound_volume_among_lost_ones_are_found() {
    for sound in 0..12 {
        let mut world = World::archived(&[1; 5], &[1; 48]);
        for id in 0..5 {
            world.members[id].disk.files.retain(|&volume, _| volume == sound || volume >= 12);
            world.start(id);
        }
        let answer = world.ask(2, Question::Slot(8 * sound + 2));
        assert!(matches!(answer, Answer::Proof(it) if it.header.height == 4 * sound + 1), "{sound}");
    }
}

/// All but validator 0 take no notice of an audit.
fn with_audits_ignored() -> World {
    let mut world = roomy(&[1; 5], &TRANSFERS);
    world.members[0].lie = |all| all.retain(|it| !matches!(it, Message::Audit(_)));
    world.members[0].disk.room = 0;
    world
}

/// The cells that they send may be sound only in their kernels' caches.
#[test]
fn the_last_copy_stays_beside_peers_that_answer_no_audit_and_its_holder_says_why() {
    let mut world = with_audits_ignored();
    world.members.iter_mut().for_each(|member| member.disk.room = 0);
    world.run_for(60.0);
    let says = |world: &World| (world.stock(0).held_up(), world.stock(0).is_audit_ignored());
    assert_eq!((world.members[0].disk.first, says(&world)), (1, (Some(20), true)));
    world.members[0].lie = |_| {};
    world.run_until(|world| world.members[0].disk.first > LAST);
    assert_eq!(says(&world), (None, false));
}

#[test]
fn a_damaged_block_that_is_lost_does_not_keep_another_from_being_mended() {
    let mut world = without_the_third_volume(0);
    world.run_for(1.0);
    for height in [10, 3].repeat(20) {
        world.report_damage(0, height);
        world.run_for(0.1);
    }
    assert!(world.members[0].handed > 0);
}
