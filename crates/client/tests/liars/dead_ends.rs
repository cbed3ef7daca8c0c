//! One URL, behind which some nodes are cut off, behind or gone.

use axum::http::StatusCode;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use futures_util::future::join_all;
use tidewater_api::Problem;

use super::*;
use crate::fake::{balanced, balanced_by_connection};

/// A client of one node that is catching up, and how many connections it has opened.
async fn counted() -> (Client, Arc<AtomicUsize>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string().parse().unwrap();
    let connections = Arc::new(AtomicUsize::new(0));
    let count = connections.clone();
    let listener = listener.tap_io(move |_| _ = count.fetch_add(1, Relaxed));
    let refuse = async || (StatusCode::SERVICE_UNAVAILABLE, Json(Problem::from(Code::CatchingUp)));
    tokio::spawn(async move { axum::serve(listener, Router::new().fallback(refuse)).await });
    (Client::new(Arc::clone(&CHAIN.chain), vec![endpoint]), connections)
}

/// `ops/haproxy.cfg` shuts out an address that opens over 500 connections in 10 s.
#[tokio::test]
async fn payments_that_wait_for_a_node_stay_within_the_proxys_limit_on_connections() {
    let (client, connections) = counted().await;
    let transfers = Vec::from_iter((0..100).map(|n| CHAIN.transfer(9, 7, 1, n, 100)));
    within(Duration::from_secs(5), join_all(transfers.iter().map(|it| client.submit(it)))).await;
    assert!(connections.load(Relaxed) <= 250, "the proxy would shut it out: {connections:?}");
}

/// The first node was cut off before the payer was funded.
#[tokio::test]
async fn behind_one_url_a_payment_gets_past_the_refusal_of_a_node_that_is_cut_off() {
    let stale = Conduct { refusal: Some(Code::InsufficientFunds), ..cut_off() };
    let (nodes, transfer) = ([stale, Conduct::default(), Conduct::default()], paid(2, 1));
    for client in [balanced(&nodes).await, balanced_by_connection(&nodes).await] {
        assert_eq!(patient(client).submit(&transfer).await.ok(), receipt_of(&transfer));
    }
    let outcomes = patient(balanced_by_connection(&nodes).await).submit_batch(&[transfer]).await;
    assert_eq!(outcomes, [Ok(receipt_of(&transfer).unwrap())]);
}

#[tokio::test]
async fn a_connection_to_a_node_that_does_not_serve_is_not_used_again() {
    let client = balanced_by_connection(&[Conduct { serving: false, ..cut_off() }, live()]).await;
    assert_eq!(patient(client).height().await, Ok(HEIGHT));
}

/// No request times out before its call does.
async fn beside_a_node_that_waits() -> Client {
    let client = balanced_by_connection(&[Conduct { waits: true, ..cut_off() }, Conduct::default()]).await;
    let (patience, submit) = (Duration::from_secs(1), Duration::from_secs(60));
    client.with_timing(Timing { patience, request: submit * 2, submit })
}

#[tokio::test]
async fn a_batch_leaves_a_node_whose_heartbeats_stand_still_while_the_chain_moves() {
    let outcomes = beside_a_node_that_waits().await.submit_batch(&[paid(2, 1)]).await;
    assert_eq!(outcomes, [Ok(receipt_of(&paid(2, 1)).unwrap())]);
}

#[tokio::test]
async fn the_proof_of_an_expiry_does_not_wait_at_a_node_that_is_cut_off() {
    let outcome = beside_a_node_that_waits().await.submit(&CHAIN.transfer(0, 1, 1, 0, HEIGHT)).await;
    assert_eq!(outcome, Err(Error::Expired(HEIGHT)));
}

#[tokio::test]
async fn calls_that_fail_at_once_stay_within_the_proxys_limit_on_connections() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rejecting = listener.local_addr().unwrap().to_string().parse().unwrap();
    let rejections = Arc::new(AtomicUsize::new(0));
    let count = rejections.clone();
    tokio::spawn(async move {
        while let Ok(_rejected) = listener.accept().await {
            count.fetch_add(1, Relaxed);
        }
    });
    for (client, connections) in
        [counted().await, (Client::new(Arc::clone(&CHAIN.chain), vec![rejecting]), rejections)]
    {
        let began = std::time::Instant::now();
        for _ in 0..500 {
            client.height().await.unwrap_err();
        }
        assert!(connections.load(Relaxed) as u64 <= 100 + 25 * began.elapsed().as_secs(), "{connections:?}");
    }
}

#[tokio::test]
async fn a_refusal_is_not_believed_though_every_barrier_goes_to_the_node_that_is_cut_off() {
    let stale = Conduct { refusal: Some(Code::InsufficientFunds), ..cut_off() };
    let client = patient(balanced_by_connection(&[stale, stale, stale, stale, live()]).await);
    assert_eq!(client.submit(&paid(2, 1)).await.ok(), receipt_of(&paid(2, 1)));
}

#[tokio::test]
async fn a_url_with_no_api_does_not_end_the_wait_for_a_barrier() {
    let serve = async |router: Router| {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = listener.local_addr().unwrap().to_string().parse().unwrap();
        tokio::spawn(async move { axum::serve(listener, router).await });
        endpoint
    };
    let say = |code: Code| (StatusCode::from_u16(code.status()).unwrap(), Json(Problem::from(code)));
    let (count, mut offers) = tokio::sync::watch::channel(0);
    let refuse = async move || {
        count.send_modify(|it| *it += 1);
        say(Code::InsufficientFunds)
    };
    let stale = Router::new().route("/v1/transfers", axum::routing::post(refuse));
    let nodes = vec![
        serve(stale.fallback(async move || say(Code::CatchingUp))).await,
        serve(Router::new().fallback(async move || say(Code::NotFound))).await,
    ];
    let (client, transfer) = (patient(Client::new(Arc::clone(&CHAIN.chain), nodes)), paid(2, 1));
    tokio::select! {
        outcome = client.submit(&transfer) => panic!("the stale refusal is believed: {outcome:?}"),
        _ = offers.wait_for(|it| *it > 3) => {}
    }
}

/// Each offer goes to the node that is cut off, if a look at the other's status comes between them.
#[tokio::test]
async fn a_batch_gets_past_a_cut_off_node_that_takes_every_other_request() {
    let client = balanced(&[Conduct { waits: true, ..cut_off() }, Conduct::default()]).await;
    let (patience, submit) = (Duration::from_secs(1), Duration::from_secs(60));
    let client = client.with_timing(Timing { patience, request: submit * 2, submit });
    assert_eq!(client.submit_batch(&[paid(2, 1)]).await, [Ok(receipt_of(&paid(2, 1)).unwrap())]);
}
