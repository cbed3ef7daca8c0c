//! Many transfers at once.

use futures_util::{StreamExt, stream};
use tidewater_chain::Transfer;

use super::*;

fn all_paid() -> Vec<Transfer> {
    (1..=HEIGHT).flat_map(|height| (0..3).map(move |receiver| paid(height, receiver))).collect()
}

#[tokio::test]
async fn a_batch_passes_over_forged_receipts_and_silent_validators() {
    let forgers = FORGERIES.map(|receipt| Conduct { receipt, ..Conduct::default() });
    for first in forgers.into_iter().chain([Conduct { paused: true, ..Conduct::default() }]) {
        let client = client(&[first, Conduct::default()]).await;
        let outcomes: Vec<_> = client.submit_many(stream::iter(all_paid())).collect().await;
        assert_eq!(outcomes.len(), all_paid().len());
        for (transfer, outcome) in outcomes {
            assert_eq!(outcome.ok(), receipt_of(&transfer));
        }
    }
}

#[tokio::test]
async fn a_paid_transfer_in_a_batch_is_never_said_to_have_expired() {
    let liar = Conduct { refusal: Some(Code::Expired), ..Conduct::default() };
    // A few are audited from pages, and many from whole blocks.
    for count in [2, 18] {
        let unpaid = (0..count).map(|n| CHAIN.transfer(9, 7, 1, n as u128, HEIGHT - n as u64 % 2));
        let transfers = Vec::from_iter(all_paid().into_iter().rev().take(count).chain(unpaid));
        for (transfer, outcome) in transfers.iter().zip(client(&[liar]).await.submit_batch(&transfers).await)
        {
            assert_eq!(outcome, receipt_of(transfer).ok_or(Error::Expired(transfer.payment.expires)));
        }
    }
}

#[tokio::test]
async fn a_refusal_or_an_unproven_expiry_leaves_a_batch_undecided() {
    let future = Vec::from_iter((0..20).map(|n| CHAIN.transfer(9, 7, 1, n, HEIGHT + 1)));
    let hides_transfers = |block: &mut FinalBlock| block.transfers = Some(Vec::new());
    for (refusal, block, transfers) in [
        (Code::InsufficientFunds, (|_| {}) as fn(&mut FinalBlock), all_paid()),
        (Code::Expired, |_| {}, future),
        (Code::Expired, hides_transfers, all_paid()),
    ] {
        // A hasty one could give up before it has heard the refusal.
        let client = client(&[Conduct { refusal: Some(refusal), block, ..Conduct::default() }]).await;
        let timing = Timing { submit: Duration::from_secs(10), ..Timing::of(client.chain()) };
        let client = client.with_timing(timing);
        for outcome in client.submit_batch(&transfers).await {
            assert!(
                matches!(&outcome, Err(it @ Error::Undecided { .. }) if it.heard(refusal)),
                "{outcome:?}"
            );
        }
    }
}

#[tokio::test]
async fn an_invalid_transfer_fails_alone_and_a_repeated_one_shares_its_receipt() {
    let (good, client) = (paid(1, 0), client(&[Conduct::default()]).await);
    let forged = Transfer { signature: paid(1, 1).signature, ..good };
    let outcomes = client.submit_batch(&[good, forged, good]).await;
    let receipt = Ok(receipt_of(&good).unwrap());
    assert_eq!(outcomes, [receipt.clone(), Err(Error::Invalid(Code::BadSignature.into())), receipt]);
}

