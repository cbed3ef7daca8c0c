//! Proofs of a balance, and joining from a snapshot.

use std::time::Duration;

use tidewater_api::{Account, Phase};
use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, BalanceProof, Height, Parameters};

use crate::harness::Cluster;

/// The balance that validator `id` proves, once it has a snapshot at `height` or above.
async fn proven(cluster: &Cluster, id: usize, address: Address, height: Height) -> u64 {
    for _ in 0..6_000 {
        let reply = cluster.get(id, &format!("/v1/accounts/{address}/proof")).await;
        let proof = reply.0.status().is_success().then(|| reply.json::<BalanceProof>());
        if let Some(proof) = proof.filter(|it| it.snapshot.height() >= height) {
            return proof.verify(&address, &*cluster.test.chain).unwrap();
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("no snapshot is certified");
}

#[tokio::test]
async fn a_validator_joins_from_a_snapshot_restarts_from_it_and_proves_balances() {
    let mut cluster = Cluster::with(5, Parameters { replay_window: 32, ..Parameters::default() });
    (0..5).for_each(|id| cluster.start(id));
    let height = cluster.wait_for(0, |status| status.healthy && status.height > 20).await.height;
    let transfer = cluster.test.transfer(0, 100, 700, 0, height + 32);
    assert!(cluster.submit(0, &transfer).await.0.status().is_success());
    let (paid, height) = (account_key(100).address(), cluster.wait_for(0, |_| true).await.height);
    assert_eq!(proven(&cluster, 0, paid, height).await, 700);
    assert_eq!(proven(&cluster, 0, account_key(101).address(), height).await, 0);

    // A chain of two intervals is half fetched before a certificate comes, and then there is rightly no leap.
    cluster.wait_for(0, |status| status.height > 150).await;
    cluster.stop(4);
    std::fs::remove_dir_all(&cluster.configs[4].data_dir).unwrap();
    for leaps in [1, 0] {
        cluster.start(4);
        let height =
            cluster.wait_for(4, |status| status.phase == Phase::Voting && status.serving).await.height;
        let metrics = cluster.get(4, "/metrics").await.0.into_body();
        let has_leapt = !String::from_utf8_lossy(&metrics).contains("snapshots_joined_total 0");
        assert_eq!(has_leapt, leaps > 0);
        assert_eq!(cluster.get(4, &format!("/v1/accounts/{paid}")).await.json::<Account>().balance, 700);
        assert_eq!(proven(&cluster, 4, paid, height).await, 700);
        cluster.stop(4);
    }
}
