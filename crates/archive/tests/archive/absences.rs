//! Silent sets that change, disks that are replaced and committees that change: single cases, and a seeded model of all together.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_archive::{Answer, Message, Question, Run, ShareId, Space, Volume};
use tidewater_chain::testing::entry;
use tidewater_chain::{Change, Height, Member, Stake};

use crate::handover::remove;
use crate::world::{WINDOW, World};

/// So many shards decode, in committees of up to 21.
const NEEDED: usize = 32;

fn young(stakes: &[Stake]) -> World {
    World::sharded(stakes, &[2; 8])
}

fn running(world: &World) -> Vec<usize> {
    (0..world.members.len()).filter(|&id| world.members[id].archivist.is_some()).collect()
}

/// Adds so many `blocks`, and waits until those who run have dropped all that they need not retain.
#[track_caller]
pub(crate) fn grow(world: &mut World, blocks: Height) {
    world.extend(blocks);
    let has_dropped = |world: &World, id: usize| {
        let disk = &world.members[id].disk;
        disk.first + WINDOW + 4 > disk.tip
    };
    world.run_until(|world| running(world).into_iter().all(|id| has_dropped(world, id)));
}

#[track_caller]
fn run_until_whole(world: &mut World, ids: &[usize]) {
    world.run_until(|world| ids.iter().all(|&id| world.shortfall(id).is_none()));
}

fn shards(world: &World, id: usize, volume: Volume) -> BTreeSet<ShareId> {
    let member = &world.members[id];
    member.archivist.as_ref().map(|it| it.shares(&member.disk, volume)).unwrap_or_default()
}

fn stake(world: &World, id: usize) -> Stake {
    world.test.chain.latest_epoch().committee.stake(id as u16)
}

fn total(world: &World) -> Stake {
    world.test.chain.latest_epoch().committee.total()
}

/// Whether those who run could decode `volume` without any of them who have 40% of the stake. It tries every such loss.
fn outlasts_losses(world: &World, volume: Volume) -> bool {
    let bits = |id| shards(world, id, volume).into_iter().map(|it| 1_u128 << it).sum::<u128>();
    let holders = running(world).into_iter().map(|id| (stake(world, id), bits(id)));
    let outcomes = holders.fold(vec![(0, 0)], |outcomes, (stake, bits)| {
        let both = outcomes.into_iter().flat_map(|(lost, left)| [(lost + stake, left), (lost, left | bits)]);
        both.filter(|(lost, _)| 100 * lost <= 40 * total(world)).collect()
    });
    outcomes.into_iter().all(|(_, left)| left.count_ones() as usize >= NEEDED)
}

/// The first two members are gone for good, and the volumes before the fifth have been dropped on adopted shards.
fn excused() -> World {
    let mut world = young(&[15, 15, 10, 10, 10, 40]);
    (0..2).for_each(|id| world.stop(id));
    grow(&mut world, 8);
    world
}

#[test]
fn disks_that_are_replaced_in_turn_on_the_word_whole_lose_no_block() {
    let mut world = excused();
    for id in 2..6 {
        world.replace_disk(id);
        run_until_whole(&mut world, &[2, 3, 4, 5]);
        assert!(
            (0..4).all(|volume| outlasts_losses(&world, volume)),
            "{id} is whole without its adopted shards"
        );
    }
}

#[test]
fn adopted_shards_are_remade_below_volumes_that_have_none() {
    let mut world = excused();
    (0..2).for_each(|id| world.start(id));
    // They code the later volumes, but never get the earlier ones.
    for id in 0..2 {
        world.members[id].disk.first = 17;
        world.members[id].lie = |all| all.retain(|it| !matches!(it, Message::Want { .. }));
    }
    world.run_for(5.0);
    grow(&mut world, 40);
    (0..2).for_each(|id| world.stop(id));
    let before = shards(&world, 2, 0);
    world.replace_disk(2);
    world.run_for(200.0);
    assert!(shards(&world, 2, 0).is_superset(&before));
}

