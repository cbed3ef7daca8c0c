//! A reader follows a later protocol for as long as it knows the version of proofs. Whoever executes blocks does not.

use tidewater_chain::Parameter::{BlockTransfers, Fee, Proofs, Protocol};
use tidewater_chain::testing::{TestChain, validator_keys};
use tidewater_chain::*;

const LATER: u16 = PROTOCOL + 1;

/// A genesis, and the changes that follow it.
pub(crate) type Input = (Genesis, Vec<EpochChangeProof>);

fn extension(name: &str) -> Parameter {
    Parameter::Extension(Extension { name: name.into(), value: "200".into() })
}

/// A chain of one validator, which approves each of the `changes` whatever it says.
fn input(protocol: u16, settings: &[Parameter], changes: &[&[Parameter]]) -> Input {
    input_on(TestChain::new(&[1]).chain.genesis().parameters, protocol, settings, changes)
}

pub(crate) fn input_on(
    parameters: Parameters,
    protocol: u16,
    settings: &[Parameter],
    changes: &[&[Parameter]],
) -> Input {
    let mut test = TestChain::new(&[1]);
    let genesis =
        Genesis { protocol, parameters, settings: settings.to_vec(), ..test.chain.genesis().clone() };
    let Ok(chain) = Chain::reopen(genesis.clone()) else { return (genesis, Vec::new()) };
    test.chain = chain.into();
    let proofs = changes.iter().map(|settings| {
        let proposal = test.propose(settings.iter().cloned().map(Change::Set).collect());
        let Approval { signature, .. } = Approval::new(&test.chain.id(), &proposal, &validator_keys(0));
        let sum = Aggregate { signers: test.chain.genesis_committee().signers([0]), signature };
        let approved = ApprovedProposal { proposal, present: sum.clone(), coming: sum };
        let latest = test.chain.latest_epoch();
        let proof = test.announce(approved, latest.first_slot(), latest.first_height + 1);
        let _ = test.chain.extend(proof.clone());
        proof
    });
    (genesis, proofs.collect())
}

/// Each has the latest protocol, or the name of its error.
pub(crate) fn cases() -> Vec<(&'static str, Input, Result<u16, &'static str>)> {
    let later: &[_] = &[Protocol(LATER), Proofs(PROTOCOL)];
    let changing = |changes: &[&[Parameter]]| input(PROTOCOL, &[], changes);
    let [a, b] = ["slot_ms", "r\u{e9}serve"].map(extension);
    let extended = [later, &[a.clone(), b]].concat();
    vec![
        ("a genesis of protocol 3", input(3, &[], &[]), Ok(3)),
        ("from protocol 1 to 3", input(1, &[], &[&[Protocol(3)]]), Ok(3)),
        ("from protocol 2 to 3, and on", input(2, &[], &[&[Protocol(3)], &[BlockTransfers(500)]]), Ok(3)),
        ("back from protocol 3", input(3, &[], &[&[Protocol(2)]]), Err("OldProtocol")),
        ("a later genesis with our proofs", input(LATER, &[Proofs(PROTOCOL), a.clone()], &[]), Ok(LATER)),
        ("a later genesis with its own proofs", input(LATER, &[], &[]), Err("NewProtocol")),
        (
            "a known genesis with an extension",
            input(PROTOCOL, std::slice::from_ref(&a), &[]),
            Err("UnknownParameter"),
        ),
        ("a later protocol with our proofs, and extensions", changing(&[&extended]), Ok(LATER)),
        ("a later protocol with its own proofs", changing(&[&[Protocol(LATER)]]), Err("NewProtocol")),
        (
            "a later protocol with later proofs",
            changing(&[&[Protocol(LATER + 1), Proofs(LATER)]]),
            Err("NewProtocol"),
        ),
        ("a change within a later protocol", changing(&[later, &[Protocol(LATER), a.clone()]]), Ok(LATER)),
        (
            "a second rise that names no proofs",
            changing(&[later, &[Protocol(LATER + 1)]]),
            Err("NewProtocol"),
        ),
        ("later proofs within a later protocol", changing(&[later, &[Proofs(LATER)]]), Err("NewProtocol")),
        ("a fee that only a later protocol may allow", changing(&[later, &[Fee(7)]]), Ok(LATER)),
        ("that fee under a known protocol", changing(&[&[Fee(7)]]), Err("Money")),
        ("a later block limit", changing(&[later, &[BlockTransfers(100_001)]]), Err("BlockLimit")),
        ("one extension twice", changing(&[later, &[a.clone(), a.clone()]]), Err("Conflict")),
        ("an extension under a known protocol", changing(&[&[a]]), Err("UnknownParameter")),
        ("proofs under a known protocol", changing(&[&[Proofs(PROTOCOL)]]), Err("UnknownParameter")),
    ]
}

