//! What is still wrong. docs/known-issues.md describes each.

use super::without_id::{REFERENCE, Release};
use super::{Rent, height_at, proxy, spawn_at_home};
use crate::common::eventually;

#[test]
#[should_panic(expected = "last month's receipts count for this month")]
fn last_months_journal_of_release_0_2_0_does_not_pass_for_this_months() {
    let old = Release::new(&[None]);
    old.begin("j", false);
    old.expect("j", 0, "", 1);
    old.rent.shell("mkdir backup && cp -a j home backup && rm -r j");
    old.begin("j", false);
    old.rent.shell("rm -r j home && mv backup/* .");
    assert!(old.run("j").0 != 0 || old.rent.paid() == 2, "last month's receipts count for this month");
}

#[test]
#[should_panic(expected = "both count one transfer")]
fn two_payouts_of_release_0_2_0_that_have_signed_one_transfer_do_not_both_count_it() {
    let old = Release::new(&[Some(REFERENCE)]);
    old.begin("a", true);
    old.begin("b", true);
    old.expect("a", 0, "", 1);
    assert!(old.run("b").0 != 0 || old.rent.paid() == 2, "both count one transfer");
}

#[test]
#[should_panic(expected = "more slowly than the chain")]
fn a_payout_of_many_lines_is_resumed_over_a_link_that_is_slower_than_the_chain() {
    let rent = Rent::with(8, "");
    rent.write_lines(40);
    let command = rent.command("j", &rent.slow_proxy(&rent.api));
    rent.outlast_transfers();
    let ended = spawn_at_home(&rent.chain.folder, &command).0.wait().unwrap();
    assert!(ended.success(), "{}", rent.chain.folder.read("log"));
}

#[test]
#[should_panic(expected = "its own transfer is disowned")]
fn a_restored_journal_of_release_0_2_0_whose_lines_have_references_pays_once_under_restored_no() {
    let old = Release::with(128, &[Some(REFERENCE)]);
    old.begin("j", false);
    old.expect("j --restored no", 0, "", 1);
    old.rent.shell("mkdir backup && cp j/000000.step backup");
    old.run("backup --restored no");
    assert_eq!(old.rent.paid(), 1, "its own transfer is disowned");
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
