//! One signature, and the check that every faster path must agree with.

use ed25519_zebra::{Signature, VerificationKey};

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

/// Whether the signature is valid. For more than one, [`verify_each`](crate::verify_each) is faster.
pub fn verify(signed: &Signed) -> bool {
    VerificationKey::try_from(*signed.key)
        .and_then(|key| key.verify(&Signature::from_bytes(signed.signature), signed.message))
        .is_ok()
}
