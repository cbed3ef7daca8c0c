//! Pins `docs/vectors.json` to the code. After a deliberate change of format, rewrite the file with
//! `UPDATE_VECTORS=1 cargo test -p tidewater-chain vectors`, and change `docs/reference/formats.md` to match.

use borsh::BorshSerialize;
use const_hex::encode as hex;
use serde::Serialize;
use serde_json::{Value, json};
use tidewater_chain::*;

use crate::fixture::*;
use crate::{
    addresses, attacks, balances, certificates, encodings, epochs, evidence, genesis, halves,
    later_protocols, money, receipts, registers, time,
};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");

fn bytes(value: &impl BorshSerialize) -> String {
    hex(borsh::to_vec(value).unwrap())
}

fn message(domain: Domain, value: &impl BorshSerialize) -> String {
    hex(domain.message(&chain().id(), value))
}

fn seed(purpose: &str) -> Hash {
    Hash::of(&[purpose.as_bytes(), &0u64.to_le_bytes()])
}

fn list<T>(items: impl IntoIterator<Item = T>, row: impl Fn(T) -> Value) -> Value {
    items.into_iter().map(row).collect()
}

fn table<T, V>(cases: Vec<Case<T, V>>, input: impl Fn(T) -> Value, result: impl Fn(V) -> Value) -> Value {
    list(cases, |(name, value, verdict)| match verdict {
        Ok(found) => json!({ "name": name, "valid": true, "input": input(value), "result": result(found) }),
        Err(error) => {
            json!({ "name": name, "valid": false, "input": input(value), "error": format!("{error:?}") })
        }
    })
}

fn plain(value: impl Serialize) -> Value {
    json!(value)
}

fn keys() -> Value {
    let (account, validator) = (seed("account"), seed("validator"));
    let keys = ValidatorKeys::from_seed(&validator.0);
    json!({
        "account_seed": account, "address": AccountKey::from_seed(&account.0).address(),
        "validator_seed": validator, "vote_key": keys.vote_key(), "slice_key": keys.slice_key(),
        "link_secret": hex(keys.link_secret()),
    })
}

fn addresses() -> Value {
    list(addresses::cases(), |(name, text, verdict)| match verdict {
        Ok(address) => json!({ "name": name, "valid": true, "text": text, "key": hex(address.0) }),
        Err(error) => json!({ "name": name, "valid": false, "text": text, "words": error.to_string() }),
    })
}

fn unsafe_transfers() -> Value {
    list(addresses::of_no_key().into_iter().chain(addresses::of_small_order().pop_first()), |receiver| {
        let payment = Payment { receiver, ..TEST.transfer(0, 1, 5, 0, 150).payment };
        json!(testing::account_key(0).sign(&chain().id(), payment))
    })
}

fn references() -> Value {
    let digits = "ab".repeat(16);
    let texts = ["INV-7", "0123456789abcdef", "Löhne \"März\"", "वेतन", "\u{903}1", "a'\u{301}"];
    let spelled = [digits.to_uppercase(), "abababab-abab-abab-abab-abababababab".into()];
    let refused =
        ["", " a", "a ", "a\0", "a\n", "a\u{a0}b", "\u{202e}a", "\u{301}a", "\u{ff9e}b", "a\u{200d}b"];
    let long = [format!("0x{digits}"), "seventeen letters".into(), "é".repeat(9)];
    let cases = (texts.into_iter().map(|it| (it.to_owned(), Some(format!("{:0<32}", hex(it))))))
        .chain(spelled.map(|it| (it, Some(digits.clone()))))
        .chain(refused.map(str::to_owned).into_iter().chain(long).map(|it| (it, None)));
    list(cases, |(text, reference)| json!({ "text": text, "reference": reference }))
}

fn transfers() -> Value {
    list(encodings::signature_cases(), |(name, transfer, valid)| {
        json!({
            "name": name, "valid": valid, "transfer": transfer, "bytes": hex(transfer.to_bytes()),
            "message": message(Domain::Transfer, &transfer.payment),
            "id": transfer.id(&chain().id()), "leaf": transfer.leaf(),
        })
    })
}

fn blocks() -> Value {
    list(BLOCKS.iter().chain([&*registers::LONG]), |block| {
        let (header, body) = (block.header(), block.body());
        let paths = list(0..body.ids().len(), |index| json!(body.tree().path(index)));
        json!({
            "header": header, "bytes": bytes(header), "id": block.id(),
            "transfers": body.transfers(), "paths": paths,
        })
    })
}

