//! A change of the slot's time keeps every span as long, and every transfer's blocks in one run.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_chain::Parameter::{Protocol, SlotMs};
use tidewater_chain::testing::TestChain;
use tidewater_chain::*;

use crate::later_protocols::{Input, input_on, read};

/// A chain that begins with a slot and a replay window, and then sets each of `slots`.
fn changing(slot_ms: u32, replay_window: Height, slots: &[u32]) -> Input {
    let changes = Vec::from_iter(slots.iter().map(|&it| [SlotMs(it)]));
    let parameters = Parameters { slot_ms, replay_window, ..Parameters::default() };
    input_on(parameters, 3, &[], &Vec::from_iter(changes.iter().map(|it| &it[..])))
}

fn chain_of((genesis, proofs): &Input) -> Chain {
    let chain = Chain::reopen(genesis.clone()).unwrap();
    proofs.iter().for_each(|it| assert!(chain.extend(it.clone()).unwrap()));
    chain
}

/// Each has the latest replay window, or the name of its error.
fn cases() -> Vec<(&'static str, Input, Result<Height, &'static str>)> {
    let usual = Parameters::default();
    vec![
        ("halved, and back", changing(400, 256, &[200, 400]), Ok(256)),
        ("from the shortest to the longest", changing(400, 256, &[100, 1_600, 300]), Ok(341)),
        ("a chain that begins with short slots", changing(200, 512, &[400]), Ok(256)),
        ("a chain with short spans", changing(100, 12, &[50, 300]), Ok(4)),
        ("a slot that keeps the window", changing(400, 8, &[399]), Ok(8)),
        ("under a quarter of the first", changing(400, 256, &[99]), Err("SlotTime")),
        ("over four times the first", changing(400, 256, &[200, 1_601]), Err("SlotTime")),
        ("under 50 ms", changing(100, 256, &[49]), Err("SlotTime")),
        ("a slot of nothing", changing(400, 256, &[0]), Err("SlotTime")),
        ("a window that would be too short", changing(400, 4, &[401]), Err("SlotTime")),
        ("a window that would be too long", changing(400, 4_096, &[399]), Err("SlotTime")),
        ("under protocol 2", input_on(usual, 2, &[], &[&[SlotMs(200)]]), Err("FixedSlot")),
        ("with the upgrade", input_on(usual, 2, &[], &[&[Protocol(3), SlotMs(200)]]), Err("FixedSlot")),
        ("after the upgrade", input_on(usual, 2, &[], &[&[Protocol(3)], &[SlotMs(200)]]), Ok(512)),
    ]
}

/// The section of `docs/vectors.json`.
pub(crate) fn vectors() -> Value {
    let case = |(name, given, verdict): (&str, Input, Result<_, &str>)| {
        let input = json!({ "genesis": given.0, "proofs": given.1 });
        if let Err(error) = verdict {
            return json!({ "name": name, "valid": false, "error": error, "input": input });
        }
        let chain = chain_of(&given);
        let epoch = |it: &Epoch| {
            let window = it.rules.replay_window;
            let span = |height: Height| {
                let blocks_in_ten_s = chain.blocks_in(height.saturating_sub(3), Duration::from_secs(10));
                [
                    height,
                    chain.last_expiry(height),
                    chain.first_height_for(height),
                    chain.boundary_height_after(height),
                    blocks_in_ten_s,
                ]
            };
            let spans =
                [0, 1, window / 2, window - 1, window, 2 * window].map(|after| span(it.first_height + after));
            let retires = chain.is_retired_by(chain.epoch_at(0), it);
            json!({ "committee_id": it.committee.id(), "retires": retires, "replay_window": window, "spans": spans })
        };
        json!({ "name": name, "valid": true, "result": Vec::from_iter(chain.epochs().map(epoch)), "input": input })
    };
    cases().into_iter().map(case).collect()
}

#[test]
fn a_proposal_sets_the_slot_only_under_protocol_3_and_within_its_range() {
    for (name, input, expected) in cases() {
        match (read(&input), expected) {
            (Err(error), Err(expected)) => assert!(error.contains(expected), "{name}: {error}"),
            (found, expected) => {
                assert_eq!(found.map(|it| it.rules.replay_window), expected.map_err(String::from), "{name}")
            }
        }
    }
    let genesis = Genesis { settings: vec![SlotMs(200)], ..changing(400, 256, &[]).0 };
    assert!(Chain::reopen(genesis).is_err());
}

