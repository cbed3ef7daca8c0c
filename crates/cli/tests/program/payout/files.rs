//! The files in a journal that are not its steps.

use super::Rent;

#[test]
fn receipts_that_are_lost_or_cut_short_are_reported_and_can_be_fetched_again() {
    let rent = Rent::new();
    rent.pay("j", 0, "");
    for damage in ["truncate -s -9 j/receipts/*", "rm -r j/receipts"] {
        rent.shell(damage);
        rent.pay("j", 3, "cannot read the receipts");
    }
    rent.shell("mkdir again && cp j/000000.step again");
    rent.pay("again", 0, "");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn results_without_their_steps_are_left_alone() {
    let rent = Rent::new();
    rent.shell("mkdir j && echo mine > j/results.csv");
    rent.pay("j", 3, "without its steps");
    rent.chain.folder.unfinished(&Rent::unnamed("j", &rent.api), &["without its steps"]);
    assert_eq!((&*rent.chain.folder.read("j/results.csv"), rent.paid()), ("mine\n", 0));
}

#[test]
fn a_payout_whose_table_is_refused_is_told_of_its_copy() {
    let rent = Rent::new();
    rent.sign();
    rent.shell("sed -i '1i Wallet address,Amount,Payment ref' rent.csv");
    rent.pay("j", 3, "give j/begun-with.csv");
}
