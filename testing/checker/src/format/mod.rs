//! The values of `docs/reference/formats.md`, read and verified from that document alone.

mod block;
mod certificate;
mod committee;
mod epochs;
mod evidence;
mod genesis;
mod halves;
mod history;
mod parameters;
mod proposal;
mod snapshot;
mod transfer;
#[cfg(test)]
mod vectors;

use bech32::{Bech32m, Hrp};
use serde::{Deserialize, Deserializer, de::Error};
use sha2::{Digest, Sha256};

pub(crate) use block::{BlockId, Header, Time, merkle_root, register_root};
pub(crate) use certificate::{Certificate, Claim, Finality, Proof, Signers, Vote};
pub(crate) use committee::Committee;
pub(crate) use epochs::{ChangeProof, Epochs, SLOTS_PER_EPOCH, epoch_of};
pub(crate) use evidence::Evidence;
pub(crate) use parameters::{PROTOCOL, Parameters};
pub(crate) use snapshot::BalanceProof;
pub(crate) use transfer::{Address, Transfer, first_forgery};

pub(crate) type Hash = [u8; 32];

/// Exactly `N` bytes, written in JSON as hex.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub(crate) struct Hex<const N: usize>(#[serde(deserialize_with = "fixed_hex")] pub [u8; N]);

impl<const N: usize> std::fmt::Debug for Hex<N> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}…", const_hex::encode(&self.0[..N.min(6)]))
    }
}

fn fixed_hex<'de, D: Deserializer<'de>, const N: usize>(input: D) -> Result<[u8; N], D::Error> {
    const_hex::decode_to_array(String::deserialize(input)?).map_err(D::Error::custom)
}

/// An address, written in JSON as bech32m.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Account(pub Address);

impl Account {
    pub(crate) fn parse(text: &str) -> Option<Account> {
        let account = Account(bech32::decode(text).ok()?.1.try_into().ok()?);
        // That settles the prefix, the kind of checksum and the spare bits.
        account.to_string().eq_ignore_ascii_case(text).then_some(account)
    }
}

impl std::fmt::Display for Account {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(f, Hrp::parse_unchecked("tide"), &self.0).or(Err(std::fmt::Error))
    }
}

impl<'de> Deserialize<'de> for Account {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = String::deserialize(input)?;
        Account::parse(&text).ok_or_else(|| D::Error::custom(format!("{text:?} is not an address")))
    }
}

/// An amount, written in JSON as a decimal string.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Money(pub u64);

impl<'de> Deserialize<'de> for Money {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let text = String::deserialize(input)?;
        let amount = text.parse::<u64>().ok().filter(|amount| amount.to_string() == text);
        amount.map(Money).ok_or_else(|| D::Error::custom(format!("{text:?} is not an amount")))
    }
}

pub(crate) fn hash(parts: &[&[u8]]) -> Hash {
    parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

/// The byte form of a list of `count` items.
fn list(count: usize, items: &[u8]) -> Vec<u8> {
    [&(count as u32).to_le_bytes(), items].concat()
}

/// What is hashed or signed for a value of this kind.
fn message(kind: &str, chain: &Hash, value: &[u8]) -> Vec<u8> {
    [b"tidewater/", kind.as_bytes(), chain, value].concat()
}

fn ed25519_holds(key: [u8; 32], signature: [u8; 64], message: &[u8]) -> bool {
    ed25519_zebra::VerificationKey::try_from(key)
        .and_then(|key| key.verify(&signature.into(), message))
        .is_ok()
}
