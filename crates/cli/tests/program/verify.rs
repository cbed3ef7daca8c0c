//! Files that say more than is proven.

use serde_json::{Value, json};

use crate::common::Folder;

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap()
}

fn with(document: &Value, place: &str, field: &str, value: Value) -> Value {
    let mut document = document.clone();
    document.pointer_mut(place).unwrap()[field] = value;
    document
}

#[test]
fn a_file_is_valid_only_if_all_that_can_be_read_in_it_is() {
    let vectors = vectors();
    let (folder, receipt) = (Folder::new(), &vectors["receipts"][0]["input"]);
    let evidence = vectors["evidence"].as_array().unwrap();
    let seals = &evidence.iter().find(|it| it["name"] == "two seals").unwrap()["input"];
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("sent.json", receipt);
    let id = folder.json("verify sent.json")["id"].take();

    let forged = with(receipt, "/transfer/payment", "amount", json!("999999"));
    let answer = json!({ "status": "final", "id": id, "receipt": receipt });
    let shouted = receipt["transfer"]["payment"]["sender"].as_str().unwrap().to_uppercase();
    let edited = |from: &str, to: &str| receipt.to_string().replacen(from, to, 1);
    let printed = with(&with(&answer, "", "took_ms", json!(171)), "", "file", json!("my café.json"));
    let stranger = tidewater_chain::testing::account_key(77).address();
    let cases = [
        ("what --json prints", printed.to_string().replace('é', "\\u00e9"), true),
        ("a receipt from Windows", format!("\u{feff}{receipt:#}\n").replace('\n', "\r\n"), true),
        ("a forgery as the file", with(&printed, "", "file", forged.clone()).to_string(), false),
        (
            "a forgery as the file's name",
            with(&printed, "", "file", json!(forged.to_string())).to_string(),
            false,
        ),
        ("a stranger as the file's name", with(&printed, "", "file", json!(stranger)).to_string(), false),
        ("the sender in the file's name", with(&printed, "", "file", json!(shouted)).to_string(), true),
        ("an amount beside the file", with(&printed, "", "amount", json!("9")).to_string(), false),
        ("a forgery after a receipt", format!("{receipt}\n{forged}"), false),
        ("a receipt twice", format!("{receipt}\n{receipt}"), false),
        ("a receipt, indented", format!("{receipt:#}\n"), true),
        ("a receipt without its nulls", edited(r#""fallback_votes":null,"#, ""), true),
        ("an answer", answer.to_string(), true),
        ("seals", seals.to_string(), true),
        ("a list", json!({ "evidence": [seals] }).to_string(), true),
        ("a forgery", forged.to_string(), false),
        ("a forgery around a receipt", with(&forged, "", "receipt", receipt.clone()).to_string(), false),
        ("a forgery beside evidence", with(&forged, "", "evidence", json!([seals])).to_string(), false),
        (
            "a forgery beside an answer",
            with(&answer, "", "transfer", forged["transfer"].clone()).to_string(),
            false,
        ),
        ("another id", with(&answer, "", "id", json!("11".repeat(32))).to_string(), false),
        ("another status", with(&answer, "", "status", json!("pending")).to_string(), false),
        ("an id in a receipt", with(receipt, "", "id", json!("11".repeat(32))).to_string(), false),
        ("a field deep down", with(receipt, "/block/header", "amount", json!("9")).to_string(), false),
        ("a field twice", edited(r#""amount":"#, r#""amount":"999999","amount":"#), false),
        ("an escape", edited(r#""amount":"#, r#""\u0061mount":"#), false),
        ("another spelling", with(receipt, "/transfer/payment", "sender", json!(shouted)).to_string(), false),
    ];
    let is_misjudged = |(_, text, is_valid): &&(&str, String, bool)| {
        folder.write("sent.json", text);
        folder.run("verify sent.json").status.code() != Some((!is_valid).into())
    };
    assert_eq!(Vec::from_iter(cases.iter().filter(is_misjudged).map(|it| it.0)), [""; 0]);
}

/// A folder with the genesis of the vectors, in which `verify` is asked about one document of a kind after another.
struct Judge(Folder, &'static str);

impl Judge {
    fn of(kind: &'static str) -> Self {
        let folder = Folder::new();
        folder.write("genesis.json", &vectors()["genesis"]);
        Self(folder, kind)
    }

    #[track_caller]
    fn accepts(&self, document: &Value, options: &str) -> Value {
        self.0.write("sent.json", document);
        self.0.json(&format!("verify sent.json --kind {} {options}", self.1))
    }

    #[track_caller]
    fn refuses(&self, document: &Value, cause: &str) {
        self.0.write("sent.json", document);
        self.0.fails(&format!("verify sent.json --kind {}", self.1), &["NOT valid", cause]);
    }
}

#[test]
fn a_balance_proof_is_checked_offline() {
    let (judge, vectors) = (Judge::of("balance"), vectors());
    for case in vectors["balances"].as_array().unwrap() {
        let (address, proof) = (case["input"]["address"].as_str().unwrap(), &case["input"]["proof"]);
        let (balance, height) =
            (case["result"].as_str().unwrap_or("0"), &proof["snapshot"]["manifest"]["header"]["height"]);
        let printed = json!({ "address": address, "balance": balance, "height": height, "proof": proof });
        if case["valid"] == false {
            judge.refuses(&printed, "");
            continue;
        }
        let proven = json!([{ "address": address, "balance": balance }]);
        assert_eq!(judge.accepts(&printed, "")["balances"], proven);
        assert_eq!(judge.accepts(proof, &format!("--address {address}"))["balances"], proven);
        assert_eq!(
            judge.accepts(proof, "")["balances"][0]["balance"],
            proof["page"]["accounts"][0]["balance"]
        );
        judge.refuses(&with(&printed, "", "balance", json!("999999")), "not the one proven");
        judge.refuses(&with(&printed, "", "height", json!(999_999)), "not the one proven");
        judge.refuses(&with(&printed, "", "frozen", json!(true)), "`.frozen` is not proven");
        judge.refuses(&with(proof, "/page/accounts/0", "balance", json!("999999")), "page");
        judge.refuses(&with(proof, "/page", "owner", json!("me")), "`.page.owner` is not proven");
    }
}

#[test]
fn a_block_and_its_slot_are_checked_offline() {
    let (judge, vectors) = (Judge::of("block"), vectors());
    let (proof, transfers) = (&vectors["receipts"][0]["input"]["block"], &vectors["blocks"][0]["transfers"]);
    let block = json!({ "proof": proof, "transfers": transfers });
    assert_eq!(judge.accepts(&block, "")["transfers"], 5);
    assert_eq!(judge.accepts(&json!({ "proof": proof }), "")["kind"], "block");
    judge.refuses(&with(&block, "", "transfers", json!([])), "not those of the block");
    judge.refuses(&with(&block, "/proof/header", "height", json!(9)), "forged");

    let judge = Judge::of("slot");
    let slot = json!({ "status": "final", "slot": proof["header"]["slot"], "proof": proof });
    assert_eq!(judge.accepts(&slot, "")["status"], "final");
    judge.refuses(&with(&slot, "", "status", json!("skipped")), "the slot is final");
}

#[test]
fn a_statement_page_is_checked_offline_and_its_unproven_fields_are_named() {
    let (judge, vectors) = (Judge::of("statement"), vectors());
    let receipt = &vectors["receipts"][0]["input"];
    let page = json!({ "transfers": [receipt], "next": "9.0", "more": false });
    let verdict = judge.accepts(&page, "");
    assert_eq!(verdict["transfers"][0]["payment"], receipt["transfer"]["payment"]);
    assert_eq!(verdict["unproven"], json!(["next", "more"]));
    judge.refuses(&with(&page, "/transfers/0/transfer/payment", "amount", json!("999999")), "transfer 1");
    judge.refuses(&with(&page, "", "transfers", json!([receipt, receipt])), "twice");
    judge.refuses(&with(&page, "", "transfers", json!([])), "proves nothing");
}

/// A merchant's script goes by the exit status alone.
#[test]
fn a_true_proof_of_another_kind_does_not_pass_for_a_receipt() {
    let (judge, vectors) = (Judge::of("receipt"), vectors());
    let receipt = &vectors["receipts"][0]["input"];
    let proof = &receipt["block"];
    for (kind, document) in [
        ("balance", vectors["balances"][0]["input"]["proof"].clone()),
        ("block", json!({ "proof": proof })),
        ("slot", json!({ "status": "final", "slot": proof["header"]["slot"], "proof": proof })),
        ("statement", json!({ "transfers": [receipt], "next": "9.0", "more": false })),
        ("statement", json!([receipt])),
    ] {
        judge.0.write("sent.json", &document);
        judge.0.fails("verify sent.json", &[&format!("--kind {kind}")]);
        judge.0.fails("verify sent.json --kind receipt", &["NOT"]);
        judge.0.ok(&format!("verify sent.json --kind {kind}"));
    }
    judge.accepts(receipt, "");
    // `statement --json` prints a bare receipt for an account with one transfer.
    assert_eq!(Judge::of("statement").accepts(receipt, "")["transfers"].as_array().unwrap().len(), 1);
}
