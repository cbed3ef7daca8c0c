//! A broken genesis defines no chain, and says why.

use tidewater_chain::*;

use crate::attacks::{IDENTITY, rogue_genesis};
use crate::fixture::*;
use crate::receipts::tamperings;

/// A name, a genesis of few validators, and words that its error must hold.
pub(crate) fn broken() -> Vec<(&'static str, Genesis, &'static str)> {
    let small = edited(chain().genesis(), |genesis| genesis.validators.truncate(2));
    let with = |edit: fn(&mut Genesis)| edited(&small, edit);
    let entry = |edit: &dyn Fn(&mut Entry)| edited(&small, |genesis| edit(&mut genesis.validators[1].entry));
    let first = &small.validators[0].entry;
    let identity = VoteKey(edited(&[0; 96], |bytes| bytes[0] = 0xc0));
    let (shared, unsigned) = ("\"v1\" shares a key", "\"v1\" is not signed");
    vec![
        ("another version", with(|g| g.protocol = 4), "of protocol version 4"),
        ("version 0", with(|g| g.protocol = 0), "of protocol version 0"),
        ("no validators", with(|g| g.validators.clear()), "lists 0"),
        ("no stake", with(|g| g.validators[0].stake = 0), "needs some stake"),
        ("a total of 2^53", with(|g| g.validators[0].stake = (1 << 53) - 25), "below 2^53"),
        ("slots too short", with(|g| g.parameters.slot_ms = 49), "slot_ms"),
        ("slots too long", with(|g| g.parameters.slot_ms = 60_001), "slot_ms"),
        ("a cap below an equal share", with(|g| g.parameters.relay_cap_percent = Some(99)), "relay_cap"),
        ("no least balance", with(|g| g.parameters.least_balance = 0), "least_balance"),
        ("a least balance above the mean", with(|g| g.parameters.least_balance = 1_000_001), "least_balance"),
        ("room for too many accounts", with(|g| g.accounts.supply = MAX_ACCOUNTS + 1), "least_balance"),
        (
            "a replay window too short",
            with(|g| g.parameters.replay_window = 3),
            "from 4 to 4096 blocks, and is 3",
        ),
        ("a replay window too long", with(|g| g.parameters.replay_window = 4_097), "replay_window"),
        (
            "blocks too small",
            with(|g| (g.protocol, g.parameters.block_transfers) = (2, 249)),
            "block_transfers",
        ),
        (
            "blocks too large",
            with(|g| (g.protocol, g.parameters.block_transfers) = (2, 100_001)),
            "to 100000",
        ),
        (
            "a block limit in protocol 1",
            with(|g| g.parameters.block_transfers = 48_000),
            "24000 in protocol 1",
        ),
        ("a start in the year 10000", with(|g| g.parameters.start_ms = LATEST_TIME_MS + 1), "start_ms"),
        ("a shared vote key", entry(&|e| e.vote_key = first.vote_key), shared),
        ("a shared slice key", entry(&|e| e.slice_key = first.slice_key), shared),
        ("a shared link key", entry(&|e| e.link_key = first.link_key), shared),
        ("another's proof", entry(&|e| e.proof = first.proof), unsigned),
        ("a changed address", entry(&|e| e.address.push('x')), unsigned),
        ("a key that is no point", entry(&|e| e.vote_key = VoteKey([0xff; 96])), unsigned),
        ("the identity as a key", entry(&|e| (e.vote_key, e.proof) = (identity, IDENTITY)), unsigned),
        ("a rogue key", rogue_genesis(), "\"v9\" is not signed"),
    ]
}

#[test]
fn a_broken_genesis_is_refused_with_its_reason() {
    let with = |edit: fn(&mut Genesis)| edited(chain().genesis(), edit);
    let huge = [
        ("stake that overflows", with(|g| g.validators[0].stake = u64::MAX), "below 2^53"),
        ("too many", with(|g| g.validators.resize(2049, g.validators[0].clone())), "lists 2049"),
    ];
    for (name, genesis, words) in broken().into_iter().chain(huge) {
        let error = Chain::new(genesis).expect_err(name).to_string();
        assert!(error.contains(words), "{name}: {error}");
    }
}

#[test]
fn a_file_must_be_a_whole_genesis_and_nothing_more() {
    let json = serde_json::to_string(chain().genesis()).unwrap();
    assert_eq!(Chain::from_json(json.as_bytes()).unwrap().id(), chain().id());
    let insert = |field: &str| json.replacen("\"slot_ms\"", &format!("\"{field}\":400,\"slot_ms\""), 1);
    for text in ["", "{}", &json[..json.len() - 1], &format!("{json}x"), &insert("fee"), &insert("slot_ms")] {
        assert!(matches!(Chain::from_json(text.as_bytes()), Err(GenesisError::Syntax(_))), "{text}");
    }
}

#[test]
fn the_chain_id_binds_every_field_and_the_order_of_validators() {
    let genesis = edited(chain().genesis(), |genesis| genesis.parameters.relay_cap_percent = Some(300));
    for changed in tamperings(&serde_json::to_value(&genesis).unwrap()) {
        assert_ne!(serde_json::from_value::<Genesis>(changed).unwrap().chain_id(), genesis.chain_id());
    }
    assert_ne!(edited(&genesis, |genesis| genesis.validators.swap(8, 9)).chain_id(), genesis.chain_id());
}

#[test]
fn a_proof_of_possession_binds_the_whole_entry() {
    for changed in tamperings(&serde_json::to_value(&chain().genesis().validators[0].entry).unwrap()) {
        assert!(!serde_json::from_value::<Entry>(changed).unwrap().is_signed());
    }
}

#[test]
fn the_supply_must_fit_a_balance() {
    let of = |balances: [u64; 2]| {
        Accounts::of(TEST.allocations.iter().zip(balances).map(|(a, balance)| Allocation { balance, ..*a }))
    };
    assert_eq!(of([u64::MAX - 1, 1]).unwrap().supply, u64::MAX);
    assert!(matches!(of([u64::MAX, 1]), Err(GenesisError::Supply)));
}

#[test]
fn a_later_version_is_named_whatever_its_fields_and_none_means_the_first() {
    let error = Chain::from_json(br#"{"epochs": [], "protocol": 7}"#).unwrap_err().to_string();
    assert!(error.contains("of protocol version 7"), "{error}");
    let mut json = serde_json::to_value(chain().genesis()).unwrap();
    assert_eq!(json.as_object_mut().unwrap().remove("protocol").unwrap(), 1);
    assert_eq!(Chain::from_json(json.to_string().as_bytes()).unwrap().id(), chain().id());
}

#[test]
fn no_damage_to_preloaded_keys_changes_a_committee() {
    let bytes = chain().genesis_committee().uncompressed_keys();
    let flips = (0..bytes.len()).step_by(48).flat_map(|at| [1, 0x20, 0x40, 0x80].map(|bit| (at, bit)));
    let damaged = flips.map(|(at, bit)| edited(&bytes, |bytes| bytes[at] ^= bit));
    for preloaded in damaged.chain([edited(&bytes, |bytes| bytes.rotate_left(192))]) {
        let reopened = Chain::reopen(chain().genesis().clone()).unwrap();
        reopened.genesis_committee().preload_keys(&preloaded);
        assert_eq!(reopened.genesis_committee().uncompressed_keys(), bytes);
    }
}
