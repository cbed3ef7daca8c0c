//! Carries what concerns epochs between the components, and builds them anew when one ends.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_chain::{
    Announcement, BlockKind, Chain, Committee, EndProof, EpochChange, EpochChangeProof, EpochNumber,
    EpochRecord, Header, Record, Recovered, SLOTS_PER_WINDOW, SignedVote, Slot, ValidatorId, epoch_of,
};
use tidewater_votor::{Checked, SLOTS_KEPT_BELOW_READY};

use super::admission::{Warrant, end_of};
use crate::blocks::Successor;
use crate::boundary::{EpochChecked, Output, rivalry};
use crate::consensus::{self, Consensus};
use crate::epoch::Epoch;
use crate::replies::Replies;
use crate::view::view;
use crate::{Command, Halt, Message, Note, Recipients, Time, Validator};

/// The most messages that wait for the next epoch to begin here. Whatever is pushed out is repaired like any loss.
const EARLY_MESSAGES: usize = 4_096;

/// What outlasts an epoch's end, or comes before the next one's beginning.
#[derive(Default)]
pub(super) struct Crossing {
    /// The voting of the epoch before, which still casts and counts the late votes that make one-round certificates.
    previous: Option<(Consensus, Time)>,
    /// What our log had of later epochs at our start.
    log: Recovered,
    early: VecDeque<(ValidatorId, Message)>,
    /// The epochs whose members are our peers.
    seated: Vec<EpochNumber>,
    /// Our keys are in no committee that matters any more.
    is_retired: bool,
}

impl Crossing {
    pub(super) fn new(log: &Recovered, active: EpochNumber) -> Self {
        let log = Recovered { blocks: Vec::new(), epochs: Vec::new(), ..log.clone() };
        Self { log, seated: vec![active], ..Self::default() }
    }
}

/// What `log` holds for the voting of `epoch`.
pub(super) fn log_of(log: &Recovered, epoch: EpochNumber) -> Recovered {
    let (is_in, mut log) = (|slot| epoch_of(slot) == u64::from(epoch), log.clone());
    log.votes.retain(|it| is_in(it.vote.slot()));
    log.certificates.retain(|it| is_in(it.claim.slot()));
    log.finality.take_if(|it| !it.block().is_some_and(|block| is_in(block.slot)));
    // That of a later epoch says nothing of this one, so the log must bound what was signed, as after a reboot.
    log.signing.take_if(|it| epoch_of(it.first_slot()) > epoch.into());
    log
}

/// The epochs whose members are peers, for one in the `active` epoch with a ledger at `tip`. Newcomers are peers as soon as they
/// are known, and leavers for an activation delay. One who has slept through several epochs needs the latest.
fn seated(chain: &Chain, active: EpochNumber, tip: &Header) -> Vec<EpochNumber> {
    let (latest, first_height) =
        (chain.latest_epoch().number, chain.epoch(active.into()).map_or(0, |it| it.first_height));
    let previous = active.checked_sub(1).filter(|_| tip.height < first_height + chain.activation_delay());
    let mut epochs = Vec::from_iter(previous);
    epochs.extend((active..=latest).filter(|&it| it == active || it + 1 >= latest));
    epochs
}

/// All the members of those `epochs`, each weighed by its greatest share. If `me` is not among them, it is added.
fn roster(chain: &Chain, epochs: &[EpochNumber], me: ValidatorId) -> Arc<Committee> {
    let mut committees =
        Vec::from_iter(epochs.iter().filter_map(|&it| Some(&chain.epoch(it.into())?.committee)));
    if !committees.iter().any(|it| it.contains(me)) {
        committees.splice(..0, chain.epochs().map(|it| &it.committee).filter(|it| it.contains(me)).last());
    }
    Committee::union(&committees)
}

/// What comes in.
impl Validator {
    pub(super) fn active_epoch(&self) -> EpochNumber {
        epoch_of(self.first_slot()) as EpochNumber
    }

    /// The first slot of the epoch that it is in.
    pub fn first_slot(&self) -> Slot {
        self.epoch.consensus.votor().first_slot()
    }

    pub(super) fn is_member(&self) -> bool {
        self.peers.committee().contains(self.cx.me)
    }

    /// All the validators that matter now: the members, and around a boundary the newcomers and the leavers.
    pub fn roster(&self) -> &Arc<Committee> {
        self.peers.roster()
    }

    /// [`crate::Tuning::pace`], in the present committee.
    pub fn pace(&self) -> Option<std::num::NonZeroU32> {
        self.cx.tuning.pace(&self.cx.chain, self.peers.committee(), self.cx.me)
    }

