use tidewater_chain::DEFAULT_BLOCK_LIMIT;
use tidewater_chain::testing::{BALANCE, TestChain};
use tidewater_chain::{Batch, Body, Chain, Reference, Signature};

use tidewater_chain::Payment;

use super::*;

const LEAST: u64 = 100;

/// An outbox whose clients also pay through other validators.
struct Desk {
    test: TestChain,
    ledger: Ledger,
    outbox: Outbox,
    references: u128,
}

impl Desk {
    fn new() -> Self {
        let mut test = TestChain::new(&[1]);
        let mut genesis = test.chain.genesis().clone();
        genesis.parameters.least_balance = LEAST;
        test.chain = Chain::new(genesis).unwrap().into();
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
            let handle = self.outbox.insert(id, &transfer, self.ledger.tip().height, Traffic::Ordinary);
            self.outbox.dispatch(Time::ZERO, Window(1), &mut vec![handle]);
        }
    }

    fn pay_elsewhere(&mut self, parties: [usize; 2], amount: u64) {
        let (transfer, chain_id, mut body) =
            (self.transfer(parties, amount, 100), self.test.chain.id(), Body::default());
        body.extend(&Batch::new(&chain_id, vec![transfer]));
        let tip = self.ledger.tip();
        self.ledger.finalize(&Block::seal(&chain_id, tip.slot + 1, tip, 1, body)).unwrap();
    }

    /// Reviews every transfer once.
    fn review_all(&mut self) {
        (0..self.outbox.len().div_ceil(REVIEWED_AT_ONCE))
            .for_each(|_| drop(self.outbox.review(&self.ledger)));
    }

    fn missing(&self) -> usize {
        self.outbox.missing(|_| false, |_, _| true, |_, _, _| false).len()
    }

    /// Their window is over. Returns what the ledger says of each that is dropped.
    fn end_window(&mut self) -> Vec<Rejection> {
        let mut ids = Vec::from_iter(self.outbox.pending.below(Place::MAX).map(|it| self.outbox.handle(it)));
        ids.reverse();
        self.outbox
            .drop_unpayable(&self.ledger, &mut ids, DEFAULT_BLOCK_LIMIT)
            .into_iter()
            .map(|(_, why)| why)
            .collect()
    }

    fn has_room(&self) -> bool {
        self.outbox.room(Weight::Light, DEFAULT_BLOCK_LIMIT) > 0
    }
}

#[test]
fn unpayable_transfers_make_nobody_busy_and_are_kept_only_while_a_leader_may_pay_them() {
    let mut desk = Desk::new();
    desk.submit(3 * DEFAULT_BLOCK_LIMIT, 1, 100);
    assert!(!desk.has_room());
    desk.pay_elsewhere([0, 1], BALANCE);
    desk.review_all();
    assert!(desk.has_room());
    assert_eq!(desk.outbox.len(), 3 * DEFAULT_BLOCK_LIMIT);
    assert_eq!(desk.end_window(), [Rejection::InsufficientFunds; 3 * DEFAULT_BLOCK_LIMIT]);
    assert_eq!(desk.outbox.len(), 0);
}

#[test]
fn only_as_many_are_sent_again_as_can_be_paid_together() {
    let mut desk = Desk::new();
    desk.submit(10, BALANCE / 10, 100);
    desk.pay_elsewhere([0, 1], BALANCE / 4 * 3);
    desk.review_all();
    assert_eq!((desk.end_window().len(), desk.missing()), (8, 2));
}

#[test]
fn emptying_and_refilling_an_account_sends_nothing_again_within_a_window_and_loses_nothing() {
    let mut desk = Desk::new();
    desk.submit(10, 1, 100);
    for parties in [[1, 2], [2, 1]] {
        desk.pay_elsewhere(parties, BALANCE);
        desk.review_all();
        assert_eq!(desk.outbox.tally.waiting, 0);
    }
    assert_eq!((desk.end_window().len(), desk.outbox.tally.waiting), (0, 10));
}

#[test]
fn transfers_that_can_be_paid_again_wait_for_room_and_leave_light_senders_theirs() {
    let mut desk = Desk::new();
    desk.submit(3 * DEFAULT_BLOCK_LIMIT, 1, 100);
    for parties in [[1, 2], [2, 1]] {
        desk.pay_elsewhere(parties, BALANCE);
        desk.review_all();
    }
    assert_eq!((desk.end_window().len(), desk.outbox.len()), (0, 3 * DEFAULT_BLOCK_LIMIT));
    assert!(desk.has_room());
}

#[test]
fn a_payable_transfer_goes_on_beside_one_of_its_sender_that_is_unpayable_or_has_expired() {
    for (amount, expires) in [(9_000, 100), (4_500, 1)] {
        let mut desk = Desk::new();
        desk.submit(1, amount, expires);
        desk.submit(1, 1_000, 100);
        desk.pay_elsewhere([0, 1], BALANCE - 5_000);
        desk.review_all();
        assert_eq!(desk.outbox.promised_by(&desk.test.allocations[0].address), (1, 1_000));
    }
}

