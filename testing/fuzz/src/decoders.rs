//! Targets that take one message, line or file. What parses must survive being written and read again, and being checked.

use std::sync::LazyLock;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api as api;
use tidewater_chain::testing::TestNumbering;
use tidewater_chain::{
    Approval, ApprovalTally, ApprovedProposal, Certificate, Chain, Currency, EpochChangeProof,
    EpochsFileError, Evidence, FinalityProof, Genesis, Proposal, Receipt, Reference, Transfer, Verifier,
};
use tidewater_client::{Endpoint, WebhookSecret, parse_reference, reference_text};
use tidewater_node::{Config, ValidatorKey};
use tidewater_rotor::{Label, Packed, Packer, Relays};
use tidewater_validator::Message;

use crate::seeds;

/// The chain of `docs/vectors.json`, on which the seeds' signatures are good.
static CHAIN: LazyLock<Chain> =
    LazyLock::new(|| Chain::from_json(&seeds::genesis()[0]).expect("it is tested"));

/// A datagram between validators. Each has one spelling.
pub fn message(bytes: &[u8]) -> bool {
    let message = Message::decode(bytes.to_vec().into());
    let undecoded = Message::relayed_piece(bytes);
    match &message {
        Some(Message::Piece(piece)) => {
            assert_eq!(undecoded.and_then(|it| Label::of(&piece.slice).index_of(it)), Some(piece.index));
        }
        Some(_) => assert_eq!(undecoded, None),
        None => {}
    }
    message.inspect(|message| assert_eq!(message.encode(), bytes)).is_some()
}

/// A slice's transfers. Whatever they resolve to, an honest leader can pack it in no more bytes.
pub fn packed(bytes: &[u8]) -> bool {
    let Some(packed) = Packed::parse(bytes) else { return false };
    let numbering = packed.numbering().map(|height| TestNumbering { height, ..seeds::NUMBERING });
    let Some(transfers) = packed.clone().resolve(numbering.as_ref()) else { return false };
    let mut packer = Packer::new(packed.height());
    transfers.iter().for_each(|transfer| packer.push(transfer, numbering.as_ref()));
    assert!(packer.bytes() <= bytes.len());
    let again = Packed::parse(&packer.finish()).expect("what was written can be read");
    assert_eq!(again.resolve(numbering.as_ref()), Some(transfers));
    true
}

/// Any body or stream line that a node or a client reads.
pub fn json(bytes: &[u8]) -> bool {
    let chain = &*CHAIN;
    let parsed = [
        parse::<Transfer>(bytes).map(|it| chain.check_transfers(&[it])).is_some(),
        parse::<Certificate>(bytes).map(|it| it.verify(chain)).is_some(),
        parse::<FinalityProof>(bytes).map(|it| it.verify_slot(bytes.len() as u64 % 16, chain)).is_some(),
        parse::<Receipt>(bytes).map(|it| it.verify(chain)).is_some(),
        parse::<Evidence>(bytes).map(|it| it.verify(chain)).is_some(),
        parse::<api::StreamEvent>(bytes).is_some(),
        parse::<api::Event>(bytes).is_some(),
        parse::<api::TransferStatus>(bytes).is_some(),
        parse::<api::SlotStatus>(bytes).is_some(),
        parse::<api::FinalBlock>(bytes).is_some(),
        parse::<api::WatchPage>(bytes).is_some(),
        parse::<api::EpochsPage>(bytes).is_some(),
        parse::<api::Leaps>(bytes).is_some(),
        parse::<api::Account>(bytes).is_some(),
        parse::<api::Validators>(bytes).is_some(),
        parse::<api::EvidenceList>(bytes).is_some(),
        parse::<api::Status>(bytes).is_some(),
        parse::<api::Health>(bytes).is_some(),
        parse::<api::Problem>(bytes).is_some(),
    ];
    parsed.contains(&true)
}

fn parse<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let write = |value: &T| serde_json::to_string(value).expect("what was read can be written");
    let value = serde_json::from_slice(bytes).ok()?;
    let again = serde_json::from_str(&write(&value)).expect("what was written can be read");
    assert_eq!(write(&value), write(&again));
    Some(value)
}

/// A genesis file, and the arithmetic that a validator does on its stakes.
pub fn genesis(bytes: &[u8]) -> bool {
    let Some(Ok(chain)) = parse::<Genesis>(bytes).map(Chain::reopen) else { return false };
    let (genesis, leader) = (chain.genesis(), chain.leader(u64::MAX));
    genesis.validators[usize::from(leader)].entry.is_signed();
    let relays = Relays::new(chain.genesis_committee(), genesis.parameters.relay_cap_percent);
    assert!(relays.allowance(leader, chain.block_limit(0)) > 0);
    true
}

/// An epochs file. It has one spelling, and what is refused changes nothing.
pub fn epochs(bytes: &[u8]) -> bool {
    let chain = CHAIN.at_genesis();
    let read = chain.read_epochs(bytes, None);
    assert_eq!(chain.epochs_file(), if read.is_ok() { bytes.to_vec() } else { CHAIN.epochs_file() });
    matches!(read, Ok(()) | Err(EpochsFileError::Invalid(..)))
}

