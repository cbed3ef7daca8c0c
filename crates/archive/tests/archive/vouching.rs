//! The second volume is lost everywhere, so a validator that has leapt asks the committee which block lies below it.

use tidewater_archive::{Message, Testimony};
use tidewater_chain::testing::history_proof;
use tidewater_chain::{Change, Finality, Hash, Height, Parameter};

use crate::absences::grow;
use crate::world::World;

/// The tree has the lost volume's last block from its child, and not the one before.
const GAP: Height = 7;

/// The `leapt` have moved to new disks with their shares since a change of stake.
fn after_a_loss(stakes: &[u64], leapt: &[usize]) -> World {
    let mut world = World::sharded(stakes, &[2; 8]);
    grow(&mut world, 0);
    world.change(vec![Change::SetStake { member: 0, stake: stakes[0] + 1 }]);
    world.test.chain.on_begun(1);
    grow(&mut world, 0);
    for id in 0..stakes.len() {
        let disk = &mut world.members[id].disk;
        disk.files.remove(&1);
        if leapt.contains(&id) {
            disk.leap(0, disk.tip);
            (disk.left_behind, disk.untied_below) = (None, GAP + 1);
        }
        world.start(id);
    }
    world
}

fn true_block(world: &World) -> Option<(Height, Hash)> {
    Some((4, world.block(4).id().hash))
}

const NAME_A_FORGED_BLOCK: fn(&mut Vec<Message>) = |messages| {
    if let [Message::BlockAt(.., said)] = &mut messages[..] {
        *said = Some(Testimony::Tied(Hash::ZERO));
    }
};

#[test]
fn a_fifth_of_the_stake_ties_the_block_below_a_lost_volume() {
    for (tied, is_vouched) in [(210, true), (190, false)] {
        let mut world = after_a_loss(&[300, tied, 190, 510 - tied], &[0, 2]);
        world.stop(3);
        world.members[2].lie = NAME_A_FORGED_BLOCK;
        world.members[0].disk.files.remove(&0);
        assert_eq!(world.vouched_below(0, GAP), true_block(&world).filter(|_| is_vouched), "{tied}");
    }
}

#[test]
fn the_block_below_a_lost_volume_passes_untied_only_from_the_files_of_three_fifths() {
    for (holders, is_vouched) in [(&[0, 1, 2][..], true), (&[0, 1], false)] {
        let mut world = after_a_loss(&[300, 290, 20, 200, 190], &[0, 1, 2, 3, 4]);
        world.members[4].lie = NAME_A_FORGED_BLOCK;
        (0..4).filter(|it| !holders.contains(it)).for_each(|id| _ = world.members[id].disk.files.remove(&0));
        assert_eq!(world.vouched_below(0, GAP), true_block(&world).filter(|_| is_vouched), "{holders:?}");
    }
}

/// Retired keys have led it down their own chain, so it takes a forged block for tied.
#[test]
fn a_peer_that_has_missed_the_retirement_vouches_for_no_block() {
    for (misled, is_vouched) in [(220, true), (610, false)] {
        let mut world = after_a_loss(&[100, misled, 900 - misled], &[0, 2]);
        world.members[1].lie = |messages| {
            if let [Message::BlockAt(_, begun, said)] = &mut messages[..] {
                (*begun, *said) = (Hash([1; 32]), Some(Testimony::Tied(Hash::ZERO)));
            }
        };
        assert_eq!(world.vouched_below(0, GAP), true_block(&world).filter(|_| is_vouched), "{misled}");
    }
}

#[test]
fn leavers_vouch_for_no_block_below_a_lost_volume() {
    let mut world = after_a_loss(&[100, 100, 400, 400], &[0, 1]);
    world.change(crate::handover::remove(2..4));
    world.test.chain.on_begun(2);
    for id in 2..4 {
        world.members[id].lie = NAME_A_FORGED_BLOCK;
        let said = Message::BlockAt(4, world.test.chain.begun().hash, Some(Testimony::Tied(Hash::ZERO)));
        world.nagging.push_back((id as u16, said));
    }
    assert_eq!(world.vouched_below(0, GAP), true_block(&world));
}

#[test]
fn one_true_path_of_history_ties_the_block_below_a_lost_volume() {
    for is_true in [false, true] {
        let mut world = after_a_loss(&[300, 300, 390, 10], &[0, 1, 2]);
        (0..3).for_each(|id| _ = world.members[id].disk.files.remove(&0));
        let tip = world.members[0].disk.tip;
        let headers = Vec::from_iter((1..=tip).map(|it| *world.block(it).header()));
        let (test, slot) = (&world.test, headers.last().unwrap().slot + 1);
        let proposal = test.approve(test.propose(vec![Change::Set(Parameter::Protocol(3))]));
        test.chain.extend(test.announce_over(proposal, slot, &headers)).unwrap();
        let proof = history_proof(&world.test.chain, &headers, 4).unwrap();
        let Finality::History(mut path) = proof.finality else { unreachable!() };
        path.block.hash = if is_true { path.block.hash } else { Hash::ZERO };
        world.nagging.push_back((3, Message::PathOf(4, path)));
        assert_eq!(world.vouched_below(0, GAP), true_block(&world).filter(|_| is_true));
    }
}