    /// Its operator's intents, and those of a fifth of the stake, with who is missing from each.
    pub fn intents(&self) -> Vec<crate::IntentStanding> {
        self.boundary.intents()
    }

    /// Whether our keys have left the committee for good. It then only learns of epochs, and tells sleepers of them.
    pub fn is_retired(&self) -> bool {
        self.crossing.is_retired
    }

    /// Hands a message to the epoch that it is of, if its sender has a say in that.
    pub(super) fn sort_message(&mut self, from: ValidatorId, message: Message) {
        if let Message::Epoch(crate::EpochMessage::Status { known, hash, .. }) = message {
            self.lifecycle.on_status(from, known, hash);
        } else if let Message::Welcome(welcome) = &message {
            self.lifecycle.on_any_welcome(from, welcome);
        } else if matches!(&message, Message::Hello(it) if !it.is_for_barrier()) {
            self.boundary.on_restart(from);
        }
        if self.lifecycle.shuns(&self.cx, &message) {
            return;
        }
        if let Message::Epoch(crate::EpochMessage::End(proof)) = &message
            && (self.active_epoch().into()..self.cx.chain.latest_epoch().number.into())
                .contains(&proof.epoch())
            && !self.hear_word(from, end_of(&self.cx, proof))
        {
            return;
        }
        if let Message::Epoch(crate::EpochMessage::Peaks(peaks)) = message {
            if self.boundary.on_peaks(&mut self.cx, view!(self), from, &peaks) {
                self.blocks.executor.history.learn(peaks);
            }
            return;
        }
        if let Message::Epoch(message) = message {
            return self.boundary.on_message(&mut self.cx, view!(self), from, message);
        }
        let (active, is_peer) =
            (self.active_epoch(), self.peers.roster().contains(from) && !self.is_retired());
        // Nothing more is decided in an epoch whose committee has retired.
        let is_member = self.peers.committee().contains(from) && !self.cx.is_retired(self.first_slot());
        let epoch = message.epoch().filter(|&epoch| match message {
            // Those of any epoch that we know can be checked.
            Message::Snapshot(_) => self.cx.chain.epoch(epoch).is_none(),
            Message::Finality(_) => epoch > active.into(),
            _ => epoch != u64::from(active),
        });
        if let Some(epoch) = epoch {
            let is_late = self
                .crossing
                .previous
                .as_ref()
                .is_some_and(|(_, since)| self.cx.now < *since + self.cx.timing.patience);
            if epoch > active.into() || !is_late || matches!(message, Message::Ask(_) | Message::Hello(_)) {
                self.boundary.on_other_epoch(&mut self.cx, from, epoch, active);
            }
        } else if matches!(&message, Message::Hello(it) if !it.is_for_barrier())
            && self.cx.chain.latest_epoch().number > active
        {
            // One that has just started may have forgotten the change, and nothing else would tell it before the boundary.
            self.boundary.ask(&mut self.cx, from, active);
        }
        if !is_peer {
            return;
        }
        self.peers.on_contact(self.cx.now, from);
        if self.is_early(from, epoch, &message) {
            if self.crossing.early.len() == EARLY_MESSAGES {
                self.crossing.early.pop_front();
            }
            self.crossing.early.push_back((from, message));
        } else if epoch.is_some() {
            self.on_late_message(from, message);
        } else if let Message::Piece(piece) = &message
            && self.blocks.is_late(piece)
        {
            if !self.peers.is_banned(from) {
                self.blocks.on_late_piece(&mut self.cx, from, piece);
            }
        } else if is_member || self.is_open_to_all(from, &message) {
            self.on_message(from, message);
        }
    }

    /// Whether it is for the next epoch, which others may begin a moment before we do.
    fn is_early(&self, from: ValidatorId, epoch: Option<u64>, message: &Message) -> bool {
        let Some(next) = self.cx.chain.epoch_after(self.first_slot()) else { return false };
        match message {
            Message::Relay { piece, .. } | Message::Piece(piece) => {
                (next.first_slot()..).take(2 * SLOTS_PER_WINDOW as usize).any(|slot| piece.may_be_of(slot))
            }
            Message::Forward { .. } => {
                let is_of_use_now =
                    self.epoch.leader.expects_transfers() && view!(self).boundary_slot().is_none();
                next.committee.leader(next.first_slot()) == self.cx.me && !is_of_use_now
            }
            _ => epoch == Some(next.number.into()) && next.committee.contains(from),
        }
    }

