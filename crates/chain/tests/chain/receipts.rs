//! Finality proofs, receipts and the outcomes of slots.

use serde_json::Value;
use tidewater_chain::ProofError::*;
use tidewater_chain::*;

use crate::fixture::*;

fn inclusion_cases() -> Vec<Case<Receipt>> {
    let good = receipt(proof(0, 0, one_round), 2);
    let last = receipt(proof(0, 0, two_rounds), 4);
    let with = |edit: fn(&mut Receipt)| edited(&good, edit);
    vec![
        ("one round", good.clone(), Ok(())),
        ("two rounds, and a path with absent siblings", last.clone(), Ok(())),
        ("a block's only transfer", receipt(proof(2, 2, one_round), 0), Ok(())),
        ("a half", crate::halves::receipt_of_half(), Ok(())),
        (
            "a half with another R",
            edited(&crate::halves::receipt_of_half(), |r| r.transfer.signature.0[0] ^= 1),
            Err(NotIncluded),
        ),
        ("another amount", with(|r| r.transfer.payment.amount += 1), Err(NotIncluded)),
        ("another signature", with(|r| r.transfer.signature.0[0] ^= 1), Err(NotIncluded)),
        ("another index", with(|r| r.index = 3), Err(NotIncluded)),
        ("an index with the same low bits", with(|r| r.index += 8), Err(NotIncluded)),
        ("a short path", with(|r| r.path.truncate(2)), Err(NotIncluded)),
        ("a long path", with(|r| r.path.push(Hash::ZERO)), Err(NotIncluded)),
        ("another count of transfers", edited(&last, |r| r.block.header.transfers = 6), Err(BrokenChain)),
        ("another height", with(|r| r.block.header.height += 1), Err(BrokenChain)),
    ]
}

fn finality_cases() -> Vec<Case<Receipt>> {
    let (block, other) = (BLOCKS[0].id(), BLOCKS[1].id());
    let (notar, last_word) = (Claim::Notar(block), Claim::Final(block.slot));
    let far = receipt(proof(0, 2, two_rounds), 1);
    let with = |edit: fn(&mut Vec<Header>)| edited(&far, |r| edit(&mut r.block.descendants));
    let under = |finality| receipt(FinalityProof { finality, ..proof(0, 0, one_round) }, 0);
    let alone = |claim, voters| under(Finality::OneRound(TEST.certificate(claim, voters)));
    let both = |first, second| {
        let (notarization, finalization) =
            (TEST.certificate(notar, first), TEST.certificate(last_word, second));
        under(Finality::TwoRounds { notarization, finalization })
    };
    let through_child = |edit: fn(&mut Header)| {
        let child = edited(BLOCKS[1].header(), edit);
        let finality = one_round(child.id(&chain().id()));
        receipt(FinalityProof { header: *BLOCKS[0].header(), descendants: vec![child], finality }, 0)
    };
    vec![
        ("a certified child in the next epoch", through_child(|it| it.slot = 10_000_000_001), Ok(())),
        (
            "a certified child in its parent's slot",
            through_child(|it| it.slot = it.parent.slot),
            Err(BrokenChain),
        ),
        (
            "a certified child in an earlier slot",
            through_child(|it| it.slot = it.parent.slot - 1),
            Err(BrokenChain),
        ),
        ("a certified child at its parent's height", through_child(|it| it.height -= 1), Err(BrokenChain)),
        ("a certified child two heights on", through_child(|it| it.height += 1), Err(BrokenChain)),
        ("final through two descendants", far.clone(), Ok(())),
        ("a descendant missing", with(|headers| _ = headers.remove(0)), Err(BrokenChain)),
        ("descendants out of order", with(|headers| headers.reverse()), Err(BrokenChain)),
        ("another block's certificate", under(one_round(other)), Err(BrokenChain)),
        ("one round at 79%", alone(Claim::FastFinal(block), P79), Err(TooLittleStake)),
        ("a notarization alone", alone(notar, P60), Err(WrongCertificate)),
        ("a final certificate alone", alone(last_word, P80), Err(WrongCertificate)),
        ("a skip certificate", alone(Claim::Skip(block.slot), P80), Err(WrongCertificate)),
        (
            "final with notar-fallback",
            under(pair(Claim::NotarFallback(block), last_word)),
            Err(WrongCertificate),
        ),
        ("final for another slot", under(pair(notar, Claim::Final(other.slot))), Err(WrongCertificate)),
        ("notarized twice", under(pair(notar, notar)), Err(WrongCertificate)),
        ("a weak first round", both(P59, P60), Err(TooLittleStake)),
        ("a weak second round", both(P60, P59), Err(TooLittleStake)),
    ]
}