#[test]
fn a_payable_transfer_is_not_dropped_beside_one_that_has_yet_to_be_judged() {
    for (backlog, is_in_lost_block) in [(3 * REVIEWED_AT_ONCE, false), (0, true)] {
        let mut desk = Desk::new();
        // The first byte of an id sets its turn in a backlog: the large one's comes last, and the small one's first.
        let [large, small] = [0, SAMPLED_ONE_IN as u8 - 1].map(|byte| tidewater_chain::Hash([byte; 32]));
        let take = |desk: &mut Desk, id: Option<TransferId>, sender, amount| {
            let transfer = desk.transfer([sender, 1], amount, 100);
            desk.outbox.insert(
                id.unwrap_or(transfer.id(&desk.test.chain.id())),
                &transfer,
                0,
                Traffic::Ordinary,
            )
        };
        let large_one = take(&mut desk, Some(large), 0, 9_000);
        (0..backlog).for_each(|_| _ = take(&mut desk, None, 2, 1));
        let small = take(&mut desk, Some(small), 0, 1_000);
        desk.outbox.dispatch(Time::ZERO, Window(1), &mut vec![large_one, small]);
        if is_in_lost_block {
            desk.outbox.see(1, &[large]);
        }
        desk.pay_elsewhere([0, 1], BALANCE - 5_000);
        let mut dropped = 0;
        for _ in 0..=SAMPLED_ONE_IN {
            desk.review_all();
            dropped += desk.end_window().len();
            desk.outbox.recall(vec![large_one], 0);
            desk.pay_elsewhere([3, 1], LEAST);
        }
        assert_eq!((dropped, desk.outbox.is_waiting(small)), (1, true), "beside {backlog}");
    }
}

#[test]
fn a_sender_may_empty_its_account_in_two_steps_if_some_order_allows_it() {
    for (amounts, kept) in [([50, 950], 2), ([LEAST - 1; 2], 0)] {
        let mut desk = Desk::new();
        amounts.into_iter().for_each(|amount| desk.submit(1, amount, 100));
        desk.pay_elsewhere([0, 1], BALANCE - amounts.iter().sum::<u64>());
        desk.review_all();
        assert_eq!(desk.outbox.tally.waiting, kept, "{amounts:?}");
    }
}

#[test]
fn a_review_looks_at_only_so_many_and_passes_none_over() {
    let mut desk = Desk::new();
    desk.submit(1, 1, 100);
    desk.submit(3 * REVIEWED_AT_ONCE, 1, 1);
    let expiring = *desk.outbox.pending.key(1);
    desk.pay_elsewhere([2, 3], 1);
    assert!(desk.outbox.find(&expiring, 1).is_none());
    for _ in 0..3 {
        assert_eq!(desk.missing(), REVIEWED_AT_ONCE);
        assert_eq!(desk.outbox.review(&desk.ledger).len(), REVIEWED_AT_ONCE);
    }
    assert_eq!((desk.outbox.len(), desk.missing()), (1, 1));
}

/// Those that have expired may have been paid in a block that was passed over, so nobody is told that they have.
#[test]
fn a_leap_keeps_the_transfers_that_can_still_be_paid() {
    let mut desk = Desk::new();
    desk.submit(3, 1, 100);
    desk.submit(2, 1, 1);
    let paid = desk.transfer([0, 1], 1, 100);
    desk.outbox.insert(paid.id(&desk.test.chain.id()), &paid, 0, Traffic::Ordinary);
    desk.references -= 1;
    desk.pay_elsewhere([0, 1], 1);
    desk.outbox.on_leap(&desk.ledger);
    assert_eq!((desk.missing(), desk.outbox.promised_by(&paid.payment.sender).1), (3, 3));
    assert_eq!(desk.outbox.review(&desk.ledger), []);
}

#[test]
fn a_backlog_is_judged_a_sample_at_a_time_and_each_transfer_has_its_turn() {
    let mut desk = Desk::new();
    desk.submit(2 * REVIEWED_AT_ONCE, 1, 100);
    let judged = |desk: &Desk| {
        desk.outbox.pending.below(Place::MAX).filter(|&it| desk.outbox.pending[it].judged_at > 0).count()
    };
    for blocks in 1..=SAMPLED_ONE_IN as usize {
        desk.pay_elsewhere([2, 1], LEAST);
        desk.review_all();
        assert!(judged(&desk) <= desk.outbox.len() * (blocks + 1) / SAMPLED_ONE_IN as usize);
    }
    assert_eq!(judged(&desk), desk.outbox.len());
}

#[test]
fn a_handle_that_outlasts_its_transfer_does_not_name_the_next_in_its_place() {
    let mut desk = Desk::new();
    desk.submit(1, 1, 1);
    let stale = desk.outbox.handle(0);
    desk.pay_elsewhere([2, 3], 1);
    desk.review_all();
    desk.submit(1, 1, 100);
    assert!(desk.outbox.is_waiting(desk.outbox.handle(0)) && !desk.outbox.is_waiting(stale));
    assert_eq!(desk.outbox.recall(vec![stale], 0), [[], []]);
}