#[tokio::test]
async fn what_has_been_signed_is_sent_while_the_caller_is_busy_with_an_outcome() {
    static SENT: AtomicUsize = AtomicUsize::new(0);
    let client = patient(
        client(&[Conduct { receipt: |_| _ = SENT.fetch_add(1, Relaxed), ..Conduct::default() }]).await,
    );
    let signed = AtomicUsize::new(0);
    let sign = async |transfer| {
        signed.fetch_add(1, Relaxed);
        tokio::task::yield_now().await;
        transfer
    };
    let mut outcomes = std::pin::pin!(client.submit_many(stream::iter(all_paid()).then(sign)));
    while outcomes.next().await.is_some() {
        let all_but_one_in_the_making = async {
            while SENT.load(Relaxed) + 1 < signed.load(Relaxed) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let sent = tokio::time::timeout(Duration::from_secs(30), all_but_one_in_the_making).await;
        sent.expect("signed transfers wait unsent");
    }
    assert!(SENT.load(Relaxed) >= all_paid().len());
}

#[test]
fn small_blocks_carry_all_that_is_in_flight_well_within_its_life() {
    let mut genesis = CHAIN.chain.genesis().clone();
    (genesis.protocol, genesis.parameters.block_transfers, genesis.parameters.replay_window) = (2, 250, 64);
    let client = Client::new(tidewater_chain::Chain::reopen(genesis).unwrap().into(), Vec::new());
    assert!((2_000..=3_000).contains(&(client.batch_transfers() * tidewater_client::BATCHES_IN_FLIGHT)));
}

#[tokio::test]
async fn a_paused_node_does_not_keep_a_declined_batch_until_it_expires() {
    let declining = Conduct { refusal: Some(Code::InsufficientFunds), ..Conduct::default() };
    let client = client(&[declining, Conduct { paused: true, ..Conduct::default() }]).await;
    let timing = Timing { submit: Duration::from_secs(600), ..Timing::of(client.chain()) };
    let (client, batch) = (client.with_timing(timing), [CHAIN.transfer(9, 7, 1, 0, 100)]);
    let outcomes = tokio::time::timeout(Duration::from_secs(60), client.submit_batch(&batch)).await;
    assert!(
        outcomes.expect("it keeps its place")[0].as_ref().is_err_and(|it| it.heard(Code::InsufficientFunds))
    );
}

#[tokio::test]
async fn declined_transfers_at_a_till_do_not_take_all_the_room() {
    let declining = Conduct { refusal: Some(Code::InsufficientFunds), ..Conduct::default() };
    let (client, asked) = (client(&[declining]).await.at_till(), &AtomicUsize::new(0));
    let sign = async |number| {
        tokio::time::sleep(Duration::from_millis(20)).await;
        asked.fetch_add(1, Relaxed);
        CHAIN.transfer(9, 7, 1, number, 100)
    };
    within(Duration::from_secs(2), client.submit_many(stream::iter(0..20).then(sign)).count()).await;
    assert_eq!(asked.load(Relaxed), 20, "the later ones wait");
}

/// No batch ever settles here, so none gives its room back.
#[tokio::test]
async fn a_source_that_waits_for_each_transfer_is_read_at_its_own_pace() {
    let (client, asked) =
        (client(&[Conduct { paused: true, ..Conduct::default() }]).await, &AtomicUsize::new(0));
    let read = async |number| {
        tokio::time::sleep(Duration::from_millis(20)).await;
        asked.fetch_add(1, Relaxed);
        CHAIN.transfer(9, 7, 1, number, 100)
    };
    within(Duration::from_secs(6), patient(client).submit_many(stream::iter(0..50).then(read)).count()).await;
    assert_eq!(asked.load(Relaxed), 50);
}

#[tokio::test]
#[should_panic(expected = "the later ones wait")]
async fn full_batches_with_declined_transfers_do_not_take_all_the_room() {
    let declining = Conduct { refusal: Some(Code::InsufficientFunds), ..Conduct::default() };
    let (client, asked) = (client(&[declining]).await.at_till(), AtomicUsize::new(0));
    let room = client.batch_transfers() * tidewater_client::BATCHES_IN_FLIGHT;
    let declined = stream::repeat(CHAIN.transfer(9, 7, 1, 0, 100)).take(room + 1);
    let source = declined.inspect(|_| _ = asked.fetch_add(1, Relaxed));
    within(Duration::from_secs(2), client.submit_many(source).count()).await;
    assert!(asked.load(Relaxed) >= room, "the room is not used");
    assert!(asked.load(Relaxed) > room, "the later ones wait");
}

/// Each batch takes several connections, and a proxy allows an address only so many.
#[tokio::test]
async fn a_stall_does_not_add_batches_however_small_they_are() {
    assert_eq!(client(&[]).await.room(tidewater_client::BATCHES_IN_FLIGHT, 8), 0);
}

/// Each wait for a block takes up to three connections, of which a proxy allows an address only so many.
#[tokio::test]
async fn a_batch_does_not_wait_for_its_last_block_at_a_node_that_says_it_is_far_below() {
    use axum::routing::{get, post};
    use tidewater_api::{StreamEvent, write_line};

    static HEIGHT_SAID: AtomicUsize = AtomicUsize::new(1);
    let transfer = CHAIN.transfer(9, 7, 1, 0, 10_000);
    let [(offer, mut offers), (wait, mut waits)] = [0, 0].map(tokio::sync::watch::channel);
    // That it has expired starts the audit, with no need to wait for a timeout.
    let stalled = async move || {
        let mut lines = Vec::new();
        write_line(&StreamEvent::Heartbeat { height: HEIGHT_SAID.load(Relaxed) as u64 }, &mut lines);
        write_line(&StreamEvent::Expired { id: transfer.id(&CHAIN.chain.id()) }, &mut lines);
        offer.send_modify(|it| *it += 1);
        lines
    };
    let router = axum::Router::new()
        .route("/v1/transfers/stream", post(stalled))
        .route("/v1/blocks", get(async move || wait.send_modify(|it| *it += 1)));
    let minutes = Duration::from_secs(120);
    let client = Client::new(Arc::clone(&CHAIN.chain), vec![crate::fake::serve(router).await])
        .with_timing(Timing { patience: minutes, request: minutes, submit: minutes });
    let watch = async {
        offers.wait_for(|it| *it >= 3).await.unwrap();
        assert_eq!(*waits.borrow(), 0, "it holds a connection in vain");
        HEIGHT_SAID.store(10_000, Relaxed);
        waits.changed().await.unwrap();
    };
    tokio::select! {
        outcomes = client.submit_batch(std::slice::from_ref(&transfer)) => panic!("it never asks: {outcomes:?}"),
        () = watch => {}
    }
}
