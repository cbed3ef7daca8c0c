//! Clients' questions that are many, or take long.

use tidewater_archive::{Answer, Output, Question};

use crate::world::{WINDOW, World};

/// Two fifths have just leapt, a fifth is gone, and the liars keep their cells. So 21% is left, which holds the blocks whole.
#[test]
fn an_old_transfer_is_found_while_its_block_is_held_only_whole() {
    let mut world = World::new(&[19, 20, 21, 20, 20], &[24_000; 12]);
    (0..2).for_each(|id| world.stop(id));
    (3..5).for_each(|id| world.stop(id));
    world.run_until(|world| world.members[2].disk.files.len() == 7);
    (3..5).for_each(|id| world.replace_disk(id));
    let body = world.block(12).body();
    let (id, expires) = (body.ids()[7], body.transfers()[7].payment.expires);
    let (answer, _) = insist(&mut world, 4, Question::Transfer { id, expires, before: 13 + WINDOW });
    let Answer::Block(block, proof) = answer else { panic!("the old transfer is unavailable") };
    assert!(block == *world.block(12) && proof.verify(&*world.test.chain) == Ok(block.id()));
}

/// One certificate has settled 2,000 volumes, and the validator that is asked has leapt over them.
#[test]
fn one_who_has_leapt_over_a_very_long_stretch_proves_its_first_block() {
    let mut world = World::certified_at(&[1; 3], &[0; 8_000], |height| height >= 8_000);
    world.stop(2);
    world.run_until(|world| world.members[..2].iter().all(|member| member.disk.files.len() == 2_004));
    world.replace_disk(2);
    let (answer, _) = insist(&mut world, 2, Question::Proof(1));
    let Answer::Proof(proof) = answer else { panic!("the proof is unavailable") };
    assert!(proof.verify(&*world.test.chain) == Ok(world.block(1).id()));
}

/// One client keeps eight questions in hand.
#[test]
fn one_client_leaves_room_for_the_questions_of_another() {
    let mut world = World::archived(&[1; 5], &[1; 12]);
    (1..=8).for_each(|height| world.put(0, Question::Block(height)));
    world.check(0, Question::Block(12), 12);
}

/// Asks again for as long as it is told to. Gives the answer, and how often it has asked.
fn insist(world: &mut World, id: usize, question: Question) -> (Answer, usize) {
    let answers = (1..=10).map(|times| (world.ask(id, question), times));
    answers.into_iter().find(|(answer, _)| *answer != Answer::Busy).expect("it never ends")
}

#[test]
fn a_long_proof_ends_when_it_is_asked_for_again_and_serves_the_next() {
    let mut world = World::certified_at(&[1; 3], &[0; 4_000], |height| height >= 4_000);
    world.stop(2);
    world.run_until(|world| world.members[..2].iter().all(|member| member.disk.files.len() == 1_004));
    world.replace_disk(2);
    // So it remakes nothing, and has the catalogues only from its peers.
    world.members[2].outlook.is_behind = true;
    let (Answer::Proof(proof), times) = insist(&mut world, 2, Question::Proof(1)) else { panic!("no proof") };
    assert!(times > 1 && proof.verify(&*world.test.chain) == Ok(world.block(1).id()));
    assert!(matches!(world.ask(2, Question::Proof(2)), Answer::Proof(it) if it.descendants.len() == 3_998));
}

/// As above, but nobody makes shares again, and the blocks take longer to come than one question lasts.
#[test]
fn a_search_of_whole_blocks_goes_on_from_where_it_has_got_and_misses_nothing() {
    let mut world = World::new(&[79, 21], &[8_000; 16]);
    world.stop(0);
    world.run_until(|world| world.members[1].disk.files.len() == 8);
    world.replace_disk(0);
    (world.members[0].outlook.is_behind, world.members[1].outlook.is_swamped) = (true, true);
    let (absent, paid) = (world.block(16).id().hash, world.block(16).body().ids()[0]);
    let (answer, times) = insist(&mut world, 0, Question::Transfer { id: absent, expires: 16, before: 33 });
    assert!(answer == Answer::Absent && times > 1, "{answer:?} after {times}");
    let (answer, _) = insist(&mut world, 0, Question::Transfer { id: paid, expires: 16, before: 33 });
    assert!(matches!(answer, Answer::Block(block, _) if block == *world.block(16)));
}

