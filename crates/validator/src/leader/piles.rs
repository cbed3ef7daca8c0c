//! The transfers that forwarders have marked as [piles](crate::Traffic::Pile). Forwarders take turns, and nothing is looked up
//! by sender, so a flood costs a leader no more than the same load would otherwise.

use tidewater_chain::{Transfer, ValidatorId};
use tidewater_ledger::{FairQueue, Forwarded};

pub(super) struct Piles {
    unchecked: FairQueue<Transfer>,
    checked: FairQueue<Forwarded>,
    /// For each forwarder, how many it has here.
    held: Vec<u32>,
}

impl Piles {
    pub(super) fn new(validators: usize) -> Self {
        Self { unchecked: FairQueue::unbounded(), checked: FairQueue::unbounded(), held: vec![0; validators] }
    }

    pub(super) fn unchecked(&self) -> usize {
        self.unchecked.len()
    }

    pub(super) fn checked(&self) -> usize {
        self.checked.len()
    }

    pub(super) fn len(&self) -> usize {
        self.unchecked() + self.checked()
    }

    /// How many of these have their turns before the next one from `forwarder` would.
    pub(super) fn ahead_of(&self, forwarder: ValidatorId) -> usize {
        let own = self.held[usize::from(forwarder)];
        self.held.iter().map(|&held| held.min(own)).sum::<u32>() as usize
    }

    pub(super) fn take(&mut self, from: ValidatorId, transfers: Vec<Transfer>) {
        self.held[usize::from(from)] += transfers.len() as u32;
        transfers.into_iter().for_each(|transfer| _ = self.unchecked.push(from, transfer));
    }

    pub(super) fn take_unchecked(&mut self, most: usize) -> Vec<(ValidatorId, Transfer)> {
        let mut taken = Vec::with_capacity(most.min(self.unchecked()));
        taken.extend(std::iter::from_fn(|| self.unchecked.pop()).take(most));
        taken.iter().for_each(|&(from, _)| self.held[usize::from(from)] -= 1);
        taken
    }

    pub(super) fn push(&mut self, forwarded: Forwarded) {
        self.held[usize::from(forwarded.forwarder)] += 1;
        self.checked.push(forwarded.forwarder, forwarded);
    }

    pub(super) fn pop(&mut self) -> Option<Forwarded> {
        let (forwarder, next) = self.checked.pop()?;
        self.held[usize::from(forwarder)] -= 1;
        Some(next)
    }
}
