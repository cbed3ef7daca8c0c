//! Validator 0, with everything that it has put out.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewater_chain::testing::TestChain;
use tidewater_chain::{
    BlockId, Certificate, Claim, Finality, Hash, SignedVote, Signer, Slot, Stake, ValidatorId, Verified,
    Vote, Window,
};
use tidewater_votor::{Check, Output, Votor};

/// The first window is slots 1 to `END`.
pub(crate) const END: Slot = tidewater_chain::SLOTS_PER_WINDOW;

/// Skip votes in `slot` and the rest of its window.
pub(crate) fn skips_from(slot: Slot) -> Vec<Vote> {
    (slot..=Window::of(slot).last()).map(Vote::Skip).collect()
}

pub(crate) fn block(slot: Slot, number: u8) -> BlockId {
    BlockId { slot, hash: Hash([number; 32]) }
}

/// A certificate for [`Votor::on_verified`], which does not look at signatures.
pub(crate) fn bare(claim: Claim) -> Certificate {
    Certificate { claim, votes: None, fallback_votes: None }
}

pub(crate) struct Node {
    pub(crate) test: TestChain,
    pub(crate) genesis: BlockId,
    pub(crate) votor: Votor,
    pub(crate) outputs: Vec<Output>,
    /// While this is some, checks wait here instead of being run.
    pub(crate) held: Option<Vec<Check>>,
}

impl Node {
    pub(crate) fn new() -> Self {
        Self::with_stakes(&[10; 10])
    }

    pub(crate) fn with_stakes(stakes: &[Stake]) -> Self {
        let mut node = Self::observer(TestChain::new(stakes), None);
        node.votor.vote_from(1);
        node
    }

    pub(crate) fn observer(test: TestChain, tip: Option<BlockId>) -> Self {
        let genesis = test.chain.genesis_block();
        let votor = Votor::new(
            test.chain.genesis_committee().clone(),
            1,
            0,
            Arc::new(test.signer(0)),
            tip.unwrap_or(genesis),
        );
        Self { test, genesis, votor, outputs: Vec::new(), held: None }
    }

    /// Does something to the validator, and serves it until it is quiet.
    pub(crate) fn with(&mut self, event: impl FnOnce(&mut Votor)) {
        event(&mut self.votor);
        while let Some(output) = self.votor.poll() {
            match (&output, &mut self.held) {
                (Output::Cast(vote), _) => self.votor.on_vote(0, *vote),
                (Output::Check(check), Some(held)) => held.push(check.clone()),
                (Output::Check(check), None) => self.votor.on_checked(check.clone().run(&*self.test.chain)),
                (Output::Certified(certificate), _) if **certificate != bare(certificate.claim) => {
                    (**certificate).clone().verify(&*self.test.chain).expect("it made a bad certificate");
                }
                _ => {}
            }
            self.outputs.push(output);
        }
    }

    pub(crate) fn release_checks(&mut self) {
        for check in self.held.take().expect("checks are held") {
            let checked = check.run(&*self.test.chain);
            self.with(|votor| votor.on_checked(checked));
        }
    }

    pub(crate) fn sign(&self, voter: ValidatorId, vote: Vote) -> SignedVote {
        self.test.signer(voter).sign_vote(vote)
    }

    pub(crate) fn hear(&mut self, voters: RangeInclusive<ValidatorId>, vote: Vote) {
        for voter in voters {
            let signed = self.sign(voter, vote);
            self.receive(voter, |votor| votor.on_vote(voter, signed));
        }
    }

    /// Hands in something of `peer`'s, unless it has been named as a culprit: so does a validator.
    pub(crate) fn receive(&mut self, peer: ValidatorId, event: impl FnOnce(&mut Votor)) {
        if !self.culprits().contains(&peer) {
            self.with(event);
        }
    }

    pub(crate) fn block(&mut self, block: BlockId, parent: BlockId) {
        self.with(|votor| votor.on_block(block, parent));
    }

    /// Receives the block numbered 1 in each of `slots`, as a chain from genesis.
    pub(crate) fn blocks(&mut self, slots: RangeInclusive<Slot>) {
        for slot in slots {
            self.block(block(slot, 1), if slot == 1 { self.genesis } else { block(slot - 1, 1) });
        }
    }

    pub(crate) fn timeout(&mut self, slot: Slot) {
        self.with(|votor| votor.on_timeout(slot));
    }

    pub(crate) fn certify(&mut self, claims: impl IntoIterator<Item = Claim>) {
        for claim in claims {
            self.with(|votor| votor.on_verified(Verified::assume(bare(claim))));
        }
    }

    pub(crate) fn cast(&self) -> Vec<Vote> {
        self.pick(|output| if let Output::Cast(signed) = output { Some(signed.vote) } else { None })
    }

    pub(crate) fn has_cast(&self, vote: Vote) -> bool {
        self.cast().contains(&vote)
    }

    pub(crate) fn certified(&self) -> Vec<Claim> {
        self.pick(|output| if let Output::Certified(held) = output { Some(held.claim) } else { None })
    }

    pub(crate) fn finalized(&self) -> Vec<Finality> {
        self.pick(|output| if let Output::Finalized(proof) = output { Some(proof.clone()) } else { None })
    }

    pub(crate) fn culprits(&self) -> Vec<ValidatorId> {
        self.pick(|output| if let Output::Culprit(culprit) = output { Some(*culprit) } else { None })
    }

    pub(crate) fn checks(&self) -> usize {
        self.outputs.iter().filter(|output| matches!(output, Output::Check(_))).count()
    }

    pub(crate) fn pick<T>(&self, pick: impl Fn(&Output) -> Option<T>) -> Vec<T> {
        self.outputs.iter().filter_map(pick).collect()
    }
}