    /// Whether a newcomer or a leaver may send it. It counts for no stake, and no table of the members is indexed by its sender.
    fn is_open_to_all(&self, from: ValidatorId, message: &Message) -> bool {
        match message {
            Message::Forward { .. } => self.epoch.leader.takes_from(from),
            Message::Ask(_) | Message::Hello(_) | Message::WantOneRound(_) | Message::Seal(_) => true,
            Message::WantPieces(_)
            | Message::WantBlock(_)
            | Message::WantFinality(_)
            | Message::Snapshot(_) => true,
            Message::Ping(_) | Message::Pong { .. } | Message::Block(_) | Message::Finality(_) => true,
            _ => false,
        }
    }

    fn on_late_message(&mut self, from: ValidatorId, message: Message) {
        let Some((previous, _)) = self.crossing.previous.as_mut().filter(|_| !self.peers.is_banned(from))
        else {
            return;
        };
        if message.epoch() != Some(epoch_of(previous.votor().first_slot())) {
            return;
        }
        match message {
            Message::Votes(votes) => previous.on_votes(from, votes),
            Message::Certificate(certificate) => previous.on_certificate(from, *certificate),
            Message::WantOneRound(slot) => {
                let certificate = previous.votor().one_round_certificate(slot).cloned().map(Box::new);
                certificate
                    .into_iter()
                    .for_each(|it| self.replies.reply_briefly(self.cx.now, from, Message::Certificate(it)));
            }
            _ => {}
        }
    }

    /// Holds our votes for as long as a copy of our key may have voted. To be called whenever Votor has come further.
    pub(super) fn mind_copy(&mut self) {
        self.lifecycle.look_for_gap(&self.cx, self.epoch.consensus.votor());
        let is_held = self.lifecycle.suspects_copy();
        self.epoch.consensus.hold(is_held);
        self.crossing.previous.iter_mut().for_each(|(previous, _)| previous.hold(is_held));
    }

    /// The voting of the epoch of `slot`, while we have it.
    pub(super) fn consensus_of(&mut self, slot: Slot) -> Option<&mut Consensus> {
        let mut both = std::iter::once(&mut self.epoch.consensus)
            .chain(self.crossing.previous.as_mut().map(|it| &mut it.0));
        both.find(|it| epoch_of(it.votor().first_slot()) == epoch_of(slot))
    }

    pub(super) fn on_votes_checked(&mut self, checked: Checked) {
        if let Some(consensus) = self.consensus_of(checked.slot()) {
            consensus.on_checked(checked);
        }
    }

    pub(super) fn on_synced(&mut self, sync: u64) {
        let (mut votes, first_slot) = (self.cx.effects.on_synced(sync), self.first_slot());
        let late: Vec<SignedVote> = votes.extract_if(.., |it| it.vote.slot() < first_slot).collect();
        if let Some((previous, _)) = self.crossing.previous.as_mut().filter(|_| !late.is_empty()) {
            previous.on_synced(&mut self.cx, &self.peers, late);
        }
        self.epoch.consensus.on_synced(&mut self.cx, &self.peers, votes);
    }

    pub(super) fn on_epoch_checked(&mut self, checked: EpochChecked) {
        match self.boundary.on_checked(&mut self.cx, view!(self), checked) {
            Some(Output::Change(change)) => self.blocks.executor.on_change(&mut self.cx, change),
            Some(Output::End(proof)) if self.door.admits(&self.cx, end_of(&self.cx, &proof)) => {
                self.activate(proof.boundary, Some(proof))
            }
            Some(Output::Forger(peer)) => self.peers.ban(&mut self.cx, peer),
            Some(Output::Forgers(peers)) => peers.into_iter().for_each(|it| self.peers.ban(&mut self.cx, it)),
            Some(Output::Halt(halt)) => return self.halt(halt),
            Some(Output::End(_)) | None => {}
        }
        self.note_epochs();
    }

    /// Says whether the epoch before has put anything out.
    pub(super) fn route_previous(&mut self) -> bool {
        let Some((previous, _)) = &mut self.crossing.previous else { return false };
        match previous.poll(&mut self.cx) {
            Some(consensus::Output::Certified(it)) => {
                previous.on_certified(&mut self.cx, &self.peers, it, true)
            }
            Some(consensus::Output::Finalized(finality)) => {
                previous.on_finalized(self.cx.now);
                self.prove(finality, Warrant::Signatures);
            }
            Some(consensus::Output::Forger(peer)) => self.peers.ban(&mut self.cx, peer),
            Some(consensus::Output::WantHeader(_)) => {}
            None => return false,
        }
        true
    }

