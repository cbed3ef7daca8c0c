//! The components of validator 0 at genesis, for the tests of each to pick from.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Claim, Recovered, Stake};
use tidewater_ledger::Ledger;
use tidewater_rotor::Relays;

use crate::blocks::Blocks;
use crate::consensus::{self, Consensus};
use crate::context::Context;
use crate::peers::Peers;
use crate::policy::Timing;
use crate::{Command, Message, Time, Tuning};

pub(crate) struct Bench {
    pub(crate) test: TestChain,
    pub(crate) cx: Context,
    pub(crate) relays: Relays,
    pub(crate) peers: Peers,
    pub(crate) consensus: Consensus,
    pub(crate) blocks: Blocks,
}

impl Bench {
    pub(crate) fn new(stakes: &[Stake]) -> Self {
        let test = TestChain::new(stakes);
        let mut cx = Context {
            chain: test.chain.clone(),
            tip_slot: 0,
            me: 0,
            signer: Arc::new(test.signer(0)),
            verifier: test.chain.clone(),
            tuning: Tuning::default(),
            timing: Timing::new(test.chain.slot_time()),
            now: Time::ZERO,
            rng: ChaCha8Rng::seed_from_u64(1),
            effects: Default::default(),
        };
        let relays = Relays::new(cx.committee(), None);
        let consensus =
            Consensus::new(&cx, test.chain.genesis_block(), Duration::ZERO, &Recovered::default());
        let ledger = Ledger::genesis(&test.chain, test.allocations.iter().copied(), 0).unwrap();
        let mut blocks = Blocks::new(&mut cx, &relays, ledger, Vec::new());
        blocks.follow_head(&cx, consensus.votor());
        Self { peers: Peers::new(&mut cx, &relays), test, cx, relays, consensus, blocks }
    }

    pub(crate) fn wait(&mut self, time: Duration) {
        self.cx.now += time;
    }

    /// The commands since the last call.
    pub(crate) fn commands(&mut self) -> Vec<Command> {
        let mut commands = Vec::new();
        self.cx.effects.drain_into(&mut commands);
        commands
    }

    /// The messages among them.
    pub(crate) fn sent(&mut self) -> Vec<Message> {
        let messages =
            |command| if let Command::Send { messages, .. } = command { messages } else { Vec::new() };
        self.commands().into_iter().flat_map(messages).collect()
    }

    /// Has consensus take a certificate that all the others have signed.
    pub(crate) fn certify(&mut self, claim: Claim) {
        let others = Vec::from_iter(self.cx.committee().ids().skip(1));
        self.consensus.on_certificate(1, self.test.certificate(claim, &others));
        self.settle();
    }

    /// Runs consensus' checks until it is quiet.
    pub(crate) fn settle(&mut self) {
        loop {
            while let Some(output) = self.consensus.poll(&mut self.cx) {
                if let consensus::Output::Finalized(_) = output {
                    self.consensus.on_finalized(self.cx.now);
                }
            }
            let (jobs, others): (Vec<_>, Vec<_>) =
                self.commands().into_iter().partition(|it| matches!(it, Command::Run(_)));
            others.into_iter().for_each(|command| self.cx.effects.push(command));
            if jobs.is_empty() {
                return self.blocks.follow_head(&self.cx, self.consensus.votor());
            }
            for job in jobs {
                if let Command::Run(crate::Job::Votes(check)) = job {
                    self.consensus.on_checked(check.run(&*self.test.chain));
                }
            }
        }
    }
}
