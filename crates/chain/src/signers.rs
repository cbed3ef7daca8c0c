//! Sets of validators, as bitmaps.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{MAX_VALIDATORS, ValidatorId};

const MAX_BYTES: usize = MAX_VALIDATORS / 8;
const TOO_LONG: &str = "the set of signers is longer than any committee";

/// A set of validators: bit `k % 8` of byte `k / 8` stands for validator `k`.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^([0-9a-f]{2})*$"))]
pub struct Signers(#[serde(with = "const_hex::serde::no_prefix")] Vec<u8>);

impl Signers {
    /// Adds `validator`, and says whether it is new.
    pub fn insert(&mut self, validator: ValidatorId) -> bool {
        let new = !self.contains(validator);
        let byte = usize::from(validator / 8);
        self.0.resize(self.0.len().max(byte + 1), 0);
        self.0[byte] |= 1 << (validator % 8);
        new
    }

    /// Takes `validator` out.
    pub fn remove(&mut self, validator: ValidatorId) {
        *self = self.iter().filter(|&member| member != validator).collect();
    }

    /// Whether `validator` is in the set.
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.get(usize::from(validator / 8)).is_some_and(|byte| byte & (1 << (validator % 8)) != 0)
    }

    /// The members, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> {
        let bits = (self.0.len() * 8).min(MAX_VALIDATORS) as ValidatorId;
        (0..bits).filter(|&validator| self.contains(validator))
    }

    /// Whether this is the one spelling (no zero byte at the end) of a set that is not empty and lies within a
    /// committee of `size`.
    pub fn fits(&self, size: usize) -> bool {
        self.0
            .last()
            .is_some_and(|&last| last != 0 && self.0.len() * 8 - last.leading_zeros() as usize <= size)
    }
}

impl Extend<ValidatorId> for Signers {
    fn extend<I: IntoIterator<Item = ValidatorId>>(&mut self, validators: I) {
        for validator in validators {
            self.insert(validator);
        }
    }
}

impl FromIterator<ValidatorId> for Signers {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(validators: I) -> Self {
        let mut signers = Self::default();
        signers.extend(validators);
        signers
    }
}

impl std::fmt::Debug for Signers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.iter()).finish()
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
        Ok(Self(bytes))
    }
}

impl<'de> Deserialize<'de> for Signers {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = const_hex::serde::deserialize(deserializer)?;
        (bytes.len() <= MAX_BYTES).then_some(Self(bytes)).ok_or_else(|| serde::de::Error::custom(TOO_LONG))
    }
}
