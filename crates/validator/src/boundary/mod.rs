//! Spreads approved proposals, epoch changes and the proofs of both a change and an end. `docs/design/epochs.md` has the argument.

mod check;
mod download;
mod intents;
mod lineage;
mod message;
mod peaks;
mod rivals;

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewater_chain::{
    ApprovedProposal, BlockId, BlockKind, Chain, EndProof, EpochChange, EpochNumber, EpochRecord, Hash,
    Header, Height, HistoryPeaks, Record, Slot, ValidatorId, epoch_of,
};
use tidewater_rotor::Budget;

pub use self::check::{EpochCheck, EpochChecked};
use self::check::{Finding, Task};
use self::download::Downloads;
use self::intents::Intents;
pub use self::intents::{IntentStage, IntentStanding, Wishes};
use self::lineage::Lineage;
pub use self::message::{Document, EpochMessage};
use self::peaks::PeaksQuery;
use self::rivals::Rivals;
use crate::consensus::collectors::{self, Round};
use crate::context::Context;
use crate::view::View;
use crate::{Halt, Job, Message, Time};

/// The datagrams a second that one peer, and that all together, can have us send.
const TO_ONE_PER_S: u64 = 400;
const TO_ALL_PER_S: u64 = 10_000;

/// A status or an end's proof counts as so many, for peers who are behind show it in all that they send.
const HINT_COST: usize = 40;

/// We offer a proposal to a few peers this often, and announce it only when we have held it this long, so that voters have it.
const OFFER_INTERVAL: Duration = Duration::from_millis(800);

/// What the other components need to know.
pub(crate) enum Output {
    /// A reconfiguration block may announce this.
    Change(Arc<EpochChange>),
    /// This is proven.
    End(Box<EndProof>),
    /// This peer sent something forged.
    Forger(ValidatorId),
    /// These have.
    Forgers(Vec<ValidatorId>),
    Halt(Halt),
}

/// An approved proposal that could end the latest epoch.
struct Held {
    approved: Arc<ApprovedProposal>,
    hash: Hash,
    since: Time,
    next_offer: Time,
}

pub(crate) struct Boundary {
    proposal: Option<Held>,
    /// The proof of the latest end, if we have it.
    end: Option<Box<EndProof>>,
    is_checking_end: bool,
    /// The latest epoch whose proof is in our log.
    logged: EpochNumber,
    /// If there is a trusted hash.
    lineage: Option<Lineage>,
    /// The hash of the epoch that a succession would end, of which a peer has told and no trusted hash vouches.
    succeeded: Option<Hash>,
    downloads: Downloads,
    rivals: Rivals,
    intents: Intents,
    peaks: Option<PeaksQuery>,
    to_one: Budget,
    to_all: Budget,
}

/// Questions.
impl Boundary {
    pub(crate) fn new(log: &[EpochRecord], trusted: Option<Hash>) -> Self {
        Self {
            proposal: None,
            end: None,
            is_checking_end: false,
            logged: EpochRecord::latest_proven(log),
            lineage: trusted.map(Lineage::of),
            succeeded: None,
            downloads: Downloads::default(),
            rivals: Rivals::default(),
            intents: Intents::default(),
            peaks: None,
            to_one: Budget::new(TO_ONE_PER_S),
            to_all: Budget::new(TO_ALL_PER_S),
        }
    }

    /// Whether a peer has told of a succession to our latest epoch. Anyone can forge one.
    pub(crate) fn has_heard_of_succession(&self, chain: &Chain) -> bool {
        self.succeeded == Some(chain.latest_epoch().hash)
    }

    pub(crate) fn intents(&self) -> Vec<IntentStanding> {
        self.intents.standings()
    }

    /// What we would announce as leader, in a child of `parent`.
    pub(crate) fn change_after(&self, cx: &Context, view: View, parent: &Header) -> Option<EpochChange> {
        let held = self.proposal.as_ref().filter(|it| cx.now >= it.since + OFFER_INTERVAL)?;
        held.change_in(&cx.chain, view, parent.id(&cx.chain.id()), parent.slot + 1, parent.height + 1)
    }
}

