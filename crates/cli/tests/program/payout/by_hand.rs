//! A line that was paid in another way is counted under `--restored yes`, and no option is ignored.

use tidewater_chain::testing::account_key;
use tidewater_chain::{AccountKey, Payment, Reference};

use super::{AMOUNT, Rent, problem, proxy};
use crate::common::eventually;

impl Rent {
    fn pay_by_hand(&self, reference: &str) {
        let (to, api) = (account_key(101).address(), &self.api);
        let order = format!("--to {to} --amount {AMOUNT} --reference {reference}");
        self.chain.folder.ok(&format!("transfer --key shop.key {order} --api {api}"));
    }
}

#[test]
fn a_payout_with_an_id_counts_a_line_that_was_paid_by_hand() {
    let rent = Rent::with_reference();
    rent.sign();
    rent.pay_by_hand("rent");
    let counts = rent.chain.folder.json(&rent.command("j --restored yes --dry-run", &rent.api));
    assert_eq!([&counts["paid"], &counts["would_pay"]], [1, 0]);
    for journal in ["j", "lost"] {
        rent.pay(&format!("{journal} --restored yes"), 0, "did not sign");
        assert_eq!(rent.paid(), 1);
    }
}

#[test]
fn a_counted_payment_with_a_nonce_spares_no_later_search() {
    let rent = Rent::new();
    let (folder, receiver) = (&rent.chain.folder, account_key(101).address());
    folder.write("rent.csv", format!("{receiver},{AMOUNT},rent\n{receiver},{AMOUNT},water\n"));
    rent.command("j", &rent.api);
    let shop = AccountKey::from_seed(&tidewater_node::read_seed(&folder.path("shop.key")).unwrap());
    let pay = |key: &AccountKey, receiver, amount| {
        let (reference, expires) = (Reference(*b"rent\0\0\0\0\0\0\0\0\0\0\0\0"), rent.height() + rent.window);
        let payment = Payment { sender: key.address(), receiver, amount, reference, expires };
        let transfer = key.sign(&folder.chain_id(), payment.with_nonce(7).unwrap());
        assert!(rent.deliver(&format!("{}\n", serde_json::json!(transfer))));
        transfer.id(&folder.chain_id())
    };
    let id = pay(&shop, receiver, AMOUNT);
    rent.leave(0);
    rent.pay("j --restored yes", 3, "holds 0");
    assert!(folder.read("j/results.csv").contains(&format!("paid,,{id}")));

    pay(&account_key(102), shop.address(), 100 * AMOUNT);
    rent.pay("copy --restored yes", 0, "did not sign");
    rent.outlast_transfers();
    let counts = folder.json(&rent.command("j --restored no --dry-run", &rent.api));
    assert_eq!([&counts["paid"], &counts["would_pay"]], [2, 0]);
    rent.pay("j --restored no", 0, "");
    assert_eq!(rent.paid(), 2);
}

#[test]
fn a_resumed_payout_stops_at_a_line_that_was_paid_by_hand() {
    let rent = Rent::with_reference();
    rent.sign();
    rent.pay_by_hand("rent");
    rent.pay("j", 3, "paid in another way");
    assert_eq!((&*rent.outcome(), rent.paid()), ("undecided", 1));
    rent.pay("j --restored no", 0, "");
    assert_eq!(rent.paid(), 2);
}

#[test]
fn a_payout_without_its_journal_stops_at_a_line_that_was_paid_by_hand() {
    let rent = Rent::with_reference();
    rent.sign();
    let later = rent.height() + 2;
    eventually("blocks are made", || rent.height() > later);
    rent.pay_by_hand("rent");
    rent.pay("lost", 3, "paid in another way");
    rent.outlast_transfers();
    rent.pay("lost-later", 3, "paid in another way");
    assert_eq!(rent.paid(), 1);
}

/// It may as well be the line of another payout, which began with this one.
#[test]
fn a_payout_without_its_journal_stops_at_an_equal_payment_that_has_its_own_first_expiry() {
    let (rent, to) = (Rent::with(256, ""), account_key(101).address());
    rent.chain.folder.write("rent.csv", format!("{to},{AMOUNT},rent\n"));
    rent.command("j", &rent.api);
    let expires = rent.id.get().unwrap().split('-').nth(1).unwrap();
    let sign =
        format!("sign --key shop.key --to {to} --amount {AMOUNT} --reference rent --expires {expires}");
    assert!(rent.deliver(&format!("{}\n", rent.chain.folder.ok(&sign))));
    rent.pay("j", 3, "paid in another way");
    assert_eq!((&*rent.outcome(), rent.paid()), ("undecided", 1));
}

#[test]
fn a_payment_by_hand_is_counted_though_an_earlier_run_has_searched_past_it() {
    let rent = Rent::with_reference();
    rent.command("j", &rent.api);
    rent.pay_by_hand("rent");
    rent.leave(0);
    rent.pay("j --restored no", 3, "holds 0");
    rent.pay("j --restored yes", 0, "did not sign");
    assert_eq!((&*rent.outcome(), rent.paid()), ("paid", 1));
}

#[test]
fn a_resumed_payout_stops_at_a_payment_by_hand_that_an_earlier_run_has_searched_past() {
    let rent = Rent::with_reference();
    rent.command("j", &rent.api);
    rent.pay_by_hand("rent");
    rent.leave(0);
    rent.pay("j --restored no", 3, "holds 0");
    rent.pay("j", 3, "paid in another way");
    assert_eq!((&*rent.outcome(), rent.paid()), ("undecided", 1));
}

#[test]
fn a_search_for_payments_by_hand_goes_on_from_where_the_last_has_come() {
    let rent = Rent::with_reference();
    rent.command("j", &rent.api);
    rent.leave(0);
    let early = rent.height();
    (0..2).for_each(|_| rent.pay("j", 3, "holds 0"));
    let forgetful = proxy(&rent.api, move |request| {
        let from = request.split_once("from=").filter(|_| request.contains("transfers=true"))?.1;
        problem(404, "not_found")
            .filter(|_| from.split(['&', ' ']).next().unwrap().parse::<u64>().unwrap() <= early + 1)
    });
    rent.pay_at(&forgetful, "j", 3, "holds 0");
}

#[test]
fn a_payment_by_hand_that_may_be_of_a_line_without_a_reference_stops_the_payout() {
    let rent = Rent::new();
    rent.command("j", &rent.api);
    rent.pay_by_hand("rent");
    rent.pay("j --restored yes", 3, "no reference to tell it by");
    assert_eq!(rent.paid(), 1);
    rent.pay("j --restored no", 0, "");
    assert_eq!(rent.paid(), 2);
}

#[test]
fn an_option_that_could_have_no_effect_is_refused() {
    let rent = Rent::with_reference();
    rent.pay("j --claim-unmarked", 2, "only for a payout that release 0.2.0 began");
    for options in ["--restored yes", "--restored yes --dry-run", "--claim-unmarked --dry-run"] {
        let output = rent.chain.folder.run(&Rent::unnamed(&format!("new {options}"), &rent.api));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && !said.contains("Would pay"), "{options}: {output:?}");
    }
    assert!(rent.paid() == 0 && !rent.chain.folder.path("j").exists());
}
