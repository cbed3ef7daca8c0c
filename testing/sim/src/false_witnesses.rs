//! The witnesses of a schism.
//!
//! Safety is not meant to rest on the witnesses, but they keep Votor's rules for a split slot from ever being needed. So
//! in a schism, until the healing, they are all false: each validator hears every witness speak for the first seal that
//! reaches it, and never hears of another. The simulator has every key, so it can make those up, and the validator
//! needs no switch for it.

use tidewater_chain::ValidatorId;
use tidewater_validator::{Event, Message, SealedHeader};

use super::HostId;
use super::oracle::Verdict;
use super::world::World;

impl World<'_> {
    /// Says whether `message` still goes to `host` as it is.
    pub(super) fn bear_false_witness(&mut self, host: HostId, message: &Message) -> Verdict<bool> {
        let Some(seal) = message.seal() else { return Ok(true) };
        if !self.plan.is_schism || self.now >= self.plan.heal_at || !self.is_genuine(seal) {
            return Ok(true);
        }
        if let Some(first) = self.first_seals.get(&(host, seal.header.slot)) {
            return Ok(*first == seal.header);
        }
        self.first_seals.insert((host, seal.header.slot), seal.header);
        self.oracle.on_false_word(self.now, seal.header.slot);
        for from in 0..self.plan.stakes.len() as ValidatorId {
            let message = Message::word(&self.cluster.chain.id(), *seal, &*self.cluster.signer(from));
            self.handle(host, Event::Message { from, message })?;
        }
        Ok(false)
    }

    fn is_genuine(&self, seal: &SealedHeader) -> bool {
        self.cluster.verifier.check_seal(&seal.seal(&self.cluster.chain.id()))
    }
}
