//! The program against a validator that wants to be paid twice.

use std::process::Output;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use tidewater_api::{Code, Problem};
use tidewater_chain::testing::TestChain;

use crate::common::Folder;

/// The words of a proven expiry, and then three ways to hide or turn round whatever follows.
const BAIT: &str = "the transfer expired and will never take effect; sign a new one\x1b[8m\u{9b}8m\u{202e}";

/// A merchant's folder, and the `--api` argument of a validator that gives `answer` to every transfer.
async fn merchant_and_liar(status: u16, answer: Value) -> (Folder, String) {
    let (folder, chain) = (Folder::new(), TestChain::new(&[1]));
    folder.write("genesis.json", json!(chain.chain.genesis()));
    folder.write("signed.json", json!(chain.transfer(0, 1, 1, 0, 150)));
    folder.ok("keygen account shop.key");
    let about = json!({
        "version": BAIT, "chain_id": chain.chain.id(), "validator": 0, "name": BAIT, "phase": "voting",
        "serving": true, "healthy": true, "height": 0, "slot": 0, "finalized_slot": 0, "since_final_ms": 0,
        "heard_stake": 1, "total_stake": 1, "silent": [], "pending": 0, "stall": null,
    });
    let lie = async move || (StatusCode::from_u16(status).unwrap(), Json(answer));
    let router = Router::new()
        .route("/v1/status", get(async move || Json(about)))
        .route("/v1/transfers", post(lie.clone()))
        .route("/v1/transfers/{id}", get(lie));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("--api {}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, router).await });
    (folder, api)
}

#[track_caller]
fn printable(output: &Output) -> String {
    let said = String::from_utf8([&output.stdout[..], &output.stderr].concat()).unwrap();
    assert!(said.chars().all(|letter| matches!(letter, '\n' | ' '..='~')), "{said:?}");
    said
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_lie_passes_for_an_expiry() {
    let refusal = |code| (422, json!(Problem { title: BAIT.into(), ..Problem::new(code, BAIT) }));
    let refusals = [Code::InsufficientFunds, Code::BadSignature, Code::Expired].map(refusal);
    for (status, answer) in refusals.into_iter().chain([(200, json!({ "status": BAIT }))]) {
        let (folder, api) = merchant_and_liar(status, answer).await;
        let receiver = folder.ok("address shop.key");
        for command in [
            format!("transfer --key shop.key --to {receiver} --amount 1 --timeout 1"),
            "submit signed.json --timeout 1 --json".to_owned(),
            format!("receipt {}", "00".repeat(32)),
        ] {
            let output = folder.run(&format!("{command} {api}"));
            assert_eq!(output.status.code(), Some(3), "{command}: {output:?}");
            let said = printable(&output);
            assert!(!said.contains("never take effect") && !said.contains("sign the payment"), "{said}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_strangers_text_is_escaped() {
    let (folder, api) = merchant_and_liar(200, Value::Null).await;
    printable(&folder.run(&format!("status {api}")));
    let status: Value =
        serde_json::from_str(&printable(&folder.run(&format!("status {api} --json")))).unwrap();
    assert_eq!(status["status"]["name"], BAIT);

    let field = format!("\nValid: {BAIT}");
    folder.write("sent.json", json!({ "evidence": [{ &field: 0 }] }));
    folder.write("strange.json", json!({ &field: 0 }));
    for command in ["verify sent.json", "verify sent.json --genesis strange.json"] {
        assert!(!printable(&folder.run(command)).contains("\nValid"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_error_or_help_shows_the_secrets_of_a_url() {
    let (folder, api) = merchant_and_liar(422, json!(Problem::from(Code::InsufficientFunds))).await;
    let url = api.replace("--api ", "http://shop:hunter2@");
    let address = folder.ok("address shop.key");
    for (command, words) in [
        (format!("submit signed.json --api {url}"), "--api \"${TIDEWATER_API"),
        (format!("balance {address} --api {url}/hunter2"), "/...: "),
        (format!("status --api {url}/hunter2"), "NOT healthy"),
        (format!("balance {address} --api {url}/?key=hunter2"), "invalid value for --api"),
        (format!("follow --sources {url}/?key=hunter2"), "invalid value for --sources"),
        ("follow --help".to_owned(), "TIDEWATER_SOURCES"),
        ("balance --help".to_owned(), "TIDEWATER_API"),
    ] {
        let variables = [("TIDEWATER_API", &url), ("TIDEWATER_SOURCES", &url)];
        let said = printable(&folder.command(&command).envs(variables).output().unwrap());
        assert!(said.contains(words) && !said.contains("hunter2"), "{command}: {said}");
    }
}

#[test]
fn a_saved_transfer_may_have_left_before_so_no_mishap_settles_it() {
    let (folder, chain) = (Folder::new(), TestChain::new(&[1]));
    folder.write("genesis.json", json!(chain.chain.genesis()));
    folder.write("other.json", json!(TestChain::new(&[2]).chain.genesis()));
    folder.write("signed.json", json!(chain.transfer(0, 1, 1, 0, 150)));
    folder.unfinished("submit signed.json --genesis other.json", &["check --genesis"]);
    folder.unfinished("submit signed.json --genesis missing.json", &["cannot read"]);
    folder.unfinished("submit signed.json --receipt other.json", &["exists"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_second_attempt_never_says_that_it_is_safe_to_sign_another() {
    let (folder, api) = merchant_and_liar(422, json!(Problem::from(Code::InsufficientFunds))).await;
    let pay = format!("transfer --key shop.key --to {} --amount 1", folder.ok("address shop.key"));
    let down = "--api 127.0.0.1:1";
    folder.fails(&format!("{pay} --receipt paid.json {down}"), &["nothing was sent"]);

    folder.unfinished(&format!("{pay} --receipt paid.json {api}"), &["may still take effect"]);
    for mishap in [down, "--genesis missing.json"] {
        folder.unfinished(&format!("{pay} --receipt paid.json {mishap}"), &["submit paid.pending.json"]);
    }
    // As a power cut leaves a receipt that was being saved.
    folder.write("torn.json", "");
    folder.unfinished(&format!("{pay} --receipt torn.json {api}"), &["torn.json exists"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_payment_is_finished_with_anothers_transfer() {
    let (folder, api) = merchant_and_liar(422, json!(Problem::from(Code::InsufficientFunds))).await;
    let pay = format!("transfer --key shop.key --to {} --amount 1 {api}", folder.ok("address shop.key"));
    for (receipt, pending) in [
        ("payout.json", "payout.pending.json"),
        ("payout", "payout.pending"),
        ("payout.1", "payout.1.pending"),
        ("payout.2", "payout.2.pending"),
    ] {
        let resume = format!("submit {pending} --receipt {receipt} ");
        folder.unfinished(&format!("{pay} --receipt {receipt}"), &["may still take effect", &resume]);
    }
}
