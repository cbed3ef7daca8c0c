//! Secret keys and signing (RFC 8032).

/// A secret key. Its `Debug` form shows only the public half.
///
/// The public key is always derived from the seed, never taken on trust: two signatures of one message
/// under different public keys would reveal the secret.
#[derive(Clone, Debug)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    /// Expands a secret seed. This costs about as much as one signature, so keep the result.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self((*seed).into())
    }

    /// The key that verifies this key's signatures.
    pub fn public_key(&self) -> [u8; 32] {
        ed25519_zebra::VerificationKeyBytes::from(&self.0).into()
    }

    /// Signs `message`. The same message always gives the same signature.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}
