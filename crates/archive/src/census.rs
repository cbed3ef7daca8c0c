//! Finds out for which dropped volumes others count on shards that we have adopted, and may since have lost.
//!
//! A file that was there at the start may be an old copy, and one that was remade has only the shards that are due. So each is
//! **uncounted**, and we are not whole, until peers have been heard about it. One poll settles all the volumes for which under a
//! fifth of the stake has adopted anything, and more than can be excused has not. Each of the others takes a roll call, and perhaps
//! an adoption. One that may rest on adopted shards stays uncounted while more are absent than can be excused.
//!
//! What is counted while over a fifth is silent is counted again when one of those speaks, for it may have known better.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use rand::Rng;
use tidewater_chain::{Committee, Stake, ValidatorId, ValidatorSet, quorum};
use tidewater_rotor::Time;

use crate::context::Context;
use crate::library::Library;
use crate::policy::{HOLDING_PERCENT, LEAST_HEARD_PERCENT, MOST_EXCUSED_PERCENT, PATIENCE, RESPITE};
use crate::poll::{Poll, percent};
use crate::ranges::is_among;
use crate::roll::Debt;
use crate::shelf::Shelf;
use crate::silence::outlasts_alone;
use crate::{Message, ShareId, Volume};

/// What a peer has said of the volumes for which it has adopted shards.
#[derive(Clone)]
enum Report {
    /// It has answered, but not about those.
    Untold,
    /// It is still reading its labels.
    Pending,
    Told(Vec<Range<Volume>>),
}

struct Count {
    began_at: Time,
    poll: Poll<()>,
    reports: BTreeMap<ValidatorId, Report>,
}

impl Count {
    fn those(&self, test: fn(&Report) -> bool) -> impl Iterator<Item = ValidatorId> + Clone {
        self.reports.iter().filter(move |it| test(it.1)).map(|it| *it.0)
    }

    /// The volumes for which the stake that names them `is_enough`, as rising ranges. Those who have not told count for all, if any
    /// `may_have`.
    fn named_by(
        &self,
        committee: &Committee,
        may_have: bool,
        is_enough: impl Fn(Stake) -> bool,
    ) -> Vec<Range<Volume>> {
        let (mut steps, all) = (BTreeMap::from([(0, 0_i128), (Volume::MAX, 0)]), 0..Volume::MAX);
        for (&peer, report) in &self.reports {
            let ranges = match report {
                Report::Told(ranges) => &ranges[..],
                _ if may_have => std::slice::from_ref(&all),
                _ => &[],
            };
            for range in ranges {
                *steps.entry(range.start).or_default() += i128::from(committee.stake(peer));
                *steps.entry(range.end).or_default() -= i128::from(committee.stake(peer));
            }
        }
        let (mut stake, mut named) = (0, Vec::new());
        for ((&start, step), &end) in steps.iter().zip(steps.keys().skip(1)) {
            stake += step;
            named.extend(is_enough(stake as Stake).then_some(start..end));
        }
        named
    }
}

/// What rests on the silence of over a fifth of the stake.
#[derive(Default)]
struct Provisional {
    volumes: BTreeSet<Volume>,
    silent: BTreeSet<ValidatorId>,
    /// Keeps asking after those, who may have nothing to say by themselves.
    poll: Poll<()>,
    /// Those who have spoken since. Each has the volumes counted again only once, or a liar could keep us from being whole.
    returned: BTreeSet<ValidatorId>,
}

impl Provisional {
    /// Notes that `volumes` are judged on the word of those of `committee` who have been `heard`, if they are too few to be final.
    fn note(&mut self, volumes: impl Iterator<Item = Volume>, committee: &Committee, heard: &ValidatorSet) {
        if percent(committee, heard.iter()) < HOLDING_PERCENT {
            self.volumes.extend(volumes);
            self.silent
                .extend(committee.ids().filter(|&it| !heard.contains(it) && !self.returned.contains(&it)));
        }
    }
}

#[derive(Default)]
pub(crate) struct Census {
    provisional: Provisional,
    count: Option<Count>,
    /// While shares are being remade, or rolls called, the next count waits until then.
    count_at: Time,
    /// The volumes whose rolls are yet to be called, each with whether an honest peer has surely adopted for it.
    suspects: VecDeque<(Volume, bool)>,
    /// The shards that we are to adopt for the next few.
    pub(crate) owed: BTreeMap<Volume, Debt>,
}

impl Census {
    /// Takes note of any message from `peer`.
    pub(crate) fn on_heard(&mut self, shelf: &mut Shelf, peer: ValidatorId) {
        if self.provisional.silent.remove(&peer) {
            self.provisional.returned.insert(peer);
            shelf.uncount(std::mem::take(&mut self.provisional.volumes));
            self.begin_afresh();
        }
    }

    fn begin_afresh(&mut self) {
        *self = Self { provisional: std::mem::take(&mut self.provisional), ..Self::default() };
    }

    pub(crate) fn on_standing(&mut self, peer: ValidatorId) {
        self.count.iter_mut().for_each(|it| _ = it.reports.entry(peer).or_insert(Report::Untold));
    }

    pub(crate) fn on_adopted(&mut self, peer: ValidatorId, ranges: Option<&[Range<Volume>]>) {
        // A liar must not count twice for one volume.
        let are_rising =
            |ranges: &&[Range<Volume>]| ranges.iter().flat_map(|it| [it.start, it.end]).is_sorted();
        let report = ranges.filter(are_rising).map_or(Report::Pending, |it| Report::Told(it.to_vec()));
        self.count.iter_mut().for_each(|it| _ = it.reports.insert(peer, report.clone()));
    }

