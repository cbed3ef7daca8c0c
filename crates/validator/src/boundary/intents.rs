//! Turns operators' intents into an approved proposal. `docs/design/epochs.md` has the argument.
//!
//! Each member tells the others what its operator intends. That is not signed, and binds nobody. Only one who has heard enough
//! of the stake say the same signs, and sends that to one member in each window, who sums. Nothing here is ever answered, so
//! liars cannot make anyone send more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{
    Approval, Change, Committee, EpochNumber, Hash, Height, Intent, IntentError, MAX_INTENTS, Preview,
    Proposal, Stake, ValidatorId, ValidatorSet, VoteSignature, Window, quorum,
};

use super::check::Task;
use super::download::Downloads;
use super::{Document, EpochMessage};
use crate::context::Context;
use crate::rota::Rota;
use crate::view::View;
use crate::{Message, Recipients, Time};

/// We tell one peer in this time, and no peer more often than once in the next.
const TELL_INTERVAL: Duration = Duration::from_millis(50);
const SHORTEST_ROUND: Duration = Duration::from_secs(1);

/// What a peer has said counts for so many rounds.
const ROUNDS_KEPT: u32 = 4;

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// The least time from the end of one sum to the next. Forged approvals make one slow, and can come a few at a time.
const SUM_REST: Duration = Duration::from_secs(2);

/// Approvals go to the leader of the window so far ahead. That is a draw by stake on which all agree, of one that is not busy yet.
const SUMMER_WINDOWS_AHEAD: u64 = 4;

/// While some of the stake is not ready for a protocol, the rest waits for so many activation delays: 23 hours by default.
const STRAGGLERS_DELAYS: Height = 200;

/// What an operator wants of the chain.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Wishes {
    /// Its intents, whose proofs of possession have been checked.
    pub intents: Arc<[Intent]>,
    /// Whether the chain is to take the latest protocol that this build knows, once enough of the stake is ready.
    pub takes_upgrades: bool,
    /// Whether no intent is to bring that protocol either.
    pub withholds_upgrade: bool,
    /// Whether the latest committee has yet to take the archive over, so that no upgrade should stop a former member.
    pub is_handing_over: bool,
    /// Whether former members may still hold shares that we need, so that no new key should get the index of one.
    pub needs_leavers: bool,
}

/// How far an intent has come, as this validator sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum IntentStage {
    /// Too little of the stake has said it.
    Gathering,
    /// Enough is ready for a protocol. The others, and followers and clients, are given so many more blocks.
    Grace(Height),
    /// It waits until 40% of the stake has the history of blocks.
    History,
    /// It would stop a leaver who may still be handing over, or give away its index.
    HandOver,
    /// An earlier change has yet to take effect.
    EarlierChange,
    /// Enough of the stake has said it, and those who have now sign.
    Signing,
    /// We cannot sign it, but it may still take effect.
    Unsigned(IntentError),
    /// Nothing more can come of our operator's word.
    Ended(IntentError),
}

/// An intent of our operator's, or of a fifth of the stake.
#[derive(Debug, Clone)]
pub struct IntentStanding {
    /// Its [`Intent::id`].
    pub id: Hash,
    /// What it says.
    pub intent: Arc<Intent>,
    /// Whether we say it too.
    pub is_ours: bool,
    /// How far it has come.
    pub stage: IntentStage,
    /// The members who are not known to say it.
    pub missing: Vec<ValidatorId>,
    /// The stake that says it, and the total.
    pub present: (Stake, Stake),
    /// The same in the committee that it would make.
    pub coming: (Stake, Stake),
}

/// What a peer has last told us.
struct Word {
    at: Time,
    intents: Vec<Hash>,
    has_history: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Operator,
    /// This build knows a later protocol, and the operator does not withhold it.
    Build,
    Peers,
}

/// An intent, in the latest epoch and the present lease.
struct Matter {
    standing: IntentStanding,
    origin: Origin,
    draft: Option<Draft>,
}

