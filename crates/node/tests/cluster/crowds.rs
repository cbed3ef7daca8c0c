//! Clients that hold connections open must not shut others out.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use axum::body::Body;
use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_api::{StreamEvent, write_line};
use tidewater_chain::{Parameters, SnapshotCertificate};
use tokio::sync::watch;

use crate::harness::Cluster;

#[tokio::test]
async fn silent_streams_shut_out_no_other() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let cluster = Cluster::running(1).await;
    let open_silent = |_| {
        let mut socket = TcpStream::connect(cluster.node(0).api_address()).unwrap();
        socket.write_all(b"GET /v1/blocks?from=1000000000 HTTP/1.1\r\nhost: x\r\n\r\n").unwrap();
        let status = BufReader::new(&socket).lines().next().unwrap().unwrap();
        assert_eq!(status, "HTTP/1.1 200 OK");
        socket
    };
    let _silent: Vec<_> = (0..1024).map(open_silent).collect();

    for path in ["/v1/events", "/v1/blocks?from=1"] {
        assert_eq!(cluster.open(0, "GET", path, Body::empty()).await.status(), 200, "{path}");
    }
    let line = serde_json::to_vec(&cluster.transfer(0, 0, 1).await).unwrap();
    let events: Vec<StreamEvent> = cluster.send(0, "POST", "/v1/transfers/stream", line).await.lines();
    assert!(events.iter().any(|event| matches!(event, StreamEvent::Final(_))), "{events:?}");
}

/// The copies keep their seats for as long as the stall lasts.
#[tokio::test]
async fn copies_of_a_pending_transfer_shut_out_no_other() {
    submit_beside_copies("/v1/transfers?wait_ms=10000").await;
}

#[tokio::test]
#[ignore = "timed, so run it on an idle machine; the server's `crowds` has it on a paused clock"]
async fn in_a_stall_and_beside_copies_a_verdict_comes_within_500_ms() {
    submit_beside_copies("/v1/transfers?wait_ms=0").await;
}

async fn submit_beside_copies(path: &str) {
    // In a stall it stays pending.
    let mut cluster = Cluster::running(2).await;
    cluster.stop(1);
    let mut line = Vec::new();
    write_line(&cluster.transfer(0, 0, 1).await, &mut line);
    let copies = line.repeat(65_536);
    let send_copies = |_| {
        let mut socket = TcpStream::connect(cluster.node(0).api_address()).unwrap();
        write!(
            socket,
            "POST /v1/transfers/stream HTTP/1.1\r\nhost: x\r\ncontent-length: {}\r\n\r\n",
            copies.len()
        )
        .unwrap();
        // The validator may stop reading.
        socket.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        let _ = socket.write_all(&copies);
        socket
    };
    let _streams: Vec<_> = (0..5).map(send_copies).collect();

    let transfer = serde_json::to_vec(&cluster.transfer(0, 1, 1).await).unwrap();
    assert_eq!(cluster.send(0, "POST", path, transfer).await.0.status(), 202);
}

#[tokio::test]
async fn answers_that_never_change_keep_to_a_share_of_the_line() {
    let mut cluster = Cluster::new(60);
    cluster.configs[0].api_blocks_mb_per_s = 1.try_into().unwrap();
    cluster.start(0);
    for path in ["/v1/genesis", "/v1/validators?min_height=0", "/openapi.json"] {
        let (began, mut bytes) = (Instant::now(), 0);
        while bytes < 400_000 {
            bytes += cluster.get(0, path).await.0.body().len();
        }
        // The share is 250 kB a second. A quarter of a second's worth, and the last answer, leave unpaid for.
        assert!(began.elapsed() > Duration::from_secs(1), "{path}");
    }
}

