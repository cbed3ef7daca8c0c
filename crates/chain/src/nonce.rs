//! A nonce in the upper bits of `expires`, which tells apart equal payments whose signatures cannot. See journal/equal-payments.md.

use serde::{Deserialize, Serialize};

use crate::{Address, Height, Payment, Reference};

/// With this bit, `expires` is a nonce above a height. Without it, all of it is the height.
const HAS_NONCE: u64 = 1 << 63;

/// Enough for a century of the shortest slots.
const HEIGHT_BITS: u32 = 36;

/// Every nonce is below this.
pub const NONCES: u32 = 1 << (63 - HEIGHT_BITS);

/// Whether `expires` has room for both.
pub(crate) fn fits_beside(nonce: u32, last_height: Height) -> bool {
    nonce < NONCES && last_height >> HEIGHT_BITS == 0
}

/// The last height in an `expires` as it was signed, which may hold a nonce too. A plain height stays as it is.
#[inline]
pub fn last_height_in(expires: u64) -> Height {
    if expires >= HAS_NONCE { expires % (1 << HEIGHT_BITS) } else { expires }
}

impl Payment {
    /// The last block height at which it may take effect.
    #[inline]
    pub fn last_height(&self) -> Height {
        last_height_in(self.expires)
    }

    /// Its nonce. Only [some rules](crate::Rules::allows_nonces) take a payment that has one.
    #[inline]
    pub fn nonce(&self) -> Option<u32> {
        self.expires.checked_sub(HAS_NONCE).map(|rest| (rest >> HEIGHT_BITS) as u32)
    }

    /// The same with this nonce, unless that or the last height is too large.
    pub fn with_nonce(self, nonce: u32) -> Option<Self> {
        let expires = HAS_NONCE | u64::from(nonce) << HEIGHT_BITS | self.last_height();
        fits_beside(nonce, self.last_height()).then_some(Self { expires, ..self })
    }
}

/// What a sender signs. Its JSON may hold nothing else, lest a reader take an unsigned field for a signed one.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename = "Payment")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub(crate) struct Spelt {
    /// Who pays.
    sender: Address,
    /// Who is paid.
    receiver: Address,
    /// How much, in the smallest unit.
    #[serde(with = "crate::decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$"))]
    amount: u64,
    /// The sender's own label.
    reference: Reference,
    /// The last block height at which the payment may take effect.
    expires: Height,
    /// A number below 2^27 that tells equal payments apart. It needs protocol 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    nonce: Option<u32>,
}

impl From<Payment> for Spelt {
    fn from(payment @ Payment { sender, receiver, amount, reference, .. }: Payment) -> Self {
        Self { sender, receiver, amount, reference, expires: payment.last_height(), nonce: payment.nonce() }
    }
}

impl TryFrom<Spelt> for Payment {
    type Error = &'static str;

    fn try_from(
        Spelt { sender, receiver, amount, reference, expires, nonce }: Spelt,
    ) -> Result<Self, Self::Error> {
        let plain = Self { sender, receiver, amount, reference, expires };
        match nonce {
            None => Ok(plain),
            Some(nonce) => (plain.with_nonce(nonce).filter(|it| it.last_height() == expires))
                .ok_or("a nonce must be below 2^27, and its payment's expires below 2^36"),
        }
    }
}

#[cfg(feature = "openapi")]
impl utoipa::PartialSchema for Payment {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        Spelt::schema()
    }
}

#[cfg(feature = "openapi")]
impl utoipa::ToSchema for Payment {
    fn schemas(schemas: &mut Vec<(String, utoipa::openapi::RefOr<utoipa::openapi::Schema>)>) {
        Spelt::schemas(schemas);
    }
}