/// As a till and its customer would, or one who wants to keep them from their answer.
#[test]
fn a_long_search_ends_though_another_asks_the_same() {
    let mut world = World::new(&[79, 21], &[8_000; 16]);
    world.stop(0);
    world.run_until(|world| world.members[1].disk.files.len() == 8);
    world.replace_disk(0);
    (world.members[0].outlook.is_behind, world.members[1].outlook.is_swamped) = (true, true);
    let question = Question::Transfer { id: world.block(16).id().hash, expires: 16, before: 33 };
    let mut answers = (0..8).map(|_| {
        world.put(0, question);
        world.ask(0, question)
    });
    assert!(answers.any(|answer| answer == Answer::Absent), "it never ends");
}

/// To take up a question may cost the hashing of a full block, and a turn codes only one stripe.
#[test]
fn a_turn_takes_up_four_questions_and_then_codes() {
    let mut world = World::archived(&[1; 5], &[1; 12]);
    let member = &mut world.members[0];
    let (archivist, mut out) = (member.archivist.as_mut().unwrap(), Vec::new());
    (0..10).for_each(|ticket| archivist.ask(world.now, (ticket, Question::Proof(1)), &mut out));
    let answers_of_a_turn = |_| {
        assert!(out.is_empty() && archivist.deadline() <= world.now);
        archivist.turn(world.now, &mut member.disk, member.outlook, &mut out).unwrap();
        out.drain(..).filter(|it| matches!(it, Output::Answer(_, Answer::Proof(_)))).count()
    };
    assert_eq!([(); 3].map(answers_of_a_turn), [4, 4, 2]);
}

/// The last validator has leapt over 48 full blocks, which only one peer can give, and only whole.
fn after_a_leap_with_one_holder() -> World {
    leap_with_one_holder(World::new)
}

fn leap_with_one_holder(world: fn(&[u64], &[u64]) -> World) -> World {
    let mut world = world(&[19, 20, 21, 20, 20], &[24_000; 48]);
    [0, 1, 3, 4].into_iter().for_each(|id| world.stop(id));
    world.run_until(|world| world.members[2].disk.files.len() == 16);
    world.replace_disk(4);
    world
}

/// Until they are, those blocks hang on one peer. Alone, it remakes all 16 in about a minute.
#[test]
fn shares_are_remade_beside_searches_of_whole_blocks() {
    let mut world = after_a_leap_with_one_holder();
    for number in 0..300 {
        let (id, expires) = (world.block(1).body().ids()[number as usize], 32 + number * 7 % 16);
        world.put(4, Question::Transfer { id, expires, before: 65 });
        world.run_for(0.1);
    }
    assert!(world.members[4].disk.files.len() >= 3, "clients hold up the shares");
}

/// Another client keeps five questions in hand, so that a block can take longer than one question lasts.
#[test]
fn a_block_that_is_slow_to_come_whole_is_not_unavailable() {
    ask_beside_another_client(after_a_leap_with_one_holder());
}

#[test]
fn a_block_of_shards_that_is_slow_to_come_whole_is_not_unavailable() {
    ask_beside_another_client(leap_with_one_holder(World::sharded));
}

/// Whose request finds room on the line depends on when it comes.
#[test]
fn requests_to_dead_peers_starve_no_block_that_comes_whole() {
    for tenths in 1..=8 {
        let mut world = after_a_leap_with_one_holder();
        world.run_for(0.3 * f64::from(tenths));
        ask_beside_another_client(world);
    }
}

fn ask_beside_another_client(mut world: World) {
    for height in [6, 11, 16] {
        for number in 0..5 {
            world.put(4, Question::Block(height + 6 * number + 4));
        }
        let (answer, _) = insist(&mut world, 4, Question::Block(height));
        assert!(matches!(answer, Answer::Block(it, _) if it == *world.block(height)), "it is unavailable");
    }
}

/// Each block is a stripe of its own, four make a volume, and a round trip takes 200 ms.
#[test]
fn blocks_that_are_read_in_order_do_not_take_a_round_trip_each() {
    let mut world = World::archived(&[1; 5], &[7_000; 16]);
    let start = world.now;
    (1..=16).for_each(|height| world.check(0, Question::Block(height), height));
    assert!((world.now - start).as_millis() < 2_000, "they took {:?}", world.now - start);
}
