//! An account's address, and the one way to write it.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, ByteIterExt, Checksum, Fe32IterExt, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;

pub(crate) const PREFIX: Hrp = Hrp::parse_unchecked("tide");

/// The prefix, a "1", 52 characters for the key and 6 for the checksum.
const CHARACTERS: usize = 63;

/// The prefix, a "1", 64 characters for the key and the tag, and 6 for the checksum.
const TAGGED_CHARACTERS: usize = 75;

/// An account's Ed25519 public key.
///
/// As text, JSON included, it is always [bech32m](https://github.com/bitcoin/bips/blob/master/bip-0350.mediawiki): `tide1…`.
/// Money sent to a mistyped key is gone for good, so no form without a checksum is ever read.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    zerocopy::IntoBytes,
    zerocopy::Immutable,
)]
#[repr(transparent)]
pub struct Address(pub [u8; 32]);

/// Why text is not an address. None says where a typo is, for a guess that passes may be a stranger's address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadAddress {
    /// It is 64 hex digits.
    #[error("this is hex, which has no checksum to catch a typo; ask for the address that begins with tide1")]
    Hex,
    /// It is something else altogether.
    #[error("this is not an address, which begins with tide1")]
    Prefix,
    /// It is too long or too short.
    #[error(
        "this address is too long or too short: it must have 63 characters, or 75 with a tag; copy it again"
    )]
    Length,
    /// It fails its checksum, or is not how any key is written.
    #[error("this address has a typo; copy it again, and do not guess")]
    Typo,
    /// It is a [`crate::Payee`], whose tag would be lost.
    #[error("this address has a tag, and only an account's own serves here; never pay it without its tag")]
    Tagged,
}

/// Why no client pays an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnsafeReceiver {
    /// It is no point of the curve.
    #[error("no key has this address, so the money would be lost; ask the receiver for its own")]
    NoKey,
    /// It has small order.
    #[error("anyone can spend from this address; ask the receiver for its own")]
    SmallOrder,
}

/// The `y` of each point of small order: 0, 1, -1, the two of order 8, and then 0 and 1 with the field's prime added. With
/// either sign, these are the 14 ways to write such a point.
const SMALL_ORDER: [[u64; 4]; 7] = [
    [0, 0, 0, 0],
    [1, 0, 0, 0],
    [!19, !0, !0, !0 >> 1],
    [0xb027_b2c2_8f95_e826, 0xf098_eff2_89f4_c345, 0x3933_c6d3_05ac_dfd5, 0x05fc_536d_8802_38b1],
    [0x4fd8_4d3d_706a_17c7, 0x0f67_100d_760b_3cba, 0xc6cc_392c_fa53_202a, 0x7a03_ac92_77fd_c74e],
    [!18, !0, !0, !0 >> 1],
    [!17, !0, !0, !0 >> 1],
];

impl Address {
    /// Whether anyone can sign for it, with no key. No such address may hold money.
    ///
    /// Every transfer is asked this, so it compares words, where finding the point would take microseconds.
    #[inline]
    pub fn has_small_order(&self) -> bool {
        let mut y: [u64; 4] = std::array::from_fn(|word| u64::from_le_bytes(self.0.as_chunks().0[word]));
        y[3] &= !0 >> 1;
        SMALL_ORDER.iter().any(|small| small[0] == y[0] && *small == y)
    }

    /// What every client asks before it signs or sends. The chain pays an address that is no point, but nobody means to.
    pub fn check_receiver(&self) -> Result<(), UnsafeReceiver> {
        CompressedEdwardsY(self.0).decompress().ok_or(UnsafeReceiver::NoKey)?;
        if self.has_small_order() { Err(UnsafeReceiver::SmallOrder) } else { Ok(()) }
    }

    fn encode(&self) -> [u8; CHARACTERS] {
        let mut letters = self.0.iter().copied().bytes_to_fes().with_checksum::<Bech32m>(&PREFIX).bytes();
        std::array::from_fn(|_| letters.next().expect("every address is as long"))
    }

    fn with_text<T>(&self, then: impl FnOnce(&str) -> T) -> T {
        then(str::from_utf8(&self.encode()).expect("bech32m is ASCII"))
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        if let Some(address) = decode(text) {
            return Ok(address);
        }
        if !text.get(..5).is_some_and(|start| start.eq_ignore_ascii_case("tide1")) {
            let is_hex = const_hex::decode_to_array::<_, 32>(text).is_ok();
            return Err(if is_hex { BadAddress::Hex } else { BadAddress::Prefix });
        }
        Err(match text.chars().count() {
            TAGGED_CHARACTERS if decode_tagged(text).is_some() => BadAddress::Tagged,
            CHARACTERS | TAGGED_CHARACTERS => BadAddress::Typo,
            _ => BadAddress::Length,
        })
    }
}

