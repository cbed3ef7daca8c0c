//! Who gets which pieces to relay.

use tidewater_chain::testing::TestChain;
use tidewater_chain::{DEFAULT_BLOCK_LIMIT, Stake, TRANSFER_BYTES, ValidatorId};
use tidewater_rotor::{MAX_PIECE_BYTES, Relays};

use crate::fixture::rng;

fn relays(stakes: &[Stake], cap_percent: Option<u32>) -> Relays {
    Relays::new(TestChain::new(stakes).chain.genesis_committee(), cap_percent)
}

/// How many of a slice's pieces each of the first eight validators gets.
fn deal(relays: &Relays, present: impl Fn(ValidatorId) -> bool, total: usize, seed: u64) -> [usize; 8] {
    let (mut rng, mut counts, mut next) = (rng(seed), [0; 8], 0);
    for (relay, run) in relays.seat(present, &mut rng).deal(total, &mut rng) {
        assert_eq!(std::mem::replace(&mut next, run.end), run.start, "each piece is sent once");
        counts[usize::from(relay)] += run.len();
    }
    assert_eq!(next, total);
    counts
}

#[test]
fn every_draw_gives_each_relay_its_exact_share() {
    let relays = relays(&[8, 4, 2, 1, 1], None);
    for seed in 0..100 {
        assert_eq!(deal(&relays, |_| true, 256, seed), [128, 64, 32, 16, 16, 0, 0, 0]);
    }
}

#[test]
fn a_share_that_is_not_whole_is_rounded_either_way_and_right_on_average() {
    let stakes = [500, 301, 150, 39, 7, 2, 1];
    let relays = relays(&stakes, None);
    for total in [32, 67, 130, 256] {
        let draws: Vec<_> = (0..4000).map(|seed| deal(&relays, |_| true, total, seed)).collect();
        for (relay, stake) in stakes.into_iter().enumerate() {
            let exact = stake as f64 * total as f64 / 1000.0;
            assert!(draws.iter().all(|counts| (counts[relay] as f64 - exact).abs() <= 3.0));
            let mean = draws.iter().map(|counts| counts[relay] as f64).sum::<f64>() / 4000.0;
            assert!((mean - exact).abs() < 0.1, "{mean} pieces of {total} for a share of {exact}");
        }
    }
}

#[test]
fn absent_relays_get_nothing() {
    let relays = relays(&[8, 4, 2, 1, 1], None);
    for seed in 0..100 {
        assert_eq!(deal(&relays, |relay| relay != 0, 256, seed), [0, 128, 64, 32, 32, 0, 0, 0]);
    }
    assert_eq!(deal(&relays, |relay| relay == 4, 32, 0), [0, 0, 0, 0, 32, 0, 0, 0]);
}

#[test]
fn no_relay_carries_more_than_the_cap() {
    let stakes = [1 << 52, 3, 2, 2, 1, 1, 1, 1];
    for (cap_percent, most) in [(100, 32), (200, 64), (400, 128)] {
        let relays = relays(&stakes, Some(cap_percent));
        for seed in 0..100 {
            let busiest = deal(&relays, |_| true, 256, seed).into_iter().max().unwrap();
            assert!((most - 2..=most).contains(&busiest), "{busiest} pieces under a cap of {most}");
        }
    }
}

/// A full block in wide or in narrow slices, among small slices, with one that stands alone, and eight slices again.
fn worst_slot(width: usize) -> Vec<usize> {
    let block = vec![2 * width; DEFAULT_BLOCK_LIMIT.div_ceil(width * MAX_PIECE_BYTES / TRANSFER_BYTES - 1)];
    [&block[..], &[32; 54], &[2 * width; 9]].concat()
}

/// Stakes of 1,200 validators, the first far above the last.
fn skewed() -> Vec<Stake> {
    (1..=1200).map(|rank| 1_000_000 / rank).collect()
}

#[test]
fn the_allowance_covers_the_worst_slot_with_two_fifths_absent_and_no_flood() {
    for (stakes, cap) in [(vec![400, 300, 200, 90, 9, 1], None), (skewed(), None), (skewed(), Some(120))] {
        let (relays, ids) = (relays(&stakes, cap), 0..stakes.len() as ValidatorId);
        let allowances: Vec<_> = ids.clone().map(|id| relays.allowance(id, DEFAULT_BLOCK_LIMIT)).collect();
        let left_out = |share: &mut f64, id| {
            *share += relays.share(id);
            (*share <= 0.4).then_some(id)
        };
        let absent = ids.scan(0.0, left_out).count();
        for (seed, width) in (0..30).zip([128, 32, 80].into_iter().cycle()) {
            let (mut rng, mut counts) = (rng(seed), vec![0; stakes.len()]);
            let mut seating = relays.seat(|id| usize::from(id) >= absent, &mut rng);
            for (relay, run) in
                worst_slot(width).into_iter().flat_map(|pieces| seating.deal(pieces, &mut rng))
            {
                counts[usize::from(relay)] += run.len();
            }
            assert_eq!(counts.iter().zip(&allowances).find(|(count, allowance)| count > allowance), None);
        }
        assert!(allowances[stakes.len() - 1] < 100);
        assert!(allowances.iter().sum::<usize>() < 22_000, "three full blocks and a half");
    }
}

#[test]
fn carrying_fractions_gives_many_tiny_stakes_no_more_than_their_share() {
    let stakes: Vec<Stake> = (0..1200).map(|id| if id < 200 { 9_500 + id } else { 101 }).collect();
    let (relays, mut rng, mut tiny) = (relays(&stakes, None), rng(1), [0; 25]);
    for _ in 0..100 {
        let mut seating = relays.seat(|_| true, &mut rng);
        for pieces in &mut tiny {
            let hands = seating.deal(256, &mut rng);
            *pieces += hands.iter().filter(|(id, _)| *id >= 200).map(|(_, run)| run.len()).sum::<usize>();
        }
    }
    assert!(tiny.iter().all(|&pieces| pieces < 100 * 256 * 6 / 100), "{tiny:?} for a twentieth of the stake");
}

#[test]
fn those_who_ask_are_excused_while_three_fifths_stay_seated() {
    let relays = relays(&[1; 8], None);
    for (absent, asking, seated, liars_gain) in
        [(0, 0, 8, 0), (0, 2, 6, 7), (0, 8, 5, 12), (2, 8, 5, 5), (4, 8, 4, 0)]
    {
        let mut rng = rng(asking.into());
        let mut seating = relays.seat(|relay| relay < 8 - absent, &mut rng);
        assert_eq!(seating.excuse(|relay| relay < asking), liars_gain);
        let hands = seating.deal(240, &mut rng);
        assert_eq!(hands.len(), seated);
        assert!(asking == 8 || hands.iter().all(|&(relay, _)| relay >= asking));
    }
}
