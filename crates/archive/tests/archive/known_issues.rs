//! Bugs that are open. Each test asserts what should hold, and is expected to fail. The README lists them.

use tidewater_archive::{Answer, Message, Parcel, Question};

use crate::world::World;

/// Liars with 19% say nothing, and 2% is down.
#[test]
#[should_panic(expected = "nothing is dropped")]
fn blocks_are_dropped_while_just_over_a_fifth_is_silent() {
    let mut world = World::new(&[19, 2, 20, 20, 20, 19], &[1; 8]);
    (0..2).for_each(|id| world.stop(id));
    world.run_for(60.0);
    assert!(world.members[2].disk.first > 1, "nothing is dropped");
}

/// A peer keeps asking for cells, as it does for clients who read old blocks. The line carries 30 Mbit/s.
#[test]
#[should_panic(expected = "live blocks have no room")]
fn old_blocks_give_way_at_the_first_sign_of_a_queue() {
    let mut world = World::archived(&[1; 5], &[24_000; 4]);
    world.members[3].outlook.has_queues = true;
    world
        .nagging
        .push_back((0, Message::Want { parcel: Parcel::Cell(0, 0), from: 0, words: vec![u64::MAX; 8] }));
    world.run_for(1.0);
    world.members[3].sent_bytes = 0;
    world.run_for(1.0);
    assert!(world.members[3].sent_bytes > 0);
    assert!(world.members[3].sent_bytes < 30_000_000 / 8, "live blocks have no room");
}

/// All have dropped the same blocks, and the fourth disk goes before the first has its shares again. On an old chain, days between
/// disks are as few as a second is here.
#[test]
#[should_panic(expected = "these volumes are lost")]
fn disks_that_are_emptied_faster_than_shares_are_remade_lose_no_block() {
    let mut world = World::archived(&[1; 5], &[6_400; 48]);
    assert_eq!(world.lost_to_disks_in_turn(1.0), [0; 0], "these volumes are lost");
}

/// The kernel may queue an answer's chunks as one packet, which a queue of 37 kB drops whole.
#[test]
#[should_panic(expected = "the old block does not get through short queues")]
fn an_old_block_comes_through_queues_that_drop_every_long_answer() {
    let is_given = |transfers| {
        let mut world = World::archived(&[1; 5], &[transfers; 4]);
        for member in &mut world.members {
            member.lie = |messages| messages.truncate(if messages.len() > 26 { 0 } else { 26 });
        }
        (0..3).any(|_| matches!(world.ask(0, Question::Block(1)), Answer::Block(..)))
    };
    assert!(is_given(50), "far worse than is known: not even a small block comes");
    assert!(is_given(2_000), "the old block does not get through short queues");
}
