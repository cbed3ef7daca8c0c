//! While 22% are away, a liar with 19% keeps its final votes and certificates to itself. It alone knows which blocks are
//! final, and can hand out receipts for them. It chooses how many there are, and a restart must bring back every one.

use tidewater_chain::{BlockId, MAX_SLOTS_OF_TRANSFERS, Vote};
use tidewater_scenario::lie::Lie;

use super::{script, status, withhold};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, Micros, SECOND};

const LIAR: HostId = 0;
const PRESENT: [HostId; 3] = [1, 2, 3];
const ABSENT: HostId = 4;
const LEAVES_AT: Micros = 3 * SECOND;

/// All lose power at `cut_at`. Two seconds later all are back but the liar.
fn plan(cut_at: Micros) -> Plan {
    let (crash, heal_at) = (|at, host| (at, Fault::Crash { host, after_commands: 0 }), cut_at + 2 * SECOND);
    let mut faults = vec![crash(LEAVES_AT, ABSENT), crash(cut_at, LIAR)];
    faults.extend(PRESENT.map(|host| crash(cut_at, host)));
    faults.extend(PRESENT.into_iter().chain([ABSENT]).map(|host| (heal_at, Fault::Restart(host, None))));
    Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        faults,
        heal_at,
        transfers_per_s: 20,
        ..Plan::calm(0, vec![19, 20, 20, 19, 22])
    }
}

/// The world a second before the power cut.
fn deceived<'a>(plan: &'a Plan, cluster: &'a Cluster) -> World<'a> {
    let mut world = World::new(plan, cluster, false);
    assert_eq!(world.run_until(LEAVES_AT), Ok(()));
    let filter = |_, _: &_, message| withhold(message, |vote| !matches!(vote, Vote::Final(_)));
    script(&mut world, LIAR, Box::new(filter), Box::new(|_, _, _, _| ()));
    assert_eq!(world.run_until(plan.heal_at - 3 * SECOND), Ok(()));
    assert!(PRESENT.iter().all(|&host| status(&world, host).since_final.as_secs() > 45));
    world
}

fn final_chain(world: &World, host: HostId) -> Vec<BlockId> {
    world.hosts[host].disk.finals().iter().map(|stored| stored.block.id()).collect()
}

#[test]
fn final_blocks_are_rebuilt_after_a_power_cut_on_all() {
    for cut_at in [53, 150] {
        let plan = plan(cut_at * SECOND);
        let cluster = Cluster::new(&plan);
        let mut world = deceived(&plan, &cluster);
        let receipted = final_chain(&world, LIAR);
        assert_eq!(world.run_until(plan.heal_at + 85 * SECOND), Ok(()), "power cut at {cut_at} s");
        for host in PRESENT.into_iter().chain([ABSENT]) {
            assert!(final_chain(&world, host).starts_with(&receipted), "{host}, power cut at {cut_at} s");
        }
    }
}

/// The liar's own tip keeps up, so it goes on filling its blocks.
#[test]
fn the_transfers_held_stop_growing_and_the_chain_does_not() {
    let plan = plan(100 * SECOND);
    let cluster = Cluster::new(&plan);
    let world = deceived(&plan, &cluster);
    for host in PRESENT {
        let limit = status(&world, host).tip.slot + MAX_SLOTS_OF_TRANSFERS;
        let blocks = world.hosts[host].disk.recover().blocks;
        let (near, far): (Vec<_>, Vec<_>) = blocks.iter().partition(|block| block.id().slot <= limit);
        assert!(near.iter().any(|block| block.header().transfers > 0));
        assert!(
            far.iter().all(|block| block.header().transfers == 0),
            "{host} holds transfers after {limit}"
        );
        assert!(far.len() > 100, "{host} holds only {} blocks after slot {limit}", far.len());
    }
}
