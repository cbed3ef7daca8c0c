//! An account's address, and the one way to write it.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, ByteIterExt, Fe32IterExt, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};

const PREFIX: Hrp = Hrp::parse_unchecked("tide");

/// The prefix, a "1", 52 characters for the key and 6 for the checksum.
const CHARACTERS: usize = 63;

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
    #[error("this address is too long or too short: it must have 63 characters; copy it again")]
    Length,
    /// It fails its checksum, or is not how any key is written.
    #[error("this address has a typo; copy it again, and do not guess")]
    Typo,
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
        if !text.get(..5).is_some_and(|start| start.eq_ignore_ascii_case("tide1")) {
            let is_hex = const_hex::decode_to_array::<_, 32>(text).is_ok();
            return Err(if is_hex { BadAddress::Hex } else { BadAddress::Prefix });
        }
        if text.chars().count() != CHARACTERS {
            return Err(BadAddress::Length);
        }
        // The last character of the key has four spare bits. They are zero, so that a key has one spelling.
        let checked = CheckedHrpstring::new::<Bech32m>(text).ok();
        let checked = checked.filter(|it| it.hrp() == PREFIX && it.validate_segwit_padding().is_ok());
        let checked = checked.ok_or(BadAddress::Typo)?;
        let mut key = checked.byte_iter();
        Ok(Self(std::array::from_fn(|_| key.next().expect("the length was checked"))))
    }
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
