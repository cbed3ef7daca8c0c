//! What validators on old disks have forgotten, who could have told them, and which of them therefore count as Byzantine
//! (`docs/design/restarts.md`): those that an operator's blunder has made to resume, though no answer showed them a lost vote.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_chain::{
    Certificate, Chain, Claim, Committee, Recovered, Slot, Stake, ValidatorId, Vote, Window,
};
use tidewater_validator::{Hello, Message, Status, Time, Validator, Welcome};

use super::{Verdict, require};
use crate::disk::{Disk, Mishap};
use crate::paths::Paths;
use crate::plan::Plan;

/// How far behind its window a validator keeps the votes of slots that are not final.
const VOTES_KEPT_SLOTS: Slot = 64;

/// One validator since its last start.
#[derive(Default)]
struct Life {
    /// How many starts of any validator there had been, with this one.
    start: u64,
    /// The votes of forgetful validators that have reached it, each with how many starts there had then been.
    heard: BTreeMap<(ValidatorId, Vote), u64>,
    /// Its votes that its log should have, and lacks.
    lost: Vec<Vote>,
    /// The first slot of the last window that it had begun, if its log lacks that.
    lost_window: Option<Slot>,
    nonce: Option<u128>,
    /// The answers of peers that held one of those.
    telling: Vec<(ValidatorId, Welcome)>,
    told_by: Option<ValidatorId>,
}

pub(super) struct Memory<'a> {
    plan: &'a Plan,
    chain: Arc<Chain>,
    starts: u64,
    lives: Vec<Life>,
    /// The last window that each has begun to lead, in any of its lives.
    led: Vec<Slot>,
    had_old_disk: BTreeSet<ValidatorId>,
    /// Those that have found their log to be old and passed no fence since, each with how long the log then was.
    found_old: BTreeMap<ValidatorId, usize>,
    /// Those whose old disks were falsely confirmed, or came with anchors as old, and that have passed no fence since.
    misled: BTreeSet<ValidatorId>,
    excused: BTreeSet<ValidatorId>,
}

impl<'a> Memory<'a> {
    pub(super) fn new(plan: &'a Plan, chain: Arc<Chain>) -> Self {
        let (had_old_disk, found_old, misled, excused) = Default::default();
        Self {
            plan,
            chain,
            starts: 0,
            lives: plan.stakes.iter().map(|_| Life::default()).collect(),
            led: vec![0; plan.stakes.len()],
            had_old_disk,
            found_old,
            misled,
            excused,
        }
    }

    pub(super) fn is_excused(&self, id: ValidatorId) -> bool {
        self.excused.contains(&id)
    }

    /// The stake that counts as Byzantine.
    pub(super) fn suspect_stake(&self, committee: &Committee) -> Stake {
        self.suspects().map(|&id| committee.stake(id)).sum()
    }

    pub(super) fn suspects(&self) -> impl Iterator<Item = &ValidatorId> {
        self.plan.byzantine.iter().chain(&self.excused)
    }

    pub(super) fn on_start(
        &mut self,
        id: ValidatorId,
        mishap: Option<Mishap>,
        tip: Slot,
        log: &Recovered,
        cast: impl Iterator<Item = Vote>,
    ) {
        self.had_old_disk.extend((mishap == Some(Mishap::Old)).then_some(id));
        if mishap == Some(Mishap::Old) {
            self.found_old.remove(&id);
        }
        let vouched_for =
            |vote: &Vote| vote.slot() > tip && log.fence.is_some_and(|fence| vote.slot() >= fence);
        let lost =
            cast.filter(vouched_for).filter(|&vote| !log.votes.iter().any(|it| binds_as(it.vote, vote)));
        let lost_window = Some(self.led[usize::from(id)]).filter(|&led| led > log.led);
        self.starts += 1;
        self.lives[usize::from(id)] =
            Life { start: self.starts, lost: lost.collect(), lost_window, ..Life::default() };
        log.certificates.iter().for_each(|certificate| self.on_certified(id, certificate));
    }

    pub(super) fn on_crash(&mut self, id: ValidatorId) {
        self.lives[usize::from(id)].heard.clear();
    }

    /// A power cut may take a finding with it, but only with all that was written from then on.
    pub(super) fn on_power_cut(&mut self, id: ValidatorId, disk: &Disk) {
        self.found_old.retain(|&finder, &mut length| finder != id || length <= disk.len());
    }

    pub(super) fn on_leading(&mut self, id: ValidatorId, slot: Slot) {
        self.led[usize::from(id)] = self.led[usize::from(id)].max(slot);
    }

