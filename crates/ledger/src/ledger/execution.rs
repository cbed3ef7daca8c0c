//! Adding transfers to a draft.
//!
//! The cost is in cache misses. So all that lies below the draft is read for a whole [`BATCH`] first, a table at a time,
//! in loops so short that the misses overlap. Only then are the rules applied, one transfer after another.

use tidewater_chain::{AccountNumber, Address, MAX_NUMBERING_AGE, Payment, Transfer, TransferId};

use super::{Ledger, accounts_of};
use crate::accounts::BATCH;
use crate::draft::{Changes, Party, Spending};
use crate::replay::fingerprint;
use crate::{Draft, Rejection};

/// What is known of a transfer's id before its turn comes.
struct Ticket {
    spending: Spending,
    hash: u64,
    /// Whether a block below the draft holds it.
    is_spent: bool,
}

impl Ledger {
    /// Adds a transfer to `draft`, or leaves it as it was. The signature is the caller's business.
    pub fn apply(&self, draft: &mut Draft, id: &TransferId, payment: &Payment) -> Result<(), Rejection> {
        self.outcomes(draft, &[*id], vec![payment], std::iter::empty()).collect()
    }

    /// Applies `transfers` in order, and stops at the first that is rejected. On a large ledger this is much
    /// faster than applying them one by one.
    ///
    /// It is faster still with `guesses` at the numbers of each transfer's sender and then its receiver, of which it takes
    /// two for each transfer. They are checked, so they change nothing but the speed.
    pub fn apply_all(
        &self,
        draft: &mut Draft,
        ids: &[TransferId],
        transfers: &[Transfer],
        guesses: impl IntoIterator<Item = Option<AccountNumber>>,
    ) -> Result<(), Rejection> {
        draft.reserve(transfers.len());
        let mut guesses = guesses.into_iter();
        batches(ids, transfers)
            .try_for_each(|(ids, payments)| self.outcomes(draft, ids, payments, &mut guesses).collect())
    }

    /// As [`Self::apply_all`], but goes on past those that are rejected, and returns their places.
    pub fn sift(
        &self,
        draft: &mut Draft,
        ids: &[TransferId],
        transfers: &[Transfer],
        guesses: impl IntoIterator<Item = Option<AccountNumber>>,
    ) -> Vec<usize> {
        draft.reserve(transfers.len());
        let (mut guesses, mut failed) = (guesses.into_iter(), Vec::new());
        for (first, (ids, payments)) in (0..).step_by(BATCH).zip(batches(ids, transfers)) {
            let outcomes = (first..).zip(self.outcomes(draft, ids, payments, &mut guesses));
            failed.extend(outcomes.filter_map(|(place, outcome)| outcome.is_err().then_some(place)));
        }
        failed
    }

    /// Applies each payment of one batch as its outcome is asked for.
    fn outcomes(
        &self,
        draft: &mut Draft,
        ids: &[TransferId],
        payments: Vec<&Payment>,
        guesses: impl Iterator<Item = Option<AccountNumber>>,
    ) -> impl Iterator<Item = Result<(), Rejection>> {
        let is_live = self.contains(draft.parent());
        let addresses = Vec::from_iter(payments.iter().flat_map(|payment| accounts_of(payment)));
        let (parties, tickets) =
            (self.parties(draft, addresses, guesses), self.tickets(draft, ids, &payments));
        payments.into_iter().enumerate().map(move |(place, payment)| match is_live {
            true => self.pay(draft, &tickets[place], payment, &parties.as_chunks().0[place]),
            false => Err(Rejection::Stale),
        })
    }

    /// Ends a block: its fees go to the fee account.
    pub(super) fn close(&self, mut draft: Draft) -> Changes {
        // A stale draft's fees may be counted in the final balances already, so the sum need not fit.
        if let (fees @ 1.., Some(account)) = (draft.changes.totals.fees, draft.changes.money.fee_account)
            && self.contains(draft.parent())
        {
            let party = self.parties(&draft, vec![&account], std::iter::empty())[0];
            let balance = draft.changes.balance(&party).unwrap_or(party.opening);
            draft.changes.set_balance(&party, balance + fees);
            draft.changes.totals.accounts += u64::from(balance == 0);
            draft.changes.totals.fees = 0;
        }
        draft.changes
    }

