//! A guardian stops a stolen key.

use crate::chain::Chain;
use crate::common::{Folder, eventually, free_ports};

#[test]
fn a_frozen_issuer_mints_nothing_and_a_thaw_that_was_held_up_is_refused() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let [bank, guard, thief, till] = ["bank", "guard", "thief", "till"].map(|name| folder.account(name));
    let rules = format!("--fee 3 --max-fee 3 --fee-account {till} --issuer {bank} --max-supply 3000000000");
    folder.fails(
        &format!("devnet --validators 1 --dir . --api-port {port} {rules} --guardian {bank}"),
        &["cannot be the issuer"],
    );
    let (_devnet, _) = folder.devnet_with(1, port, &format!("{rules} --guardian {guard}"));
    // That is the follower's.
    let api = format!("--api 127.0.0.1:{}", port + 1);
    let pay = |key: &str, to: &str| format!("transfer --key {key}.key --to {to} --amount 500 {api}");
    let order = |verb: &str, account: &str| format!("{verb} {account} --key guard.key {api}");

    folder.ok(&pay("bank", &thief));
    folder.fails(&format!("freeze {till} --key thief.key {api}"), &["is not the guardian", &guard]);
    assert!(folder.ok(&order("freeze --receipt frozen.json", &bank)).contains("freezes the receiver"));
    assert_eq!(folder.json("verify frozen.json")["fee"], "0");
    folder.unfinished(&pay("bank", &thief), &["sender_frozen"]);
    folder.ok(&order("freeze", &thief));
    folder.unfinished(&pay("alice", &thief), &["receiver_frozen"]);
    assert!(folder.ok(&format!("balance {thief} {api}")).ends_with(", frozen"));
    folder.write("out.csv", format!("{till},5\n"));
    let dry_run = folder.run(&format!("pay out.csv --key thief.key --journal j --dry-run {api}"));
    let words = String::from_utf8_lossy(&dry_run.stderr);
    assert!(!dry_run.status.success() && words.contains(&format!("{thief} is frozen")), "{words}");
    assert!(folder.ok(&format!("status {api}")).contains(&guard));

    let unsigned = folder.ok(&format!("thaw {thief} --unsigned --from {guard} --message thaw.bin {api}"));
    let key = tidewater_chain::AccountKey::from_seed(
        &tidewater_node::read_seed(&folder.path("guard.key")).unwrap(),
    );
    folder.write(
        "held.json",
        serde_json::json!(key.sign(&folder.chain_id(), serde_json::from_str(&unsigned).unwrap())),
    );
    folder.ok(&order("freeze", &thief));
    folder.unfinished(&format!("submit held.json {api}"), &["frozen_since"]);

    folder.ok(&order("thaw", &thief));
    assert!(folder.ok(&format!("transfer --key thief.key --to {till} --all {api}")).contains("497"));
    let statement = folder.ok(&format!("statement {guard} --csv {api}"));
    assert_eq!(statement.lines().count(), 1 + 4, "{statement}");
}

#[test]
fn a_proposal_names_a_guardian_whose_freeze_outlasts_a_restart() {
    let mut chain = Chain::prepare_with(&[1], 0, "--replay-window 32 --slot-ms 100");
    chain.launch();
    let (folder, api) = (&chain.folder, format!("--api 127.0.0.1:{}", chain.port(0)));
    let (shop, guard) = (folder.ok("address shop.key"), folder.account("guard"));
    let freeze = format!("freeze {shop} --key guard.key --json {api}");
    folder.fails(&freeze, &["has no guardian"]);
    folder.ok(&format!("transfer --key shop.key --to {guard} --amount 7000 {api}"));
    folder.write("p.json", folder.ok(&format!("propose --guardian {guard} {api}")));
    folder.ok(&format!("approve p.json --key v0/validator.key --out 0.approval --yes {api}"));
    let boundary = folder.json(&format!("enact p.json 0.approval {api}"))["boundary_height"].as_u64();
    eventually("the guardian is in office", || chain.height(0) > boundary);
    folder.ok(&freeze);
    chain.kill(0..1);
    chain.start(0..1);
    chain.goes_on();
    assert_eq!(chain.folder.json(&format!("balance {shop} {api}"))["frozen"], true);

    chain.kill(0..1);
    assert_eq!(chain.folder.json(&Chain::on(0, "export out.csv"))["frozen"], 1);
    let (folder, file) = (&chain.folder, chain.folder.read("out.csv"));
    assert!(
        file.lines().any(|it| it.starts_with(&format!("# {shop},")) && it.ends_with(" # frozen")),
        "{file}"
    );
    folder.ok("genesis --name anew --balances out.csv --out anew 0.json=1");
    let genesis: serde_json::Value = serde_json::from_str(&folder.read("anew/genesis.json")).unwrap();
    assert_eq!(genesis["accounts"]["count"], 1);
}

#[test]
fn an_order_that_takes_effect_never_gives_status_1() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let [guard, thief] = ["guard", "thief"].map(|name| folder.account(name));
    let (_devnet, _) = folder.devnet_with(1, port, &format!("--guardian {guard}"));
    let api = format!("--api 127.0.0.1:{port}");
    for (verb, is_frozen) in [("freeze", true), ("thaw", false)] {
        let mut order = folder.command(&format!("{verb} {thief} --key guard.key {api}"));
        let output = order.stdout(std::fs::File::create("/dev/full").unwrap()).output().unwrap();
        assert_eq!(output.status.code(), Some(3), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(folder.ok(&format!("balance {thief} {api}")).ends_with(", frozen"), is_frozen);
    }
}