    pub(crate) fn turn(&mut self, cx: &mut Context, library: &mut Library) {
        let shelf = &library.shelf;
        self.owed.retain(|volume, _| shelf.uncounted().contains(volume));
        let is_idle = self.suspects.is_empty() && self.owed.is_empty();
        let is_last = is_idle && shelf.lacking().len() <= 1 && shelf.short().is_empty();
        if shelf.uncounted().is_empty() {
            self.begin_afresh();
        } else if self.count.is_none() && (is_last || cx.now >= self.count_at) {
            self.count = Some(Count { began_at: cx.now, poll: Poll::default(), reports: BTreeMap::new() });
        }
        let (Provisional { silent, poll, .. }, roster) = (&mut self.provisional, cx.terms.roster());
        if !silent.is_empty() {
            poll.call(cx, silent.iter().copied().filter(|&it| roster.contains(it)), &Message::HowFar);
        }
        self.poll(cx, library);
        self.call_rolls(cx, library);
    }

    /// Goes on asking. Once enough have answered, it counts the volumes that they do not name, and suspects the others.
    fn poll(&mut self, cx: &mut Context, library: &mut Library) {
        let Some(count) = &mut self.count else { return };
        let (terms, layout) = (cx.terms, cx.terms.layout(0));
        count.poll.call(cx, layout.roster().ids(), &Message::HowFar);
        // A committee that is only announced need not be running yet.
        let committee = &terms.chain.epoch_at_height(cx.disk.tip()).committee;
        let answered = ValidatorSet::from_iter(count.those(|_| true).chain([terms.me]));
        let heard = percent(committee, answered.iter());
        let least = if cx.now < count.began_at + PATIENCE { HOLDING_PERCENT } else { LEAST_HEARD_PERCENT };
        if !count.poll.has_waited(cx.now)
            || heard < least
            || percent(committee, count.those(|it| matches!(it, Report::Pending))) >= quorum::SOME_HONEST
        {
            return;
        }
        let has_honest = |stake| committee.reaches(stake, quorum::SOME_HONEST);
        let peers: Stake = count.those(|_| true).map(|it| committee.stake(it)).sum();
        // Those who do not name a volume may be the very ones who were excused.
        let is_unrefuted = |stake| {
            !committee.exceeds(peers - stake, MOST_EXCUSED_PERCENT) && !outlasts_alone(committee, terms.me)
        };
        let sure = count.named_by(committee, false, has_honest);
        // A peer that has not told, such as one of release 0.4.0, refutes nothing. It names its shards in a roll call.
        let possible = count.named_by(committee, true, |it| has_honest(it) || is_unrefuted(it));
        self.provisional.note(library.shelf.uncounted().iter().copied(), committee, &answered);
        // Until a hand-over ends, blocks go and stay on shards that were to be handed on, and nobody names those.
        let has_begun = terms.era().present == terms.era().latest;
        library.shelf.count_all_but(|volume, lacks_former| {
            let is_handing_on = has_begun && terms.layout(volume).keepers.len() > 1;
            is_among(&possible, volume) || (is_handing_on && (lacks_former || heard < HOLDING_PERCENT))
        });
        // The volumes are taken up from a new place each time, so that those which cannot be adopted hold up no others.
        self.suspects = library.shelf.uncounted().iter().map(|&it| (it, is_among(&sure, it))).collect();
        self.suspects.rotate_left(cx.rng.random_range(0..=self.suspects.len()));
        (self.count, self.count_at) = (None, cx.now + RESPITE);
    }

    fn call_rolls(&mut self, cx: &mut Context, library: &mut Library) {
        let room = cx.terms.volumes_ahead().max(1).saturating_sub(self.owed.len());
        for (volume, is_sure) in Vec::from_iter(self.suspects.drain(..room.min(self.suspects.len()))) {
            if self.owed.contains_key(&volume) || !library.shelf.uncounted().contains(&volume) {
                continue;
            }
            // One that is lacking now is uncounted again once it has been made.
            let Some(ours) = library.shelf.finding(cx, volume) else {
                if cx.terms.layout(volume).due.is_empty() {
                    library.shelf.count(volume);
                }
                continue;
            };
            let held = library.shelf.held(cx, volume);
            let roll = library.roll(cx, volume);
            let owed = roll.owed(cx, (ours, &held), is_sure);
            if owed.is_some() {
                let heard = roll.those(|_| true).chain([cx.terms.me]).collect();
                self.provisional.note([volume].into_iter(), cx.terms.layout(volume).latest().1, &heard);
            }
            match owed {
                None => self.suspects.push_front((volume, is_sure)),
                Some(debt) => {
                    self.owed.insert(volume, debt);
                    self.settle(&mut library.shelf, volume, &held);
                }
            }
        }
    }

    /// Ends our debt for `volume`, if the shards that are `held` cover it. Unless that was all, the next count takes it up again.
    pub(crate) fn settle(&mut self, shelf: &mut Shelf, volume: Volume, held: &BTreeSet<ShareId>) {
        if let Entry::Occupied(debt) = self.owed.entry(volume)
            && debt.get().shards.is_subset(held)
            && debt.remove().is_all
        {
            shelf.count(volume);
        }
    }
}
