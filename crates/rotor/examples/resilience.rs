//! The chance that a validator cannot rebuild a full block without repair, among 1,200 on five continents.
//!
//! `cargo run --release -p tidewater-rotor --example resilience`. The leader deals pieces with the real [`Seating`], and
//! does not know who is silent. The draws are sampled; loss, given a draw, is worked out exactly.
//!
//! [`Seating`]: tidewater_rotor::Seating

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Committee, DEFAULT_BLOCK_LIMIT, Stake};
use tidewater_rotor::{MAX_PIECE_BYTES, Relays};

/// Packed, with every account named by its number.
const FULL_BLOCK_BYTES: usize = DEFAULT_BLOCK_LIMIT * 90;

const VALIDATORS: f64 = 1200.0;
const BLOCKS: u32 = 4_000;

#[derive(Debug, Clone, Copy)]
enum Silent {
    Random,
    /// The best choice against a cap, which gives small validators more than their stake's share.
    Smallest,
}

fn main() {
    let test = TestChain::new(&stakes());
    let committee = test.chain.genesis_committee();
    println!(
        "| needed / sent | cap | silent | busiest relay | 20% | and loss | 25% | and loss | 40% | and loss |"
    );
    let codes = [(32, 64), (64, 128), (128, 192), (128, 208), (128, 224), (128, 256)]
        .map(|code| (code, None, Silent::Random));
    let caps = [None, Some(400), Some(200), Some(100)].map(|cap| ((128, 256), cap, Silent::Smallest));
    let lean = [Some(400), Some(120)].map(|cap| ((128, 192), cap, Silent::Smallest));
    let row = |((needed, sent), cap, who)| {
        let relays = Relays::new(committee, cap);
        let busiest = committee.ids().map(|id| relays.share(id)).fold(0.0, f64::max);
        let cells = [20, 25, 40].map(|percent| {
            let [lossless, lossy] = failure(committee, &relays, (needed, sent), who, percent);
            format!(" {lossless:.0e} | {lossy:.0e} |")
        });
        format!("| {needed} / {sent} | {cap:?} | {who:?} | {:.2}% |{}", busiest * 100.0, cells.concat())
    };
    std::thread::scope(|scope| {
        let cases = codes.into_iter().chain(caps).chain(lean);
        let rows: Vec<_> = cases.map(|case| scope.spawn(move || row(case))).collect();
        rows.into_iter().for_each(|row| println!("{}", row.join().unwrap()));
    });
}

fn stakes() -> Vec<Stake> {
    let profile: toml::Table = include_str!("../../../profiles/five-continents.toml").parse().unwrap();
    let exponent = profile["stake_zipf"].as_float().unwrap();
    let region = |percent: &toml::Value| {
        let share = percent.as_integer().unwrap() as f64 / 100.0;
        let weights = (1..=(VALIDATORS * share).round() as u32).map(move |k| f64::from(k).powf(-exponent));
        let sum: f64 = weights.clone().sum();
        weights.map(move |weight| (1e9 * share * weight / sum) as Stake)
    };
    profile["share_percent"].as_array().unwrap().iter().flat_map(region).collect()
}

/// The chance that some slice is short of pieces, without loss and with 2% on each of the two hops.
fn failure(
    committee: &Committee,
    relays: &Relays,
    (needed, sent): (u8, usize),
    who: Silent,
    percent: u64,
) -> [f64; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(percent);
    let short = [0.0, 0.02].map(|loss: f64| chances_of_too_few(needed.into(), sent, (1.0 - loss).powi(2)));
    let mut failure = [0.0; 2];
    for _ in 0..BLOCKS {
        let silent = silence(committee, who, percent, &mut rng);
        let mut seating = relays.seat(|_| true, &mut rng);
        let relayed: Vec<usize> = (0..FULL_BLOCK_BYTES.div_ceil(usize::from(needed) * MAX_PIECE_BYTES))
            .map(|_| seating.deal(sent, &mut rng))
            .map(|hands| {
                hands.iter().filter(|(id, _)| !silent[usize::from(*id)]).map(|(_, run)| run.len()).sum()
            })
            .collect();
        for (failure, short) in failure.iter_mut().zip(&short) {
            let log_success: f64 = relayed.iter().map(|&pieces| (-short[pieces]).ln_1p()).sum();
            *failure -= log_success.exp_m1() / f64::from(BLOCKS);
        }
    }
    failure
}

fn silence(committee: &Committee, who: Silent, percent: u64, rng: &mut ChaCha8Rng) -> Vec<bool> {
    let mut order: Vec<_> = committee.ids().collect();
    match who {
        Silent::Random => order.shuffle(rng),
        Silent::Smallest => order.sort_by_key(|&id| committee.stake(id)),
    }
    let (mut silent, mut stake) = (vec![false; committee.size()], 0);
    for id in order {
        if !committee.exceeds(stake + committee.stake(id), percent) {
            stake += committee.stake(id);
            silent[usize::from(id)] = true;
        }
    }
    silent
}

/// For each number of pieces relayed, the chance that fewer than `needed` arrive.
fn chances_of_too_few(needed: usize, sent: usize, arrival: f64) -> Vec<f64> {
    let mut arrived = vec![0.0; needed];
    arrived[0] = 1.0;
    let step = |_| {
        let short = arrived.iter().sum::<f64>().min(1.0);
        for count in (0..needed).rev() {
            let one_fewer = count.checked_sub(1).map_or(0.0, |fewer| arrived[fewer]);
            arrived[count] = arrived[count] * (1.0 - arrival) + one_fewer * arrival;
        }
        short
    };
    (0..=sent).map(step).collect()
}
