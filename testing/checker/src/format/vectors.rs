//! The checker's reading of the formats agrees with the published vectors, valid and invalid.

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::*;

fn load() -> (Value, Committee) {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let committee = Committee::from_genesis(vectors["genesis"].to_string().as_bytes()).unwrap();
    (vectors, committee)
}

fn parse<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

fn cases(list: &Value) -> &[Value] {
    list.as_array().filter(|cases| !cases.is_empty()).unwrap()
}

fn judge(list: &Value, verify: impl Fn(&Value) -> Result<()>) {
    for case in cases(list) {
        let error = verify(&case["input"]).err().map(|error| error.to_string());
        assert_eq!(error.as_deref(), case["error"].as_str(), "{}", case["name"]);
    }
}

#[test]
fn ids_roots_and_leaders() {
    let (vectors, committee) = load();
    assert_eq!(Hex(committee.chain), parse(&vectors["chain_id"]));
    assert_eq!(Header::GENESIS.id(&committee.chain), parse(&vectors["genesis_block"]));
    for case in cases(&vectors["leaders"]) {
        assert_eq!(committee.leader(parse(&case["slot"])), case["leader"]);
    }
    for case in cases(&vectors["blocks"]) {
        let header: Header = parse(&case["header"]);
        assert_eq!(header.id(&committee.chain), parse(&case["id"]));
        let transfers: Vec<Transfer> = parse(&case["transfers"]);
        assert_eq!(merkle_root(&transfers), header.root.0);
        assert_eq!(register_root(&transfers, &committee.chain), header.register.0);
    }
}

#[test]
fn addresses() {
    for case in cases(&load().0["addresses"]) {
        let key = Account::parse(case["text"].as_str().unwrap()).map(|account| Hex(account.0));
        assert_eq!(key, parse(&case["key"]), "{}", case["name"]);
    }
}

#[test]
fn transfers() {
    let (vectors, committee) = load();
    for case in cases(&vectors["transfers"]) {
        let transfer: Transfer = parse(&case["transfer"]);
        assert_eq!(Hex(transfer.id(&committee.chain)), parse(&case["id"]));
        assert_eq!(transfer.is_signed(&committee.chain), case["valid"]);
        assert_eq!(first_forgery(&[transfer], &committee.chain).is_none(), case["valid"]);
    }
}

#[test]
fn balances() {
    let (vectors, committee) = load();
    judge(&vectors["balances"], |input| {
        parse::<BalanceProof>(&input["proof"]).verify(parse::<Account>(&input["address"]).0, &committee)
    });
}

#[test]
fn certificates_receipts_and_evidence() {
    let (vectors, committee) = load();
    judge(&vectors["certificates"], |input| parse::<Certificate>(input).verify(&committee));
    judge(&vectors["evidence"], |input| parse::<Evidence>(input).culprit(&committee).map(drop));
    judge(&vectors["receipts"], |input| {
        let proof: Proof = parse(&input["block"]);
        let path: Vec<Hash> = parse::<Vec<Hex<32>>>(&input["path"]).iter().map(|hex| hex.0).collect();
        let leaf = parse::<Transfer>(&input["transfer"]).leaf();
        ensure!(proof.header.includes(leaf, parse(&input["index"]), &path), "NotIncluded");
        proof.rests_on(&committee.chain)?.iter().try_for_each(|certificate| certificate.verify(&committee))
    });
}
