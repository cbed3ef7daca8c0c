//! What honest validators get done while liars ask everyone for parcels without pause.

use tidewater_archive::{Answer, Message, Output, Parcel, Question};
use tidewater_chain::{Height, Stake, ValidatorId};

use crate::world::{WINDOW, World};

/// The last `liars` are greedy. Says how many of four full blocks another gets, each asked for once, and whether a third has
/// its share again within 150 s of losing it.
fn done_despite(stakes: &[Stake], liars: usize, is_swamped: bool) -> (usize, bool) {
    let (mut world, first_liar) = (World::new(stakes, &[24_000; 8]), stakes.len() - liars);
    // The first volume is dropped, and the second is retained.
    world.members.iter_mut().for_each(|member| member.disk.tip = 4 + WINDOW);
    while world.members.iter().any(|member| member.disk.first == 1 || member.disk.files.len() < 5) {
        world.run_for(0.1);
    }
    (first_liar..stakes.len()).for_each(|liar| world.stop(liar));
    world.members.iter_mut().for_each(|member| member.outlook.is_swamped = is_swamped);
    let want =
        |stripe| Message::Want { parcel: Parcel::Stripe(1, stripe), from: 0, words: vec![u64::MAX; 8] };
    let of_liar = |liar| (0..4).map(move |stripe| (liar as ValidatorId, want(stripe)));
    world.nagging = (first_liar..stakes.len()).flat_map(of_liar).collect();
    world.run_for(1.0);
    let is_block =
        |height: &Height| matches!(world.ask(first_liar - 1, Question::Block(*height)), Answer::Block(..));
    let blocks = (1..=4).filter(is_block).count();
    let (victim, began) = (first_liar - 2, world.now);
    world.members[victim].disk.files.remove(&0);
    world.start(victim);
    while !world.members[victim].disk.files.contains_key(&0) && (world.now - began).as_secs() < 150 {
        world.run_for(1.0);
    }
    println!("{blocks} blocks of 4, and then {:?} for the share", world.now - began);
    (blocks, world.members[victim].disk.files.contains_key(&0))
}

#[test]
fn a_greedy_peer_stops_no_rebuilding_while_validators_are_short_of_room() {
    let stakes = Vec::from_iter((1..=16).map(|rank| (1e6 / f64::from(rank).sqrt()) as Stake));
    assert_eq!(done_despite(&stakes, 1, true), (4, true));
}

/// Five hold 15% each. The liar has a quarter of one percent.
#[test]
fn a_greedy_peer_stops_no_rebuilding_from_large_validators() {
    assert_eq!(done_despite(&[vec![15 * 95; 5], vec![25; 95]].concat(), 1, false), (4, true));
}

#[test]
fn nor_do_many_greedy_keys_with_nearly_a_fifth_of_the_stake() {
    assert_eq!(done_despite(&[vec![324; 10], vec![19; 40]].concat(), 40, false), (4, true));
}

#[test]
fn only_so_many_refusals_are_sent() {
    let mut world = World::new(&[1; 4], &[0; 4]);
    let (member, mut out) = (&mut world.members[0], Vec::new());
    let want = Message::Want { parcel: Parcel::Catalogue(9), from: 0, words: vec![1] };
    for _ in 0..10_000 {
        member.archivist.as_mut().unwrap().on_message(world.now, &mut member.disk, (1, &want), &mut out);
    }
    let refusals = out.iter().filter(|it| matches!(it, Output::Send(..))).count();
    assert!(refusals < 300, "{refusals} at once");
}
