//! All restart, and one is late. A Byzantine validator tells everyone that it is starting, and hides every lost vote.

use tidewater_scenario::lie::Lie;
use tidewater_validator::{Message, Phase, Welcome};

use super::{script, status};
use crate::cluster::Cluster;
use crate::disk::Mishap;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, MS, Micros, SECOND};

const LIAR: HostId = 0;
const STRAGGLER: HostId = 4;

/// Whether the straggler votes within three seconds of its start, which is `late` by so long.
fn resumes(seed: u64, late: Micros, mishap: Option<Mishap>) -> bool {
    let mut plan = Plan::calm(seed, vec![19, 21, 21, 21, 18]);
    (plan.lie, plan.byzantine) = (Some(Lie::WithholdRepair), vec![LIAR as _]);
    (plan.forgetful, plan.heal_at, plan.diameter) = (vec![STRAGGLER as _], 3_600 * SECOND, 150 * MS);
    plan.reboot_percent = 0;
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(8 * SECOND), Ok(()));
    world.hosts[STRAGGLER].disk.back_up();
    assert_eq!(world.run_until(9 * SECOND), Ok(()));
    assert_eq!((0..=STRAGGLER).try_for_each(|host| world.crash(host)), Ok(()));
    assert_eq!((0..STRAGGLER).try_for_each(|host| world.restart(host, None)), Ok(()));
    let lie = |_, _: &_, message| match message {
        Message::Welcome(it) => {
            Some(Message::Welcome(Box::new(Welcome { voting: false, forgotten: None, ..*it })))
        }
        other => Some(other),
    };
    script(&mut world, LIAR, Box::new(lie), Box::new(|_, _, _, _| {}));
    assert_eq!(world.run_until(world.now + late), Ok(()));
    assert_eq!(world.restart(STRAGGLER, mishap), Ok(()));
    assert_eq!(world.run_until(world.now + 3 * SECOND), Ok(()));
    status(&world, STRAGGLER).phase == Phase::Voting
}

#[test]
fn a_validator_that_starts_four_seconds_after_all_the_others_needs_no_fence() {
    assert!((0..4).all(|seed| resumes(seed, 4 * SECOND, None)));
}

#[test]
fn a_liar_that_feigns_a_start_makes_neither_an_old_disk_nor_a_latecomer_resume() {
    for seed in 0..4 {
        assert!(!resumes(seed, 4 * SECOND, Some(Mishap::Old)), "an old disk resumes in seed {seed}");
        assert!(!resumes(seed, 10 * SECOND, None), "a latecomer resumes in seed {seed}");
    }
}
