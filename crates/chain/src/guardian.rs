//! The guardian's orders. Each is a transfer of nothing to the account that it concerns, so it is signed, sent and proven like any other.

use crate::{Height, Payment, Reference};

/// No more accounts can be frozen at once, besides the issuer.
pub const MAX_FROZEN: usize = 100_000;

const FREEZE: &[u8; 6] = b"freeze";
const THAW: &[u8; 4] = b"thaw";

/// What a transfer of nothing asks for. Only the guardian's is obeyed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GuardianOrder {
    /// The receiver can neither pay nor be paid from here on.
    Freeze,
    /// It can again, unless it was last frozen above this height. So a thaw that is held up cannot undo a later freeze.
    Thaw {
        /// The height that the guardian had seen when it signed.
        as_of: Height,
    },
}

impl GuardianOrder {
    /// `freeze` or `thaw`.
    pub fn name(self) -> &'static str {
        if self == Self::Freeze { "freeze" } else { "thaw" }
    }

    /// The reference that spells it. The bytes that it leaves free are taken from `filler`, and tell equal orders apart.
    pub fn reference(self, filler: [u8; 16]) -> Reference {
        let mut bytes = filler;
        match self {
            Self::Freeze => bytes[..FREEZE.len()].copy_from_slice(FREEZE),
            Self::Thaw { as_of } => {
                bytes[..THAW.len()].copy_from_slice(THAW);
                bytes[8..].copy_from_slice(&as_of.to_le_bytes());
            }
        }
        Reference(bytes)
    }
}

impl Payment {
    /// The order that it spells, whoever has signed it. One that a block holds is the guardian's.
    #[inline]
    pub fn guardian_order(&self) -> Option<GuardianOrder> {
        let bytes = &self.reference.0;
        if self.amount != 0 {
            None
        } else if bytes.starts_with(FREEZE) {
            Some(GuardianOrder::Freeze)
        } else {
            let as_of = Height::from_le_bytes(*bytes.last_chunk()?);
            bytes.starts_with(THAW).then_some(GuardianOrder::Thaw { as_of })
        }
    }

    /// Whether it neither moves money nor spells an order.
    #[inline]
    pub fn is_void(&self) -> bool {
        self.amount == 0 && self.guardian_order().is_none()
    }
}