/// The name of the innermost error, without its fields.
fn reason(error: &impl std::fmt::Debug) -> String {
    let text = format!("{error:?}");
    let mut words = text.split(['(', ' ']).map(|word| word.trim_end_matches(')'));
    words.rfind(|word| word.starts_with(char::is_uppercase)).unwrap().to_owned()
}

pub(crate) fn judged<T>(name: &str, input: Value, verdict: Result<T, impl std::fmt::Debug>) -> Value {
    match verdict {
        Ok(_) => json!({ "name": name, "valid": true, "input": input }),
        Err(error) => json!({ "name": name, "valid": false, "input": input, "error": reason(&error) }),
    }
}

fn epochs() -> Value {
    let id = chain().id();
    list(epochs::THREE.chain.epochs(), |epoch| {
        let committee = &epoch.committee;
        let member = |index| json!({ "index": index, "member": committee.member(index), "stake": committee.stake(index) });
        let leader = |slot| json!({ "slot": slot, "leader": committee.leader(slot) });
        let proposal = epoch.proof.as_ref().map(|proof| &proof.change.approved.proposal);
        json!({
            "number": epoch.number, "hash": epoch.hash, "first_height": epoch.first_height,
            "protocol": epoch.rules.protocol, "block_transfers": epoch.rules.block_transfers,
            "committee_id": committee.id(), "committee": list(committee.by_member(), member),
            "leaders": list((epoch.first_slot()..).step_by(4).take(16), leader),
            "proof": epoch.proof, "proof_bytes": epoch.proof.as_ref().map(bytes),
            "approval": proposal.map(|it| Approval::new(&id, it, &testing::validator_keys(0))),
        })
    })
}

fn vectors() -> Vec<(&'static str, Value)> {
    let genesis = chain().genesis();
    let capped = edited(genesis, |genesis| genesis.parameters.relay_cap_percent = Some(300));
    let vote = |vote| json!({ "voter": 0, "signed": TEST.signer(0).sign_vote(vote), "message": message(Domain::Vote, &vote) });
    let (slice, seal) = (evidence::slice(1, 3, true, 1), evidence::seal(1, 1));
    let slots = (1..=16).map(|window| Window(window).first()).chain([Window(1).last(), 1 << 40]);
    let outcome = |outcome| json!(if outcome == SlotOutcome::Skipped { "skipped" } else { "final" });
    let finality = |finality: Finality| json!({ "finality": finality, "bytes": bytes(&finality) });
    let broken = |(name, genesis, _)| json!({ "name": name, "genesis": genesis });
    let bounds = |(time, [earliest_ms, latest_ms]): (BlockTime, [UnixMs; 2])| json!({ "time": time, "earliest_ms": earliest_ms, "latest_ms": latest_ms });
    vec![
        ("keys", keys()),
        ("addresses", addresses()),
        ("small_order", list(addresses::of_small_order(), |address| json!(hex(address.0)))),
        ("unsafe_transfers", unsafe_transfers()),
        ("references", references()),
        ("genesis", json!(genesis)),
        ("genesis_bytes", json!(bytes(genesis))),
        ("chain_id", json!(chain().id())),
        ("chain_id_with_relay_cap_300", json!(capped.chain_id())),
        (
            "chain_id_with_protocol_2_and_block_transfers_100000",
            json!(
                edited(genesis, |it| (it.protocol, it.parameters.block_transfers) = (2, 100_000)).chain_id()
            ),
        ),
        ("chain_id_with_protocol_2", json!(edited(genesis, |genesis| genesis.protocol = 2).chain_id())),
        ("genesis_block", json!(chain().genesis_block())),
        ("first_entry_message", json!(hex(attacks::entry_message(&genesis.validators[0].entry)))),
        ("accounts_file", json!(TEST.allocations.iter().map(bytes).collect::<String>())),
        ("invalid_genesis", list(genesis::broken(), broken)),
        ("leaders", list(slots, |slot| json!({ "slot": slot, "leader": chain().leader(slot) }))),
        ("transfers", transfers()),
        ("runs", halves::run_vectors()),
        ("halves", halves::match_vectors()),
        ("blocks", blocks()),
        ("times", list(time::cases(), plain)),
        ("time_bounds", list(time::bounds(), bounds)),
        ("votes", list(certificates::every_kind_of_vote(), vote)),
        ("slice", json!({ "signed": slice, "message": message(Domain::Slice, &slice.header) })),
        ("seal", json!({ "signed": seal, "message": message(Domain::Seal, &seal.block) })),
        ("finality", list([one_round(BLOCKS[0].id()), two_rounds(BLOCKS[0].id())], finality)),
        ("certificates", table(certificates::cases(), plain, plain)),
        ("receipts", table(receipts::cases(), plain, plain)),
        (
            "slots",
            table(receipts::slot_cases(), |(slot, proof)| json!({ "slot": slot, "proof": proof }), outcome),
        ),
        (
            "balances",
            table(
                balances::cases(),
                |(address, proof)| json!({ "address": address, "proof": proof }),
                |balance| json!(balance.to_string()),
            ),
        ),
        (
            "excerpts",
            table(
                registers::cases(),
                |(block, id, excerpt)| json!({ "block": block, "id": id, "excerpt": excerpt }),
                plain,
            ),
        ),
        ("evidence", table(evidence::cases(), plain, plain)),
        ("epochs", epochs()),
        (
            "invalid_proposals",
            list(epochs::bad_proposals(), |(name, it, error)| judged::<()>(name, json!(it), Err(error))),
        ),
        (
            "epoch_changes",
            list(epochs::change_cases(), |(name, (known, proof), verdict)| {
                judged(name, json!({ "known": known, "proof": proof }), verdict)
            }),
        ),
        (
            "epoch_files",
            list(epochs::file_cases(), |(name, file, trusted, verdict)| {
                judged(name, json!({ "file": hex(file), "trusted": trusted }), verdict)
            }),
        ),
        ("rival_epochs_file", json!(hex(epochs::rival_file()))),
        ("epoch_receipts", table(epochs::receipt_cases(), plain, plain)),
        (
            "epoch_proofs",
            table(epochs::proof_cases(), |(known, proof)| json!({ "known": known, "proof": proof }), plain),
        ),
    ]
}

