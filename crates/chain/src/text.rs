//! How bytes and large numbers are written for people and in JSON.

/// Text that is not the hex of the expected number of bytes.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {what} as {} hex digits", .bytes * 2)]
pub struct ParseHexError {
    pub(crate) what: &'static str,
    pub(crate) bytes: usize,
}

/// Defines a fixed-size byte string that reads and prints as hex.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $bytes:expr, $what:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(zerocopy::IntoBytes, zerocopy::Immutable)]
        #[repr(transparent)]
        pub struct $name(pub [u8; $bytes]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(const_hex::Buffer::<$bytes>::new().format(&self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}…", const_hex::encode(&self.0[..4]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::text::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                const_hex::decode_to_array(text)
                    .map(Self)
                    .map_err(|_| $crate::text::ParseHexError { what: $what, bytes: $bytes })
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(const_hex::Buffer::<$bytes>::new().format(&self.0))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::text::parse(deserializer)
            }
        }

        #[cfg(feature = "openapi")]
        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                utoipa::openapi::ObjectBuilder::new()
                    .schema_type(utoipa::openapi::Type::String)
                    .description(Some(concat!("The hex of ", $what, ".")))
                    .pattern(Some(format!("^[0-9a-f]{{{}}}$", $bytes * 2)))
                    .into()
            }
        }

        #[cfg(feature = "openapi")]
        impl utoipa::ToSchema for $name {}
    };
}
pub(crate) use hex_bytes;

/// Deserializes a string through `FromStr`, without allocating.
pub(crate) fn parse<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: std::str::FromStr<Err: std::fmt::Display>,
{
    struct Parser<T>(std::marker::PhantomData<T>);

    impl<T: std::str::FromStr<Err: std::fmt::Display>> serde::de::Visitor<'_> for Parser<T> {
        type Value = T;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a string")
        }

        fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<T, E> {
            text.parse().map_err(E::custom)
        }
    }

    deserializer.deserialize_str(Parser(std::marker::PhantomData))
}

/// Writes a `u64` as a decimal string, for JavaScript rounds JSON numbers above 2^53 and this is money.
pub mod decimal {
    /// For `#[serde(with)]`.
    pub fn serialize<S: serde::Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    /// For `#[serde(with)]`.
    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        super::parse(deserializer).map(|Digits(value)| value)
    }

    /// The one spelling of a number. `u64` alone would take "+7" and "007", which some parsers read otherwise.
    struct Digits(u64);

    impl std::str::FromStr for Digits {
        type Err = &'static str;

        fn from_str(text: &str) -> Result<Self, Self::Err> {
            let plain = text == "0" || !text.starts_with(['+', '0']);
            let value = text.parse().ok().filter(|_| plain);
            value.map(Self).ok_or("expected a whole number below 2^64, with no sign and no leading zero")
        }
    }
}
