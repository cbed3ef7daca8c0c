//! A roll call: what each validator says that it holds of one volume.
//!
//! Links are authenticated, and each validator counts for itself, so a word needs no signature. And it is of the present,
//! as no certificate from the day of coding could be. Each committee's stake is counted by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_chain::{
    Committee, Epoch, EpochNumber, Hash, Height, Stake, ValidatorId, ValidatorSet, quorum,
};
use tidewater_rotor::{Time, Urn};

use crate::audit::Auditor;
use crate::context::{Context, Terms};
use crate::layout::{Adoptions, Layout};
use crate::policy::{
    ANSWERING_PERCENT, HOLDING_PERCENT, LEAST_ADOPTING_PERCENT, LEAST_HEARD_PERCENT, RESPITE, TIMEOUT,
};
use crate::poll::{Poll, calling_time, percent};
use crate::run::Source;
use crate::silence::{outlasts_alone, outlasts_losses};
use crate::{Finding, Message, Run, ShareId, Volume, Word, volume_blocks};

/// The shards that we must add to our file of a volume.
#[derive(Clone)]
pub(crate) struct Debt {
    pub(crate) shards: BTreeSet<ShareId>,
    /// Whether the file then has all that others rely on. Otherwise too few have answered to tell.
    pub(crate) is_all: bool,
}

impl Debt {
    fn none(is_all: bool) -> Self {
        Self { shards: BTreeSet::new(), is_all }
    }
}

pub(crate) struct Roll {
    layout: Arc<Layout>,
    /// Each word comes with the epoch for which its sender holds all the shares that are due to it, if it does.
    poll: Poll<(Word, Option<EpochNumber>)>,
    /// Paces the requests for audits.
    audit: Poll<()>,
    pub(crate) audit_began_at: Option<Time>,
    /// What each has found by reading its share, after when it said so, and the extra shards that it has read.
    findings: BTreeMap<ValidatorId, (Time, Finding, Vec<Run>)>,
    /// The extra shards that each has named with a word.
    extras: BTreeMap<ValidatorId, Vec<Run>>,
    /// The blocks of those who hold only some.
    remnants: BTreeMap<ValidatorId, u64>,
}

impl Roll {
    pub(crate) fn new(terms: &Terms, volume: Volume) -> Self {
        let (poll, audit, findings, extras, remnants) = Default::default();
        Self { layout: terms.layout(volume), poll, audit, audit_began_at: None, findings, extras, remnants }
    }

    /// Whether all have been called, and have had time to answer.
    pub(crate) fn has_gone_round(&self) -> bool {
        self.poll.has_gone_round()
    }

    /// Whether the last who was called has had time to answer.
    pub(crate) fn has_waited(&self, now: Time) -> bool {
        self.poll.has_waited(now)
    }

    /// How many more volumes end before all have answered and read, so that their rolls must be called alongside. None if this one
    /// has not been enough, for those who lack a share go by which one we keep calling for.
    pub(crate) fn volumes_alongside(&self, terms: &Terms) -> Volume {
        let lasts = terms.chain.present_rules().time_of(volume_blocks(&terms.chain));
        if self.has_gone_round() {
            0
        } else {
            (2 * calling_time(terms) + TIMEOUT).div_duration_f64(lasts) as Volume
        }
    }

    /// Calls the next few, if it is time.
    pub(crate) fn call(&mut self, cx: &mut Context, volume: Volume) {
        self.layout = cx.terms.layout(volume);
        self.poll.call(cx, self.layout.roster().ids(), &Message::Call(volume));
    }

    pub(crate) fn on_word(&mut self, from: ValidatorId, word: Word, covers: Option<EpochNumber>) {
        if self.layout.roster().contains(from) {
            self.poll.on_answer(from, (word, covers));
        }
    }

    pub(crate) fn on_audited(&mut self, now: Time, from: ValidatorId, finding: Finding, extras: &[Run]) {
        self.findings.insert(from, (now, finding, self.credible(from, extras)));
    }

    pub(crate) fn on_extras(&mut self, from: ValidatorId, extras: &[Run]) {
        let extras = self.credible(from, extras);
        // It may have read its file before it had these.
        if self.findings.get(&from).is_some_and(|it| it.2 != extras) {
            self.findings.remove(&from);
        }
        self.extras.insert(from, extras);
    }

