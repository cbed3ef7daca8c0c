//! A chain with a fee, an issuer and a currency.

use crate::common::{Folder, free_ports};

#[test]
fn money_is_minted_paid_with_a_fee_and_burned_and_the_statements_add_up() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let [bank, till, shop] = ["bank", "till", "shop"].map(|name| folder.account(name));
    folder.fails(&format!("devnet --dir . --validators 1 --api-port {port} --fee 3"), &["max_fee"]);
    let rules = format!(
        "--fee 3 --max-fee 9 --fee-account {till} --issuer {bank} --max-supply 2000005000 --currency USD --decimals 2"
    );
    let (_devnet, _) = folder.devnet_with(1, port, &rules);
    let api = format!("--api 127.0.0.1:{}", port + 1);
    let pay = |key: &str, to: &str, rest: &str| format!("transfer --key {key}.key --to {to} {rest} {api}");

    assert!(folder.ok(&pay("bank", &shop, "--amount 20.50USD")).contains("2050 (20.50 USD), minted"));
    folder.fails(&pay("bank", &shop, "--amount 20.50"), &["12.50 USD"]);
    folder.fails(&pay("bank", &shop, "--amount 20.50EUR"), &["12.50 USD"]);
    folder.unfinished(&pay("bank", &shop, "--amount 2951"), &["above_max_supply"]);
    folder.unfinished(&pay("bank", &bank, "--amount 1"), &["issuer_to_itself"]);
    folder.unfinished(&pay("shop", &bank, "--amount 2050"), &["insufficient_funds"]);

    folder.write("lines.csv", format!("{},1.00 USD\n{till},7\n", folder.ok("address bob.key")));
    let payout = format!("pay lines.csv --key shop.key --journal paid {api}");
    assert_eq!(folder.json(&format!("{payout} --dry-run"))["fees"], "6");
    folder.ok(&folder.with_id(&payout));
    assert!(folder.ok(&pay("shop", &bank, "--all --receipt all.json")).contains("1934 (19.34 USD), burned"));
    assert_eq!(folder.json("verify all.json")["fee"], "3");

    let columns = |address: &str| {
        let statement = folder.ok(&format!("statement {address} --csv {api}"));
        let pick = |row: &str| [5, 6, 10].map(|at| row.split(',').nth(at).unwrap()).join(" ");
        Vec::from_iter(statement.lines().map(pick))
    };
    assert_eq!(columns(&bank), ["amount balance fee", "-2050 0 0", "1934 0 0"]);
    assert_eq!(columns(&till)[1..], ["7  0"]);
    let rows = columns(&shop);
    assert_eq!([&rows[1], &rows[4]], ["2050 2050 0", "-1934 0 3"]);

    // The devnet's own first transfer has paid one too.
    assert_eq!(folder.json(&format!("balance {till} {api}"))["balance"], (7 + 4 * 3).to_string());
    let status = &folder.json(&format!("status {api}"))["status"];
    assert_eq!(status["money"]["supply"], (2_000_000_000 + 2050 - 1934).to_string());
    assert_eq!(status["busiest_senders"][0]["address"], shop);
}

/// The ledger charges it the fee, and credits that to it at the block's end.
#[test]
#[should_panic(expected = "it is not empty")]
fn a_transfer_of_everything_empties_the_fee_account() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let [till, shop] = ["till", "shop"].map(|name| folder.account(name));
    let (_devnet, _) = folder.devnet_with(1, port, &format!("--fee 3 --max-fee 3 --fee-account {till}"));
    let api = format!("--api 127.0.0.1:{port}");
    folder.ok(&format!("transfer --key alice.key --to {till} --amount 5000 {api}"));
    folder.ok(&format!("transfer --key till.key --to {shop} --all {api}"));
    assert_eq!(folder.json(&format!("balance {till} {api}"))["balance"], "0", "it is not empty");
}

#[test]
fn verify_says_that_it_cannot_tell_the_fee_without_the_receipts_epoch() {
    let mut chain = crate::chain::Chain::prepare_with(&[1], 1, "--replay-window 8");
    chain.launch();
    let (folder, api) = (&chain.folder, format!("--api 127.0.0.1:{}", chain.port(0)));
    let (shop, till) = (folder.ok("address shop.key"), folder.account("till"));
    folder.write("p.json", folder.ok(&format!("propose --fee 2 --max-fee 2 --fee-account {till} {api}")));
    folder.ok(&format!("approve p.json --key v0/validator.key --out 0.approval --yes {api}"));
    let boundary = folder.json(&format!("enact p.json 0.approval {api}"))["boundary_height"].as_u64();
    crate::common::eventually("the fee is in force", || chain.height(0) > boundary);
    folder.ok(&format!("transfer --key shop.key --to {shop} --amount 5 --receipt paid.json {api}"));

    let said = folder.ok("verify paid.json");
    assert!(said.contains("fee        unknown") && said.contains("tidewater epochs"), "{said}");
    folder.ok(&format!("epochs {api}"));
    let said = folder.ok("verify paid.json");
    assert!(said.contains("fee        2\n") && !said.contains("unknown"), "{said}");
}
