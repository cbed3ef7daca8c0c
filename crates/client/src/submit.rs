//! Seeing one transfer through to a proven outcome.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_api::{Code, TransferStatus};
use tidewater_chain::{AccountKey, Address, Hash, Height, Payment, Receipt, Reference, Transfer, Verifier};
use tokio::time::{Instant, sleep, timeout};

use crate::duplicates::{fresh, own_receipt};
use crate::failover::{Heard, until};
use crate::{Client, Endpoint, Error, Fault, Timing};

/// How many blocks [`Client::sign`] gives a transfer: a minute, at 400 ms. With another slot it is [as long](tidewater_chain::Rules::beat).
pub const VALIDITY_BLOCKS: u64 = 150;

/// How long it gives one [at a till](Client::at_till): 12 blocks, at 400 ms. That outlasts a silent validator and a leader
/// who censors, and leaves half of ten seconds for skipped leaders and for the proof.
pub const TILL_VALIDITY: Duration = Duration::from_millis(4800);

/// However slow the blocks, a till's transfer meets a second leader.
const LEAST_TILL_BLOCKS: u64 = 8;

impl Client {
    /// Signs a payment that expires [`VALIDITY_BLOCKS`] from now, or three quarters of the chain's replay window if that is
    /// less, so that a validator that is a little behind takes it too. [At a till](Self::at_till) it expires sooner.
    ///
    /// "Now" is a proven height. A validator that could inflate it would get a transfer that looks refused today
    /// and takes effect some day. If silent validators have kept that height waiting, the blocks of that wait are added.
    ///
    /// Each call makes a payment of its own, and with no `reference` it gets a random one. Another client may make an equal one at
    /// the same height, but not with this signature, so one of the two gets [`Error::Duplicate`]. It has no nonce, so that its
    /// five fields, signed again, are the same payment.
    pub async fn sign(
        &self,
        key: &AccountKey,
        receiver: Address,
        amount: u64,
        reference: impl Into<Option<Reference>>,
    ) -> Result<Transfer, Error> {
        let reference = reference.into().unwrap_or_else(|| Reference(fresh()));
        Ok(self.sign_prepared(key, self.prepare(key.address(), receiver, amount, reference).await?))
    }

    /// Signs what [`Self::prepare`] gave, with a [mark](AccountKey::marked) that no other call has.
    pub fn sign_prepared(&self, key: &AccountKey, payment: Payment) -> Transfer {
        key.marked(&Hash(fresh())).sign(&self.chain().id(), payment)
    }

    /// A payment that is [distinct](Self::distinct). For a key that is elsewhere, give it [a nonce](Self::with_nonce).
    pub async fn prepare(
        &self,
        sender: Address,
        receiver: Address,
        amount: u64,
        reference: Reference,
    ) -> Result<Payment, Error> {
        receiver.check_receiver()?;
        self.distinct(Payment { sender, receiver, amount, reference, expires: self.expiry().await? })
    }

    /// The `expires` that [`Self::sign`] would choose now. One serves for a whole batch.
    pub async fn expiry(&self) -> Result<Height, Error> {
        let wanted = self.shared_height().await? + self.validity();
        Ok(wanted.min(self.floor.get() + self.longest_validity()))
    }

    /// How many blocks a transfer that is signed here lives.
    pub fn validity(&self) -> Height {
        let usual = self.chain().rules(0).beat() * VALIDITY_BLOCKS as u32;
        if self.at_till { self.till_validity() } else { self.blocks_in(usual).min(self.longest_validity()) }
    }

    /// The least time that those blocks take.
    pub fn lifetime(&self) -> Duration {
        let height = self.floor.get();
        self.chain().time_between(height, height + self.validity())
    }

    pub(crate) fn till_validity(&self) -> Height {
        self.blocks_in(TILL_VALIDITY).max(LEAST_TILL_BLOCKS).min(self.longest_validity())
    }

    /// A validator that is a little behind may still have an earlier epoch's replay window.
    pub(crate) fn longest_validity(&self) -> Height {
        let (height, window_at) = (self.floor.get(), |height| self.chain().rules_at(height).replay_window);
        window_at(height).min(window_at(height.saturating_sub(window_at(height) / 8))) * 3 / 4
    }

    /// The most that a transfer which is signed now costs its sender, besides the amount. The issuer pays nothing.
    ///
    /// It follows from the proven epochs. If the validators that answer hide a change, it can be higher, but never above `max_fee`.
    /// It fails if none of them is current.
    pub async fn fee(&self) -> Result<u64, Error> {
        self.likely_height(true).await?;
        let next = self.floor.get() + 1;
        let fee_at = |height| self.chain().money_at(height).fee;
        Ok(fee_at(next).max(fee_at(self.chain().last_expiry(next) + 1)))
    }

    /// Gives [`Error::Invalid`] for a transfer that this chain would never take. It asks nobody.
    pub fn check(&self, transfer: &Transfer) -> Result<(), Error> {
        self.check_each(&[*transfer]).remove(0)
    }

