//! Secret keys and signing (RFC 8032).

use std::fmt;

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Sha512, VerifyingKey};

/// A secret key. Its `Debug` form shows only the public half.
///
/// The public key is always derived from the seed, never taken on trust: two signatures of one message
/// under different public keys would reveal the secret.
pub struct SigningKey {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl SigningKey {
    /// Expands a secret seed. This costs about as much as one signature, so keep the result.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = ExpandedSecretKey::from(seed);
        Self { public: VerifyingKey::from(&secret), secret }
    }

    /// The same key with other signatures. Each nonce is the hash of a secret prefix and the message, and `derive` makes the new
    /// prefix from the present one. It must be a hash of that, for whoever can guess a nonce learns the key.
    pub fn with_nonce_prefix(&self, derive: impl FnOnce(&[u8; 32]) -> [u8; 32]) -> Self {
        let ExpandedSecretKey { scalar, hash_prefix } = &self.secret;
        let secret = ExpandedSecretKey { scalar: *scalar, hash_prefix: derive(hash_prefix) };
        Self { secret, public: self.public }
    }

    /// The key that verifies this key's signatures.
    pub fn public_key(&self) -> [u8; 32] {
        self.public.to_bytes()
    }

    /// Signs `message`. The same message always gives the same signature.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        raw_sign::<Sha512>(&self.secret, message, &self.public).to_bytes()
    }
}

impl Clone for SigningKey {
    fn clone(&self) -> Self {
        self.with_nonce_prefix(|prefix| *prefix)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("SigningKey").field(&self.public_key()).finish()
    }
}