struct Draft {
    proposal: Proposal,
    hash: Hash,
    preview: Preview,
    reuses_an_index: bool,
    may_stop_leavers: bool,
    /// The first from each member, and ours once we have signed. One that has proved forged leaves a gap.
    approvals: BTreeMap<ValidatorId, Option<VoteSignature>>,
    has_news: bool,
}

/// For how many blocks we have seen 80% of the stake ready for the upgrade, and all of it.
#[derive(Default)]
struct Readiness {
    most: Height,
    all: Height,
}

#[derive(Default)]
pub(super) struct Intents {
    wishes: Wishes,
    /// The epoch and the lease that the matters are drafted for.
    drafted: (EpochNumber, Height),
    are_wishes_new: bool,
    matters: BTreeMap<Hash, Matter>,
    words: BTreeMap<ValidatorId, Word>,
    /// Those that a fifth of the stake says, and so someone honest.
    widespread: BTreeSet<Hash>,
    readiness: Readiness,
    rota: Rota,
    /// We go on telling for a while with nothing to say, so that a withdrawal is heard.
    tells_until: Time,
    next_review: Time,
    reviewed_height: Height,
    sent_in: Option<Window>,
    is_summing: bool,
    next_sum: Time,
}

impl Matter {
    fn new(cx: &Context, height: Height, intent: Arc<Intent>, origin: Origin, is_withheld: bool) -> Self {
        let draft = intent.proposal(&cx.chain, height).and_then(|(proposal, preview)| {
            if is_withheld && origin != Origin::Peers && preview.is_upgrade(&cx.chain) {
                return Err(IntentError::Withheld);
            }
            let mut given = preview.coming.ids().filter(|&id| !preview.present.contains(id));
            let reuses_an_index = given.any(|id| cx.chain.epochs().any(|it| it.committee.contains(id)));
            let hash = proposal.hash(&cx.chain.id());
            let (may_stop_leavers, approvals) = (preview.may_stop_leavers(&cx.chain), BTreeMap::new());
            Ok(Draft {
                proposal,
                hash,
                preview,
                reuses_an_index,
                may_stop_leavers,
                approvals,
                has_news: false,
            })
        });
        let stage = match draft.as_ref().err().cloned() {
            None => IntentStage::Gathering,
            Some(why) if origin != Origin::Peers && why.is_final(height) => IntentStage::Ended(why),
            Some(why) => IntentStage::Unsigned(why),
        };
        let standing = IntentStanding {
            id: intent.id(),
            intent,
            is_ours: origin != Origin::Peers,
            stage,
            missing: Vec::new(),
            present: (0, cx.chain.latest_epoch().committee.total()),
            coming: (0, draft.as_ref().map_or(0, |it| it.preview.coming.total())),
        };
        Self { standing, origin, draft: draft.ok() }
    }

    fn is_said(&self) -> bool {
        self.standing.is_ours && self.draft.is_some()
    }
}

impl Draft {
    fn take(&mut self, from: ValidatorId, signature: VoteSignature) {
        self.has_news |= !self.approvals.contains_key(&from);
        self.approvals.entry(from).or_insert(Some(signature));
    }

    /// The approvals to be summed, if they would be enough.
    fn enough(&self) -> Option<Vec<Approval>> {
        let Preview { present, coming, .. } = &self.preview;
        let signed = || self.approvals.iter().filter_map(|(&id, &signature)| Some((id, signature?)));
        let reaches = |of: &Committee| of.reaches(stake_of(of, signed().map(|it| it.0)), quorum::CERTIFICATE);
        let approval = |(id, signature)| {
            Some(Approval { proposal: self.hash, vote_key: present.entry(id)?.vote_key, signature })
        };
        (reaches(present) && reaches(coming)).then(|| signed().filter_map(approval).collect())
    }
}

fn stake_of(committee: &Committee, members: impl Iterator<Item = ValidatorId>) -> Stake {
    members.map(|id| committee.stake(id)).sum()
}

fn round(cx: &Context) -> Duration {
    (TELL_INTERVAL * cx.chain.latest_epoch().committee.size() as u32).max(SHORTEST_ROUND)
}

