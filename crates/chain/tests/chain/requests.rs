//! Tagged addresses and requests for a payment. This also pins `docs/request-vectors.json` to the code. After a deliberate change
//! of format, rewrite that with `UPDATE_VECTORS=1 cargo test -p tidewater-chain vectors`.

use bech32::{Bech32, Bech32m, Hrp};
use proptest::prelude::*;
use serde_json::{Value, json};
use tidewater_chain::testing::account_key;
use tidewater_chain::*;

use crate::fixture::{chain, edited, one_round, other_chain, proof, receipt};
use crate::vectors::render;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/request-vectors.json");

type Case<T, E> = (&'static str, String, Result<T, E>);

fn tagged(tag: u64) -> Payee {
    Payee { address: account_key(1).address(), tag: Tag::new(tag) }
}

fn payees() -> Vec<Case<Payee, BadAddress>> {
    let (text, tide) = (tagged(42).to_string(), Hrp::parse("tide").unwrap());
    let bytes = |tag: &[u8]| [&tagged(0).address.0[..], tag].concat();
    let spelt = |tag: &[u8]| bech32::encode::<Bech32m>(tide, &bytes(tag)).unwrap();
    let longer_prefix =
        bech32::encode::<Bech32m>(Hrp::parse("tide1x").unwrap(), &bytes(&[1; 7])[1..]).unwrap();
    vec![
        ("no tag", tagged(0).to_string(), Ok(tagged(0))),
        ("a tag", spelt(&[0, 0, 0, 0, 0, 0, 1, 2]), Ok(tagged(258))),
        ("the highest tag", spelt(&[0xff; 8]), Ok(tagged(u64::MAX))),
        ("in capitals", text.to_uppercase(), Ok(tagged(42))),
        ("mixed case", text.replacen('t', "T", 1), Err(BadAddress::Typo)),
        ("the tag 0", spelt(&[0; 8]), Err(BadAddress::Typo)),
        ("a wrong character in the tag", format!("{}p{}", &text[..60], &text[61..]), Err(BadAddress::Typo)),
        (
            "the older checksum",
            bech32::encode::<Bech32>(tide, &bytes(&[1; 8])).unwrap(),
            Err(BadAddress::Typo),
        ),
        ("cut to the length of a plain address", text[..63].to_owned(), Err(BadAddress::Typo)),
        ("a shorter tag", spelt(&[1; 4]), Err(BadAddress::Length)),
        ("a longer prefix", longer_prefix, Err(BadAddress::Length)),
    ]
}

/// A receipt, and the request that it pays.
fn paid() -> (Receipt, PaymentRequest) {
    let receipt = receipt(proof(0, 0, one_round), 0);
    let Payment { receiver, amount, reference, expires, .. } = receipt.transfer.payment;
    let amount = amount.try_into().unwrap();
    (receipt, PaymentRequest { chain_id: chain().id(), receiver, amount, reference, expires, nonce: None })
}

fn requests() -> Vec<Case<PaymentRequest, BadRequest>> {
    use BadRequest::{Field, Scheme, UnknownField};

    let request = paid().1;
    let (uri, receiver) = (request.to_string(), request.receiver.to_string());
    let with = |ours: &str, theirs: &str| uri.replacen(ours, theirs, 1);
    let with_nonce = |nonce: &str| with("&reference", &format!("&nonce={nonce}&reference"));
    let highest = PaymentRequest { amount: Tag::MAX, expires: (1 << 53) - 1, ..request };
    let in_capitals = with("tidewater", "TIDEWATER").replace(&receiver, &receiver.to_uppercase());
    vec![
        ("a request", uri.clone(), Ok(request)),
        ("the highest numbers", highest.to_string(), Ok(highest)),
        ("the scheme and the address in capitals", in_capitals, Ok(request)),
        ("another order", with("amount=100&", "") + "&amount=100", Ok(request)),
        ("a nonce", with_nonce("77"), Ok(PaymentRequest { nonce: Some(77), ..request })),
        ("the nonce 0", with_nonce("0"), Ok(PaymentRequest { nonce: Some(0), ..request })),
        ("a nonce of 2^27", with_nonce("134217728"), Err(Field("nonce"))),
        ("a nonce with a leading zero", with_nonce("077"), Err(Field("nonce"))),
        ("an empty nonce", with_nonce(""), Err(Field("nonce"))),
        ("two nonces", with_nonce("7&nonce=7"), Err(Field("nonce"))),
        (
            "a nonce beside a height of 2^36",
            with("expires=200", "expires=68719476736&nonce=7"),
            Err(Field("nonce")),
        ),
        ("only an address", receiver.clone(), Err(Scheme)),
        ("another scheme", with("tidewater", "tidewat\u{e9}r"), Err(Scheme)),
        ("a mistyped address", with("tide1q", "tide1p"), Err(BadAddress::Typo.into())),
        (
            "a tag outside the reference",
            with(&receiver, &tagged(42).to_string()),
            Err(BadAddress::Tagged.into()),
        ),
        ("no fields", format!("tidewater:{receiver}"), Err(Field("amount"))),
        ("cut by a shell", uri.split('&').next().unwrap().to_owned(), Err(Field("expires"))),
        ("cut by one character", uri[..uri.len() - 1].to_owned(), Err(Field("chain"))),
        ("a line break at the end", format!("{uri}\n"), Err(Field("chain"))),
        ("an unknown field", format!("{uri}&label=shop"), Err(UnknownField)),
        ("two amounts", format!("{uri}&amount=100"), Err(Field("amount"))),
        ("no money", with("amount=100", "amount=0"), Err(Field("amount"))),
        ("a sum with decimals", with("amount=100", "amount=1.00"), Err(Field("amount"))),
        ("a leading zero", with("amount=100", "amount=0100"), Err(Field("amount"))),
        ("a sign", with("amount=100", "amount=+100"), Err(Field("amount"))),
        ("an amount of 2^64", with("amount=100", "amount=18446744073709551616"), Err(Field("amount"))),
        ("the height 0", with("expires=200", "expires=0"), Err(Field("expires"))),
        ("a height of 2^53", with("expires=200", "expires=9007199254740992"), Err(Field("expires"))),
        ("hex after 0x", with("reference=", "reference=0x"), Err(Field("reference"))),
        ("hex in capitals", with("reference=07", "reference=A7"), Err(Field("reference"))),
    ]
}

/// Requests, and whether the receipt pays each.
fn rivals() -> Vec<(&'static str, PaymentRequest, bool)> {
    let request = paid().1;
    vec![
        ("its own", request, true),
        ("another chain's", PaymentRequest { chain_id: other_chain().id(), ..request }, false),
        ("another receiver's", PaymentRequest { receiver: account_key(2).address(), ..request }, false),
        ("for more", PaymentRequest { amount: request.amount.saturating_add(1), ..request }, false),
        ("for less", PaymentRequest { amount: Tag::MIN, ..request }, false),
        ("of another sale", PaymentRequest { reference: Reference([7; 16]), ..request }, false),
        ("a later one with the same terms", PaymentRequest { expires: 201, ..request }, false),
        ("one with the same terms and a nonce", PaymentRequest { nonce: Some(0), ..request }, false),
    ]
}

#[test]
fn each_text_gets_its_verdict() {
    for (name, text, verdict) in payees() {
        assert_eq!(text.parse(), verdict, "{name}");
    }
    for (name, text, verdict) in requests() {
        assert_eq!(text.parse(), verdict, "{name}");
    }
}

#[test]
fn no_part_of_a_request_is_one_too() {
    for nonce in [None, Some(77)] {
        let uri = PaymentRequest { nonce, ..paid().1 }.to_string();
        assert_eq!((0..uri.len()).find(|&end| uri[..end].parse::<PaymentRequest>().is_ok()), None, "{uri}");
    }
}

#[test]
fn a_receipt_pays_only_its_own_request_and_a_forged_one_pays_none() {
    let (receipt, request) = paid();
    for (name, request, is_paid) in rivals() {
        assert_eq!(request.is_paid_by(&receipt, chain()), Ok(is_paid), "{name}");
    }
    let forged = edited(&receipt, |it| it.transfer.payment.sender = account_key(3).address());
    assert_eq!(request.is_paid_by(&forged, chain()), Err(ProofError::NotIncluded));
}

proptest! {
    #[test]
    fn a_tag_comes_back_from_its_address_and_its_payment_and_is_never_dropped(key: [u8; 32], tag in 1_u64.., fresh: [u8; 16]) {
        let payee = Payee { address: Address(key), tag: Tag::new(tag) };
        let (text, reference) = (payee.to_string(), payee.reference(Reference(fresh)));
        prop_assert_eq!((text.parse(), text.parse::<Address>()), (Ok(payee), Err(BadAddress::Tagged)));
        prop_assert_eq!((reference.tag(), &reference.0[8..]), (payee.tag, &fresh[8..]));
        prop_assert_eq!(payee.check_reference(Reference(fresh)).is_ok(), reference.0 == fresh);
    }
}

fn judged<T, E: ToString>(cases: Vec<Case<T, E>>, fields: impl Fn(T) -> Value) -> Value {
    let row = |(name, text, verdict): Case<T, E>| match verdict {
        Ok(found) => json!({ "name": name, "text": text, "valid": true, "result": fields(found) }),
        Err(error) => json!({ "name": name, "text": text, "valid": false, "words": error.to_string() }),
    };
    cases.into_iter().map(row).collect()
}

#[test]
fn the_published_request_vectors_are_what_the_code_makes() {
    let payee = |it: Payee| {
        json!({ "address": it.address, "tag": it.tag.map(|tag| tag.to_string()),
            "reference": it.reference(Reference([0xee; 16])) })
    };
    let request = |it: PaymentRequest| {
        let mut fields = json!({ "receiver": it.receiver, "amount": it.amount.to_string(), "expires": it.expires,
            "reference": it.reference, "chain": it.chain_id });
        if let Some(nonce) = it.nonce {
            fields["nonce"] = nonce.into();
        }
        fields
    };
    let rival = |(name, request, paid): (_, PaymentRequest, _)| json!({ "name": name, "uri": request.to_string(), "paid": paid });
    let made = render(&[
        ("tagged_addresses", judged(payees(), payee)),
        ("requests", judged(requests(), request)),
        ("receipt", json!(paid().0)),
        ("paid", rivals().into_iter().map(rival).collect()),
    ]);
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &made).unwrap();
    }
    assert!(
        std::fs::read_to_string(PATH).unwrap() == made,
        "the format has changed, which breaks every client"
    );
}
