//! Who has signed a certificate, as a bitmap over its epoch's committee.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MAX_VALIDATORS, ValidatorSet};

const MAX_BYTES: usize = MAX_VALIDATORS / 8;
const TOO_LONG: &str = "the set of signers is longer than any committee";

/// A validator's bit in the certificates of one epoch. In another epoch that bit may stand for other keys, or for none.
/// So only that epoch's [`Committee`](crate::Committee) turns it into a [`ValidatorId`](crate::ValidatorId), or back.
///
/// ```compile_fail,E0308
/// fn has_signed(signers: &tidewater_chain::Signers, peer: tidewater_chain::ValidatorId) -> bool {
///     signers.contains(peer)
/// }
/// ```
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ValidatorIndex(pub u16);

/// A set of validators: bit `k % 8` of byte `k / 8` stands for validator `k`.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
pub struct Signers(ValidatorSet);

impl Signers {
    /// Sets a bit, and says whether it is new.
    pub fn insert(&mut self, index: ValidatorIndex) -> bool {
        self.0.insert(index.0)
    }

    /// Whether a bit is set.
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        self.0.contains(index.0)
    }

    /// The bits that are set, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.0.iter().map(ValidatorIndex)
    }

    /// Whether this is the one spelling (no zero byte at the end) of a set that is not empty and lies within a
    /// committee of `size`.
    pub fn fits(&self, size: usize) -> bool {
        self.bytes()
            .last()
            .is_some_and(|&last| last != 0 && self.bytes().len() * 8 - last.leading_zeros() as usize <= size)
    }

    fn bytes(&self) -> &[u8] {
        &self.0.0
    }
}

impl FromIterator<ValidatorIndex> for Signers {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indices: I) -> Self {
        Self(indices.into_iter().map(|index| index.0).collect())
    }
}

impl std::fmt::Debug for Signers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl BorshSerialize for Signers {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.bytes(), writer)
    }
}

impl Serialize for Signers {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        const_hex::serde::no_prefix::serialize(self.bytes(), serializer)
    }
}

/// Checks the length first: a derived decoder would allocate a megabyte on the word of four bytes.
impl BorshDeserialize for Signers {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        if length > MAX_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, TOO_LONG));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        Ok(Self(ValidatorSet(bytes)))
    }
}

impl<'de> Deserialize<'de> for Signers {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = const_hex::serde::deserialize(deserializer)?;
        (bytes.len() <= MAX_BYTES)
            .then_some(Self(ValidatorSet(bytes)))
            .ok_or_else(|| serde::de::Error::custom(TOO_LONG))
    }
}
