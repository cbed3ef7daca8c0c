//! The program and the Rust client against the cases of `docs/vectors.json` that every client must refuse.

use std::fs;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use serde_json::{Value, from_value, json};
use tidewater_api::FinalBlock;
use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{
    AccountKey, Address, Announcement, Chain, EpochChangeProof, Payment, Receipt, Reference, Transfer,
};
use tidewater_client::{Client, Endpoint, Epochs, Error, MemoryError, ProvenBlock, attach, parse_reference};

use crate::common::{Folder, free_ports};

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../../docs/vectors.json")).unwrap());

/// How `verify` ends if all that is wrong with a proof is that the founders have retired.
const UNTIED: i32 = 5;

fn cases(name: &str) -> impl Iterator<Item = Value> {
    VECTORS[name].as_array().unwrap().iter().cloned()
}

fn founders() -> Chain {
    Chain::reopen(from_value(VECTORS["genesis"].clone()).unwrap()).unwrap()
}

fn first_change() -> EpochChangeProof {
    from_value(VECTORS["epochs"][1]["proof"].clone()).unwrap()
}

/// A reader that knows the first change.
fn reader() -> (Folder, Arc<Chain>) {
    let (folder, chain) = (Folder::new(), founders());
    chain.extend(first_change()).unwrap();
    folder.write("genesis.json", &VECTORS["genesis"]);
    fs::write(folder.path("epochs.bin"), chain.epochs_file()).unwrap();
    (folder, chain.into())
}

#[tokio::test]
async fn nothing_is_signed_or_sent_to_an_address_that_has_no_key_or_needs_none() {
    let (folder, chain) = reader();
    let client = Client::new(chain.clone(), Vec::new());
    folder.account("shop");
    for case in cases("unsafe_transfers") {
        let transfer @ Transfer { payment, signature } = from_value(case.clone()).unwrap();
        let signed = client.sign(&account_key(0), payment.receiver, 1, payment.reference).await;
        assert!(matches!(signed, Err(Error::Invalid(_))), "{signed:?}");
        assert!(matches!(client.submit(&transfer).await, Err(Error::Invalid(_))));
        assert!(matches!(client.submit_batch(&[transfer]).await[..], [Err(Error::Invalid(_))]));
        assert!(attach(&chain, payment, signature).is_err());

        folder.write("signed.json", &case);
        folder.write("payment.json", &case["payment"]);
        folder.write("signature", signature);
        let order = format!("--key shop.key --to {} --amount 1", payment.receiver);
        for command in [
            &format!("transfer {order}"),
            &format!("sign {order} --expires 9"),
            "attach payment.json --signature signature",
            "submit signed.json --api 127.0.0.1:1",
        ] {
            let said = String::from_utf8(folder.run(command).stderr).unwrap();
            assert!(said.contains("ask the receiver"), "{command}: {said}");
        }
    }
}

#[tokio::test]
async fn submit_gives_the_receipt_of_a_transfer_that_was_paid_to_an_address_with_no_key() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, api) = (folder.devnet(1, port), format!("127.0.0.1:{port}"));
    let key = AccountKey::from_seed(&tidewater_node::read_seed(&folder.path("alice.key")).unwrap());
    let (node, mut receiver) = (api.parse::<Endpoint>().unwrap(), Address([0; 32]));
    receiver.0[0] = 2;
    let expires = node.status().await.unwrap().height + 200;
    let payment =
        Payment { sender: key.address(), receiver, amount: 5000, reference: Reference([1; 16]), expires };
    let transfer = key.sign(&folder.chain_id(), payment);
    folder.write("signed.json", json!(transfer));
    let submit = format!("submit signed.json --receipt paid.json --api {api}");
    let said = String::from_utf8(folder.run(&submit).stderr).unwrap();
    assert!(said.contains("Nobody could spend") && !said.contains("unsafe_receiver"), "{said}");
    node.submit(&transfer, Duration::from_secs(60)).await.unwrap();
    folder.ok(&submit);
    folder.ok("verify paid.json");
}

#[test]
fn a_reference_is_read_as_every_client_reads_it() {
    for case in cases("references") {
        assert_eq!(json!(parse_reference(case["text"].as_str().unwrap()).ok()), case["reference"], "{case}");
    }
}

#[test]
fn a_whole_block_of_retired_keys_holds_no_transfer_that_their_receipt_could_not() {
    let (folder, chain) = reader();
    let before_the_boundary = &tidewater_chain::AsOf::genesis(&*chain);
    for case in cases("epoch_receipts") {
        let receipt: Receipt = from_value(case["input"].clone()).unwrap();
        let block = FinalBlock { proof: receipt.block.clone(), transfers: Some(vec![receipt.transfer]) };
        for (kind, file) in
            [("receipt", json!(receipt)), ("statement", json!(receipt)), ("block", json!(block))]
        {
            folder.write("proof.json", file);
            let output = folder.run(&format!("verify proof.json --kind {kind}"));
            let expected = if case["valid"] == true { UNTIED } else { 1 };
            assert_eq!(output.status.code(), Some(expected), "{kind}: {output:?}");
        }
        assert_eq!(receipt.verify(before_the_boundary).is_ok(), case["valid"]);
        assert_eq!(
            ProvenBlock::check(block, receipt.block.header.height, before_the_boundary).is_ok(),
            case["valid"]
        );
    }
}

