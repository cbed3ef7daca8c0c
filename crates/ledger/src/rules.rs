//! What one payment does to two balances and to the totals. `docs/reference/formats.md` has the same rules in words.

use tidewater_chain::{Money, Payment};

/// Why a transfer cannot go into a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The block is above the transfer's last height.
    #[error("the transfer has expired")]
    Expired,
    /// The transfer's last height is a replay window or more above the block.
    #[error("the transfer expires too far ahead")]
    TooEarly,
    /// The block or an ancestor already holds it.
    #[error("the transfer has already taken effect")]
    Replay,
    /// The sender holds less than the amount and the fee.
    #[error("the sender's balance is too low")]
    InsufficientFunds,
    /// It would leave the sender or the receiver with some money, but less than the least balance.
    #[error("the transfer would leave an account below the least balance")]
    BelowLeastBalance,
    /// It would raise the number of accounts above the cap.
    #[error("the transfer would open an account beyond the cap")]
    TooManyAccounts,
    /// It would mint beyond the most supply.
    #[error("the transfer would mint beyond the most supply")]
    AboveMaxSupply,
    /// Its sender or its receiver was the issuer once.
    #[error("a former issuer can neither pay nor be paid")]
    FormerIssuer,
    /// It would mint and burn at once.
    #[error("the issuer cannot pay itself")]
    IssuerToItself,
    /// The guardian has frozen its sender.
    #[error("the sender is frozen")]
    SenderFrozen,
    /// The guardian has frozen its receiver.
    #[error("the receiver is frozen")]
    ReceiverFrozen,
    /// It spells an order, and its sender is not the guardian.
    #[error("only the guardian can freeze and thaw")]
    NotGuardian,
    /// It is a thaw from before the account's latest freeze.
    #[error("the account has been frozen since this thaw was signed")]
    FrozenSince,
    /// It would freeze more than [`tidewater_chain::MAX_FROZEN`] accounts.
    #[error("too many accounts are frozen")]
    TooManyFrozen,
    /// It moves nothing, and spells no order.
    #[error("the amount is zero")]
    ZeroAmount,
    /// The receiver [has small order](Address::has_small_order).
    #[error("anyone could spend from the receiver's address")]
    UnsafeReceiver,
    /// No fault of the transfer: the block can no longer become final.
    #[error("the block does not follow from the last final block")]
    Stale,
}

/// What all accounts come to.
#[derive(Debug, Clone, Copy)]
pub struct Totals {
    /// The sum of all balances and of `fees`. As it fits, so does any part of it.
    pub(crate) supply: u64,
    /// How many hold money.
    pub(crate) accounts: u64,
    /// What the block has taken so far. It is credited at the block's end.
    pub(crate) fees: u64,
}

impl Totals {
    /// Those of this `supply` in so many `accounts`, at the start of a block.
    pub fn new(supply: u64, accounts: u64) -> Self {
        Self { supply, accounts, fees: 0 }
    }

    /// How many accounts hold money.
    pub fn accounts(&self) -> u64 {
        self.accounts
    }

    /// As [`Self::pay`], for a transfer that is in no block yet. The fee account may open again beyond the cap, so to empty it
    /// makes no room for another. A block that takes that room is invalid, or under protocol 2 [gets no vote](crate::Ledger::is_admissible).
    #[inline]
    pub fn admit(
        &mut self,
        money: &Money,
        payment: &Payment,
        before: [u64; 2],
    ) -> Result<[u64; 2], Rejection> {
        let mut next = *self;
        let after = next.pay(money, payment, before)?;
        if next.has_swept_past_cap(money, payment, [before[1], after[1]]) {
            return Err(Rejection::TooManyAccounts);
        }
        *self = next;
        Ok(after)
    }

    /// Whether `payment`, which has just been counted, is one that [`Self::admit`] refuses. These are its receiver's balances.
    #[inline]
    pub(crate) fn has_swept_past_cap(
        &self,
        money: &Money,
        payment: &Payment,
        [before, after]: [u64; 2],
    ) -> bool {
        before == 0
            && after > 0
            && money.fee_account == Some(payment.sender)
            && money.max_accounts.is_some_and(|most| self.accounts > most.into())
    }

    /// Counts `payment` between a sender and a receiver that hold these sums, and returns what it leaves them. An error changes nothing.
    #[inline]
    pub fn pay(
        &mut self,
        money: &Money,
        payment: &Payment,
        [sender, receiver]: [u64; 2],
    ) -> Result<[u64; 2], Rejection> {
        let (mut debit, mut credit, mut fee, mut supply) =
            (payment.amount, payment.amount, money.fee, self.supply);
        if let Some(issuer) = &money.issuer {
            if money.former_issuers.iter().any(|it| *it == payment.sender || *it == payment.receiver) {
                return Err(Rejection::FormerIssuer);
            }
            match (*issuer == payment.sender, *issuer == payment.receiver) {
                (true, true) => return Err(Rejection::IssuerToItself),
                (true, false) => {
                    let minted =
                        supply.checked_add(payment.amount).filter(|&sum| Some(sum) <= money.max_supply);
                    (debit, fee, supply) = (0, 0, minted.ok_or(Rejection::AboveMaxSupply)?);
                }
                (false, true) => {
                    (credit, supply) = (0, supply.checked_sub(debit).ok_or(Rejection::InsufficientFunds)?)
                }
                (false, false) => {}
            }
        }
        let left = sender
            .checked_sub(debit)
            .and_then(|it| it.checked_sub(fee))
            .ok_or(Rejection::InsufficientFunds)?;
        let after =
            if payment.sender == payment.receiver { [left + credit; 2] } else { [left, receiver + credit] };

        let is_exempt = |address| money.fee_account.as_ref() == Some(address);
        let is_dust = |balance, address| (1..money.least_balance).contains(&balance) && !is_exempt(address);
        // The issuer's balance is frozen, and may be what it held as a fee account.
        if debit > 0 && is_dust(after[0], &payment.sender)
            || credit > 0 && is_dust(after[1], &payment.receiver)
        {
            return Err(Rejection::BelowLeastBalance);
        }
        let accounts =
            self.accounts + u64::from(receiver == 0 && credit > 0) - u64::from(after[0] == 0 && debit > 0);
        let is_over = |most: u32| accounts > most.into();
        if accounts > self.accounts
            && money.max_accounts.is_some_and(is_over)
            && !is_exempt(&payment.receiver)
        {
            return Err(Rejection::TooManyAccounts);
        }
        *self = Self { supply, accounts, fees: self.fees + fee };
        Ok(after)
    }
}