    /// Twice the shards that `peer`'s stake stands for in any committee that keeps them.
    fn most_extras(&self, peer: ValidatorId) -> usize {
        let shards = if self.layout.code.has_shards() { self.layout.code.shares() } else { 0 };
        let part = |of: &Committee| (u128::from(of.stake(peer)) * shards as u128).div_ceil(of.total().into());
        2 * self.layout.keepers.iter().map(|(_, it)| part(it)).max().unwrap_or(0) as usize
    }

    /// The first so many of the shards in these `runs`, if they exist.
    fn credible(&self, peer: ValidatorId, runs: &[Run]) -> Vec<Run> {
        let named = runs.iter().flat_map(|it| it.shares()).take(self.most_extras(peer));
        Run::covering(named.filter(|&it| usize::from(it) < self.layout.code.shares()))
    }

    fn extras_of(&self, peer: ValidatorId) -> &[Run] {
        self.extras.get(&peer).map_or(&[], Vec::as_slice)
    }

    /// Each peer with each run of extra shards that it has named.
    pub(crate) fn extras(&self) -> impl Iterator<Item = Source> {
        self.extras.iter().flat_map(|(&peer, runs)| runs.iter().map(move |&run| (peer, run)))
    }

    /// Whether these `holders`, each with its extra shards, make up for another copy. Extras count only if there are `adoptions`.
    fn are_enough<'a>(
        &self,
        adoptions: &Adoptions,
        holders: impl Iterator<Item = (ValidatorId, &'a [Run])>,
    ) -> bool {
        let holders = BTreeMap::from_iter(holders);
        let part = percent(self.layout.latest().1, holders.keys().copied());
        part >= HOLDING_PERCENT
            || (!adoptions.is_empty()
                && part >= LEAST_ADOPTING_PERCENT
                && outlasts_losses(&self.layout, adoptions, &holders))
    }

    /// The shards that we must add to the ones that are `held` in our file, or `None` until enough have answered to tell.
    ///
    /// There are none if 80% holds its own, if we have adopted and the volume could be dropped as it is, or if no honest peer has
    /// adopted for it. The caller may be `sure` that one has.
    ///
    /// Otherwise they are our part of the absent members' shards, and as many that nobody else has. Those are
    /// the same, unless others were absent when the rest adopted theirs.
    ///
    /// If more are absent than can be excused, the blocks went on the word of some of them. Nothing tells which shards those have, so
    /// we take only a stopgap.
    pub(crate) fn owed(
        &self,
        cx: &Context,
        (ours, held): (Finding, &BTreeSet<ShareId>),
        is_sure: bool,
    ) -> Option<Debt> {
        let (layout, me, committee) = (&self.layout, cx.terms.me, self.layout.latest().1);
        let claimants = ValidatorSet::from_iter(self.claimants(cx.terms, ours));
        if percent(committee, claimants.iter()) >= HOLDING_PERCENT {
            return Some(Debt::none(true));
        }
        let heard = ValidatorSet::from_iter(self.those(|_| true).chain([me]));
        (self.poll.has_waited(cx.now) && self.most(self.those(|_| true).chain([me])) >= LEAST_HEARD_PERCENT)
            .then_some(())?;
        let present = if percent(committee, heard.iter()) < HOLDING_PERCENT { &heard } else { &claimants };
        let adoptions = layout.share_out(&committee.ids().filter(|&it| !present.contains(it)).collect());
        let own = Vec::from_iter(held.difference(&layout.shares_of(me)).copied());
        let (count, own, part) =
            (own.len(), Run::covering(own), adoptions.get(&me).cloned().unwrap_or_default());
        let holders = claimants.iter().map(|id| (id, if id == me { &own[..] } else { self.extras_of(id) }));
        let adopters = self.extras().map(|it| it.0).filter(|&it| it != me && claimants.contains(it));
        let adopters = BTreeSet::from_iter(adopters);
        if !is_sure && self.most(adopters.iter().copied()) < quorum::SOME_HONEST {
            // Those who have adopted nothing come on top of any who let the blocks go on adopted shards.
            let others = claimants.iter().filter(|&it| it != me && !adopters.contains(&it));
            let others = others.map(|it| committee.stake(it)).sum();
            let is_needless = committee.reaches(others, HOLDING_PERCENT - LEAST_ADOPTING_PERCENT);
            return Some(Debt::none(is_needless || outlasts_alone(committee, me)));
        }
        let is_all = percent(committee, present.iter()) >= LEAST_ADOPTING_PERCENT;
        if count >= self.most_extras(me)
            || (count >= part.len() && (!is_all || self.are_enough(&adoptions, holders)))
        {
            return Some(Debt::none(is_all));
        }
        let table = layout.table(0);
        let due = table.iter().copied().filter(|it| present.contains(it.0));
        let had = due.chain(self.extras().filter(|it| adopters.contains(&it.0)));
        let had = BTreeSet::from_iter(had.flat_map(|it| it.1.shares()));
        // From our own part on, so that two who do this at once take different ones.
        let (first, end) = (part.first().copied().unwrap_or(0), layout.code.shares() as ShareId);
        let mut unheld = Vec::from_iter((first..end).chain(0..first).filter(|it| !had.contains(it)));
        unheld.sort_by_key(|it| !held.contains(it));
        unheld.truncate(part.len());
        Some(Debt { shards: part.into_iter().filter(|_| is_all).chain(unheld).collect(), is_all })
    }

