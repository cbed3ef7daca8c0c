//! A leader sweeps the fee account to a new address, which would pass the cap on accounts.

use std::sync::Arc;

use tidewater_chain::testing::{TestChain, account_key};
use tidewater_chain::{Batch, Block, Chain, Claim, Header, Parameter, Record, Recovered, Vote};
use tidewater_ledger::Ledger;
use tidewater_validator::{Command, Event, Machine, Message, SealedHeader, Setup, Time, Tuning, Validator};

/// A chain with `room` for so many more accounts, whose first leader is validator 1, with little stake.
fn chain_with(protocol: u16, room: u32) -> TestChain {
    let mut chains = (5..).map(|stake| {
        let mut test = TestChain::new(&[stake * 5, stake]);
        let (mut genesis, cap) = (test.chain.genesis().clone(), test.allocations.len() as u32 + room);
        genesis.protocol = protocol;
        genesis.settings =
            vec![Parameter::FeeAccount(account_key(5000).address()), Parameter::MaxAccounts(cap)];
        test.chain = Chain::reopen(genesis).unwrap().into();
        test
    });
    chains.find(|it| it.chain.leader(1) == 1).unwrap()
}

/// Whether validator 0 votes for that leader's block, and how many accounts the block opens once it is certified, if it is followed.
fn sweep(protocol: u16, room: u32) -> (bool, Option<usize>) {
    let test = chain_with(protocol, room);
    let (chain, sweep) =
        (&test.chain, [(0, 5000), (5000, 5001)].map(|(from, to)| test.transfer(from, to, 100, 0, 9)));
    let body = (&Batch::new(&chain.id(), sweep.into())).into();
    let block = Arc::new(Block::seal(&chain.id(), 1, &Header::GENESIS, 1, body));
    let blocks = vec![block.clone()];
    let mut validator = Validator::new(Setup {
        chain: chain.clone(),
        me: 0,
        signer: Arc::new(test.signer(0)),
        verifier: chain.clone(),
        ledger: Ledger::genesis(chain, test.allocations.iter().copied(), 0).unwrap(),
        recovered: Recovered {
            fence: Some(0),
            is_anchored: true,
            signing: Some(Default::default()),
            blocks,
            ..Recovered::default()
        },
        seed: [0; 32],
        tuning: Tuning::default(),
    });
    let mut now_ms = 0;
    let mut tell = |message| {
        let (mut events, mut has_voted) = (vec![Event::Message { from: 1, message }], false);
        for _ in 0..100 {
            let mut commands = Vec::new();
            now_ms += 1;
            validator.handle(Time::from_millis(now_ms), events.pop().unwrap_or(Event::Tick), &mut commands);
            for command in commands {
                match command {
                    Command::Run(job) => events.push(Event::Done(job.run(&**chain))),
                    Command::Sync(sync) => events.push(Event::Synced(sync)),
                    Command::Write(Record::Vote(it)) => has_voted |= it.vote == Vote::Notar(block.id()),
                    _ => {}
                }
            }
        }
        has_voted
    };
    tell(Message::Ready);
    let has_voted =
        tell(Message::Seal(Box::new(SealedHeader::new(block.id(), *block.header(), &test.signer(1)))));
    tell(Message::Certificate(Box::new(test.certificate(Claim::FastFinal(block.id()), &[0, 1]))));
    let opened = validator.ledger().account_count() - test.allocations.len();
    (has_voted, (validator.ledger().tip() == block.header()).then_some(opened))
}

#[test]
fn a_block_of_protocol_2_that_sweeps_the_fee_account_past_the_cap_gets_no_vote_but_is_followed_if_final() {
    assert_eq!(sweep(2, 1), (true, Some(1)));
    assert_eq!(sweep(2, 0), (false, Some(1)));
}

#[test]
fn a_sweep_that_others_certify_does_not_pass_the_cap_under_protocol_3() {
    assert_eq!(sweep(3, 1), (true, Some(1)));
    assert_eq!(sweep(3, 0), (false, None));
}
