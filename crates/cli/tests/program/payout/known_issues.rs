//! What is still wrong. docs/known-issues.md describes each.

use super::without_id::{REFERENCE, Release};
use super::{Rent, height_at, proxy, spawn_at_home};
use crate::common::eventually;

#[test]
#[should_panic(expected = "more slowly than the chain")]
fn a_payout_is_resumed_though_neither_blocks_nor_proofs_keep_up_with_the_chain() {
    let rent = Rent::with(8, "");
    rent.write_lines(40);
    let api = rent.api.clone();
    // All forty proofs take longer than a period.
    let slow = proxy(&rent.api, move |request| {
        if request.contains("/excerpts") {
            let due = height_at(&api) + 4;
            eventually("half a period passes", || height_at(&api) > due);
        }
        None
    });
    let command = rent.command("j", &rent.slow_proxy(&slow));
    rent.outlast_transfers();
    let ended = spawn_at_home(&rent.chain.folder, &command).0.wait().unwrap();
    assert!(ended.success(), "{}", rent.chain.folder.read("log"));
}

#[test]
#[should_panic(expected = "the line stays undecided")]
fn a_line_ends_unpaid_though_an_honest_nodes_answers_outlast_the_margin() {
    let rent = Rent::with(32, "");
    let api = rent.api.clone();
    // The id is made while the funds are there.
    rent.command("j", &api);
    rent.leave(0);
    let slow = proxy(&rent.api, move |request| {
        if request.contains("/v1/barrier") {
            let due = height_at(&api) + 4;
            eventually("the margin passes", || height_at(&api) > due);
        }
        None
    });
    rent.pay_at(&slow, "j", 3, "holds 0");
    assert_eq!(rent.outcome(), "unpaid", "the line stays undecided");
}

#[test]
#[should_panic(expected = "the line is left to a new payout")]
fn a_line_whose_very_transfer_another_payout_has_made_can_be_paid_once_more() {
    let old = Release::with(256, &[Some(REFERENCE)]);
    old.pay_by_hand(old.expires);
    let status = old.run(&format!("j {} --restored no", old.begin("j", false))).0;
    assert_eq!((status, old.rent.paid()), (0, 2), "the line is left to a new payout");
}