    /// The ids of a committee that has changed have gaps, and much that goes to each in turn does not know that.
    pub(super) fn spare_the_gaps(&self, commands: &mut [Command]) {
        let roster = self.peers.roster();
        for command in commands.iter_mut().filter(|_| self.active_epoch() > 0) {
            if let Command::Send { to, messages, .. } = command
                && !matches!(messages[..], [Message::Epoch(_), ..])
                && !to.as_slice().iter().all(|&it| roster.contains(it))
            {
                *to = Recipients::Many(
                    to.as_slice().iter().copied().filter(|&it| roster.contains(it)).collect(),
                );
            }
        }
    }
}

/// Towards the boundary.
impl Validator {
    /// As a leader who has just closed `parent`, announces the proposal that we hold in the second block of our window.
    pub(super) fn offer_change(&mut self, parent: &Header) {
        let (cx, slot) = (&mut self.cx, parent.slot + 1);
        let Some(change) =
            self.boundary.change_after(cx, view!(self), parent).filter(|_| slot % SLOTS_PER_WINDOW == 2)
        else {
            return;
        };
        let successor =
            self.blocks.held().announcements.successor(&cx.chain, (parent.id(&cx.chain.id()), parent), slot);
        if successor == Successor::Any && cx.chain.epoch_after(slot).is_none() && cx.may_announce_in(slot) {
            self.epoch.leader.announce(change.hash(&cx.chain.id()));
            self.blocks.executor.on_change(cx, Arc::new(change));
        }
    }

    /// Announces the next final block. A reconfiguration block waits for its change, and no receipt of an epoch leaves before
    /// the log has the end of the one before.
    pub(super) fn announce_next(&mut self) {
        let next = self.blocks.held().final_headers(self.ledger().tip()).next();
        let Some(header) = next.filter(|it| it.slot < self.first_slot() || self.cx.effects.is_end_synced())
        else {
            return;
        };
        let BlockKind::Reconfiguration(hash) = header.kind() else {
            return self.committer.announce_next(&mut self.cx, &self.blocks);
        };
        if self.has_final_change(&header) {
            self.committer.announce_next(&mut self.cx, &self.blocks);
            let change = self.blocks.held().announcements.change(&self.cx.chain, hash).cloned();
            if let Some((change, proof)) = change.zip(self.committer.announced_proof()) {
                self.learn(change, Announcement::Reconfiguration(Arc::unwrap_or_clone(proof)));
            }
        }
    }

    /// Says whether the change that a final block names is here. If not it is fetched, unless we know of a rival.
    fn has_final_change(&mut self, header: &Header) -> bool {
        let rivalry = rivalry(&self.cx.chain, epoch_of(header.slot) as EpochNumber + 1, header.register);
        rivalry.inspect(|&halt| self.halt(halt)).is_none()
            && self.blocks.executor.require_change(&self.cx, header)
    }

    /// Takes a change whose approvals have been checked, and a block whose certificates have.
    fn learn(&mut self, change: EpochChange, block: Announcement) {
        let (chain, epoch) = (&self.cx.chain, change.epoch);
        if chain.epoch(epoch.into()).is_none() {
            let hash = change.hash(&chain.id());
            if chain.extend_on_trust(EpochChangeProof { change, block }).is_err() {
                return self.halt(rivalry(chain, epoch, hash).unwrap_or(Halt::InvalidChange(epoch)));
            }
        }
        self.note_epochs();
    }

    /// Acts on the epochs that the chain has learnt of. The node may have extended it too.
    fn note_epochs(&mut self) {
        // The block that announces an epoch is final in the one before.
        self.cx.chain.on_begun(self.cx.chain.latest_epoch().number.saturating_sub(1));
        if self.boundary.log_epochs(&mut self.cx) {
            self.blocks.executor.on_changes(&mut self.cx);
        }
        if seated(&self.cx.chain, self.active_epoch(), self.ledger().tip()) != self.crossing.seated {
            self.reseat();
        }
    }

