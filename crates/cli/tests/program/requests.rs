//! A request is paid once however often it is scanned, and one account tells its customers apart by their tags.

use std::num::NonZeroU64;
use std::sync::Arc;

use serde_json::Value;
use tidewater_chain::{AccountKey, Chain, Hash, PaymentRequest, Reference};
use tidewater_client::{Client, Error};

use crate::books::watched;
use crate::common::{Folder, Process, eventually, free_ports};
use crate::payout::{balance, get, problem, proxy};

/// A chain whose one validator and follower run, and an empty account there.
struct Shop {
    _devnet: Process,
    folder: Folder,
    follower: String,
    address: String,
}

impl Shop {
    fn new(options: &str) -> Self {
        let (folder, port) = (Folder::new(), free_ports(2));
        let (address, (_devnet, _)) = (folder.account("shop"), folder.devnet_with(1, port, options));
        Self { _devnet, folder, follower: format!("127.0.0.1:{}", port + 1), address }
    }

    fn asking(&self, command: &str) -> String {
        format!("{command} --api {}", self.follower)
    }

    fn request(&self) -> String {
        self.folder.ok(&self.asking(&format!("request --to {} --amount 250", self.address)))
    }

    fn scan(&self, request: impl std::fmt::Display) -> String {
        self.asking(&format!("transfer --key alice.key --request {request}"))
    }

    fn height(&self) -> u64 {
        serde_json::from_str::<Value>(&get(&self.follower, "/v1/status")).unwrap()["height"].as_u64().unwrap()
    }

    fn takings(&self) -> u64 {
        balance(&self.folder, &self.address, &self.follower)
    }

    fn tagged(&self, tag: u64) -> String {
        self.folder.ok(&format!("address --of {} --tag {tag}", self.address))
    }

    fn library(&self) -> (Client, AccountKey) {
        let chain = Chain::from_json(self.folder.read("genesis.json").as_bytes()).unwrap();
        let seed = tidewater_node::read_seed(&self.folder.path("alice.key")).unwrap();
        (Client::new(Arc::new(chain), vec![self.follower.parse().unwrap()]), AccountKey::from_seed(&seed))
    }
}

#[test]
fn a_request_is_paid_once_by_runs_that_meet_or_come_later_and_its_receipt_pays_no_other() {
    let shop = Shop::new("");
    let (folder, request) = (&shop.folder, shop.request());
    let names = ["", "", "", "--receipt a.json", "--receipt a.json", "--receipt b.json"];
    let runs = names.map(|name| folder.spawn(&format!("{} {name}", shop.scan(&request)), "log"));
    assert_eq!(runs.map(|mut run| run.0.wait().unwrap().code()), [Some(0); 6], "{}", folder.read("log"));
    for name in ["", "--receipt a.json", "--receipt c.json --amount 250"] {
        assert_eq!(folder.json(&format!("{} {name}", shop.scan(&request)))["status"], "final");
    }
    assert_eq!(shop.takings(), 250);

    // A scan that hears no node must not say that it is safe to pay in another way.
    let silent = format!("--api 127.0.0.1:{} --amount 250 --timeout 1", free_ports(1));
    folder
        .unfinished(&format!("transfer --key alice.key --request {request} {silent}"), &["nothing was sent"]);

    let other = shop.request();
    folder.ok(&format!("verify a.json --request {request}"));
    folder.fails(&format!("verify a.json --request {other}"), &["does NOT pay this request"]);
    folder.write("forged.json", folder.read("a.json").replace("\"250\"", "\"251\""));
    folder.fails(
        &format!("verify forged.json --request {}", request.replace("=250&", "=251&")),
        &["NOT valid"],
    );
    folder.unfinished(&format!("{} --receipt a.json", shop.scan(&other)), &["a.json exists"]);
    assert_eq!(shop.takings(), 250);
}