    /// Whether those who name this `digest` would decode, if they have all that they may.
    pub(crate) fn claims_enough_shards(&self, digest: Hash) -> bool {
        let holders = ValidatorSet::from_iter(self.those(|word| word.share == Some(digest)));
        let runs = self.layout.sources().chain(self.extras()).filter(|it| holders.contains(it.0));
        self.layout.code.has_shards()
            && BTreeSet::from_iter(runs.flat_map(|it| it.1.shares())).len() >= self.layout.code.needed()
    }

    pub(crate) fn on_remnants(&mut self, from: ValidatorId, blocks: u64) {
        self.remnants.insert(from, blocks);
    }

    /// The peers whose word passes `test`.
    pub(crate) fn those(
        &self,
        test: impl Fn(&Word) -> bool + Clone,
    ) -> impl Iterator<Item = ValidatorId> + Clone {
        self.poll.answers().filter(move |(_, (word, _))| test(word)).map(|(peer, _)| peer)
    }

    /// The same, to be drawn by stake.
    pub(crate) fn urn(&self, test: impl Fn(&Word) -> bool + Clone) -> Urn {
        self.by_stake(self.those(test))
    }

    /// The same, and those who hold the block at `height` among their remnants.
    pub(crate) fn urn_for(&self, terms: &Terms, height: Height, test: impl Fn(&Word) -> bool) -> Urn {
        let place = height - terms.heights(terms.volume_of(height)).start();
        let has_it = |peer| self.remnants.get(&peer).is_some_and(|blocks| blocks >> place & 1 == 1);
        self.by_stake(
            self.poll.answers().filter(|(peer, (word, _))| test(word) || has_it(*peer)).map(|it| it.0),
        )
    }

    fn by_stake(&self, peers: impl Iterator<Item = ValidatorId>) -> Urn {
        peers.map(|peer| (peer, self.layout.roster().stake(peer))).filter(|it| it.1 > 0).collect()
    }

    /// The greatest part that `validators` are of any committee that keeps the volume, in percent.
    pub(crate) fn most(&self, validators: impl Iterator<Item = ValidatorId> + Clone) -> u64 {
        self.layout.keepers.iter().map(|(_, it)| percent(it, validators.clone())).max().unwrap_or(0)
    }

    /// Ourselves, and those who claim the same as `ours`.
    fn claimants(&self, terms: &Terms, ours: Finding) -> impl Iterator<Item = ValidatorId> {
        let peers = self.poll.answers().filter(move |(_, word)| Finding::claimed(**word) == Some(ours));
        peers.map(|(peer, _)| peer).chain([terms.me])
    }

    /// Whether so much of the latest committee claims the same as `ours` that an [audit](Self::audit) may succeed.
    pub(crate) fn is_claimed(&self, terms: &Terms, ours: Finding) -> bool {
        self.are_enough(
            &self.layout.adoptions,
            self.claimants(terms, ours).map(|id| (id, self.extras_of(id))),
        )
    }

