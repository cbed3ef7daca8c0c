//! Bugs that are open. Each test asserts what should hold, and is expected to fail. `docs/known-issues.md` describes them.

use axum::http::StatusCode;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use futures_util::future::join_all;
use tidewater_api::Problem;

use super::*;
use crate::fake::balanced;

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
#[should_panic(expected = "the proxy would shut it out")]
async fn payments_that_wait_for_a_node_stay_within_the_proxys_limit_on_connections() {
    let (client, connections) = counted().await;
    let transfers = Vec::from_iter((0..20).map(|n| CHAIN.transfer(9, 7, 1, n, 100)));
    within(Duration::from_secs(5), join_all(transfers.iter().map(|it| client.submit(it)))).await;
    assert!(connections.load(Relaxed) <= 500, "the proxy would shut it out: {connections:?}");
}

/// The first node was cut off before the payer was funded.
#[tokio::test]
#[should_panic(expected = "one stale refusal ends the payment")]
async fn behind_one_url_a_payment_gets_past_a_node_that_is_cut_off() {
    let client =
        balanced(&[Conduct { refusal: Some(Code::InsufficientFunds), ..cut_off() }, live(), live()]).await;
    let outcome = client.submit(&paid(2, 1)).await;
    let is_declined = outcome.as_ref().is_err_and(|it| it.heard(Code::InsufficientFunds));
    assert!(!is_declined, "one stale refusal ends the payment");
    assert_eq!(outcome.ok(), receipt_of(&paid(2, 1)));
}
