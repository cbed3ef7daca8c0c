//! Equal payments are one transfer to the chain, though whoever orders two means two. See journal/equal-payments.md.

use std::collections::{BTreeMap, HashSet};

use tidewater_api::{Code, Problem};
use tidewater_chain::{Domain, Height, NONCES, Payment, Receipt, Transfer, TransferId};

use crate::{Client, Error};

/// The payments that a client has prepared and could come upon again, by their `expires`.
pub(crate) type Prepared = BTreeMap<Height, HashSet<TransferId>>;

impl Client {
    /// Makes a `payment`, whose `expires` is from [`Self::expiry`], differ from every other that this client or a clone has prepared,
    /// by letting it live as many blocks longer as that takes. It gives [`Error::Invalid`] if no validator would take it then.
    pub fn distinct(&self, mut payment: Payment) -> Result<Payment, Error> {
        let mut prepared = self.prepared.lock();
        let height = self.floor.get();
        // A till's life is the shortest, and a clone may be at one.
        *prepared = prepared.split_off(&(height + self.till_validity()));
        let first = payment.expires.max(height + self.validity());
        for expires in first..=self.chain().last_expiry(height + 1) {
            payment.expires = expires;
            if prepared
                .entry(expires)
                .or_default()
                .insert(Domain::Transfer.hash(&self.chain().id(), &payment))
            {
                return Ok(payment);
            }
        }
        Err(Error::Invalid(Problem {
            title: "Too many equal payments at once".into(),
            ..Problem::new(Code::Other, "give each its own reference, or wait for more blocks")
        }))
    }

    /// Makes a [distinct](Self::distinct) `payment` differ from other clients' too, for a signer whose signatures cannot. Under
    /// protocols 1 and 2 it stays as it is.
    pub fn with_nonce(&self, payment: Payment) -> Result<Payment, Error> {
        if !self.chain().rules_at(self.floor.get() + 1).allows_nonces() {
            return Ok(payment);
        }
        let too_high = || Error::Invalid(Problem::new(Code::Other, "no nonce fits beside a height of 2^36"));
        payment.with_nonce(rand::random_range(0..NONCES)).ok_or_else(too_high)
    }
}

/// Takes a `receipt` with the id of `sent` for its own only if it has its signature. Nobody but the sender can make another.
pub(crate) fn own_receipt(sent: &Transfer, receipt: Receipt) -> Result<Receipt, Error> {
    if receipt.transfer.stands_for(sent) { Ok(receipt) } else { Err(Error::Duplicate(receipt.into())) }
}
