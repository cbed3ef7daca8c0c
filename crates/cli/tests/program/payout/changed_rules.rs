//! A run with no memory of the chain's epochs goes by its rules, and not by its genesis.

use tidewater_chain::testing::account_key;

use super::{AMOUNT, Rent, balance};
use crate::common::eventually;

impl Rent {
    /// Enacts a proposal with these `options`, and waits until it has taken effect.
    pub(super) fn change(&self, options: &str) {
        self.chain.propose(options, 0..1);
        let boundary = self.chain.folder.json(&self.chain.enactment())["boundary_height"].as_u64().unwrap();
        eventually("the change takes effect", || self.height() > boundary + 4);
    }
}

#[test]
fn a_counted_payment_by_hand_spares_no_search_after_the_slot_was_made_shorter() {
    let rent = Rent::with(32, "--slot-ms 200");
    rent.change("--slot-ms 50");
    let (folder, api, receiver) = (&rent.chain.folder, &rent.api, account_key(101).address());
    folder.write("rent.csv", format!("{receiver},{AMOUNT},rent\n{receiver},{AMOUNT},\n"));
    rent.command("j", api);
    // It lives for as long as the new replay window allows, which is four periods.
    eventually("a line is paid by hand", || {
        let order =
            format!("--to {receiver} --amount {AMOUNT} --reference rent --expires {}", rent.height() + 128);
        rent.deliver(&format!("{}\n", folder.json(&format!("sign --key shop.key {order}"))))
    });
    eventually("the other line is paid", || {
        folder.run(&rent.command("j --restored yes", api)).status.success()
    });
    // This leaves a backup from just after the payment by hand was counted.
    rent.shell(
        "cd j && last=$(ls receipts | head -1 | cut -c-6) && for it in *.step receipts/*; do \
        [ $(basename $it | cut -c-6) -le $last ] || rm $it; done",
    );
    rent.outlast_transfers();
    eventually("the backup's run ends", || folder.run(&rent.command("j", api)).status.success());
    assert_eq!(balance(folder, receiver, api), 2 * AMOUNT);
}

#[test]
fn amounts_are_checked_against_a_currency_that_a_proposal_has_set() {
    let rent = Rent::with(32, "");
    rent.change("--currency USD --decimals 2");
    let (folder, receiver) = (&rent.chain.folder, account_key(101).address());
    let dry_run = Rent::unnamed("j --dry-run", &rent.api);
    for (lines, words) in [
        (format!("{receiver},1200,EUR"), "this chain's is USD"),
        (format!("Wages in USD\naddress,amount\n{receiver},1200"), "may be whole USD"),
    ] {
        folder.write("rent.csv", lines);
        folder.fails(&dry_run, &[words]);
    }
    folder.write("rent.csv", format!("{receiver},12.00 USD"));
    assert_eq!(folder.json(&dry_run)["would_pay_total"], "1200");
}
