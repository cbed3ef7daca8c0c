//! Bugs that are open. Each test asserts what should hold, and is expected to fail. The README lists them.

use tidewater_archive::{Answer, Question};

use crate::remaking::few_shares_are_remade_after_a_second_without;
use crate::world::{Failing, WINDOW, World};

/// The fourth disk goes before the first has its shares again. On an old chain, days between disks are as few as a second is here.
#[test]
#[should_panic(expected = "these volumes are lost")]
fn disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block() {
    let mut world = World::archived(&[1; 5], &[6_400; 48]);
    assert_eq!(world.lost_to_disks_in_turn(1.0), [0; 0], "these volumes are lost");
}

/// Only a read can show it, and the scrub takes a sixteenth of the chain's age to come round.
#[test]
#[should_panic(expected = "it says that it is whole")]
fn one_whose_cell_rots_while_it_runs_is_not_whole() {
    let mut world = World::archived(&[1; 5], &[100; 160]);
    let sound = world.members[0].disk.files.clone();
    world.members[0].disk.files.get_mut(&7).unwrap()[0] ^= 1;
    world.run_until(|world| world.shortfall(0).is_none());
    assert!(world.members[0].disk.files == sound, "it says that it is whole");
}

/// The survey takes a label that cannot be read for a damaged one, and goes on to the next.
#[test]
#[should_panic(expected = "sound shares were made again")]
fn labels_that_cannot_be_read_for_a_moment_after_a_start_do_not_have_the_shelf_remade() {
    few_shares_are_remade_after_a_second_without(Failing::Shares);
}

/// Liars with 19% say nothing, and 2% is down.
#[test]
#[should_panic(expected = "nothing is dropped")]
fn blocks_are_dropped_while_just_over_a_fifth_is_silent() {
    let mut world = World::new(&[19, 2, 20, 20, 20, 19], &[1; 8]);
    (0..2).for_each(|id| world.stop(id));
    world.run_for(60.0);
    assert!(world.members[2].disk.first > 1, "nothing is dropped");
}

/// Two fifths have just leapt, a fifth is gone, and the liars keep their cells. So 21% is left, which holds the blocks whole.
#[test]
#[should_panic(expected = "the old transfer is unavailable")]
fn an_old_transfer_is_found_while_its_block_is_held_only_whole() {
    let mut world = World::new(&[19, 20, 21, 20, 20], &[24_000; 12]);
    (0..2).for_each(|id| world.stop(id));
    (3..5).for_each(|id| world.stop(id));
    world.run_until(|world| world.members[2].disk.files.len() == 7);
    (3..5).for_each(|id| world.replace_disk(id));
    let body = world.block(12).body();
    let (id, expires) = (body.ids()[7], body.transfers()[7].payment.expires);
    let answer = world.ask(4, Question::Transfer { id, expires, before: 13 + WINDOW });
    assert!(answer != Answer::Unavailable, "the old transfer is unavailable");
}

/// One certificate has settled 2,000 volumes, and the validator that is asked has leapt over them.
#[test]
#[should_panic(expected = "the proof is unavailable")]
fn one_who_has_leapt_over_a_very_long_stretch_proves_its_first_block() {
    let mut world = World::certified_at(&[1; 3], &[0; 8_000], |height| height >= 8_000);
    world.stop(2);
    world.run_until(|world| world.members[..2].iter().all(|member| member.disk.files.len() == 2_004));
    world.replace_disk(2);
    assert!(world.ask(2, Question::Proof(1)) != Answer::Unavailable, "the proof is unavailable");
}

/// One client keeps eight questions in hand.
#[test]
#[should_panic(expected = "another client is turned away")]
fn one_client_leaves_room_for_the_questions_of_another() {
    let mut world = World::archived(&[1; 5], &[1; 12]);
    (1..=8).for_each(|height| world.put(0, Question::Block(height)));
    assert!(world.ask(0, Question::Block(12)) != Answer::Busy, "another client is turned away");
}
