use tidewater_chain::testing::TestChain;
use tidewater_chain::{Claim, SLOTS_PER_EPOCH, Signer, Stake, Vote, Window};

use super::*;
use crate::testing::Bench;

const FIRST: Slot = SLOTS_PER_EPOCH + 1;

/// One of four equal founders, who leads the second window of an epoch that has these `stakes`. Also returns the boundary block.
fn second_epoch(stakes: &[Stake]) -> (Bench, BlockId) {
    let test = TestChain::with_boundaries(&[1; 4], &[2]);
    let me = test.chain.leader(Window::of(FIRST).plus(1).first());
    let mut bench = Bench::of(test, me);
    let (boundary, committee) =
        (bench.empty_blocks(2)[1].id(), TestChain::new(stakes).chain.committee(FIRST).clone());
    let epoch = Epoch::new(&bench.cx, &committee, FIRST, boundary, &Recovered::default(), Duration::ZERO);
    (bench.consensus, bench.cx.tip_slot) = (epoch.consensus, boundary.slot);
    (bench, boundary)
}

#[test]
fn an_epoch_counts_votes_by_the_stakes_of_the_committee_that_it_was_given() {
    for (stakes, is_certified) in [([1, 1, 1, 1], false), ([1, 1, 1, 7], true)] {
        let (mut bench, _) = second_epoch(&stakes);
        bench.consensus.on_votes(3, vec![bench.test.signer(3).sign_vote(Vote::Skip(FIRST))]);
        bench.settle();
        assert_eq!(bench.consensus.votor().is_skip_certified(FIRST), is_certified);
    }
}

#[test]
fn the_boundary_block_stays_the_ready_parent_while_an_epochs_first_windows_are_skipped() {
    let (mut bench, boundary) = second_epoch(&[1; 4]);
    for window in (0..4).map(|count| Window::of(FIRST).plus(count)) {
        let votor = bench.consensus.votor();
        assert_eq!((votor.ready_window(), votor.ready_parents(window)), (window, vec![boundary]));
        assert!(votor.is_parent_ready(window, boundary));
        window.slots().for_each(|slot| bench.certify(Claim::Skip(slot)));
    }
}

#[test]
fn an_epoch_keeps_no_vote_or_certificate_from_before_its_first_slot() {
    let (mut bench, _) = second_epoch(&[1; 4]);
    let empty = bench.consensus.votor().footprint();
    for slot in [2, FIRST - 2, FIRST - 1] {
        bench.consensus.on_votes(3, vec![bench.test.signer(3).sign_vote(Vote::Final(slot))]);
        bench.certify(Claim::Final(slot));
    }
    assert_eq!(bench.consensus.votor().footprint(), empty);
}

#[test]
fn a_leader_whose_ledger_is_at_the_boundary_block_does_not_give_up_its_window_as_lagging() {
    let (mut bench, _) = second_epoch(&[1; 4]);
    bench.consensus.watch_leaders(&mut bench.cx, &bench.peers, FIRST, |_, _| Default::default());
    bench.wait(bench.cx.timing.standstill);
    let first = Window::of(FIRST);
    assert_eq!(bench.consensus.next_live_window(&bench.cx, &bench.peers, first), first.plus(1));
}

/// A boundary block that only a suffix block has made final is committed with the next epoch's first final block.
#[test]
fn a_leader_whose_ledger_lags_gives_up_its_window_only_once_the_epoch_has_a_final_block() {
    let gives_up = [false, true].map(|has_final_block| {
        let (mut bench, boundary) = second_epoch(&[1; 4]);
        bench.consensus.vote_from(FIRST);
        if has_final_block {
            bench.certify(Claim::Notar(BlockId { slot: FIRST, ..boundary }));
            bench.certify(Claim::Final(FIRST));
        }
        bench.trailing.tick(&mut bench.cx, bench.consensus.votor(), true);
        bench.wait(bench.cx.timing.standstill);
        bench.trailing.tick(&mut bench.cx, bench.consensus.votor(), true);
        (0..4).for_each(|id| bench.peers.hear(bench.cx.now, id));
        bench.peers.survey(&mut bench.cx);
        bench.consensus.watch_leaders(&mut bench.cx, &bench.peers, FIRST, |_, _| Default::default());
        bench.consensus.votor().first_vote(Window::of(FIRST).plus(1).first()).is_some()
    });
    assert_eq!(gives_up, [false, true]);
}
