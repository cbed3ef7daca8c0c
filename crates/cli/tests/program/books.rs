//! What a merchant's programs are told of a payment is enough to keep its books.

use serde_json::Value;

use crate::common::{Folder, eventually, free_ports};

/// Its bytes are printable text too.
const UUID: &str = "e2b6aa44-4a58-41c6-ab79-5839532d2f4b";

/// What `watch` says of the first `count` payments of `address`.
pub(crate) fn watched(folder: &Folder, address: &str, api: &str, count: usize) -> Vec<Value> {
    folder.write("list.csv", address);
    let mut watch = folder.command(&format!("watch list.csv --from 1 --json {api}"));
    let file = std::fs::File::create(folder.path("payments")).unwrap();
    let _watch = crate::common::Process(watch.stdout(file).spawn().unwrap());
    let read = || Vec::from_iter(folder.read("payments").lines().flat_map(serde_json::from_str::<Value>));
    eventually("all are printed", || read().len() == count);
    read()
}

#[test]
fn books_kept_from_watch_alone_agree_with_the_balance_through_fees_mints_and_burns() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let [bank, fees, shop] = ["bank", "fees", "shop"].map(|name| folder.account(name));
    let rules = format!("--fee 3 --max-fee 3 --fee-account {fees} --issuer {bank} --max-supply 2000005000");
    let (_devnet, _) = folder.devnet_with(1, port, &rules);
    let api = format!("--api 127.0.0.1:{}", port + 1);
    let bob = folder.ok("address bob.key");
    let payments = [
        ("bank", &shop, 900),
        ("alice", &shop, 70),
        ("shop", &bob, 200),
        ("shop", &shop, 5),
        ("shop", &bank, 60),
    ];
    for (key, to, amount) in payments {
        folder.ok(&format!("transfer --key {key}.key --to {to} --amount {amount} {api}"));
    }

    let told = watched(&folder, &shop, &api, payments.len());
    let sum = |field: &str, when: &str| -> i64 {
        let amount = |it: &Value| it[field].as_str().expect("it is told").parse::<i64>().unwrap();
        told.iter().filter(|it| it[when] == true).map(amount).sum()
    };
    let books = sum("amount", "incoming") - sum("amount", "outgoing") - sum("fee", "outgoing");
    assert_eq!(folder.json(&format!("balance {shop} {api}"))["balance"], books.to_string());
    assert_eq!([sum("amount", "minted"), sum("amount", "burned"), sum("fee", "minted")], [900, 60, 0]);
}

#[test]
fn a_reference_has_one_form_for_programs_and_a_uuid_is_never_taken_for_text() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let shop = folder.account("shop");
    let (_devnet, _) = folder.devnet(1, port);
    let api = format!("--api 127.0.0.1:{}", port + 1);
    for reference in [UUID, "INV-6"] {
        folder
            .ok(&format!("transfer --key alice.key --to {shop} --amount 5000 --reference {reference} {api}"));
    }
    let hex = [UUID.replace('-', ""), format!("{:0<32}", "494e562d36")];

    let told = watched(&folder, &shop, &api, 2);
    assert_eq!([0, 1].map(|at| told[at]["reference"].as_str()), [Some(&*hex[0]), Some("INV-6")]);
    assert_eq!([0, 1].map(|at| told[at]["reference_hex"].as_str()), [0, 1].map(|at| Some(&*hex[at])));
    let statement = folder.ok(&format!("statement {shop} --csv {api}"));
    let last_cells = Vec::from_iter(statement.lines().flat_map(|row| row.rsplit(',').next()));
    assert_eq!(last_cells, ["reference_hex", &format!("'{}", hex[0]), &format!("'{}", hex[1])]);
}
