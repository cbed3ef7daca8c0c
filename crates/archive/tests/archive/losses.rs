//! Whole blocks that stay while there is room, and volumes that have lost too many shares.

use tidewater_archive::{Answer, Custody, Message, Parcel, Question};
use tidewater_chain::{Hash, Header, Height};

use crate::world::{WINDOW, World};

/// The third volume's last block has no certificates of its own, and the second volume is empty.
pub(crate) const TRANSFERS: [u64; 16] = [7_000, 0, 50, 90, 0, 0, 0, 0, 3, 0, 40, 5, 1, 1, 1, 1];
pub(crate) const LAST: Height = TRANSFERS.len() as Height;
/// Validator 0 is far too small to vouch for anything. 1 is to lie.
pub(crate) const STAKES: [u64; 6] = [1, 18, 21, 20, 20, 20];

/// All have coded their blocks, and have room to keep them.
pub(crate) fn roomy(stakes: &[u64], transfers: &[u64]) -> World {
    let mut world = World::new(stakes, transfers);
    world.members.iter_mut().for_each(|member| member.disk.room = Height::MAX);
    world.run_until(|world| world.members.iter().all(|it| it.disk.files.len() as Height == it.disk.tip / 4));
    world
}

/// Checks that all come to have the very shares that they have in `sound`.
#[track_caller]
pub(crate) fn check_shares(world: &mut World, sound: &World) {
    world.run_until(|world| (0..world.members.len()).all(|id| world.shortfall(id).is_none()));
    assert!(world.members.iter().zip(&sound.members).all(|(it, sound)| it.disk.files == sound.disk.files));
}

pub(crate) fn look_up(world: &World, height: Height) -> Question {
    let body = world.block(height).body();
    Question::Transfer { id: body.ids()[0], expires: body.transfers()[0].payment.expires, before: LAST + 1 }
}

#[test]
fn only_as_many_blocks_are_dropped_as_room_requires_and_none_that_are_retained() {
    let mut world = roomy(&STAKES, &TRANSFERS);
    (world.members[1].disk.room, world.members[2].disk.room) = (WINDOW + 10, 0);
    world.run_for(10.0);
    assert_eq!(Vec::from_iter(world.members.iter().map(|it| it.disk.first)), [1, 9, LAST + 1, 1, 1, 1]);
}

#[test]
fn one_whole_copy_remakes_every_share_whatever_its_holders_stake() {
    for stakes in [&STAKES[..], &[1; 4]] {
        let mut world = roomy(stakes, &TRANSFERS);
        (1..stakes.len()).for_each(|id| world.replace_disk(id));
        check_shares(&mut world, &roomy(stakes, &TRANSFERS));
    }
}

/// Runs until all have their shares of the first volume again, of which only validator 0 has kept anything.
fn remake_from_one_copy(world: &mut World) {
    for id in 1..world.members.len() {
        world.members[id].disk.files.remove(&0);
        world.members[id].disk.first = 5;
        world.start(id);
    }
    world.run_until(|world| world.members.iter().all(|it| it.disk.files.contains_key(&0)));
}

/// The holder serves at an eighth of its pace, so 16 validators stand for over a hundred.
#[test]
fn one_whole_copy_remakes_the_shares_of_more_validators_than_it_can_serve_at_once() {
    let mut world = roomy(&[1; 16], &[24_000, 24_000, 0, 0]);
    world.members[0].outlook.is_swamped = true;
    remake_from_one_copy(&mut world);
}

/// Prints what the journal gives: `cargo test -p tidewater-archive -- --ignored --nocapture`.
#[test]
#[ignore = "64 validators code four full blocks twice, which takes a minute"]
fn one_whole_copy_of_full_blocks_remakes_the_shares_of_sixty_four() {
    let mut world = roomy(&[1; 64], &[24_000; 4]);
    remake_from_one_copy(&mut world);
    println!("all have their shares after {:?}", world.now);
}

/// All but validator 0 have lost their disks, and remake nothing, for they are behind.
fn with_one_copy() -> World {
    let mut world = roomy(&STAKES, &TRANSFERS);
    for id in 1..STAKES.len() {
        world.replace_disk(id);
        world.members[id].outlook.is_behind = true;
    }
    world
}