/// The latest epoch, as a reader has it from the JSON.
pub(crate) fn read((genesis, proofs): &Input) -> Result<Epoch, String> {
    let chain = Chain::from_json(&serde_json::to_vec(genesis).unwrap()).map_err(|error| match error {
        GenesisError::Protocol(_) => "NewProtocol".to_owned(),
        other => format!("{other:?}"),
    })?;
    for proof in proofs {
        let proof = serde_json::from_value(serde_json::json!(proof)).unwrap();
        chain.extend(proof).map_err(|error| format!("{error:?}"))?;
    }
    Ok(chain.latest_epoch().clone())
}

#[test]
fn a_reader_follows_a_later_protocol_only_while_it_knows_the_version_of_proofs() {
    for (name, input, expected) in cases() {
        match (read(&input), expected) {
            (Err(error), Err(expected)) => assert!(error.contains(expected), "{name}: {error}"),
            (found, expected) => {
                assert_eq!(found.map(|it| it.rules.protocol), expected.map_err(String::from), "{name}")
            }
        }
    }
}

#[test]
fn a_reader_checks_proofs_and_keeps_epochs_of_a_later_protocol_but_approves_nothing_under_it() {
    let (genesis, proofs) = input(PROTOCOL, &[], &[&[Protocol(LATER), Proofs(PROTOCOL), extension("new")]]);
    let test = TestChain { chain: Chain::new(genesis).unwrap().into(), allocations: Vec::new() };
    let upgrade = proofs[0].change.approved.proposal.clone();
    assert_eq!(upgrade.preview(&test.chain).err(), Some(ProposalError::NewProtocol(LATER)));
    test.chain.extend(borsh::from_slice(&borsh::to_vec(&proofs[0]).unwrap()).unwrap()).unwrap();

    let epoch = test.chain.latest_epoch();
    let header =
        Header { slot: epoch.first_slot(), height: epoch.first_height, slices: 1, ..Header::GENESIS };
    let finality = test.finality(header.id(&test.chain.id()));
    assert!(FinalityProof { header, descendants: Vec::new(), finality }.verify(&*test.chain).is_ok());
    let next = test.propose(vec![Change::SetStake { member: 0, stake: 2 }]);
    assert_eq!(next.preview(&test.chain).err(), Some(ProposalError::NewProtocol(LATER)));
}

#[test]
fn whoever_executes_blocks_refuses_a_later_protocol_whatever_its_version_of_proofs() {
    let (genesis, proofs) = input(PROTOCOL, &[], &[&[Protocol(LATER), Proofs(PROTOCOL)]]);
    let (chain, proof) = (Chain::new(genesis).unwrap(), || proofs[0].clone());
    let (reader, checked_before) = (chain.at_genesis(), chain.check_change(proof(), &chain).unwrap());
    chain.require_known_protocols().unwrap();
    let verdicts =
        [chain.extend(proof()), chain.at_genesis().extend_on_trust(proof()), chain.add_epoch(checked_before)];
    assert!(verdicts.iter().all(|it| *it == Err(ProposalError::NewProtocol(LATER).into())), "{verdicts:?}");

    reader.extend(proof()).unwrap();
    for later in [reader, Chain::new(input(LATER, &[Proofs(PROTOCOL)], &[]).0).unwrap()] {
        assert!(matches!(later.require_known_protocols(), Err(GenesisError::Protocol(LATER))));
    }
}