#[test]
fn an_old_copy_of_the_shares_is_not_whole_until_it_has_the_adopted_shards() {
    let mut world = young(&[15, 15, 10, 10, 10, 40]);
    (0..2).for_each(|id| world.stop(id));
    world.run_for(10.0);
    let copy = world.members[2].disk.files.clone();
    grow(&mut world, 0);
    let adopted = shards(&world, 2, 0);
    world.members[2].disk.files = copy;
    world.start(2);
    run_until_whole(&mut world, &[2]);
    assert_eq!(shards(&world, 2, 0), adopted);
}

/// Validator `id` starts, and `peer` is paused for the next 15 seconds.
fn start_beside_a_paused_peer(world: &mut World, id: usize, peer: usize) {
    let paused = world.members[peer].archivist.take();
    world.start(id);
    world.run_for(15.0);
    world.members[peer].archivist = paused;
    world.run_for(5.0);
}

#[track_caller]
fn drop_early_volumes(world: &mut World) {
    world.run_until(|world| running(world).into_iter().all(|id| world.members[id].disk.first > 8));
    assert!(early_volumes_outlast_losses(world), "blocks are dropped too soon");
}

fn early_volumes_outlast_losses(world: &World) -> bool {
    (0..2).all(|volume| outlasts_losses(world, volume))
}

/// Each founder's part of the newcomer's shards is the very ones that it had to hand on.
fn beside_a_dead_newcomer() -> World {
    let mut world = young(&[30, 24, 16]);
    world.members.iter_mut().for_each(|it| it.disk.room = Height::MAX);
    world.run_for(10.0);
    world.change(vec![admit(3, 30)]);
    world.members.iter_mut().for_each(|it| it.disk.room = 0);
    drop_early_volumes(&mut world);
    world
}

