//! Statements, and clients' transfers.

use std::time::Duration;

use tidewater_api::{Code, Position, Statement, TransferStatus};
use tidewater_chain::Transfer;
use tidewater_chain::testing::BALANCE;
use tidewater_client::Fault;

use crate::fake::Conduct;
use crate::harness::{Stage, eventually, shop};

#[tokio::test]
async fn pages_of_any_size_add_up_to_the_statement() {
    let mut stage = Stage::new(40);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    let endpoint = stage.endpoint();
    let page = async |query: String| {
        endpoint.get::<Statement>(&format!("/v1/accounts/{}/transfers?{query}", shop())).await
    };
    for limit in [1, 2, 7, 500] {
        let (mut listed, mut from, mut more) = (Vec::new(), Position::default(), true);
        while more {
            let page = page(format!("from={from}&limit={limit}")).await.unwrap();
            assert!(page.transfers.len() <= limit);
            listed.extend(page.transfers.iter().map(|receipt| receipt.transfer));
            (from, more) = (page.next, page.more);
        }
        assert_eq!((listed, from), (stage.truth(), Position::start_of(41)));
    }
    let next = Position::start_of(41);
    assert_eq!(page("from=41".into()).await, Ok(Statement { transfers: Vec::new(), next, more: false }));
    for ahead in [Position::start_of(42), Position { height: u64::MAX, index: u32::MAX }] {
        assert_eq!(page(format!("from={ahead}")).await.unwrap_err().code(), Some(Code::CatchingUp));
    }
    assert_eq!(page("from=1.x".into()).await.unwrap_err().code(), Some(Code::Malformed));
}

#[tokio::test]
async fn a_statement_goes_on_from_just_after_any_of_its_transfers() {
    let mut stage = Stage::new(10);
    stage.follow(&[Conduct::Honest]).await;
    stage.assert_true().await;
    let page = async |from: Position| {
        let path = format!("/v1/accounts/{}/transfers?limit=500&from={from}", shop());
        stage.endpoint().get::<Statement>(&path).await.unwrap().transfers
    };
    let all = page(Position::default()).await;
    assert!(all.iter().any(|it| it.index + 1 == it.block.header.transfers));
    for (place, it) in all.iter().enumerate() {
        assert_eq!(
            page(Position { height: it.block.header.height, index: it.index + 1 }).await,
            all[place + 1..]
        );
    }
}

#[tokio::test]
async fn a_statement_stream_from_a_future_height_sends_no_page_before_that_block() {
    let mut stage = Stage::new(5);
    stage.follow(&[Conduct::Honest]).await;
    stage.caught_up().await;
    let mut pages = stage.endpoint().statements(&shop(), Position::start_of(9)).await.unwrap();
    stage.grow(4);
    let first = pages.next().await.unwrap().unwrap();
    assert!(first.more || first.next == Position::start_of(10), "{first:?}");
}

#[tokio::test]
async fn a_stream_resumes_after_each_restart_without_a_gap_or_a_repeat() {
    let (mut stage, mut listed, mut from) = (Stage::new(0), Vec::new(), Position::default());
    for _ in 0..4 {
        stage.grow(5);
        stage.follow(&[Conduct::Honest]).await;
        stage.caught_up().await;
        let mut pages = stage.client().statements(shop(), from);
        for _ in 0..3 {
            stage.grow(1);
            while from.height <= stage.world.height() {
                let Ok(page) = pages.next().await else { continue };
                listed.extend(page.transfers.iter().map(|receipt| receipt.transfer));
                from = page.next;
            }
        }
    }
    assert_eq!(listed, stage.truth());
}

/// The follower's first answer, once it has a stream to some source.
async fn submit(stage: &Stage, transfer: &Transfer) -> Result<TransferStatus, Fault> {
    let endpoint = stage.endpoint();
    let answer = async || {
        let answer = endpoint.submit(transfer, Duration::ZERO).await;
        Some(answer).filter(|it| !it.as_ref().is_err_and(|fault| fault.code() == Some(Code::Busy)))
    };
    eventually("it is not busy", answer).await
}

#[tokio::test]
async fn a_transfer_gets_past_sources_that_drop_it() {
    let mut stage = Stage::new(1);
    stage.follow(&[Conduct::Censoring, Conduct::Dead, Conduct::Censoring, Conduct::Honest]).await;
    stage.caught_up().await;
    let transfer = stage.world.test.transfer(7, 1, 5, 0, 250);
    assert!(matches!(submit(&stage, &transfer).await, Ok(TransferStatus::Pending { .. })));
    let client = stage.client();
    let waiting = tokio::spawn(async move { client.submit(&transfer).await });
    while stage.world.forwarded.lock().is_empty() {
        assert!(stage.world.height() < 240, "it was never passed on");
        stage.grow(1);
        stage.caught_up().await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    stage.world.add(vec![transfer]);
    assert_eq!(waiting.await.unwrap().unwrap().block.header.height, stage.world.height());
    assert_eq!(stage.caught_up().await.pending, 0);
}

#[tokio::test]
async fn its_own_ledger_gives_every_verdict() {
    let mut stage = Stage::new(3);
    stage.follow(&[Conduct::Censoring]).await;
    stage.caught_up().await;
    let pay = |amount, reference, expires| stage.world.test.transfer(7, 1, amount, reference, expires);
    let (most, forged) =
        (pay(BALANCE - 1, 0, 200), Transfer { signature: pay(1, 0, 9).signature, ..pay(2, 0, 9) });
    assert!(matches!(submit(&stage, &most).await, Ok(TransferStatus::Pending { .. })));
    for (transfer, code) in [
        (pay(2, 0, 200), Code::InsufficientFunds),
        (pay(0, 0, 200), Code::ZeroAmount),
        (pay(1, 0, 3), Code::Expired),
        (pay(1, 0, 9999), Code::TooEarly),
        (forged, Code::BadSignature),
    ] {
        assert_eq!(submit(&stage, &transfer).await.unwrap_err().code(), Some(code));
    }
    assert!(matches!(submit(&stage, &stage.truth()[0]).await, Ok(TransferStatus::Final { .. })));

    // One runs out of time, and the other of money.
    assert!(matches!(submit(&stage, &pay(1, 0, 5)).await, Ok(TransferStatus::Pending { .. })));
    stage.world.add(vec![pay(100, 9, 9)]);
    stage.grow(4);
    assert_eq!(stage.caught_up().await.pending, 0);
    assert_eq!(submit(&stage, &pay(1, 0, 5)).await.unwrap_err().code(), Some(Code::Expired));
    assert_eq!(submit(&stage, &most).await.unwrap_err().code(), Some(Code::InsufficientFunds));
}