/// What operators pass around to change a committee, and the arithmetic on the committee that it makes.
pub fn proposal(bytes: &[u8]) -> bool {
    let chain = CHAIN.at_genesis();
    let tally = |proposal: Proposal| {
        let proposal = Proposal { previous: chain.id(), ..proposal };
        if let Ok(ApprovalTally { preview, .. }) = ApprovalTally::new(&chain, &proposal, &[]) {
            assert!(
                preview.coming.contains(preview.coming.leader(1)) && preview.voting_power_change() < 1.001
            );
        }
    };
    let parsed = [
        parse::<Proposal>(bytes).map(tally).is_some(),
        parse::<Approval>(bytes).is_some(),
        parse::<ApprovedProposal>(bytes).map(|it| it.verify(&chain)).is_some(),
        parse::<EpochChangeProof>(bytes).map(|it| chain.extend_on_trust(it)).is_some(),
    ];
    parsed.contains(&true)
}

/// An amount that a person has typed. What is shown for it reads as the same.
pub fn amount(bytes: &[u8]) -> bool {
    let dollars = tidewater_chain::Currency::new("USD", 2).expect("that is a currency");
    let read = |text: &str| tidewater_chain::parse_amount(text, Some(dollars)).ok();
    let units = str::from_utf8(bytes).ok().and_then(read);
    units.inspect(|&units| assert_eq!(read(&dollars.format(units.into())), Some(units))).is_some()
}

/// Other text that a person has typed or saved. A reference that is shown reads as the same.
pub fn text(bytes: &[u8]) -> bool {
    let chosen = bytes.first_chunk().map(|bytes| Reference(*bytes));
    let text = tidewater_node::files::decode(bytes).unwrap_or_default();
    let typed = parse_reference(&text).ok();
    for reference in chosen.into_iter().chain(typed) {
        assert_eq!(parse_reference(&reference_text(&reference)), Ok(reference));
    }
    let parsed = [
        typed.is_some(),
        text.parse::<Endpoint>().is_ok(),
        text.parse::<WebhookSecret>().is_ok(),
        ValidatorKey::parse(&text).is_some(),
    ];
    parsed.contains(&true)
}

/// A block in its binary form.
pub fn frame(bytes: &[u8]) -> bool {
    let Ok(Some((block, length))) = api::FinalBlock::read_frame(bytes) else { return false };
    let mut again = Vec::new();
    api::FinalBlock::write_frame(&block.proof, block.transfers.as_deref(), &mut again);
    assert_eq!(again, bytes[..length]);
    let _ = block.proof.verify(&*CHAIN);
    true
}

/// Some pages of a snapshot. Only the true ones may open.
pub fn bundle(bytes: &[u8]) -> bool {
    let is_open = tidewater_snapshot::Bundle::open(bytes, &crate::seeds::IMAGE.manifest(), 0).is_some();
    assert!(!is_open || crate::seeds::bundles() == [bytes]);
    borsh::from_slice::<tidewater_snapshot::Bundle>(bytes).is_ok()
}

/// A validator's config file.
pub fn config(bytes: &[u8]) -> bool {
    let Ok(Ok(config)) = str::from_utf8(bytes).map(Config::parse) else { return false };
    let text = config.render();
    assert_eq!(Config::parse(&text).expect("what was written can be read").render(), text);
    true
}

/// The addresses that a client asks a follower to watch, as text and as bytes. Both forms of a list have one id.
pub fn watchlist(bytes: &[u8]) -> bool {
    let read = |bytes: &[u8], is_binary| {
        api::Watchlist::new(api::Watchlist::read_addresses(bytes, is_binary).ok()?).ok()
    };
    let lists = [false, true].map(|is_binary| read(bytes, is_binary));
    for list in lists.iter().flatten() {
        assert_eq!(read(&list.to_bytes(), true).map(|it| it.summary()), Some(list.summary()));
    }
    lists.iter().any(Option::is_some)
}

/// Anything on a validator's disk.
pub fn store(bytes: &[u8]) -> bool {
    tidewater_store::fuzz::decode(bytes) > 0
}

/// The label of an archived volume, or a peer's catalogue or proof.
pub fn archive(bytes: &[u8]) -> bool {
    tidewater_archive::fuzz::decode(bytes, &CHAIN)
}

/// A request at a validator's socket for its operator.
pub fn operator(bytes: &[u8]) -> bool {
    tidewater_node::fuzz_request(bytes).map(|block| block.map(|it| it.proof.verify(&*CHAIN))).is_ok()
}

/// A CSV file of payments, balances or addresses, on a chain with a currency and on one without.
pub fn table(bytes: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(bytes) else { return false };
    let euro = Currency::new("EUR", 2).expect("it is one");
    [None, Some(euro)].map(|currency| tidewater_cli::table_fuzz::fuzz(text, currency)).contains(&true)
}

/// A payout's id, or its journal.
pub fn payout(bytes: &[u8]) -> bool {
    let folder = tempfile::tempdir().expect("there is room for a folder");
    tidewater_cli::payout_fuzz::fuzz(bytes, folder.path(), &CHAIN)
}
