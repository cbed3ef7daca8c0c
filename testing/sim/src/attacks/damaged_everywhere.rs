//! One final block is damaged in every log. The shares still hold it, and every log still has the blocks above it.

use tidewater_chain::Height;

use super::blind_oracle;
use crate::cluster::Cluster;
use crate::plan::Plan;
use crate::world::World;
use crate::{HostId, SECOND};

const VOLUME_BLOCKS: Height = 2;
const STAKES: [u64; 3] = [82, 9, 9];

/// All stop, and the block that is `depth` below their tips is damaged. So many of the first come `back`. Does the chain grow again?
fn goes_on(depth: Option<Height>, back: HostId) -> bool {
    goes_on_with(VOLUME_BLOCKS, depth, back)
}

fn goes_on_with(volume_blocks: Height, depth: Option<Height>, back: HostId) -> bool {
    let plan =
        Plan { replay_window: 4 * volume_blocks, heal_at: 3_600 * SECOND, ..Plan::calm(0, STAKES.to_vec()) };
    let cluster = Cluster::new(&plan);
    let mut world = World::new(&plan, &cluster, false);
    assert_eq!(world.run_until(50 * SECOND), Ok(()));
    blind_oracle(&mut world);
    let tip = world.hosts[0].disk.height();
    for host in 0..STAKES.len() {
        assert_eq!(world.crash(host), Ok(()));
        if let Some(height) = depth.map(|depth| tip - depth) {
            let disk = &mut world.hosts[host].disk;
            assert!(disk.shelf.files.contains_key(&((height - 1) / volume_blocks)), "it has no share yet");
            disk.damage_block(height);
        }
    }
    (0..back).for_each(|host| assert_eq!(world.restart(host, None), Ok(())));
    assert_eq!(world.run_until(110 * SECOND), Ok(()));
    world.hosts[0].disk.height() > tip + 4
}

#[test]
fn the_chain_goes_on_if_the_block_is_far_below_the_tip() {
    assert!(goes_on(Some(90), 3));
}

#[test]
fn the_largest_goes_on_alone_if_nothing_is_damaged() {
    assert!(goes_on(None, 1));
}

/// Its volume has been coded, and nobody is far behind.
#[test]
fn the_chain_goes_on_if_the_block_is_among_the_last_few() {
    assert!(goes_on(Some(5), 3), "the chain stands");
}

/// Its own share holds the damaged block, and its log the rest.
#[test]
fn the_largest_goes_on_alone_if_its_own_disk_has_every_block() {
    assert!(goes_on(Some(90), 1), "the chain stands");
}

/// The last twelve are in no share yet, and too far above the damage for a start to hold them.
#[test]
fn the_largest_reads_from_its_own_log_the_blocks_that_are_not_coded_yet() {
    assert!(goes_on_with(16, Some(90), 1), "the chain stands");
}