    /// Makes peers of the members that matter now.
    pub(super) fn reseat(&mut self) {
        let (chain, me) = (self.cx.chain.clone(), self.cx.me);
        self.crossing.seated = seated(&chain, self.active_epoch(), self.ledger().tip());
        let has_us =
            |&epoch: &EpochNumber| chain.epoch(epoch.into()).is_some_and(|it| it.committee.contains(me));
        // One that is still catching up to its first epoch may have skipped that here.
        let is_retired = !self.crossing.seated.iter().any(has_us)
            && !(self.active_epoch()..=chain.latest_epoch().number).any(|it| has_us(&it));
        if is_retired && !std::mem::replace(&mut self.crossing.is_retired, true) {
            self.cx.effects.note(Note::Retired);
        }
        let roster = roster(&chain, &self.crossing.seated, me);
        self.peers.reseat(&mut self.cx, self.epoch.consensus.votor().committee(), &roster);
        self.replies = Replies::new(&self.cx, &roster);
        self.repair.reseat(&self.cx, &roster);
    }

    /// To be called on every tick.
    pub(super) fn tend_epochs(&mut self) {
        let dissenters = self.lifecycle.dissenters(&self.cx);
        self.boundary.seek_rivals(&mut self.cx, &dissenters);
        self.note_epochs();
        self.boundary.tick(&mut self.cx, view!(self));
        let is_voting = self.is_voting();
        self.boundary.pursue_intents(&mut self.cx, view!(self), is_voting);
        self.boundary.seek_peaks(
            &mut self.cx,
            view!(self),
            self.lifecycle.phase() != crate::Phase::CatchingUp,
        );
        self.blocks.executor.forget_changes(&self.cx);
        if self.snapshots.take_lack_of_epoch() {
            let active = self.active_epoch();
            self.peers
                .draw_likely(&mut self.cx, 2)
                .into_iter()
                .for_each(|peer| self.boundary.ask(&mut self.cx, peer, active));
        }
        let is_over = self.cx.tip_slot >= self.first_slot() + SLOTS_KEPT_BELOW_READY;
        self.crossing.previous.take_if(|_| is_over);
        if let Some((previous, _)) = &mut self.crossing.previous {
            previous.pace(&mut self.cx, &self.peers);
            previous.bypass_collectors(&mut self.cx, &self.peers);
            self.committer.seek_one_round(&mut self.cx, previous.votor());
        }
    }

    /// All that a retired validator does by itself. Its archivist may yet have to hand its shares to a later committee.
    pub(super) fn follow_epochs(&mut self) {
        if self.cx.now >= self.next_tick {
            self.next_tick = self.cx.now + self.cx.timing.stall;
            self.boundary.tick(&mut self.cx, view!(self));
            let member = self.cx.chain.latest_epoch().committee.ids().choose(&mut self.cx.rng);
            let active = self.active_epoch();
            member.into_iter().for_each(|member| self.boundary.ask(&mut self.cx, member, active));
        }
    }

    /// Has the changes fetched that blocks wait for, and ends the epoch if our own certificates or our ledger show its end.
    pub(super) fn watch_boundary(&mut self) {
        for header in Vec::from_iter(self.blocks.held().announcements.awaited().copied()) {
            if let Some(change) = self.boundary.find_change(&mut self.cx, view!(self), &header) {
                self.blocks.executor.on_change(&mut self.cx, Arc::new(change));
            }
        }
        let (tip, is_ending) = (*self.ledger().tip(), self.cx.chain.epoch_after(self.first_slot()).is_some());
        if !is_ending && self.blocks.held().final_suffix().is_none() {
            return;
        }
        let next = self.cx.chain.epoch_after(self.first_slot());
        if let Some((number, boundary)) = next.and_then(|it| Some((it.number, *it.succeeds()?))) {
            match tip.height < boundary.height || tip == boundary {
                true => self.activate(boundary, None),
                false => self.halt(Halt::LeftOut(number, tip.height)),
            }
        } else if let Some(proof) = self.own_end_proof() {
            self.activate(proof.boundary, Some(Box::new(proof)));
        } else if self.cx.chain.is_boundary(&tip) {
            self.activate(tip, None);
        }
    }

