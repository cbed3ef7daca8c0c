//! A follower that begins at a snapshot.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tidewater_api::{Code, Position};
use tidewater_chain::{Height, Transfer};

use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};

async fn listed_from(stage: &Stage, height: Height) -> Vec<Transfer> {
    let (client, from) = (stage.client(), Position::start_of(height));
    let page = async || client.statement(&shop(), from).await.ok().filter(|page| !page.more);
    eventually("all is indexed", page).await.transfers.iter().map(|it| it.transfer).collect()
}

/// Starting blocks until the snapshot is here, so the sources need another thread.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn it_begins_at_the_latest_true_snapshot_and_lists_only_what_follows() {
    let (mut stage, mut whole) = (Stage::new(20), Stage::new(28));
    stage.from_snapshot = true;
    let liars = [Conduct::Altering(|_, _| {}), Conduct::Inventing, Conduct::Stale(8), Conduct::Dead];
    stage.follow(&[&liars[..], &[Conduct::Honest]].concat()).await;
    let before = stage.truth().len();
    stage.grow(4);
    stage.caught_up().await;
    stage.stop();
    // Neither the next start nor a new index goes back for the history, or on to a later snapshot.
    stage.grow(4);
    std::fs::remove_dir_all(stage.path("data/statements")).unwrap();
    stage.follow(&[Conduct::Lacking(21)]).await;
    whole.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    whole.caught_up().await;

    let (client, endpoint) = (stage.client(), stage.endpoint());
    assert_eq!(client.balance(&shop()).await.unwrap(), whole.client().balance(&shop()).await.unwrap());
    assert_eq!(listed_from(&stage, 21).await, stage.truth()[before..]);
    let refusal = endpoint.statement(&shop(), Position::start_of(20)).await.unwrap_err();
    assert_eq!((refusal.code(), refusal), (Some(Code::NotFound), tidewater_client::Fault::BeginsAt(21)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_transfer_from_before_the_snapshot_gets_its_old_receipt() {
    let mut stage = Stage::new(20);
    stage.from_snapshot = true;
    stage.follow(&[Conduct::Honest]).await;
    let paid = *stage.truth().last().unwrap();
    stage.grow(1);
    stage.caught_up().await;
    assert_eq!(stage.client().submit(&paid).await.unwrap().block.header.height, 20);
    assert!(stage.world.forwarded.lock().is_empty());
}

/// The checkpoint is the only record of the snapshot, so the chain begins again at the genesis. The index outlives it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_index_that_began_at_a_snapshot_does_not_pass_for_the_whole_history() {
    let mut stage = Stage::new(20);
    stage.from_snapshot = true;
    stage.follow(&[Conduct::Honest]).await;
    stage.grow(4);
    stage.caught_up().await;
    stage.stop();
    for checkpoint in std::fs::read_dir(stage.path("data/checkpoints")).unwrap() {
        std::fs::write(checkpoint.unwrap().path(), "damaged").unwrap();
    }
    stage.from_snapshot = false;
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

/// It began at height 20, lost its checkpoints at 24, and began again at 32. Also counts the shop's transfers up to 20.
async fn after_a_second_snapshot() -> (Stage, usize) {
    let mut stage = Stage::new(20);
    stage.from_snapshot = true;
    stage.follow(&[Conduct::Honest]).await;
    let before = stage.truth().len();
    stage.grow(4);
    stage.caught_up().await;
    assert_eq!(listed_from(&stage, 21).await, stage.truth()[before..]);
    stage.stop();
    stage.grow(8);
    std::fs::remove_dir_all(stage.path("data/checkpoints")).unwrap();
    stage.follow(&[Conduct::Honest]).await;
    stage.grow(1);
    stage.caught_up().await;
    assert_eq!(listed_from(&stage, 21).await, stage.truth()[before..]);
    (stage, before)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn statements_lose_nothing_if_it_must_begin_again_at_a_later_snapshot() {
    let (mut stage, before) = after_a_second_snapshot().await;
    stage.stop();
    std::fs::remove_dir_all(stage.path("data/statements")).unwrap();
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    let refusal = stage.endpoint().statement(&shop(), Position::start_of(20)).await.unwrap_err();
    assert_eq!(refusal, tidewater_client::Fault::BeginsAt(21));
    assert_eq!(listed_from(&stage, 21).await, stage.truth()[before..]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn its_own_blocks_from_before_a_second_snapshot_need_no_source() {
    let (mut stage, _) = after_a_second_snapshot().await;
    stage.follow(&[Conduct::Lacking(30)]).await;
    stage.caught_up().await;
    for height in 21..=24 {
        assert_eq!(stage.endpoint().block(height, true).await.ok(), stage.world.block(height));
    }
}

/// If each had its ten seconds in turn, no validator would keep the snapshot for long enough.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn sources_that_sit_on_a_bundle_do_not_hold_it_back() {
    let (mut stage, began) = (Stage::new(20), Instant::now());
    stage.from_snapshot = true;
    stage.follow(&[&[Conduct::Stalling; 6][..], &[Conduct::Honest]].concat()).await;
    assert!(began.elapsed() < Duration::from_secs(30));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_offer_does_not_go_stale_while_a_silent_source_has_its_chance() {
    let mut stage = Stage::new(20);
    stage.from_snapshot = true;
    stage.follow(&[Conduct::Frozen, Conduct::Forgetful]).await;
    assert_eq!(stage.world.lost_bundles_asked.load(SeqCst), 0);
}
