//! A leader gives each half of the voters its own block, while under 80% of the stake votes (white paper 2.11, Example 44).

use tidewater_chain::{Evidence, Stake, ValidatorId, Vote, Window};
use tidewater_scenario::lie::Lie;

use super::status;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{MS, SECOND};

const LIAR: ValidatorId = 0;
const CRASHED: usize = 1;

/// Plans in which the liar leads the second window, and not the first. It has accomplices among the last `stakes`.
fn plans(stakes: &[Stake], accomplices: usize) -> impl Iterator<Item = Plan> {
    let gang = (0..stakes.len() as ValidatorId).rev().take(accomplices).chain([LIAR]);
    let plan = move |seed| Plan {
        lie: Some(Lie::Example44),
        byzantine: gang.clone().collect(),
        faults: vec![(0, Fault::Crash { host: CRASHED, after_commands: 0 })],
        diameter: 150 * MS,
        transfers_per_s: 20,
        ..Plan::calm(seed, stakes.to_vec())
    };
    (0..).map(plan).filter(|plan| {
        let chain = Cluster::new(plan).chain;
        let [first, second] = [1, 2].map(|window| chain.leader(Window(window).first()));
        second == LIAR && !plan.byzantine.contains(&first) && usize::from(first) != CRASHED
    })
}

/// The network is healed from the start, so the oracle allows no split, and no slot of over 2 s.
fn goes_on(stakes: &[Stake], accomplices: usize) {
    for plan in plans(stakes, accomplices).take(12) {
        let plan = Plan { doomed: vec![CRASHED as ValidatorId], heal_at: 100 * MS, ..plan };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        while world.now < 15 * SECOND {
            assert_eq!(world.run_until(15 * SECOND), Ok(()), "seed {}", plan.seed);
        }
        let status = status(&world, 2);
        assert!(status.stall.is_none() && status.finalized_slot > Window(2).last(), "{status:?}");
    }
}

#[test]
fn one_liar_of_half_a_percent_and_a_fifth_crashed() {
    goes_on(&[5, 200, 199, 199, 199, 198], 0);
}

#[test]
fn nineteen_percent_lying_and_one_and_a_half_crashed() {
    goes_on(&[190, 15, 199, 199, 199, 198], 0);
}

#[test]
fn nineteen_percent_in_three_hands_and_a_fifth_crashed() {
    goes_on(&[7, 20, 11, 10, 10, 10, 10, 10, 6, 6], 2);
}

/// Runs until the four honest hosts are in the second window, and then cuts them into halves.
fn part_in_the_liars_turn(world: &mut World) {
    assert_eq!(world.run_until(SECOND), Ok(()));
    while (2..6).any(|host| status(world, host).window < Window(2)) {
        assert_eq!(world.run_until(world.now + MS), Ok(()));
    }
    world.network.cuts = vec![0, 0, 0b11_0000, 0b11_0000, 0b1100, 0b1100];
}

/// Only false witnesses can let it come to this. The liar cannot make the partition, but sometimes its sides are the partition's.
#[test]
fn a_split_across_a_partition_is_safe_is_reported_and_ends_when_stake_returns() {
    let (honest, heal_at, back_at) = (2..6, 6 * SECOND, 18 * SECOND);
    let mut splits = 0;
    for mut plan in plans(&[19, 20, 22, 9, 18, 12], 0).take(8) {
        (plan.heal_at, plan.is_schism) = (heal_at, true);
        plan.faults.push((back_at, Fault::Restart(CRASHED, None)));
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        part_in_the_liars_turn(&mut world);
        assert_eq!(world.run_until(back_at - SECOND), Ok(()));
        if status(&world, 2).stall.is_some() {
            splits += 1;
            for host in honest.clone() {
                let stall = status(&world, host).stall.expect("all are stalled");
                // The liar may lead again while the partition lasts, and have better luck then.
                assert!((Window(2).first()..=stall.slot).all(|slot| cluster.chain.leader(slot) == LIAR));
                assert!(stall.slot >= Window(2).first());
                let blocks = stall.first_round.iter().filter(|(vote, _)| matches!(vote, Vote::Notar(_)));
                assert_eq!(blocks.count(), 2, "{stall:?}");
                let convicts = |it: &Evidence| {
                    matches!(it, Evidence::Seals(_))
                        && it.slot() == stall.slot
                        && it.verify(&*cluster.verifier) == Ok(LIAR)
                };
                assert!(world.hosts[host].disk.evidence.iter().any(convicts), "seed {}: {host}", plan.seed);
            }
            let stood_at = status(&world, 2).finalized_slot;
            assert_eq!(world.run_until(u64::MAX), Ok(()), "seed {}", plan.seed);
            assert!(status(&world, 2).finalized_slot > stood_at, "seed {}", plan.seed);
        } else {
            assert_eq!(world.run_until(u64::MAX), Ok(()), "seed {}", plan.seed);
        }
    }
    assert!(splits > 0);
}

/// 19% lie, 20% stay down, and the network heals after 6 s.
#[test]
fn a_partition_lets_no_leader_halt_the_chain() {
    for plan in plans(&[19, 20, 22, 9, 18, 12], 0).take(24) {
        let plan = Plan { heal_at: 6 * SECOND, doomed: vec![CRASHED as ValidatorId], ..plan };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        part_in_the_liars_turn(&mut world);
        while world.now < 30 * SECOND {
            assert_eq!(world.run_until(30 * SECOND), Ok(()), "seed {}", plan.seed);
        }
        assert!(status(&world, 2).stall.is_none(), "the chain still stands, in seed {}", plan.seed);
    }
}

/// The way of a large committee. Many of these collectors lie or are down.
#[test]
fn nor_when_words_are_summed_by_collectors() {
    for mut plan in plans(&[19, 20, 22, 9, 18, 12], 0).take(24) {
        plan.tuning.vote_collectors = 2;
        let plan = Plan { heal_at: 6 * SECOND, doomed: vec![CRASHED as ValidatorId], ..plan };
        let cluster = Cluster::new(&plan);
        let mut world = World::new(&plan, &cluster, false);
        part_in_the_liars_turn(&mut world);
        while world.now < 30 * SECOND {
            assert_eq!(world.run_until(30 * SECOND), Ok(()), "seed {}", plan.seed);
        }
        assert!(status(&world, 2).stall.is_none(), "the chain still stands, in seed {}", plan.seed);
    }
}
