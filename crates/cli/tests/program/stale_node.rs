//! Commands whose only node has stopped following the chain, or is not there.

use crate::chain::Chain;
use crate::common::{Folder, eventually, free_ports};

#[test]
fn a_follower_that_has_lost_its_sources_ends_no_export_and_names_no_present_epoch() {
    let mut chain = Chain::launched(1);
    let api = format!("--api 127.0.0.1:{}", free_ports(1));
    let follow = format!("follow --data-dir follower {api} --sources 127.0.0.1:{}", chain.port(0));
    let _follower = chain.folder.spawn(&follow, "follower.log");
    let export = format!("export-blocks early --heights 1-64 {api}");
    eventually("it has a whole file", || {
        chain.folder.run(&export).status.success()
            && chain.folder.run("check-blocks early --heights 1-64").status.success()
    });
    assert_eq!(chain.folder.json(&format!("epochs {api}"))["epoch"], 0);
    chain.kill(0..1);

    let folder = &chain.folder;
    folder.fails(&format!("export-blocks cold {api}"), &["later blocks may be missing"]);
    folder.ok("check-blocks cold --heights 1-64");
    assert!(folder.json(&format!("epochs {api}"))["trusted_hash"].is_null());
    assert_eq!(folder.json(&format!("export-blocks part --heights 1-50 {api}"))["last_height"], 64);
    folder
        .fails(&format!("export-blocks none --heights 1-50 --api 127.0.0.1:{}", chain.port(0)), &["block 1"]);
}

#[test]
fn a_true_receipt_with_a_field_of_its_owners_is_not_called_forged() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    let (api, bob) = (format!("--api 127.0.0.1:{port}"), folder.ok("address bob.key"));
    folder.ok(&format!("transfer --key alice.key --to {bob} --amount 500 --receipt paid.json {api}"));
    folder.write("paid.json", folder.read("paid.json").replacen('{', "{\"order\": 7,", 1));
    let output = folder.run(&format!("renew paid.json --json {api}"));
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(said.contains("\"failed\"") && said.contains("order") && !said.contains("forged"), "{said}");
}

#[test]
fn a_true_answer_whose_path_names_another_account_is_not_called_forged() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    let (api, bob) = (format!("--api 127.0.0.1:{port}"), folder.ok("address bob.key"));
    folder.ok("keygen account customer.key");
    let path = format!("{}.json", folder.ok("address customer.key"));
    let pay = format!("transfer --key alice.key --to {bob} --amount 500 --receipt {path} --json {api}");
    folder.write("paid.json", folder.ok(&pay));
    let output = folder.run(&format!("renew paid.json --json {api}"));
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(said.contains("\"failed\"") && said.contains("no part") && !said.contains("forged"), "{said}");
    folder.fails("verify paid.json", &["no part in the transfer"]);
}

/// A known issue.
#[test]
#[should_panic(expected = "it made a request from an old height")]
fn a_follower_that_has_lost_its_sources_makes_no_request() {
    let mut chain = Chain::launched(1);
    let api = format!("--api 127.0.0.1:{}", free_ports(1));
    let follow = format!("follow --data-dir follower {api} --sources 127.0.0.1:{}", chain.port(0));
    let _follower = chain.folder.spawn(&follow, "follower.log");
    let request = format!("request --to {} --amount 5 {api}", chain.folder.ok("address shop.key"));
    eventually("it makes a request", || chain.folder.run(&request).status.success());
    chain.kill(0..1);
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(!chain.folder.run(&request).status.success(), "it made a request from an old height");
}
