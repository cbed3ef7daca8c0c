//! [`crate::boundary`] shows that a fence at or below the boundary block covers the next epoch. This checks the real rule by which
//! a validator tells that without knowing the block.
//!
//! It tries every way to skip slots among an epoch's last blocks, and every part of that history which leaps, reboots and failed
//! reads can leave a validator with: any of those blocks, with or without the proof of the end.

use tidewater_chain::testing::TestChain;
use tidewater_chain::{Change, Header, Parameter, Reached, Slot};

const BLOCKS: u32 = 4;
const SLOTS: u32 = 9;

/// Gives `check` each boundary block's slot, whether the validator has had that block or its proof, and the last fence that
/// passes as covering. Requires that no further block makes it give up a fence.
fn explore(mut check: impl FnMut(Slot, bool, Slot)) {
    let test = TestChain::new(&[1]);
    let next = test.change(vec![Change::Set(Parameter::Protocol(2))]);
    let first = next.first_height - u64::from(BLOCKS);
    let members = |set: u32| (0..SLOTS).filter(move |bit| set >> bit & 1 == 1);
    for used in (0..1u32 << SLOTS).filter(|it| it.count_ones() == BLOCKS) {
        let header =
            |(height, bit)| Header { slot: first + u64::from(bit), height, slices: 1, ..Header::GENESIS };
        let blocks = Vec::from_iter((first..).zip(members(used)).map(header));
        let (chain, boundary) = (test.chain.at_genesis(), blocks[blocks.len() - 1]);
        chain.extend_on_trust(next.proof.as_deref().unwrap().clone()).unwrap();
        for knows_end in [false, true] {
            if knows_end {
                chain.on_final(&boundary);
            }
            let last_covering = |had: u32| {
                let mut reached = Reached::default();
                members(had).for_each(|place| reached.note(&blocks[place as usize]));
                (0..first + 2 * u64::from(SLOTS)).rfind(|&fence| reached.lasts_until(&chain, fence)).unwrap()
            };
            for had in 0..1u32 << BLOCKS {
                check(boundary.slot, knows_end || had >> (BLOCKS - 1) == 1, last_covering(had));
                assert!((0..BLOCKS).all(|more| last_covering(had | 1 << more) >= last_covering(had)));
            }
        }
    }
}

#[test]
fn no_part_of_a_history_lets_a_fence_beyond_the_boundary_cover_the_next_epoch() {
    explore(|boundary, _, last_covering| assert!(last_covering <= boundary));
}

#[test]
fn the_boundary_block_or_its_proof_lets_every_fence_up_to_it_cover_the_next_epoch() {
    explore(|boundary, has_seen, last_covering| assert!(!has_seen || last_covering == boundary));
}
