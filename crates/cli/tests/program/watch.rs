//! The back office: being told of payments, and finding one.

use std::fs::File;
use std::future::IntoFuture;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use serde_json::Value;
use tidewater_client::WebhookSecret;

use crate::common::{Folder, Process, eventually, free_ports};
use crate::payout::proxy;

const SECRET: &str = "whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYX";
const PAYMENTS: usize = 40;

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_gets_every_payment_in_order_across_kills_and_a_statement_finds_each() {
    let (folder, port) = (Folder::new(), free_ports(5));
    let (_devnet, _) = folder.devnet(4, port);
    let (validator, follower) = (format!("--api 127.0.0.1:{port}"), format!("--api 127.0.0.1:{}", port + 4));
    folder.ok("keygen account shop.key");
    let shop = folder.ok("address shop.key");
    folder.write("shops.csv", format!("Name;Address\r\nBo;{shop}\r\n"));
    folder.write("secret", SECRET);
    folder.write(
        "lines.csv",
        String::from_iter((0..PAYMENTS).map(|n| format!("{shop},{},=INV{n}\n", 1000 + n))),
    );

    // It refuses every fourth message, and keeps the payments of the others.
    let (taken, secret) =
        (Arc::new(Mutex::new((0, Vec::<Value>::new()))), SECRET.parse::<WebhookSecret>().unwrap());
    let ours = taken.clone();
    let hook = async move |headers: HeaderMap, body: Bytes| {
        let [id, time, signature] =
            ["id", "timestamp", "signature"].map(|it| headers[format!("webhook-{it}")].to_str().unwrap());
        assert_eq!(signature, secret.sign(id, time.parse().unwrap(), &body));
        let (messages, payments) = &mut *ours.lock();
        *messages += 1;
        if *messages % 4 == 0 {
            return StatusCode::BAD_GATEWAY;
        }
        payments
            .extend(serde_json::from_slice::<Value>(&body).unwrap()["payments"].as_array().unwrap().clone());
        StatusCode::NO_CONTENT
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/paid/?key=1", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/paid/", axum::routing::post(hook))).into_future(),
    );
    let command =
        format!("watch shops.csv {follower} --cursor cursor --webhook {url} --secret secret --batch 2");
    let distinct = || {
        let mut ids = Vec::new();
        for payment in &taken.lock().1 {
            let id = payment["id"].as_str().unwrap().to_owned();
            ids.extend((!ids.contains(&id)).then_some(id));
        }
        ids
    };

    let first = folder.spawn(&command, "watch.log");
    eventually("it has a cursor", || folder.path("cursor").exists());
    folder.fails(&command, &["another `tidewater watch`"]);
    drop(first);
    folder.ok(&folder.with_id(&format!("pay lines.csv --key alice.key --journal journal {validator}")));
    for count in [7, 15, 28, PAYMENTS] {
        let _killed = folder.spawn(&command, "watch.log");
        eventually("more arrive", || distinct().len() >= count);
    }
    folder.fails(&format!("watch shops.csv {validator}"), &["Name a follower"]);

    // A power cut has left half a line in the file that it appends to.
    folder.write("payments.jsonl", r#"{"id":"#);
    let file = std::fs::File::options().append(true).open(folder.path("payments.jsonl")).unwrap();
    let mut appending = folder.command(&format!("watch shops.csv {follower} --from 1 --json"));
    let _appending = Process(appending.stdout(file).spawn().unwrap());
    let whole = || folder.read("payments.jsonl").lines().flat_map(serde_json::from_str::<Value>).count();
    eventually("each payment has a line of its own", || whole() == PAYMENTS);

    let statement = |options: &str| {
        let csv = folder.ok(&format!("statement {shop} {follower} --csv {options}"));
        Vec::from_iter(csv.lines().skip(1).map(|row| Vec::from_iter(row.split(',').map(str::to_owned))))
    };
    let all = statement("");
    assert_eq!(Vec::from_iter(all.iter().map(|row| row[3].clone())), distinct());
    all.iter().fold(0, |before, row| {
        let balance = before + row[5].parse::<u64>().unwrap();
        assert_eq!(row[6], balance.to_string());
        balance
    });
    assert!(statement("--newest").iter().eq(all.iter().rev()));
    assert!(statement("--newest 3").iter().eq(all.iter().rev().take(3)));
    let newest = folder.ok(&format!("statement {shop} {follower} --newest 3 --json"));
    folder.write("newest.json", &newest);
    folder.ok("verify newest.json --kind statement");
    let lines = Vec::from_iter(newest.lines());
    folder.write("shuffled.json", [lines[1], lines[0], lines[2]].join("\n"));
    folder.fails("verify shuffled.json --kind statement", &["out of order"]);
    assert!(statement("--reference =INV7").iter().eq([all.iter().find(|row| row[7] == "'=INV7").unwrap()]));
    let last = &all[PAYMENTS - 1][2];
    let (before, since) = (statement(&format!("--until {last}")), statement(&format!("--since {last}")));
    assert!(!since.is_empty() && [before, since].concat() == all);
    assert!(statement("--since 9999-01-01").is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_is_too_large_for_the_webhook_comes_in_parts() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    folder.ok("keygen account shop.key");
    let shop = folder.ok("address shop.key");
    folder.write("shops.csv", &shop);
    folder.write("secret", SECRET);
    folder.write("lines.csv", format!("{shop},1000\n").repeat(PAYMENTS));
    folder.ok(&folder.with_id(&format!("pay lines.csv --key alice.key --journal j --api 127.0.0.1:{port}")));

    let taken = Arc::new(Mutex::new(Vec::new()));
    let ours = taken.clone();
    let hook = async move |body: Bytes| {
        let message = serde_json::from_slice::<Value>(&body).unwrap();
        ours.lock().extend(message["payments"].as_array().unwrap().iter().map(|it| it["id"].clone()));
    };
    let server = axum::Router::new()
        .route("/", axum::routing::post(hook))
        .layer(axum::extract::DefaultBodyLimit::max(10_000));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options =
        format!("--api 127.0.0.1:{} --webhook http://{}/", port + 1, listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, server).into_future());
    let mut watch =
        folder.spawn(&format!("watch shops.csv --from 1 --cursor c --secret secret {options}"), "watch.log");
    eventually("all arrive", || {
        assert!(
            watch.0.try_wait().unwrap().is_none() && !folder.read("watch.log").contains("HTTP 413"),
            "{}",
            folder.read("watch.log")
        );
        taken.lock().len() >= PAYMENTS
    });
    let statement = folder.ok(&format!("statement {shop} --api 127.0.0.1:{} --csv", port + 1));
    assert_eq!(
        *taken.lock(),
        Vec::from_iter(statement.lines().skip(1).map(|row| row.split(',').nth(3).unwrap()))
    );
}

