//! The cost of signatures over transfer-sized messages, each under its own key.
//!
//! Every verification benchmark works through the same stream of 2,048 signatures, cut into batches.

use divan::counter::ItemsCount;
use divan::{Bencher, black_box};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use tidewater_ed25519::{Aggregated, Backend, PartialSum, Signed, SigningKey, aggregate, verify};

const MESSAGE_BYTES: usize = 144;
const STREAM_LEN: usize = 2048;
const BATCH_LENS: [usize; 6] = [2, 8, 32, 128, 256, 1024];
const FORGED_PERCENTS: [usize; 3] = [0, 5, 100];

fn main() {
    divan::main();
}

fn bench_stream(
    bencher: Bencher,
    batch_len: usize,
    forged_percent: usize,
    path: impl Fn(&[Signed]) -> Vec<bool> + Sync,
) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut owned: Vec<_> = (0..STREAM_LEN)
        .map(|_| {
            let secret = SigningKey::from_seed(&rng.random());
            let message: [u8; MESSAGE_BYTES] = rng.random();
            (secret.public_key(), message, secret.sign(&message))
        })
        .collect();
    // The dearest forgery is well formed, so that only the equation exposes it.
    let forged = STREAM_LEN * forged_percent / 100;
    for index in sample(&mut rng, STREAM_LEN, forged) {
        owned[index].1[0] ^= 1;
    }
    let stream: Vec<_> =
        owned.iter().map(|(key, message, signature)| Signed { key, message, signature }).collect();
    bencher.counter(ItemsCount::new(STREAM_LEN)).bench(|| {
        assert_eq!(stream.chunks(batch_len).flat_map(&path).filter(|valid| !valid).count(), forged);
    });
}

#[divan::bench(sample_count = 20)]
fn single(bencher: Bencher) {
    bench_stream(bencher, STREAM_LEN, 0, |batch| batch.iter().map(verify).collect());
}

fn cases() -> impl Iterator<Item = (Backend, usize)> {
    Backend::available().flat_map(|backend| FORGED_PERCENTS.map(|percent| (backend, percent)))
}

#[divan::bench(consts = BATCH_LENS, args = cases(), sample_count = 20)]
fn batches<const BATCH_LEN: usize>(bencher: Bencher, (backend, forged_percent): (Backend, usize)) {
    bench_stream(bencher, BATCH_LEN, forged_percent, |batch| backend.verify_each(batch));
}

/// An aggregate of the whole stream, in parts that one thread takes in turn.
#[divan::bench(consts = [64, 256, 512, 1024, 2048], args = Backend::available(), sample_count = 20)]
fn partial_sums<const PART_LEN: usize>(bencher: Bencher, backend: Backend) {
    bench_stream(bencher, STREAM_LEN, 0, |all| {
        let (seed, parts) = (&[7; 32], all.chunks(PART_LEN).zip((0..).step_by(PART_LEN)));
        let aggregate = &aggregate(seed, all.iter().map(|it| it.signature));
        let sums = parts.map(|(batch, first)| {
            backend.partial_sum(&Aggregated { seed, batch, passed: &[], aggregate }, first).unwrap()
        });
        vec![sums.fold(PartialSum::default(), PartialSum::plus).accepts(); all.len()]
    });
}

#[divan::bench]
fn expand_seed() -> SigningKey {
    SigningKey::from_seed(black_box(&[7; 32]))
}

#[divan::bench]
fn sign(bencher: Bencher) {
    let secret = SigningKey::from_seed(&[7; 32]);
    bencher.bench(|| secret.sign(black_box(&[1; MESSAGE_BYTES])));
}
