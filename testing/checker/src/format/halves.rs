//! Runs of half-aggregated signatures.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use sha2::{Digest, Sha512};
use xxhash_rust::xxh3::xxh3_64;

use super::{Hash, Transfer, hash, message};

/// The last byte of every half but a run's last.
pub(super) const GOES_ON: u8 = 0x80;
const ENDS: u8 = 0x81;

/// Whether `run` has the form of one, and its aggregate holds.
pub(super) fn run_holds(run: &[Transfer], chain: &Hash) -> bool {
    aggregate(run).and_then(|aggregate| sum(run, chain, aggregate)).is_some_and(|sum| sum.is_small_order())
}

fn aggregate(run: &[Transfer]) -> Option<Scalar> {
    let has_form = |(place, Transfer(bytes)): (usize, &Transfer)| {
        let mut expected = [0; 160];
        let kept = if place + 2 < run.len() { 128 } else { 144 };
        expected[..kept].copy_from_slice(&bytes[..kept]);
        expected[159] = if place + 1 < run.len() { GOES_ON } else { ENDS };
        let checksum = xxh3_64(&expected).to_le_bytes();
        expected[144..152].copy_from_slice(&checksum);
        expected == *bytes
    };
    let shares = run.last_chunk::<2>()?.map(|it| it.field::<16>(128));
    (run.len() <= 2048 && run.iter().enumerate().all(has_form)).then_some(())?;
    Scalar::from_canonical_bytes(shares.as_flattened().try_into().ok()?).into_option()
}

fn sum(run: &[Transfer], chain: &Hash, aggregate: Scalar) -> Option<EdwardsPoint> {
    let kept = Vec::from_iter(run.iter().map(|it| it.field::<128>(0)));
    let mut stream = ChaCha20Rng::from_seed(hash(&[&message("run", chain, kept.as_flattened())]));
    let (mut factors, mut points) = (Vec::new(), Vec::new());
    for half in run {
        let mut weight = [0; 16];
        stream.fill_bytes(&mut weight);
        let (weight, r) = (Scalar::from(u128::from_le_bytes(weight) << 2 >> 2), half.field::<32>(96));
        let k = Sha512::new().chain_update(r).chain_update(half.sender()).chain_update(half.signed(chain));
        factors.extend([weight, weight * Scalar::from_bytes_mod_order_wide(&k.finalize().into())]);
        points.extend([r, half.sender()].map(|point| CompressedEdwardsY(point).decompress()));
    }
    Some(EdwardsPoint::optional_multiscalar_mul(factors, points)? - EdwardsPoint::mul_base(&aggregate))
}
