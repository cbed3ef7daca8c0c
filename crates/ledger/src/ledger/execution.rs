//! Adding transfers to a draft.
//!
//! The cost is in cache misses. So each transfer passes three stages, [`AHEAD`] transfers apart. The first asks for its accounts'
//! places in the index, the second for all else that it will read, and only the third applies the rules. The first two
//! change nothing but the speed.

use std::ops::ControlFlow;
use std::sync::Arc;

use tidewater_chain::{
    AccountNumber, Address, Height, MAX_NUMBERING_AGE, Payment, Transfer, TransferId, prefetch,
};

use super::{Ledger, accounts_of};
use crate::draft::{Changes, Party};
use crate::replay::{fingerprint, hash_of};
use crate::{Draft, Rejection};

const AHEAD: usize = 6;

/// What is known of a transfer before its turn comes.
#[derive(Clone, Copy, Default)]
struct Lead {
    /// At the numbers of its sender and its receiver.
    guesses: [Option<AccountNumber>; 2],
    /// Those of the guesses. Until there is a guess, that of the address.
    hashes: [u64; 2],
    id_hash: u64,
}

impl Ledger {
    /// Adds a transfer to `draft`, or leaves it as it was. The signature is the caller's business.
    pub fn apply(&self, draft: &mut Draft, id: &TransferId, payment: &Payment) -> Result<(), Rejection> {
        let transfer = Transfer { payment: *payment, signature: tidewater_chain::Signature([0; 64]) };
        self.apply_all(draft, &[*id], &[transfer], [])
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
        let stop = |_, rejection| ControlFlow::Break(rejection);
        self.run(draft, ids, transfers, guesses.into_iter(), stop).break_value().map_or(Ok(()), Err)
    }

    /// As [`Self::apply_all`], but goes on past those that are rejected, and returns their places.
    pub fn sift(
        &self,
        draft: &mut Draft,
        ids: &[TransferId],
        transfers: &[Transfer],
        guesses: impl IntoIterator<Item = Option<AccountNumber>>,
    ) -> Vec<usize> {
        let mut failed = Vec::new();
        let _ = self.run(draft, ids, transfers, guesses.into_iter(), |place, _| {
            failed.push(place);
            ControlFlow::Continue(())
        });
        failed
    }

    fn run(
        &self,
        draft: &mut Draft,
        ids: &[TransferId],
        transfers: &[Transfer],
        mut guesses: impl Iterator<Item = Option<AccountNumber>>,
        mut on_rejected: impl FnMut(usize, Rejection) -> ControlFlow<Rejection>,
    ) -> ControlFlow<Rejection> {
        assert_eq!(ids.len(), transfers.len(), "each transfer comes with its id");
        if !self.contains(draft.parent()) {
            return (0..ids.len()).try_for_each(|place| on_rejected(place, Rejection::Stale));
        }
        draft.reserve(ids.len());
        let terms = (draft.is_strict, draft.last_expiry, draft.allows_nonces);
        let (own, below) = draft.layers(self.tip.height);
        let mut leads = [Lead::default(); (2 * AHEAD + 1).next_power_of_two()];
        let (ring, at) =
            (leads.len(), |step: usize, lag: usize| step.checked_sub(lag).filter(|&it| it < ids.len()));
        for step in 0..ids.len() + 2 * AHEAD {
            transfers.get(step + AHEAD).inspect(|it| prefetch(&it.payment));
            if let Some(place) = at(step, 0) {
                let guesses = [guesses.next().flatten(), guesses.next().flatten()];
                leads[place % ring] = self.first_stage(&transfers[place].payment, guesses);
            }
            if let Some(place) = at(step, AHEAD) {
                self.second_stage(
                    own,
                    below,
                    &mut leads[place % ring],
                    &ids[place],
                    &transfers[place].payment,
                );
            }
            if let Some(place) = at(step, 2 * AHEAD)
                && let Err(rejection) = self.pay(
                    (own, below),
                    terms,
                    &leads[place % ring],
                    &ids[place],
                    &transfers[place].payment,
                )
            {
                on_rejected(place, rejection)?;
            }
        }
        ControlFlow::Continue(())
    }

    #[inline]
    fn first_stage(&self, payment: &Payment, guesses: [Option<AccountNumber>; 2]) -> Lead {
        let mut lead = Lead { guesses, ..Lead::default() };
        for (side, address) in accounts_of(payment).into_iter().enumerate() {
            if guesses[side].is_none() {
                lead.hashes[side] = self.accounts.hash(address);
                self.accounts.prefetch_guess(lead.hashes[side]);
            }
        }
        lead
    }

