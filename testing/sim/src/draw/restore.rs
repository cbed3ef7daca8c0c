//! Backups that are restored across a partition.
//!
//! A disk that turns old at random is nearly always found out by the first answer. Here the chain goes on, with the votes of
//! those who will be restored, on one side of a partition. They come back on the other, and there may be more restarts.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::{Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::stake;

use super::faults;
use super::siege::{hosts_in, mask};
use crate::disk::Mishap;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::{HostId, MS, Micros, SECOND, pick};

/// Mostly twins, who answer on each side as if the other did not exist.
const LIES: &[Option<Lie>] = &[None, None, None, Some(Lie::FalseWelcome), Some(Lie::Mix)];

/// Gives `plan` such a cluster and such faults, and sometimes the usual faults too.
pub(super) fn draw(plan: Plan, rng: &mut impl Rng) -> Plan {
    let mut plan = cast(plan, rng);
    let parted_at = rng.random_range(3 * SECOND..7 * SECOND);
    let restored_at = parted_at + rng.random_range(SECOND..12 * SECOND);
    let last_start_at = restored_at + rng.random_range(SECOND..8 * SECOND);
    plan.heal_at = last_start_at + pick(rng, &[500 * MS, 5 * SECOND]);

    let (restored, stalled) = (mask(&plan.forgetful), draw_stalled(&plan, rng));
    let mut faults = vec![(parted_at, partition(&plan, stalled))];
    for host in hosts_in(restored) {
        faults.push((rng.random_range(parted_at - 2 * SECOND..parted_at + SECOND), Fault::BackUp(host)));
        faults.extend(outage(host, restored_at, Some(Mishap::Old), rng));
    }
    faults.push((restored_at, partition(&plan, stalled | restored)));
    let everyone = (1 << plan.hosts().len()) - 1;
    for host in hosts_in(pick(rng, &[0, restored, restored | stalled, everyone, everyone])) {
        faults.extend(outage(host, last_start_at, None, rng));
    }
    if rng.random_ratio(1, 3) {
        faults.extend(faults::draw(&plan, rng));
    }
    faults.sort_by_key(|(at, _)| *at);
    Plan { faults, ..plan }
}

/// The liars come first, and then the forgetful.
fn cast(plan: Plan, rng: &mut impl Rng) -> Plan {
    let liars: &[Stake] = pick(rng, &[&[], &[12], &[19], &[19], &[10, 9]]);
    let share = rng.random_range(2..=if liars.is_empty() { 39 } else { 20 });
    let forgetful = stake::apportion(share, pick(rng, &[&[1.0][..], &[1.0], &[1.0, 1.0]]));
    let weights: Vec<f64> = (0..rng.random_range(3..=5)).map(|_| rng.random_range(1.0..3.0)).collect();
    let others = stake::apportion(100 - share - liars.iter().sum::<Stake>(), &weights);
    let gang = liars.len() as ValidatorId;
    Plan {
        stakes: [liars, &forgetful, &others].concat(),
        byzantine: (0..gang).collect(),
        lie: pick(rng, LIES).filter(|_| gang > 0),
        forgetful: (gang..).take(forgetful.len()).collect(),
        doomed: Vec::new(),
        ..plan
    }
}

/// Honest hosts without whom the chain can go on, and if possible such that it can go on with them instead.
fn draw_stalled(plan: &Plan, rng: &mut impl Rng) -> u64 {
    let (everyone, both_sides) =
        ((1 << plan.stakes.len()) - 1, mask(&plan.byzantine) | mask(&plan.forgetful));
    let can_go_on =
        |hosts: u64| hosts_in(hosts).map(|host| plan.stakes[host]).sum::<Stake>() > plan.under(60);
    let sides =
        Vec::from_iter((1..everyone).filter(|side| side & both_sides == 0 && can_go_on(everyone & !side)));
    let rivals = Vec::from_iter(sides.iter().copied().filter(|side| can_go_on(side | both_sides)));
    rivals.choose(rng).or(sides.choose(rng)).copied().unwrap_or(0)
}

/// Cuts `side` off from the other honest hosts. Each side has one of each pair of twins, and other liars are on both.
fn partition(plan: &Plan, side: u64) -> Fault {
    let (firsts, hosts) = ((1 << plan.stakes.len()) - 1, (1 << plan.hosts().len()) - 1);
    let side = side | hosts & !firsts;
    let others = firsts & !side & !plan.lie.map_or(0, |_| mask(&plan.byzantine));
    let cut = |host: HostId| match (side >> host & 1, others >> host & 1) {
        (1, _) => others,
        (_, 1) => side,
        _ => 0,
    };
    Fault::Partition(hosts_in(hosts).map(cut).collect())
}

fn outage(host: HostId, at: Micros, mishap: Option<Mishap>, rng: &mut impl Rng) -> [(Micros, Fault); 2] {
    let back_at = at + rng.random_range(1..500 * MS);
    [(at, Fault::Crash { host, after_commands: 0 }), (back_at, Fault::Restart(host, mishap))]
}
