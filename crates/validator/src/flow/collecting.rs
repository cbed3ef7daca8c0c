//! Sends routine votes to a few collectors, who send the certificates to all. The white paper sends every vote to all,
//! which among 1,200 validators is 6,000 datagrams a second each way.
//!
//! A slot's collectors are the leaders of its window and the next few dozen. So they are drawn by stake, and whoever is
//! about to lead has been hearing from everyone. Nothing rests on them: a vote that has not done its work in time goes
//! to all after all, and while the chain is late every vote does.

use std::sync::Arc;

use tidewater_chain::{Certificate, Claim, SignedVote, Signers, Slot, ValidatorId, Vote, Window};

use super::voting::bundle;
use crate::{Counter, Message, Phase, Recipients, Time, Validator};

/// In a large committee, notar votes that only a one-round certificate could still use wait to go to all together, for
/// this many slots or up to three more. Peers count them for sixteen.
const BUNDLED_SLOTS: u64 = 5;

impl Validator {
    /// Whether the committee is large enough to gain from collectors.
    pub(crate) fn has_collectors(&self) -> bool {
        let collectors = usize::from(self.tuning.vote_collectors);
        collectors > 0 && self.committee().size() > 2 * collectors
    }

    /// A late slot may need the fallback votes, and for those each validator must see the first round for itself
    /// (Definition 16). Or its collectors may be gone.
    pub(crate) fn relies_on_collectors(&self) -> bool {
        self.has_collectors() && self.now < self.recovery.waiting_since + self.timing.overdue
    }

    /// Whether everyone's votes in `slot` should be reaching us.
    pub(crate) fn gets_all_votes(&self, slot: Slot) -> bool {
        !self.relies_on_collectors() || self.collects(slot)
    }

    /// Those who collect the votes of `slot`, without us.
    pub(crate) fn collectors(&self, slot: Slot) -> Arc<[ValidatorId]> {
        let leaders: Signers = self.coming_leaders(slot, self.tuning.vote_collectors.into()).collect();
        self.peers.iter().copied().filter(|&peer| leaders.contains(peer)).collect()
    }

    fn collects(&self, slot: Slot) -> bool {
        self.coming_leaders(slot, self.tuning.vote_collectors.into()).any(|leader| leader == self.me)
    }

    /// The leaders of so many windows, from that of `slot` on.
    pub(crate) fn coming_leaders(&self, slot: Slot, windows: u64) -> impl Iterator<Item = ValidatorId> {
        (0..windows).map(move |count| self.chain.leader(Window::of(slot).plus(count).first()))
    }

    /// Sends our votes, now that they are synced.
    pub(crate) fn send_votes(&mut self, votes: &[SignedVote]) {
        let is_routine = |signed: &SignedVote| matches!(signed.vote, Vote::Notar(_) | Vote::Final(_));
        if !self.relies_on_collectors() || !votes.iter().all(is_routine) {
            return self.broadcast_votes(votes);
        }
        for votes in votes.chunk_by(|a, b| Window::of(a.vote.slot()) == Window::of(b.vote.slot())) {
            self.heartbeat.on_sent_to_collectors(self.now);
            self.effects.send_all(Recipients::Many(self.collectors(votes[0].vote.slot())), bundle(votes));
        }
        self.with_collectors.extend(votes.iter().map(|&signed| (self.now, signed)));
    }

    pub(crate) fn broadcast_votes(&mut self, votes: &[SignedVote]) {
        if !votes.is_empty() {
            self.heartbeat.on_sent_to_all(self.now, self.is_watched());
            self.effects.send_all(Recipients::Many(self.peers.clone()), bundle(votes));
        }
    }

    /// Sends to all the votes that the collectors have made nothing of. To be called on every tick.
    pub(crate) fn bypass_collectors(&mut self) {
        let mut sent = std::mem::take(&mut self.with_collectors);
        sent.retain(|(_, signed)| !self.has_done_its_work(signed.vote));
        let is_due = sent.iter().any(|&(at, signed)| self.is_overdue(at, signed.vote.slot()));
        let leaving = sent.extract_if(.., |&mut (at, signed)| {
            let slot = signed.vote.slot();
            is_due && (self.can_wait(slot) || self.is_overdue(at, slot))
        });
        let votes: Vec<_> = leaving.map(|(_, signed)| signed).collect();
        self.with_collectors = sent;
        self.effects.count(Counter::CollectorsBypassed, votes.len());
        self.broadcast_votes(&votes);
    }

    /// Whether a vote in `slot` that went to the collectors `at` that time must now go to all.
    fn is_overdue(&self, at: Time, slot: Slot) -> bool {
        if self.can_wait(slot) {
            // Validators differ in this, so that they do not all send in the same slot.
            let slots = BUNDLED_SLOTS + u64::from(self.me) % 4;
            self.votor.highest_certified() >= slot + slots || self.now >= at + self.timing.slot * slots as u32
        } else {
            self.now >= at + self.timing.overdue || !self.relies_on_collectors() || self.is_contested(slot)
        }
    }

    /// Two rounds are often a sign of full queues, which a vote from all to all in each slot would keep full.
    fn can_wait(&self, slot: Slot) -> bool {
        slot <= self.votor.finalized().slot && self.tuning.has_long_fan_outs(self.committee().size())
    }

    /// Whether `slot` is likely to need the fallback votes. A collector sees the first round split, by more than liars
    /// could make up. The others notice when a third of the collectors have therefore sent their own votes to all.
    fn is_contested(&self, slot: Slot) -> bool {
        if self.votor.is_certified(slot) {
            return false;
        }
        if self.collects(slot) {
            let dissent = self.votor.first_round(slot).iter().skip(1).map(|&(_, stake)| stake).sum();
            return self.committee().reaches(dissent, 20);
        }
        let seats = self.coming_leaders(slot, self.tuning.vote_collectors.into());
        let alarmed = seats.filter(|&collector| !self.votor.votes_of(collector, slot).is_empty());
        alarmed.count() * 3 > self.tuning.vote_collectors.into()
    }

    /// A final slot is not enough for a notar vote, or collectors could keep back a one-round certificate.
    fn has_done_its_work(&self, vote: Vote) -> bool {
        match vote {
            Vote::Notar(block) => self.one_round_certificate(block.slot).is_some(),
            _ => vote.slot() <= self.votor.finalized().slot,
        }
    }

    /// Sends a certificate to all if we collect for its slot and our machine is not leading, and says whether we did.
    /// Those near us come first, for the others have nearer collectors.
    pub(crate) fn publish(&mut self, certificate: &Certificate) -> bool {
        let is_routine = matches!(certificate.claim, Claim::FastFinal(_) | Claim::Notar(_) | Claim::Final(_));
        let ours = is_routine
            && self.has_collectors()
            && self.phase != Phase::CatchingUp
            && !self.household.contains(self.chain.leader(self.votor.ready_window().first()))
            && self.collects(certificate.claim.slot());
        if ours {
            let message = Message::Certificate(Box::new(certificate.clone()));
            self.effects.send_all(Recipients::Many(self.nearest_peers.clone()), vec![message]);
        }
        ours
    }
}