pub(crate) fn cases() -> Vec<Case<Receipt>> {
    [inclusion_cases(), finality_cases()].concat()
}

pub(crate) fn slot_cases() -> Vec<Case<(Slot, FinalityProof), SlotOutcome>> {
    let good = proof(1, 1, one_round);
    let skip = Finality::OneRound(TEST.certificate(Claim::Skip(2), P80));
    vec![
        ("the block's own slot", (4, good.clone()), Ok(SlotOutcome::Final(BLOCKS[1].id()))),
        ("the first slot passed over", (2, good.clone()), Ok(SlotOutcome::Skipped)),
        ("the last slot passed over", (3, proof(1, 2, two_rounds)), Ok(SlotOutcome::Skipped)),
        ("the parent's slot", (1, good.clone()), Err(WrongSlot)),
        ("a later slot", (5, good.clone()), Err(WrongSlot)),
        ("a slot that only a descendant passes over", (2, proof(0, 2, one_round)), Err(WrongSlot)),
        ("a stretched parent link", (1, edited(&good, |p| p.header.parent.slot = 0)), Err(BrokenChain)),
        ("a skip certificate", (2, edited(&good, |p| p.finality = skip)), Err(WrongCertificate)),
    ]
}

#[test]
fn each_receipt_gets_its_verdict() {
    check(cases(), |receipt| receipt.verify(chain()));
}

#[test]
fn only_a_final_parent_link_skips_a_slot() {
    check(slot_cases(), |(slot, proof)| proof.verify_slot(slot, chain()));
}

#[test]
fn a_receipt_is_worthless_on_another_chain_with_the_same_keys() {
    assert_eq!(receipt(proof(0, 0, one_round), 0).verify(&other_chain()), Err(BrokenChain));
}

/// One copy of `value` for each number and string in it, with that one changed in its last digit.
pub(crate) fn tamperings(value: &Value) -> Vec<Value> {
    let within = |key: &dyn Fn(&mut Value) -> &mut Value, child| -> Vec<Value> {
        tamperings(child).into_iter().map(|changed| edited(value, |copy| *key(copy) = changed)).collect()
    };
    match value {
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into()],
        Value::Bool(flag) => vec![(!flag).into()],
        // An address that is changed so fails its checksum, before any proof is looked at.
        Value::String(text) if text.starts_with("tide1") => {
            vec![edited(&text.parse::<Address>().unwrap(), |address| address.0[31] ^= 1).to_string().into()]
        }
        Value::String(text) => {
            let digit = if text.ends_with('1') { '3' } else { '1' };
            vec![format!("{}{digit}", &text[..text.len().saturating_sub(1)]).into()]
        }
        Value::Array(items) => (0..items.len()).flat_map(|i| within(&|v| &mut v[i], &items[i])).collect(),
        Value::Object(fields) => fields.iter().flat_map(|(k, child)| within(&|v| &mut v[k], child)).collect(),
        Value::Null => Vec::new(),
    }
}

#[test]
fn no_field_of_a_receipt_can_be_changed() {
    for (block, fields) in [(proof(0, 0, one_round), 26), (proof(0, 2, two_rounds), 53)] {
        let forgeries = tamperings(&serde_json::to_value(receipt(block, 2)).unwrap());
        assert_eq!(forgeries.len(), fields);
        for forgery in forgeries {
            let receipt: Receipt = serde_json::from_value(forgery).unwrap();
            assert!(receipt.verify(chain()).is_err(), "{receipt:?}");
        }
    }
}

#[test]
fn a_block_hash_binds_every_field_and_the_chain() {
    let block = &BLOCKS[2];
    for changed in tamperings(&serde_json::to_value(block.header()).unwrap()) {
        let header: Header = serde_json::from_value(changed).unwrap();
        assert_ne!(header.id(&chain().id()).hash, block.id().hash, "{header:?}");
    }
    assert_ne!(block.header().id(&other_chain().id()), block.id());
    assert_ne!(chain().genesis_block(), other_chain().genesis_block());
}

#[test]
fn a_header_joins_only_its_own_transfers_in_their_order() {
    let (id, block) = (chain().id(), &BLOCKS[0]);
    let join = |edit: fn(&mut Vec<Transfer>)| {
        let transfers = edited(&block.body().transfers().to_vec(), edit);
        Block::join(&id, *block.header(), Body::from(&Batch::new(&id, transfers)))
    };
    assert_eq!(join(|_| {}).as_ref(), Some(block));
    assert_eq!(join(|transfers| transfers.swap(0, 1)), None);
    assert_eq!(join(|transfers| transfers.truncate(4)), None);
    assert_eq!(join(|transfers| transfers.push(transfers[4])), None);
}