#[test]
fn the_blocks_that_may_hold_a_transfer_are_just_those_that_a_proof_of_expiry_covers() {
    let chain = chain_of(&changing(400, 16, &[100, 1_600, 1_500, 200, 300, 400]));
    let end = chain.latest_epoch().first_height + 100;
    for expires in 1..end {
        let holding = Vec::from_iter((1..=expires).filter(|&height| expires <= chain.last_expiry(height)));
        assert_eq!(holding, Vec::from_iter(chain.first_height_for(expires)..=expires), "{expires}");
        assert!(chain.last_expiry(expires) >= expires + chain.rules_at(expires).replay_window - 1);
        assert!(chain.retained(16, expires) >= chain.window_of(expires));
    }
}

#[test]
fn a_later_change_does_not_alter_what_earlier_blocks_could_hold() {
    let input = changing(400, 16, &[100, 1_600, 200]);
    let (whole, growing) = (chain_of(&input), Chain::reopen(input.0.clone()).unwrap());
    for proof in input.1 {
        for height in 1..=proof.change.boundary_height {
            let spans = |it: &Chain| (it.last_expiry(height), it.first_height_for(height));
            assert_eq!(spans(&growing), spans(&whole), "{height}");
        }
        growing.extend(proof).unwrap();
    }
}

#[test]
fn a_reader_who_lacks_a_new_replay_window_can_check_no_block_under_it() {
    let test = TestChain { chain: chain_of(&changing(400, 256, &[200])).into(), allocations: Vec::new() };
    let epoch = test.chain.latest_epoch();
    let header =
        Header { slot: epoch.first_slot(), height: epoch.first_height, slices: 1, ..Header::GENESIS };
    let finality = test.finality(header.id(&test.chain.id()));
    assert!(finality.verify(&*test.chain).is_ok());
    assert_eq!(finality.verify(&test.chain.at_genesis()), Err(ProofError::UnknownEpoch));
    assert!(!test.chain.is_retired_by(test.chain.epoch_at(0), epoch), "earlier receipts need no renewal");
}

#[test]
fn spans_last_as_long_with_short_slots_whether_a_genesis_or_a_proposal_sets_them() {
    let lengths = |chain: &Chain| {
        let (rules, tip) = (chain.latest_epoch().rules, 10_000_000);
        let retained = chain.retained(216_000, tip);
        [rules.replay_window, rules.snapshot_blocks(), rules.activation_delay(), rules.span(25), retained]
            .map(|it| rules.time_of(it))
    };
    let usual = lengths(&chain_of(&changing(400, 256, &[])));
    for slot_ms in [100, 200] {
        let Parameters { replay_window, block_transfers, .. } = Parameters::with_slot(slot_ms);
        assert_eq!(block_transfers * 1_000 / slot_ms, 60_000);
        assert_eq!(lengths(&chain_of(&changing(slot_ms, replay_window, &[]))), usual);
        assert_eq!(lengths(&chain_of(&changing(400, 256, &[slot_ms]))), usual);
        assert_eq!(lengths(&chain_of(&changing(slot_ms, replay_window, &[400]))), usual);
    }
}

#[test]
fn a_chain_of_an_earlier_protocol_keeps_its_counts_of_blocks() {
    for (slot_ms, window) in
        [50, 200, 400, 5_000].into_iter().flat_map(|ms| (4..=600).map(move |it| (ms, it)))
    {
        let parameters = Parameters { slot_ms, replay_window: window, ..Parameters::default() };
        let chain = Chain::reopen(Genesis { protocol: 2, parameters, ..GENESIS.clone() }).unwrap();
        let counts = [chain.snapshot_blocks(), chain.span(25_u64), chain.retained(1_000, 5_000).min(1_000)];
        assert_eq!(counts, [(window / 4 * 2).clamp(4, 128), 25, 1_000]);
    }
}

static GENESIS: std::sync::LazyLock<Genesis> = std::sync::LazyLock::new(|| changing(400, 256, &[]).0);

#[test]
fn time_and_blocks_are_counted_on_both_sides_of_a_boundary() {
    let chain = chain_of(&changing(400, 256, &[200]));
    let (boundary, ms) = (chain.latest_epoch().first_height - 1, Duration::from_millis);
    assert_eq!(chain.time_between(boundary - 2, boundary + 3), ms(1_400));
    assert_eq!([799, 800, 999, 1_400].map(|it| chain.blocks_in(boundary - 2, ms(it))), [1, 2, 2, 5]);
    assert_eq!(chain.retained(1_000, boundary + 400), 400 + 800);
    assert_eq!(chain.slot_time(), ms(400), "it is only announced");
    chain.on_begun(1);
    assert_eq!(chain.slot_time(), ms(200));
}
