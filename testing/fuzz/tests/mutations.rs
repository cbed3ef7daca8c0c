//! Runs every target on its seeds and on seeded mutations of them. It needs no tools, and gives the same inputs each time.

use std::panic;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_fuzz::{TARGETS, Target};

const WORDS: [&[u8]; 8] =
    [b"0", b"-1", b"18446744073709551615", b"null", b"\"", b"\\u0000", &[0; 8], &[0xff; 8]];

fn mutate(seeds: &[Vec<u8>], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut input = seeds.choose(rng).unwrap().clone();
    for _ in 0..rng.random_range(1..=3) {
        let other = seeds.choose(rng).unwrap();
        let new: Vec<u8> = match rng.random_range(0..4) {
            0 => vec![rng.random()],
            1 => vec![rng.random_range(b'0'..=b'9')],
            2 => WORDS.choose(rng).unwrap().to_vec(),
            _ => other
                .iter()
                .copied()
                .skip(rng.random_range(0..=other.len()))
                .take(rng.random_range(0..64))
                .collect(),
        };
        let start = rng.random_range(0..=input.len());
        let replaced = if rng.random_bool(0.7) { new.len() } else { rng.random_range(0..32) };
        input.splice(start..input.len().min(start + replaced), new);
    }
    input
}

fn fuzz(Target { name, run, seeds, test_runs }: Target) {
    let (seeds, mut rng) = (seeds(), ChaCha8Rng::seed_from_u64(0));
    let mutations = (0..test_runs).map(|_| mutate(&seeds, &mut rng));
    let gets_in = |input: &Vec<u8>| {
        panic::catch_unwind(|| run(input))
            .unwrap_or_else(|_| panic!("{name} fails on {}", const_hex::encode(input)))
    };
    let got_in = seeds.iter().cloned().chain(mutations).filter(gets_in).count();
    assert!(got_in * 50 >= test_runs, "only {got_in} inputs got into {name}: its seeds are stale");
}

#[test]
fn no_target_fails() {
    std::thread::scope(|scope| {
        TARGETS.into_iter().for_each(|target| drop(scope.spawn(move || fuzz(target))))
    });
}

/// `found/TARGET/` holds each input that has ever shown a bug.
#[test]
fn no_old_bug_is_back() {
    for Target { name, run, .. } in TARGETS {
        let folder = format!("{}/tests/found/{name}", env!("CARGO_MANIFEST_DIR"));
        for file in std::fs::read_dir(folder).into_iter().flatten() {
            run(&std::fs::read(file.unwrap().path()).unwrap());
        }
    }
}