#[tokio::test]
async fn bare_proofs_and_the_evidence_keep_to_a_share_of_the_line() {
    let mut cluster = Cluster::new(1);
    cluster.configs[0].api_blocks_mb_per_s = 1.try_into().unwrap();
    cluster.start(0);
    cluster.wait_for(0, |status| status.healthy && status.height > 1).await;
    let ask = |path, times| {
        let mut socket = TcpStream::connect(cluster.node(0).api_address()).unwrap();
        let request = format!("GET {path} HTTP/1.1\r\nhost: x\r\n");
        let requests = format!("{request}\r\n").repeat(times - 1) + &request + "connection: close\r\n\r\n";
        socket.write_all(requests.as_bytes()).unwrap();
        std::io::copy(&mut socket, &mut std::io::sink()).unwrap();
    };
    let path = "/v1/blocks/1?transfers=false";
    let (times, began) = (400_000 / cluster.get(0, path).await.0.body().len(), Instant::now());
    ask(path, times);
    assert!(began.elapsed() > Duration::from_secs(1));

    // There is no evidence here, so others use up its share, as far as an answer may run ahead of it.
    let began = Instant::now();
    let mut bytes = 0;
    while bytes < 200_000 {
        bytes += cluster.get(0, "/openapi.json").await.0.body().len();
    }
    cluster.get(0, "/v1/evidence").await.json::<tidewater_api::EvidenceList>();
    assert!(began.elapsed() >= Duration::from_micros(4 * bytes as u64) - Duration::from_millis(250));
}

/// Each bundle takes most of a second of its line.
async fn with_a_thin_line() -> Cluster {
    let mut cluster = Cluster::with(1, Parameters { replay_window: 32, ..Parameters::default() });
    cluster.configs[0].api_blocks_mb_per_s = 1.try_into().unwrap();
    cluster.start(0);
    cluster.wait_for(0, |status| status.serving && status.height > 16).await;
    cluster
}

async fn path_of_a_bundle(cluster: &Cluster) -> String {
    loop {
        let reply = cluster.get(0, "/v1/snapshots/latest").await;
        if reply.0.status().is_success() {
            return format!("/v1/snapshots/{}/0", reply.json::<SnapshotCertificate>().height());
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Those who wait for a bundle would hold all the room for a minute.
#[tokio::test]
#[ignore = "timed, so run it on an idle machine; the server's `crowds` has it on a paused clock"]
async fn a_crowd_that_downloads_a_snapshot_leaves_room_for_blocks() {
    let cluster = with_a_thin_line().await;
    let requests = format!("GET {} HTTP/1.1\r\nhost: x\r\n\r\n", path_of_a_bundle(&cluster).await).repeat(20);
    let crowd = Vec::from_iter((0..200).map(|_| {
        let mut socket = TcpStream::connect(cluster.node(0).api_address()).unwrap();
        socket.write_all(requests.as_bytes()).unwrap();
        socket
    }));
    for _ in 0..3 {
        assert_eq!(cluster.get(0, "/v1/blocks/1").await.0.status(), 200);
    }
    drop(crowd);
}

/// With one bundle for every round of blocks, a follower that catches up would keep another's snapshot from coming while it
/// is kept.
#[tokio::test]
async fn one_who_reads_blocks_leaves_a_snapshot_its_part_of_the_line() {
    let (cluster, bundles) = (with_a_thin_line().await, watch::Sender::new(0));
    let download = async |_| loop {
        let reply = cluster.get(0, &path_of_a_bundle(&cluster).await).await;
        bundles.send_modify(|count| *count += usize::from(reply.0.status() != 429));
    };
    let read = async {
        let before = *bundles.subscribe().wait_for(|&count| count > 0).await.unwrap();
        for _ in 0..2 {
            assert_eq!(cluster.get(0, "/v1/blocks/1").await.0.status(), 200);
        }
        *bundles.borrow() - before
    };
    tokio::select! {
        _ = join_all((0..8).map(download)) => unreachable!(),
        count = read => assert!(count >= 5, "{count} bundles beside two blocks"),
    }
}

#[tokio::test]
#[ignore = "timed, so run it on an idle machine; the server's `crowds` has it on a paused clock"]
async fn a_crowd_from_one_address_leaves_another_its_turns_at_the_line() {
    let cluster = with_a_thin_line().await;
    let download =
        async |address| cluster.status_for(0, address, &path_of_a_bundle(&cluster).await, None).await;
    let other = async {
        for _ in 0..3 {
            // The snapshot may have been replaced meanwhile, which shows only after the wait.
            assert_ne!(download("192.0.2.2").await, 429, "another client is turned away");
        }
    };
    Cluster::beside_a_crowd(async |_| download("192.0.2.1").await, other).await;
}
