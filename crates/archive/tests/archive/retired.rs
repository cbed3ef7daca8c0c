//! Most of the founders have retired, and their keys have signed, coded and kept another history.

use tidewater_archive::{Answer, Question, Refusal};
use tidewater_chain::{FinalityProof, Height, ProofError};

use crate::handover::{admit, remove};
use crate::world::World;

const STAKES: [u64; 4] = [3, 1, 4, 2];
/// The founder who stays, with a sixth of the stake.
const STAYER: usize = 1;
const LEAVERS: [usize; 3] = [0, 2, 3];
const NEWCOMERS: std::ops::Range<usize> = 4..9;
/// The first two volumes are the ones that are forged.
const FORGED: Height = 8;

fn false_world() -> World {
    World::archived(&STAKES, &[7; FORGED as usize])
}

/// The new epoch has begun. Its newcomers have no share, and are yet to start.
fn after_the_retirement() -> World {
    let mut world = World::archived(&STAKES, &[5; FORGED as usize]);
    world.change([remove(0..1), remove(2..4), admit(4..9)].concat());
    world.test.chain.on_begun(1);
    world
}

/// The leavers have been released and are off, and every member has lost its shares of the first two volumes.
fn after_a_loss() -> World {
    let mut world = after_the_retirement();
    NEWCOMERS.for_each(|id| world.start(id));
    world.run_until(|world| LEAVERS.iter().all(|&id| world.stock(id).is_released()));
    LEAVERS.into_iter().for_each(|id| world.stop(id));
    for id in NEWCOMERS.chain([STAYER]) {
        world.members[id].disk.files.retain(|&volume, _| volume >= 2);
        world.start(id);
    }
    world
}

#[track_caller]
fn no_newcomer_takes_a_forged_block(world: &mut World) {
    world.run_for(30.0);
    for question in [Question::Block(1), Question::Proof(FORGED)] {
        assert_eq!(world.ask(4, question), Answer::Unavailable);
    }
    assert!(world.members[NEWCOMERS].iter().all(|it| it.disk.files.range(..2).next().is_none()));
}

#[track_caller]
fn gives_the_true_blocks(world: &mut World, id: usize) {
    for height in 1..=FORGED {
        let Answer::Block(block, _) = world.ask(id, Question::Block(height)) else {
            panic!("no block {height}")
        };
        assert!(block == *world.block(height), "block {height} is forged");
    }
}

#[track_caller]
fn all_newcomers_get_the_true_blocks(world: &mut World) {
    world.run_until(|world| world.members[NEWCOMERS].iter().all(|it| it.disk.files.range(..2).count() == 2));
    gives_the_true_blocks(world, 4);
}

#[test]
fn leavers_hand_over_only_the_volumes_that_hashes_tie_to_the_present() {
    let (mut world, forged) = (after_the_retirement(), false_world());
    world.run_for(10.0);
    let true_disks = Vec::from_iter(world.members[..4].iter().map(|it| it.disk.clone()));
    for (member, forger) in world.members.iter_mut().zip(&forged.members) {
        member.disk.files.extend(forger.disk.files.clone().into_iter().take(2));
        // An honest archivist would find that these do not lead to its next volume.
        member.disk.files.remove(&2);
    }
    (0..4).chain(NEWCOMERS).for_each(|id| world.start(id));
    no_newcomer_takes_a_forged_block(&mut world);

    for (id, disk) in true_disks.into_iter().enumerate() {
        world.members[id].disk = disk;
        world.start(id);
    }
    all_newcomers_get_the_true_blocks(&mut world);
}

/// A member offers the false volumes whole, and with or without a `share`. Then the true ones are restored at another.
fn a_member_offers_lost_volumes(has_share: bool) {
    let mut world = after_a_loss();
    let mut disk = false_world().members.swap_remove(STAYER).disk;
    disk.files.retain(|&volume, _| has_share && volume < 2);
    disk.rescued.extend((1..=FORGED).filter(|_| !has_share));
    world.members[STAYER].disk = disk;
    // It does not code them, so that they are to be had only block by block.
    world.members[STAYER].disk.damaged = if has_share { 0 } else { 1 };
    world.start(STAYER);
    no_newcomer_takes_a_forged_block(&mut world);

    world.members[8].disk.rescued.extend(1..=FORGED);
    all_newcomers_get_the_true_blocks(&mut world);
}