    pub(crate) fn check_each(&self, transfers: &[Transfer]) -> Vec<Result<(), Error>> {
        let check = |(Transfer { payment, .. }, is_signed): (&Transfer, bool)| match payment.amount {
            0 if payment.is_void() => Err(Error::Invalid(Code::ZeroAmount.into())),
            _ if !is_signed => Err(Error::Invalid(Code::BadSignature.into())),
            _ => Ok(payment.receiver.check_receiver()?),
        };
        transfers.iter().zip(self.unleased.check_transfers(transfers)).map(check).collect()
    }

    /// Submits `transfer` and waits for its receipt, turning to other validators as needed. It is safe to call this
    /// again with the same transfer, at any time.
    ///
    /// "Expired" invites the sender to pay again, so it is not taken on any validator's word: see [`Self::audit`].
    pub async fn submit(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        self.submit_noting(transfer, |_| {}).await
    }

    /// Like [`Self::submit`], and tells `on_decline` whenever a validator says that the balances do not allow the transfer.
    ///
    /// That has no proof. But if the transfer then expires it is the likely reason, and to sign it again is unlikely to help.
    pub async fn submit_noting(
        &self,
        transfer: &Transfer,
        on_decline: impl Fn(Code),
    ) -> Result<Receipt, Error> {
        self.check(transfer)?;
        self.renew_lease();
        let (id, expires) = (transfer.id(&self.chain().id()), transfer.payment.last_height());
        let (heard, taken) = (Heard::default(), AtomicBool::new(false));
        let timing = Timing { patience: self.usual_wait.patience(self.timing.patience), ..self.timing };
        let (began, held_back) = (Instant::now(), OnceLock::new());
        let offer = async |validator: &Endpoint, least| {
            let answer = self.hedge(|| self.send(validator, transfer, least)).await;
            if let Err(Fault::Refused { code, .. }) = answer
                && Code::DECLINES.contains(&code)
            {
                on_decline(code);
            }
            let came = began.elapsed();
            if matches!(answer, Ok(TransferStatus::Final { .. }))
                && came < timing.patience
                && self.renew_lease().is_some()
            {
                held_back.get_or_init(|| self.roster.place_of(validator).zip(Some(came)));
            }
            let receipt = self.check_receipt(validator, &id, answer?).await;
            taken.fetch_or(receipt == Err(Fault::Absent), Relaxed);
            receipt
        };
        let expiry = async {
            // A node that lacks the blocks of the transfer's life calls it unavailable.
            let said =
                until(&heard, |heard| codes(heard).any(|it| matches!(it, Code::Expired | Code::Unavailable)));
            // The node that holds the transfer may never say. A till does not wait to be told.
            let _ = timeout(
                if self.at_till { self.timing.patience } else { self.lifetime().max(self.timing.request) },
                said,
            )
            .await;
            self.await_audit(id, expires, |_| async {}).await
        };
        // Once some validator holds the transfer, another's "insufficient funds" settles nothing.
        let is_over = |heard: &_| !taken.load(Relaxed) && is_refusal(heard);
        // A prompt receipt that has waited for the survey must not count as slow.
        let note_wait = |_: &Receipt| match held_back.get() {
            Some(&Some((place, came)))
                if began.elapsed() >= timing.patience && !heard.borrow().contains_key(&place) =>
            {
                self.roster.prefer(place);
                self.usual_wait.note(came);
            }
            _ => self.usual_wait.note(began.elapsed()),
        };
        let receipt = tokio::select! {
            biased;
            receipt = self.offer_until_refused(&timing, &offer, &heard, is_over) => receipt.inspect(note_wait),
            found = expiry => Some(found.ok_or(Error::Expired(expires))?),
            () = sleep(self.timing.submit) => None,
        };
        own_receipt(
            transfer,
            receipt.ok_or_else(|| Error::Undecided { id, faults: self.roster.faults(&heard) })?,
        )
    }

    /// Only a node that has come to the `least` height judges the transfer.
    async fn send(
        &self,
        node: &Endpoint,
        transfer: &Transfer,
        least: Option<Height>,
    ) -> Result<TransferStatus, Fault> {
        let wait = self.timing.request / 2;
        least.into_iter().fold(node.clone(), Endpoint::since).submit(transfer, wait).await
    }
}

fn codes(heard: &BTreeMap<usize, Fault>) -> impl Iterator<Item = Code> {
    heard.values().filter_map(Fault::code)
}

/// Whether to stop asking: some validator refuses, none was only busy and may yet take the transfer, and none says that there
/// is an expiry to prove.
pub(crate) fn is_refusal(heard: &BTreeMap<usize, Fault>) -> bool {
    !codes(heard).any(|code| matches!(code, Code::Busy | Code::Expired))
        && codes(heard).any(|code| !code.is_transient())
}
