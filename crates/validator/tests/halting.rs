//! A validator that is shown a final block which its ledger refuses, or an epoch change that it cannot follow.

use std::sync::Arc;

use tidewater_chain::testing::{BALANCE, TestChain};
use tidewater_chain::{
    Batch, Block, Body, Change, Claim, Domain, EndProof, EpochChangeProof, Hash, Header, PROTOCOL, Parameter,
    Recovered,
};
use tidewater_ledger::Ledger;
use tidewater_validator::{
    Command, EpochMessage, Event, Halt, Machine, Message, Setup, Time, Tuning, Validator,
};

/// Validator 0, whose log has `block`, and its certificate if it `is_final`.
fn start(test: &TestChain, block: Option<Block>, is_final: bool) -> Validator {
    let certificates =
        block.iter().filter(|_| is_final).map(|it| test.certificate(Claim::FastFinal(it.id()), &[0, 1]));
    let (certificates, blocks) = (certificates.collect(), Vec::from_iter(block.map(Arc::new)));
    Validator::new(Setup {
        chain: test.chain.clone(),
        me: 0,
        signer: Arc::new(test.signer(0)),
        verifier: test.chain.clone(),
        ledger: Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap(),
        recovered: Recovered { certificates, blocks, ..Recovered::default() },
        seed: [0; 32],
        tuning: Tuning::default(),
    })
}

/// The validator, and what it does on finding in its log a final block that pays `amount`.
fn finalize_payment(amount: u64) -> (Validator, Vec<Command>) {
    let test = TestChain::new(&[1, 1]);
    let batch = Batch::new(&test.chain.id(), vec![test.transfer(0, 1, amount, 0, 5)]);
    let block = Block::seal(&test.chain.id(), 1, &Header::GENESIS, 1, Body::from(&batch));
    let (mut validator, mut commands) = (start(&test, Some(block), true), Vec::new());
    for ms in 0..3 {
        validator.handle(Time::from_millis(ms), Event::Tick, &mut commands);
    }
    (validator, commands)
}

fn answers_ping(validator: &mut Validator) -> bool {
    let mut commands = Vec::new();
    validator.handle(
        Time::from_secs(1),
        Event::Message { from: 1, message: Message::Ping(0) },
        &mut commands,
    );
    !commands.is_empty()
}

#[test]
fn a_final_block_that_overdraws_stops_the_validator_with_a_reason() {
    let (mut validator, commands) = finalize_payment(BALANCE + 1);
    let Some(Command::Halt(halt)) = commands.last() else { panic!("it went on: {commands:?}") };
    assert!(halt.to_string().contains("of slot 1 is invalid here"), "{halt}");
    assert_eq!(validator.ledger().tip().height, 0);
    assert!(!answers_ping(&mut validator));
}

#[test]
fn one_that_can_be_paid_does_not() {
    let (mut validator, commands) = finalize_payment(BALANCE);
    assert!(!commands.iter().any(|command| matches!(command, Command::Halt(_))));
    assert_eq!(validator.ledger().tip().height, 1);
    assert!(answers_ping(&mut validator));
}

/// Peer 1 says `message`, and for a second serves `document` whatever it is asked for. Gives why the validator stops, if it does.
fn converse(
    test: &TestChain,
    validator: &mut Validator,
    message: Option<EpochMessage>,
    document: &[u8],
) -> Option<Halt> {
    let from_peer = |message| Event::Message { from: 1, message: Message::Epoch(message) };
    let mut events = Vec::from_iter(message.map(from_peer));
    for ms in (0..1_000).step_by(10) {
        let mut commands = Vec::new();
        validator.handle(Time::from_millis(ms), events.pop().unwrap_or(Event::Tick), &mut commands);
        for command in commands {
            match command {
                Command::Halt(halt) => return Some(halt),
                Command::Run(job) => events.push(Event::Done(job.run(&*test.chain))),
                Command::Send { messages, .. } => {
                    if let [Message::Epoch(EpochMessage::Want { document: wanted, .. })] = messages[..] {
                        let bytes = document.to_vec();
                        events.push(from_peer(EpochMessage::Part {
                            document: wanted,
                            index: 0,
                            parts: 1,
                            bytes,
                        }));
                    }
                }
                _ => {}
            }
        }
    }
    None
}

