//! A follower that keeps only the latest blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewater_api::{Code, Position, SlotStatus, StreamEvent, TransferStatus};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Chain, Transfer, TransferId};
use tidewater_client::{Endpoint, Fault};

use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};
use crate::lies::forgers;

/// With no wait a node gives up after 500 ms, of which 400 pass before it asks a second source.
const LONG_WAIT: Duration = Duration::from_secs(10);

/// The node's verdict on `transfer`.
async fn verdict(endpoint: &Endpoint, transfer: &Transfer, wait: Duration) -> Result<TransferStatus, Fault> {
    eventually("it has a verdict", async || {
        let answer = endpoint.submit(transfer, wait).await;
        (!answer.as_ref().is_err_and(|it| it.code() == Some(Code::Busy))).then_some(answer)
    })
    .await
}

/// It has followed 60 blocks and dropped the first.
pub(crate) async fn pruned() -> Stage {
    let test = TestChain::new(&[1; 5]);
    let mut genesis = test.chain.genesis().clone();
    genesis.parameters.replay_window = 10;
    let mut stage = Stage::on(TestChain { chain: Chain::reopen(genesis).unwrap().into(), ..test }, 60);
    stage.retain_blocks = Some(20);
    stage.follow(&[Conduct::Honest]).await;
    let id = stage.truth()[0].id(&stage.world.test.chain.id());
    eventually("it drops blocks", async || {
        stage.grow(1);
        stage.caught_up().await;
        stage.endpoint().transfer(&id, None).await.err().filter(|it| it.code() == Some(Code::ExpiryNeeded))
    })
    .await;
    stage
}

#[tokio::test]
async fn dropped_blocks_come_back_from_the_one_honest_source_even_for_a_new_index() {
    recall_among_forgers(LONG_WAIT).await;
    recall_among_forgers(Duration::ZERO).await;
}

async fn recall_among_forgers(wait: Duration) {
    let mut stage = pruned().await;
    stage.stop();
    std::fs::remove_dir_all(stage.path("data/statements")).unwrap();
    stage.follow(&[&forgers()[..5], &[Conduct::Stale(0), Conduct::Honest]].concat()).await;
    stage.assert_true().await;

    let (endpoint, old) = (stage.endpoint(), stage.truth()[4]);
    let Ok(TransferStatus::Final { receipt, .. }) = verdict(&endpoint, &old, wait).await else { panic!() };
    assert_eq!((receipt.transfer, receipt.verify(&*stage.world.test.chain)), (old, Ok(())));
    assert_eq!(
        endpoint.slot(2).await,
        Ok(SlotStatus::Final { slot: 2, proof: stage.world.block(2).unwrap().proof })
    );
}

#[tokio::test]
async fn it_calls_nothing_expired_on_the_word_of_a_source() {
    recall_from_no_honest_source(LONG_WAIT).await;
    recall_from_no_honest_source(Duration::ZERO).await;
}

async fn recall_from_no_honest_source(wait: Duration) {
    let mut stage = pruned().await;
    stage.follow(&[forgers()[0], Conduct::Stale(0)]).await;
    stage.caught_up().await;
    let (endpoint, old) = (stage.endpoint(), stage.truth()[4]);
    let id = old.id(&stage.world.test.chain.id());
    assert_eq!(verdict(&endpoint, &old, wait).await.unwrap_err().code(), Some(Code::Unavailable));
    assert_eq!(
        endpoint.transfer(&id, Some(old.payment.expires)).await.unwrap_err().code(),
        Some(Code::Unavailable)
    );

    let recent = stage.world.test.transfer(7, 1, 1, 0, stage.world.height());
    assert_eq!(verdict(&endpoint, &recent, wait).await.unwrap_err().code(), Some(Code::Expired));
}

/// Its only source passes look-ups back to it. Also gives its endpoint, and an old transfer that was never paid.
async fn in_a_ring(conduct: Conduct) -> (Stage, Arc<Endpoint>, TransferId) {
    let mut stage = pruned().await;
    stage.follow(&[conduct]).await;
    stage.caught_up().await;
    let follower = Arc::new(stage.endpoint());
    *stage.world.echo.lock() = Some(follower.clone());
    let unpaid = stage.world.test.transfer(7, 1, 1, 0, 1).id(&stage.world.test.chain.id());
    (stage, follower, unpaid)
}

