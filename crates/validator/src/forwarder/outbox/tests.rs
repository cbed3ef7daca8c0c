use tidewater_chain::testing::{BALANCE, TestChain};
use tidewater_chain::{Batch, Body, Reference, Signature};

use super::*;

/// An outbox whose clients also pay through other validators.
struct Desk {
    test: TestChain,
    ledger: Ledger,
    outbox: Outbox,
    references: u128,
}

impl Desk {
    fn new() -> Self {
        let test = TestChain::new(&[1]);
        let ledger = Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap();
        Self { test, ledger, outbox: Outbox::new(0), references: 0 }
    }

    fn transfer(&mut self, [sender, receiver]: [usize; 2], amount: u64, expires: Height) -> Transfer {
        self.references += 1;
        let [sender, receiver] = [sender, receiver].map(|account| self.test.allocations[account].address);
        let reference = Reference(self.references.to_le_bytes());
        Transfer {
            payment: Payment { sender, receiver, amount, reference, expires },
            signature: Signature([0; 64]),
        }
    }

    /// Takes `count` transfers of account 0, and sends them for a window.
    fn submit(&mut self, count: usize, amount: u64, expires: Height) {
        for _ in 0..count {
            let transfer = self.transfer([0, 1], amount, expires);
            let id = transfer.id(&self.test.chain.id());
            self.outbox.insert(id, transfer, self.ledger.tip().height);
            self.outbox.dispatch(Time::ZERO, Window(1), &[id]);
        }
    }

    fn pay_elsewhere(&mut self, parties: [usize; 2], amount: u64) {
        let (transfer, chain_id, mut body) =
            (self.transfer(parties, amount, 100), self.test.chain.id(), Body::default());
        body.extend(&Batch::new(&chain_id, vec![transfer]));
        let tip = self.ledger.tip();
        self.ledger.finalize(&Block::seal(&chain_id, tip.slot + 1, tip, 1, body)).unwrap();
    }

    /// Reviews every transfer once, and says how many were dropped.
    fn review_all(&mut self) -> usize {
        let parts = self.outbox.len().div_ceil(REVIEWED_AT_ONCE);
        (0..parts).map(|_| self.outbox.review(&self.ledger).dropped.len()).sum()
    }

    fn missing(&self) -> usize {
        self.outbox.missing(|_| false, |_, _| true).len()
    }

    fn has_room(&self) -> bool {
        self.outbox.has_room(Time::ZERO, &self.test.allocations[2].address, 8)
    }
}

#[test]
fn unpayable_transfers_make_nobody_busy_and_only_so_many_are_kept() {
    let mut desk = Desk::new();
    desk.submit(3 * MAX_BLOCK_TRANSFERS, 1, 100);
    assert!(!desk.has_room());
    desk.pay_elsewhere([0, 1], BALANCE);
    assert_eq!(desk.review_all(), 3 * MAX_BLOCK_TRANSFERS - MAX_ASIDE);
    assert!(desk.has_room());
    assert_eq!((desk.outbox.len(), desk.missing()), (MAX_ASIDE, 0));
}

#[test]
fn only_as_many_are_sent_again_as_can_be_paid_together_and_the_rest_when_the_funds_are_back() {
    let mut desk = Desk::new();
    desk.submit(10, BALANCE / 10, 100);
    desk.pay_elsewhere([0, 1], BALANCE / 4 * 3);
    assert_eq!((desk.review_all(), desk.missing()), (0, 2));
    desk.pay_elsewhere([1, 0], BALANCE / 2);
    assert_eq!((desk.review_all(), desk.missing()), (0, 7));
    desk.pay_elsewhere([1, 0], BALANCE / 4);
    assert_eq!((desk.review_all(), desk.missing()), (0, 10));
}

#[test]
fn a_review_looks_at_only_so_many_and_passes_none_over() {
    let mut desk = Desk::new();
    desk.submit(1, 1, 100);
    desk.submit(3 * REVIEWED_AT_ONCE, 1, 1);
    let expiring = *desk.outbox.pending.get_index(1).unwrap().0;
    desk.pay_elsewhere([2, 3], 1);
    assert!(!desk.outbox.is_pending(&expiring, 1));
    for _ in 0..3 {
        assert_eq!(desk.missing(), REVIEWED_AT_ONCE);
        assert_eq!(desk.outbox.review(&desk.ledger).expired.len(), REVIEWED_AT_ONCE);
    }
    assert_eq!((desk.outbox.len(), desk.missing()), (1, 1));
}