    #[inline]
    fn second_stage(
        &self,
        own: &Changes,
        below: &[Arc<Changes>],
        lead: &mut Lead,
        id: &TransferId,
        payment: &Payment,
    ) {
        for (guess, hash) in lead.guesses.iter_mut().zip(&mut lead.hashes) {
            *guess = guess.or_else(|| self.accounts.guess(*hash));
            if let Some(number) = *guess {
                self.accounts.prefetch(number);
                *hash = self.keys.hash_one(number);
            }
        }
        lead.id_hash = hash_of(&self.keys, fingerprint(id));
        self.replay.prefetch(lead.id_hash, payment.last_height());
        own.prefetch(lead.id_hash, lead.hashes);
        below.iter().for_each(|layer| layer.prefetch(lead.id_hash, lead.hashes));
    }

    /// Ends a block: its fees go to the fee account.
    pub(super) fn close(&self, mut draft: Draft) -> Changes {
        // A stale draft's fees may be counted in the final balances already, so the sum need not fit.
        if let (fees @ 1.., Some(account)) = (draft.changes.totals.fees, draft.changes.money.fee_account)
            && self.contains(draft.parent())
        {
            let (own, below) = draft.layers(self.tip.height);
            let party = self.party(own, below, &account, None, 0);
            own.set_balance(&party, party.balance + fees);
            own.totals.accounts += u64::from(party.balance == 0);
            own.totals.fees = 0;
        }
        draft.changes
    }

    /// An account, with what it holds in the draft. `hash` is that of the `guess` at its number.
    #[inline(always)]
    fn party<'a>(
        &self,
        own: &Changes,
        below: &[Arc<Changes>],
        address: &'a Address,
        guess: Option<AccountNumber>,
        hash: u64,
    ) -> Party<'a> {
        let (number, hash, balance) = match guess.and_then(|guess| self.accounts.confirm(address, guess)) {
            Some(balance) => (guess, hash, balance),
            None => {
                let number = self.accounts.find(address);
                (number, self.keys.hash_one(number.unwrap_or(0)), self.accounts.balance(number))
            }
        };
        // An account that holds money at one height keeps its number for `MAX_NUMBERING_AGE` more.
        let lasts = balance > 0 && own.height <= self.tip.height + MAX_NUMBERING_AGE;
        let party = Party { address, number, hash, lasts, balance };
        let latest = own.balance(&party).or_else(|| below.iter().find_map(|layer| layer.balance(&party)));
        Party { balance: latest.unwrap_or(balance), ..party }
    }

    /// The rules of a transfer.
    #[inline]
    fn pay(
        &self,
        (own, below): (&mut Changes, &[Arc<Changes>]),
        (is_strict, last_expiry, allows_nonces): (bool, Height, bool),
        &Lead { guesses, hashes, id_hash }: &Lead,
        id: &TransferId,
        payment: &Payment,
    ) -> Result<(), Rejection> {
        if payment.is_void() {
            return Err(Rejection::ZeroAmount);
        }
        if payment.receiver.has_small_order() {
            return Err(Rejection::UnsafeReceiver);
        }
        let (id, expires) = (fingerprint(id), payment.last_height());
        if expires < own.height {
            return Err(Rejection::Expired);
        }
        if expires > last_expiry || payment.nonce().is_some() && !allows_nonces {
            return Err(Rejection::TooEarly);
        }
        if self.replay.contains(id_hash, id, expires)
            || below.iter().any(|layer| layer.has_spent(id_hash, id, expires))
            || own.has_spent(id_hash, id, expires)
        {
            return Err(Rejection::Replay);
        }
        if payment.amount == 0 {
            let order = own.freezes.check_order(&own.money, own.height, payment)?;
            Arc::make_mut(&mut own.freezes).obey(order, payment.receiver, own.height);
            own.spend(id_hash, id, expires);
            return Ok(());
        }
        own.freezes.check_parties(payment)?;
        let sender = self.party(own, below, &payment.sender, guesses[0], hashes[0]);
        let receiver = self.party(own, below, &payment.receiver, guesses[1], hashes[1]);
        let before = [sender.balance, receiver.balance];
        let [left, received] = match is_strict {
            true => own.totals.admit(&own.money, payment, before)?,
            false => own.totals.pay(&own.money, payment, before)?,
        };
        if own.totals.has_swept_past_cap(&own.money, payment, [before[1], received]) {
            own.is_admissible = false;
        }
        own.set_balance(&sender, left);
        own.set_balance(&receiver, received);
        own.spend(id_hash, id, expires);
        Ok(())
    }
}
