//! Adding transfers to a draft.
//!
//! The cost is in cache misses. So for a [`BURST`] of transfers all that they will read is asked for, one table after another, and
//! only then are the rules applied. The asking changes nothing but the speed.

use std::ops::ControlFlow;
use std::sync::Arc;

use tidewater_chain::{
    AccountNumber, Address, Height, MAX_NUMBERING_AGE, Payment, Transfer, TransferId, prefetch,
};

use super::{Ledger, accounts_of};
use crate::draft::{Changes, Party};
use crate::replay::{fingerprint, hash_of};
use crate::table::BURST;
use crate::{Draft, Rejection};

/// What is known of a transfer before its turn comes.
#[derive(Clone, Copy, Default)]
struct Lead {
    /// At the numbers of its sender and its receiver.
    guesses: [Option<AccountNumber>; 2],
    /// Those of the guesses.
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
        assert!(self.has_keys(draft.changes.others.hasher()), "the draft is another ledger's");
        if !self.contains(draft.parent()) {
            return (0..ids.len()).try_for_each(|place| on_rejected(place, Rejection::Stale));
        }
        draft.reserve(ids.len());
        let terms = (draft.is_strict, draft.last_expiry, draft.allows_nonces);
        let (own, below) = draft.layers(self.tip.height);
        let mut leads = [Lead::default(); BURST];
        for (burst, (ids, some)) in ids.chunks(BURST).zip(transfers.chunks(BURST)).enumerate() {
            let (first, leads) = (burst * BURST, &mut leads[..ids.len()]);
            transfers[first + ids.len()..].iter().take(BURST).for_each(|it| prefetch(&it.payment));
            for (lead, id) in leads.iter_mut().zip(ids) {
                lead.guesses = [guesses.next().flatten(), guesses.next().flatten()];
                lead.id_hash = hash_of(&self.keys, fingerprint(id));
            }
            self.guess_the_rest(leads, some);
            self.warm_up(own, below, leads, some);
            for (place, ((lead, id), transfer)) in leads.iter().zip(ids).zip(some).enumerate() {
                if let Err(rejection) = self.pay((own, below), terms, lead, id, &transfer.payment) {
                    on_rejected(first + place, rejection)?;
                }
            }
        }
        ControlFlow::Continue(())
    }

    /// Looks up the numbers that nobody has guessed.
    fn guess_the_rest(&self, leads: &mut [Lead], transfers: &[Transfer]) {
        let (mut unknown, mut count) = ([(0, 0, 0); 2 * BURST], 0);
        for (place, (lead, transfer)) in leads.iter().zip(transfers).enumerate() {
            for side in (0..2).filter(|&side| lead.guesses[side].is_none()) {
                let hash = self.accounts.hash(accounts_of(&transfer.payment)[side]);
                (unknown[count], count) = ((place as u8, side as u8, hash), count + 1);
            }
        }
        unknown[..count].iter().for_each(|&(.., hash)| self.accounts.prefetch_guess(hash));
        for &(place, side, hash) in &unknown[..count] {
            leads[usize::from(place)].guesses[usize::from(side)] = self.accounts.guess(hash);
        }
    }

    fn warm_up(&self, own: &Changes, below: &[Arc<Changes>], leads: &mut [Lead], transfers: &[Transfer]) {
        for lead in leads.iter() {
            lead.guesses.iter().flatten().for_each(|&number| self.accounts.prefetch(number));
        }
        for lead in leads.iter_mut() {
            lead.hashes = lead.guesses.map(|it| it.map_or(0, |number| self.keys.hash_one(number)));
        }
        for (lead, transfer) in leads.iter().zip(transfers) {
            self.replay.prefetch(lead.id_hash, transfer.payment.last_height());
        }
        for layer in std::iter::once(own).chain(below.iter().map(|it| &**it)) {
            leads.iter().for_each(|lead| layer.prefetch(lead.id_hash, lead.hashes));
        }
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
