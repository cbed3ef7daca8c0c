//! The code alone.

use std::collections::BTreeSet;

use proptest::prelude::*;
use rand::seq::SliceRandom;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_archive::{Code, Dealer};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Hash, Stake, ValidatorId, merkle};

fn stripe(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes
}

/// The first of `ids` that hold 40% of the stake.
fn two_fifths(stakes: &[Stake], ids: Vec<ValidatorId>) -> Vec<ValidatorId> {
    let (total, mut taken) = (stakes.iter().sum::<Stake>(), 0);
    let is_short = |id: &ValidatorId| {
        taken += stakes[usize::from(*id)];
        5 * (taken - stakes[usize::from(*id)]) < 2 * total
    };
    ids.into_iter().take_while(is_short).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_two_fifths_of_the_stake_decode(
        stakes in prop::collection::vec(prop_oneof![Just(1_u64), 1..20_u64, 1..1_000_000_u64], 1..12),
        length in prop_oneof![1..3000_usize, 1..700_000_usize],
        seed: u64,
    ) {
        let (code, stripe) = (Code::new(TestChain::new(&stakes).chain.genesis_committee()), stripe(length));
        let mut ids: Vec<_> = (0..stakes.len() as ValidatorId).collect();
        ids.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let cells: Vec<_> = two_fifths(&stakes, ids).into_iter().map(|id| (id, code.encode(&stripe, id))).collect();
        for (id, (cell, leaves)) in &cells {
            prop_assert_eq!((cell.len(), merkle::leaf(cell)), (code.cell_bytes(*id, length), leaves[usize::from(*id)]));
        }
        let cells: Vec<_> = cells.iter().map(|(id, (cell, _))| (*id, &cell[..])).collect();
        prop_assert!(code.decode(length, &cells) == stripe);
    }

    #[test]
    fn any_two_fifths_of_a_later_committee_keep_enough_pieces(
        founders in prop::collection::vec(prop_oneof![Just(1_u64), 1..20_u64, 1..1_000_000_u64], 1..12),
        heirs in prop::collection::vec(prop_oneof![Just(1_u64), 1..20_u64, 1..1_000_000_u64], 1..10),
    ) {
        let [first, later] = [&founders, &heirs].map(|it| TestChain::new(it).chain);
        let (coded, keepers) = (first.latest_epoch(), later.genesis_committee());
        let (code, kept) = (Code::of(coded), Dealer::default().table(&first, coded, later.latest_epoch()));
        for set in 0..1_u32 << heirs.len() {
            let stake = keepers.ids().filter(|id| set >> id & 1 == 1).map(|id| keepers.stake(id)).sum();
            let shares = BTreeSet::from_iter(kept.iter().filter(|it| set >> it.0 & 1 == 1).flat_map(|it| it.1.shares()));
            let pieces: usize = shares.into_iter().map(|share| code.pieces(share).len()).sum();
            prop_assert!(pieces >= code.needed() || !keepers.reaches(stake, 40));
        }
    }
}

#[test]
fn a_large_committee_keeps_under_three_times_the_history() {
    let zipf = (1..=1200).map(|rank| 1_000_000_000 / rank).collect();
    let whale = [vec![1 << 40], vec![1; 1199]].concat();
    for stakes in [vec![7; 1200], zipf, whale] {
        let code = Code::new(TestChain::new(&stakes).chain.genesis_committee());
        // A full block, and its 8 bytes of index for each transfer.
        let coded: usize = (0..1200).map(|id| code.cell_bytes(id, 24_000 * 168)).sum();
        assert!(coded < 3 * 24_000 * 160, "{coded}");
        let mut stingiest: Vec<_> = (0..1200).collect();
        stingiest
            .sort_by_key(|&id| ((code.pieces(id).len() as u128) << 64) / u128::from(stakes[usize::from(id)]));
        let pieces: usize = two_fifths(&stakes, stingiest).into_iter().map(|id| code.pieces(id).len()).sum();
        assert!(pieces >= code.needed());
    }
}

/// Shares lie on disks for years, so a new release of the library must not change a byte of them.
#[test]
fn the_code_is_pinned() {
    let code = Code::new(TestChain::new(&[19, 20, 7, 31, 23]).chain.genesis_committee());
    let (_, leaves) = code.encode(&stripe(600_001), 0);
    let root: Hash = merkle::Tree::new(&leaves).root();
    assert_eq!(root.to_string(), "af985c4713e417fc59732e5ec5c8430af567091083da45d9a3991768660da5d6");
}