#[test]
fn a_watch_misses_no_payment_while_it_waits_for_a_silent_follower() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    let (shop, follower) = (folder.account("shop"), format!("127.0.0.1:{}", port + 1));
    folder.write("shops.csv", &shop);
    eventually("the follower serves", || folder.run(&format!("status --api {follower}")).status.success());
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let nodes = format!("{follower},127.0.0.1:{port},{}", silent.local_addr().unwrap());
    let mut watch = folder.command(&format!("watch shops.csv --api {nodes}"));
    let _watch = Process(watch.stdout(std::fs::File::create(folder.path("told")).unwrap()).spawn().unwrap());
    let _asked = silent.accept().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    folder.ok(&format!("transfer --key alice.key --to {shop} --amount 777 --api 127.0.0.1:{port}"));
    eventually("it is told", || folder.read("told").contains("777 from"));
}

#[test]
fn a_first_watch_delivers_what_is_paid_before_any_follower_answers_though_it_is_killed_meanwhile() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    let (shop, follower) = (folder.account("shop"), format!("127.0.0.1:{}", port + 1));
    folder.write("shops.csv", &shop);
    eventually("the follower serves", || folder.run(&format!("status --api {follower}")).status.success());
    let is_up = Arc::new(AtomicBool::new(false));
    let answers = is_up.clone();
    let late = proxy(&follower, move |_| (!answers.load(SeqCst)).then(|| (502, String::new())));
    let watch = |cursor: &str| {
        let mut watch = folder.command(&format!("watch shops.csv --cursor {cursor} --api {late}"));
        let [told, log] =
            ["told", "log"].map(|it| File::create(folder.path(&format!("{cursor}.{it}"))).unwrap());
        Process(watch.stdout(told).stderr(log).spawn().unwrap())
    };
    let (_kept, killed) = (watch("kept"), watch("killed"));
    eventually("both have asked in vain", || {
        ["kept.log", "killed.log"].iter().all(|it| !folder.read(it).is_empty())
    });
    drop(killed);
    for amount in [777, 888, 999] {
        folder.ok(&format!("transfer --key alice.key --to {shop} --amount {amount} --api 127.0.0.1:{port}"));
    }
    is_up.store(true, SeqCst);
    let _again = watch("killed");
    for name in ["kept.told", "killed.told"] {
        eventually("it is told", || folder.read(name).contains("999 from"));
        assert!(folder.read(name).contains("777 from"), "{name}");
    }
    assert!(!folder.path("killed.started").exists());
}

#[test]
fn a_first_watch_that_has_to_wait_delivers_nothing_from_before_its_start() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    let (shop, follower) = (folder.account("shop"), format!("127.0.0.1:{}", port + 1));
    folder.write("shops.csv", &shop);
    let pay = |amount| {
        folder.ok(&format!("transfer --key alice.key --to {shop} --amount {amount} --api 127.0.0.1:{port}"))
    };
    eventually("the follower serves", || folder.run(&format!("status --api {follower}")).status.success());
    let is_up = Arc::new(AtomicBool::new(false));
    let answers = is_up.clone();
    let late = proxy(&follower, move |_| (!answers.load(SeqCst)).then(|| (502, String::new())));
    pay(555);
    // A follower may trail, and the start is then in doubt by as much.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let mut watch = folder.command(&format!("watch shops.csv --cursor cursor --api {late}"));
    let _watch = Process(watch.stdout(File::create(folder.path("told")).unwrap()).spawn().unwrap());
    eventually("it has started", || folder.path("cursor.started").exists());
    pay(777);
    std::thread::sleep(std::time::Duration::from_secs(7));
    is_up.store(true, SeqCst);
    eventually("it is told", || folder.read("told").contains("777 from"));
    assert!(!folder.read("told").contains("555 from"), "it has delivered an earlier payment");
}

#[test]
fn a_cursor_that_is_ahead_of_the_chain_is_refused() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, _) = folder.devnet(1, port);
    folder.write("shops.csv", folder.account("shop"));
    folder.write("cursor", serde_json::json!({ "chain_id": folder.chain_id(), "next": "1000000.0" }));
    let mut watch =
        folder.spawn(&format!("watch shops.csv --cursor cursor --api 127.0.0.1:{}", port + 1), "log");
    eventually("it ends", || watch.0.try_wait().unwrap().is_some());
    assert!(folder.read("log").contains("payments would be skipped"), "{}", folder.read("log"));
}
