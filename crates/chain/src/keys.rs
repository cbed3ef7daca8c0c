//! Keys and signatures: Ed25519 for accounts and slices, BLS12-381 for votes, X25519 for links.

use blst::min_sig as bls;
use tidewater_ed25519::SigningKey;

use crate::text::hex_bytes;
use crate::{Address, Domain, Hash, Payment, Transfer};

/// The IETF ciphersuite for signatures in G1 with proofs of possession.
pub(crate) const VOTE_SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub(crate) const POSSESSION_SUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

hex_bytes!(
    /// An Ed25519 public key, which signs a leader's slices.
    SliceKey, 32, "a slice key"
);
hex_bytes!(
    /// An Ed25519 signature, judged by the rules of ZIP-215.
    Signature, 64, "a signature"
);
hex_bytes!(
    /// A BLS public key: a compressed point of G2.
    VoteKey, 96, "a vote key"
);
hex_bytes!(
    /// A BLS signature, or a sum of them: a point of G1, uncompressed because that parses 60 times faster.
    VoteSignature, 96, "a vote signature"
);
hex_bytes!(
    /// An X25519 public key, which authenticates a validator's links.
    LinkKey, 32, "a link key"
);

pub(crate) fn parse_point(signature: &VoteSignature) -> Option<bls::Signature> {
    bls::Signature::deserialize(&signature.0).ok()
}

/// The secret that spends from an account.
#[derive(Clone)]
pub struct AccountKey(SigningKey);

impl AccountKey {
    /// The key whose Ed25519 seed is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_seed(seed))
    }

    /// The account's address.
    pub fn address(&self) -> Address {
        Address(self.0.public_key())
    }

    /// The same account, with signatures that no other `mark` gives. A transfer's id leaves out its signature, but a block keeps
    /// it. So of two runs that make the very same payment, which the chain takes once, each can tell whose that was.
    pub fn marked(&self, mark: &Hash) -> Self {
        // Saved payouts know their transfers by these bytes.
        Self(self.0.with_nonce_prefix(|prefix| Hash::of(&[b"tidewater/payout nonce", prefix, &mark.0]).0))
    }

    /// Signs `payment`, whose sender should be this account.
    pub fn sign(&self, chain_id: &Hash, payment: Payment) -> Transfer {
        Transfer { payment, signature: self.sign_message(&Domain::Transfer.message(chain_id, &payment)) }
    }

    pub(crate) fn sign_message(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message))
    }
}

/// A validator's three secrets, all derived from one seed.
#[derive(Clone)]
pub struct ValidatorKeys {
    pub(crate) vote: bls::SecretKey,
    pub(crate) slice: SigningKey,
    link: [u8; 32],
}

impl ValidatorKeys {
    /// Derives the keys from `seed`, which must be uniformly random.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let derive = |purpose: &[u8]| Hash::of(&[purpose, seed]).0;
        Self {
            vote: bls::SecretKey::key_gen(&derive(b"tidewater/key/vote"), &[]).expect("32 bytes suffice"),
            slice: SigningKey::from_seed(&derive(b"tidewater/key/slice")),
            link: derive(b"tidewater/key/link"),
        }
    }

    /// The public key that checks this validator's votes.
    pub fn vote_key(&self) -> VoteKey {
        VoteKey(self.vote.sk_to_pk().compress())
    }

    pub(crate) fn sign_with_vote_key(&self, message: &[u8]) -> VoteSignature {
        VoteSignature(self.vote.sign(message, VOTE_SUITE, &[]).serialize())
    }

    /// The public key that checks this validator's slices.
    pub fn slice_key(&self) -> SliceKey {
        SliceKey(self.slice.public_key())
    }

    /// The X25519 secret for this validator's links.
    pub fn link_secret(&self) -> [u8; 32] {
        self.link
    }
}
