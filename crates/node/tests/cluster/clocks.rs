//! A clock that jumps under a running validator.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tidewater_api::FinalBlock;
use tidewater_chain::Parameters;
use tidewater_node::{Hooks, wall_clock_ms};
use tidewater_validator::Note;

use crate::harness::Cluster;

const DECADE_MS: u64 = 3_650 * 86_400_000;

static AHEAD_MS: AtomicU64 = AtomicU64::new(0);

#[tokio::test]
async fn a_clock_that_jumps_ten_years_dates_no_block() {
    let mut cluster = Cluster::with(1, Parameters { start_ms: wall_clock_ms(), ..Parameters::default() });
    let wall_clock = || wall_clock_ms() + AHEAD_MS.load(SeqCst);
    cluster.start_with(0, Hooks { wall_clock: Some(wall_clock), ..Hooks::default() });
    let before = cluster.wait_for(0, |status| status.healthy && status.height > 1).await.height;
    AHEAD_MS.store(DECADE_MS, SeqCst);
    let height = cluster.wait_for(0, |status| status.height > before + 20).await.height;
    let time = cluster.get(0, &format!("/v1/blocks/{height}")).await.json::<FinalBlock>().proof.header.time;
    assert!(time.leader_ms.abs_diff(wall_clock_ms()) < DECADE_MS / 2, "it is on its way to a leap: {time:?}");
}

#[tokio::test]
async fn nor_does_it_after_a_restart_unless_its_operator_says_that_it_is_right() {
    let mut cluster = Cluster::with(1, Parameters { start_ms: wall_clock_ms(), ..Parameters::default() });
    cluster.start(0);
    cluster.wait_for(0, |status| status.healthy && status.height > 1).await;
    for is_vouched_for in [false, false, true] {
        cluster.stop(0);
        if is_vouched_for {
            std::fs::remove_file(cluster.configs[0].data_dir.join("clock")).unwrap();
        }
        cluster.start_with(0, Hooks { wall_clock: Some(|| wall_clock_ms() + DECADE_MS), ..Hooks::default() });
        let before = cluster.wait_for(0, |status| status.healthy).await.height;
        let height = cluster.wait_for(0, |status| status.height > before + 4).await.height;
        let block = cluster.get(0, &format!("/v1/blocks/{height}")).await.json::<FinalBlock>();
        let time = block.proof.header.time;
        assert_eq!(time.leader_ms > wall_clock_ms() + DECADE_MS / 2, is_vouched_for, "{time:?}");
    }
}

#[tokio::test]
async fn a_validator_that_wakes_from_a_suspend_asks_its_sources_before_it_takes_a_block() {
    static SUSPENDED_S: AtomicU64 = AtomicU64::new(0);
    static SURVEYS: AtomicU64 = AtomicU64::new(0);
    let mut cluster = Cluster::new(5);
    (1..5).for_each(|id| cluster.start(id));
    cluster.wait_for(1, |status| status.healthy && status.height > 1).await;
    cluster.configs[0].sources = vec![cluster.node(1).api_address().to_string()];
    let uptime = || tidewater_server::uptime() + Duration::from_secs(SUSPENDED_S.load(SeqCst));
    let notes = |note: &Note| _ = SURVEYS.fetch_add(matches!(note, Note::OutOfTouch).into(), SeqCst);
    cluster.start_with(0, Hooks { uptime: Some(uptime), notes: Some(Box::new(notes)), ..Hooks::default() });
    let before = cluster.wait_for(0, |status| status.healthy && status.height > 1).await.height;
    assert_eq!(SURVEYS.load(SeqCst), 0);

    SUSPENDED_S.store(3_600, SeqCst);
    let asks = cluster.wait_for(0, |status| SURVEYS.load(SeqCst) > 0 || status.height > before + 50).await;
    assert_eq!(SURVEYS.load(SeqCst), 1, "it has gone on to height {}", asks.height);
}
