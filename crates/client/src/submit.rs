//! Seeing one transfer through to a proven outcome.

use std::time::Duration;

use tidewater_api::Code;
use tidewater_chain::{AccountKey, Address, Payment, Receipt, Reference, Transfer, TransferId, Verifier};

use crate::blocks::RETRY_PAUSE;
use crate::failover::Faults;
use crate::{Client, Error, Fault};

/// The most blocks that [`Client::sign`] gives a transfer: a minute, at 400 ms.
pub const VALIDITY_BLOCKS: u64 = 150;

/// A validator's word on how long to stay away counts up to this.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);

impl Client {
    /// Signs a payment that expires [`VALIDITY_BLOCKS`] from now, or three quarters of the chain's replay window if that is
    /// less, so that a validator that is a little behind takes it too.
    ///
    /// "Now" is a proven height. A validator that could inflate it would get a transfer that looks refused today
    /// and takes effect some day.
    pub async fn sign(
        &self,
        key: &AccountKey,
        receiver: Address,
        amount: u64,
        reference: Reference,
    ) -> Result<Transfer, Error> {
        let expires = self.height().await? + VALIDITY_BLOCKS.min(self.chain().replay_window() * 3 / 4);
        Ok(key.sign(
            &self.chain().id(),
            Payment { sender: key.address(), receiver, amount, reference, expires },
        ))
    }

    /// Submits `transfer` and waits for its receipt, turning to other validators as needed. It is safe to call this
    /// again with the same transfer, at any time.
    ///
    /// "Expired" invites the sender to pay again, so it is not taken on any validator's word: see [`Self::audit`].
    pub async fn submit(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        if transfer.payment.amount == 0 {
            return Err(Error::Invalid(Code::ZeroAmount.into()));
        }
        if self.verifier.check_transfers(&[*transfer]) != [true] {
            return Err(Error::Invalid(Code::BadSignature.into()));
        }
        let (id, mut faults) = (transfer.id(&self.chain().id()), Vec::new());
        let outcome = tokio::time::timeout(self.timing.submit, self.insist(&id, transfer, &mut faults)).await;
        outcome.unwrap_or(Err(Error::Undecided { id, faults }))
    }

    /// Finds the outcome of a transfer that is past its last height, trusting nobody: its receipt, or
    /// [`Error::Expired`]. While the chain has not come that far it is [`Error::Undecided`].
    ///
    /// There is no short proof of absence. This reads every block that could hold the transfer: a replay window of them,
    /// which at 256 is a gigabyte if all are full.
    pub async fn audit(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        let (id, expires) = (transfer.id(&self.chain().id()), transfer.payment.expires);
        if expires > 0 && self.proof(expires).await?.is_none() {
            return Err(Error::Undecided { id, faults: Vec::new() });
        }
        let first = expires.saturating_sub(self.chain().replay_window() - 1).max(1);
        let mut blocks = self.blocks(first);
        for _ in first..=expires {
            let proven = blocks.next().await?;
            let index = proven.block().body().ids().iter().position(|included| *included == id);
            if let Some(receipt) = index.and_then(|index| proven.receipt(index)) {
                return Ok(receipt);
            }
        }
        Err(Error::Expired(expires))
    }

    /// Goes round the validators until there is an outcome, leaving their last words in `faults`.
    async fn insist(
        &self,
        id: &TransferId,
        transfer: &Transfer,
        faults: &mut Faults,
    ) -> Result<Receipt, Error> {
        let mut taken = false;
        loop {
            let round = self.roster.ask(&self.timing, |validator| async {
                self.check_receipt(id, validator.submit(transfer, self.timing.request / 2).await?)
            });
            *faults = match round.await {
                Ok(receipt) => return Ok(receipt),
                Err(faults) => faults,
            };
            // Once some validator holds the transfer, another's "insufficient funds" settles nothing.
            taken |= faults.iter().any(|(_, fault)| *fault == Fault::Absent);
            let codes: Vec<_> = faults.iter().filter_map(|(_, fault)| fault.code()).collect();
            if codes.contains(&Code::Expired) {
                if let outcome @ (Ok(_) | Err(Error::Expired(_))) = self.audit(transfer).await {
                    return outcome;
                }
            } else if !taken && is_refusal(&codes) {
                return Err(Error::Undecided { id: *id, faults: faults.clone() });
            }
            let asked = faults.iter().filter_map(|(_, fault)| match fault {
                Fault::Refused { retry_after, .. } => *retry_after,
                _ => None,
            });
            tokio::time::sleep(asked.min().unwrap_or_default().clamp(RETRY_PAUSE, MAX_RETRY_AFTER)).await;
        }
    }
}

/// Whether to stop asking: some validator refuses, and none was only busy and may yet take the transfer.
fn is_refusal(codes: &[Code]) -> bool {
    !codes.contains(&Code::Busy) && codes.iter().any(|code| !code.is_transient())
}
