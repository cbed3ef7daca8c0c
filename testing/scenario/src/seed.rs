//! Everything random in a run derives from its seed. Anyone who knows the seed knows every key.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::Hash;

/// The secret of the `number`-th thing of some `purpose`.
pub fn secret(seed: u64, purpose: &str, number: u64) -> [u8; 32] {
    Hash::of(&[b"tidewater/lab/", purpose.as_bytes(), &seed.to_le_bytes(), &number.to_le_bytes()]).0
}

/// A random stream of its own for the `number`-th thing of some `purpose`.
pub fn rng(seed: u64, purpose: &str, number: u64) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(secret(seed, purpose, number))
}
