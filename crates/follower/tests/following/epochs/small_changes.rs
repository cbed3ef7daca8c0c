//! One member of five leaves. Its key cannot sign a block alone, but it can complete the honest votes for one that was skipped.

use std::time::{Duration, UNIX_EPOCH};

use tidewater_api::Status;
use tidewater_chain::{AsOf, Change, Height, Transfer};
use tidewater_client::{Client, Fault};

use super::retired_keys::{informed, look_up};
use super::{fault, founded_on, fresh};
use crate::fake::Conduct;
use crate::harness::{Stage, shop};

const LEAVER: u16 = 4;
const VOTERS: [u16; 4] = [0, 1, 2, LEAVER];

fn announce(stage: &Stage) -> Height {
    stage.world.reconfigure(Change::SetStake { member: LEAVER.into(), stake: 0 })
}

fn left(protocol: u16) -> Stage {
    let stage = founded_on(protocol);
    stage.grow(announce(&stage) + 3 - stage.world.height());
    stage
}

/// Adds a block of this `age` that three honest members and the leaver have voted for, and gives its transfer.
fn add_dated(stage: &Stage, age: Duration) -> Transfer {
    let (world, transfer) = (&stage.world, stage.world.test.transfer(0, 1, 999, 0, 9));
    let mut block = world.seal(&world.block(world.height()).unwrap().proof.header, vec![transfer], &VOTERS);
    block.proof.header.time.unix_ms = (UNIX_EPOCH.elapsed().unwrap() - age).as_millis() as u64;
    let claim = tidewater_chain::Claim::FastFinal(block.proof.header.id(&world.test.chain.id()));
    block.proof.finality = tidewater_chain::Finality::OneRound(world.test.certificate(claim, &VOTERS));
    world.blocks.send_modify(|blocks| blocks.push(block));
    transfer
}

#[tokio::test]
async fn a_client_takes_no_skipped_block_that_one_leaver_has_completed() {
    for (protocol, is_announced) in [(2, false), (2, true), (3, false), (3, true)] {
        let (stage, fork) = (left(protocol), founded_on(protocol));
        is_announced.then(|| announce(&fork));
        let unpaid = add_dated(&fork, Duration::from_secs(3600));
        let forger = || fork.world.serve(Conduct::Frank);
        assert_eq!(
            fault(look_up(&informed(&stage, vec![forger().await], 100), &unpaid).await),
            Fault::Untied
        );
        let nodes = vec![forger().await, stage.world.serve(Conduct::Honest).await];
        let answer = look_up(&Client::with_epochs(fresh(&stage).into(), nodes), &unpaid).await;
        assert_eq!(answer, Ok(None));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_follower_stores_no_skipped_block_that_one_leaver_has_completed() {
    let mut stage = left(3);
    let forger = Conduct::Altering(|world, block| {
        if block.proof.header.height == 2 {
            *block = world.seal(&world.block(1).unwrap().proof.header, Vec::new(), &VOTERS);
        } else if block.proof.header.height > 2 {
            block.transfers = None;
        }
    });
    stage.follow(&[forger]).await;
    let is_caught = |fault: &String| fault.contains("not in the chain's history");
    let is_decided = |it: &Status| it.height > 1 || it.sources[0].fault.iter().any(is_caught);
    assert!(stage.status_when("the forged block is judged", is_decided).await.height <= 1);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
}

#[tokio::test]
async fn a_client_with_one_node_and_the_change_from_a_file_is_paid_before_the_boundary() {
    let stage = founded_on(3);
    announce(&stage);
    let paid = add_dated(&stage, Duration::ZERO);
    let client = informed(&stage, vec![stage.world.serve(Conduct::Honest).await], 30_000);
    assert_eq!(look_up(&client, &paid).await.unwrap().map(|it| it.transfer), Some(paid));
}

#[tokio::test]
async fn a_proven_balance_outlasts_the_change() {
    let stage = founded_on(3);
    let client = Client::with_epochs(fresh(&stage).into(), vec![stage.world.serve(Conduct::Honest).await]);
    let (balance, proof) = client.proven_balance_since(&shop(), 0, None).await.unwrap();
    announce(&stage);
    assert_eq!(proof.verify(&shop(), &AsOf::latest(&*stage.world.test.chain)), Ok(balance));
}