#[test]
fn a_run_that_is_killed_and_loses_its_files_does_not_pay_again() {
    let shop = Shop::new("");
    let (folder, request) = (&shop.folder, shop.request());
    let killed = folder.spawn(&format!("{} --receipt a.json", shop.scan(&request)), "log");
    eventually("it has signed", || folder.path("a.pending.json").exists() || folder.path("a.json").exists());
    drop(killed);
    folder.ok(&format!("{} --receipt a.json", shop.scan(&request)));
    std::fs::remove_file(folder.path("a.json")).unwrap();
    folder.ok(&format!("{} --receipt a.json", shop.scan(&request)));
    assert_eq!(shop.takings(), 250);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_that_another_signature_has_paid_gets_that_receipt() {
    let shop = Shop::new("");
    let (client, key) = shop.library();
    let (receiver, amount) = (shop.address.parse().unwrap(), NonZeroU64::new(250).unwrap());
    let request = client.request(receiver, amount, Reference([7; 16])).await.unwrap();
    let payment = client.prepare_request(key.address(), &request).await.unwrap();
    let marked = key.marked(&Hash::ZERO).sign(&client.chain().id(), payment);
    client.submit(&marked).await.unwrap();

    let receipt = client.pay_request(&key, &request).await.unwrap();
    assert!(receipt.transfer.stands_for(&marked));
    assert_eq!(request.is_paid_by(&receipt, client.chain()), Ok(true));
    shop.folder.ok(&shop.scan(request));
    assert_eq!(shop.takings(), 250);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_of_another_chain_or_amount_or_far_ahead_is_not_signed_and_a_late_one_expires() {
    let shop = Shop::new("");
    let (request, (client, key)): (PaymentRequest, _) = (shop.request().parse().unwrap(), shop.library());
    let foreign = PaymentRequest { chain_id: Hash([7; 32]), ..request };
    let postdated = PaymentRequest { expires: request.expires + 100_000, ..request };
    shop.folder.fails(&shop.scan(foreign), &["another chain", &foreign.chain_id.to_string()]);
    shop.folder.unfinished(&shop.scan(postdated), &["too far ahead"]);
    shop.folder.unfinished(&format!("{} --amount 25", shop.scan(request)), &["is for 250"]);
    for refused in [foreign, postdated] {
        assert!(matches!(client.pay_request(&key, &refused).await, Err(Error::Invalid(_))));
    }

    let late = PaymentRequest { expires: 1, ..request };
    eventually("its height has passed", || shop.height() > 1);
    shop.folder.fails(&shop.scan(late), &["expired at height 1"]);
    assert_eq!(client.pay_request(&key, &late).await, Err(Error::Expired(1)));
    assert_eq!(shop.takings(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_not_called_invalid_by_the_height_of_a_node_that_is_cut_off() {
    let mut chain = crate::chain::Chain::prepare_with(&[1], 0, "--replay-window 32");
    chain.launch();
    let (folder, api) = (&chain.folder, format!("127.0.0.1:{}", chain.port(0)));
    let (old, later) = (get(&api, "/v1/status"), chain.height(0).map(|it| it + 64));
    let cut_off = proxy(&api, move |request| match request.contains("/v1/barrier") {
        true => problem(503, "unavailable"),
        false => request.contains("/v1/status").then(|| (200, old.clone())),
    });
    eventually("the chain goes on", || chain.height(0) > later);
    let request = folder.ok(&format!("request --to {} --amount 250 --api {api}", folder.account("bo")));
    let known = Chain::from_json(folder.read("genesis.json").as_bytes()).unwrap();
    let client = Client::new(Arc::new(known), vec![cut_off.parse().unwrap()]);
    let outcome =
        client.prepare_request(folder.account("cy").parse().unwrap(), &request.parse().unwrap()).await;
    assert!(matches!(outcome, Err(Error::Unanswered(_))), "{outcome:?}");
}

#[test]
fn an_old_unpaid_request_is_proven_to_have_expired_at_a_follower_that_lacks_the_blocks_of_its_life() {
    let mut chain = crate::chain::Chain::prepare_with(&[1], 1, "--replay-window 32");
    chain.launch();
    let (folder, [source, api]) = (&chain.folder, [0, 1].map(|it| format!("127.0.0.1:{}", chain.port(it))));
    let request = folder.json(&format!("request --to {} --amount 250 --api {source}", folder.account("bo")));
    eventually("it is long past", || chain.height(0) > request["expires"].as_u64().map(|it| it + 80));
    let _follower = folder
        .spawn(&format!("follow --from-snapshot --data-dir mine --api {api} --sources {source}"), "log");
    eventually("the follower serves", || folder.run(&format!("status --api {api}")).status.success());
    let uri = request["uri"].as_str().unwrap();
    folder.fails(
        &format!("transfer --key shop.key --request {uri} --timeout 60 --api {api}"),
        &["expired at height"],
    );
}

#[test]
fn equal_withdrawals_to_one_tag_are_each_paid_and_watch_and_statements_tell_the_tags_apart() {
    let shop = Shop::new("");
    let (folder, [ann, bo]) = (&shop.folder, [7, u64::MAX].map(|tag| shop.tagged(tag)));
    let transfer = shop.asking(&format!("transfer --key alice.key --to {ann} --amount 500"));
    let runs = [(); 2].map(|()| folder.spawn(&transfer, "log"));
    assert_eq!(runs.map(|mut run| run.0.wait().unwrap().code()), [Some(0); 2]);
    folder.write("lines.csv", format!("{ann},500\n{ann},500\n{bo},500\n{},500,INV-7\n", shop.address));
    let pay = folder.with_id(&shop.asking("pay lines.csv --key alice.key --journal journal"));
    folder.ok(&pay);
    folder.ok(&pay.replace("--journal journal", "--journal lost"));
    folder.ok(&shop.scan(folder.ok(&shop.asking(&format!("request --to {bo} --amount 500")))));
    assert_eq!(shop.takings(), 3500);
    assert!(folder.read("journal/results.csv").contains(&bo), "a line that is paid anew must keep its tag");

    let tags = |list: &str, count| {
        let told = watched(folder, list, &shop.asking(""), count);
        let mut tags =
            Vec::from_iter(told.iter().map(|it| it["tag"].as_str().unwrap().parse::<u64>().unwrap()));
        tags.sort_unstable();
        tags
    };
    let of_text = u64::from_be_bytes(*b"INV-7\0\0\0");
    assert_eq!(tags(&shop.address, 7), [7, 7, 7, 7, of_text, u64::MAX, u64::MAX]);
    assert_eq!(tags(&bo, 2), [u64::MAX; 2]);
    let statement = folder.ok(&shop.asking(&format!("statement {ann} --csv")));
    let column = Vec::from_iter(statement.lines().flat_map(|row| row.rsplit(',').nth(1)));
    assert_eq!(column, ["tag", "'7", "'7", "'7", "'7"]);

    folder.write("lines.csv", format!("{bo},500\n{ann},500\n{bo},500\n{},500,INV-7\n", shop.address));
    folder.unfinished(&pay.replace("--journal journal", "--journal new"), &["made for other lines"]);
}

#[test]
fn a_picture_takes_the_place_of_an_earlier_one_and_of_no_other_file() {
    let shop = Shop::new("");
    let draw = |file| shop.asking(&format!("request --to {} --amount 250 --svg {file}", shop.address));
    let pictures = [(); 2].map(|()| (shop.folder.ok(&draw("code.svg")), shop.folder.read("code.svg")).1);
    assert_ne!(pictures[0], pictures[1]);

    let key = shop.folder.read("shop.key");
    shop.folder.fails(&draw("shop.key"), &["shop.key", "no picture"]);
    assert_eq!(shop.folder.read("shop.key"), key);
}

#[test]
fn a_tag_is_never_dropped_in_silence() {
    let folder = Folder::new();
    let (shop, port) = (folder.account("shop"), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    let (tagged, api) = (folder.ok("address shop.key --tag 7"), format!("--api 127.0.0.1:{port}"));
    assert_eq!(folder.ok(&format!("address --of {tagged}")), shop);
    let order = format!("--to {tagged} --amount 500 --reference INV-7");
    for command in [
        format!("transfer --key alice.key {api}"),
        format!("request {api}"),
        "sign --key alice.key --expires 9".into(),
    ] {
        folder.fails(&format!("{command} {order}"), &["takes the place of the reference"]);
    }
    let pay = format!("pay lines.csv --key alice.key --journal journal --dry-run {api}");
    folder.write("lines.csv", format!("{tagged},500,INV-7\n"));
    folder.fails(&pay, &["line 1", "has a tag"]);
    folder.write("lines.csv", format!("address,tag,amount\n{shop},7,500\n"));
    folder.fails(&pay, &["line 2", "may be a tag"]);
    folder.fails(&format!("balance {tagged} {api}"), &["has a tag"]);
    folder.write("balances.csv", format!("{tagged},500\n"));
    folder.validator_key("v.key");
    folder.write("v.json", folder.ok("entry --key v.key --name v --address 127.0.0.1:9"));
    folder.fails("genesis --name harbour --balances balances.csv v.json=1", &["line 1", "has a tag"]);
}