#[test]
fn one_whole_copy_answers_for_blocks_slots_and_transfers_at_any_validator() {
    let mut world = with_one_copy();
    (1..=LAST).for_each(|height| world.check(3, Question::Block(height), height));
    world.check(4, look_up(&world, 11), 11);
    assert!(matches!(world.ask(5, Question::Slot(23)), Answer::Proof(proof) if proof.header.height == 12));
    assert_eq!(world.ask(2, Question::Transfer { id: Hash::ZERO, expires: 4, before: 5 }), Answer::Absent);
}

/// The liar holds the blocks too. It changes the third volume's last header, which no certificate in that volume covers.
#[test]
fn headers_that_too_few_vouch_for_count_only_if_they_lead_to_a_certificate() {
    let mut world = with_one_copy();
    world.members[1].disk = roomy(&STAKES, &TRANSFERS).members[1].disk.clone();
    world.members[1].lie = |messages| {
        if let Some(Message::Chunk { parcel: Parcel::Catalogue(2), index: 0, bytes, .. }) =
            messages.first_mut()
        {
            let mut rest = &bytes[..];
            let mut headers: Vec<Header> = borsh::BorshDeserialize::deserialize(&mut rest).unwrap();
            headers[3].slot += 1;
            *bytes = [&borsh::to_vec(&headers).unwrap(), rest].concat().into();
        }
    };
    world.stop(0);
    world.check(3, Question::Block(13), 13);
    assert_eq!(world.ask(3, Question::Block(12)), Answer::Unavailable);
    world.start(0);
    world.check(3, Question::Block(12), 12);
}

/// With the one holder, the liar brings the true digest to a fifth of the stake. It sends nothing else.
#[test]
fn a_liar_that_overstates_its_certificates_does_not_keep_the_last_copy_from_coming_back() {
    let stakes = [2, 18, 20, 20, 20, 20];
    let mut world = roomy(&stakes, &TRANSFERS);
    world.members[1].lie = |all| {
        all.retain(|it| !matches!(it, Message::Chunk { .. }));
        if let Some(Message::Word(_, word)) = all.first_mut() {
            word.grade.certified = u8::MAX;
        }
    };
    (2..6).for_each(|id| world.replace_disk(id));
    check_shares(&mut world, &roomy(&stakes, &TRANSFERS));
}

/// All have dropped their blocks, and only validator 0 still has shares of them.
fn lost() -> World {
    let mut world = World::archived(&STAKES, &TRANSFERS);
    for id in 1..STAKES.len() {
        world.members[id].disk.files.retain(|&volume, _| volume >= LAST / 4);
        world.start(id);
    }
    world
}

#[test]
fn a_validator_says_which_shares_it_cannot_remake() {
    let mut world = lost();
    world.run_for(10.0);
    let shortfall = world.shortfall(3).unwrap();
    assert_eq!((shortfall.shares, shortfall.stuck), (3, 3), "an empty volume takes only its headers");
    let (archivist, disk) = (world.members[3].archivist.as_ref().unwrap(), &world.members[3].disk);
    let wanted = [1, 5, 13, 17].map(|height| archivist.wanted(disk, height));
    assert_eq!(wanted, [Some(1..=4), Some(9..=12), Some(13..=16), None]);
}

#[test]
fn a_validator_does_not_say_that_it_wants_no_block_before_it_has_read_its_cells() {
    let mut world = World::archived(&[1], &[24_000; 8]);
    world.members[0].disk.files.get_mut(&1).unwrap()[0] ^= 1;
    world.start(0);
    world.run_until(|world| {
        let (archivist, disk) = (world.members[0].archivist.as_ref().unwrap(), &world.members[0].disk);
        let wanted = archivist.wanted(disk, 1);
        assert!(wanted.is_some() || !archivist.has_surveyed(disk), "it needs no block");
        wanted == Some(5..=8)
    });
}

