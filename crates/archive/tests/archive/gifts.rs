//! Peers share the remaking: what that saves, and what liars can do with it.

use std::time::Duration;

use tidewater_archive::{Message, Outlook, Parcel, Question, Volume};
use tidewater_chain::{Stake, ValidatorId};

use crate::world::World;

const VOLUMES: Volume = 64;
/// The first three hold 19%, and the next three another 19%.
const STAKES: [Stake; 16] = [1; 16];
const LAST: usize = 15;

/// 66 MB of history, which takes half a minute alone at the least pace.
fn archived() -> World {
    World::archived(&STAKES, &[1_600; 4 * VOLUMES as usize])
}

fn sent_bytes(world: &World) -> usize {
    world.members.iter().map(|member| member.sent_bytes).sum()
}

/// Empties the disks of so many of the last validators, whose lines allow only the least pace. Gives the seconds until all
/// have the very same shares again. `liars` is called ten times a second.
fn remade_in(world: &mut World, empty: usize, mut liars: impl FnMut(&mut World)) -> f64 {
    let (ids, began_at) = (STAKES.len() - empty..STAKES.len(), world.now);
    let sound = Vec::from_iter(world.members.iter().map(|member| member.disk.files.clone()));
    for id in ids.clone() {
        world.replace_disk(id);
        world.members[id].outlook.has_queues = true;
    }
    world.run_until(|world| {
        liars(world);
        for id in ids.clone() {
            let files = &world.members[id].disk.files;
            let is_true = files.iter().all(|(volume, file)| *file == sound[id][volume]);
            assert!(is_true && (files.len() == sound[id].len() || world.shortfall(id).is_some()));
        }
        ids.clone().all(|id| world.shortfall(id).is_none())
    });
    (world.now - began_at).as_secs_f64()
}

/// The same, with nobody's help.
fn remade_alone_in(world: &mut World) -> f64 {
    world.members[LAST].lie = |all| all.retain(|it| *it != Message::Appeal);
    let seconds = remade_in(world, 1, |_| {});
    world.members[LAST].lie = |_| {};
    seconds
}

#[test]
fn peers_make_most_of_the_shares_of_one_who_has_lost_its_disk_or_of_several_at_once() {
    let mut world = archived();
    let taken_in = |world: &mut World| std::mem::take(&mut world.members[LAST].received_bytes);
    let (alone, bytes_alone) = (remade_alone_in(&mut world), taken_in(&mut world));
    let (one, bytes) = (remade_in(&mut world, 1, |_| {}), taken_in(&mut world));
    assert!(2 * bytes < bytes_alone, "it takes in {bytes_alone} bytes alone, and {bytes} with help");
    let four = remade_in(&mut world, 4, |_| {});
    assert!(one < 0.7 * alone && four < 0.8 * alone, "{alone} s alone, {one} s with help, {four} s for four");
}

/// The liars say that they have made what it lacks. They feign empty disks, and accept only what it has already.
#[test]
fn they_do_so_while_a_fifth_lies_and_a_fifth_is_gone() {
    let mut world = archived();
    let alone = remade_alone_in(&mut world);
    (0..6).for_each(|id| world.stop(id));
    let helped = remade_in(&mut world, 1, |world| {
        let (held, lacking): (Vec<_>, _) =
            (0..VOLUMES).rev().partition(|volume| world.members[LAST].disk.files.contains_key(volume));
        (0..3)
            .zip(lacking)
            .for_each(|(liar, it)| world.inject(liar, LAST as ValidatorId, Message::Ready(it)));
        feign_empty_disks(world, 3, held);
    });
    assert!(helped < 0.9 * alone, "{alone} s alone, and {helped} s with help");
}

/// So many of the first validators appeal to all, and accept these `volumes` unseen.
fn feign_empty_disks(world: &mut World, liars: ValidatorId, volumes: Vec<Volume>) {
    for (liar, to) in (0..liars).flat_map(|liar| (0..=LAST as ValidatorId).map(move |to| (liar, to))) {
        world.inject(liar, to, Message::Appeal);
        volumes.iter().for_each(|&volume| world.inject(liar, to, Message::Accept(volume)));
    }
}

#[test]
fn no_false_gift_is_kept_and_none_is_waited_for_though_every_donor_lies() {
    let mut world = archived();
    let alone = remade_alone_in(&mut world);
    for (id, member) in world.members[..LAST].iter_mut().enumerate() {
        member.lie = match id % 3 {
            0 => |all| spoil(all.first_mut()),
            1 => |all| spoil(all.last_mut()),
            _ => |all| all.retain(|it| !matches!(it, Message::Chunk { parcel: Parcel::Gift(_), .. })),
        };
    }
    let cheated = remade_in(&mut world, 1, |_| {});
    assert!(cheated < 1.1 * alone, "{alone} s alone, and {cheated} s among cheats");
}