    pub(super) fn on_found_old(&mut self, id: ValidatorId, disk: &Disk) -> Verdict {
        require!(self.had_old_disk.contains(&id), "old disk", "{id} is talked out of trusting its sound log");
        self.found_old.insert(id, disk.len());
        Ok(())
    }

    pub(super) fn on_misled(&mut self, id: ValidatorId) {
        self.misled.insert(id);
    }

    pub(super) fn on_fence(&mut self, id: ValidatorId) {
        self.misled.remove(&id);
        self.found_old.remove(&id);
    }

    pub(super) fn on_send(&mut self, sender: &Validator, to: &[ValidatorId], message: &Message) {
        let id = sender.id();
        match (message, to) {
            (Message::Hello(hello), _) if **hello != Hello::for_barrier(hello.nonce) => {
                self.lives[usize::from(id)].nonce = Some(hello.nonce)
            }
            (Message::Welcome(welcome), &[asker]) => {
                let Status { finalized_slot, window, .. } = sender.status(Time::ZERO);
                let kept_from = window.first().saturating_sub(VOTES_KEPT_SLOTS).max(finalized_slot + 1);
                let holds = |vote: &Vote| {
                    vote.slot() >= kept_from
                        && self.lives[usize::from(id)].heard.contains_key(&(asker, *vote))
                };
                if self.lives[usize::from(asker)].lost.iter().any(holds) {
                    self.lives[usize::from(asker)].telling.push((id, (**welcome).clone()));
                }
            }
            _ => {}
        }
    }

    pub(super) fn on_delivery(&mut self, to: ValidatorId, from: ValidatorId, message: &Message) {
        let life = &mut self.lives[usize::from(to)];
        match message {
            Message::Votes(votes) => votes.iter().for_each(|signed| self.hear(to, from, signed.vote)),
            Message::Welcome(welcome)
                if life.nonce == Some(welcome.nonce)
                    && life.telling.contains(&(from, (**welcome).clone())) =>
            {
                life.told_by = Some(from);
            }
            _ => {}
        }
    }

    /// A notar-fallback certificate is left out, for it gives way to a better one, which may have other signers.
    pub(super) fn on_certified(&mut self, id: ValidatorId, certificate: &Certificate) {
        let committee = self.chain.committee(certificate.claim.slot()).clone();
        for (vote, part) in
            certificate.parts().filter(|_| !matches!(certificate.claim, Claim::NotarFallback(_)))
        {
            committee
                .ids_of(&part.signers)
                .filter(|&signer| signer != id)
                .for_each(|signer| self.hear(id, signer, vote));
        }
    }

    fn hear(&mut self, hearer: ValidatorId, voter: ValidatorId, vote: Vote) {
        if self.plan.forgetful.contains(&voter) {
            self.lives[usize::from(hearer)].heard.entry((voter, vote)).or_insert(self.starts);
        }
    }

    /// `id` trusts its log, and votes from slot `first` on.
    pub(super) fn on_resumed(&mut self, id: ValidatorId, first: Slot, paths: &mut Paths) -> Verdict {
        let Life { start, told_by, lost, lost_window, .. } = &self.lives[usize::from(id)];
        require!(
            !self.found_old.contains_key(&id),
            "old disk",
            "{id} trusts a log that it has found to be old"
        );
        require!(
            told_by.is_none(),
            "old disk",
            "{id} trusts its log, though {told_by:?} held one of {lost:?}"
        );
        let lost = Vec::from_iter(lost.iter().copied().filter(|vote| vote.slot() >= first));
        if !self.misled.contains(&id) {
            require!(lost.is_empty(), "old disk", "{id} trusts a log that lacks {lost:?}");
            return Ok(());
        }
        let holds =
            |life: &Life| lost.iter().any(|&vote| life.heard.get(&(id, vote)).is_some_and(|at| at < start));
        let holders =
            Vec::from_iter((0..).zip(&self.lives).filter(|(_, life)| holds(life)).map(|(holder, _)| holder));
        require!(
            self.plan.total() - self.plan.stake_of(&holders) > self.plan.under(60),
            "old disk",
            "{id} trusts its log, though {holders:?} have all along held some of {lost:?}"
        );
        // Every witness begins the chain's first window, so losing that excuses only one who takes part in it again.
        if !lost.is_empty() || lost_window.is_some_and(|slot| slot > 1 || Window::of(first) == Window(1)) {
            paths.reach("old disk: trusted by a blunder, and excused");
            self.excused.insert(id);
        }
        Ok(())
    }
}

/// Whether the two votes rule out the same others.
fn binds_as(one: Vote, other: Vote) -> bool {
    one == other
        || matches!((one, other), (Vote::NotarFallback(a), Vote::NotarFallback(b)) if a.slot == b.slot)
}