/// Questions.
impl Intents {
    pub(super) fn standings(&self) -> Vec<IntentStanding> {
        let is_shown = |it: &&Matter| it.standing.is_ours || self.widespread.contains(&it.standing.id);
        self.matters.values().filter(is_shown).map(|it| it.standing.clone()).collect()
    }

    pub(super) fn changes(&self, id: &Hash) -> Option<&Vec<Change>> {
        Some(&self.matters.get(id).filter(|it| it.is_said())?.standing.intent.changes)
    }

    /// What others still intend is theirs, though our operator's word for it has ended.
    pub(super) fn lacks(&self, id: &Hash) -> bool {
        let has_ended = |it: &Matter| matches!(it.standing.stage, IntentStage::Ended(_));
        self.widespread.contains(id) && self.matters.get(id).is_none_or(has_ended)
    }
}

/// Events.
impl Intents {
    pub(super) fn on_wishes(&mut self, wishes: Wishes) {
        if wishes != self.wishes {
            (self.wishes, self.are_wishes_new) = (wishes, true);
        }
    }

    pub(super) fn on_word(
        &mut self,
        cx: &Context,
        from: ValidatorId,
        epoch: EpochNumber,
        intents: Vec<Hash>,
        has_history: bool,
    ) {
        let latest = cx.chain.latest_epoch();
        if intents.is_empty() {
            self.words.remove(&from);
        } else if epoch == latest.number
            && latest.committee.contains(from)
            && intents.len() <= MAX_INTENTS + 1
        {
            self.words.insert(from, Word { at: cx.now, intents, has_history });
        }
    }

    /// It may have started with other wishes, and one that has none says nothing.
    pub(super) fn on_restart(&mut self, peer: ValidatorId) {
        self.words.remove(&peer);
    }

    pub(super) fn on_approval(&mut self, from: ValidatorId, proposal: Hash, signature: VoteSignature) {
        let mut drafts = self.matters.values_mut().filter_map(|it| it.draft.as_mut());
        if let Some(draft) = drafts.find(|it| it.hash == proposal && it.preview.present.contains(from)) {
            draft.take(from, signature);
        }
    }

    /// Takes what others intend, for our operator to read. It has no `changes` if only a later build can decode them.
    pub(super) fn on_changes(&mut self, cx: &Context, id: Hash, changes: Vec<Change>) {
        if self.lacks(&id) {
            let intent = Arc::new(Intent::of_changes(&cx.chain, changes));
            let mut matter = Matter::new(cx, self.reviewed_height, intent, Origin::Peers, false);
            matter.standing.id = id;
            self.matters.insert(id, matter);
            self.next_review = cx.now;
        }
    }

    pub(super) fn on_summed(&mut self, now: Time, proposal: Hash, forgers: &[ValidatorId]) {
        (self.is_summing, self.next_sum) = (false, now + SUM_REST);
        for draft in self.matters.values_mut().filter_map(|it| it.draft.as_mut()) {
            if draft.hash == proposal {
                draft.approvals.extend(forgers.iter().map(|&id| (id, None)));
            }
        }
    }

