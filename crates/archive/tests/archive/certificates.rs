//! Liars who serve true catalogues, but leave the certificates out.

use std::ops::Range;

use tidewater_archive::{Answer, Grade, Message, Parcel, Question};
use tidewater_chain::{Height, MAX_SLOTS_OF_TRANSFERS, Stake};

use crate::world::World;

const LIARS: Range<usize> = 0..15;
const VICTIM: usize = 39;

/// The liars hold 19.9% in 15 keys, and leave out the certificates that they are told to. The last validator is the smallest.
/// Every second block has its own.
fn with_liars(transfers: &[u64], hidden: fn(Height) -> bool) -> World {
    let honest = (1..=25).map(|rank| 1e6 / f64::from(rank).sqrt());
    let each_liar = honest.clone().sum::<f64>() * 19.9 / 80.1 / LIARS.len() as f64;
    let stakes = Vec::from_iter(LIARS.map(|_| each_liar).chain(honest).map(|stake| stake as Stake));
    let mut world = World::certified_at(&stakes, transfers, |height| height % 2 == 0);
    LIARS.for_each(|liar| world.members[liar].disk.hidden = hidden);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > transfers.len() as Height));
    world
}

/// As a peer does that is over its budget.
fn refuse_catalogues(messages: &mut Vec<Message>) {
    if let Some(&Message::Chunk { parcel: parcel @ Parcel::Catalogue(_), .. }) = messages.first() {
        *messages = vec![Message::Refused(parcel)];
    }
}

fn set_honest(world: &mut World, lie: fn(&mut Vec<Message>)) {
    world.members[LIARS.end..].iter_mut().for_each(|member| member.lie = lie);
}

/// The blocks whose own certificates the victim lacks, when the liars have gone.
fn stripped(world: &mut World, last: Height) -> Vec<Height> {
    LIARS.for_each(|liar| world.stop(liar));
    let is_stripped = |&height: &Height| match world.ask(VICTIM, Question::Proof(height)) {
        Answer::Proof(proof) => !proof.descendants.is_empty(),
        other => panic!("{other:?}"),
    };
    (2..=last).step_by(2).filter(is_stripped).collect()
}

#[test]
fn liars_who_answer_first_take_no_certificates_from_one_who_remakes_its_shares() {
    for hidden in [|_| true, |height| height % 4 == 0] {
        let mut world = with_liars(&[0; 160], hidden);
        let words = Vec::from_iter((0..40).map(|volume| world.word_of(LIARS.start, volume)));
        let shares = world.members[VICTIM].disk.files.len();
        world.replace_disk(VICTIM);
        world.run_until(|world| {
            for (liar, word) in LIARS.flat_map(|liar| words.iter().map(move |word| (liar, word))) {
                world.inject(liar as u16, VICTIM as u16, word.clone());
            }
            world.members[VICTIM].disk.files.len() == shares
        });
        assert_eq!(stripped(&mut world, 160), [0; 0]);
    }
}

#[test]
fn nor_do_they_while_nobody_else_has_time_to_serve_it() {
    let mut world = with_liars(&[0; 16], |_| true);
    let shares = world.members[VICTIM].disk.files.len();
    set_honest(&mut world, refuse_catalogues);
    world.replace_disk(VICTIM);
    world.run_for(20.0);
    set_honest(&mut world, |_| {});
    world.run_until(|world| world.members[VICTIM].disk.files.len() == shares);
    assert_eq!(stripped(&mut world, 16), [0; 0]);
}

/// With it they are a fifth, so their copy is as good as that of some honest validator. But most say that theirs is better.
#[test]
fn nor_with_the_help_of_one_honest_validator_whose_copy_is_as_bare() {
    let mut world = with_liars(&[0; 16], |_| true);
    let shares = world.members[VICTIM].disk.files.len();
    set_honest(&mut world, refuse_catalogues);
    world.members[VICTIM - 1].lie = |all| {
        refuse_catalogues(all);
        if let [Message::Word(_, word)] = &mut all[..] {
            word.grade = Grade::default();
        }
    };
    world.replace_disk(VICTIM);
    world.run_for(20.0);
    set_honest(&mut world, |_| {});
    world.run_until(|world| world.members[VICTIM].disk.files.len() == shares);
    assert_eq!(stripped(&mut world, 16), [0; 0]);
}

