//! The checker's reading of the formats agrees with the published vectors, valid and invalid.

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::*;

fn load() -> (Value, Epochs) {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap();
    let epochs = Epochs::from_genesis(vectors["genesis"].to_string().as_bytes()).unwrap();
    (vectors, epochs)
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
    let (vectors, epochs) = load();
    assert_eq!(Hex(epochs.chain), parse(&vectors["chain_id"]));
    assert_eq!(Header::GENESIS.id(&epochs.chain), parse(&vectors["genesis_block"]));
    for case in cases(&vectors["leaders"]) {
        assert_eq!(epochs.leader(parse(&case["slot"])), case["leader"]);
    }
    for case in cases(&vectors["blocks"]) {
        let header: Header = parse(&case["header"]);
        assert_eq!(header.id(&epochs.chain), parse(&case["id"]));
        let transfers: Vec<Transfer> = parse(&case["transfers"]);
        assert_eq!(merkle_root(&transfers), header.root.0);
        assert_eq!(register_root(&transfers, &epochs.chain), header.register.0);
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
    let (vectors, epochs) = load();
    for case in cases(&vectors["transfers"]) {
        let transfer: Transfer = parse(&case["transfer"]);
        assert_eq!(Hex(transfer.id(&epochs.chain)), parse(&case["id"]));
        assert_eq!(transfer.is_signed(&epochs.chain), case["valid"]);
        assert_eq!(first_forgery(&[transfer], &epochs.chain, 3).is_none(), case["valid"]);
    }
}

#[test]
fn runs_of_halves() {
    let (vectors, epochs) = load();
    let whole: Transfer = parse(&vectors["transfers"][0]["transfer"]);
    for case in cases(&vectors["runs"]) {
        let block = [vec![whole], parse(&case["transfers"]), vec![whole]].concat();
        assert_eq!(first_forgery(&block, &epochs.chain, 3).is_none(), case["valid"], "{}", case["name"]);
        assert_eq!(first_forgery(&block, &epochs.chain, 2), Some(1), "{}", case["name"]);
    }
}

#[test]
fn balances() {
    let (vectors, epochs) = load();
    judge(&vectors["balances"], |input| {
        parse::<BalanceProof>(&input["proof"]).verify(parse::<Account>(&input["address"]).0, &epochs)
    });
}

#[test]
fn certificates_receipts_and_evidence() {
    let (vectors, epochs) = load();
    judge(&vectors["certificates"], |input| parse::<Certificate>(input).verify(&epochs));
    judge(&vectors["evidence"], |input| parse::<Evidence>(input).culprit(&epochs).map(drop));
    judge(&vectors["receipts"], |input| {
        let proof: Proof = parse(&input["block"]);
        let path: Vec<Hash> = parse::<Vec<Hex<32>>>(&input["path"]).iter().map(|hex| hex.0).collect();
        let leaf = parse::<Transfer>(&input["transfer"]).leaf();
        ensure!(proof.header.includes(leaf, parse(&input["index"]), &path), "NotIncluded");
        proof.rests_on(&epochs)?.iter().try_for_each(|certificate| certificate.verify(&epochs))
    });
}

/// What one knows who has the first so many epochs of the vectors.
fn knowing(count: usize) -> Epochs {
    let (vectors, mut epochs) = load();
    for case in &cases(&vectors["epochs"])[1..count] {
        epochs.extend(&parse(&case["proof"])).unwrap();
    }
    epochs
}

#[test]
fn epochs_have_the_published_committees_and_leaders() {
    let vectors = load().0;
    let published = cases(&vectors["epochs"]);
    for (epoch, case) in knowing(published.len()).known.iter().zip(published) {
        let committee = &epoch.committee;
        assert_eq!(
            [Hex(epoch.hash), Hex(committee.id)],
            ["hash", "committee_id"].map(|key| parse(&case[key]))
        );
        assert_eq!(epoch.first_height, case["first_height"]);
        assert_eq!(epoch.parameters.protocol, case["protocol"]);
        assert_eq!(epoch.parameters.block_transfers, case["block_transfers"]);
        assert_eq!(committee.validators.len(), cases(&case["committee"]).len());
        for listed in cases(&case["committee"]) {
            let validator = &committee.validators[&parse(&listed["index"])];
            assert_eq!(
                (validator.member, validator.stake),
                (parse(&listed["member"]), parse(&listed["stake"]))
            );
        }
        for turn in cases(&case["leaders"]) {
            assert_eq!(committee.leader(parse(&turn["slot"])), turn["leader"]);
        }
    }
}

#[test]
fn proposals_changes_and_proofs_across_epochs() {
    let (vectors, epochs) = (load().0, knowing(2));
    judge(&vectors["invalid_proposals"], |input| {
        parse::<proposal::Proposal>(input).apply(&epochs.known[1], [0; 32], 0).map(drop)
    });
    judge(&vectors["epoch_changes"], |input| knowing(parse(&input["known"])).extend(&parse(&input["proof"])));
    judge(&vectors["epoch_proofs"], |input| {
        let (epochs, proof) = (knowing(parse(&input["known"])), parse::<Proof>(&input["proof"]));
        proof.rests_on(&epochs)?.iter().try_for_each(|certificate| certificate.verify(&epochs))
    });
}

#[test]
fn later_protocols_are_read_while_their_version_of_proofs_is_known() {
    for case in cases(&load().0["later_protocols"]) {
        let input = &case["input"];
        let read = Epochs::from_genesis(input["genesis"].to_string().as_bytes()).and_then(|mut epochs| {
            input["proofs"].as_array().unwrap().iter().try_for_each(|it| epochs.extend(&parse(it)))?;
            let latest = epochs.known.last().unwrap();
            Ok((Hex(latest.hash), latest.parameters.protocol, latest.parameters.fee.to_string()))
        });
        let expected = match (case["error"].as_str(), &case["result"]) {
            (Some(error), _) => Err(error.to_owned()),
            (None, it) => Ok((parse(&it["hash"]), parse(&it["protocol"]), parse(&it["fee"]))),
        };
        assert_eq!(read.map_err(|it| it.to_string()), expected, "{}", case["name"]);
    }
}

#[test]
fn changes_of_the_slots_time_and_the_spans_that_follow() {
    for case in cases(&load().0["slot_changes"]) {
        let input = &case["input"];
        let mut epochs = Epochs::from_genesis(input["genesis"].to_string().as_bytes()).unwrap();
        let read = input["proofs"].as_array().unwrap().iter().try_for_each(|it| epochs.extend(&parse(it)));
        assert_eq!(
            read.err().map(|it| it.to_string()).as_deref(),
            case["error"].as_str(),
            "{}",
            case["name"]
        );
        for (epoch, expected) in epochs.known.iter().zip(case["result"].as_array().into_iter().flatten()) {
            assert_eq!(Hex(epoch.committee.id), parse(&expected["committee_id"]));
            for [height, last_expiry, _, boundary, _] in parse::<Vec<[u64; 5]>>(&expected["spans"]) {
                assert_eq!(
                    (epochs.last_expiry(height), epochs.boundary_after(height)),
                    (last_expiry, Some(boundary))
                );
            }
        }
    }
}

/// The checker judges a finished run, in which each committee's certificates were good in their time.
#[test]
fn roots_of_history_and_paths_to_them() {
    let vectors: Value = serde_json::from_str(include_str!("../../../../docs/history-vectors.json")).unwrap();
    let knowing = |count: usize| {
        let mut epochs = Epochs::from_genesis(vectors["genesis"].to_string().as_bytes()).unwrap();
        for case in &cases(&vectors["epochs"])[..count - 1] {
            epochs.extend(&parse(&case["proof"])).unwrap();
            assert_eq!(Hex(epochs.known.last().unwrap().hash), parse(&case["hash"]));
        }
        epochs
    };
    let (chain, mut headers) = (knowing(4).chain, Vec::new());
    for case in cases(&vectors["blocks"]) {
        headers.push(parse(&case["header"]));
        let root = history::HistoryRoot { blocks: headers.len() as u64, root: parse(&case["root"]) };
        assert!(root.is_over(&headers, &chain) && !root.is_over(&headers[1..], &chain));
    }
    judge(&vectors["changes"], |input| knowing(parse(&input["known"])).extend(&parse(&input["proof"])));
    let timeless = cases(&vectors["proofs"]).iter().filter(|case| case["error"] != "Untied").cloned();
    judge(&timeless.collect(), |input| {
        let (epochs, proof) = (knowing(parse(&input["known"])), parse::<Proof>(&input["proof"]));
        proof.rests_on(&epochs)?.iter().try_for_each(|certificate| certificate.verify(&epochs))
    });
}
