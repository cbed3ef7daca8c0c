//! Addresses as people type them, signing offline, and the till.

use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_chain::testing::{TestChain, account_key};

use crate::common::{Folder, free_ports, signal};

#[test]
fn no_command_takes_a_mistyped_address_or_one_without_a_checksum() {
    let (folder, address) = (Folder::new(), account_key(1).address());
    folder.write("genesis.json", json!(TestChain::new(&[1]).chain.genesis()));
    folder.ok("keygen account alice.key");
    folder.ok("keygen validator validator.key");
    folder.write("ana.json", folder.ok("entry --name ana --address ana.example:8600"));
    let text = address.to_string();
    let typo = format!("{}{}{}", &text[..30], if &text[30..31] == "q" { 'p' } else { 'q' }, &text[31..]);
    let hex = address.0.map(|byte| format!("{byte:02x}")).concat();
    for (typed, words) in [(&typo[..], "has a typo"), (&text[..62], "too short"), (&hex, "no checksum")] {
        folder.write("balances.csv", format!("{typed},1000"));
        for command in [
            format!("transfer --key alice.key --to {typed} --amount 1"),
            format!("sign --key alice.key --to {typed} --amount 1 --expires 9"),
            format!("balance {typed}"),
            format!("statement {typed}"),
            "genesis --name harbour --balances balances.csv ana.json=1".to_owned(),
        ] {
            folder.fails(&command, &[words]);
        }
    }
}

#[test]
fn a_transfer_signed_offline_is_paid_once_by_curl_or_by_submit() {
    let (folder, port) = (Folder::new(), free_ports(1));
    let (devnet, ready) = folder.devnet(1, port);
    let (bob, api) = (folder.ok("address bob.key"), format!("127.0.0.1:{port}"));
    let expires = ready["receipt"]["block"]["header"]["height"].as_u64().unwrap() + 200;
    // With the chain stopped, and no word of where it is, nothing can be asked.
    assert!(devnet.stop(Signal::TERM));
    for (file, amount) in [("for-curl.json", 7), ("for-submit.json", 20)] {
        let sign = format!("sign --key alice.key --to {bob} --amount {amount} --expires {expires}");
        folder.write(file, folder.ok(&sign));
    }

    let _devnet = folder.devnet(1, port);
    let curl = |file: &str| {
        let (body, url) =
            (format!("@{}", folder.path(file).display()), format!("{api}/v1/transfers?wait_ms=60000"));
        let output =
            Command::new("curl").args(["--noproxy", "*", "-s", "--json", &body, &url]).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    folder.write("answer.json", curl("for-curl.json"));
    assert_eq!(folder.json("verify answer.json")["payment"]["receiver"], bob);
    let submitted = folder.json(&format!("submit for-submit.json --api {api}"));
    assert_eq!(curl("for-submit.json")["id"], submitted["id"]);
    // The devnet pays Bob 100 at each start.
    assert_eq!(folder.json(&format!("balance {bob} --api {api}"))["balance"], "1000000227");

    folder.write("typo.json", folder.read("for-curl.json").replace(&bob, &format!("{}o", &bob[..62])));
    assert!(curl("typo.json")["detail"].as_str().unwrap().contains("has a typo"));
}

#[test]
fn a_till_gets_a_proven_yes_or_no_though_its_first_validator_is_paused() {
    let (folder, port) = (Folder::new(), free_ports(4));
    let (_devnet, ready) = folder.devnet(4, port);
    signal(ready["pids"][0].as_u64().unwrap(), Signal::STOP);
    let (bob, api) =
        (folder.ok("address bob.key"), [0, 1, 2].map(|k| format!("127.0.0.1:{}", port + k)).join(","));
    let pay = |amount: u64| {
        let output =
            folder.run(&format!("transfer --till --key alice.key --to {bob} --amount {amount} --api {api}"));
        let expired = String::from_utf8_lossy(&output.stderr).contains("will never take effect");
        assert_eq!(output.status.code(), Some(expired.into()), "{output:?}");
        !expired
    };
    assert!(!pay(9_999_999_999));
    let follower = ready["follower"]["api"].as_str().unwrap();
    folder.write("late.json", folder.ok(&format!("sign --key alice.key --to {bob} --amount 1 --expires 5")));
    folder.fails(&format!("submit late.json --till --api {follower}"), &["will never take effect"]);
    // On a busy machine a good payment can expire too. Then it was not paid.
    assert!((0..10).any(|_| pay(7)));
    assert_eq!(folder.json(&format!("balance {bob} --api {api}"))["balance"], "1000000107");
}

#[test]
fn a_json_error_has_a_code_and_a_declined_payment_its_likely_reason() {
    let (folder, port) = (Folder::new(), free_ports(1));
    let (devnet, _) = folder.devnet(1, port);
    let (bob, api) = (folder.ok("address bob.key"), format!("--api 127.0.0.1:{port}"));
    let fail = |command: &str| {
        let output = folder.run(&format!("{command} {api} --json"));
        let error: Value = serde_json::from_slice(&output.stderr).unwrap();
        json!([output.status.code(), error["code"], error["reason"]])
    };
    let overdraw = format!("transfer --key alice.key --to {bob} --amount 9999999999");
    assert_eq!(fail(&overdraw), json!([3, "unfinished", "insufficient_funds"]));
    // On a busy machine it can expire before any node has judged it.
    assert!(
        (0..10).any(|_| fail(&format!("{overdraw} --till")) == json!([1, "expired", "insufficient_funds"]))
    );
    folder.write("late.json", folder.ok(&format!("sign --key alice.key --to {bob} --amount 1 --expires 1")));
    assert_eq!(fail("submit late.json"), json!([1, "expired", null]));
    assert_eq!(fail(&format!("balance {bob} --genesis missing.json")), json!([1, "failed", null]));
    assert!(devnet.stop(Signal::TERM));
    assert_eq!(fail(&format!("balance {bob}")), json!([1, "unanswered", null]));
    assert_eq!(fail(&overdraw), json!([1, "unanswered", null]));
}
