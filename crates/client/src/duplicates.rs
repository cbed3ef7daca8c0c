//! Equal payments are one transfer to the chain, though whoever orders two means two. See journal/equal-payments.md.

use std::collections::{BTreeMap, HashSet};

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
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

    /// Makes a [distinct](Self::distinct) `payment` differ from other clients' too, for a signer whose signatures cannot. Before
    /// protocol 3 nothing can, and it gives [`Error::Invalid`].
    pub fn with_nonce(&self, payment: Payment) -> Result<Payment, Error> {
        let too_high = || Error::Invalid(Problem::new(Code::Other, "no nonce fits beside a height of 2^36"));
        payment.with_nonce(self.new_nonce()?).ok_or_else(too_high)
    }

    pub(crate) fn new_nonce(&self) -> Result<u32, Error> {
        self.allows_nonces().then(|| fresh::<u32>() % NONCES).ok_or_else(|| {
            Error::Invalid(Problem {
                title: "Before protocol 3, another order with this reference could share its payment".into(),
                ..Problem::new(Code::Other, "leave out the reference, or upgrade the chain")
            })
        })
    }

    pub(crate) fn allows_nonces(&self) -> bool {
        self.chain().rules_at(self.floor.get() + 1).allows_nonces()
    }
}

/// A value that no other process draws. A thread's own generator would give the same in every forked child.
pub(crate) fn fresh<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    OsRng.unwrap_err().random()
}

/// Takes a `receipt` with the id of `sent` for its own only if it has its signature. Nobody but the sender can make another.
pub(crate) fn own_receipt(sent: &Transfer, receipt: Receipt) -> Result<Receipt, Error> {
    if receipt.transfer.stands_for(sent) { Ok(receipt) } else { Err(Error::Duplicate(receipt.into())) }
}
