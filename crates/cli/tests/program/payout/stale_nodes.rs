//! What is read before signing, from a URL that answers only in part.

use super::{Rent, proxy, status};
use crate::common::{Folder, eventually, free_ports};

/// Only a status tells of a pending change of the fee.
#[test]
fn a_dry_run_quotes_no_fee_while_every_status_is_from_a_node_that_is_far_behind() {
    let rent = Rent::with(8, "");
    let (folder, api) = (&rent.chain.folder, rent.api.clone());
    let mut old: serde_json::Value = serde_json::from_str(&status(&api)).unwrap();
    old["height"] = 0.into();
    eventually("a replay window has passed", || rent.height() > 9);
    let mixed = proxy(&api, move |request| request.contains("/v1/status").then(|| (200, old.to_string())));
    let pay = |api: &str| format!("{} --dry-run", Rent::unnamed("j", api));
    folder.ok(&pay(&api));
    let output = folder.run(&pay(&mixed));
    let is_named = String::from_utf8_lossy(&output.stderr).contains("has come only to height 0");
    assert!(!output.status.success() && is_named, "{output:?}");
}

#[test]
fn the_timeout_bounds_the_balance_of_a_transfer_of_everything() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, shop) = (folder.devnet(1, port), folder.account("shop"));
    let api = proxy(&format!("127.0.0.1:{port}"), |request| {
        while request.contains("/v1/accounts/") {
            std::thread::park();
        }
        None
    });
    let sweep = format!("transfer --all --key alice.key --to {shop} --timeout 1 --api {api}");
    folder.fails(&sweep, &["nothing was sent within --timeout"]);
}