    /// Says whether as much has just read its shares, so that other copies may go. Until then it asks those who have not.
    pub(crate) fn audit(
        &mut self,
        cx: &mut Context,
        auditor: &mut Auditor,
        volume: Volume,
        ours: Finding,
    ) -> bool {
        if !self.is_claimed(cx.terms, ours) {
            self.end_audit();
            return false;
        }
        self.audit_began_at.get_or_insert(cx.now);
        self.findings.retain(|_, (at, finding, _)| cx.now < *at + RESPITE && *finding == ours);
        let (read, unread): (Vec<_>, Vec<_>) =
            self.claimants(cx.terms, ours).partition(|id| self.findings.contains_key(id));
        let is_ours_read = read.contains(&cx.terms.me);
        let read = read.into_iter().map(|id| (id, &self.findings[&id].2[..]));
        if is_ours_read && self.are_enough(&self.layout.adoptions, read) {
            return true;
        }
        if !is_ours_read {
            auditor.ask(cx.terms.me, volume);
        }
        self.audit.call(cx, unread.into_iter(), &Message::Audit(volume));
        false
    }

    /// How much of the latest committee has come as far as is asked so far: to claim its share, and then to read it.
    pub(crate) fn percent_shown(&self, terms: &Terms, ours: Option<Finding>) -> u64 {
        let committee = self.layout.latest().1;
        match ours {
            Some(ours) if self.is_claimed(terms, ours) => percent(committee, self.findings.keys().copied()),
            Some(ours) => percent(committee, self.claimants(terms, ours)),
            None => percent(committee, self.those(|word| word.share.is_some())),
        }
    }

    pub(crate) fn end_audit(&mut self) {
        self.findings.clear();
        self.audit_began_at = None;
    }

    /// Whether all have had time to answer, and as many have as always must. A former committee's keys may have leaked.
    pub(crate) fn has_heard_most(&self, cx: &Context) -> bool {
        let (heard, present) = (self.those(|_| true).chain([cx.terms.me]), self.present(cx.terms));
        let mut committees = self.layout.keepers.iter().filter(|it| it.0 >= present);
        self.poll.has_waited(cx.now)
            && committees.any(|(_, it)| percent(it, heard.clone()) >= ANSWERING_PERCENT)
    }

    /// The last epoch among the keepers' that is known to have begun.
    fn present(&self, terms: &Terms) -> EpochNumber {
        terms.era().present.max(terms.chain.begun().number).min(self.layout.latest().0)
    }

    /// Whether the honest may have too few shares to decode. It takes their own word, so being cut off among liars is not enough.
    pub(crate) fn shows_loss(&self, cx: &Context) -> bool {
        self.has_heard_most(cx) && self.percent_covered() < ANSWERING_PERCENT
    }

    /// How much of the latest committee says that it holds all that is due to it there. A file alone says nothing of which shares
    /// are in it: a former committee may have deleted its own, and a new one may not have copied them.
    pub(crate) fn percent_covered(&self) -> u64 {
        let (epoch, committee) = self.layout.latest();
        let covers = |word| Finding::claimed(word).is_some_and(|it| it.epoch == epoch);
        percent(committee, self.poll.answers().filter(|it| covers(*it.1)).map(|it| it.0))
    }

    /// The most that has any file of the volume, in any committee that keeps it.
    pub(crate) fn percent_with_files(&self) -> u64 {
        self.most(self.those(|word| word.share.is_some()))
    }

    /// The epochs whose committees to go by, the latest first, for as long as none has decided.
    ///
    /// Leavers are heard only when all committees that have begun since have answered.
    pub(crate) fn believed<'a>(&self, terms: &'a Terms) -> impl Iterator<Item = &'a Epoch> {
        let (me, present, mut is_open) = (terms.me, self.present(terms), true);
        self.layout.keepers.iter().map_while(move |(epoch, committee)| {
            let answered = percent(committee, self.those(|_| true).chain([me]));
            std::mem::replace(&mut is_open, *epoch > present || answered >= ANSWERING_PERCENT)
                .then(|| terms.chain.epoch((*epoch).into()))?
        })
    }

    /// The digest that the most stake of such a committee names, if that must include an honest validator, and its epoch.
    pub(crate) fn attested<'a>(&self, terms: &'a Terms) -> Option<(Hash, &'a Epoch)> {
        self.believed(terms).find_map(|epoch| {
            let (committee, mut tally) = (&epoch.committee, BTreeMap::<Hash, Stake>::new());
            for (peer, (word, _)) in self.poll.answers() {
                word.share.inspect(|&digest| *tally.entry(digest).or_default() += committee.stake(peer));
            }
            let (digest, stake) = tally.into_iter().max_by_key(|&(_, stake)| stake)?;
            committee.reaches(stake, quorum::SOME_HONEST).then_some((digest, epoch))
        })
    }
}
