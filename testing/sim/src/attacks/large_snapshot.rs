//! A snapshot takes several intervals to fetch, as that of a nation's accounts does.

use std::sync::Arc;

use tidewater_chain::{Accounts, Address, Allocation, Chain, Genesis, Hash};
use tidewater_snapshot::Message::Fragment;
use tidewater_validator::{Message, Time};

use super::{blind_oracle, script, status};
use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, Micros, SECOND};

const JOINER: HostId = 0;
const RETURNS_AT: Micros = 8 * SECOND;
const IDLE_ACCOUNTS: u32 = 600_000;

#[test]
fn peers_keep_a_large_snapshot_until_it_has_been_fetched() {
    let crash = Fault::Crash { host: JOINER, after_commands: 0 };
    let plan = Plan {
        faults: vec![(SECOND / 2, crash), (RETURNS_AT, Fault::Restart(JOINER, None))],
        heal_at: 10 * RETURNS_AT,
        slot_ms: 50,
        diameter: SECOND / 500,
        replay_window: 8,
        ..Plan::calm(0, vec![1; 6])
    };
    let mut cluster = Cluster::new(&plan);
    let idle = |it: u32| Allocation { address: Address(Hash::of(&[&it.to_le_bytes()]).0), balance: 1 };
    cluster.allocations.extend((0..IDLE_ACCOUNTS).map(idle));
    let accounts = Accounts::of(cluster.allocations.iter().copied()).unwrap();
    cluster.chain = Arc::new(Chain::reopen(Genesis { accounts, ..cluster.chain.genesis().clone() }).unwrap());
    let cluster = cluster.as_known_to(0, &[]);
    let mut world = World::new(&plan, &cluster, false);
    // It would have every balance proven, in every snapshot. A joiner with a wrong one stops at the next.
    blind_oracle(&mut world);
    assert_eq!(world.run_until(RETURNS_AT - SECOND), Ok(()));
    let (oldest_page, shelf_life) =
        (Arc::new(parking_lot::Mutex::new(0)), 3 * cluster.chain.snapshot_blocks());
    for host in 1..6 {
        let oldest_page = oldest_page.clone();
        let note_age = move |_: Time, validator: &tidewater_validator::Validator, message| {
            if let Message::Snapshot(Fragment(it)) = &message {
                let (mut oldest, age) = (oldest_page.lock(), validator.ledger().tip().height - it.height);
                // One page is lost for as long as any shelf has it, so no fetch is quick enough to need no loan.
                if (it.tier, it.index) == (0, 0) && age <= shelf_life {
                    return None;
                }
                *oldest = age.max(*oldest);
            }
            Some(message)
        };
        script(&mut world, host, Box::new(note_age), Box::new(|_, _, _, _| {}));
    }
    let away_at = status(&world, 1).tip.height;
    assert_eq!(world.run_until(2 * RETURNS_AT), Ok(()));
    let (joiner, theirs) = (world.hosts[JOINER].validator().unwrap(), status(&world, 1).tip.height);
    assert!(*oldest_page.lock() > shelf_life, "it came from the shelf");
    assert!(world.hosts[JOINER].disk.base() > away_at, "it has fetched the blocks");
    assert!(joiner.snapshots().first().is_some_and(|it| it.image.height() + 16 > theirs));
}
