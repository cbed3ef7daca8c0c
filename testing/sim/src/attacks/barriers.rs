//! Byzantine stake tries to make a read barrier too low, or to hold it up.

use tidewater_chain::{Slot, Stake};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, Welcome};

use super::script;
use crate::cluster::Cluster;
use crate::draw::BARRIER_SEEDS;
use crate::faults::Fault;
use crate::oracle::{Stop, Verdict};
use crate::plan::Plan;
use crate::world::World;
use crate::{Micros, SECOND, play_seeds};

/// For ten seconds validator 1, with 40%, reaches only the liar, while the chain goes on. The liar shows no certificate, and answers
/// every hello with the slot that it `claims`.
fn with_a_minority_cut_off(seed: u64, liar: Stake, claims: Slot) -> Verdict {
    let plan = Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        has_barriers: true,
        faults: vec![(3 * SECOND, Fault::Partition(vec![0, 0b100, 0b010]))],
        heal_at: 13 * SECOND,
        ..Plan::calm(seed, vec![liar, 40, 60 - liar])
    };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    world.run_until(3 * SECOND)?;
    let lie = move |_, _: &_, message| match message {
        Message::Certificate(_) | Message::Finality(_) => None,
        Message::Welcome(it) => Some(Message::Welcome(Box::new(Welcome {
            finalized: claims,
            certified: claims,
            voted: claims,
            ..*it
        }))),
        other => Some(other),
    };
    script(&mut world, 0, Box::new(lie), Box::new(|_, _, _, _| {}));
    world.run_until(Micros::MAX)
}

#[test]
fn liars_under_a_fifth_neither_lower_a_barrier_nor_hold_it_up() {
    for seed in 0..8 {
        assert_eq!(with_a_minority_cut_off(seed, 19, 0), Ok(()), "seed {seed}");
        assert_eq!(with_a_minority_cut_off(seed, 19, Slot::MAX), Ok(()), "seed {seed}");
    }
}

#[test]
fn liars_with_a_fifth_can_lower_a_barrier() {
    assert!(
        (0..8).any(|seed| matches!(with_a_minority_cut_off(seed, 20, 0), Err(Stop::Violation("barrier", _))))
    );
}

#[test]
fn barriers_hold_under_drawn_faults() {
    let summary = play_seeds(BARRIER_SEEDS.start..BARRIER_SEEDS.start + 24, 2, false);
    assert!(summary.failures.is_empty() && summary.paths.has("barrier: passed"), "{:?}", summary.failures);
}
