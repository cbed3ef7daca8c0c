//! Promise 3 once blocks are dropped: none goes before enough shares are durable, every answer about one is right, and in
//! the end every validator has its shares and can answer. No share is deleted, and no leaver released, before a later committee has enough.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_archive::{Answer, Code, Counter, Dealer, Question, ShareId, Volume, volume_blocks};
use tidewater_chain::{Block, Epoch, Height, ValidatorId};

use super::{Verdict, require};
use crate::cluster::Cluster;
use crate::disk::Disk;
use crate::paths::Paths;
use crate::plan::Plan;
use crate::{MS, Micros, SECOND};

/// That is every possible loss among ten holders, and the likeliest to hurt among more.
const MOST_LOSSES_TRIED: usize = 1 << 10;

/// A run waits for blocks to be dropped if no validator retains more than this.
const LONGEST_AWAITED_RETENTION: Height = 40;

/// For so long after the healing a block may still be unavailable, as the checker allows too. For so long in a row a validator may be busy.
const RECOVERY: Micros = 10 * SECOND;

pub(crate) struct Archives<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    /// The shares of each volume that each validator has ever had durably, and those in the last file that it wrote.
    held: BTreeMap<(Volume, ValidatorId), [BTreeSet<ShareId>; 2]>,
    dealer: RefCell<Dealer>,
    /// When an archivist last heard from a peer, and when it last did so after a [`Self::silence`].
    heard: BTreeMap<(ValidatorId, ValidatorId), [Micros; 2]>,
    released: BTreeSet<ValidatorId>,
    /// Who has rebuilt something for a client since the healing.
    answered: BTreeSet<ValidatorId>,
    /// Since when each has had no other answer than that.
    busy_since: BTreeMap<ValidatorId, Micros>,
    /// The volumes below this were dropped by some honest validator before the healing.
    dropped: Volume,
    /// Leavers who do not wait for their release have taken the last copy of a block with them.
    has_lost_blocks: bool,
}

impl<'a> Archives<'a> {
    pub(super) fn new(plan: &'a Plan, cluster: &'a Cluster) -> Self {
        let (held, dealer, heard, released, answered, busy_since) = Default::default();
        Self {
            plan,
            cluster,
            held,
            dealer,
            heard,
            released,
            answered,
            busy_since,
            dropped: 0,
            has_lost_blocks: false,
        }
    }

