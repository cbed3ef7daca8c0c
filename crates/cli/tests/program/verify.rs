//! Files that say more than is proven.

use serde_json::{Value, json};

use crate::common::Folder;

#[test]
fn a_file_is_valid_only_if_all_that_can_be_read_in_it_is() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let (folder, receipt) = (Folder::new(), &vectors["receipts"][0]["input"]);
    let evidence = vectors["evidence"].as_array().unwrap();
    let seals = &evidence.iter().find(|it| it["name"] == "two seals").unwrap()["input"];
    folder.write("genesis.json", &vectors["genesis"]);
    folder.write("sent.json", receipt);
    let id = folder.json("verify sent.json")["id"].take();

    let with = |document: &Value, place: &str, field: &str, value: Value| {
        let mut document = document.clone();
        document.pointer_mut(place).unwrap()[field] = value;
        document
    };
    let forged = with(receipt, "/transfer/payment", "amount", json!("999999"));
    let answer = json!({ "status": "final", "id": id, "receipt": receipt });
    let shouted = receipt["transfer"]["payment"]["sender"].as_str().unwrap().to_uppercase();
    let edited = |from: &str, to: &str| receipt.to_string().replacen(from, to, 1);
    let cases = [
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