    /// To be called on every tick. Only one that `is_voting` says or signs anything, and there is nothing to sign or to sum for
    /// one that `holds_a_proposal`.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        view: View,
        downloads: &mut Downloads,
        (is_voting, holds_a_proposal): (bool, bool),
    ) {
        let (latest, height) = (cx.chain.latest_epoch().number, view.ledger().tip().height);
        let terms = (latest, Intent::lease_at(height));
        if std::mem::take(&mut self.are_wishes_new) || self.drafted != terms {
            if std::mem::replace(&mut self.drafted, terms).0 != latest {
                self.words.clear();
                self.widespread.clear();
            }
            self.draft(cx, height);
        }
        let is_voting = is_voting && view.committee().contains(cx.me);
        if cx.now >= self.next_review {
            self.next_review = cx.now + REVIEW_INTERVAL;
            let passed = height.saturating_sub(std::mem::replace(&mut self.reviewed_height, height));
            self.review(cx, view, downloads, is_voting.then_some(passed));
            if !holds_a_proposal {
                self.sum(cx);
            }
        }
        if is_voting {
            self.tell(cx, view);
            let window = view.votor().ready_window();
            if !holds_a_proposal && self.sent_in.replace(window) != Some(window) {
                self.sign(cx, view, window);
            }
        }
    }

    fn draft(&mut self, cx: &Context, height: Height) {
        let heard = std::mem::take(&mut self.matters).into_values();
        let heard = heard.filter(|it| it.draft.is_some() && self.widespread.contains(&it.standing.id));
        let heard = heard.map(|it| Intent::of_changes(&cx.chain, it.standing.intent.changes.clone()));
        let upgrade = Intent::upgrade(&cx.chain).filter(|_| self.wishes.takes_upgrades);
        let all = (heard.map(|it| (it, Origin::Peers)))
            .chain(upgrade.map(|it| (it, Origin::Build)))
            .chain(self.wishes.intents.iter().map(|it| (it.clone(), Origin::Operator)));
        for (intent, origin) in all {
            let matter = Matter::new(cx, height, Arc::new(intent), origin, self.wishes.withholds_upgrade);
            if matter.draft.is_some() || !self.matters.contains_key(&matter.standing.id) {
                self.matters.insert(matter.standing.id, matter);
            }
        }
        self.next_review = cx.now;
    }

    /// Adds up who says what. So many blocks have `passed` since the last time, if we are voting.
    fn review(&mut self, cx: &mut Context, view: View, downloads: &mut Downloads, passed: Option<Height>) {
        let life = cx.spaced(round(cx) * ROUNDS_KEPT);
        self.words.retain(|_, word| cx.now < word.at + life);
        self.widespread.clear();
        if self.words.is_empty() && self.matters.is_empty() {
            return;
        }
        let committee = cx.chain.latest_epoch().committee.clone();
        let silent = ValidatorSet::from_iter(view.peers.silent(cx, cx.now, false));
        let counts = |id| !silent.contains(id) && !cx.old_links.contains(id) && !view.peers.is_banned(id);
        let ours = passed.map(|_| self.word(cx.now, view));
        let words = self.words.iter().filter(|it| counts(*it.0)).chain(ours.as_ref().map(|it| (&cx.me, it)));
        let (mut sayers, mut history) = (BTreeMap::<Hash, BTreeSet<ValidatorId>>::new(), 0);
        for (&member, word) in words {
            word.intents.iter().for_each(|&id| _ = sayers.entry(id).or_default().insert(member));
            history += if word.has_history { committee.stake(member) } else { 0 };
        }
        for (&id, members) in &sayers {
            if committee.reaches(stake_of(&committee, members.iter().copied()), quorum::SOME_HONEST) {
                self.widespread.insert(id);
                if self.lacks(&id) {
                    let holders = view.peers.trusted().only(|peer| members.contains(&peer));
                    if let Some(peer) = holders.draw(&mut cx.rng, 1).pop() {
                        downloads.begin(cx, Document::Intent(id), peer);
                    }
                }
            }
        }
        let (rules, is_settled) = (cx.chain.latest_epoch().rules, super::active(view) == self.drafted.0);
        for Matter { standing, origin, draft } in self.matters.values_mut() {
            if let IntentStage::Ended(_) = standing.stage {
                continue;
            }
            let members = sayers.remove(&standing.id).unwrap_or_default();
            let present = stake_of(&committee, members.iter().copied());
            standing.present.0 = present;
            standing.missing = committee.ids().filter(|id| !members.contains(id)).collect();
            let Some(Draft { preview, reuses_an_index, may_stop_leavers, .. }) = draft else { continue };
            let coming = stake_of(&preview.coming, members.iter().copied());
            standing.coming.0 = coming;
            // Whoever lacks a protocol stops, and the present committee has yet to reach the boundary.
            let needed =
                if preview.rules.protocol > rules.protocol { quorum::ONE_ROUND } else { quorum::CERTIFICATE };
            let is_enough =
                committee.reaches(present, needed) && preview.coming.reaches(coming, quorum::ONE_ROUND);
            let grace = match *origin == Origin::Build && is_enough {
                // Until then the members who vote are not those who are counted.
                true => self.readiness.grace(
                    passed.filter(|_| is_settled),
                    standing.missing.is_empty(),
                    rules.activation_delay(),
                ),
                false => 0,
            };
            let needs_history = preview.rules.commits_to_history() && !rules.commits_to_history();
            standing.stage = match () {
                () if !is_enough => IntentStage::Gathering,
                () if grace > 0 => IntentStage::Grace(grace),
                () if needs_history && !committee.reaches(history, quorum::SOME_ALIVE) => {
                    IntentStage::History
                }
                () if *reuses_an_index && self.wishes.needs_leavers => IntentStage::HandOver,
                () if *may_stop_leavers && self.wishes.is_handing_over => IntentStage::HandOver,
                () if !is_settled => IntentStage::EarlierChange,
                () => IntentStage::Signing,
            };
        }
    }

    fn word(&self, at: Time, view: View) -> Word {
        let intents = self.matters.iter().filter(|it| it.1.is_said()).map(|it| *it.0).collect();
        Word { at, intents, has_history: view.blocks.executor.history.is_known() }
    }

    fn tell(&mut self, cx: &mut Context, view: View) {
        let (Word { intents, has_history, .. }, round) = (self.word(cx.now, view), round(cx));
        if !intents.is_empty() {
            self.tells_until = cx.now + round * ROUNDS_KEPT;
        } else if cx.now >= self.tells_until {
            return;
        }
        let (epoch, committee) = (self.drafted.0, cx.chain.latest_epoch().committee.clone());
        let mut due = self.rota.due(cx, &committee, round);
        due.retain(|&peer| committee.contains(peer) && !cx.old_links.contains(peer));
        if !due.is_empty() {
            let word = Message::Epoch(EpochMessage::Intents { epoch, intents, has_history });
            cx.effects.send_all(Recipients::Many(due.into()), vec![word]);
        }
    }

    fn sign(&mut self, cx: &mut Context, view: View, window: Window) {
        let ripe = self.matters.values_mut().filter(|it| it.standing.stage == IntentStage::Signing);
        for draft in ripe.filter(|it| it.standing.is_ours).filter_map(|it| it.draft.as_mut()) {
            let signed = draft.approvals.get(&cx.me).copied().flatten();
            let signature =
                signed.unwrap_or_else(|| cx.signer.approve(&cx.chain.id(), &draft.proposal).signature);
            draft.take(cx.me, signature);
            let summer = view.committee().leader(window.plus(SUMMER_WINDOWS_AHEAD).first());
            if summer != cx.me && !cx.old_links.contains(summer) {
                let approval =
                    EpochMessage::Approval { proposal: draft.hash, signature: Box::new(signature) };
                cx.effects.send(summer, Message::Epoch(approval));
            }
        }
    }

    fn sum(&mut self, cx: &mut Context) {
        if self.is_summing || cx.now < self.next_sum {
            return;
        }
        for draft in self.matters.values_mut().filter_map(|it| it.draft.as_mut()) {
            if let Some(approvals) = std::mem::take(&mut draft.has_news).then(|| draft.enough()).flatten() {
                self.is_summing = true;
                return super::check(cx, cx.me, Task::Sum(Box::new(draft.proposal.clone()), approvals));
            }
        }
    }
}

impl Readiness {
    /// Counts the blocks that have `passed` with enough stake ready, and says how many more the upgrade waits for.
    fn grace(&mut self, passed: Option<Height>, are_all_ready: bool, activation_delay: Height) -> Height {
        self.most += passed.unwrap_or(0);
        let for_stragglers = (activation_delay * STRAGGLERS_DELAYS).saturating_sub(self.most);
        if !are_all_ready {
            return for_stragglers;
        }
        self.all += passed.unwrap_or(0);
        activation_delay.saturating_sub(self.all).min(for_stragglers)
    }
}

#[cfg(test)]
mod tests;