fn money_vectors() -> Vec<(&'static str, Value)> {
    vec![
        (
            "genesis_settings",
            list(
                money::genesis_cases(),
                |(name, settings, valid)| json!({ "name": name, "valid": valid, "settings": settings, "chain_id": money::genesis_with(&settings).chain_id() }),
            ),
        ),
        (
            "proposal_settings",
            list(
                money::proposal_cases(),
                |(name, proposal, valid)| json!({ "name": name, "valid": valid, "proposal": proposal, "bytes": bytes(&proposal) }),
            ),
        ),
        (
            "amounts",
            list(
                money::AMOUNTS,
                |(text, units)| json!({ "text": text, "units": units.map(|it| it.to_string()) }),
            ),
        ),
    ]
}

fn later_protocols() -> Value {
    let input = |(genesis, proofs): later_protocols::Input| json!({ "genesis": genesis, "proofs": proofs, "proof_bytes": list(&proofs, |it| json!(bytes(it))) });
    let result = |it: Epoch| json!({ "hash": it.hash, "protocol": it.rules.protocol, "fee": it.money.fee.to_string() });
    list(later_protocols::cases(), |(name, given, verdict)| match verdict {
        Ok(_) => {
            json!({ "name": name, "valid": true, "result": result(later_protocols::read(&given).unwrap()), "input": input(given) })
        }
        Err(error) => json!({ "name": name, "valid": false, "error": error, "input": input(given) }),
    })
}

/// One case to a line, so that a change shows as the cases that it touches.
pub(crate) fn render(sections: &[(&str, Value)]) -> String {
    let section = |(name, value): &(&str, Value)| match value.as_array() {
        Some(rows) => {
            let rows: Vec<_> = rows.iter().map(|row| format!("    {row}")).collect();
            format!("  \"{name}\": [\n{}\n  ]", rows.join(",\n"))
        }
        None => format!("  \"{name}\": {value}"),
    };
    format!("{{\n{}\n}}\n", sections.iter().map(section).collect::<Vec<_>>().join(",\n"))
}

#[test]
fn the_published_vectors_are_what_the_code_makes() {
    let sections = [
        vectors(),
        money_vectors(),
        vec![
            ("later_protocols", later_protocols()),
            ("slot_changes", crate::slots::vectors()),
            ("succession", crate::succession::vectors()),
            ("retirements", crate::retirement_edges::vectors()),
        ],
    ]
    .concat();
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, render(&sections)).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert_eq!(published.as_object().unwrap().len(), sections.len());
    for (name, value) in sections {
        assert!(published[name] == value, "the format of {name} has changed, which breaks every client");
    }
}
