//! Answers that come steadily, but take longer than a silent source is waited for.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewater_follower::Follower;

use crate::fake::Conduct;
use crate::harness::{Stage, eventually};
use crate::retention::pruned;

#[tokio::test]
async fn a_block_is_awaited_for_as_long_as_its_bytes_come() {
    let mut stage = Stage::new(2);
    stage.follow(&[Conduct::Trickling(Duration::from_secs(31))]).await;
    stage.assert_true().await;
}

#[tokio::test]
async fn a_snapshot_is_awaited_for_as_long_as_its_bytes_come() {
    let mut stage = Stage::new(20);
    stage.from_snapshot = true;
    let config = stage.config(&[Conduct::Trickling(Duration::from_secs(21))]).await;
    let start = std::thread::spawn(|| Follower::start(config));
    eventually("it starts", async || start.is_finished().then_some(())).await;
    stage.follower = Some(start.join().unwrap().unwrap());
    assert_eq!(stage.endpoint().status().await.unwrap().height, 20);
}

#[tokio::test]
#[should_panic(expected = "it gives up on a dropped block that is still coming")]
async fn a_dropped_block_is_awaited_for_as_long_as_its_bytes_come() {
    let mut stage = pruned().await;
    stage.follow(&[Conduct::Trickling(Duration::from_secs(60))]).await;
    stage.caught_up().await;
    assert!(
        stage.endpoint().block(1, true).await.is_ok(),
        "it gives up on a dropped block that is still coming"
    );
}

#[tokio::test]
async fn blocks_that_each_take_over_a_slot_are_not_each_asked_for_twice() {
    let mut stage = Stage::new(0);
    stage.follow(&[Conduct::Trickling(Duration::from_secs(1)); 6]).await;
    for _ in 0..10 {
        stage.grow(1);
        stage.caught_up().await;
    }
    let asked = stage.world.blocks_asked.load(SeqCst);
    assert!(asked < 18, "ten blocks were asked for {asked} times");
}

#[tokio::test]
async fn a_dropped_block_that_outlasts_its_request_is_there_for_the_next() {
    let mut stage = pruned().await;
    stage.follow(&[Conduct::Trickling(Duration::from_secs(11))]).await;
    stage.caught_up().await;
    eventually("the block comes", async || stage.endpoint().block(1, true).await.ok()).await;
}

#[tokio::test]
async fn a_dropped_block_that_nobody_awaits_is_given_up_once_the_follower_falls_behind() {
    let mut stage = pruned().await;
    stage.follow(&[Conduct::Trickling(Duration::from_secs(10))]).await;
    stage.caught_up().await;
    let ask = async || tokio::time::timeout(Duration::from_secs(1), stage.endpoint().block(1, true)).await;
    assert!(ask().await.is_err());
    stage.grow(20);
    tokio::time::sleep(Duration::from_secs(11)).await;
    assert!(ask().await.is_err(), "it has gone on fetching the block");
}
