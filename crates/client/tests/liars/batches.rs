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
