//! Leaders that make two blocks for a slot, and no witnesses to stop them.
//!
//! Safety is not meant to rest on the witnesses, but they keep Votor's rules for a split slot from ever being needed. So
//! in a schism, until the healing, they are all false: each validator hears every witness speak for the first seal that
//! reaches it, and never hears of another. A word has no signature, so the network can make those up, and the validator
//! needs no switch for it.

use std::collections::BTreeMap;

use rand::Rng;
use tidewater_chain::{Header, Slot, Stake, ValidatorId};
use tidewater_scenario::lie::Lie;
use tidewater_scenario::stake;
use tidewater_validator::{Event, Message, SealedHeader};

use super::SECOND;
use super::faults::{self, HostId};
use super::oracle::Verdict;
use super::plan::{Plan, pick};
use super::world::World;

/// `None` makes twins.
const LIES: &[Option<Lie>] =
    &[Some(Lie::Fork), Some(Lie::Fork), Some(Lie::Example44), Some(Lie::Equivocating), Some(Lie::Mix), None];

/// Gives `plan` liars who hold all that they may, and the time to lead a few windows.
pub(super) fn draw(plan: Plan, rng: &mut impl Rng) -> Plan {
    let liars: &[Stake] = pick(rng, &[&[19], &[10, 9]]);
    let weights: Vec<f64> = (0..rng.random_range(2..=3)).map(|_| rng.random_range(1.0..3.0)).collect();
    // Two blocks are certified most easily if the honest stake can be halved.
    let honest = match rng.random_ratio(3, 4) {
        true => [40, 41].map(|half| stake::apportion(half, &weights)).concat(),
        false => stake::apportion(81, &[&weights[..], &[2.0]].concat()),
    };
    let mut plan = Plan {
        stakes: [liars, &honest].concat(),
        byzantine: (0..liars.len() as ValidatorId).collect(),
        lie: pick(rng, LIES),
        forgetful: Vec::new(),
        doomed: Vec::new(),
        heal_at: rng.random_range(10 * SECOND..30 * SECOND),
        is_schism: true,
        ..plan
    };
    plan.faults = faults::draw(&plan, rng);
    plan
}

/// The first seal of each slot that has reached each host.
#[derive(Default)]
pub(super) struct FalseWitnesses(BTreeMap<(HostId, Slot), Header>);

impl World<'_> {
    /// Says whether `message` still goes to `host` as it is.
    pub(super) fn bear_false_witness(&mut self, host: HostId, message: &Message) -> Verdict<bool> {
        let (Message::Witnessed(seal) | Message::Seal(seal)) = message else { return Ok(true) };
        if !self.plan.is_schism || self.now >= self.plan.heal_at || !self.is_genuine(seal) {
            return Ok(true);
        }
        if let Some(first) = self.false_witnesses.0.get(&(host, seal.header.slot)) {
            return Ok(*first == seal.header);
        }
        self.false_witnesses.0.insert((host, seal.header.slot), seal.header);
        self.oracle.on_false_word(self.now, seal.header.slot);
        for from in 0..self.plan.stakes.len() as ValidatorId {
            self.handle(host, Event::Message { from, message: Message::Witnessed(seal.clone()) })?;
        }
        Ok(false)
    }

    fn is_genuine(&self, seal: &SealedHeader) -> bool {
        self.cluster.verifier.check_seal(&seal.seal(&self.cluster.chain.id()))
    }
}