#[test]
fn shards_that_were_kept_for_a_dead_newcomer_are_remade() {
    let mut world = beside_a_dead_newcomer();
    world.members[0].disk.files.clear();
    world.start(0);
    run_until_whole(&mut world, &[0, 1, 2]);
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// Validator `id` answers again, but gets none of the shards that it lacks.
fn return_without_shards(world: &mut World, id: usize) {
    world.members[id].lie = |all| all.retain(|it| !matches!(it, Message::Want { .. } | Message::Appeal));
    world.replace_disk(id);
    world.run_for(5.0);
}

#[test]
fn shards_that_were_kept_for_a_newcomer_are_remade_though_it_is_back_without_them() {
    let mut world = beside_a_dead_newcomer();
    return_without_shards(&mut world, 3);
    world.members[0].disk.files.clear();
    world.start(0);
    run_until_whole(&mut world, &[0, 1, 2]);
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// The first has put back a copy of its shares from before the last was excused, and is yet to start. Also gives the shards that it had.
fn with_an_old_copy() -> (World, BTreeSet<ShareId>) {
    let mut world = young(&[30, 22, 18, 30]);
    world.stop(3);
    world.run_for(10.0);
    let copy = world.members[0].disk.files.clone();
    drop_early_volumes(&mut world);
    let adopted = shards(&world, 0, 0);
    world.members[0].disk.files = copy;
    (world, adopted)
}

/// Pauses `peer` for so many `seconds`. If validator `id` says meanwhile that it is whole, it must have the `adopted` shards.
#[track_caller]
fn pause_beside(world: &mut World, (id, adopted): (usize, &BTreeSet<ShareId>), peer: usize, seconds: u32) {
    let paused = world.members[peer].archivist.take();
    for _ in 0..seconds {
        world.run_for(1.0);
        let is_true = world.shortfall(id).is_some() || shards(world, id, 0).is_superset(adopted);
        assert!(is_true, "it is whole without its adopted shards");
    }
    world.members[peer].archivist = paused;
}

#[test]
fn an_old_copy_of_the_shares_is_not_whole_while_a_peer_that_knows_better_stays_silent() {
    for is_the_excused_back in [false, true] {
        let (mut world, adopted) = with_an_old_copy();
        is_the_excused_back.then(|| return_without_shards(&mut world, 3));
        world.start(0);
        pause_beside(&mut world, (0, &adopted), 1, 150);
        run_until_whole(&mut world, &[0, 1, 2]);
        assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
    }
}

#[test]
fn an_old_copy_of_the_shares_gets_its_adopted_shards_from_a_peer_that_returns_twice() {
    let (mut world, _) = with_an_old_copy();
    let paused = world.members[1].archivist.take();
    world.start(0);
    for _ in 0..2 {
        world.run_for(15.0);
        world.inject(1, 0, Message::HowFar);
    }
    world.run_for(15.0);
    world.members[1].archivist = paused;
    world.run_for(5.0);
    run_until_whole(&mut world, &[0, 1, 2]);
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

#[test]
fn a_new_disk_is_not_whole_with_a_silent_peers_shards_in_place_of_its_adopted_ones() {
    let mut world = young(&[20, 15, 15, 15, 15, 20]);
    [1, 4].into_iter().for_each(|id| world.stop(id));
    drop_early_volumes(&mut world);
    for (id, peer) in [(2, 3), (3, 2)] {
        let adopted = shards(&world, id, 0);
        world.members[id].disk.files.clear();
        world.start(id);
        pause_beside(&mut world, (id, &adopted), peer, 150);
        run_until_whole(&mut world, &[0, 2, 3, 5]);
        assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
    }
}

/// Nobody has adopted anything, and the one peer that answers shows that.
#[test]
fn a_large_validator_that_restarts_while_a_third_is_down_is_whole() {
    for stakes in [[40, 30, 30], [34, 33, 33], [70, 5, 25]] {
        let mut world = young(&stakes);
        grow(&mut world, 8);
        world.stop(2);
        let before = world.members[0].disk.published;
        world.start(0);
        run_until_whole(&mut world, &[0]);
        assert_eq!(world.members[0].disk.published, before);
    }
}

/// With its own stake 48% is heard, of which peers that name the volumes are 18%.
#[test]
fn an_old_copy_of_the_shares_gets_its_adopted_shards_though_a_peer_is_paused_at_the_start() {
    let (mut world, _) = with_an_old_copy();
    start_beside_a_paused_peer(&mut world, 0, 1);
    run_until_whole(&mut world, &[0, 1, 2]);
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// In this order of members, each one's part falls on the paused one's shards.
#[test]
fn adopted_shards_are_remade_though_a_peer_is_paused_meanwhile() {
    let mut world = young(&[20, 15, 15, 15, 15, 20]);
    [1, 4].into_iter().for_each(|id| world.stop(id));
    drop_early_volumes(&mut world);
    for (id, peer) in [(2, 3), (3, 2)] {
        world.members[id].disk.files.clear();
        start_beside_a_paused_peer(&mut world, id, peer);
        run_until_whole(&mut world, &[0, 2, 3, 5]);
    }
    assert!(early_volumes_outlast_losses(&world), "it is whole without its adopted shards");
}

/// Release 0.4.0 does not say for which volumes it has adopted.
#[test]
fn adopted_shards_are_remade_among_peers_that_name_them_only_in_roll_calls() {
    let mut world = excused();
    name_only_in_roll_calls(&mut world, 0..6);
    world.replace_disk(2);
    run_until_whole(&mut world, &[2]);
    assert!((0..4).all(|volume| outlasts_losses(&world, volume)));
}

/// These members answer as release 0.4.0 does.
fn name_only_in_roll_calls(world: &mut World, ids: std::ops::Range<usize>) {
    ids.for_each(|id| world.members[id].lie = |all| all.retain(|it| !matches!(it, Message::Adopted(_))));
}

#[test]
fn an_old_copy_gets_its_adopted_shards_among_peers_that_name_none_though_the_excused_is_back() {
    let (mut world, adopted) = with_an_old_copy();
    name_only_in_roll_calls(&mut world, 1..3);
    return_without_shards(&mut world, 3);
    world.start(0);
    run_until_whole(&mut world, &[0]);
    assert_eq!(shards(&world, 0, 0), adopted, "it is whole without its adopted shards");
    world.stop(3);
    assert!(early_volumes_outlast_losses(&world));
}

#[test]
fn an_old_copy_gets_its_adopted_shards_though_a_peer_that_has_adopted_is_still_reading_its_labels() {
    let mut world = young(&[35, 18, 17, 30]);
    world.stop(3);
    world.run_for(10.0);
    let copy = world.members[0].disk.files.clone();
    drop_early_volumes(&mut world);
    let adopted = shards(&world, 0, 0);
    world.members[0].disk.files = copy;
    world.members[1].lie = LIES[1];
    return_without_shards(&mut world, 3);
    world.start(0);
    run_until_whole(&mut world, &[0]);
    assert_eq!(shards(&world, 0, 0), adopted, "it is whole without its adopted shards");
}

#[test]
fn an_upgrade_in_turn_leaves_each_whole_without_adopting_and_dropping_goes_on() {
    let mut world = young(&[30, 22, 18, 30]);
    name_only_in_roll_calls(&mut world, 0..4);
    grow(&mut world, 8);
    for id in 0..4 {
        let before = shards(&world, id, 0);
        world.members[id].lie = |_| {};
        world.start(id);
        run_until_whole(&mut world, &[id]);
        assert_eq!(shards(&world, id, 0), before);
        grow(&mut world, 8);
    }
}

#[test]
fn dropping_goes_on_when_one_silent_validator_returns_and_another_goes() {
    let mut world = young(&[14, 14, 7, 8, 7, 7, 14]);
    (3..6).for_each(|id| world.stop(id));
    grow(&mut world, 8);
    world.start(5);
    world.stop(2);
    grow(&mut world, 40);
}

/// What a liar may make of what it says about adopted shards. It keeps and reads its own.
const LIES: [fn(&mut Vec<Message>); 4] = [
    |all| all.retain(|it| !matches!(it, Message::Adopted(_) | Message::Standing(_))),
    |all| each_report(all, None),
    |all| each_report(all, Some(vec![0..Volume::MAX; 1])),
    |all| {
        each_report(all, Some(Vec::new()));
        if let [Message::Extras(_, runs) | Message::AuditedExtras(.., runs)] = &mut all[..] {
            runs.push(Run { first: runs[0].shares().end, count: 96 });
        }
    },
];

fn each_report(all: &mut [Message], ranges: Option<Vec<std::ops::Range<Volume>>>) {
    if let [Message::Adopted(told)] = all {
        *told = ranges;
    }
}

#[test]
fn liars_beside_the_excused_keep_nobody_from_being_whole() {
    for lie in LIES {
        let (mut world, before) = with_a_new_disk_beside_a_liar(lie);
        run_until_whole(&mut world, &[3]);
        assert!(shards(&world, 3, 0).len() >= before.len());
    }
}

/// Also gives the shards that the old disk had.
fn with_a_new_disk_beside_a_liar(lie: fn(&mut Vec<Message>)) -> (World, BTreeSet<ShareId>) {
    let mut world = young(&[15, 15, 19, 10, 20, 21]);
    (0..2).for_each(|id| world.stop(id));
    grow(&mut world, 8);
    let before = shards(&world, 3, 0);
    world.members[2].lie = lie;
    world.replace_disk(3);
    (world, before)
}

/// It cannot be told from an honest peer that is paused, and has the very shards that seem to be vacant.
#[test]
fn a_silent_liar_beside_the_excused_keeps_nobody_from_adopting() {
    let (mut world, before) = with_a_new_disk_beside_a_liar(Vec::clear);
    world.run_until(|world| shards(world, 3, 0).len() >= before.len());
    pause_beside(&mut world, (3, &before), 2, 30);
    world.members[2].lie = |_| {};
    run_until_whole(&mut world, &[3]);
    assert!((0..4).all(|volume| outlasts_losses(&world, volume)));
}

/// A known issue. Peers would have to record who has adopted what.
#[test]
#[should_panic(expected = "it is not whole with its own shards")]
fn a_silent_liar_beside_the_excused_keeps_nobody_from_being_whole() {
    let (mut world, before) = with_a_new_disk_beside_a_liar(Vec::clear);
    world.run_for(300.0);
    let is_whole = world.shortfall(3).is_none() && shards(&world, 3, 0).is_superset(&before);
    assert!(is_whole, "it is not whole with its own shards");
}

/// No more are silent than could be excused, so nobody can tell which of them has adopted shards.
#[test]
fn disks_that_are_replaced_beside_a_small_silent_peer_outlast_losses_when_it_returns() {
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (dead, mut stakes) = (rng.random_range(21..33), Vec::new());
        let paused = rng.random_range(1..=33 - dead);
        while let left @ 1.. = 100 - dead - paused - stakes.iter().sum::<Stake>() {
            stakes.push(rng.random_range(5..25).min(left));
        }
        let places = [rng.random_range(0..=stakes.len()), rng.random_range(0..=stakes.len() + 1)];
        stakes.insert(places[0], dead);
        stakes.insert(places[1], paused);
        let mut world = young(&stakes);
        world.stop(places[0] + usize::from(places[1] <= places[0]));
        drop_early_volumes(&mut world);
        let mut paused = world.members[places[1]].archivist.take();
        let mut ids = running(&world);
        ids.shuffle(&mut rng);
        for &id in ids.iter().filter(|&&it| stakes[it] <= 25) {
            world.replace_disk(id);
            run_until_whole(&mut world, &ids);
            world.members[places[1]].archivist = paused;
            assert!(early_volumes_outlast_losses(&world), "seed {seed}: {id} of {stakes:?}");
            paused = world.members[places[1]].archivist.take();
        }
    }
}

#[test]
fn liars_cannot_make_a_restarted_validator_adopt() {
    let mut world = young(&[15, 15, 19, 10, 20, 21]);
    grow(&mut world, 8);
    (0..2).for_each(|id| world.stop(id));
    world.members[2].lie = LIES[2];
    let before = world.members[3].disk.published;
    world.start(3);
    run_until_whole(&mut world, &[3]);
    assert_eq!(world.members[3].disk.published, before);
}

fn admit(id: usize, stake: Stake) -> Change {
    Change::Admit(Member { stake, entry: entry(id as u16) })
}

#[test]
fn a_whole_copy_brings_blocks_back_after_all_have_restarted_beside_a_former_committee() {
    let mut world = World::sharded(&[10; 6], &[2; 8]);
    world.members[0].disk.room = Height::MAX;
    world.change((6..10).map(|id| admit(id, 58)).collect());
    (6..10).for_each(|id| (world.members[id].disk.room = 0, world.start(id)).1);
    world.run_until(|world| world.members[1..].iter().all(|it| it.disk.first > 8));
    world.run_until(|world| (0..10).all(|id| world.stock(id).handed_on().is_none()));
    world.run_for(60.0);
    (6..10).for_each(|id| world.members[id].disk.files.retain(|&volume, _| volume > 1));
    (0..10).for_each(|id| world.start(id));
    (1..=8).for_each(|height| world.check(6, Question::Block(height), height));
    run_until_whole(&mut world, &Vec::from_iter(0..10));
}

#[test]
fn a_whole_copy_brings_blocks_back_after_leavers_have_stopped_early() {
    let mut world = World::sharded(&[1, 4, 4, 4, 4, 4, 4, 19, 19, 19, 19], &[2; 8]);
    world.members[0].disk.room = Height::MAX;
    world.run_until(|world| world.members[1..].iter().all(|it| it.disk.first > 8));
    (7..11).for_each(|id| world.stop(id));
    world.change(remove(7..11));
    (1..=8).for_each(|height| world.check(1, Question::Block(height), height));
    run_until_whole(&mut world, &Vec::from_iter(0..7));
}

#[test]
fn a_whole_copy_gives_a_block_while_too_few_answer_to_show_a_loss() {
    let mut world = World::sharded(&[1, 9, 30, 30, 30], &[2; 8]);
    world.members[0].disk.room = Height::MAX;
    world.run_until(|world| world.members[1..].iter().all(|it| it.disk.first > 8));
    (2..5).for_each(|id| world.stop(id));
    world.check(1, Question::Block(1), 1);
}

/// Each lacks some shard of the run that is now due to it.
#[test]
fn old_copies_of_the_shares_give_a_block_though_their_holders_runs_have_grown() {
    let mut world = World::sharded(&[1; 10], &[2; 8]);
    world.run_until(|world| world.members.iter().all(|it| it.disk.first > 8));
    let copies = Vec::from_iter(world.members.iter().map(|it| it.disk.files[&0].clone()));
    world.change([0, 2, 4, 6, 8].into_iter().flat_map(|id| remove(id..id + 1)).collect());
    world.run_for(1.0);
    world.run_until(|world| (0..10).all(|id| world.stock(id).handed_on().is_none()));
    (0..10).step_by(2).for_each(|id| world.stop(id));
    world.stop(7);
    for id in [1, 3] {
        world.members[id].disk.files.insert(0, copies[id].clone());
        world.members[id].disk.space = |_| Space::Exhausted;
        world.start(id);
    }
    world.stop(5);
    world.run_for(3.0);
    world.check(9, Question::Block(1), 1);
}

/// Operators who follow the guide, on a chain whose silent members and committee keep changing.
struct Model {
    world: World,
    rng: ChaCha8Rng,
    liar: Option<usize>,
    /// The volumes whose last blocks went on adopted shards.
    adopted: BTreeSet<Volume>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stakes = Vec::from_iter((0..rng.random_range(6..10)).map(|_| rng.random_range(5..20)));
        let mut world = young(&stakes);
        let liar = (0..stakes.len()).find(|&id| 5 * stakes[id] < total(&world) && rng.random());
        liar.into_iter().for_each(|id| world.members[id].lie = *LIES.choose(&mut rng).unwrap());
        Self { world, rng, liar, adopted: BTreeSet::new() }
    }

    fn dropped(&self) -> Volume {
        running(&self.world).into_iter().map(|id| self.world.members[id].disk.first / 4).min().unwrap()
    }

    /// Whether blocks go, and adopted shards too, on the word of those who run.
    fn is_most_up(&self) -> bool {
        let up: Stake = running(&self.world).into_iter().map(|id| stake(&self.world, id)).sum();
        100 * up >= 80 * total(&self.world)
    }

    fn describe(&self, volume: Volume) -> String {
        let holder = |id| {
            format!("{id} with stake {} has {:?}", stake(&self.world, id), shards(&self.world, id, volume))
        };
        format!(
            "of volume {volume}:\n{}",
            Vec::from_iter((0..self.world.members.len()).map(holder)).join("\n")
        )
    }

    fn wait_until_whole(&mut self) {
        let ids = running(&self.world);
        run_until_whole(&mut self.world, &ids);
    }

    /// Those who return do so first, and are whole before others go. Up to 33% is silent then.
    fn change_the_silent(&mut self) {
        let mut ids = Vec::from_iter(0..self.world.members.len());
        ids.shuffle(&mut self.rng);
        let (mut room, mut silent) = (33 * total(&self.world) / 100, Vec::new());
        for id in ids {
            if let Some(left) = room.checked_sub(stake(&self.world, id)) {
                room = left;
                silent.push(id);
            } else if self.world.members[id].archivist.is_none() {
                self.world.start(id);
            }
        }
        self.wait_until_whole();
        grow(&mut self.world, 0);
        if self.is_most_up() {
            self.adopted.clear();
        }
        silent.into_iter().for_each(|id| self.world.stop(id));
    }

    fn grow(&mut self) {
        let before = self.dropped();
        grow(&mut self.world, 8);
        let (world, dropped) = (&self.world, before..self.dropped());
        let is_most_up = self.is_most_up();
        self.adopted.extend(dropped.clone().filter(|_| !is_most_up));
        dropped.for_each(|volume| assert!(outlasts_losses(world, volume), "{volume} is dropped too soon"));
    }

    /// Whatever outlasted losses before must do so again as soon as all say that they are whole.
    fn replace_a_disk(&mut self) {
        self.wait_until_whole();
        let safe = Vec::from_iter((0..self.dropped()).filter(|&it| outlasts_losses(&self.world, it)));
        let id = *running(&self.world).choose(&mut self.rng).unwrap();
        self.world.replace_disk(id);
        self.wait_until_whole();
        // Others may outlast them by luck, though 80% no longer runs.
        let is_owed = |volume: &Volume| self.adopted.contains(volume) || self.is_most_up();
        for volume in safe.into_iter().filter(is_owed) {
            assert!(outlasts_losses(&self.world, volume), "{id} is whole, but {}", self.describe(volume));
        }
    }

    /// The silent stay under a third, for only a member that runs gains stake.
    fn change_the_committee(&mut self) {
        let (next, ids) = (self.world.members.len(), running(&self.world));
        let id = *ids.iter().find(|&&id| Some(id) != self.liar).unwrap();
        let raise = Change::SetStake { member: id as u32, stake: stake(&self.world, id) + 6 };
        let is_admission = self.rng.random();
        self.world.change(vec![if is_admission { admit(next, 9) } else { raise }]);
        is_admission.then(|| self.world.start(next));
        self.grow();
    }

    /// Whatever is lost now, a block comes if those who are left have enough shards of it, or one has it whole.
    fn lose_disks(&mut self) {
        let (mut ids, dropped) = (running(&self.world), self.dropped());
        ids.shuffle(&mut self.rng);
        let lost = self.rng.random_range(1..ids.len());
        let restored = self.rng.random_range(0..dropped);
        self.world.members[ids[lost]].disk.rescued.extend(4 * restored + 1..=4 * restored + 4);
        println!("{:?} lose their disks, and {} has volume {restored} whole", &ids[..lost], ids[lost]);
        ids[..lost].iter().for_each(|&id| self.world.replace_disk(id));
        let decodes = |&volume: &Volume| {
            BTreeSet::from_iter(ids.iter().flat_map(|&id| shards(&self.world, id, volume))).len() >= NEEDED
        };
        let volumes = Vec::from_iter((0..dropped).filter(decodes));
        for volume in Vec::from_iter(volumes.choose_multiple(&mut self.rng, 8).copied().chain([restored])) {
            let (id, height) = (*ids.choose(&mut self.rng).unwrap(), 4 * volume + 1);
            let comes = |_| matches!(self.world.ask(id, Question::Block(height)), Answer::Block(..));
            assert!((0..4).any(comes), "{id} cannot give block {height} {}", self.describe(volume));
        }
    }

    fn play(&mut self) {
        self.change_the_silent();
        self.grow();
        for _ in 0..6 {
            let step = self.rng.random_range(0..4);
            println!("step {step} with {:?} running, at {:?}", running(&self.world), self.world.now);
            match step {
                0 => self.change_the_silent(),
                1 => self.grow(),
                2 => self.replace_a_disk(),
                _ => self.change_the_committee(),
            }
        }
        self.lose_disks();
    }
}

fn play(seeds: std::ops::Range<u64>) {
    let fails = |&seed: &u64| {
        println!("seed {seed}");
        std::panic::catch_unwind(|| Model::new(seed).play())
            .inspect_err(|_| println!("seed {seed} fails"))
            .is_err()
    };
    assert_eq!(Vec::from_iter(seeds.filter(fails)), [0; 0], "these seeds fail");
}

#[test]
fn blocks_are_dropped_and_outlast_replaced_disks_while_the_silent_and_the_committee_change() {
    play(0..12);
    // One member with under a fifth of the stake has enough shards.
    play(223..224);
}

#[test]
#[ignore = "it takes minutes"]
fn the_same_holds_for_many_more_seeds() {
    std::thread::scope(|scope| {
        (0..4).for_each(|part| _ = scope.spawn(move || play(100 * part + 12..100 * part + 60)))
    });
}