impl Held {
    /// What a block in `slot` on `parent` would announce. There is nothing if that needs a root of history that we lack.
    fn change_in(
        &self,
        chain: &Chain,
        view: View,
        parent: BlockId,
        slot: Slot,
        height: Height,
    ) -> Option<EpochChange> {
        let (epoch, proposal) = (chain.epoch(epoch_of(slot))?, &self.approved.proposal);
        (proposal.previous == epoch.hash && height <= proposal.expires).then_some(())?;
        let history = match epoch.rules.commits_to_history() {
            true => view.blocks.executor.history_to(parent)?,
            false => HistoryPeaks::default(),
        };
        Some(EpochChange::new(chain, epoch.number, height, (*self.approved).clone(), &history))
    }
}

/// Events.
impl Boundary {
    pub(crate) fn restore_end(&mut self, end: Option<Box<EndProof>>) {
        self.end = end;
    }

    /// Our operator's proposal takes the place of any other.
    pub(crate) fn on_posted(&mut self, cx: &mut Context, approved: Box<ApprovedProposal>) {
        check(cx, cx.me, Task::Posted(approved));
    }

    pub(crate) fn on_wishes(&mut self, wishes: Wishes) {
        self.intents.on_wishes(wishes);
    }

    pub(crate) fn on_restart(&mut self, peer: ValidatorId) {
        self.intents.on_restart(peer);
    }

    /// To be called on every tick.
    pub(crate) fn pursue_intents(&mut self, cx: &mut Context, view: View, is_voting: bool) {
        self.intents.tick(cx, view, &mut self.downloads, (is_voting, self.proposal.is_some()));
    }

    /// Has the `dissenters` prove the epochs that they have named. To be called on every tick.
    pub(crate) fn seek_rivals(&mut self, cx: &mut Context, dissenters: &[(ValidatorId, EpochNumber)]) {
        self.rivals.tick(cx, dissenters);
    }

    /// `peer` has said something of another `epoch` than the `active` one.
    pub(crate) fn on_other_epoch(
        &mut self,
        cx: &mut Context,
        peer: ValidatorId,
        epoch: u64,
        active: EpochNumber,
    ) {
        match self.end.clone().filter(|end| end.epoch() == epoch) {
            Some(end) => self.hint(cx, peer, EpochMessage::End(end)),
            None => self.hint(cx, peer, status(cx, active)),
        }
    }

    /// Finds out whether `peer` knows of later epochs.
    pub(crate) fn ask(&mut self, cx: &mut Context, peer: ValidatorId, active: EpochNumber) {
        self.hint(cx, peer, status(cx, active));
    }

    pub(crate) fn on_message(
        &mut self,
        cx: &mut Context,
        view: View,
        from: ValidatorId,
        message: EpochMessage,
    ) {
        let (ours, known) = (active(view), cx.chain.latest_epoch().number);
        if let Some(lineage) = self.lineage.as_mut().filter(|it| !it.is_whole(&cx.chain)) {
            match message {
                EpochMessage::Status { known, .. } => lineage.on_status(from, known),
                EpochMessage::Part { document, index, parts, bytes } => {
                    if let Some(bytes) = self.downloads.on_part(cx, (document, from), (index, parts), bytes)
                        && lineage.on_proof(&cx.chain, from, &bytes)
                    {
                        self.ask_for_lineage(cx, from, ours);
                    }
                }
                _ => {}
            }
            return;
        }
        // Even from a banned peer, for its ban may be for a proof that did not follow from a forged epoch of ours.
        if let &EpochMessage::Part { document, index, parts, ref bytes } = &message
            && let Some(proof) = self.rivals.on_part(cx, (document, from), (index, parts), bytes)
        {
            check(cx, from, Task::Fetched(document, proof));
        }
        match message {
            EpochMessage::Want { document, from: first } => self.serve(cx, view, from, document, first),
            EpochMessage::Status { known: theirs, hash, active } => {
                let end = self.end.clone().filter(|it| (active.into()..theirs.into()).contains(&it.epoch()));
                let is_behind = theirs < known || (theirs == known && active > ours);
                let answers =
                    end.map(EpochMessage::End).into_iter().chain(is_behind.then(|| status(cx, ours)));
                let answers = Vec::from_iter(answers.map(Message::Epoch));
                self.send(cx, from, answers, 0);
                if theirs > known && !view.peers.is_banned(from) {
                    // Liars can be the first to speak every time, and then send slowly. So they choose one source at most.
                    let document = Document::Proof(known + 1);
                    let source = if self.downloads.has_begun(document) {
                        view.peers.draw_likely(cx, 1).pop()
                    } else {
                        Some(from)
                    };
                    source.into_iter().for_each(|peer| self.downloads.begin(cx, document, peer));
                } else if theirs == ours + 1
                    && cx.chain.epoch(theirs.into()).is_some_and(|it| it.hash != hash)
                    && !view.peers.is_banned(from)
                {
                    self.downloads.begin(cx, Document::Proof(theirs), from);
                }
            }
            _ if view.peers.is_banned(from) => {}
            EpochMessage::End(proof) if proof.epoch() >= known.into() => self.ask(cx, from, ours),
            EpochMessage::End(proof) if proof.epoch() >= ours.into() && !self.is_checking_end => {
                self.is_checking_end = true;
                check(cx, from, Task::End(proof));
            }
            EpochMessage::Offer(hash) if self.proposal.is_none() && ours == known => {
                self.downloads.begin(cx, Document::Proposal(hash), from);
            }
            EpochMessage::Intents { epoch, intents, has_history } => {
                self.intents.on_word(cx, from, epoch, intents, has_history);
            }
            EpochMessage::Approval { proposal, signature } => {
                self.intents.on_approval(from, proposal, *signature)
            }
            EpochMessage::WantPeaks(height) if self.may_send(cx.now, from) => {
                let answer = view.blocks.executor.history.peaks_at(height).map(EpochMessage::Peaks);
                self.send(cx, from, Vec::from_iter(answer.map(Message::Epoch)), HINT_COST);
            }
            EpochMessage::End(_)
            | EpochMessage::Offer(_)
            | EpochMessage::WantPeaks(_)
            | EpochMessage::Peaks(_) => {}
            EpochMessage::Part { document, index, parts, bytes } => {
                if let Some(bytes) = self.downloads.on_part(cx, (document, from), (index, parts), bytes) {
                    check(cx, from, Task::Fetched(document, bytes));
                }
            }
        }
    }