/// Shows the validator `proof`, as a peer does that knows of that epoch.
fn show(test: &TestChain, validator: &mut Validator, proof: &EpochChangeProof) -> Option<Halt> {
    let status = EpochMessage::Status { known: 1, hash: proof.change.hash(&test.chain.id()), active: 0 };
    converse(test, validator, Some(status), &borsh::to_vec(proof).unwrap())
}

/// A final change to this block limit and `protocol`.
fn change(test: &TestChain, limit: u32, protocol: u16) -> EpochChangeProof {
    let settings = [Parameter::Protocol(PROTOCOL), Parameter::BlockTransfers(limit)];
    let mut approved = test.approve(test.propose(settings.map(Change::Set).into()));
    approved.proposal.changes[0] = Change::Set(Parameter::Protocol(protocol));
    test.announce(approved, 1, 1)
}

fn announcing(test: &TestChain, change: &[u8]) -> Option<Block> {
    let (chain_id, empty) = (test.chain.id(), || Body::from(&Batch::new(&test.chain.id(), Vec::new())));
    let register = Hash::of(&[&Domain::Epoch.message(&chain_id, &()), change]);
    let header = Header { register, ..*Block::seal(&chain_id, 1, &Header::GENESIS, 1, empty()).header() };
    Some(Block::join(&chain_id, header, empty()).unwrap())
}

#[test]
fn the_proof_of_a_later_protocol_stops_the_validator_and_says_to_upgrade() {
    let test = TestChain::new(&[1, 1]);
    let (mut validator, mut proof) = (start(&test, None, false), change(&test, 500, PROTOCOL + 1));
    let halt = show(&test, &mut validator, &proof).unwrap();
    assert!(
        halt.to_string().contains("later protocol for epoch 1") && !answers_ping(&mut validator),
        "{halt}"
    );

    proof.change.approved.proposal.expires += 1;
    assert_eq!(show(&test, &mut start(&test, None, false), &proof), None);
}

#[test]
fn a_block_that_announces_a_later_protocol_stops_it_only_once_final() {
    let test = TestChain::new(&[1, 1]);
    for change in [borsh::to_vec(&change(&test, 500, PROTOCOL + 1).change).unwrap(), b"of a new kind".into()]
    {
        for is_final in [false, true] {
            let mut validator = start(&test, announcing(&test, &change), is_final);
            assert_eq!(
                converse(&test, &mut validator, None, &change),
                is_final.then_some(Halt::NewProtocol(1))
            );
        }
    }
}

#[test]
fn a_rival_change_by_the_present_committee_stops_it_and_names_both() {
    let test = TestChain::new(&[1, 1]);
    let [ours, rival] = [500, 600].map(|limit| change(&test, limit, PROTOCOL));
    let halt = Some(Halt::RivalChanges(1, [&ours, &rival].map(|it| it.change.hash(&test.chain.id()))));
    test.chain.extend(ours.clone()).unwrap();
    assert_eq!(show(&test, &mut start(&test, None, false), &ours), None);
    assert_eq!(show(&test, &mut start(&test, None, false), &rival), halt);
    let block = announcing(&test, &borsh::to_vec(&rival.change).unwrap());
    assert_eq!(converse(&test, &mut start(&test, block, true), None, &[]), halt);
}

#[test]
fn the_keys_of_an_epoch_that_has_ended_cannot_stop_it() {
    let test = TestChain::new(&[1, 1]);
    let [ours, rival] = [500, 600].map(|limit| change(&test, limit, PROTOCOL));
    let boundary = Header { slot: 2_000, height: ours.change.boundary_height, slices: 1, ..Header::GENESIS };
    test.chain.extend(ours).unwrap();
    let end = EndProof { boundary, suffix: None, finality: test.finality(boundary.id(&test.chain.id())) };
    let mut validator = start(&test, None, false);
    assert_eq!(converse(&test, &mut validator, Some(EpochMessage::End(Box::new(end))), &[]), None);
    assert!(validator.first_slot() > 1);
    assert_eq!(show(&test, &mut validator, &rival), None);
}
