//! Several runs under one `--receipt`. Status 1 says that it is safe to sign another, so no doubt may give it.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use tidewater_api::{Code, Problem};
use tidewater_chain::testing::{TestChain, account_key};

use crate::common::Folder;

const DOWN: &str = "--api 127.0.0.1:1";

/// A folder with two signed transfers, and the command that signs a third. The expiry of `old.json` needs no block.
fn shop() -> (Arc<Folder>, String) {
    let (folder, chain) = (Folder::new(), TestChain::new(&[1]));
    folder.write("genesis.json", json!(chain.chain.genesis()));
    folder.write("old.json", json!(chain.transfer(0, 1, 1, 0, 0)));
    folder.write("new.json", json!(chain.transfer(0, 1, 1, 0, 150)));
    folder.ok("keygen account shop.key");
    (folder.into(), format!("transfer --key shop.key --to {} --amount 1", account_key(1).address()))
}

fn refusal(code: Code) -> (StatusCode, Value) {
    (StatusCode::UNPROCESSABLE_ENTITY, json!(Problem::from(code)))
}

async fn status_of_the_vectors_chain() -> Json<Value> {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    Json(json!({
        "chain_id": vectors["chain_id"], "version": "", "name": "", "phase": "voting", "serving": true, "healthy": true,
        "height": 0, "slot": 0, "finalized_slot": 0, "since_final_ms": 0, "heard_stake": 1, "total_stake": 1, "silent": [], "pending": 0,
    }))
}