    pub(crate) fn on_checked(
        &mut self,
        cx: &mut Context,
        view: View,
        checked: EpochChecked,
    ) -> Option<Output> {
        let EpochChecked { from, finding } = checked;
        match finding {
            Finding::Proposal(approved) if from == cx.me || self.proposal.is_none() => {
                self.hold(cx, approved)
            }
            Finding::Intent(id, changes) => self.intents.on_changes(cx, id, changes),
            Finding::Sum(proposal, approved, forgers) => {
                self.intents.on_summed(cx.now, proposal, &forgers);
                if let Some(approved) = approved.filter(|_| self.proposal.is_none()) {
                    self.hold(cx, approved);
                }
                return Some(Output::Forgers(forgers));
            }
            Finding::Change(change) => return Some(Output::Change(change)),
            Finding::Epoch(epoch)
                if self.lineage.as_ref().is_some_and(|it| it.rules_out(epoch.number, epoch.hash)) =>
            {
                return Some(Output::Forger(from));
            }
            Finding::Epoch(epoch)
                if epoch.succeeds().is_some()
                    && !self.lineage.as_ref().is_some_and(|it| it.vouches_for(epoch.number, epoch.hash)) =>
            {
                self.succeeded = epoch.proof.map(|it| it.change.approved.proposal.previous);
            }
            Finding::Epoch(epoch)
                if self.rivals.is_dissenter(from)
                    && rivalry(&cx.chain, epoch.number, epoch.hash).is_some() =>
            {
                return Some(Output::Halt(Halt::Disputed(from)));
            }
            // Keys that have retired may have leaked since, and must not be able to stop us.
            Finding::Epoch(epoch) if epoch.number > begun(cx, view) => {
                let (number, hash) = (epoch.number, epoch.hash);
                if cx.chain.add_epoch(*epoch) == Ok(true) {
                    self.send(cx, from, vec![Message::Epoch(status(cx, active(view)))], 0);
                }
                return rivalry(&cx.chain, number, hash).map(Output::Halt);
            }
            Finding::NewEpoch(number) if number > begun(cx, view) => {
                return Some(Output::Halt(Halt::NewProtocol(number)));
            }
            Finding::NewChange(hash) => {
                let held = view.blocks.held();
                let mut proven =
                    held.final_headers(view.ledger().tip()).chain(held.final_suffix().map(|it| it.0));
                let header = proven.find(|it| it.kind() != BlockKind::Ordinary && it.register == hash)?;
                return Some(Output::Halt(Halt::NewProtocol(epoch_of(header.slot) as EpochNumber + 1)));
            }
            Finding::End(proof) => {
                self.is_checking_end = false;
                return Some(proof.map_or(Output::Forger(from), Output::End));
            }
            Finding::Forged if from != cx.me => return Some(Output::Forger(from)),
            Finding::Proposal(_)
            | Finding::Epoch(_)
            | Finding::NewEpoch(_)
            | Finding::Forged
            | Finding::Unusable => {}
        }
        None
    }