#[test]
fn lost_shares_are_not_remade_from_a_members_forged_remnants() {
    a_member_offers_lost_volumes(false);
}

#[test]
fn lost_volumes_take_no_headers_from_a_members_forged_catalogue() {
    a_member_offers_lost_volumes(true);
}

fn proof(of: &World, height: Height) -> FinalityProof {
    let block = of.block(height);
    FinalityProof { header: *block.header(), descendants: Vec::new(), finality: of.test.finality(block.id()) }
}

#[test]
fn the_tree_of_history_ties_a_restored_block_by_itself() {
    let mut world = after_a_loss();
    world.members[4].disk.has_history = true;
    let (mut archivist, disk) = (world.members[4].archivist.take().unwrap(), &world.members[4].disk);
    assert_eq!(archivist.admit(disk, &proof(&false_world(), 1)), Err(Refusal::Forged(1)));
    assert_eq!(archivist.admit(disk, &proof(&world, 1)), Ok(()));
}

#[test]
fn a_restored_block_of_a_retired_committee_passes_only_once_headers_lead_down_to_it() {
    let (mut world, forged) = (after_a_loss(), false_world());
    let (mut archivist, disk) = (world.members[4].archivist.take().unwrap(), &world.members[4].disk);
    for of in [&forged, &world] {
        assert_eq!(archivist.admit(disk, &proof(of, 1)), Err(Refusal::Unproven(ProofError::Untied)));
    }
    assert_eq!(archivist.tie_start(disk, 1), FORGED);
    for height in (1..=FORGED).rev() {
        assert_eq!(archivist.admit_header(disk, &proof(&forged, height)), Err(Refusal::Forged(height)));
        assert_eq!(archivist.admit_header(disk, &proof(&world, height)), Ok(()));
    }
    for height in 1..=FORGED {
        assert_eq!(archivist.admit(disk, &proof(&forged, height)), Err(Refusal::Forged(height)));
        assert_eq!(archivist.admit(disk, &proof(&world, height)), Ok(()));
    }
}

#[test]
fn a_forged_copy_of_the_shares_is_not_served_and_is_made_again() {
    let mut world = after_the_retirement();
    NEWCOMERS.for_each(|id| world.start(id));
    world.run_until(|world| LEAVERS.iter().all(|&id| world.stock(id).is_released()));
    let forged = false_world().members.swap_remove(STAYER).disk.files;
    world.members[STAYER].disk.files.extend(forged.into_iter().take(2));
    world.start(STAYER);
    world.run_for(0.1);
    assert!(
        world.members[STAYER].archivist.as_ref().unwrap().wanted(&world.members[STAYER].disk, 1).is_some()
    );
    let Answer::Proof(proof) = world.ask(STAYER, Question::Proof(1)) else { panic!("no proof") };
    assert_eq!(proof.header, *world.block(1).header());
    world.run_until(|world| world.shortfall(STAYER).is_none());
    gives_the_true_blocks(&mut world, STAYER);
}

/// It has just leapt over the retirement, so its files are to be handed on, and it is to gain shares.
#[test]
fn shares_that_are_not_tied_yet_are_neither_served_nor_replaced() {
    let mut world = after_the_retirement();
    let before = world.members[STAYER].disk.files[&0].clone();
    let disk = &mut world.members[STAYER].disk;
    disk.leap(disk.tip, disk.tip);
    disk.untied_below = FORGED + 1;
    NEWCOMERS.for_each(|id| world.start(id));
    world.run_for(0.1);
    let word = world.word_of(STAYER, 0);
    assert!(
        matches!(word, tidewater_archive::Message::WordIn(0, word, _) if word.share.is_none()),
        "{word:?}"
    );
    world.run_for(40.0);
    assert!(world.shortfall(STAYER).is_some() && world.members[STAYER].disk.files[&0] == before);
    world.members[STAYER].disk.untied_below = 0;
    world.run_until(|world| world.shortfall(STAYER).is_none());
    gives_the_true_blocks(&mut world, STAYER);
}

#[track_caller]
fn finds_the_third_block(world: &mut World, question: Question) {
    assert!(matches!(world.ask(4, question), Answer::Block(block, _) if block == *world.block(3)));
}

