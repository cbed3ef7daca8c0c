//! The read barrier, `min_height` and caching.

use std::sync::atomic::Ordering::SeqCst;

use tidewater_api::{Account, Barrier, Code, TransferStatus};
use tidewater_chain::testing::account_key;
use tidewater_validator::Event;

use crate::harness::{Cluster, Reply};
use crate::health::with_one_that;

/// A busy machine may outlast the node's wait.
pub(crate) async fn get_patiently(cluster: &Cluster, id: usize, path: &str) -> Reply {
    for _ in 0..240 {
        let reply = cluster.get(id, path).await;
        if reply.0.status() != 503 {
            return reply;
        }
        tokio::time::sleep(std::time::Duration::from_millis(250)).await;
    }
    panic!("{path} is never answered");
}

#[tokio::test]
async fn a_validator_that_is_cut_off_passes_no_barrier_and_gives_no_balance_below_min_height() {
    let (cluster, is_cut_off) = with_one_that(|event| matches!(event, Event::Message { .. })).await;
    is_cut_off.store(true, SeqCst);
    let left_at = cluster.wait_for(0, |status| !status.healthy).await.height;
    let tip = cluster.wait_for(1, |status| status.height > left_at + 2).await.height;
    let Barrier { height } = get_patiently(&cluster, 2, "/v1/barrier").await.json();
    assert!(height >= tip);

    let balance = format!("/v1/accounts/{}?min_height={height}", account_key(0).address());
    for path in ["/v1/barrier", &balance] {
        assert_eq!(cluster.get(0, path).await.code(), Code::CatchingUp, "{path}");
    }
    is_cut_off.store(false, SeqCst);
    assert!(get_patiently(&cluster, 0, "/v1/barrier").await.json::<Barrier>().height >= height);
    assert!(get_patiently(&cluster, 0, &balance).await.json::<Account>().height >= height);
}

#[tokio::test]
async fn a_validator_that_has_long_been_cut_off_gives_an_old_balance_only_if_asked_for_one() {
    let (cluster, is_cut_off) = with_one_that(|event| matches!(event, Event::Message { .. })).await;
    is_cut_off.store(true, SeqCst);
    cluster.wait_for(0, |status| status.since_final_ms > 2_500).await;
    let paths =
        [format!("/v1/accounts/{}", account_key(0).address()), format!("/v1/transfers/{}", "0".repeat(64))];
    for path in &paths {
        assert_eq!(cluster.get(0, path).await.0.status(), 503, "{path}");
        assert_eq!(cluster.get(0, &format!("{path}?min_height=0")).await.0.status(), 200, "{path}");
    }
    is_cut_off.store(false, SeqCst);
    assert_eq!(get_patiently(&cluster, 0, &paths[0]).await.0.status(), 200);
    assert!(matches!(get_patiently(&cluster, 0, &paths[1]).await.json(), TransferStatus::Unknown { .. }));
}

#[tokio::test]
async fn every_read_that_can_be_out_of_date_takes_min_height_and_no_answer_may_be_cached() {
    let (cluster, address) = (Cluster::running(1).await, account_key(0).address());
    let of_account =
        ["", "/proof", "/transfers", "/transfers/stream"].map(|it| format!("accounts/{address}{it}"));
    let others = [format!("transfers/{}", "0".repeat(64)), "slots/1".into(), "blocks/1".into()];
    for path in of_account.iter().chain(&others) {
        let reply = cluster.get(0, &format!("/v1/{path}?min_height={}", u64::MAX)).await;
        assert_eq!(reply.code(), Code::CatchingUp, "{path}");
        assert_eq!(cluster.get(0, &format!("/v1/{path}?min_height=-1")).await.code(), Code::Malformed);
    }
    for path in ["/", "/v1/status", "/nowhere", "/v1/slots/0", &format!("/v1/accounts/{address}")] {
        assert_eq!(cluster.get(0, path).await.0.headers()["cache-control"], "no-store", "{path}");
    }
}