    fn hold(&mut self, cx: &Context, approved: Arc<ApprovedProposal>) {
        let hash = approved.proposal.hash(&cx.chain.id());
        // Anyone can post an approved proposal again and again, which must not put off its announcement.
        let (since, next_offer) =
            self.proposal.as_ref().map_or((cx.now, cx.now), |it| (it.since, it.next_offer));
        self.proposal = Some(Held { approved, hash, since, next_offer });
    }

    /// Logs the epochs that the chain has learnt of, by whatever way, and says whether there were any.
    pub(crate) fn log_epochs(&mut self, cx: &mut Context) -> bool {
        let before = self.logged;
        while let Some(proof) = cx.chain.epoch(u64::from(self.logged) + 1).and_then(|it| it.proof.clone()) {
            self.logged += 1;
            cx.effects.write(Record::Epoch(EpochRecord::Proof(proof)));
        }
        self.logged > before
    }

    /// Keeps the proof for those who are still in the epoch that it ends, and sends it to a few and to the first `leader`.
    pub(crate) fn on_ended(
        &mut self,
        cx: &mut Context,
        view: View,
        proof: Box<EndProof>,
        leader: ValidatorId,
    ) {
        let is_asked = !cx.has_collectors(view.committee())
            || collectors::include_us(cx, proof.boundary.slot, Round::First);
        let to = view.peers.with_gossip(cx, Vec::from_iter(is_asked.then_some(leader)));
        cx.effects.send_all(to, vec![Message::Epoch(EpochMessage::End(proof.clone()))]);
        self.end = Some(proof);
    }

    /// The change that `header` announces, if it is of the proposal that we hold. Otherwise it is fetched, first from the leader.
    pub(crate) fn find_change(
        &mut self,
        cx: &mut Context,
        view: View,
        header: &Header,
    ) -> Option<EpochChange> {
        let document = Document::Change(header.register);
        if !self.downloads.lacks_source(cx, document) {
            return None;
        }
        let ours = self
            .proposal
            .as_ref()
            .and_then(|it| it.change_in(&cx.chain, view, header.parent, header.slot, header.height));
        let ours = ours.filter(|it| it.hash(&cx.chain.id()) == header.register);
        let leader = Some(cx.chain.leader(header.slot))
            .filter(|&it| it != cx.me && !view.peers.is_banned(it) && !self.downloads.has_begun(document));
        if ours.is_none()
            && let Some(peer) = leader.or_else(|| view.peers.draw_likely(cx, 1).pop())
        {
            self.downloads.begin(cx, document, peer);
        }
        ours
    }

    /// To be called on every tick.
    pub(crate) fn tick(&mut self, cx: &mut Context, view: View) {
        let (latest, height) = (cx.chain.latest_epoch(), view.ledger().tip().height);
        self.proposal.take_if(|it| {
            it.approved.proposal.previous != latest.hash || it.approved.proposal.expires <= height
        });
        if let Some(held) = self.proposal.as_mut().filter(|it| cx.now >= it.next_offer) {
            held.next_offer = cx.now + cx.spaced(OFFER_INTERVAL);
            let to = view.peers.with_gossip(cx, Vec::new());
            cx.effects.send_all(to, vec![Message::Epoch(EpochMessage::Offer(held.hash))]);
        }
        if let Some(lineage) = self.lineage.as_mut().filter(|it| cx.now >= it.next_ask) {
            lineage.next_ask = cx.now + cx.timing.retry;
            // Not by stake, for retired keys may have most of that.
            let peers = view.peers.roster().ids().filter(|&it| it != cx.me);
            if !lineage.is_reached(&cx.chain)
                && let Some(peer) = peers.choose(&mut cx.rng)
            {
                self.ask_for_lineage(cx, peer, active(view));
            }
        }
        self.downloads.tick(cx, |document| match document {
            Document::Proposal(_) => self.proposal.is_none(),
            Document::Change(hash) => {
                view.blocks.held().announcements.awaited().any(|it| it.register == hash)
            }
            Document::Proof(number) => number > active(view),
            Document::Intent(id) => self.intents.lacks(&id),
        });
    }

