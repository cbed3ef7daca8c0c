//! A follower of real validators, which is killed again and again.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use tidewater_api::{Code, Position};
use tidewater_chain::{AccountKey, Chain, Reference};
use tidewater_client::{Client, Endpoint};

use crate::common::{Folder, eventually, free_ports, signal};

const ROUNDS: u8 = 6;

#[tokio::test]
async fn payments_through_a_follower_outlast_its_deaths_and_its_sources() {
    let (folder, port) = (Folder::new(), free_ports(5));
    let (_devnet, ready) = folder.devnet(4, port);
    let chain = Arc::new(Chain::from_json(folder.read("genesis.json").as_bytes()).unwrap());
    let sources = (port..port + 4).map(|port| format!("127.0.0.1:{port}")).collect::<Vec<_>>().join(",");
    let api = format!("127.0.0.1:{}", port + 5);
    let start =
        || folder.spawn(&format!("follow --data-dir mine --api {api} --sources {sources}"), "mine.log");
    let client = Client::new(chain, vec![api.parse().unwrap()]);
    let key = AccountKey::from_seed(&tidewater_node::read_seed(&folder.path("bob.key")).unwrap());
    let alice = folder.ok("address alice.key").parse().unwrap();

    let (mut pages, mut follower) = (client.statements(alice, Position::default()), start());
    let mut paid = vec![serde_json::from_value(ready["receipt"]["transfer"].clone()).unwrap()];
    for round in 0..ROUNDS {
        eventually("it is healthy", || folder.run(&format!("status --api {api}")).status.success());
        match round {
            2 => signal(ready["pids"][0].as_u64().unwrap(), Signal::STOP),
            4 => signal(ready["pids"][0].as_u64().unwrap(), Signal::KILL),
            _ => {}
        }
        let transfer = client.sign(&key, alice, 1, Reference([round; 16])).await.unwrap();
        // It dies at another point of the transfer's way each time.
        let _ =
            tokio::time::timeout(Duration::from_millis(150) * round.into(), client.submit(&transfer)).await;
        drop(follower);
        follower = start();
        paid.push(client.submit(&transfer).await.unwrap().transfer);
    }
    let mut listed = Vec::new();
    while listed.len() < paid.len() {
        listed.extend(pages.next().await.into_iter().flat_map(|page| page.transfers).map(|it| it.transfer));
    }
    assert_eq!(listed, paid);
    assert_eq!(client.balance(&alice).await.unwrap().balance, 1_000_000_000 - 100 + u64::from(ROUNDS));
    assert_eq!(folder.ok(&format!("statement {alice} --api {api}")).lines().count(), paid.len());
    let told = String::from_utf8(folder.run(&format!("statement {alice} --api {api}")).stderr).unwrap();
    assert!(told.contains("That is all up to height"), "{told}");
    folder.write("statement.json", folder.ok(&format!("statement {alice} --api {api} --json")));
    assert_eq!(
        folder.json("verify statement.json --kind statement")["transfers"].as_array().unwrap().len(),
        paid.len()
    );
    folder.fails(&format!("statement {alice} --api {api} --from 20270108"), &["not a date"]);
    folder.fails(&format!("statement {alice} --api 127.0.0.1:{}", port + 1), &["Name a follower with --api"]);
    assert!(follower.stop(Signal::TERM));

    let validator: Endpoint = format!("127.0.0.1:{}", port + 1).parse().unwrap();
    assert_eq!(
        validator.statement(&alice, Position::default()).await.unwrap_err().code(),
        Some(Code::NotFound)
    );
    folder.fails(
        &format!("follow --data-dir validator-0/data --api {api} --sources {sources}"),
        &["a validator's"],
    );
}

/// The questions wait in the sockets, beside word of the chain that is as old as the pause.
#[test]
fn after_a_long_pause_no_node_gives_an_old_balance() {
    let (folder, port) = (Folder::new(), free_ports(5));
    let (_devnet, ready) = folder.devnet(4, port);
    let ask = |port: u16, path: &str| {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        socket
    };
    let answer = |socket: TcpStream| {
        let text = std::io::read_to_string(socket).unwrap();
        serde_json::from_str::<serde_json::Value>(text.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    let account = format!("/v1/accounts/{}", folder.ok("address alice.key"));
    let pids = [&ready["pids"][0], &ready["follower"]["pid"]].map(|pid| pid.as_u64().unwrap());
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    std::thread::sleep(Duration::from_secs(11));
    let mut reached = None;
    eventually("another gives a balance", || {
        reached = answer(ask(port + 1, &account))["height"].as_u64();
        reached.is_some()
    });
    let questions = [port, port + 4].map(|port| ask(port, &account));
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    for body in questions.map(answer) {
        assert!(body["code"] == "catching_up" || body["height"].as_u64() >= reached, "{body}");
    }
}

#[test]
fn a_follower_logs_that_it_checks_signatures_with_the_library_alone() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let _devnet = folder.devnet(1, port);
    let follow = format!(
        "follow --portable-signatures --data-dir mine --api 127.0.0.1:{} --sources 127.0.0.1:{port}",
        port + 2
    );
    let _follower = folder.spawn(&follow, "follower.log");
    let started = || {
        let log = folder.read("follower.log");
        log.split_inclusive('\n').find(|it| it.contains("started") && it.ends_with('\n')).map(str::to_owned)
    };
    eventually("a start", || started().is_some());
    assert!(started().unwrap().contains(r#"signatures="portable""#), "{:?}", started());
}
