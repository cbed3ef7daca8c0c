//! Batch verification for any processor: the library's batch, then one at a time if that fails.

use ed25519_zebra::{Signature, batch};

use crate::signed::{Signed, verify};

/// [`verify_each`](crate::verify_each) as a processor without AVX-512 runs it, for tests and benchmarks.
pub fn verify_each(batch: &[Signed]) -> Vec<bool> {
    let mut verifier = batch::Verifier::new();
    for signed in batch {
        verifier.queue(((*signed.key).into(), Signature::from_bytes(signed.signature), signed.message));
    }
    match verifier.verify(rand::rng()) {
        Ok(()) => vec![true; batch.len()],
        Err(_) => batch.iter().map(verify).collect(),
    }
}
