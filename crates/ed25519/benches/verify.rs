//! The cost of signatures over transfer-sized messages, each under its own key.
//!
//! Every verification benchmark works through the same stream of 1,800 signatures, cut into batches.

use divan::counter::ItemsCount;
use divan::{Bencher, black_box};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use tidewater_ed25519::{
    Signed, SigningKey, backend, verify, verify_all_portable, verify_each, verify_each_portable,
};

const MESSAGE_BYTES: usize = 144;
const STREAM_LEN: usize = 1800;
const BATCH_LENS: [usize; 4] = [2, 8, 64, 900];
const FORGED_PERCENTS: [usize; 3] = [0, 5, 100];

fn main() {
    println!("`fastest` is {}", backend());
    divan::main();
}

fn bench_stream(bencher: Bencher, batch_len: usize, forged_percent: usize, path: fn(&[Signed]) -> Vec<bool>) {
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
        assert_eq!(stream.chunks(batch_len).flat_map(path).filter(|valid| !valid).count(), forged);
    });
}

#[divan::bench(sample_count = 20)]
fn single(bencher: Bencher) {
    bench_stream(bencher, STREAM_LEN, 0, |batch| batch.iter().map(verify).collect());
}

#[divan::bench(consts = BATCH_LENS, args = FORGED_PERCENTS, sample_count = 20)]
fn portable<const BATCH_LEN: usize>(bencher: Bencher, forged_percent: usize) {
    bench_stream(bencher, BATCH_LEN, forged_percent, verify_each_portable);
}

#[divan::bench(consts = BATCH_LENS, args = FORGED_PERCENTS, sample_count = 20)]
fn fastest<const BATCH_LEN: usize>(bencher: Bencher, forged_percent: usize) {
    bench_stream(bencher, BATCH_LEN, forged_percent, verify_each);
}

#[divan::bench(consts = [8, 64, 256, 900, STREAM_LEN], sample_count = 20)]
fn portable_all<const BATCH_LEN: usize>(bencher: Bencher) {
    bench_stream(bencher, BATCH_LEN, 0, |batch| vec![verify_all_portable(batch)]);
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