#[tokio::test]
async fn a_look_up_goes_round_a_ring_of_followers_only_once() {
    let (stage, follower, unpaid) = in_a_ring(Conduct::Echoing { expires: 1, hangs: false }).await;
    assert!(follower.transfer(&unpaid, Some(1)).await.is_err());
    assert_eq!(stage.world.echoes.load(SeqCst), 1, "each lap takes a turn from other old blocks");
}

#[tokio::test]
async fn a_look_up_that_goes_round_among_followers_ends_when_its_client_leaves() {
    let (_stage, follower, unpaid) = in_a_ring(Conduct::Echoing { expires: 1, hangs: true }).await;
    let open = || Arc::strong_count(&follower) - 2;
    tokio::select! {
        answer = follower.transfer(&unpaid, Some(1)) => panic!("{answer:?}"),
        () = eventually("it goes round", async || (open() > 0).then_some(())) => {}
    }
    // With nothing open for many looks in a row, it is not just between two rounds.
    let mut quiet = 0;
    let has_ended = async || {
        quiet = if open() == 0 { quiet + 1 } else { 0 };
        (quiet == 50).then_some(())
    };
    eventually("it ends", has_ended).await;
}

#[tokio::test]
async fn a_statement_gets_on_when_dropped_blocks_come_slowly() {
    let mut stage = pruned().await;
    stage.follow(&[Conduct::Rebuilding(Duration::from_secs(1))]).await;
    stage.caught_up().await;
    // Sixteen such blocks take longer than a client waits.
    let page = stage.client().statement(&shop(), Position::default()).await.unwrap();
    let listed: Vec<_> = page.transfers.iter().map(|receipt| receipt.transfer).collect();
    let next = stage.client().statement(&shop(), page.next).await.unwrap().transfers[0].transfer;
    assert!(page.more && !listed.is_empty());
    assert_eq!([&listed[..], &[next]].concat(), stage.truth()[..=listed.len()]);
}

#[tokio::test]
async fn it_is_not_healthy_while_its_statements_stand_still() {
    let mut stage = pruned().await;
    stage.stop();
    std::fs::remove_dir_all(stage.path("data/statements")).unwrap();
    stage.follow(&[Conduct::Lacking(5)]).await;
    stage.grow(1);
    assert!(!stage.caught_up().await.healthy);

    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    stage.grow(1);
    assert!(stage.caught_up().await.healthy);
}

#[tokio::test]
async fn unpaid_transfers_in_an_old_batch_cost_the_paid_ones_no_receipt() {
    let stage = pruned().await;
    let unpaid = |number| stage.world.test.transfer(7, 1, 1, number, 5);
    let batch = Vec::from_iter(stage.truth().into_iter().zip(0..8).flat_map(|(paid, it)| [paid, unpaid(it)]));
    let (mut events, mut receipts) = (stage.endpoint().submit_batch(&batch).await.unwrap(), 0);
    while let Some(event) = events.next().await.unwrap() {
        receipts += usize::from(matches!(event, StreamEvent::Final(_)));
    }
    assert_eq!(receipts, 8);
}

/// The receipts that 8 paid transfers get among 200 unpaid ones, each of which takes a slot to look up.
async fn receipts_among_many_unpaid() -> usize {
    let mut stage = pruned().await;
    stage.follow(&[Conduct::Searching(Duration::from_millis(200)); 2]).await;
    stage.caught_up().await;
    let mut batch = Vec::from_iter((0..200).map(|number| stage.world.test.transfer(7, 1, 1, number, 5)));
    stage.truth().into_iter().zip(0..8).for_each(|(paid, it)| batch.insert(26 * it, paid));
    let mut events = stage.endpoint().submit_batch(&batch).await.unwrap();
    let (mut receipts, mut in_vain) = (0, 0);
    while let Some(event) = events.next().await.unwrap() {
        receipts += usize::from(matches!(event, StreamEvent::Final(_)));
        in_vain += u32::from(matches!(event, StreamEvent::Rejected(it) if it.code == Code::Unavailable));
        assert!(in_vain < 150, "it goes on looking in vain");
    }
    assert!(in_vain > 0);
    receipts
}

#[tokio::test]
async fn an_old_batch_gets_only_so_many_look_ups_in_vain() {
    receipts_among_many_unpaid().await;
}

#[tokio::test]
async fn paid_transfers_among_many_unpaid_get_their_receipts_at_the_first_try() {
    assert_eq!(receipts_among_many_unpaid().await, 8, "some must be sent again");
}