#[test]
fn liars_who_overstate_their_copies_hold_up_no_share() {
    let mut world = with_liars(&[0; 16], |_| true);
    let shares = world.members[VICTIM].disk.files.len();
    world.members[LIARS].iter_mut().for_each(|liar| {
        liar.lie = |all| {
            if let [Message::Word(_, word)] = &mut all[..] {
                word.grade = Grade { certified: u8::MAX, one_round: u8::MAX };
            }
        }
    });
    // The two largest of the honest, who hold 16%.
    (LIARS.end..LIARS.end + 2).for_each(|id| world.stop(id));
    world.replace_disk(VICTIM);
    world.run_for(10.0);
    assert_eq!(world.members[VICTIM].disk.files.len(), shares);
    assert_eq!(stripped(&mut world, 16), [0; 0]);
}

/// No chunk is missing of a catalogue of no bytes, so its source would never be late.
#[test]
fn liars_who_say_that_a_catalogue_is_empty_cost_no_more_than_those_who_do_not_send_it() {
    let silent: fn(&mut Vec<Message>) =
        |all| all.retain(|it| !matches!(it, Message::Chunk { parcel: Parcel::Catalogue(_), .. }));
    let empty: fn(&mut Vec<Message>) = |all| {
        if let Some(&Message::Chunk { parcel: parcel @ Parcel::Catalogue(_), .. }) = all.first() {
            *all = vec![Message::Chunk { parcel, total: 0, index: 0, bytes: Default::default() }];
        }
    };
    let [usual, took] = [silent, empty].map(|lie| {
        let mut world = with_liars(&[0; 160], |_| false);
        world.members[LIARS].iter_mut().for_each(|liar| liar.lie = lie);
        let (shares, began) = (world.members[VICTIM].disk.files.len(), world.now);
        world.replace_disk(VICTIM);
        world.run_until(|world| world.members[VICTIM].disk.files.len() == shares);
        world.now - began
    });
    assert!(took <= usual, "its shares took {took:?}, and {usual:?} beside silent liars");
}

/// One honest validator's catalogues are as bare as the liars', and at first only those are heard. The blocks that have no
/// proof yet are all held in memory.
#[test]
fn one_who_is_fed_looks_for_a_certificate_before_it_holds_more_blocks_than_any_voter_did() {
    let mut world = World::certified_at(&[19, 2, 20, 20, 20, 18, 1], &[1; 200], |height| height % 2 == 0);
    (0..2).for_each(|id| world.members[id].disk.hidden = |_| true);
    world.are_certificates_hidden = true;
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > 200));
    for member in &mut world.members[2..6] {
        member.lie = |all| {
            refuse_catalogues(all);
            all.retain(|it| !matches!(it, Message::Word(..)));
        };
    }
    let fed = &mut world.members[6];
    (fed.disk.first, fed.disk.tip, fed.outlook.is_behind) = (1, 0, true);
    fed.disk.files.clear();
    world.start(6);
    world.run_until(|world| world.members[6].most_unproven > MAX_SLOTS_OF_TRANSFERS);
    world.run_for(20.0);
    let held = world.members[6].most_unproven;
    assert!(held <= MAX_SLOTS_OF_TRANSFERS + 4, "it holds {held} blocks");
    (2..6).for_each(|id| world.members[id].lie = |_| {});
    world.run_until(|world| world.members[6].disk.tip >= 190);
}

#[test]
fn but_it_is_not_stuck_if_there_is_none() {
    let mut world = World::certified_at(&[1; 5], &[1; 72], |height| height >= 68);
    (world.members[4].disk.tip, world.members[4].outlook.is_behind) = (0, true);
    world.run_until(|world| world.members[4].disk.tip >= 68);
}
