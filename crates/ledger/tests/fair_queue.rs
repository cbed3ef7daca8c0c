//! The queue in which forwarders take turns, against a model.

use proptest::prelude::*;
use tidewater_chain::ValidatorId;
use tidewater_ledger::FairQueue;

/// The peers in the order of their turns, each with its items.
#[derive(Default)]
struct Model(Vec<Vec<(ValidatorId, usize)>>);

impl Model {
    fn push(&mut self, from: ValidatorId, item: usize) {
        match self.0.iter_mut().find(|lane| lane[0].0 == from) {
            None => self.0.push(vec![(from, item)]),
            Some(lane) => lane.push((from, item)),
        }
    }

    fn pop(&mut self) -> Option<(ValidatorId, usize)> {
        let taken = self.0.first_mut()?.remove(0);
        self.0.rotate_left(1);
        self.0.retain(|lane| !lane.is_empty());
        Some(taken)
    }
}

proptest! {
    #[test]
    fn the_queue_is_ordered_and_fair(steps in prop::collection::vec(prop::option::weighted(0.6, 0..5u16), 0..300)) {
        let (mut queue, mut model) = (FairQueue::unbounded(), Model::default());
        for (item, step) in steps.into_iter().enumerate() {
            match step {
                Some(from) => {
                    prop_assert!(queue.push(from, item));
                    model.push(from, item);
                }
                None => prop_assert_eq!(queue.pop(), model.pop()),
            }
            prop_assert_eq!(queue.len(), model.0.concat().len());
        }
    }
}