/// A gift's first chunk ends in a cell, and its last in the path.
fn spoil(message: Option<&mut Message>) {
    if let Some(Message::Chunk { parcel: Parcel::Gift(_), bytes, .. }) = message {
        let (last, rest) = bytes.split_last().unwrap();
        *bytes = [rest, &[last ^ 1]].concat().into();
    }
}

#[test]
fn what_it_says_is_left_does_not_count_on_donors() {
    let mut world = archived();
    let mut said = None;
    remade_in(&mut world, 1, |world| {
        let shortfall = world.shortfall(LAST).filter(|it| it.shares <= VOLUMES / 2);
        if let Some(shortfall) = shortfall.filter(|_| said.is_none()) {
            said = shortfall.left.map(|(_, time)| (world.now, time));
            world.members[LAST].lie = |all| all.retain(|it| !matches!(it, Message::Accept(_)));
        }
    });
    let (said_at, left) = said.unwrap();
    assert!(world.now <= said_at + left, "it said {left:?}, and took {:?}", world.now - said_at);
}

/// The MB that each validator sends in a second for so many `liars`, once its pace has risen: in each of five times 3 s.
fn work_bought(world: &mut World, liars: ValidatorId) -> [f64; 5] {
    let mut feign_for = |seconds| {
        let (end, before) = (world.now + Duration::from_secs(seconds), sent_bytes(world));
        world.run_until(|world| {
            feign_empty_disks(world, liars, (0..8).collect());
            world.now >= end
        });
        (sent_bytes(world) - before) as f64 / 1e6 / seconds as f64 / STAKES.len() as f64
    };
    feign_for(7);
    [3; 5].map(feign_for)
}

fn mean(bought: [f64; 5]) -> f64 {
    bought.iter().sum::<f64>() / bought.len() as f64
}

fn peak(bought: [f64; 5]) -> f64 {
    bought.into_iter().fold(0.0, f64::max)
}

#[test]
fn feigned_empty_disks_buy_only_what_is_spare_and_more_keys_buy_no_more() {
    let mut world = World::archived(&STAKES, &[1_600; 32]);
    let [one, three] = [1, 3].map(|liars| work_bought(&mut world, liars));
    let figures = format!("{one:?} MB/s for one key, and {three:?} for three");
    assert!(one.iter().all(|&it| it > 0.1) && mean(three) < 1.25 * mean(one), "{figures}");
    assert!(peak(three) < 1.25 * peak(one) && peak(three) < 4.0, "more keys buy a burst: {figures}");
    world.check(LAST, Question::Block(1), 1);
    let calm = Outlook::default();
    for outlook in [Outlook { has_queues: true, ..calm }, Outlook { is_swamped: true, ..calm }] {
        world.members.iter_mut().for_each(|member| member.outlook = outlook);
        let bought = work_bought(&mut world, 3);
        assert!(peak(bought) < 0.001, "{bought:?} MB/s with {outlook:?}");
    }
}

/// Small volumes end before a donor's pace has risen far. So this one is full, and its cells are kept back while the pace rises.
/// Each peer is asked for one bite in a round trip, so it also takes many peers to reach that pace.
#[test]
fn a_donor_fetches_no_more_than_its_highest_pace() {
    let mut world = World::archived(&[1; 48], &[24_000; 4]);
    for member in &mut world.members {
        member.lie = |all| all.retain(|it| !matches!(it, Message::Chunk { .. }));
    }
    for _ in 0..400 {
        world.inject(0, LAST as ValidatorId, Message::Appeal);
        world.inject(0, LAST as ValidatorId, Message::Accept(0));
        world.run_for(0.1);
    }
    world.members.iter_mut().for_each(|member| member.lie = |_| {});
    let fetched_mb = [(); 6].map(|()| {
        world.members[LAST].received_bytes = 0;
        world.run_for(1.0);
        world.members[LAST].received_bytes as f64 / 1e6
    });
    let most = fetched_mb.into_iter().fold(0.0, f64::max);
    assert!((2.0..4.0).contains(&most), "{fetched_mb:?} MB in each second");
}

/// Donors and their askers have no queues themselves, but they cannot see another's.
#[test]
fn one_who_has_a_queue_serves_no_donor_but_still_serves_clients() {
    let mut world = World::archived(&STAKES, &[1_600; 4]);
    let mut sent_for = |parcel, has_queues| {
        world.members[0].outlook.has_queues = has_queues;
        world.run_for(0.5);
        let before = world.members[0].sent_bytes;
        world.inject(1, 0, Message::Want { parcel, from: 0, words: vec![u64::MAX] });
        world.run_for(0.5);
        world.members[0].sent_bytes - before
    };
    assert!(sent_for(Parcel::SpareCell(0, 0), false) > 50_000);
    assert!(sent_for(Parcel::SpareCell(0, 0), true) < 1_000 && sent_for(Parcel::Cell(0, 0), true) > 50_000);
}
