//! Which validators have forgotten their votes in one of the two ways that count as Byzantine (`docs/restarts.md`):
//!
//! 1. An old disk that was trusted in a stall, when no peer that answered held any of its lost votes.
//! 2. Any lost disk, while those that lie and those that have forgotten hold over a fifth of the stake together.

use std::collections::BTreeSet;

use tidewater_chain::{Recovered, Slot, Stake, ValidatorId, Vote};
use tidewater_validator::{Message, Time, Validator, Welcome};

use super::{Verdict, require};
use crate::sim::disk::Mishap;
use crate::sim::plan::Plan;

/// One validator since its last start.
#[derive(Default)]
struct Life {
    /// The votes of forgetful validators that have reached it.
    heard: BTreeSet<(ValidatorId, Vote)>,
    /// Its votes that its log should have, and lacks.
    lost: Vec<Vote>,
    nonce: Option<u128>,
    /// The answers of peers that held one of those.
    telling: Vec<(ValidatorId, Welcome)>,
    told_by: Option<ValidatorId>,
}

pub(super) struct Memory<'a> {
    plan: &'a Plan,
    lives: Vec<Life>,
    forgot: BTreeSet<ValidatorId>,
    had_old_disk: BTreeSet<ValidatorId>,
    excused: BTreeSet<ValidatorId>,
}

impl<'a> Memory<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let (forgot, had_old_disk, excused) = Default::default();
        Self {
            plan,
            lives: plan.stakes.iter().map(|_| Life::default()).collect(),
            forgot,
            had_old_disk,
            excused,
        }
    }

    pub(super) fn is_excused(&self, id: ValidatorId) -> bool {
        self.excused.contains(&id)
    }

    /// The stake that counts as Byzantine.
    pub(super) fn suspect_stake(&self) -> Stake {
        self.plan.stake_of(self.plan.byzantine.iter().chain(&self.excused))
    }

    pub(super) fn on_start(
        &mut self,
        id: ValidatorId,
        mishap: Option<Mishap>,
        tip: Slot,
        log: &Recovered,
        cast: impl Iterator<Item = Vote>,
    ) {
        self.forgot.extend(mishap.map(|_| id));
        self.had_old_disk.extend((mishap == Some(Mishap::Old)).then_some(id));
        let vouched_for =
            |vote: &Vote| vote.slot() > tip && log.fence.is_some_and(|fence| vote.slot() >= fence);
        let lost =
            cast.filter(vouched_for).filter(|&vote| log.votes.iter().all(|logged| logged.vote != vote));
        self.lives[usize::from(id)] = Life { lost: lost.collect(), ..Life::default() };
    }

    pub(super) fn on_send(&mut self, sender: &Validator, to: &[ValidatorId], message: &Message) {
        let id = sender.id();
        match (message, to) {
            (Message::Hello(hello), _) => self.lives[usize::from(id)].nonce = Some(hello.nonce),
            (Message::Welcome(welcome), &[asker]) => {
                let finalized = sender.status(Time::ZERO).finalized_slot;
                let holds = |vote: &Vote| {
                    vote.slot() > finalized && self.lives[usize::from(id)].heard.contains(&(asker, *vote))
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
            Message::Votes(votes) if self.plan.forgetful.contains(&from) => {
                life.heard.extend(votes.iter().map(|signed| (from, signed.vote)));
            }
            Message::Welcome(welcome)
                if life.nonce == Some(welcome.nonce)
                    && life.telling.contains(&(from, (**welcome).clone())) =>
            {
                life.told_by = Some(from);
            }
            _ => {}
        }
    }

    /// `id` begins to vote, either `from_log` or beyond a fence.
    pub(super) fn on_voting(&mut self, id: ValidatorId, from_log: bool) -> Verdict {
        let Life { told_by, lost, .. } = &self.lives[usize::from(id)];
        require!(
            !from_log || told_by.is_none(),
            "old disk",
            "{id} trusts its log, though {told_by:?} held one of {lost:?}"
        );
        let outnumbered =
            self.plan.stake_of(self.plan.byzantine.iter().chain(&self.forgot)) > self.plan.total() / 5;
        if (from_log && self.had_old_disk.contains(&id)) || (outnumbered && self.forgot.contains(&id)) {
            self.excused.insert(id);
        }
        Ok(())
    }
}
