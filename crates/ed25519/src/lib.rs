//! Ed25519 signing, and verification by the rules of [ZIP-215](https://zips.z.cash/zip-0215).

mod signing;

use ed25519_zebra::{Signature, VerificationKey};
pub use signing::SigningKey;

/// A claim that the owner of `key` signed `message`.
#[derive(Clone, Copy, Debug)]
pub struct Signed<'a> {
    /// The signer's public key.
    pub key: &'a [u8; 32],
    /// The bytes that were signed.
    pub message: &'a [u8],
    /// The point `R`, then the scalar `S`.
    pub signature: &'a [u8; 64],
}

/// Whether the signature is valid.
pub fn verify(signed: &Signed) -> bool {
    VerificationKey::try_from(*signed.key)
        .and_then(|key| key.verify(&Signature::from_bytes(signed.signature), signed.message))
        .is_ok()
}

/// What [`verify`] says of each signature, in order.
pub fn verify_each(batch: &[Signed]) -> Vec<bool> {
    batch.iter().map(verify).collect()
}

/// The name of the code that [`verify_each`] runs on this processor, for logs and reports.
pub fn backend() -> &'static str {
    "portable"
}
