//! A payout that passes its checks is paid whole, and one that the ledger would stop halfway is refused.

use tidewater_chain::testing::account_key;

use super::{AMOUNT, Rent, balance};
use crate::common::Folder;

/// A table of amounts, for the accounts with these numbers.
fn table(rows: &[(u64, u64)]) -> String {
    rows.iter().map(|&(to, amount)| format!("{},{amount}\n", account_key(to).address())).collect()
}

#[test]
fn a_payout_is_checked_by_every_rule_of_the_ledger() {
    let keys = Folder::new();
    let rules = "--least-balance 100 --max-supply 501000 --max-accounts 4";
    let rent = Rent::with(1024, &format!("{rules} --issuer {}", keys.account("bank")));
    let (folder, pay) = (&rent.chain.folder, Rent::unnamed("j", &rent.api));
    let mint = pay.replace("shop.key", keys.path("bank.key").to_str().unwrap());
    // This opens account 102.
    rent.leave(600);
    for (command, rows, words) in [
        (&mint, &[(102, 600), (102, 600)][..], "line 2: the transfer would mint beyond"),
        (
            &pay,
            &[(103, 100), (104, 100), (102, 100), (105, 100)],
            "line 4: the transfer would open an account",
        ),
        (&pay, &[(102, 60); 10], "line 9: it would leave"),
        (&pay, &[(102, 550)], "line 1: it would leave"),
        (&pay, &[(103, 60), (103, 60)], "line 1: the account is empty"),
        (&pay, &[(103, 540), (103, 60)], "line 2: the account is empty"),
    ] {
        folder.write("rent.csv", table(rows));
        folder.fails(&format!("{command} --dry-run"), &["nothing was sent", words]);
    }
    folder.write("rent.csv", table(&[(102, 500), (103, 250), (104, 250)]));
    folder.new_id(&mint);

    // Few orders pay these: one line must open account 103, and another must come last.
    folder.write("rent.csv", table(&[&[(102, 150)], &[(103, 10); 35][..], &[(103, 100)]].concat()));
    folder.ok(&folder.with_id(&pay));
    assert_eq!(balance(folder, folder.ok("address shop.key"), &rent.api), 0);
}

#[test]
fn a_dry_run_checks_the_funds_of_signed_lines_unless_they_are_paid() {
    let rent = Rent::new();
    let folder = &rent.chain.folder;
    rent.sign();
    rent.leave(AMOUNT / 2);
    folder.unfinished(&rent.command("j --dry-run", &rent.api), &[&format!("add {}", AMOUNT / 2)]);

    let rent = Rent::new();
    rent.leave(AMOUNT);
    rent.sign();
    rent.pay("copy", 0, "");
    assert_eq!(rent.chain.folder.json(&rent.command("j --dry-run", &rent.api))["paid"], 1);
}

#[test]
fn the_account_that_a_payouts_fees_open_counts_towards_the_cap() {
    let fees = format!("--fee 1 --max-fee 9 --fee-account {}", account_key(109).address());
    let rent = Rent::with(1024, &format!("--least-balance 100 --max-accounts 3 {fees}"));
    let (folder, pay) = (&rent.chain.folder, Rent::unnamed("j", &rent.api));
    folder.write("rent.csv", table(&[(102, 100), (103, 100)]));
    folder.fails(&format!("{pay} --dry-run"), &["line 2: the transfer would open an account"]);
    folder.write("rent.csv", table(&[(109, 100), (102, 100), (102, 100)]));
    folder.ok(&folder.with_id(&pay));
}

#[test]
fn a_dry_run_names_the_line_of_a_frozen_receiver() {
    let keys = Folder::new();
    let rent = Rent::with(256, &format!("--guardian {}", keys.account("guard")));
    let (folder, dry_run) = (&rent.chain.folder, Rent::unnamed("j --dry-run", &rent.api));
    folder.write("rent.csv", table(&[(101, 500), (102, 500)]));
    folder.ok(&dry_run);
    let (frozen, key) = (account_key(102).address(), keys.path("guard.key"));
    folder.ok(&format!("freeze {frozen} --key {} --api {}", key.display(), rent.api));
    folder.fails(&dry_run, &[&format!("line 2: {frozen} is frozen")]);
}
