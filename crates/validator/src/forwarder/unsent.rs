//! The transfers that wait for the courier, in the order in which they leave.
//!
//! That is the order in which they came, but for one sender's pile. Where blocks are small a pile takes minutes to pay, and
//! the leader's turns help nobody whose transfer has not left. So piles and all else take turns, and neither waits over twice
//! as long as it would alone.

use std::collections::VecDeque;

use tidewater_chain::TransferId;

#[derive(Debug, Default)]
pub(super) struct Unsent {
    ordinary: VecDeque<TransferId>,
    piled: VecDeque<TransferId>,
    is_piles_turn: bool,
}

impl Unsent {
    pub(super) fn len(&self) -> usize {
        self.ordinary.len() + self.piled.len()
    }

    pub(super) fn push_new(&mut self, id: TransferId, is_piled: bool) {
        self.lane(is_piled).push_back(id);
    }

    /// These have waited longest, so they go first.
    pub(super) fn push_old(&mut self, ids: Vec<TransferId>, is_piled: impl Fn(&TransferId) -> bool) {
        ids.into_iter().rev().for_each(|id| self.lane(is_piled(&id)).push_front(id));
    }

    /// The next, if it `is_due`.
    pub(super) fn pop_if(&mut self, is_due: impl Fn(&TransferId) -> bool) -> Option<TransferId> {
        let is_piled = self.ordinary.is_empty() || (self.is_piles_turn && !self.piled.is_empty());
        self.lane(is_piled).front().filter(|id| is_due(id))?;
        self.is_piles_turn = !is_piled;
        self.lane(is_piled).pop_front()
    }

    fn lane(&mut self, is_piled: bool) -> &mut VecDeque<TransferId> {
        if is_piled { &mut self.piled } else { &mut self.ordinary }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Hash;

    use super::*;

    #[test]
    fn what_comes_back_of_a_pile_is_still_of_the_pile() {
        let (mut unsent, id) = (Unsent::default(), |number| Hash([number; 32]));
        unsent.push_new(id(0), false);
        unsent.push_new(id(3), true);
        unsent.push_old(vec![id(1), id(2)], |_| true);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| unsent.pop_if(|_| true))), [0, 1, 2, 3].map(id));
    }
}