/// Two receipts put different transfers in one place. Nothing that an offline reader has tells which is forged.
#[test]
fn retired_keys_cannot_forge_a_receipt_of_their_own_time_for_an_offline_reader() {
    let ((folder, _), test) = (reader(), TestChain { chain: founders().into(), allocations: Vec::new() });
    let status = |amount| {
        let mut receipt: Receipt = from_value(VECTORS["epoch_receipts"][0]["input"].clone()).unwrap();
        receipt.transfer = test.transfer(0, 1, amount, 0, receipt.block.header.height);
        receipt.block.header.root = receipt.transfer.leaf();
        receipt.block.finality = test.finality(receipt.block.header.id(&test.chain.id()));
        folder.write("paid.json", json!(receipt));
        folder.run("verify paid.json").status.code()
    };
    assert_eq!([5, 5_000].map(status), [Some(UNTIED); 2]);
}

fn rival_file() -> Vec<u8> {
    const_hex::decode(VECTORS["rival_epochs_file"].as_str().unwrap()).unwrap()
}

#[test]
fn a_chain_that_was_shown_a_rival_change_verifies_no_receipt() {
    let (chain, receipt) =
        (reader().1, from_value::<Receipt>(VECTORS["receipts"][0]["input"].clone()).unwrap());
    let verdict = || receipt.verify(&tidewater_chain::AsOf::genesis(&*chain));
    verdict().unwrap();
    chain.read_epochs(&rival_file(), None).unwrap_err();
    verdict().unwrap_err();
}

#[test]
fn a_rival_change_in_a_file_stops_later_runs_even_if_its_proof_cannot_be_saved() {
    for can_save in [true, false] {
        let (folder, chain) = reader();
        let kept = folder.path(&format!("state/tidewater/{}.epochs", chain.id()));
        fs::create_dir_all(kept.parent().unwrap()).unwrap();
        fs::rename(folder.path("epochs.bin"), &kept).unwrap();
        if !can_save {
            fs::create_dir(kept.with_added_extension("rival.draft")).unwrap();
        }
        fs::write(folder.path("rival.bin"), rival_file()).unwrap();
        folder.write("paid.json", &VECTORS["receipts"][0]["input"]);
        // A rival is a worse answer than that, and comes first.
        let passes = |options: &str| {
            let mut command = folder.command(format!("verify paid.json {options}").trim());
            command.env("XDG_STATE_HOME", folder.path("state")).output().unwrap().status.code()
                == Some(UNTIED)
        };
        let trusting = format!("--trusted-hash {}", chain.latest_epoch().hash);
        assert!(!passes(&format!("--epochs rival.bin {trusting}")) && passes(""), "the hash rules it out");
        assert!(!passes("--epochs rival.bin"));
        assert!(!passes(""), "the rival is forgotten");
        assert!(!can_save || passes(&trusting));
    }
}

#[test]
fn a_rival_change_stops_later_readers_though_no_file_can_be_made_beside_the_epochs() {
    let start = |(folder, chain): (Folder, _)| {
        (Epochs::new(chain).remembered_in(folder.path("genesis.json/kept")), folder)
    };
    let (first, folder) = start(reader());
    let first = first.unwrap();
    assert!(first.read(&rival_file()).is_err() && first.rival().is_some());
    let Err(MemoryError::LostRival(mark)) = start((folder, reader().1)).0 else {
        panic!("the rival is forgotten")
    };
    fs::remove_file(mark).unwrap();
}

#[test]
fn a_damaged_earlier_signature_in_the_remembered_epochs_is_noticed() {
    let (folder, mut first) = (Folder::new(), first_change());
    let second: EpochChangeProof = from_value(VECTORS["epochs"][2]["proof"].clone()).unwrap();
    let other: Receipt = from_value(VECTORS["receipts"][0]["input"].clone()).unwrap();
    fs::write(folder.path("kept"), founders().epochs_file_of([&first, &second])).unwrap();
    Epochs::new(founders().into()).remembered_in(folder.path("kept")).unwrap();
    let Announcement::Reconfiguration(block) = &mut first.block else { panic!("it has no block") };
    block.finality = other.block.finality;
    fs::write(folder.path("kept"), founders().epochs_file_of([&first, &second])).unwrap();
    let reader = Epochs::new(founders().into()).remembered_in(folder.path("kept"));
    assert!(reader.is_err(), "the damage is not noticed");
}

#[test]
#[should_panic(expected = "it outlasts its timeout")]
fn a_timeout_of_a_second_bounds_the_wait_for_a_height() {
    let (folder, silent) = (reader().0, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let ([_, to], api) = (["shop", "to"].map(|name| folder.account(name)), silent.local_addr().unwrap());
    let began = std::time::Instant::now();
    folder.fails(
        &format!("transfer --key shop.key --to {to} --amount 1 --api {api} --timeout 1"),
        &["--timeout"],
    );
    assert!(began.elapsed().as_secs() < 4, "it outlasts its timeout");
}