/// The address that `text` spells, all in one case.
///
/// Every transfer that enters has two. The library reads any prefix and length, in several passes, and takes ten times as long.
fn decode(text: &str) -> Option<Address> {
    /// Each letter's five bits, with a mark for its case. Anything else has both marks.
    const VALUES: [u8; 256] = {
        let (mut values, mut value) = ([SMALL | CAPITAL; 256], 0);
        while value < 32 {
            let letter = b"qpzry9x8gf2tvdw0s3jn54khce6mua7l"[value as usize];
            values[letter.to_ascii_uppercase() as usize] = value | CAPITAL;
            values[letter as usize] = if letter.is_ascii_digit() { value } else { value | SMALL };
            value += 1;
        }
        values
    };
    const SMALL: u8 = 0x20;
    const CAPITAL: u8 = 0x40;
    /// The residue of the prefix: the high bits of its letters, a zero, and their low bits.
    const START: u32 = residue(1, &[3, 3, 3, 3, 0, b't', b'i', b'd', b'e']);

    let (other_case, letters) = match text.as_bytes().split_first_chunk()? {
        (b"tide1", letters) => (CAPITAL, letters),
        (b"TIDE1", letters) => (SMALL, letters),
        _ => return None,
    };
    let values = <&[u8; CHARACTERS - 5]>::try_from(letters).ok()?.map(|letter| VALUES[usize::from(letter)]);
    let mut key = [0; 35];
    for (bytes, values) in key.as_chunks_mut::<5>().0.iter_mut().zip(values.as_chunks::<8>().0) {
        let bits = values.iter().fold(0, |bits, value| bits << 5 | u64::from(value & 31));
        bytes.copy_from_slice(&bits.to_be_bytes()[3..]);
    }
    let marks = values.iter().fold(0, |marks, value| marks | value);
    // The last character of the key has four spare bits. They are zero, so that a key has one spelling.
    let is_sound = marks & other_case == 0 && key[32] >> 4 == 0;
    (is_sound && residue(START, &values) == Bech32m::TARGET_RESIDUE).then_some(Address(*key.first_chunk()?))
}

/// The address and the tag that `text` spells.
pub(crate) fn decode_tagged(text: &str) -> Option<(Address, NonZeroU64)> {
    let checked = CheckedHrpstring::new::<Bech32m>(text).ok().filter(|it| it.hrp() == PREFIX)?;
    let bytes = Vec::from_iter(checked.byte_iter());
    let (&key, tag) = bytes.split_first_chunk().filter(|_| text.len() == TAGGED_CHARACTERS)?;
    Some((Address(key), NonZeroU64::new(u64::from_be_bytes(tag.try_into().ok()?))?))
}

/// The checksum's polynomial after it has taken the low five bits of each of `values`.
const fn residue(mut residue: u32, mut values: &[u8]) -> u32 {
    const REDUCTIONS: [u32; 32] = {
        let (mut reductions, mut top) = ([0; 32], 1_usize);
        while top < 32 {
            reductions[top] =
                reductions[top & (top - 1)] ^ Bech32m::GENERATOR_SH[top.trailing_zeros() as usize];
            top += 1;
        }
        reductions
    };
    while let [value, rest @ ..] = values {
        residue =
            (residue & 0x1ff_ffff) << 5 ^ (*value & 31) as u32 ^ REDUCTIONS[(residue >> 25) as usize & 31];
        values = rest;
    }
    residue
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_text(|text| f.write_str(text))
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.with_text(|text| write!(f, "{}…", &text[..12]))
    }
}

impl serde::Serialize for Address {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.with_text(|text| serializer.serialize_str(text))
    }
}

impl<'de> serde::Deserialize<'de> for Address {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        crate::text::parse(deserializer)
    }
}

#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for Address {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        utoipa::openapi::ObjectBuilder::new()
            .schema_type(utoipa::openapi::Type::String)
            .description(Some("An account's public key in bech32m, which ends with a checksum."))
            .pattern(Some("^tide1[02-9ac-hj-np-z]{58}$"))
            .examples([Self(crate::Hash::of(&[b"example"]).0).to_string()])
            .into()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for Address {}
