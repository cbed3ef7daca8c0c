//! The guardian's orders pass every queue of a leader, so that the key which is to be frozen cannot hold them up with a flood.
//!
//! Any transfer of nothing is taken for one. A liar's junk then gains only a few early checks, and takes no room in a block.

use tidewater_chain::{MAX_VALIDATORS, Transfer, ValidatorId};
use tidewater_ledger::{FairQueue, Forwarded};

use crate::policy::forwarder::URGENT_ORDERS;

/// More checked ones than this wait like other transfers.
const MOST_CHECKED: usize = 1024;

pub(super) struct Orders {
    unchecked: Vec<(ValidatorId, Transfer)>,
    /// For each forwarder, how many have been checked out of turn for this window.
    early: Vec<usize>,
    checked: FairQueue<Forwarded>,
    passed_on: usize,
}

impl Orders {
    pub(super) fn new(validators: usize) -> Self {
        Self {
            unchecked: Vec::new(),
            early: vec![0; validators],
            checked: FairQueue::new(MAX_VALIDATORS, MOST_CHECKED),
            passed_on: 0,
        }
    }

    pub(super) fn on_new_window(&mut self) {
        self.early.fill(0);
        self.passed_on = 0;
    }

    /// Takes the orders out of `transfers`, as far as the forwarder's allowance goes.
    pub(super) fn take_from(&mut self, from: ValidatorId, transfers: &mut Vec<Transfer>) {
        let (early, before) = (&mut self.early[usize::from(from)], self.unchecked.len());
        let orders = transfers.extract_if(.., |it| it.payment.amount == 0).take(URGENT_ORDERS - *early);
        self.unchecked.extend(orders.map(|it| (from, it)));
        *early += self.unchecked.len() - before;
    }

    pub(super) fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    pub(super) fn take_unchecked(&mut self) -> Vec<(ValidatorId, Transfer)> {
        std::mem::take(&mut self.unchecked)
    }

    /// Keeps a transfer whose signature is good if it is an order, and says whether it did.
    #[inline]
    pub(super) fn keep(&mut self, forwarded: &Forwarded) -> bool {
        forwarded.transfer.payment.amount == 0 && self.checked.push(forwarded.forwarder, *forwarded)
    }

    /// Those that have missed our window. They may be junk, so they use only half of our allowance at the next leader.
    pub(super) fn take_late(&mut self) -> Vec<Transfer> {
        let count = self.checked.len().min(URGENT_ORDERS / 2 - self.passed_on);
        self.passed_on += count;
        std::iter::from_fn(|| self.pop()).take(count).map(|it| it.transfer).collect()
    }

    #[inline]
    pub(super) fn pop(&mut self) -> Option<Forwarded> {
        self.checked.pop().map(|(_, it)| it)
    }
}
