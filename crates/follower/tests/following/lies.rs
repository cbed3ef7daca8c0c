//! No source can make the follower take what is false, or keep it from what is true.

use std::time::Duration;

use tidewater_api::{Code, FinalBlock};
use tidewater_chain::Header;

use crate::fake::{Conduct, World};
use crate::harness::{Stage, eventually, shop};
use crate::retention::pruned;

fn parent(world: &World, block: &FinalBlock) -> Header {
    world.block(block.proof.header.height - 1).map_or(Header::GENESIS, |it| it.proof.header)
}

pub(crate) fn forgers() -> [Conduct; 6] {
    [
        Conduct::Altering(|_, block| block.transfers.as_mut().unwrap()[0].payment.amount += 1),
        Conduct::Altering(|_, block| block.transfers = None),
        // Another block in its place, with too few votes, and with the true block's votes.
        Conduct::Altering(|world, block| *block = world.seal(&parent(world, block), Vec::new(), &[0, 1, 2])),
        Conduct::Altering(|world, block| {
            block.proof.header = world.seal(&parent(world, block), Vec::new(), &[0]).proof.header;
            block.transfers = Some(Vec::new());
        }),
        Conduct::Altering(|world, block| {
            *block = world.block(block.proof.header.height % world.height() + 1).unwrap()
        }),
        Conduct::Inventing,
    ]
}

/// Proves a block through all its descendants up to `reach`, though it has certificates of its own.
fn lengthen(world: &World, block: &mut FinalBlock, reach: u64) {
    let height = block.proof.header.height;
    for later in (height + 1..=height + reach).map_while(|height| world.block(height)) {
        block.proof.descendants.push(later.proof.header);
        block.proof.finality = later.proof.finality;
    }
}

#[tokio::test]
async fn among_forgers_alone_it_takes_nothing_and_names_each() {
    let mut stage = Stage::new(5);
    stage.follow(&forgers()).await;
    let status = stage
        .status_when("all are caught", |it| it.height > 0 || it.sources.iter().all(|it| it.lies > 0))
        .await;
    assert_eq!((status.height, status.finalized_slot, status.serving, status.healthy), (0, 5, false, false));
    assert_eq!(stage.endpoint().account(&shop()).await.unwrap_err().code(), Some(Code::CatchingUp));
}

#[tokio::test]
async fn one_honest_source_behind_all_the_others_is_enough() {
    let mut stage = Stage::new(30);
    let rest = [Conduct::Dead, Conduct::Frozen, Conduct::Stalling, Conduct::Stale(2), Conduct::Honest];
    stage.follow(&[&forgers()[..], &rest].concat()).await;
    stage.assert_true().await;
    for _ in 0..10 {
        stage.grow(1);
        stage.caught_up().await;
    }
    stage.assert_true().await;
    let honest = stage.caught_up().await.sources.pop().unwrap();
    assert!(honest.lies == 0 && honest.blocks >= 38, "{honest:?}");
}

#[tokio::test]
async fn an_empty_disk_does_not_serve_on_the_word_of_a_stale_source() {
    let mut stage = Stage::new(20);
    stage.follow(&[Conduct::Stale(3), Conduct::Slow(Duration::from_secs(1))]).await;
    assert_eq!(stage.status_when("it serves", |it| it.serving).await.height, 20);

    let mut stage = Stage::new(20);
    stage.follow(&[Conduct::Stale(3), Conduct::Dead, Conduct::Dead]).await;
    let status = stage.status_when("it has waited", |it| it.height == 3 && it.since_final_ms > 1000).await;
    assert!(!status.serving);
}

#[tokio::test]
async fn needlessly_long_proofs_are_not_kept_if_another_source_has_better() {
    let mut stage = Stage::new(20);
    stage.follow(&[Conduct::Altering(|world, block| lengthen(world, block, 100))]).await;
    stage.assert_true().await;
    // This source gives the true proof to whoever asks without the transfers.
    assert!(stage.client().proof(1).await.unwrap().unwrap().descendants.len() < 19);
}

#[tokio::test]
async fn blocks_that_are_final_only_through_descendants_are_proven_and_survive_a_restart() {
    let mut stage = Stage::new(20);
    let roundabout = (1..=20).map(|height| {
        let mut block = stage.world.block(height).unwrap();
        lengthen(&stage.world, &mut block, 3);
        block
    });
    stage.world.blocks.send_replace(roundabout.collect());
    for _ in 0..2 {
        stage.follow(&[Conduct::Honest]).await;
        stage.assert_true().await;
        assert_eq!(stage.client().proof(1).await.unwrap().unwrap().descendants.len(), 3);
    }
}

#[tokio::test]
async fn it_stops_at_a_final_block_that_breaks_the_rules() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    stage.world.add(vec![stage.world.test.transfer(99, 1, 5, 0, 9)]);
    let endpoint = stage.endpoint();
    eventually("it stops", async || endpoint.status().await.err()).await;
    tokio::time::sleep(tidewater_server::PATIENCE).await;
    assert!(endpoint.status().await.is_err(), "a core that has failed is taken for a hung disk");
    let error = stage.follower.take().unwrap().stop().unwrap_err();
    assert!(error.to_string().contains("height 4 is proven final"), "{error}");
}

#[tokio::test]
async fn an_old_proof_of_a_balance_is_not_passed_on_as_the_latest() {
    let mut stage = pruned().await;
    stage.follow(&[Conduct::Stale(5), Conduct::Honest, Conduct::Honest]).await;
    let tip = stage.caught_up().await.height;
    assert_eq!(stage.endpoint().balance_proof(&shop()).await.unwrap().snapshot.height(), tip);

    // The honest have just restarted, or are kept busy.
    stage.follow(&[Conduct::Stale(5), Conduct::Lacking(0), Conduct::Lacking(0)]).await;
    stage.caught_up().await;
    let answer = stage.endpoint().balance_proof(&shop()).await.map(|it| it.snapshot.height());
    assert_eq!(answer.map_err(|it| it.code()), Err(Some(Code::NotFound)));
}

#[tokio::test]
async fn a_recent_one_is_passed_on_though_no_majority_answers() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Lacking(0), Conduct::Frozen, Conduct::Honest]).await;
    stage.caught_up().await;
    assert_eq!(stage.endpoint().balance_proof(&shop()).await.map(|it| it.snapshot.height()), Ok(3));
}
