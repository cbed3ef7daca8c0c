//! A validator that is shown a final block which its ledger refuses.

use std::sync::Arc;

use tidewater_chain::testing::{BALANCE, TestChain};
use tidewater_chain::{Batch, Block, Body, Claim, Recovered};
use tidewater_ledger::Ledger;
use tidewater_validator::{Command, Event, Machine, Message, Setup, Time, Tuning, Validator};

/// The validator, and what it does on finding in its log a final block that pays `amount`.
fn finalize_payment(amount: u64) -> (Validator, Vec<Command>) {
    let test = TestChain::new(&[1, 1]);
    let ledger = Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap();
    let batch = Batch::new(&test.chain.id(), vec![test.transfer(0, 1, amount, 0, 5)]);
    let block = Arc::new(Block::seal(&test.chain.id(), 1, ledger.tip(), 1, Body::from(&batch)));
    let certificates = vec![test.certificate(Claim::FastFinal(block.id()), &[0, 1])];
    let mut validator = Validator::new(Setup {
        chain: test.chain.clone(),
        me: 0,
        signer: Arc::new(test.signer(0)),
        verifier: test.chain.clone(),
        ledger,
        recovered: Recovered { certificates, blocks: vec![block], ..Recovered::default() },
        seed: [0; 32],
        tuning: Tuning::default(),
    });
    let mut commands = Vec::new();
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