    /// Asks for the peaks of history while we lack them. To be called on every tick. Only one who `is_current` asks, or the
    /// members that it knows could have retired.
    pub(crate) fn seek_peaks(&mut self, cx: &mut Context, view: View, is_current: bool) {
        let is_wanted = is_current
            && cx.chain.latest_epoch().rules.commits_to_history()
            && !view.blocks.executor.history.is_known();
        self.peaks.take_if(|it| !is_wanted || it.is_stale(view));
        if is_wanted {
            self.peaks.get_or_insert_with(|| PeaksQuery::new(cx, view)).tick(cx, view);
        }
    }

    /// Says whether these `peaks` are the true ones, and then logs them.
    pub(crate) fn on_peaks(
        &mut self,
        cx: &mut Context,
        view: View,
        from: ValidatorId,
        peaks: &HistoryPeaks,
    ) -> bool {
        let answered = self.peaks.take_if(|it| it.on_answer(view, from, peaks));
        answered.inspect(|_| cx.effects.write(Record::History(peaks.clone()))).is_some()
    }

    fn ask_for_lineage(&mut self, cx: &mut Context, peer: ValidatorId, active: EpochNumber) {
        match self.lineage.as_mut().and_then(|it| it.next_of(&cx.chain, peer)) {
            Some(number) => self.downloads.begin(cx, Document::Proof(number), peer),
            None => self.ask(cx, peer, active),
        }
    }

    fn serve(&mut self, cx: &mut Context, view: View, peer: ValidatorId, document: Document, first: u32) {
        if !self.may_send(cx.now, peer) {
            return;
        }
        let bytes = match document {
            Document::Proposal(hash) => {
                self.proposal.as_ref().filter(|it| it.hash == hash).map(|it| borsh::to_vec(&it.approved))
            }
            Document::Change(hash) => {
                view.blocks.held().announcements.change(&cx.chain, hash).map(borsh::to_vec)
            }
            Document::Proof(number) => {
                cx.chain.epoch(number.into()).and_then(|it| it.proof.as_ref()).map(borsh::to_vec)
            }
            Document::Intent(id) => self.intents.changes(&id).map(borsh::to_vec),
        };
        let bytes = bytes.and_then(Result::ok).unwrap_or_default();
        // Encoding a long document for the sake of its last part must not be free.
        self.send(cx, peer, download::parts(document, &bytes, first), 1 + bytes.len() / 20_000);
    }

    fn hint(&mut self, cx: &mut Context, peer: ValidatorId, message: EpochMessage) {
        if self.to_one.allows(cx.now, peer) {
            self.send(cx, peer, vec![Message::Epoch(message)], HINT_COST);
        }
    }

    /// A peer may run a second ahead of its budget, so that hints leave room for what they lead it to ask.
    fn may_send(&self, now: Time, peer: ValidatorId) -> bool {
        self.to_one.allows(now + Duration::from_secs(1), peer) && self.to_all.allows(now, 0)
    }

    fn send(&mut self, cx: &mut Context, peer: ValidatorId, messages: Vec<Message>, surcharge: usize) {
        if self.may_send(cx.now, peer) {
            self.to_one.charge(cx.now, peer, messages.len() + surcharge);
            self.to_all.charge(cx.now, 0, messages.len());
            cx.effects.send_all(crate::Recipients::One(peer), messages);
        }
    }
}

/// Why we must stop, if a change with this `hash` is proven and we know of another to that `epoch`.
pub fn rivalry(chain: &Chain, epoch: EpochNumber, hash: Hash) -> Option<Halt> {
    let ours = chain.epoch(epoch.into())?.hash;
    (ours != hash).then_some(Halt::RivalChanges(epoch, [ours, hash]))
}

fn active(view: View) -> EpochNumber {
    epoch_of(view.votor().first_slot()) as EpochNumber
}

/// The latest epoch that has begun, here or elsewhere.
fn begun(cx: &Context, view: View) -> EpochNumber {
    active(view).max(cx.chain.begun().number)
}

fn status(cx: &Context, active: EpochNumber) -> EpochMessage {
    let latest = cx.chain.latest_epoch();
    EpochMessage::Status { known: latest.number, hash: latest.hash, active }
}

fn check(cx: &mut Context, from: ValidatorId, task: Task) {
    cx.effects.run(Job::Epoch(Box::new(EpochCheck { from, task })));
}
