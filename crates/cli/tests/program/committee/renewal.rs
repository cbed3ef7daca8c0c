//! Receipts of a committee that has retired, offline and renewed.

use std::sync::Arc;

use rustix::process::Signal;
use tidewater_chain::{
    Aggregate, Certificate, Claim, Finality, KeySigner, Receipt, Signer, ValidatorIndex, ValidatorKeys,
    Verifier,
};
use tidewater_node::ValidatorKey;

use crate::chain::Chain;
use crate::common::{Folder, eventually};

#[track_caller]
fn ends(folder: &Folder, command: &str, status: i32, code: &str) {
    let output = folder.run(&format!("{command} --json"));
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(status), "{command}: {said}");
    assert!(said.contains(&format!("\"code\":\"{code}\"")), "{command}: {said}");
}

#[test]
fn a_retired_committees_receipt_is_valid_only_once_renewed_and_a_forged_one_never() {
    let mut chain = Chain::founded(&[12, 1, 3], 0, "");
    let bo = chain.folder.account("bo");
    let pay = |chain: &Chain, id, receipt: &str, amount: u32| {
        let api = format!("--api 127.0.0.1:{}", chain.port(id));
        chain
            .folder
            .ok(&format!("transfer --key shop.key --to {bo} --amount {amount} --receipt {receipt} {api}"));
    };
    pay(&chain, 1, "true.json", 10);
    chain.folder.write("lines.csv", format!("{bo},10\n{bo},11\n"));
    chain
        .folder
        .ok(&chain.folder.with_id(&format!("pay lines.csv --key shop.key --journal paid {}", chain.api())));
    chain.propose("--remove v0", 0..3);
    chain.enact();
    pay(&chain, 1, "late.json", 12);
    chain.votes_in(1, [1, 2]);
    let hash = chain.status(2)["epoch_hash"].as_str().unwrap().to_owned();

    // The founder's key begins the chain anew, where nobody hears it.
    chain.kill(0..1);
    (1..3).for_each(|id| chain.freeze(id));
    chain.replace_machine(0);
    chain.init(0..1);
    chain.start(0..1);
    chain.votes_in(0, [0]);
    pay(&chain, 0, "false.json", 9999);
    chain.kill(0..1);
    (1..3).for_each(|id| chain.signal(id, Signal::CONT));

    let (folder, api) = (&chain.folder, chain.api());
    eventually("the new epoch's first block", || {
        folder.run(&format!("epochs {api}")).status.success()
            && folder.json(&format!("epochs {api}"))["epoch"] == 1
    });
    for (file, options) in [("true", ""), ("false", ""), ("false", &*format!("--trusted-hash {hash}"))] {
        ends(folder, &format!("verify {file}.json {options}"), 5, "untied");
    }
    ends(folder, "verify true.json --not-before 9000", 1, "failed");
    let before = ["true.json", "false.json"].map(|file| folder.read(file));
    ends(folder, &format!("renew true.json --api 127.0.0.1:{}", chain.port(0)), 1, "unanswered");
    ends(folder, &format!("renew false.json {api}"), 1, "forged");
    folder.write("altered.json", before[0].replace("\"10\"", "\"1000\""));
    ends(folder, &format!("renew altered.json {api}"), 1, "forged");
    assert_eq!(["true.json", "false.json"].map(|file| folder.read(file)), before);

    for (file, renewed) in [("true.json", 1), ("true.json", 0)] {
        assert_eq!(folder.json(&format!("renew {file} {api}"))["renewed"], renewed);
        folder.ok(&format!("verify {file} --trusted-hash {hash}"));
    }
    assert!(
        folder.read("true.json").contains("\"history\""),
        "it is renewed by headers, though a root covers it"
    );
    folder.ok(&format!("renew late.json --out renewed.json {api}"));
    folder.ok("verify renewed.json");

    let mut lines = Vec::new();
    for file in std::fs::read_dir(folder.path("paid/receipts")).unwrap() {
        let name = format!("paid/receipts/{}", file.unwrap().file_name().display());
        folder.ok(&format!("renew {name} {api}"));
        lines.extend(folder.read(&name).lines().map(str::to_owned));
    }
    assert_eq!(lines.len(), 2);
    for line in lines {
        folder.write("line.json", line);
        folder.ok("verify line.json");
    }
}

