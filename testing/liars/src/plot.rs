//! What a liar knows, and which lie it tells when.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use foldhash::quality::FixedState;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::{Chain, Committee, Signer, Slot, Stake, UnixMs, ValidatorId, Verifier, Window};
use tidewater_rotor::Relays;
use tidewater_scenario::lie::{Lie, Role};
use tidewater_validator::{Command, Message, Recipients, SealedHeader, Validator};

/// The share of the stake that a repair storm keeps a block from.
const STORM_PERCENT: u64 = 39;

/// The liars keep to one false clock for so many windows, which is several times what a leap takes.
const FALSE_CLOCK_WINDOWS: u64 = 64;

pub(super) struct Plot {
    pub(super) lie: Lie,
    pub(super) me: ValidatorId,
    pub(super) signer: Arc<dyn Signer>,
    pub(super) verifier: Arc<dyn Verifier>,
    /// All the liars, this one included, in rising order.
    pub(super) gang: Vec<ValidatorId>,
    pub(super) rng: ChaCha8Rng,
    /// For each role, the lies to draw from.
    repertoire: [Vec<Lie>; 4],
    hasher: FixedState,
    /// The first slot of the epoch that the validator inside is in.
    first_slot: Slot,
}

impl Plot {
    /// Our word for the block of `seal`.
    pub(super) fn word(&self, seal: SealedHeader) -> Message {
        Message::word(&self.chain().id(), seal, &*self.signer)
    }

    pub(super) fn new(
        lie: Lie,
        me: ValidatorId,
        signer: Arc<dyn Signer>,
        verifier: Arc<dyn Verifier>,
        accomplices: &[ValidatorId],
        seed: u64,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed ^ u64::from(me) << 48);
        let mut gang = [accomplices, &[me]].concat();
        gang.sort_unstable();
        gang.dedup();
        // A forger is soon ignored, which would spoil its other lies. So most liars in the mix forge nothing.
        let forges = lie != Lie::Mix || rng.random_ratio(1, 3);
        let repertoire = [Role::Leader, Role::Voter, Role::Relay, Role::Peer].map(|role| {
            let parts = lie.parts().into_iter();
            parts.filter(|part| part.is_told_as(role) && (forges || !part.is_forgery())).collect()
        });
        let hasher = FixedState::with_seed(rng.random());
        Self { lie, me, signer, verifier, gang, rng, repertoire, hasher, first_slot: 1 }
    }

    pub(super) fn chain(&self) -> &Chain {
        self.verifier.chain()
    }

    pub(super) fn committee(&self) -> &Committee {
        self.chain().committee(self.first_slot)
    }

    /// Goes by the committee that `validator` does, and says whether that is another now.
    pub(super) fn follow(&mut self, validator: &Validator) -> bool {
        std::mem::replace(&mut self.first_slot, validator.first_slot()) != self.first_slot
    }

    pub(super) fn relays(&self) -> Relays {
        Relays::new(self.committee(), self.chain().genesis().parameters.relay_cap_percent)
    }

    pub(super) fn is_liar(&self, validator: ValidatorId) -> bool {
        self.gang.binary_search(&validator).is_ok()
    }

    /// A number below `limit` that is always the same for one `key`.
    pub(super) fn draw(&self, key: impl Hash, limit: usize) -> usize {
        (self.hasher.hash_one(key) % limit as u64) as usize
    }

    /// The lie to tell as `role` in the window of `slot`.
    pub(super) fn lie_as(&self, role: Role, slot: Slot) -> Option<Lie> {
        let lies = &self.repertoire[role as usize];
        let only_for_the_gang = matches!(self.lie, Lie::Example44 | Lie::RepairStorm);
        if lies.is_empty() || (only_for_the_gang && !self.is_liar(self.chain().leader(slot))) {
            return None;
        }
        // The mix is honest now and then, which lets it keep its standing.
        let honest_draws = usize::from(self.lie == Lie::Mix);
        lies.get(self.draw((role, Window::of(slot)), lies.len() + honest_draws)).copied()
    }

    /// Whether `peer` gets what goes to some only, in the window of `slot`.
    pub(super) fn favours(&self, peer: ValidatorId, slot: Slot) -> bool {
        self.is_liar(peer) || self.draw((peer, Window::of(slot)), 2) == 0
    }

    /// What all the liars say in `slot` that their clocks read: the end of time, an hour on, or 1970.
    pub(super) fn false_clock(&self, slot: Slot, reading: UnixMs) -> UnixMs {
        let turn = u64::from(self.chain().id().0[0]) + Window::of(slot).0 / FALSE_CLOCK_WINDOWS;
        [UnixMs::MAX, reading.saturating_add(3_600_000), 0][turn as usize % 3]
    }

    /// Everyone but us.
    pub(super) fn peers(&self) -> impl Iterator<Item = ValidatorId> {
        self.committee().ids().filter(|&peer| peer != self.me)
    }

    /// The other liars.
    pub(super) fn accomplices(&self) -> Vec<ValidatorId> {
        self.gang.iter().copied().filter(|&liar| liar != self.me).collect()
    }

    /// Those whom a storm's block of `slot` reaches. All the liars work out the same ones.
    pub(super) fn spared_by_storm(&self, slot: Slot) -> Vec<ValidatorId> {
        let committee = self.committee();
        let mut honest: Vec<_> = committee.ids().filter(|&id| !self.is_liar(id)).collect();
        honest.shuffle(&mut ChaCha8Rng::seed_from_u64(Window::of(slot).0));
        let mut starved: Stake = 0;
        honest.retain(|&id| {
            let spared = committee.exceeds(starved + committee.stake(id), STORM_PERCENT);
            starved += if spared { 0 } else { committee.stake(id) };
            spared
        });
        honest.into_iter().chain(self.accomplices()).collect()
    }
}

/// Sends messages of one priority, if there are any, and anyone to send them to.
pub(super) fn send(to: &[ValidatorId], messages: Vec<Message>, out: &mut Vec<Command>) {
    if let Some(priority) = messages.first().map(Message::priority).filter(|_| !to.is_empty()) {
        out.push(Command::Send { to: Recipients::Many(to.into()), priority, messages });
    }
}

/// What becomes of a message that the honest validator inside wants to send.
pub(super) enum Fate {
    /// It goes as addressed.
    Send(Message),
    /// It goes to those favoured in this slot.
    Favour(Slot, Message),
    Drop,
}
