//! Bugs that are open, each with its control. `docs/known-issues.md` describes them.

use tidewater_chain::{Vote, Window};
use tidewater_scenario::lie::Lie;
use tidewater_validator::Message;

use super::{script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, SECOND};

const LIAR: HostId = 0;
const OBSERVER: HostId = 1;
const CUT_OFF: HostId = 3;

/// The observer leads it, and its first slot gets no certificate.
const LEFT_BEHIND: Window = Window(4);

/// 40% is cut off. The liar helps the rest past one slot without its certificate, and then only to skip. The partition heals as
/// the window `healed_in` begins, which the liar leads and wastes, as it does the next two.
fn assert_certified_within_two_seconds(healed_in: Window) {
    let plan = |seed| Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![LIAR as _],
        faults: vec![(2 * SECOND, Fault::Partition(vec![1 << CUT_OFF, 1 << CUT_OFF, 1 << CUT_OFF, 0b111]))],
        heal_at: 3_600 * SECOND,
        transfers_per_s: 0,
        ..Plan::calm(seed, vec![19, 21, 20, 40])
    };
    let suits = |(_, cluster): &(Plan, Cluster)| {
        let leader = |window: Window| usize::from(cluster.chain.leader(window.first()));
        leader(LEFT_BEHIND) == OBSERVER && (0..3).all(|ahead| leader(healed_in.plus(ahead)) == LIAR)
    };
    let (plan, cluster) = (0..).map(|seed| (plan(seed), Cluster::new(&plan(seed)))).find(suits).unwrap();
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(2 * SECOND), Ok(()));
    let lie = move |_, _: &_, message| match message {
        Message::Seal(_) => None,
        Message::Witnessed(seal, _) | Message::Words(seal, _) if seal.header.slot > LEFT_BEHIND.last() => {
            None
        }
        Message::Votes(votes) if votes.iter().any(|it| it.vote.slot() >= healed_in.first()) => {
            Some(Message::Ready)
        }
        other => withhold(other, |vote| match vote {
            _ if vote.slot() == LEFT_BEHIND.first() || vote.slot() >= healed_in.first() => false,
            Vote::Notar(block) | Vote::NotarFallback(block) => block.slot <= LEFT_BEHIND.last(),
            Vote::Skip(_) | Vote::SkipFallback(_) => true,
            Vote::Final(_) => false,
        }),
    };
    script(&mut world, LIAR, Box::new(lie), Box::new(|_, _, _, _| {}));
    while status(&world, OBSERVER).window < healed_in {
        assert!(world.now < 300 * SECOND, "the chain stands");
        assert_eq!(world.run_until(world.now + 10 * MS), Ok(()));
    }
    let awaited = |world: &World| world.oracle.frontier(OBSERVER as _).0;
    assert_eq!(awaited(&world), LEFT_BEHIND.first());
    world.network.heal();
    assert_eq!(world.run_until(world.now + 2 * SECOND), Ok(()));
    let is_in_time = awaited(&world) > LEFT_BEHIND.first();
    assert_eq!(world.run_until(world.now + 3 * SECOND), Ok(()));
    assert!(awaited(&world) > LEFT_BEHIND.first(), "far worse than is known");
    assert!(is_in_time, "the slot still has no certificate");
}

/// The control: its votes are still kept.
#[test]
fn a_slot_that_a_short_partition_has_left_behind_is_certified_within_two_seconds_of_the_heal() {
    assert_certified_within_two_seconds(LEFT_BEHIND.plus(8));
}

#[test]
#[should_panic(expected = "the slot still has no certificate")]
fn a_slot_that_a_long_partition_has_left_behind_is_certified_within_two_seconds_of_the_heal() {
    assert_certified_within_two_seconds(LEFT_BEHIND.plus(20));
}
