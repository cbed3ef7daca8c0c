//! Signs the load's transfers in a tenth of the usual time, so that the generator leaves the machine to the validators.
//!
//! An Ed25519 signature is valid with any nonce. These are a fixed stride apart, so each point costs one addition, and a batch
//! shares one inversion. **That gives the keys away,** which only the lab can afford: its seed does so anyway. Every point
//! is still different, and a validator has the same work with them as with any others.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::Rng;
use sha2::{Digest, Sha512};
use tidewater_chain::{Domain, Hash, Payment, Signature, Transfer};

/// The secret scalar of the account with this Ed25519 `seed`.
pub(crate) fn secret(seed: &[u8; 32]) -> Scalar {
    let digest: [u8; 64] = Sha512::digest(seed).into();
    Scalar::from_bytes_mod_order(clamp_integer(*digest.first_chunk().expect("it has 64 bytes")))
}

pub(crate) struct Signer {
    /// Each with its multiple of the base point.
    nonce: (Scalar, EdwardsPoint),
    stride: (Scalar, EdwardsPoint),
}

impl Signer {
    pub(crate) fn new(rng: &mut impl Rng) -> Self {
        let [nonce, stride] = [(); 2].map(|()| {
            let scalar = Scalar::from_bytes_mod_order(rng.random());
            (scalar, EdwardsPoint::mul_base(&scalar))
        });
        Self { nonce, stride }
    }

    /// Signs each payment with the [`secret`] of its sender.
    pub(crate) fn sign(&mut self, chain_id: &Hash, payments: &[(Payment, Scalar)]) -> Vec<Transfer> {
        let next = |_| {
            self.nonce = (self.nonce.0 + self.stride.0, self.nonce.1 + self.stride.1);
            self.nonce
        };
        let (nonces, points): (Vec<_>, Vec<_>) = payments.iter().map(next).unzip();
        let commitments = EdwardsPoint::compress_batch_alloc(&points).into_iter().map(|point| point.0);
        let sign = |(&(payment, secret), (nonce, commitment)): (&(Payment, Scalar), (Scalar, [u8; 32]))| {
            let hasher = Sha512::new().chain_update(commitment).chain_update(payment.sender.0);
            let digest = hasher.chain_update(Domain::Transfer.message(chain_id, &payment)).finalize();
            let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
            let mut signature = Signature([0; 64]);
            signature.0.copy_from_slice([commitment, response.to_bytes()].as_flattened());
            Transfer { payment, signature }
        };
        payments.iter().zip(nonces.into_iter().zip(commitments)).map(sign).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{AccountKey, Verifier};

    use super::*;

    #[test]
    fn its_signatures_are_valid_and_share_no_point() {
        let test = TestChain::new(&[1]);
        let mut signer = Signer::new(&mut tidewater_scenario::seed::rng(1, "nonces", 0));
        let payments = [[1; 32], [2; 32], [1; 32]].map(|seed| {
            let sender = AccountKey::from_seed(&seed).address();
            (Payment { sender, ..test.transfer(0, 1, 1, 0, 9).payment }, secret(&seed))
        });
        let transfers = [&payments[..], &[], &payments].map(|it| signer.sign(&test.chain.id(), it)).concat();
        assert!(transfers.iter().all(|&transfer| test.chain.check_transfers(&[transfer]) == [true]));
        assert_eq!(BTreeSet::from_iter(transfers.iter().map(|it| &it.signature.0[..32])).len(), 6);
    }
}