    fn own_end_proof(&mut self) -> Option<EndProof> {
        let first_slot = self.first_slot();
        if let Some((suffix, finality)) =
            self.blocks.held().final_suffix().filter(|it| it.0.slot >= first_slot).cloned()
        {
            self.has_final_change(&suffix).then_some(())?;
            let change = self.blocks.held().announcements.change(&self.cx.chain, suffix.register)?.clone();
            self.learn(change, Announcement::Suffix { header: suffix, finality: finality.clone() });
            let (held, tip) = (self.blocks.held(), self.ledger().tip());
            let mut ancestors =
                std::iter::successors(Some(suffix), |it| held.executed_header(tip, it.parent));
            let boundary = ancestors.find(|it| it.kind() != BlockKind::Suffix)?;
            return (boundary.id(&self.cx.chain.id()).hash == suffix.root).then_some(EndProof {
                boundary,
                suffix: Some(suffix),
                finality,
            });
        }
        let votor = self.epoch.consensus.votor();
        let boundary = self.blocks.held().executed_header(self.ledger().tip(), votor.finalized())?;
        let has_passed = boundary.slot == self.cx.tip_slot
            || self.door.admits_block(&self.cx, &self.blocks, votor.finalized());
        let finality =
            Some(votor).filter(|_| has_passed && self.cx.chain.is_boundary(&boundary))?.finality()?;
        Some(EndProof { boundary, suffix: None, finality })
    }
}

/// Across it.
impl Validator {
    /// At a start we are in the epoch of our last final block, and go on from there by what the log has of later ones.
    pub(super) fn restore_epochs(&mut self, records: Vec<EpochRecord>) {
        if !self.is_member() {
            self.reseat();
        }
        // The chain may be waiting here for newcomers, who need the snapshot that our restart has lost.
        if self.cx.chain.is_boundary(self.ledger().tip()) {
            self.snapshots.on_tip(&mut self.cx, self.blocks.ledger());
        }
        let mut end = None;
        for record in records {
            match record {
                EpochRecord::Change(change) => self.blocks.executor.restore_change(&mut self.cx, change),
                EpochRecord::End(proof) => end = Some(Box::new(Arc::unwrap_or_clone(proof))),
                EpochRecord::Proof(_) => {}
            }
        }
        self.boundary.restore_end(end.clone());
        end.into_iter().for_each(|proof| self.activate(proof.boundary, Some(proof)));
        self.note_epochs();
    }

    /// Begins the epoch after the final `boundary` block. There is no `proof` if we know of that block only through a snapshot or
    /// a later epoch's descendant.
    pub(super) fn activate(&mut self, boundary: Header, proof: Option<Box<EndProof>>) {
        let chain = self.cx.chain.clone();
        chain.on_final(&boundary);
        let Some(next) = chain.epoch_after(boundary.slot).filter(|it| it.number > self.active_epoch()) else {
            return;
        };
        let (block, first_slot, committee) = (boundary.id(&chain.id()), next.first_slot(), &next.committee);
        self.boundary.log_epochs(&mut self.cx);
        // All that we sign in the new epoch waits for a sync that comes after this.
        proof
            .iter()
            .for_each(|it| self.cx.effects.write(Record::Epoch(EpochRecord::End(Arc::new((**it).clone())))));
        self.cx.effects.end_epoch();
        self.blocks.executor.on_ended(&mut self.cx, block);
        if let Some(proof) = proof {
            if proof.suffix.is_none() {
                self.prove(proof.finality.clone(), Warrant::Tied);
            }
            self.boundary.on_ended(&mut self.cx, view!(self), proof, committee.leader(first_slot));
        }

        let mut log = log_of(&self.crossing.log, next.number);
        log.led = log.led.max(first_slot - 1);
        for signing in log.signing.iter_mut() {
            (signing.led, signing.witness_from) =
                (signing.led.max(first_slot - 1), signing.witness_from.max(first_slot));
        }
        self.cx.timing = crate::policy::Timing::of(&next.rules);
        let spread = self.cx.timing.tick.mul_f32(self.cx.rng.random());
        let epoch = Epoch::new(&self.cx, committee, first_slot, block, &log, spread);
        // One who comes only after the retirement has no late votes to count.
        let has_retired = self.cx.is_retired(self.first_slot());
        let previous = std::mem::replace(&mut self.epoch, epoch).consensus;
        self.crossing.previous = (!has_retired).then_some((previous, self.cx.now));
        self.reseat();
        self.blocks.begin_epoch(&mut self.cx, committee, (boundary.slot, first_slot));
        self.forwarder.begin_epoch(committee, &next.rules);
        self.barrier.begin_epoch();
        self.cx.effects.note(Note::Activated(next.number));
        let joined = self.lifecycle.cross(&mut self.cx, (committee, first_slot), &log);
        self.mind_copy();
        joined.into_iter().for_each(|joined| self.on_joined(joined));
        self.take_up_certificates();

        self.next_tick = self.cx.now;
        self.epoch.leader.expect_transfers(&self.cx, view!(self));
        for (from, message) in std::mem::take(&mut self.crossing.early) {
            self.sort_message(from, message);
            self.route();
        }
    }
}
