//! A validator's side of its roaming clients: what they have sent, and what they are told.

use std::collections::{BTreeMap, VecDeque};
use std::iter;

use foldhash::HashSet;
use tidewater_chain::Height;
use tidewater_validator::Admission;

use super::Nanos;
use crate::agenda::Agenda;

/// A merchant's transfer. It is the same to whomever it is sent.
#[derive(Clone, Copy)]
pub(super) struct Order {
    pub(super) merchant: u16,
    pub(super) number: u32,
    pub(super) expires: Height,
}

/// When a merchant's transfer of some number was answered: with a receipt, or else with this verdict.
pub(super) struct Reply {
    pub(super) at: Nanos,
    pub(super) merchant: u16,
    pub(super) number: u32,
    pub(super) verdict: Option<Admission>,
}

pub(super) struct Desk {
    pub(super) orders: Agenda<Order>,
    /// When the thread that checks them is next free.
    pub(super) free_at: Nanos,
    /// The batches that await their verdicts.
    submitted: VecDeque<Vec<Order>>,
    /// The numbers that each merchant is waiting for.
    owed: BTreeMap<u16, HashSet<u32>>,
    pub(super) replies: Vec<Reply>,
    /// Its validator trails.
    pub(super) is_closed: bool,
}

impl Desk {
    pub(super) fn new() -> Self {
        let (free_at, submitted, owed, replies) = Default::default();
        Self { orders: Agenda::new(), free_at, submitted, owed, replies, is_closed: false }
    }

    pub(super) fn next_at(&self) -> Nanos {
        self.orders.next_at().max(self.free_at)
    }

    /// All that has come by `now`.
    pub(super) fn take_batch(&mut self, now: Nanos) -> &[Order] {
        self.submitted.push_back(iter::from_fn(|| self.orders.pop_by(now)).map(|(_, it)| it).collect());
        self.submitted.back().map_or(&[], Vec::as_slice)
    }

    pub(super) fn on_admitted(&mut self, at: Nanos, verdicts: &[Admission]) {
        for (Order { merchant, number, .. }, &verdict) in
            self.submitted.pop_front().into_iter().flatten().zip(verdicts)
        {
            if verdict == Admission::Pending {
                self.owed.entry(merchant).or_default().insert(number);
            } else {
                self.replies.push(Reply { at, merchant, number, verdict: Some(verdict) });
            }
        }
    }

    /// Turns away all that has come by `now`, unchecked, and says how many that is.
    pub(super) fn refuse_batch(&mut self, now: Nanos) -> usize {
        let (before, verdict) = (self.replies.len(), Some(Admission::CatchingUp));
        while let Some((_, Order { merchant, number, .. })) = self.orders.pop_by(now) {
            self.replies.push(Reply { at: now, merchant, number, verdict });
        }
        self.replies.len() - before
    }

    /// One that trails hands back all that it owes.
    pub(super) fn set_trailing(&mut self, at: Nanos, trails: bool) {
        self.is_closed = trails;
        for (&merchant, owed) in self.owed.iter_mut().filter(|_| trails) {
            let (mut numbers, verdict) = (Vec::from_iter(owed.drain()), Some(Admission::CatchingUp));
            numbers.sort_unstable();
            self.replies.extend(numbers.into_iter().map(|number| Reply { at, merchant, number, verdict }));
        }
    }

    /// A block is final that has the transfers with these numbers, for each merchant.
    pub(super) fn on_final(&mut self, at: Nanos, numbers: &[Vec<u64>]) {
        for (&merchant, owed) in &mut self.owed {
            let ours =
                numbers[usize::from(merchant)].iter().map(|&it| it as u32).filter(|it| owed.remove(it));
            self.replies.extend(ours.map(|number| Reply { at, merchant, number, verdict: None }));
        }
    }
}