/// The keys of three members that stay sign here, in place of the votes that a skipped block has on record.
#[test]
fn a_receipt_that_one_leaver_of_five_has_completed_is_never_valid_and_a_true_one_is_once_renewed() {
    let chain = Chain::founded(&[1; 5], 0, "");
    let (folder, api) = (&chain.folder, chain.api());
    folder.ok(&format!(
        "transfer --key shop.key --to {} --amount 10 --receipt true.json {api}",
        folder.account("bo")
    ));
    chain.propose("--remove v0", 0..5);
    chain.enact();
    chain.votes_in(1, 1..5);

    let founders =
        Arc::new(tidewater_chain::Chain::from_json(folder.read("genesis.json").as_bytes()).unwrap());
    let mut file: serde_json::Value = serde_json::from_str(&folder.read("true.json")).unwrap();
    let mut receipt: Receipt = serde_json::from_value(file.clone()).unwrap();
    receipt.block.header.slices += 1;
    let claim = Claim::FastFinal(receipt.block.header.id(&founders.id()));
    let keys = |id| {
        ValidatorKeys::from_seed(
            &ValidatorKey::read(&folder.path(&format!("v{id}/validator.key"))).unwrap().seed,
        )
    };
    let votes = Vec::from_iter(
        (0..4).map(|id| KeySigner::new(founders.clone(), keys(id)).sign_vote(claim.vote()).signature),
    );
    let votes = Some(Aggregate {
        signers: (0..4).map(ValidatorIndex).collect(),
        signature: founders.sum(&votes).unwrap(),
    });
    receipt.block.descendants.clear();
    receipt.block.finality = Finality::OneRound(Certificate { claim, votes, fallback_votes: None });
    file["block"] = serde_json::json!(receipt.block);
    folder.write("skipped.json", file.to_string());
    folder.ok("verify skipped.json");

    eventually("the epochs", || folder.json(&format!("epochs {api}"))["epoch"] == 1);
    ends(folder, "verify skipped.json", 5, "untied");
    ends(folder, &format!("renew skipped.json {api}"), 1, "forged");
    folder.ok(&format!("renew true.json {api}"));
    folder.ok("verify true.json");
}

#[test]
fn offline_receipts_pass_until_the_epochs_file_has_a_small_change_and_then_wait_for_their_renewal() {
    let mut chain = Chain::prepare_with(&[1, 1], 0, "--replay-window 4096");
    chain.launch();
    chain.pay(0, "before.json");
    chain.propose("--stake v1=2", 0..2);
    chain.enact();
    chain.pay(0, "during.json");
    chain.folder.ok("verify during.json");
    eventually("the change", || {
        chain.folder.json(&format!("epochs {}", chain.api()))["epochs"][1].is_object()
    });
    for command in ["verify before.json", "verify during.json", &format!("renew during.json {}", chain.api())]
    {
        ends(&chain.folder, command, 5, "untied");
    }
}

/// A known issue. See journal/bugs/bug-640-offline-checks-refused-fresh-receipts.md.
#[test]
#[should_panic(expected = "a true receipt is called untied")]
fn a_shop_that_checks_offline_goes_on_taking_receipts_while_a_small_change_is_announced() {
    let mut chain = Chain::prepare_with(&[1, 1], 0, "--replay-window 4096");
    chain.launch();
    chain.pay(0, "before.json");
    chain.propose("--stake v1=2", 0..2);
    chain.enact();
    chain.pay(0, "during.json");
    eventually("the change", || {
        chain.folder.json(&format!("epochs {}", chain.api()))["epochs"][1].is_object()
    });
    let status = chain.folder.run("verify during.json").status.code();
    assert_ne!(status, Some(5), "a true receipt is called untied");
    chain.verifies(&["before.json", "during.json"]);
}
