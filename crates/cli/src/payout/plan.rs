//! What makes a payout the one that it is. Every transfer follows from the plan, the rows and the key, and the plan follows from
//! an id that the caller keeps. So no file that is lost or restored can turn one payout into another.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Address, Chain, Hash, Height, Payment, Reference};

use crate::table::Row;

pub(super) const FORMAT: u16 = 5;
/// That of release 0.2.0, whose payouts have a random salt and no id.
pub(super) const FORMAT_WITHOUT_ID: u16 = 4;

/// Who pays what. Next month's payout may have the same.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Order {
    pub(super) chain_id: Hash,
    pub(super) sender: Address,
    /// The hash of the rows, which does not depend on how the file was saved.
    pub(super) rows: Hash,
}

impl Order {
    pub(super) fn new(chain_id: Hash, sender: Address, rows: &[Row]) -> Self {
        let add = |before: Hash, row: &Row| {
            // A row without a tag has no byte for it, so that the ids of earlier releases fit.
            let tag = row.tag.as_ref().map(encode).unwrap_or_default();
            Hash::of(&[&before.0, &encode(&(row.address, row.amount, row.reference)), &tag])
        };
        Self { chain_id, sender, rows: rows.iter().fold(Hash::ZERO, add) }
    }
}

/// The value of `--id`.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct PayoutId {
    begun: Height,
    first_expiry: Height,
    /// Half is random, and half is a checksum of the rest of the id and of the [`Order`].
    token: u128,
}

impl PayoutId {
    pub(super) fn new(order: &Order, begun: Height, first_expiry: Height, nonce: u64) -> Self {
        let hash = Hash::of(&[b"tidewater/payout id", &encode(&(order, begun, first_expiry, nonce))]);
        let checksum = u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
        Self { begun, first_expiry, token: u128::from(nonce) << u64::BITS | u128::from(checksum) }
    }

    fn fits(&self, order: &Order) -> bool {
        *self == Self::new(order, self.begun, self.first_expiry, (self.token >> u64::BITS) as u64)
    }
}

impl fmt::Display for PayoutId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:032x}", self.begun, self.first_expiry, self.token)
    }
}

impl FromStr for PayoutId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [begun, first_expiry, token] = Vec::from_iter(text.trim().split('-')).try_into().ok()?;
            Some(Self {
                begun: begun.parse().ok()?,
                first_expiry: first_expiry.parse().ok()?,
                token: u128::from_str_radix(token, 16).ok().filter(|_| token.len() == 32)?,
            })
        };
        parse().ok_or("this is no payout's id; copy it whole, as `tidewater pay --dry-run` printed it")
    }
}

/// Step 0 of a journal.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Plan {
    pub(super) format: u16,
    pub(super) order: Order,
    /// It gives each row that has no reference one of its own, and goes into each [signature](super::signer).
    pub(super) salt: Hash,
    /// A proven height from before anything was signed.
    pub(super) begun: Height,
    /// The last height of the first [period](super::periods).
    pub(super) first_expiry: Height,
    /// Without an id, the name that its [note](super::notes) had at first. A move of the journal does not change it.
    pub(super) first_note: Hash,
}

impl Plan {
    pub(super) fn new(order: Order, id: PayoutId) -> Result<Self> {
        ensure!(
            id.fits(&order),
            "the id is mistyped, or was made for other lines, another order of them, another account or another chain. \
             If its payout has begun, finish it with the file as it was, and with its journal if release 0.2.0 began it. \
             Or pay only the lines that the sender's statement lacks, under a new id"
        );
        let mut salt = Hash::ZERO;
        salt.0[..size_of::<u128>()].copy_from_slice(&id.token.to_be_bytes());
        let PayoutId { begun, first_expiry, .. } = id;
        Ok(Self { format: FORMAT, order, salt, begun, first_expiry, first_note: Hash::ZERO })
    }

    /// That of a payout which was begun without one only names its step 0, and cannot stand in for it.
    pub(super) fn id(&self) -> PayoutId {
        let token = u128::from_be_bytes(*self.salt.0.first_chunk().expect("a hash has 32 bytes"));
        PayoutId { begun: self.begun, first_expiry: self.first_expiry, token }
    }

    pub(super) fn began_without_id(&self) -> bool {
        self.format == FORMAT_WITHOUT_ID
    }

    /// A height up to which no block can hold a transfer of this payout. Retired keys may have put `begun` too high for that.
    pub(super) fn searched(&self, chain: &Chain) -> Height {
        self.begun.min(chain.first_height_for(self.first_expiry) - 1)
    }

    /// The payment of the row at `place`. It is the same transfer however often it is signed.
    pub(super) fn payment(&self, place: usize, row: &Row, expires: Height) -> Payment {
        let reference = row.reference.unwrap_or_else(|| {
            let hash = Hash::of(&[&self.salt.0, &(place as u64).to_le_bytes()]);
            row.payee().reference(Reference(*hash.0.first_chunk().expect("a hash has 32 bytes")))
        });
        Payment {
            sender: self.order.sender,
            receiver: row.address,
            amount: row.amount.get(),
            reference,
            expires,
        }
    }
}

/// A period's length, which is the genesis's replay window whatever the slot's time is now. Two runs must agree on it, though a
/// node hides an epoch from one of them.
pub(super) fn period_blocks(chain: &Chain) -> Height {
    chain.rules(0).replay_window
}

pub(super) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

#[test]
fn an_id_with_any_digit_changed_is_refused() {
    let order = Order::new(Hash::ZERO, Address([1; 32]), &[]);
    let id = PayoutId::new(&order, 1000, 1150, 7);
    let plan = |text: &str| Plan::new(order, text.parse().ok()?).ok();
    let text = id.to_string();
    assert_eq!(plan(&format!(" {}\r\n", text.to_uppercase())).unwrap().id(), id);
    for at in 0..text.len() {
        let mut changed = text.clone();
        changed.replace_range(at..=at, if &text[at..=at] == "1" { "2" } else { "1" });
        assert_eq!((plan(&changed), plan(&text[..at])), (None, None));
    }
}
