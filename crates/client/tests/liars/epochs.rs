//! The keys of a committee that has retired, against a client that knows of the change.

use std::sync::Arc;

use tidewater_api::{FinalBlock, Included, Inclusion, Position, WatchPage, Watchlist};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    Batch, Block, Change, Claim, Finality, FinalityProof, Header, Parameter, ProofError, Receipt,
    SLOTS_PER_EPOCH, Transfer,
};
use tidewater_client::{CachingVerifier, Error, Fault, Receipts, check_watch_page};

use crate::fake::{CHAIN, Conduct, client, paid, receipt_of};

/// Removes a founder, and returns the first height of the new epoch.
fn retire(test: &TestChain) -> u64 {
    let changes = vec![Change::Set(Parameter::Protocol(2)), Change::SetStake { member: 3, stake: 0 }];
    test.change(changes).first_height
}

/// A receipt from the block after `parent`, which all the committee of its slot has signed.
fn receipt(test: &TestChain, parent: Header, transfer: Transfer) -> Receipt {
    let id = test.chain.id();
    let block = Block::seal(&id, parent.slot + 1, &parent, 1, (&Batch::new(&id, vec![transfer])).into());
    let block = FinalityProof {
        header: *block.header(),
        descendants: Vec::new(),
        finality: test.finality(block.id()),
    };
    Receipt { transfer, index: 0, path: Vec::new(), block }
}

#[test]
fn a_retired_committee_cannot_prove_a_transfer_that_only_a_later_epoch_could_hold() {
    let test = TestChain::new(&[1; 4]);
    let boundary = retire(&test) - 1;
    let (chain, last) = (&test.chain, boundary + test.chain.replay_window() - 1);
    for (expires, expected) in [(last, Ok(())), (last + 1, Err(ProofError::WrongEpoch))] {
        let transfer = test.transfer(0, 1, 5, 0, expires);
        let parent = Header { slot: boundary, height: boundary - 1, ..Header::GENESIS };
        let receipt = receipt(&test, parent, transfer);
        assert_eq!(receipt.verify(&**chain), expected);

        let (mut stream, id) = (Receipts::new(chain.clone()), transfer.id(&chain.id()));
        stream.add_block(Arc::new(receipt.block.clone())).unwrap();
        let line = Inclusion { id, height: boundary, index: 0, path: Vec::new(), signature: None };
        assert_eq!(stream.check(&transfer, &line).map(drop), expected.map_err(Fault::from));

        let (from, next) = (Position::start_of(boundary), Position::start_of(boundary + 1));
        let transfers = vec![Included { transfer, index: 0, path: Vec::new() }];
        let page = WatchPage { block: receipt.block, transfers, next, more: false };
        let list = Watchlist::new(vec![transfer.payment.receiver]).unwrap();
        assert_eq!(check_watch_page(&page, &list, from, &**chain), expected.map_err(Fault::from));
    }
}

#[test]
fn a_certificate_that_passed_before_its_epoch_was_known_is_checked_again() {
    let test = TestChain::new(&[1; 4]);
    let parent = Header { slot: SLOTS_PER_EPOCH, height: 5_000, ..Header::GENESIS };
    let mut forged = receipt(&test, parent, test.transfer(0, 1, 5, 0, 5_001));
    // Those who stay are enough for two rounds in either epoch.
    let [notarization, finalization] =
        [Claim::Notar(forged.block.header.id(&test.chain.id())), Claim::Final(parent.slot + 1)]
            .map(|claim| test.certificate(claim, &[0, 1, 2]));
    forged.block.finality = Finality::TwoRounds { notarization, finalization };
    let verifier = CachingVerifier::new(test.chain.clone());
    assert_eq!(forged.verify(&verifier), Ok(()));
    retire(&test);
    assert_eq!(forged.verify(&*test.chain), Err(ProofError::BadSignature));
    assert_eq!(forged.verify(&verifier), Err(ProofError::BadSignature));
}

/// A well-certified empty block in place of the third, as its epoch's retired keys could sign.
fn empty_third(block: &mut FinalBlock) {
    if block.proof.header.height == 3 {
        let parent = receipt_of(&paid(2, 0)).unwrap().block.header;
        block.proof.header = *Block::seal(&CHAIN.chain.id(), 6, &parent, 1, Default::default()).header();
        block.transfers = Some(Vec::new());
        crate::certify(&mut block.proof, &CHAIN, &[0, 1, 2, 3]);
    }
}

#[tokio::test]
async fn a_certified_block_that_is_no_ancestor_of_the_last_proves_no_expiry() {
    let client = client(&[Conduct { block: empty_third, ..Conduct::default() }]).await;
    let outcome = client.audit(&paid(3, 1)).await;
    assert!(matches!(outcome, Err(Error::Unanswered(_))), "{outcome:?}");
}

/// A large batch proves its expiries from such a stream.
#[tokio::test]
async fn a_stream_of_blocks_does_not_pass_from_a_forged_block_to_a_true_one() {
    let mut blocks = client(&[Conduct { block: empty_third, ..Conduct::default() }]).await.blocks(3);
    blocks.next().await.unwrap();
    let Err(Error::Unanswered(faults)) = blocks.next().await else { panic!("it goes on") };
    assert_eq!(faults[0].1, Fault::Forged(ProofError::BrokenChain));
}