/// Hashes tie a catalogue's headers, but its index and its cells only by way of all the volume's transfers.
#[test]
fn leavers_that_lie_before_their_release_cannot_hide_a_transfer() {
    let mut world = World::new(&STAKES, &[5; FORGED as usize]);
    world.members.iter_mut().for_each(|it| it.disk.has_false_bodies = true);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > FORGED));
    world.change([remove(0..4), admit(4..9)].concat());
    world.test.chain.on_begun(1);
    NEWCOMERS.for_each(|id| world.start(id));
    world.run_for(60.0);
    let question = Question::Transfer { id: world.block(3).body().ids()[0], expires: 3, before: FORGED + 1 };
    assert_ne!(world.ask(4, question), Answer::Absent, "a paid transfer is absent");
    assert!(world.members[NEWCOMERS].iter().all(|it| it.disk.files.range(..2).next().is_none()));
    assert!(!world.stock(0).is_released());

    world.members[8].disk.has_false_bodies = false;
    world.members[8].disk.rescued.extend(1..=FORGED);
    all_newcomers_get_the_true_blocks(&mut world);
    finds_the_third_block(&mut world, question);
}

#[test]
fn a_volume_that_only_leavers_vouch_for_is_searched_block_by_block() {
    let mut world = World::archived(&STAKES, &[5; FORGED as usize]);
    world.change([remove(0..4), admit(4..14)].concat());
    world.test.chain.on_begun(1);
    for id in 4..14 {
        // They answer calls, but make no shares.
        world.members[id].outlook.is_behind = true;
        world.members[id].disk.space = |_| tidewater_archive::Space::Exhausted;
        world.start(id);
    }
    let question = |id| Question::Transfer { id, expires: 3, before: FORGED + 1 };
    let paid = question(world.block(3).body().ids()[0]);
    finds_the_third_block(&mut world, paid);
    assert_eq!(world.ask(4, question(tidewater_chain::Hash::ZERO)), Answer::Absent);
    assert!(world.members[4..].iter().all(|it| !it.disk.files.contains_key(&0)));
}

#[test]
fn ties_make_a_long_hand_over_take_under_twice_as_long() {
    let [before, after] = [0, 1].map(|begun| {
        let mut world = World::archived(&STAKES, &[1; 400]);
        world.change([remove(0..4), admit(4..9)].concat());
        world.test.chain.on_begun(begun);
        let start = world.now;
        NEWCOMERS.for_each(|id| world.start(id));
        world.run_until(|world| world.stock(0).is_released());
        world.now - start
    });
    assert!(after < 2 * before, "{after:?}, and {before:?} before the retirement");
}

/// The retired keys have led a founder who stays, and has over a fifth, into their `forged` world. It answers first.
fn a_new_disk_asks_a_misled_member(mut forged: World) {
    let mut world = World::archived(&STAKES, &[5; FORGED as usize]);
    world.change([remove(0..1), remove(2..3), admit(4..8)].concat());
    world.test.chain.on_begun(1);
    (4..8).for_each(|id| world.start(id));
    world.run_until(|world| [0, 2].iter().all(|&id| world.stock(id).is_released()));
    (0..8).for_each(|id| world.stop(id));
    world.members[3] = forged.members.swap_remove(3);
    world.replace_disk(STAYER);
    world.run_for(5.0);
    if let Answer::Proof(proof) = world.ask(STAYER, Question::Proof(1)) {
        assert!(proof.header == *world.block(1).header(), "it gives the misled member's forgery");
    }
    (4..8).for_each(|id| world.start(id));
    world.run_for(30.0);
    gives_the_true_blocks(&mut world, STAYER);
}

/// A known issue.
#[test]
#[should_panic(expected = "it gives the misled member's forgery")]
fn a_member_that_has_missed_the_retirement_attests_no_volume() {
    a_new_disk_asks_a_misled_member(false_world());
}

/// The same issue.
#[test]
#[should_panic(expected = "it gives the misled member's forgery")]
fn a_member_that_has_followed_a_forged_change_attests_no_volume() {
    let mut forged = false_world();
    forged.change(vec![tidewater_chain::Change::SetStake { member: 3, stake: 3 }]);
    forged.test.chain.on_begun(1);
    forged.run_for(30.0);
    a_new_disk_asks_a_misled_member(forged);
}
