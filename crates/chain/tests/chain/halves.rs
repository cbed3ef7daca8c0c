//! Runs of half-aggregated signatures, and the receipts of their transfers.

use serde_json::{Value, json};
use tidewater_chain::halves::{self, MAX_RUN};
use tidewater_chain::*;

use crate::fixture::*;

fn whole(count: usize) -> Vec<Transfer> {
    (0..count as u64).map(|n| TEST.transfer(n % 8, n % 8 + 1, 100 + n, n.into(), 200)).collect()
}

/// Each with a name, and whether it is one valid run.
fn runs() -> Vec<(&'static str, Vec<Transfer>, bool)> {
    let (three, good) = (whole(3), TEST.halved(&whole(3)));
    let aggregates = halves::aggregate(&chain().id(), &three);
    let under_that_aggregate =
        |edit: fn(&mut Vec<Transfer>)| edited(&edited(&three, edit), |run| halves::halve(run, &aggregates));
    let forged = edited(&three, |run| run[1].payment.amount += 1);
    let elsewhere = edited(&three, |run| halves::halve(run, &halves::aggregate(&Hash::ZERO, &three)));
    vec![
        ("three halves", good.clone(), true),
        ("two halves", TEST.halved(&whole(2)), true),
        ("another amount", under_that_aggregate(|run| run[0].payment.amount += 1), false),
        ("another order", under_that_aggregate(|run| run.swap(0, 1)), false),
        ("one fewer", good[1..].to_vec(), false),
        ("one more", [&good[..1], &good].concat(), false),
        ("no end", good[..2].to_vec(), false),
        ("an end alone", good[2..].to_vec(), false),
        ("a forgery that was aggregated", TEST.halved(&forged), false),
        ("another chain's weights", elsewhere, false),
        ("a false checksum", edited(&good, |run| run[0].signature.0[48] ^= 1), false),
    ]
}

/// A receipt from a block of three halves.
pub(crate) fn receipt_of_half() -> Receipt {
    let body = Body::from(&Batch::new(&chain().id(), TEST.halved(&whole(3))));
    let block = Block::seal(&chain().id(), 1, &Header::GENESIS, 1, body);
    let proof =
        FinalityProof { header: *block.header(), descendants: Vec::new(), finality: one_round(block.id()) };
    Receipt {
        transfer: block.body().transfers()[1],
        index: 1,
        path: block.body().tree().path(1),
        block: proof,
    }
}

/// Each with a name, the transfer that was sent, one that a block holds, and whether that is it.
fn matches() -> Vec<(&'static str, Transfer, Transfer, bool)> {
    let (sent, half) = (whole(3)[1], receipt_of_half().transfer);
    let again = testing::account_key(1).marked(&Hash([1; 32])).sign(&chain().id(), sent.payment);
    vec![
        ("itself", sent, sent, true),
        ("its half", sent, half, true),
        ("an equal payment", again, sent, false),
        ("the half of an equal payment", again, half, false),
        ("the half of another payment", edited(&sent, |it| it.payment.amount += 1), half, false),
    ]
}

pub(crate) fn run_vectors() -> Value {
    let run = |(name, run, valid)| json!({ "name": name, "valid": valid, "transfers": run });
    runs().into_iter().map(run).collect()
}

pub(crate) fn match_vectors() -> Value {
    let pair = |(name, sent, held, same)| json!({ "name": name, "sent": sent, "held": held, "same": same });
    matches().into_iter().map(pair).collect()
}

#[test]
fn only_a_run_of_signed_transfers_passes_whatever_is_known_of_them() {
    for (name, run, is_valid) in runs() {
        let passed =
            |it: &Transfer| whole(3).iter().find(|whole| it.stands_for(whole)).map(|it| it.signature);
        assert_eq!(chain().check_run(&run), is_valid, "{name}");
        assert_eq!(
            chain().check_run_knowing(&run, &Vec::from_iter(run.iter().map(passed))),
            is_valid,
            "{name}"
        );
        let shared = halves::SharedCheck::default();
        let verdicts =
            (0..run.len()).rev().filter_map(|place| shared.take(&*TEST.chain, &run, place..place + 1));
        assert_eq!(Vec::from_iter(verdicts), Vec::from_iter(run.first().map(|_| is_valid)), "{name}");
        assert!(!chain().check_transfers(&run).contains(&true), "{name}");
    }
}

#[test]
fn a_flipped_bit_anywhere_spoils_a_half_and_its_run() {
    let good = TEST.halved(&whole(3));
    for (place, bit) in (0..3).flat_map(|place| (0..8 * TRANSFER_BYTES).map(move |bit| (place, bit))) {
        let bytes = edited(&good[place].to_bytes(), |it| it[bit / 8] ^= 1 << (bit % 8));
        let run = edited(&good, |run| run[place] = Transfer::from_bytes(&bytes));
        assert!(good[place].is_intact_half() && !run[place].is_intact_half() && !chain().check_run(&run));
    }
}

#[test]
fn a_slice_is_cut_into_even_runs_that_can_be_found_again_and_a_lone_transfer_stays_whole() {
    assert_eq!(TEST.halved(&whole(1)), whole(1));
    for (count, lengths) in [(MAX_RUN, &[MAX_RUN][..]), (MAX_RUN + 1, &[1024, 1025])] {
        let halved = TEST.halved(&whole(count));
        let mut rest = &halved[..];
        for &length in lengths {
            assert_eq!(halves::first_run(rest), Some(length));
            assert!(chain().check_run(rest.split_off(..length).unwrap()));
        }
        assert!(rest.is_empty());
    }
}

#[test]
fn a_half_stands_only_for_the_signature_that_it_is_of() {
    for (name, sent, held, is_same) in matches() {
        assert_eq!(held.stands_for(&sent), is_same, "{name}");
    }
}

/// Release 0.3.0 would take it for the receipt of an equal payment, and pay again.
#[test]
fn no_transfer_has_the_leaf_of_a_half_by_the_rule_of_protocol_2() {
    let half = receipt_of_half().transfer;
    assert_eq!(Transfer::leaves(&[half]), [Hash::of(&[&[0x80], &half.to_bytes()])]);
    assert_ne!(half.leaf(), merkle::leaf(&half.to_bytes()));
}