    fn epoch_of(&self, volume: Volume) -> &'a Epoch {
        self.cluster.chain.epoch_at_height(volume * volume_blocks(&self.cluster.chain) + 1)
    }

    /// The shares of `volume` that `id` is to keep in `epoch`.
    fn due(&self, volume: Volume, epoch: &Epoch, id: ValidatorId) -> BTreeSet<ShareId> {
        if self.epoch_of(volume).rules.archives_in_shards() {
            let table = self.dealer.borrow_mut().table(&self.cluster.chain, self.epoch_of(volume), epoch);
            return table.iter().filter(|it| it.0 == id).flat_map(|it| it.1.shares()).collect();
        }
        let stretch = |of: &Epoch, id, scale: &Epoch| {
            let (of, scale) = (&of.committee, u128::from(scale.committee.total()));
            let start: u64 =
                of.ids().filter(|&it| of.member(it) < of.member(id)).map(|it| of.stake(it)).sum();
            u128::from(start) * scale..u128::from(start + of.stake(id)) * scale
        };
        let (coded, ours) = (self.epoch_of(volume), stretch(epoch, id, self.epoch_of(volume)));
        let overlaps = |theirs: Range<u128>| theirs.start.max(ours.start) < theirs.end.min(ours.end);
        coded.committee.ids().filter(|&share| overlaps(stretch(coded, share, epoch))).collect()
    }

    /// Whether 80% of some committee that passes `test` can say that it has all its shares of `volume`.
    fn is_kept(&self, volume: Volume, test: impl Fn(&Epoch) -> bool) -> bool {
        self.is_kept_by(80, volume, test)
    }

    fn is_kept_by(&self, percent: u64, volume: Volume, test: impl Fn(&Epoch) -> bool) -> bool {
        let mut epochs = self.cluster.chain.epochs().skip(self.epoch_of(volume).number as usize);
        epochs.any(|epoch| {
            let has_all = |id| {
                self.held
                    .get(&(volume, id))
                    .is_some_and(|[ever, _]| self.due(volume, epoch, id).is_subset(ever))
            };
            let holders =
                epoch.committee.ids().filter(|&id| self.plan.byzantine.contains(&id) || has_all(id));
            epoch.committee.reaches(holders.map(|id| epoch.committee.stake(id)).sum(), percent) && test(epoch)
        })
    }

    /// Whether the honest have had enough shards of `volume` to outlast the loss of any stake that makes 40% of `epoch`'s with the liars'.
    /// It trusts no table.
    fn outlasts_losses(&self, volume: Volume, Epoch { committee, .. }: &Epoch) -> bool {
        let (liars, honest): (Vec<_>, Vec<_>) =
            committee.ids().partition(|id| self.plan.byzantine.contains(id));
        let ever = |id| Some((committee.stake(id), &self.held.get(&(volume, id))?[0]));
        let mut holders = Vec::from_iter(honest.into_iter().filter_map(ever));
        holders.sort_by_key(|(stake, shards)| Reverse(((shards.len() as u128) << 64) / u128::from(*stake)));
        let lying = liars.into_iter().map(|id| committee.stake(id)).sum::<u64>();
        let (needed, mut tries) = (Code::of(self.epoch_of(volume)).needed(), MOST_LOSSES_TRIED);
        let mut open = vec![(0, lying, BTreeSet::<ShareId>::new())];
        // Depth first, and those go first who have most for their stake.
        while let Some((place, lost, left)) = open.pop().filter(|_| tries > 0) {
            if left.len() >= needed {
                tries -= 1;
                continue;
            }
            let Some(&(stake, shards)) = holders.get(place) else { return false };
            open.push((place + 1, lost, &left | shards));
            open.extend((!committee.exceeds(lost + stake, 40)).then_some((place + 1, lost + stake, left)));
        }
        true
    }

    /// Nobody is excused from storage sooner.
    fn silence(&self) -> Micros {
        self.cluster.chain.long_absence().as_micros() as Micros
    }

    pub(crate) fn on_heard(&mut self, now: Micros, from: ValidatorId, to: ValidatorId) {
        let silence = self.silence();
        let [last, returned] = self.heard.entry((to, from)).or_default();
        *returned = if now >= *last + silence { now } else { *returned };
        *last = now;
    }

    /// Whether over a fifth of `epoch`'s stake has long said nothing to `id`, or had until a moment ago.
    fn may_excuse(&self, now: Micros, id: ValidatorId, Epoch { committee, .. }: &Epoch) -> bool {
        let is_silent = |peer: &ValidatorId| {
            let [last, returned] = self.heard.get(&(id, *peer)).copied().unwrap_or_default();
            *peer != id && (now >= last + self.silence() || (returned > 0 && now < returned + 5 * SECOND))
        };
        committee.exceeds(committee.ids().filter(is_silent).map(|it| committee.stake(it)).sum(), 20)
    }

    /// Under four fifths will do only for shards, and beside stake that is silent. Two thirds must hold them even then.
    fn may_go(&self, (now, id): (Micros, ValidatorId), volume: Volume) -> bool {
        if !self.epoch_of(volume).rules.archives_in_shards() {
            return self.is_kept(volume, |_| true);
        }
        self.is_kept(volume, |epoch| self.outlasts_losses(volume, epoch))
            || self
                .is_kept_by(67, volume, |it| self.may_excuse(now, id, it) && self.outlasts_losses(volume, it))
    }

    pub(crate) fn on_published(
        &mut self,
        id: ValidatorId,
        volume: Volume,
        shares: BTreeSet<ShareId>,
        paths: &mut Paths,
    ) -> Verdict {
        let [ever, last] = self.held.entry((volume, id)).or_default();
        ever.extend(&shares);
        if !std::mem::replace(last, shares.clone()).is_subset(&shares)
            && ![&self.plan.forgetful, &self.plan.byzantine].iter().any(|it| it.contains(&id))
        {
            paths.reach("archive: a surplus share deleted");
            let is_spare = self.is_kept(volume, |epoch| self.due(volume, epoch, id).is_subset(&shares));
            require!(is_spare, "shares first", "{id} keeps only {shares:?} of volume {volume}, too early");
        }
        Ok(())
    }

    pub(crate) fn on_released(&mut self, id: ValidatorId, paths: &mut Paths) -> Verdict {
        if !self.released.insert(id) {
            return Ok(());
        }
        paths.reach("archive: a leaver released");
        let chain = &self.cluster.chain;
        let without =
            chain.epochs().skip_while(|it| !it.committee.contains(id)).find(|it| !it.committee.contains(id));
        let is_free = without.is_some_and(|without| {
            let mut volumes = 0..(without.first_height - 1) / volume_blocks(chain);
            volumes.all(|volume| self.is_kept(volume, |epoch| epoch.number >= without.number))
        });
        require!(is_free, "shares first", "{id} is released before its shares are handed on");
        Ok(())
    }

    /// Whether those who are `running` have too few shares of `volume`, and lack a whole copy of some block.
    fn is_lost(&self, volume: Volume, running: &[(ValidatorId, &Disk)]) -> bool {
        let (coded, blocks) = (self.epoch_of(volume), volume_blocks(&self.cluster.chain));
        let holders = running.iter().filter(|(_, disk)| disk.shelf.has_sound(volume));
        let shares = holders.filter_map(|(_, disk)| disk.shelf.shares.get(&volume)).flatten();
        let shares = BTreeSet::from_iter(shares);
        let decodes = match coded.rules.archives_in_shards() {
            true => shares.len() >= Code::of(coded).needed(),
            false => {
                coded.committee.reaches(shares.into_iter().map(|&it| coded.committee.stake(it)).sum(), 40)
            }
        };
        let is_whole =
            |place| running.iter().any(|(_, disk)| disk.whole_or_left(volume * blocks + place).is_some());
        !decodes && !(1..=blocks).all(is_whole)
    }

    pub(crate) fn has_answered(&self, id: ValidatorId) -> bool {
        self.answered.contains(&id)
    }

    pub(crate) fn on_count(&self, counter: Counter, paths: &mut Paths) {
        match counter {
            Counter::SharesMade => paths.reach("archive: a share made"),
            Counter::SharesRemade => paths.reach("archive: a share remade from peers"),
            Counter::SharesTaken => paths.reach("archive: a share taken from a donor"),
            Counter::SharesGiven => paths.reach("archive: a share made for a peer"),
            Counter::SharesDamaged => paths.reach("archive: a damaged share found"),
            Counter::StripesRebuilt => paths.reach("archive: a stripe rebuilt"),
            Counter::Forgeries => paths.reach("archive: a forgery caught"),
            Counter::SharesInherited => paths.reach("archive: a share copied from its former holder"),
            Counter::BytesInherited
            | Counter::BytesRemade
            | Counter::BlocksFed
            | Counter::BytesServed
            | Counter::Refusals => {}
        }
    }

    pub(super) fn on_dropped(
        &mut self,
        (now, id): (Micros, ValidatorId),
        heights: Range<Height>,
        tip: Height,
    ) -> Verdict {
        let retained = self.plan.retained(id);
        require!(heights.end + retained <= tip + 1, "retained", "{id} drops {heights:?} at height {tip}");
        for volume in BTreeSet::from_iter(heights.map(|it| (it - 1) / volume_blocks(&self.cluster.chain))) {
            let is_kept = self.may_go((now, id), volume);
            require!(is_kept, "shares first", "{id} drops volume {volume}, of which too few hold a share");
        }
        Ok(())
    }

    /// `chain` is the final chain from height 1.
    pub(super) fn on_answer(
        &mut self,
        (now, id): (Micros, ValidatorId),
        (question, answer): (Question, &Answer),
        chain: &[Arc<Block>],
    ) -> Verdict {
        let found = chain.iter().find(|block| match question {
            Question::Proof(height) | Question::Block(height) => block.header().height == height,
            Question::Slot(slot) => block.id().slot >= slot,
            Question::Transfer { id, .. } => block.body().ids().contains(&id),
        });
        let wants_block = matches!(question, Question::Block(_) | Question::Transfer { .. });
        let proves = |proof: &tidewater_chain::FinalityProof| {
            proof.verify(&*self.cluster.verifier).ok() == found.map(|block| block.id()) && found.is_some()
        };
        let is_right = match answer {
            Answer::Busy => {
                let since = *self.busy_since.entry(id).or_insert(now);
                let is_brief = now < since.max(self.plan.heal_at) + RECOVERY;
                require!(
                    is_brief,
                    "archived answers",
                    "{id} has been nothing but busy since {} ms",
                    since / MS
                );
                return Ok(());
            }
            Answer::Unavailable => now < self.plan.heal_at + RECOVERY || self.has_lost_blocks,
            Answer::Absent => found.is_none(),
            Answer::Proof(proof) => !wants_block && proves(proof),
            Answer::Block(block, proof) => wants_block && Some(block) == found && proves(proof),
        };
        require!(is_right, "archived answers", "{id} answers {question:?} with {answer:?}");
        self.busy_since.remove(&id);
        self.answered.extend((now >= self.plan.heal_at && matches!(answer, Answer::Block(..))).then_some(id));
        Ok(())
    }

    /// What the honest validators that are `running` have yet to show before the run may end.
    pub(super) fn owed(&mut self, now: Micros, running: &[(ValidatorId, &Disk)]) -> Option<String> {
        let (blocks, last) = (volume_blocks(&self.cluster.chain), self.cluster.chain.latest_epoch());
        if self.plan.succession.as_ref().is_some_and(|it| it.leavers_stop) && self.plan.stakes.contains(&0) {
            let reached = running.iter().map(|(_, disk)| disk.height()).max().unwrap_or(0);
            self.has_lost_blocks =
                now >= self.plan.heal_at && (0..reached / blocks).any(|it| self.is_lost(it, running));
        }
        (!self.has_lost_blocks).then_some(())?;
        let (members, leavers): (Vec<_>, Vec<_>) =
            running.iter().copied().partition(|(id, _)| self.plan.stake_of([id]) > 0);
        if now <= self.plan.heal_at {
            let dropped = members.iter().map(|(_, disk)| (disk.first() - 1) / blocks);
            self.dropped = dropped.fold(self.dropped, Volume::max);
        }
        let can_drop = self.plan.stake_of(members.iter().map(|(id, _)| id)) > self.plan.under(80);
        if let Some((id, _)) = leavers.iter().find(|(id, _)| can_drop && !self.released.contains(id)) {
            return Some(format!("{id} has not been released"));
        }
        let owed = self.dropped.max(last.first_height.saturating_sub(1) / blocks);
        members.iter().find_map(|&(id, disk)| {
            let is_awaited = self.plan.retained(id) <= LONGEST_AWAITED_RETENTION;
            let is_right = |volume| {
                let (due, held) = (self.due(volume, last, id), disk.shelf.shares.get(&volume));
                held.is_some_and(|held| if can_drop { due == *held } else { due.is_subset(held) })
            };
            let missing =
                (0..owed).find(|&volume| !disk.shelf.files.contains_key(&volume) || !is_right(volume));
            if let Some(volume) = missing.or(disk.shelf.spoiled.first().copied()) {
                let (due, held) = (self.due(volume, last, id), disk.shelf.shares.get(&volume));
                let state = if disk.shelf.has_sound(volume) { "sound" } else { "missing or spoilt" };
                Some(format!("{id} has not made its share of volume {volume}: {due:?} is due, and its file of {held:?} is {state}"))
            } else if can_drop && is_awaited && disk.first() == 1 {
                Some(format!("{id} has dropped no block"))
            } else {
                (disk.first() > 1 && !self.answered.contains(&id))
                    .then(|| format!("{id} has rebuilt no block"))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the oracle takes these answers of one validator, each so many seconds after the healing.
    fn takes(answers: &[(Micros, Answer)]) -> bool {
        let plan = Plan::calm(0, vec![1; 5]);
        let cluster = Cluster::new(&plan);
        let mut archives = Archives::new(&plan, &cluster);
        answers.iter().all(|(second, answer)| {
            archives.on_answer((plan.heal_at + second * SECOND, 0), (Question::Proof(1), answer), &[]).is_ok()
        })
    }

    #[test]
    fn a_validator_may_be_busy_for_under_ten_seconds_in_a_row() {
        assert!(takes(&[(5, Answer::Busy), (14, Answer::Busy)]));
        assert!(!takes(&[(5, Answer::Busy), (14, Answer::Busy), (15, Answer::Busy)]));
        assert!(takes(&[(5, Answer::Busy), (14, Answer::Absent), (15, Answer::Busy), (24, Answer::Busy)]));
    }
}
