//! A leader's word for which block it made, and the witnesses who see to it that it gives only one.
//!
//! `docs/design/witnesses.md` has the argument.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockId, Domain, Hash, Signature};

/// A block's id, signed by the leader of its slot. A correct leader signs one for a slot at most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Seal {
    /// The block.
    pub block: BlockId,
    /// The leader's signature over that and the chain's id.
    pub signature: Signature,
}

/// What a witness attests to, when it speaks for `block`.
pub fn word_digest(chain_id: &Hash, block: BlockId) -> Hash {
    Domain::Witness.hash(chain_id, &block)
}