    /// These accounts, with what they hold before the draft.
    fn parties<'a>(
        &self,
        draft: &Draft,
        addresses: Vec<&'a Address>,
        guesses: impl Iterator<Item = Option<AccountNumber>>,
    ) -> Vec<Party<'a>> {
        let guesses = self.accounts.warm(addresses.iter().copied(), guesses);
        // An account that holds money at one height keeps its number for `MAX_NUMBERING_AGE` more.
        let is_near = draft.height() <= self.tip.height + MAX_NUMBERING_AGE;
        let mut parties = Vec::from_iter(addresses.into_iter().zip(guesses).map(|(address, guess)| {
            let number = self.accounts.locate(address, guess);
            let (hash, opening) = (self.keys.hash_one(number.unwrap_or(0)), self.accounts.balance(number));
            Party { address, number, hash, lasts: is_near && opening > 0, opening }
        }));
        for layer in draft.below(self.tip.height).iter().rev() {
            parties.iter().for_each(|party| layer.touch(party));
            parties
                .iter_mut()
                .for_each(|party| party.opening = layer.balance(party).unwrap_or(party.opening));
        }
        parties.iter().for_each(|party| draft.changes.touch(party));
        parties
    }

    fn tickets(&self, draft: &Draft, ids: &[TransferId], payments: &[&Payment]) -> Vec<Ticket> {
        let mut tickets = Vec::from_iter(ids.iter().zip(payments).map(|(id, payment)| {
            let spending = Spending(fingerprint(id), payment.expires);
            Ticket { spending, hash: self.keys.hash_one(spending), is_spent: false }
        }));
        tickets.iter_mut().for_each(|it| it.is_spent = self.replay.contains(it.spending.0, it.spending.1));
        for layer in draft.below(self.tip.height) {
            tickets.iter_mut().for_each(|it| it.is_spent |= layer.has_spent(it.hash, it.spending));
        }
        tickets
    }

    /// The rules of a transfer.
    fn pay(
        &self,
        draft: &mut Draft,
        &Ticket { spending, hash, is_spent }: &Ticket,
        payment: &Payment,
        [sender, receiver]: &[Party; 2],
    ) -> Result<(), Rejection> {
        if payment.amount == 0 {
            return Err(Rejection::ZeroAmount);
        }
        if payment.receiver.has_small_order() {
            return Err(Rejection::UnsafeReceiver);
        }
        if payment.expires.checked_sub(draft.height()).ok_or(Rejection::Expired)? >= self.replay_window {
            return Err(Rejection::TooEarly);
        }
        if is_spent || draft.changes.has_spent(hash, spending) {
            return Err(Rejection::Replay);
        }
        let balance = |party: &Party| draft.changes.balance(party).unwrap_or(party.opening);
        let before = [balance(sender), balance(receiver)];
        let [left, received] = match draft.is_strict {
            true => draft.changes.totals.admit(&draft.changes.money, payment, before)?,
            false => draft.changes.totals.pay(&draft.changes.money, payment, before)?,
        };
        if draft.changes.totals.has_swept_past_cap(&draft.changes.money, payment, [before[1], received]) {
            draft.changes.is_admissible = false;
        }
        draft.changes.set_balance(sender, left);
        draft.changes.set_balance(receiver, received);
        draft.changes.spend(hash, spending);
        Ok(())
    }
}

fn batches<'a>(
    ids: &'a [TransferId],
    transfers: &'a [Transfer],
) -> impl Iterator<Item = (&'a [TransferId], Vec<&'a Payment>)> {
    assert_eq!(ids.len(), transfers.len(), "each transfer comes with its id");
    let payments = transfers.chunks(BATCH).map(|batch| batch.iter().map(|it| &it.payment).collect());
    ids.chunks(BATCH).zip(payments)
}
