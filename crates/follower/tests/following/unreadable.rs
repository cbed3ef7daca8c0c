//! A disk that fails reads, for a moment or for good.

use futures_util::future::join_all;
use tidewater_follower::Follower;

use crate::bad_sectors::{during_outage, heal, spoil};
use crate::disk::files;
use crate::fake::Conduct;
use crate::harness::Stage;

const BLOCKS: u64 = 2;

async fn stopped() -> Stage {
    let mut stage = Stage::new(BLOCKS);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    stage.stop();
    stage
}

/// The store's own tests also fail all its calls from any on, which here would cost ten seconds each.
#[tokio::test]
async fn a_start_in_which_any_one_call_fails_loses_nothing() {
    let mut stage = stopped().await;
    let (alone, label) =
        (stage.config(&[Conduct::Dead]).await, std::fs::read(stage.path("data/label")).unwrap());
    for call in 0.. {
        if !during_outage(&stage.path("data"), call..call + 1, || drop(Follower::start(alone.clone()))) {
            assert!(call > 100, "the follower's calls pass the test by");
            break;
        }
        assert_eq!(std::fs::read(stage.path("data/label")).unwrap(), label, "call {call}");
    }
    stage.follower = Some(Follower::start(alone).unwrap());
    assert_eq!(stage.status_when("it answers", |_| true).await.height, BLOCKS);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

/// Each start waits for the disk first, so they run side by side.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_bad_page_in_any_file_heals() {
    let count = files(&stopped().await.path("data")).len();
    let heals = async |number: usize| {
        let mut stage = stopped().await;
        spoil(&files(&stage.path("data"))[number], 0);
        let config = stage.config(&[Conduct::Honest]).await;
        stage.follower =
            Some(tokio::task::spawn_blocking(|| Follower::start(config)).await.unwrap().unwrap());
        stage.grow(1);
        stage.assert_true().await;
        stage.stop();
        heal(&stage.path("data"));
    };
    join_all((0..count).map(heals)).await;
}
