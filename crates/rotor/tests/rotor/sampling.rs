//! Who gets which pieces to relay.

use tidewater_chain::testing::TestChain;
use tidewater_chain::{Stake, ValidatorId};
use tidewater_rotor::Relays;

use crate::fixture::rng;

fn relays(stakes: &[Stake], cap_percent: Option<u32>) -> Relays {
    Relays::new(TestChain::new(stakes).chain.committee(0), cap_percent)
}

/// How many of a slice's pieces each of the first eight validators gets.
fn deal(relays: &Relays, present: impl Fn(ValidatorId) -> bool, total: usize, seed: u64) -> [usize; 8] {
    let (mut rng, mut counts, mut next) = (rng(seed), [0; 8], 0);
    for (relay, run) in relays.seat(present, &mut rng).deal(0..total, &mut rng) {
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

#[test]
fn the_allowance_covers_a_full_block_with_two_fifths_absent_and_no_flood() {
    let relays = relays(&[400, 300, 200, 90, 9, 1], None);
    let slices: Vec<_> = (0..30).map(|seed| deal(&relays, |relay| relay != 0, 256, seed)).collect();
    for relay in 1..6 {
        assert!(
            slices.iter().map(|counts| counts[usize::from(relay)]).sum::<usize>() <= relays.allowance(relay)
        );
    }
    assert!(relays.allowance(5) < 100);
}

#[test]
fn the_near_relays_are_the_nearest_that_have_a_twentieth_of_the_weight() {
    let relays = relays(&[1, 2, 2, 10, 85], None);
    let seated = |steps: [Option<u32>; 5]| {
        let hands = relays.seat_near(|id| steps[usize::from(id)], &mut rng(1)).deal(0..128, &mut rng(2));
        let mut ids: Vec<_> = hands.into_iter().map(|(id, _)| id).collect();
        ids.sort_unstable();
        ids
    };
    assert_eq!(seated([0, 0, 1, 2, 3].map(Some)), [0, 1, 2]);
    assert_eq!(seated([0, 0, 1, 1, 3].map(Some)), [0, 1, 2, 3]);
    assert_eq!(seated([Some(0), Some(0), None, Some(2), Some(3)]), [0, 1, 3]);
    assert_eq!(seated([Some(0), None, None, None, None]), [0]);
}
