//! Addresses with a tag, by which one account tells its customers' deposits apart. The chain knows no tags: a payment to one
//! carries it in the first half of its reference.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use bech32::Bech32m;

use crate::address::{PREFIX, decode_tagged};
use crate::{Address, BadAddress, Reference};

/// The receiver's own number for a customer. It is never zero, or a payer who leaves the reference empty would credit one.
pub type Tag = NonZeroU64;

/// Whom people ask to have paid: an address, perhaps with a tag.
#[derive(Debug, Clone, Copy, PartialEq, Eq, std::hash::Hash)]
pub struct Payee {
    /// The account.
    pub address: Address,
    /// Whom its owner credits.
    pub tag: Option<Tag>,
}

/// A reference that was chosen would have taken the place of the tag.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this address has a tag, which takes the place of the reference; leave the reference out")]
pub struct HidesTag;

impl Reference {
    /// The tag that it carries, if it was made for a tagged address. Nothing shows whether it was, so any other gives some number.
    pub fn tag(&self) -> Option<Tag> {
        Tag::new(u64::from_be_bytes(*self.0.first_chunk().expect("a reference has 16 bytes")))
    }
}

impl Payee {
    /// The reference of a new payment: the tag, if there is one, and for the rest the `fresh` bytes that tell it from equal ones.
    pub fn reference(&self, mut fresh: Reference) -> Reference {
        if let Some(tag) = self.tag {
            fresh.0[..size_of::<Tag>()].copy_from_slice(&tag.get().to_be_bytes());
        }
        fresh
    }

    /// Passes a `chosen` reference, unless it lacks the tag.
    pub fn check_reference(&self, chosen: Reference) -> Result<Reference, HidesTag> {
        (self.reference(chosen) == chosen).then_some(chosen).ok_or(HidesTag)
    }
}

impl From<Address> for Payee {
    fn from(address: Address) -> Self {
        Self { address, tag: None }
    }
}

impl FromStr for Payee {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        text.parse::<Address>().map(Self::from).or_else(|error| {
            decode_tagged(text).map(|(address, tag)| Self { address, tag: Some(tag) }).ok_or(error)
        })
    }
}

impl fmt::Display for Payee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(tag) = self.tag else { return self.address.fmt(f) };
        let bytes = [&self.address.0[..], &tag.get().to_be_bytes()].concat();
        bech32::encode_to_fmt::<Bech32m, _>(f, PREFIX, &bytes).map_err(|_| fmt::Error)
    }
}
