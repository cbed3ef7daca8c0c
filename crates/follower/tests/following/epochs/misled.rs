//! A follower has stored blocks that retired keys forged, and then hears an honest source.

use std::time::Duration;

use tidewater_chain::testing::entry;
use tidewater_chain::{Change, Height, Member};
use tidewater_follower::{Config, Follower};

use super::{OUTWEIGHS_FOUNDERS, admit, founded, retire};
use crate::fake::Conduct;
use crate::harness::{Stage, eventually};

/// The true chain, whose follower has stopped after so many blocks of the founders' fork.
async fn misled_for(forged_blocks: Height) -> Stage {
    let (mut stage, fork) = (founded(), founded());
    retire(&stage);
    stage.grow(40);
    fork.world.add(vec![fork.world.test.transfer(0, 1, 999, 0, 9)]);
    fork.grow(forged_blocks - 1);
    let config = Config { sources: vec![fork.world.serve(Conduct::Honest).await], ..stage.config(&[]).await };
    stage.follower = Some(Follower::start(config).unwrap());
    stage.status_when("it is misled", |it| it.height == fork.world.height()).await;
    stage.stop();
    stage
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_misled_follower_sets_the_forged_blocks_aside_and_follows_the_true_chain() {
    // The fork ends before the true boundary, and above the true tip.
    for forged_blocks in [2, 200] {
        let mut stage = misled_for(forged_blocks).await;
        stage.follow(&[Conduct::Honest]).await;
        eventually("it finds out", async || stage.path("data/misled.draft").is_dir().then_some(())).await;
        let error = stage.follower.take().unwrap().stop().unwrap_err();
        assert!(error.to_string().contains("retired keys have forged blocks"), "{error}");

        stage.follow(&[Conduct::Dead]).await;
        let status = stage.endpoint().status().await.unwrap();
        assert_eq!((status.height, status.boundary_height.is_some()), (0, true), "it keeps only the epochs");
        stage.follow(&[Conduct::Honest]).await;
        stage.assert_true().await;
        assert!(stage.path("data/misled-1/log").is_dir());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_that_has_learnt_of_a_retirement_gives_no_stored_block_until_a_later_one_ties_it() {
    let mut stage = misled_for(2).await;
    stage.follow(&[Conduct::Lacking(7)]).await;
    let follower = stage.endpoint();
    eventually("it refuses", async || follower.block(4, false).await.is_err().then_some(())).await;
    assert_eq!(follower.status().await.unwrap().height, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_that_has_slept_through_a_retirement_keeps_its_true_blocks() {
    let mut stage = founded();
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();
    retire(&stage);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    assert!(!stage.path("data/misled.draft").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_forged_change_that_an_honest_source_disputes_costs_a_follower_no_true_block() {
    let (mut stage, fork) = (founded(), founded());
    admit(&fork, OUTWEIGHS_FOUNDERS + 1);
    stage.grow(fork.world.height() + 5);
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();
    retire(&stage);

    let mut config = stage.config(&[Conduct::Slow(Duration::from_millis(500))]).await;
    config.sources.push(fork.world.serve(Conduct::Honest).await);
    let (chain, follower) = (config.chain.clone(), Follower::start(config).unwrap());
    eventually("it hears both", async || {
        assert!(!stage.path("data/misled.draft").exists(), "it has condemned true blocks");
        chain.rival().map(drop)
    })
    .await;
    let _ = follower.stop();
    assert!(!stage.path("data/misled.draft").exists(), "it has condemned true blocks");
}

/// A leaver's own validator stops there.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn forged_blocks_that_end_at_the_true_boundary_are_set_aside_too() {
    let (mut stage, fork) = (founded(), founded());
    let [first_height, _] = [&stage, &fork]
        .map(|it| it.world.reconfigure(Change::Admit(Member { stake: OUTWEIGHS_FOUNDERS, entry: entry(5) })));
    stage.grow(first_height + 3 - stage.world.height());
    fork.world.add(vec![fork.world.test.transfer(0, 1, 999, 0, 9)]);
    fork.grow(first_height - 1 - fork.world.height());
    let config = Config { sources: vec![fork.world.serve(Conduct::Honest).await], ..stage.config(&[]).await };
    stage.follower = Some(Follower::start(config).unwrap());
    stage.status_when("it is misled", |it| it.height == fork.world.height()).await;

    stage.follow(&[Conduct::Honest]).await;
    eventually("it finds out", async || stage.path("data/misled.draft").is_dir().then_some(())).await;
    stage.follower.take().unwrap().stop().unwrap_err();
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_forged_change_costs_a_follower_no_true_block_while_most_sources_are_down() {
    let (mut stage, fork) = (founded(), founded());
    admit(&fork, OUTWEIGHS_FOUNDERS + 1);
    stage.grow(fork.world.height() + 5);
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    stage.stop();

    let mut config = stage.config(&[Conduct::Dead, Conduct::Dead]).await;
    config.sources.push(fork.world.serve(Conduct::Honest).await);
    let _follower = Follower::start(config).unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    assert!(!stage.path("data/misled.draft").exists(), "it has condemned true blocks");
}
