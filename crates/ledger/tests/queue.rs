//! The leader's queue against a model.

use proptest::prelude::*;
use tidewater_chain::{Address, Hash, Payment, Reference, Signature, Transfer, ValidatorId};
use tidewater_ledger::{Forwarded, Queue};

fn forwarded((forwarder, sender, amount): (ValidatorId, u8, u64)) -> Forwarded {
    let (sender, reference) = (Address([sender; 32]), Reference([0; 16]));
    let payment = Payment { sender, receiver: sender, amount, reference, expires: 1 };
    let transfer = Transfer { payment, signature: Signature([0; 64]) };
    Forwarded { forwarder, id: transfer.id(&Hash::ZERO), transfer }
}

/// The forwarders in the order of their turns, each with its senders in the order of theirs.
#[derive(Default)]
struct Model(Vec<Vec<Vec<Forwarded>>>);

impl Model {
    fn push(&mut self, new: Forwarded) -> bool {
        if self.0.concat().concat().contains(&new) {
            return false;
        }
        let sender = new.transfer.payment.sender;
        match self.0.iter_mut().find(|lanes| lanes[0][0].forwarder == new.forwarder) {
            None => self.0.push(vec![vec![new]]),
            Some(lanes) => match lanes.iter_mut().find(|lane| lane[0].transfer.payment.sender == sender) {
                None => lanes.push(vec![new]),
                Some(lane) => lane.push(new),
            },
        }
        true
    }

    fn pop(&mut self) -> Option<Forwarded> {
        let lanes = self.0.first_mut()?;
        let taken = lanes[0].remove(0);
        lanes.rotate_left(1);
        lanes.retain(|lane| !lane.is_empty());
        self.0.rotate_left(1);
        self.0.retain(|lanes| !lanes.is_empty());
        Some(taken)
    }
}

proptest! {
    #[test]
    fn the_queue_is_ordered_and_fair(steps in prop::collection::vec(prop::option::weighted(0.6, (0..3u16, 0..5u8, 0..10u64)), 0..300)) {
        let (mut queue, mut model) = (Queue::new(1), Model::default());
        for step in steps {
            match step.map(forwarded) {
                Some(new) => prop_assert_eq!(queue.push(new), model.push(new)),
                None => prop_assert_eq!(queue.pop(), model.pop()),
            }
            prop_assert_eq!(queue.len(), model.0.concat().concat().len());
        }
    }
}

#[test]
fn the_heaviest_sender_can_be_served_out_of_turn_and_keeps_its_turn() {
    let mut queue = Queue::new(1);
    let waiting = [(0, 1, 1), (0, 2, 2), (0, 2, 3), (0, 2, 4), (0, 3, 5)];
    waiting.into_iter().for_each(|it| assert!(queue.push(forwarded(it))));
    let amounts = std::iter::from_fn(|| queue.pop_heaviest()).map(|it| it.transfer.payment.amount);
    assert_eq!(amounts.collect::<Vec<_>>(), [2, 3, 1, 4, 5]);
}
