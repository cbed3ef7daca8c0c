//! What a unit is. It is only for people: every amount on the chain and in the API is a whole number of units.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A currency's code, and how many of an amount's digits are decimals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "Spelt", into = "Spelt")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Currency {
    /// From 3 to 8 capital letters and digits, the first a letter.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    code: [u8; 8],
    /// At most 18.
    decimals: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Spelt {
    code: String,
    decimals: u8,
}

impl From<Currency> for Spelt {
    fn from(currency: Currency) -> Self {
        Self { code: currency.code().to_owned(), decimals: currency.decimals }
    }
}

impl TryFrom<Spelt> for Currency {
    type Error = &'static str;

    fn try_from(Spelt { code, decimals }: Spelt) -> Result<Self, Self::Error> {
        Self::new(&code, decimals).ok_or(Self::RULE)
    }
}

impl Currency {
    /// What [`Self::new`] takes, in words.
    pub const RULE: &str = "a currency has a code of 3 to 8 capital letters and digits, the first a letter, and at most 18 decimals";

    /// `None` if it breaks [`Self::RULE`].
    pub fn new(code: &str, decimals: u8) -> Option<Self> {
        let is_code = (3..=8).contains(&code.len())
            && code.starts_with(|it: char| it.is_ascii_uppercase())
            && code.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        let padded = std::array::from_fn(|place| code.as_bytes().get(place).copied().unwrap_or(0));
        (is_code && decimals <= 18).then_some(Self { code: padded, decimals })
    }

    /// One that was read from bytes may not be.
    pub(crate) fn is_valid(&self) -> bool {
        Self::new(self.code(), self.decimals) == Some(*self)
    }

    /// Such as `USD`.
    pub fn code(&self) -> &str {
        str::from_utf8(&self.code).unwrap_or_default().trim_end_matches('\0')
    }

    /// Such as 2, if a unit is a cent.
    pub fn decimals(&self) -> u8 {
        self.decimals
    }

    /// Such as `12.50 USD`, for 1,250 units.
    pub fn format(&self, units: u128) -> String {
        let (scale, width) = (10u128.pow(self.decimals.into()), usize::from(self.decimals));
        match width {
            0 => format!("{units} {}", self.code()),
            _ => format!("{}.{:0width$} {}", units / scale, units % scale, self.code()),
        }
    }
}

/// Why some text is no amount.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadAmount {
    /// It is not plain digits, on a chain with no currency.
    #[error("expected a whole number of the smallest unit, for this chain names no currency")]
    NotWhole,
    /// It has neither form.
    #[error("expected a whole number of the smallest unit, such as 1250, or a sum in this chain's currency, such as \"{}\"", .0.format(1250))]
    Unclear(Currency),
    /// It names another currency.
    #[error("this chain's currency is {}, so write a sum such as \"{}\"", .0.code(), .0.format(1250))]
    OtherCurrency(Currency),
    /// It has some decimals, but not the currency's number.
    #[error("a sum in {} has {} decimals, or none", .0.code(), .0.decimals)]
    Decimals(Currency),
    /// It does not fit.
    #[error("an amount must be below 2^64 of the smallest unit")]
    TooLarge,
}

/// Reads `1250` as so many units, and `12.50 USD` by the chain's `currency`.
///
/// A bare `12.50` is refused, for a spreadsheet would turn its neighbour `12.00` into 12 units. So is `1.000 USD`, which to some is a thousand.
pub fn parse_amount(text: &str, currency: Option<Currency>) -> Result<u64, BadAmount> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    if is_digits(text) {
        return text.parse().map_err(|_| BadAmount::TooLarge);
    }
    let (currency, text) = (currency.ok_or(BadAmount::NotWhole)?, text.to_ascii_uppercase());
    let has_code = text.ends_with(|it: char| it.is_ascii_uppercase());
    let fault = if has_code { BadAmount::OtherCurrency } else { BadAmount::Unclear };
    let number = text.strip_suffix(currency.code()).ok_or(fault(currency))?.trim_end();
    let zeros = "0".repeat(currency.decimals.into());
    match number.split_once('.') {
        None if is_digits(number) => parse_amount(&[number, &zeros].concat(), None),
        Some((whole, fraction)) if is_digits(whole) && is_digits(fraction) => {
            match fraction.len() == zeros.len() {
                true => parse_amount(&[whole, fraction].concat(), None),
                false => Err(BadAmount::Decimals(currency)),
            }
        }
        _ => Err(BadAmount::Unclear(currency)),
    }
}
