//! Read barriers through followers.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewater_api::{Barrier, Code};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Chain, Height};
use tidewater_client::Fault;

use crate::behind::refusal;
use crate::fake::Conduct;
use crate::harness::{Stage, eventually};

async fn ask(stage: &Stage, query: &str) -> Result<Barrier, Fault> {
    stage.endpoint().get(&format!("/v1/barrier{query}")).await
}

async fn first_answer(stage: &Stage, query: &str) -> Height {
    eventually("it passes a barrier", async || ask(stage, query).await.ok()).await.height
}

#[tokio::test]
async fn a_minority_of_sources_can_neither_lower_a_barrier_nor_hold_it_up() {
    let mut stage = Stage::new(3);
    let honest = Conduct::Honest;
    stage.follow(&[Conduct::Stale(3), Conduct::Overstating, honest, honest, honest]).await;
    stage.caught_up().await;
    stage.world.sources_trail_at.store(3, SeqCst);
    stage.grow(10);
    assert_eq!(refusal(ask(&stage, "").await), Some(Code::CatchingUp));
    stage.world.sources_trail_at.store(0, SeqCst);
    assert_eq!(first_answer(&stage, "").await, 13);
}

/// Slots are so long that the follower's patience outlasts any request.
#[tokio::test]
async fn half_of_the_sources_cannot_lower_a_barrier_while_another_answers_or_once_it_refuses() {
    let test = TestChain::new(&[1; 5]);
    let mut genesis = test.chain.genesis().clone();
    genesis.parameters.slot_ms = 20_000;
    let mut stage = Stage::on(TestChain { chain: Chain::reopen(genesis).unwrap().into(), ..test }, 3);
    stage.follow(&[Conduct::Stale(3), Conduct::Distant(Duration::from_secs(1))]).await;
    stage
        .status_when("both count", |it| it.serving && it.sources.iter().all(|it| it.since_moved_ms.is_some()))
        .await;
    stage.grow(10);
    assert_eq!(first_answer(&stage, "").await, 13);
    stage.world.sources_are_behind.store(true, SeqCst);
    assert_eq!(refusal(ask(&stage, "?wait_ms=3000").await), Some(Code::CatchingUp));
}

#[tokio::test]
async fn a_source_that_lacks_a_run_of_blocks_does_not_cost_a_slot_for_each() {
    let test = TestChain::new(&[1; 5]);
    let mut genesis = test.chain.genesis().clone();
    genesis.parameters.slot_ms = 60_000;
    let mut stage = Stage::on(TestChain { chain: Chain::reopen(genesis).unwrap().into(), ..test }, 3);
    stage.follow(&[Conduct::Stale(3), Conduct::Honest]).await;
    stage.status_when("both are heard", |it| it.sources.iter().all(|it| it.height == Some(3))).await;
    stage.grow(20);
    let all_but_the_last = stage.status_when("it has them", |it| it.height >= 22);
    tokio::time::timeout(Duration::from_secs(55), all_but_the_last).await.expect("it waits for a slot");
}

#[tokio::test]
async fn each_follower_takes_one_of_a_barriers_hops() {
    let mut first = Stage::new(3);
    first.follow(&[Conduct::Honest]).await;
    let second = first.followed().await;
    assert_eq!(first_answer(&second, "?hops=2").await, 3);
    assert_eq!(refusal(ask(&second, "?hops=1").await), Some(Code::CatchingUp));
}

#[tokio::test]
async fn a_follower_that_starts_two_steps_behind_a_node_that_trails_serves_only_with_the_whole_chain() {
    let mut first = Stage::new(3);
    first.follow(&[Conduct::Honest]).await;
    first.status_when("it is healthy", |it| it.healthy).await;
    first.world.sources_trail_at.store(3, SeqCst);
    first.grow(10);
    let second = first.followed().await;
    second.status_when("it has what its source has", |it| it.height == 3).await;
    assert_eq!(refusal(ask(&first, "").await), Some(Code::CatchingUp));
    assert!(!second.endpoint().status().await.unwrap().serving, "it serves an old chain");
    first.world.sources_trail_at.store(0, SeqCst);
    assert_eq!(second.status_when("it serves", |it| it.serving).await.height, 13);
}

#[tokio::test]
async fn a_source_that_always_trails_counts_again_after_a_lost_connection() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest]).await;
    stage.status_when("it is healthy", |it| it.healthy).await;
    stage.world.sources_trail_at.store(3, SeqCst);
    stage.world.sources_are_down.store(true, SeqCst);
    stage.status_when("it hears nobody", |it| it.sources[0].height.is_none()).await;
    stage.world.sources_are_down.store(false, SeqCst);
    stage.status_when("it counts", |it| it.sources[0].height.is_some() && !it.sources[0].standing).await;
}

#[tokio::test]
async fn half_of_the_sources_cannot_lower_a_barrier_while_the_rest_are_cut_off() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Stale(3), Conduct::CutOff(3)]).await;
    stage.status_when("it serves", |it| it.serving && it.height == 3).await;
    stage.grow(10);
    assert_eq!(refusal(ask(&stage, "?wait_ms=10000").await), Some(Code::CatchingUp));
}
