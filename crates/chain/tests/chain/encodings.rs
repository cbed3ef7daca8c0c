//! Transfers, and the spellings that decoders refuse.

use serde_json::{Value, json};
use tidewater_chain::*;

use crate::fixture::*;
use crate::receipts::tamperings;

fn transfer() -> Transfer {
    BLOCKS[0].body().transfers()[0]
}

/// A name, a transfer, and whether its signature is good.
pub(crate) fn signature_cases() -> Vec<(&'static str, Transfer, bool)> {
    let elsewhere = testing::account_key(0).sign(&other_chain().id(), transfer().payment);
    let by_receiver = testing::account_key(1).sign(&chain().id(), transfer().payment);
    let unowned = edited(&transfer(), |t| (t.payment.sender.0, t.signature.0) = ([0; 32], [0; 64]));
    let order =
        const_hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").unwrap();
    vec![
        ("a plain transfer", transfer(), true),
        ("the largest amount", TEST.transfer(0, 1, u64::MAX, u128::MAX, 1), true),
        ("from an address of small order, for which anyone can sign", unowned, true),
        (
            "the same, with s not reduced",
            edited(&unowned, |t| t.signature.0[32..].copy_from_slice(&order)),
            false,
        ),
        ("signed for another chain", elsewhere, false),
        ("signed by the receiver", by_receiver, false),
    ]
}

#[test]
fn each_transfer_gets_its_verdict() {
    for (name, transfer, good) in signature_cases() {
        assert_eq!(chain().check_transfers(&[transfer]), [good], "{name}");
    }
}

#[test]
fn an_id_binds_the_payment_and_a_leaf_the_signature_too() {
    let (id, original) = (chain().id(), transfer());
    for changed in tamperings(&json!(original)) {
        let changed: Transfer = serde_json::from_value(changed).unwrap();
        assert_eq!(chain().check_transfers(&[original, changed]), [true, false]);
        assert_eq!(changed.id(&id) == original.id(&id), changed.payment == original.payment);
        assert_ne!(changed.leaf(), original.leaf());
    }
    assert_ne!(original.id(&id), original.id(&other_chain().id()));
}

#[test]
fn a_payment_has_one_spelling_of_its_amount_and_no_unsigned_fields() {
    let parses = |field: &str, value: Value| {
        serde_json::from_value::<Payment>(edited(&json!(transfer().payment), |json| json[field] = value))
            .is_ok()
    };
    assert!(parses("amount", json!("0")) && parses("amount", json!("18446744073709551615")));
    for amount in ["", "+7", "-7", "007", "7.0", "7e0", "0x7", " 7", "18446744073709551616"] {
        assert!(!parses("amount", json!(amount)), "{amount:?}");
    }
    assert!(!parses("amount", json!(7)));
    assert!(!parses("reference", json!("00")));
    assert!(!parses("memo", json!("paid in full")));
}

#[test]
fn no_message_of_one_kind_begins_like_one_of_another() {
    use Domain::*;
    let tags = [Transfer, Block, Vote, Slice, Leader, Genesis].map(|domain| {
        let message = domain.message(&Hash::ZERO, &());
        message[..message.len() - 32].to_vec()
    });
    for tag in &tags {
        assert_eq!(tags.iter().filter(|other| other.starts_with(tag)).count(), 1);
    }
}

#[test]
fn signers_decode_up_to_the_largest_committee_and_no_further() {
    for (bytes, fits) in [(vec![0xff_u8; 256], true), (vec![0xff; 257], false)] {
        assert_eq!(borsh::from_slice::<Signers>(&borsh::to_vec(&bytes).unwrap()).is_ok(), fits);
        assert_eq!(serde_json::from_value::<Signers>(const_hex::encode(&bytes).into()).is_ok(), fits);
    }
}