/// The `--api` of a validator that gives each transfer this answer, once `meanwhile` is done.
async fn validator(
    (status, body): (StatusCode, Value),
    meanwhile: impl Fn() + Clone + Send + Sync + 'static,
) -> String {
    let answer = async move || {
        meanwhile();
        (status, Json(body))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("--api {}", listener.local_addr().unwrap());
    let router = Router::new()
        .route("/v1/transfers", post(answer))
        .route("/v1/status", get(status_of_the_vectors_chain));
    tokio::spawn(async { axum::serve(listener, router).await });
    api
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_slow_run_that_proves_an_expiry_leaves_the_next_attempt_alone() {
    // What a quicker run leaves once it has heard of the expiry: nothing yet, its next transfer, or that one's receipt.
    for (left, status) in [(None, 1), (Some("paid.pending.json"), 3), (Some("paid.json"), 3)] {
        let (folder, _) = shop();
        folder.write("paid.pending.json", folder.read("old.json"));
        let quicker = folder.clone();
        let api = validator(refusal(Code::Expired), move || {
            let _ = fs::remove_file(quicker.path("paid.pending.json"));
            left.inspect(|file| quicker.write(file, quicker.read("new.json")));
        });
        let slow = folder.run(&format!("submit paid.pending.json --receipt paid.json {}", api.await));
        assert!(left.is_none_or(|file| folder.path(file).exists()), "{left:?} is gone");
        assert_eq!(slow.status.code(), Some(status), "{left:?}: {slow:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_transfer_from_another_file_is_an_attempt_like_any_other() {
    let ((folder, pay), refusing) = (shop(), validator(refusal(Code::InsufficientFunds), || ()).await);
    folder.unfinished(&format!("submit new.json --receipt paid.json {refusing}"), &["may still take effect"]);
    let expiring = validator(refusal(Code::Expired), || ()).await;
    for second in [format!("{pay} {DOWN}"), format!("submit old.json {expiring}")] {
        folder.unfinished(&format!("{second} --receipt paid.json"), &["submit paid.pending.json"]);
    }
    folder.fails(&format!("submit old.json --receipt other.json {expiring}"), &["will never take effect"]);
    assert!(!folder.path("other.pending.json").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_receipt_that_cannot_be_saved_is_still_a_payment() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (folder, receipt) = (Arc::new(Folder::new()), &vectors["receipts"][0]["input"]);
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("signed.json", &receipt["transfer"]);
    let (answer, spoiler) =
        (json!({ "status": "final", "id": "00".repeat(32), "receipt": receipt }), folder.clone());
    let api = validator((StatusCode::OK, answer), move || spoiler.write("paid.json", "")).await;
    folder.unfinished(&format!("submit signed.json --receipt paid.json {api}"), &["HAS moved"]);
    assert!(folder.path("paid.pending.json").exists());
}

#[test]
fn a_folder_that_cannot_be_searched_may_hold_an_earlier_attempt() {
    let (folder, pay) = shop();
    // Permissions do not stop root, so these stand for them, and for a disk that fails or is not mounted.
    symlink("loop", folder.path("loop")).unwrap();
    symlink("unmounted/paid.json", folder.path("link.json")).unwrap();
    for receipt in ["loop/paid.json", "shop.key/paid.json", "unmounted/paid.json", "link.json"] {
        folder.unfinished(&format!("{pay} --receipt {receipt} {DOWN}"), &["nothing was sent now"]);
    }
}

/// As after `sudo -u shop` in a folder within somebody else's home. Only a path from the folder itself leads to it.
#[cfg(target_os = "linux")]
#[test]
fn a_transfer_is_saved_in_a_folder_whose_parent_may_not_be_searched() {
    let (folder, _) = shop();
    fs::create_dir_all(folder.path("home/till")).unwrap();
    for name in ["genesis.json", "new.json"] {
        fs::copy(folder.path(name), folder.path("home/till").join(name)).unwrap();
    }
    obey_permissions();
    let submit = format!("\"$0\" submit new.json --receipt paid.json --timeout 1 {DOWN}");
    let script = format!("chmod 0 .. && ! test -e \"$PWD\" && {submit}; chmod 700 ..");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_tidewater")]).current_dir(folder.path("home/till"));
    let output = command.output().unwrap();
    assert!(folder.path("home/till/paid.pending.json").exists(), "{output:?}");
}

#[test]
fn a_run_that_cannot_begin_knows_of_no_earlier_attempt() {
    let (folder, pay) = shop();
    folder.write("paid.json", "");
    let script = format!("ulimit -n 4; exec \"$0\" {pay} --receipt paid.json {DOWN}");
    let mut command = Command::new("sh");
    command.args(["-c", &script, env!("CARGO_BIN_EXE_tidewater")]).current_dir(folder.path(""));
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
}

/// Root may do anything, but then not the programs that this thread starts.
#[cfg(target_os = "linux")]
fn obey_permissions() {
    use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

    if rustix::process::geteuid().is_root() {
        for right in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::DAC_READ_SEARCH] {
            remove_capability_from_bounding_set(right).unwrap();
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_expired_transfer_goes_though_its_file_cannot_be_written_or_else_the_cause_is_told() {
    let ((folder, _), api) = (shop(), validator(refusal(Code::Expired), || ()).await);
    let allow =
        |name, mode| fs::set_permissions(folder.path(name), fs::Permissions::from_mode(mode)).unwrap();
    fs::create_dir(folder.path("till")).unwrap();
    folder.write("till/paid.pending.json", folder.read("old.json"));
    allow("till/paid.pending.json", 0o444);
    allow("till", 0o555);
    obey_permissions();
    let submit = format!("submit till/paid.pending.json --receipt till/paid.json {api}");
    folder.unfinished(&submit, &["has expired", "Permission denied"]);
    allow("till", 0o755);
    assert_eq!(folder.run(&submit).status.code(), Some(1));
    assert!(!folder.path("till/paid.pending.json").exists());
}

/// A run that is about to report its receipt has the same files as one that has died there.
#[test]
fn only_the_run_that_saves_a_receipt_gives_status_0() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (folder, receipt) = (Folder::new(), &vectors["receipts"][0]["input"]);
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("paid.pending.json", &receipt["transfer"]);
    folder.write("paid.json", receipt);
    folder.unfinished(&format!("submit paid.pending.json --receipt paid.json {DOWN}"), &["exists"]);
}

#[test]
#[should_panic(expected = "it does not finish the payment")]
fn submit_finishes_a_run_that_died_just_after_saving_its_receipt() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (folder, receipt) = (Folder::new(), &vectors["receipts"][0]["input"]);
    let submit = format!("submit paid.pending.json --receipt paid.json {DOWN}");
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("paid.pending.json", &receipt["transfer"]);
    let mut forged = receipt.clone();
    forged["block"]["header"]["height"] = json!(77);
    folder.write("paid.json", forged);
    folder.unfinished(&submit, &["exists"]);
    folder.write("paid.json", receipt);
    let output = folder.run(&format!("{submit} --json"));
    assert!(output.status.success(), "it does not finish the payment");
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["status"], "final");
    assert!(!folder.path("paid.pending.json").exists());
}

#[test]
fn submit_tidies_up_after_a_run_that_died_just_after_saving_its_receipt() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (folder, receipt) = (Folder::new(), &vectors["receipts"][0]["input"]);
    let submit = format!("submit paid.pending.json --receipt paid.json {DOWN}");
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("paid.pending.json", &receipt["transfer"]);
    let mut forged = receipt.clone();
    forged["block"]["header"]["height"] = json!(77);
    folder.write("paid.json", forged);
    folder.unfinished(&submit, &["exists"]);
    assert!(folder.path("paid.pending.json").exists());
    folder.write("paid.json", receipt);
    folder.unfinished(&submit, &["HAS moved"]);
    assert!(!folder.path("paid.pending.json").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_printed_command_works_for_a_receipt_whose_name_begins_with_a_dash() {
    let ((folder, pay), api) = (shop(), validator(refusal(Code::Expired), || ()).await);
    folder.write("-a.pending.json", folder.read("old.json"));
    let said = String::from_utf8(folder.run(&format!("{pay} --receipt=-a.json {api}")).stderr).unwrap();
    folder.fails(said[said.find("submit ").unwrap()..].trim(), &["will never take effect"]);
}