#[test]
fn blocks_that_are_restored_at_one_validator_give_all_their_shares_back_and_only_then_go() {
    for restorer in [0, 3] {
        let mut world = lost();
        world.stop(2);
        world.run_for(10.0);
        world.members[restorer].disk.rescued.extend(1..=LAST);
        world.check(restorer, Question::Block(1), 1);
        world.run_for(60.0);
        assert_eq!(world.members[restorer].disk.rescued.len(), 16, "79% is too little");
        world.start(2);
        check_shares(&mut world, &World::archived(&STAKES, &TRANSFERS));
        world.run_until(|world| world.members[restorer].disk.rescued.is_empty());
        world.check(4, look_up(&world, 11), 11);
    }
}

#[test]
fn a_volume_that_is_restored_in_part_is_not_offered_to_peers() {
    let mut world = lost();
    world.members[0].disk.rescued.extend([1, 2, 4]);
    assert!(matches!(world.word_of(0, 0), Message::Word(0, word) if word.custody == Custody::Dropped));
}

/// The fourth disk goes before the first has its shares again. On an old chain, days between disks are as few as a second is here.
#[test]
fn disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block_while_one_has_room() {
    let mut world = roomy(&[1; 5], &[6_400; 48]);
    for id in 0..4 {
        world.replace_disk(id);
        world.run_for(1.0);
    }
    check_shares(&mut world, &roomy(&[1; 5], &[6_400; 48]));
}

/// Validator 0 has two blocks of a volume of which no share is left. The later volumes are all well.
#[test]
fn a_volume_that_is_lost_does_not_stop_the_dropping_of_later_ones() {
    let mut world = World::archived(&[1; 5], &[100; 8]);
    world.members.iter_mut().for_each(|member| drop(member.disk.files.remove(&0)));
    world.members[0].disk.first = 1;
    world.members[0].disk.leap(2, 4);
    (0..5).for_each(|id| world.start(id));
    world.run_for(300.0);
    assert!(world.members[0].disk.first > 8, "nothing more is dropped");
    assert_eq!(world.members[0].disk.rescued, [1, 2].into(), "they are the last copies");
}

#[test]
fn shares_that_are_deleted_under_running_validators_do_not_let_whole_blocks_go() {
    for is_restored in [true, false] {
        let mut world =
            if is_restored { World::archived(&STAKES, &TRANSFERS) } else { roomy(&STAKES, &TRANSFERS) };
        for id in 0..STAKES.len() {
            world.word_of(id, 0);
            world.members[id].disk.files.remove(&0);
            world.members[id].disk.room = 0;
        }
        assert!(matches!(world.word_of(0, 0), Message::Word(0, word) if word.share.is_none()));
        world.members[3].disk.rescued.extend((1..=4).filter(|_| is_restored));
        world.run_until(|world| {
            world.members.iter().all(|it| it.disk.first > 4 && it.disk.rescued.is_empty())
        });
        world.check(4, Question::Block(1), 1);
    }
}

#[test]
fn restored_blocks_do_not_go_on_the_word_of_peers_whose_shares_have_rotted_unread() {
    let mut world = World::archived(&STAKES, &TRANSFERS);
    for member in &mut world.members[1..] {
        member.disk.files.get_mut(&0).unwrap()[0] ^= 1;
    }
    world.members[0].disk.rescued.extend(1..=4);
    world.run_until(|world| world.members[0].disk.rescued.is_empty());
    world.run_for(10.0);
    world.check(4, Question::Block(1), 1);
}

#[test]
fn a_validator_does_not_say_that_it_wants_no_block_before_it_has_tried_its_retained_volumes() {
    let mut world = World::new(&[1], &[5; 8]);
    (world.members[0].disk.room, world.members[0].disk.damaged) = (tidewater_chain::Height::MAX, 6);
    world.run_until(|world| {
        let (archivist, disk) = (world.members[0].archivist.as_ref().unwrap(), &world.members[0].disk);
        let wanted = archivist.wanted(disk, 1);
        assert!(wanted.is_some() || !archivist.has_surveyed(disk), "it needs no block");
        wanted == Some(5..=8)
    });
    world.members[0].disk.damaged = 0;
    world
        .run_until(|world| world.members[0].archivist.as_ref().unwrap().has_surveyed(&world.members[0].disk));
}
