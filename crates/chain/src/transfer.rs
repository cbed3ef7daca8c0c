//! Signed transfers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::text::hex_bytes;
use crate::{Address, Domain, Hash, Height, Signature, merkle};

/// The size of every transfer.
pub const TRANSFER_BYTES: usize = 160;

/// The hash of what a transfer's sender signed. Two signatures over one payment are one transfer.
pub type TransferId = Hash;

hex_bytes!(
    /// Sixteen bytes of the sender's choosing, such as an invoice's UUID, that tell equal payments apart.
    Reference, 16, "a reference"
);

/// What a sender signs. Its JSON may hold nothing else, lest a reader take an unsigned field for a signed one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Payment {
    /// Who pays.
    pub sender: Address,
    /// Who is paid.
    pub receiver: Address,
    /// How much, in the smallest unit.
    #[serde(with = "crate::decimal")]
    #[cfg_attr(feature = "openapi", schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$"))]
    pub amount: u64,
    /// The sender's own label.
    pub reference: Reference,
    /// The last block height at which the payment may take effect.
    pub expires: Height,
}

/// A payment and its sender's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Transfer {
    /// What was signed.
    pub payment: Payment,
    /// The sender's signature over the payment and the chain's id.
    pub signature: Signature,
}

impl Transfer {
    /// The transfer's id on the chain `chain_id`.
    pub fn id(&self, chain_id: &Hash) -> TransferId {
        Domain::Transfer.hash(chain_id, &self.payment)
    }

    /// The transfer as it is sent and stored.
    pub fn to_bytes(&self) -> [u8; TRANSFER_BYTES] {
        let mut bytes = [0; TRANSFER_BYTES];
        BorshSerialize::serialize(self, &mut bytes.as_mut_slice()).expect("a transfer has a fixed size");
        bytes
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; TRANSFER_BYTES]) -> Self {
        borsh::from_slice(bytes).expect("any 160 bytes spell a transfer")
    }

    /// The transfer's leaf in a block's tree. Unlike the id it covers the signature, so a block's hash fixes
    /// every byte of it.
    pub fn leaf(&self) -> Hash {
        merkle::leaf(&self.to_bytes())
    }
}

/// Transfers with their hashes, which are worked out once and away from the thread that votes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Batch {
    transfers: Vec<Transfer>,
    ids: Vec<TransferId>,
    leaves: Vec<Hash>,
}

impl Batch {
    /// Hashes `transfers`.
    pub fn new(chain_id: &Hash, transfers: Vec<Transfer>) -> Self {
        let ids = transfers.iter().map(|transfer| transfer.id(chain_id)).collect();
        let leaves = transfers.iter().map(Transfer::leaf).collect();
        Self { transfers, ids, leaves }
    }

    /// Appends a transfer whose id is known.
    pub fn push(&mut self, id: TransferId, transfer: Transfer) {
        self.leaves.push(transfer.leaf());
        self.ids.push(id);
        self.transfers.push(transfer);
    }

    /// A copy without the transfers at these places, which are in order.
    pub fn without(&self, places: &[usize]) -> Self {
        let kept = || (0..self.ids.len()).filter(|place| places.binary_search(place).is_err());
        Self {
            transfers: kept().map(|place| self.transfers[place]).collect(),
            ids: kept().map(|place| self.ids[place]).collect(),
            leaves: kept().map(|place| self.leaves[place]).collect(),
        }
    }

    /// The transfers, in order.
    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    /// Their ids.
    pub fn ids(&self) -> &[TransferId] {
        &self.ids
    }

    /// Their Merkle leaves.
    pub fn leaves(&self) -> &[Hash] {
        &self.leaves
    }

    /// Each transfer with its id.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&TransferId, &Transfer)> {
        self.ids.iter().zip(&self.transfers)
    }
}
