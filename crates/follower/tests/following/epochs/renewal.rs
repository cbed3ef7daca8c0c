//! An old receipt is made to pass offline again, and a forged one never is.

use tidewater_chain::{Chain, Finality, ProofError, Receipt};
use tidewater_client::{Client, Error, ProvenBlock, RenewError};

use super::{admit, announce_retirement, client_of, founded, founded_on, fresh, retire};
use crate::fake::Conduct;
use crate::harness::Stage;

/// As it was given out when its block was new.
fn receipt_at(stage: &Stage, height: u64) -> Receipt {
    let founders = stage.world.test.chain.at_genesis();
    ProvenBlock::check(stage.world.block(height).unwrap(), height, &founders).unwrap().receipt(0).unwrap()
}

fn offline(stage: &Stage) -> Chain {
    let chain = stage.world.test.chain.at_genesis();
    chain.read_epochs(&stage.world.test.chain.epochs_file(), None).unwrap();
    chain
}

async fn client(stage: &Stage) -> Client {
    client_of(&fresh(stage).into(), stage, Conduct::Honest).await
}

#[tokio::test]
async fn a_true_receipt_is_renewed_by_a_path_where_a_root_covers_it_and_else_by_headers() {
    for (protocol, is_by_path) in [(2, [false, false]), (3, [true, false])] {
        let stage = founded_on(protocol);
        retire(&stage);
        // One is from before the announcement, and one from between that and the boundary.
        for (height, is_by_path) in [2, 9].into_iter().zip(is_by_path) {
            let old = receipt_at(&stage, height);
            assert_eq!(old.verify(&offline(&stage)), Err(ProofError::Untied));
            let new = client(&stage).await.renew(&old).await.unwrap();
            assert_eq!(new.verify(&offline(&stage)), Ok(()));
            assert_eq!((new.transfer, new.block.header), (old.transfer, old.block.header));
            assert_eq!(matches!(new.block.finality, Finality::History(_)), is_by_path);
            assert_eq!(client(&stage).await.renew(&new).await.as_ref(), Ok(&new));
        }
    }
}

#[tokio::test]
async fn a_receipt_is_renewed_again_once_the_next_committee_has_retired_too() {
    for protocol in [2, 3] {
        let stage = founded_on(protocol);
        retire(&stage);
        let once = client(&stage).await.renew(&receipt_at(&stage, 9)).await.unwrap();
        admit(&stage, 200);
        assert_eq!(once.verify(&offline(&stage)), Err(ProofError::Untied));
        let twice = client(&stage).await.renew(&once).await.unwrap();
        assert_eq!(twice.verify(&offline(&stage)), Ok(()));
    }
}

#[tokio::test]
async fn a_receipt_that_is_looked_up_passes_offline() {
    for protocol in [2, 3] {
        let stage = founded_on(protocol);
        retire(&stage);
        let id = receipt_at(&stage, 2).transfer.id(&stage.world.test.chain.id());
        let found = client(&stage).await.receipt(&id, None).await.unwrap().unwrap();
        assert_eq!(found.verify(&offline(&stage)), Ok(()));
    }
}

#[tokio::test]
async fn a_forged_receipt_is_called_forged_only_once_a_node_proves_another_block() {
    for protocol in [2, 3] {
        let (stage, fork) = (founded_on(protocol), founded_on(protocol));
        stage.grow(2);
        retire(&stage);
        fork.world.add(vec![fork.world.test.transfer(0, 1, 999, 0, 9)]);
        let forged = receipt_at(&fork, 4);
        let verdict = client(&stage).await.renew(&forged).await;
        assert_eq!(verdict, Err(RenewError::Forged(ProofError::NotInHistory)));

        let epochs = fresh(&stage);
        epochs.read(&stage.world.test.chain.epochs_file()).unwrap();
        let epochs = epochs.trusting(Some(stage.world.test.chain.latest_epoch().hash)).into();
        let at_forger = client_of(&epochs, &fork, Conduct::Honest).await;
        for receipt in [forged, receipt_at(&stage, 4)] {
            let verdict = at_forger.renew(&receipt).await;
            assert!(matches!(verdict, Err(RenewError::Unanswered(Error::Unanswered(_)))), "{verdict:?}");
        }
    }
}

#[tokio::test]
async fn a_receipt_from_just_before_a_boundary_is_renewed_once_that_has_passed() {
    let stage = founded();
    let first_height = announce_retirement(&stage);
    stage.grow(2);
    let (receipt, client) = (receipt_at(&stage, stage.world.height()), client(&stage).await);
    assert_eq!(client.renew(&receipt).await, Err(RenewError::NotYet(first_height)));
    stage.grow(first_height - stage.world.height());
    assert_eq!(client.renew(&receipt).await.unwrap().verify(&offline(&stage)), Ok(()));
}
