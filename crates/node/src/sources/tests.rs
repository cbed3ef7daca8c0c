use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Instant;

use axum::http::StatusCode;
use axum::routing::get;
use serde_json::json;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Change, PROTOCOL, Parameter};
use tokio::net::TcpListener;

use super::*;

/// A chain with two changes, so that the first has begun.
fn changed() -> TestChain {
    let test = TestChain::new(&[1]);
    (0..2).for_each(|_| _ = test.change(vec![Change::Set(Parameter::Protocol(PROTOCOL))]));
    test
}

/// A source that knows the changes of `test`. It gives its first so many statuses as this `refusal`.
async fn source(test: &TestChain, healthy: bool, (refusals, refusal): (usize, StatusCode)) -> Endpoint {
    let proofs = Vec::from_iter(test.chain.epochs().filter_map(|it| it.proof.as_deref()));
    let page = json!({ "proofs": proofs, "more": false }).to_string();
    let status = json!({
        "chain_id": test.chain.id(), "version": "", "validator": 0, "phase": "voting", "serving": true, "healthy": healthy,
        "height": 0, "slot": 0, "finalized_slot": 0, "since_final_ms": 0, "heard_stake": 1, "total_stake": 1, "silent": [],
        "pending": 0, "name": "", "stall": null, "epoch": 2,
    });
    let asked = Arc::new(AtomicUsize::new(0));
    let status =
        async move || (asked.fetch_add(1, SeqCst) >= refusals).then(|| status.to_string()).ok_or(refusal);
    let router =
        axum::Router::new().route("/v1/status", get(status)).route("/v1/epochs", get(async move || page));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string().parse().unwrap();
    tokio::spawn(async { axum::serve(listener, router).await });
    endpoint
}

async fn begun_by(test: &TestChain, nodes: &[Endpoint], asking: Asking) -> EpochNumber {
    survey((&test.chain, 0), None, nodes, asking).await.1
}

#[tokio::test]
async fn a_source_that_is_busy_or_down_for_a_moment_still_tells_which_epoch_has_begun() {
    let test = changed();
    for refusal in [StatusCode::TOO_MANY_REQUESTS, StatusCode::BAD_GATEWAY] {
        let nodes = [source(&test, true, (2, refusal)).await];
        assert_eq!(begun_by(&test, &nodes, Asking::Thorough).await, 1, "after {refusal}");
    }
}

/// The validator's ledger stands still for as long as its survey takes.
#[tokio::test]
#[should_panic(expected = "the end of the stall waits")]
async fn a_silent_source_does_not_delay_the_end_of_a_long_stall() {
    let (test, silent) = (changed(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let silent = silent.local_addr().unwrap().to_string().parse().unwrap();
    let (nodes, began) = ([source(&test, false, (0, StatusCode::OK)).await, silent], Instant::now());
    assert_eq!(begun_by(&test, &nodes, Asking::Thorough).await, 1);
    assert!(began.elapsed() < Timing::of(&test.chain).objection_wait() / 2, "the end of the stall waits");
}
