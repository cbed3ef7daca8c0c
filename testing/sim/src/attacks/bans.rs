//! A peer that forged a vote once, and has behaved ever since, must know that it is banned, and then count again.

use tidewater_validator::{Message, Time};

use super::{blind_oracle, script, status};
use crate::SECOND;
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;

#[test]
fn a_ban_ends() {
    // Without host 3, no quorum forms unless the votes of host 0 count.
    let faults = vec![(5 * SECOND, Fault::Crash { host: 3, after_commands: 0 })];
    let plan =
        Plan { faults, heal_at: 1_000 * SECOND, transfers_per_s: 0, ..Plan::calm(0, vec![19, 25, 25, 31]) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(4 * SECOND), Ok(()));
    blind_oracle(&mut world);
    let garble = |now, _: &_, mut message| {
        if let (Message::Votes(votes), true) = (&mut message, now < Time::from_secs(10)) {
            votes.iter_mut().for_each(|signed| signed.signature.0[8] ^= 1);
        }
        // Its certificates would hold its good votes.
        Some(message).filter(|it| !matches!(it, Message::Certificate(_)))
    };
    script(&mut world, 0, Box::new(garble), Box::new(|_, _, _, _| ()));
    assert_eq!(world.run_until(20 * SECOND), Ok(()));
    let believed = |world: &World| [0, 1, 2].map(|host| status(world, host).banned);
    assert_eq!(believed(&world), [true, false, false]);
    let stuck_at = status(&world, 1).tip.height;
    assert_eq!(world.run_until(590 * SECOND), Ok(()));
    assert_eq!(status(&world, 1).tip.height, stuck_at, "it is banned until then");
    assert_eq!(world.run_until(630 * SECOND), Ok(()));
    assert!(status(&world, 1).tip.height > stuck_at);
    assert_eq!(believed(&world), [false; 3]);
}
