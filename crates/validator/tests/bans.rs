//! One ban shuts every door, whatever was forged.

use std::sync::Arc;

use tidewater_chain::testing::TestChain;
use tidewater_chain::{Claim, Recovered, Signer, ValidatorId, Vote};
use tidewater_ledger::Ledger;
use tidewater_validator::{Command, Event, Job, Machine, Message, Outcome, Setup, Time, Tuning, Validator};

/// Whether `message` gets as far as a check of signatures, when validator 1 has been caught with a false proof.
fn is_checked(test: &TestChain, from: ValidatorId, message: Message) -> bool {
    let mut validator = Validator::new(Setup {
        chain: test.chain.clone(),
        me: 0,
        signer: Arc::new(test.signer(0)),
        verifier: test.chain.clone(),
        ledger: Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap(),
        recovered: Recovered::default(),
        seed: [0; 32],
        tuning: Tuning::default(),
    });
    let mut commands = Vec::new();
    for event in [Event::Done(Outcome::Finality(1, None)), Event::Message { from, message }] {
        validator.handle(Time::ZERO, event, &mut commands);
    }
    commands.iter().any(|command| matches!(command, Command::Run(Job::Votes(_))))
}

#[test]
fn a_banned_peers_certificates_cost_no_check() {
    let test = TestChain::new(&[1; 4]);
    let certificate = || Message::Certificate(Box::new(test.certificate(Claim::Skip(1), &[1, 2, 3])));
    assert_eq!([1, 2].map(|from| is_checked(&test, from, certificate())), [false, true]);
}

#[test]
fn nor_do_its_votes() {
    let checked = [(1, [1, 7, 1]), (2, [1, 1, 7])].map(|(from, stakes)| {
        let test = TestChain::new(&stakes);
        is_checked(&test, from, Message::Votes(vec![test.signer(from).sign_vote(Vote::Skip(1))]))
    });
    assert_eq!(checked, [false, true]);
}
