//! Watches honest validators from outside, and stops the run at the first broken promise.
//!
//! It sees what they write, send and answer, and keeps its own chain, ledger and tallies. It shares no logic with them.

mod archives;
mod ballots;
mod barriers;
mod conduct;
mod dates;
mod follower;
mod history;
mod memory;
mod orders;
mod progress;
mod snapshots;
mod splits;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tidewater_archive::{Answer, Question};
use tidewater_chain::{
    Address, Batch, Block, Claim, Committee, FinalityProof, Height, Recovered, SLOTS_PER_EPOCH, Slot, Stake,
    ValidatorId, Vote, epoch_of,
};
use tidewater_rotor::Contents;
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Admission, Command, Counter, Job, Message, Note, Time, Validator};

use super::cluster::Cluster;
use super::disk::{Disk, Entry, Mishap};
use super::paths::Paths;
use super::plan::Plan;
use super::{HostId, Micros};
use archives::Archives;
use ballots::Ballots;
use barriers::Barriers;
use conduct::Conduct;
use dates::Dates;
use follower::FollowerDesk;
pub(super) use follower::FollowerOracle;
use history::History;
use memory::Memory;
use orders::Orders;
use progress::Progress;
use snapshots::Snapshots;
use splits::Splits;

/// Why a run ended early.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Stop {
    /// The check that failed, and how.
    Violation(&'static str, String),
    /// The votes were split before the healing, and too little stake has come back to end the stall. All was safe.
    SplitForGood,
}

pub(super) type Verdict<T = ()> = Result<T, Stop>;

/// Fails the named check unless the condition holds.
macro_rules! require {
    ($holds:expr, $check:literal, $($detail:tt)+) => {
        if !$holds {
            return Err($crate::oracle::Stop::Violation($check, format!($($detail)+)));
        }
    };
}
pub(super) use require;

/// What one life of a validator has told its clients.
#[derive(Default)]
struct Desk {
    /// Of its last final block.
    height: Height,
    /// The durable heights of the reliable others at its start, rising.
    others: Vec<(Height, ValidatorId)>,
    /// The epoch in which it catches up, and whether it has.
    epoch: u64,
    has_caught_up: bool,
    executed: BTreeSet<Slot>,
    /// The highest final block that an earlier life announced.
    announced_before: Height,
    serving: bool,
    trails: bool,
}

pub(super) struct Oracle<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    pub(super) paths: Paths,
    pub(super) archives: Archives<'a>,
    history: History,
    proofs: Vec<Vec<FinalityProof>>,
    dates: Dates<'a>,
    ballots: Ballots<'a>,
    barriers: Barriers,
    conduct: Conduct,
    memory: Memory<'a>,
    progress: Progress<'a>,
    desks: Vec<Desk>,
    orders: Orders,
    follower: FollowerDesk,
    splits: Splits,
    snapshots: Snapshots,
}

impl<'a> Oracle<'a> {
    pub(super) fn new(plan: &'a Plan, cluster: &'a Cluster) -> Self {
        Self {
            plan,
            cluster,
            paths: Paths::of(plan),
            archives: Archives::new(plan, cluster),
            history: History::new(cluster),
            proofs: Vec::new(),
            dates: Dates::new(plan, &cluster.chain.genesis().parameters),
            ballots: Ballots::new(plan, cluster.chain.clone()),
            barriers: Barriers::default(),
            conduct: Conduct::new(cluster.chain.clone(), plan.stakes.len()),
            memory: Memory::new(plan, cluster.chain.clone()),
            progress: Progress::new(plan, cluster.chain.clone()),
            desks: plan.stakes.iter().map(|_| Desk::default()).collect(),
            orders: Orders::default(),
            follower: FollowerDesk::default(),
            splits: Splits::default(),
            snapshots: Snapshots::default(),
        }
    }

    /// See [`Progress::committee`].
    pub(super) fn committee(&self) -> &Committee {
        self.progress.committee()
    }

    pub(super) fn is_certified(&self, block: tidewater_chain::BlockId) -> bool {
        self.ballots.is_certified(block)
    }

    pub(super) fn height(&self) -> Height {
        self.history.height()
    }

    /// See [`Progress::frontier`].
    #[cfg(test)]
    pub(super) fn frontier(&self, id: ValidatorId) -> (Slot, Micros) {
        self.progress.frontier(id)
    }

    /// The final chain, from height 1.
    pub(super) fn blocks(&self) -> &[Arc<Block>] {
        self.history.blocks()
    }

    /// Every proof that honest validators have given of each block, from height 1.
    pub(super) fn proofs(&self) -> &[Vec<FinalityProof>] {
        &self.proofs
    }

    /// What watches the follower.
    pub(super) fn of_follower(&mut self) -> FollowerOracle<'_> {
        FollowerOracle {
            desk: &mut self.follower,
            history: &self.history,
            cluster: self.cluster,
            paths: &mut self.paths,
        }
    }

    pub(super) fn balance(&self, address: &Address) -> u64 {
        self.history.balance(address)
    }

    #[cfg(test)]
    pub(super) fn cast_by(&self, id: ValidatorId) -> impl Iterator<Item = tidewater_chain::Vote> {
        self.ballots.cast_by(id)
    }

    pub(super) fn on_issued(&mut self, batch: &Batch) {
        self.history.on_issued(batch);
    }

    /// A client asks for a read barrier. Gives its ticket.
    pub(super) fn on_barrier_asked(&mut self, now: Micros) -> u64 {
        self.barriers.on_asked(now, self.history.height())
    }

    /// `others` are the disks of the honest validators besides it.
    pub(super) fn on_start<'d>(
        &mut self,
        now: Micros,
        validator: &Validator,
        (recovered, mishap): (&Recovered, Option<Mishap>),
        others: impl Iterator<Item = (ValidatorId, &'d Disk)>,
    ) {
        let (id, tip) = (validator.id(), validator.ledger().tip());
        let reliable = others.filter(|(other, _)| !self.plan.forgetful.contains(other));
        let mut heights: Vec<_> = reliable.map(|(other, disk)| (disk.durable_height(), other)).collect();
        heights.sort_unstable();
        let desk = &mut self.desks[usize::from(id)];
        let announced_before = desk.announced_before.max(desk.height);
        *desk = Desk {
            height: tip.height,
            others: heights,
            epoch: epoch_of(tip.slot),
            announced_before,
            ..Desk::default()
        };
        self.conduct.on_start(id, recovered.led);
        self.memory.on_start(id, mishap, tip.slot, recovered, self.ballots.cast_by(id));
        self.progress.on_start(now, id, tip.slot, recovered);
    }

    /// An operator's blunder makes an old disk pass for a sound one.
    pub(super) fn on_misled(&mut self, id: ValidatorId, how: &'static str) {
        self.paths.reach(how);
        self.memory.on_misled(id);
    }

    pub(super) fn on_crash(&mut self, id: ValidatorId) {
        self.orders.forget(id);
        self.progress.on_crash(id);
        self.memory.on_crash(id);
    }

    /// `disk` is what has survived.
    pub(super) fn on_power_cut(&mut self, id: ValidatorId, disk: &Disk) {
        self.on_crash(id);
        self.memory.on_power_cut(id, disk);
    }

    /// A vote counts as cast from the moment that it is durable.
    pub(super) fn on_durable(&mut self, now: Micros, id: ValidatorId, entry: &Entry, disk: &Disk) -> Verdict {
        match entry {
            Entry::Vote(signed) => {
                self.paths.on_vote(signed.vote);
                self.progress.on_vote(now, signed.vote);
                let verdict = self.ballots.cast(now, id, signed.vote, disk, self.memory.suspects());
                self.unless_excused(id, verdict)?;
                self.check_split(signed.vote)?;
            }
            Entry::Block(block) => self.ballots.on_held(block),
            // A crash may come between this and the note of it.
            Entry::Certificate(certificate) => self.check_agreement(certificate.claim)?,
            Entry::Leading(slot) => {
                self.conduct.on_leading(id, *slot);
                self.memory.on_leading(id, *slot);
                self.progress.on_leading(id, *slot);
            }
            Entry::Fence(_) => self.memory.on_fence(id),
            _ => {}
        }
        Ok(())
    }

    fn check_split(&mut self, vote: Vote) -> Verdict {
        if !matches!(vote, Vote::Notar(block) if self.splits.on_notar(block)) {
            return Ok(());
        }
        self.paths.reach("votes: split");
        self.progress.on_split(vote.slot());
        // No witnesses can stop a fifth of the stake.
        if self.has_too_many_liars() {
            Ok(())
        } else {
            self.splits.check_excused(vote.slot(), self.plan.is_schism.then_some(self.plan.heal_at))
        }
    }

    pub(super) fn on_job(&mut self, job: &Job) {
        if let Job::Encode { slot, payload, .. } = job {
            self.orders.on_proposed(*slot, Contents::parse(payload).map_or(0, |it| it.packed.count()));
        }
    }

    /// Only the plan says who is starved.
    pub(super) fn on_resigned(&mut self, now: Micros, host: HostId, slot: Slot, is_timely: bool) {
        if self.plan.was_starved(host, now) {
            self.progress.on_resigned(now, slot, is_timely);
        }
    }

    pub(super) fn on_false_word(&mut self, now: Micros, slot: Slot) {
        self.splits.on_any_word(now, slot);
    }

    pub(super) fn on_delivery(&mut self, to: ValidatorId, from: ValidatorId, message: &Message) {
        self.paths.on_delivery(message);
        self.memory.on_delivery(to, from, message);
    }

    pub(super) fn on_send(
        &mut self,
        now: Micros,
        validator: &Validator,
        disk: &Disk,
        to: &[ValidatorId],
        message: &Message,
    ) -> Verdict {
        let id = validator.id();
        self.memory.on_send(validator, to, message);
        match message {
            Message::Votes(votes) => votes.iter().try_for_each(|it| self.ballots.check_durable(id, it.vote)),
            Message::Certificate(certificate) => self.ballots.check_certificate(certificate),
            Message::Snapshot(tidewater_snapshot::Message::Attest(attestation)) => {
                self.snapshots.on_attestation(id, attestation, disk.durable_height())
            }
            Message::Witnessed(seal, _) => {
                let leads = self.cluster.chain.leader(seal.header.slot) == id;
                let verdict = self.splits.on_word(now, id, leads, seal.header);
                self.unless_excused(id, verdict)
            }
            _ => {
                let verdict = self.conduct.on_send(id, message);
                self.unless_excused(id, verdict)
            }
        }
    }

    /// Sees any command that neither writes nor sends.
    pub(super) fn on_command(
        &mut self,
        now: Micros,
        id: ValidatorId,
        command: &Command,
        disk: &Disk,
    ) -> Verdict {
        match command {
            Command::Final { block, proof } => self.on_final(now, id, block, &proof.whole()),
            &Command::BarrierPassed { ticket, height } => {
                self.paths.reach("barrier: passed");
                self.barriers.on_passed(id, ticket, height, self.desks[usize::from(id)].height)
            }
            Command::Note(Note::Expired(ids)) => ids.iter().try_for_each(|transfer| {
                self.orders.on_expired(id, transfer);
                self.paths.reach("transfer: expired");
                self.history.check_expired(transfer, self.desks[usize::from(id)].height)
            }),
            Command::Note(note) => self.on_note(now, id, note, disk),
            _ => Ok(()),
        }
    }

    fn on_note(&mut self, now: Micros, id: ValidatorId, note: &Note, disk: &Disk) -> Verdict {
        match note {
            Note::Phase(phase) => self.progress.on_phase(now, id, *phase),
            Note::Activated(epoch) => {
                let desk = &mut self.desks[usize::from(id)];
                desk.epoch = if desk.has_caught_up { desk.epoch } else { (*epoch).into() };
                self.progress.on_activated(now, id, *epoch)?
            }
            Note::Retired => self.paths.reach("epoch: a leaver retires"),
            Note::Closed(block) => {
                self.dates.on_closed(now, id, *block);
                self.orders.on_closed(now, *block);
            }
            Note::Serving(serving) => self.desks[usize::from(id)].serving = *serving,
            Note::Trailing(trails) => {
                self.desks[usize::from(id)].trails = *trails;
                self.paths.reach("a validator trails");
            }
            Note::Certified(certificate) => {
                self.ballots.check_certificate(certificate)?;
                self.memory.on_certified(id, certificate);
                self.check_agreement(certificate.claim)?;
                self.progress.on_certified(now, id, certificate.claim)?;
            }
            Note::Culprit(culprit) => {
                let lies = self.plan.lie.is_some() && self.plan.byzantine.contains(culprit);
                let lies = lies || self.plan.ghosts().contains(culprit);
                require!(lies, "no honest culprit", "{id} blames {culprit}");
                self.paths.reach("liar: blamed");
            }
            Note::Count(counter, _) => {
                self.paths.on_count(*counter);
                if *counter == Counter::OldDisk {
                    self.memory.on_found_old(id, disk)?;
                }
            }
            Note::Fenced(fence) => {
                // Not the log's: near a boundary, that is an earlier one.
                self.progress.on_fence(id, *fence);
                self.check_caught_up(id, "votes")?
            }
            Note::Executed(block) => drop(self.desks[usize::from(id)].executed.insert(block.slot)),
            Note::Resumed(first) => {
                self.check_caught_up(id, "votes")?;
                self.memory.on_resumed(id, *first, &mut self.paths)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn on_final(
        &mut self,
        now: Micros,
        id: ValidatorId,
        block: &Arc<Block>,
        proof: &FinalityProof,
    ) -> Verdict {
        let (header, desk) = (block.header(), &mut self.desks[usize::from(id)]);
        desk.height += 1;
        require!(
            header.height == desk.height,
            "in order",
            "{id} announces {header:?} at height {}",
            desk.height
        );
        let proven = proof.verify(&*self.cluster.verifier);
        require!(
            proven == Ok(block.id()),
            "proof",
            "{id} proves {:?} with {proof:?}: {proven:?}",
            block.id()
        );
        proof.finality.certificates().into_iter().try_for_each(|it| self.ballots.check_certificate(it))?;
        self.paths.on_final(proof);
        let is_news = header.height > self.history.height();
        self.history.on_final(block, &mut self.paths)?;
        self.proofs.resize(self.history.height() as usize, Vec::new());
        let proofs = &mut self.proofs[header.height as usize - 1];
        proofs.extend((!proofs.contains(proof)).then(|| proof.clone()));
        if is_news {
            self.dates.on_final(
                now,
                block.id(),
                (header, self.cluster.chain.rules(header.slot).slot_ms),
                &mut self.paths,
            )?;
        }
        self.progress.on_final(now, id, header, is_news)?;
        self.orders.on_final(id, block, self.progress.steady_for(id))
    }

    /// The validator's ledger has just come from a snapshot.
    pub(super) fn on_leap(&mut self, now: Micros, validator: &Validator) -> Verdict {
        let (id, tip) = (validator.id(), validator.ledger().tip());
        let desk = &mut self.desks[usize::from(id)];
        self.paths.reach(if desk.height == 0 {
            "snapshot: joined from nothing"
        } else {
            "snapshot: leapt to"
        });
        desk.height = tip.height;
        self.history.balances_after(tip.id(&self.cluster.chain.id()), tip.height)?;
        let kept =
            BTreeSet::from_iter(self.history.open_at(tip.height).filter(|it| validator.is_pending(it)));
        let closed = validator.status(Time::ZERO).pending - kept.len();
        require!(closed == 0, "answers", "{id} keeps {closed} paid or expired transfers across a leap");
        for transfer in self.orders.keep(id, &self.history.open_at(tip.height).collect()) {
            require!(kept.contains(transfer), "transfers move", "{id} forgets {transfer} in a leap");
        }
        self.history.check_balances(id, validator.ledger())?;
        self.history.check_replay_window(validator)?;
        self.progress.on_final(now, id, tip, false)
    }

    pub(super) fn on_admitted(
        &mut self,
        now: Micros,
        id: ValidatorId,
        batch: &Batch,
        verdicts: &[Admission],
    ) -> Verdict {
        require!(verdicts.len() == batch.ids().len(), "answers", "{id} gives {} verdicts", verdicts.len());
        for ((transfer_id, transfer), &verdict) in batch.iter().zip(verdicts) {
            if verdict != Admission::CatchingUp {
                self.check_caught_up(id, "answers")?;
                self.check_not_trailing(id)?;
            }
            // A fifth of the stake is believed when it says so, and only a plan that is out for a fork gives liars that.
            if verdict == Admission::Banned && self.has_too_many_liars() {
                continue;
            }
            self.history.check_admission(transfer_id, verdict, self.desks[usize::from(id)].height)?;
            let is_sure = self.cluster.can_always_pay(&transfer.payment);
            if verdict == Admission::BelowLeastBalance {
                require!(!is_sure, "answers", "{id} finds dust in {:?}", transfer.payment);
                self.paths.reach("transfer: refused as below the least balance");
            }
            if verdict == Admission::Pending && is_sure {
                self.orders.on_taken(now, id, *transfer_id, transfer.payment.last_height());
            }
        }
        Ok(())
    }

    pub(super) fn on_dropped(
        &mut self,
        (now, id): (Micros, ValidatorId),
        heights: Range<Height>,
        tip: Height,
    ) -> Verdict {
        self.paths.reach("archive: blocks dropped");
        self.archives.on_dropped((now, id), heights, tip)
    }

    /// An archivist hands its validator a block as final.
    pub(super) fn on_archived(&mut self, block: &Arc<Block>) -> Verdict {
        self.paths.reach("archive: a block for the validator");
        require!(self.history.blocks().contains(block), "archived answers", "{:?} is not final", block.id());
        Ok(())
    }

    pub(super) fn on_recalled(
        &mut self,
        now: Micros,
        id: ValidatorId,
        question: Question,
        answer: &Answer,
    ) -> Verdict {
        match (question, answer) {
            (Question::Transfer { .. }, Answer::Block(..)) => {
                self.paths.reach("archive: an old transfer found")
            }
            (_, Answer::Absent) => self.paths.reach("archive: an old transfer ruled out"),
            _ => {}
        }
        self.archives.on_answer((now, id), (question, answer), self.history.blocks())
    }

    fn check_caught_up(&mut self, id: ValidatorId, act: &str) -> Verdict {
        let Desk { height, others, epoch, has_caught_up, executed, .. } = &mut self.desks[usize::from(id)];
        let (committee, mut stake, height) =
            (self.cluster.chain.committee(*epoch * SLOTS_PER_EPOCH + 1), 0, *height);
        // Any stake over 40% includes one of those whose answers it must wait for.
        let floor = others.iter().rev().find(|&&(_, other)| {
            stake += committee.stake(other);
            committee.exceeds(stake, 40)
        });
        let floor = floor.map_or(0, |&(height, _)| height);
        *has_caught_up = true;
        // It may have all the chain up to a boundary block that only its own votes can commit.
        let boundary = epoch.checked_sub(1).and_then(|before| self.cluster.chain.timeline().end_of(before));
        let has_all = boundary.is_some_and(|slot| {
            executed.contains(&slot)
                && self.cluster.chain.epoch_after(slot).is_some_and(|next| floor < next.first_height)
        });
        require!(
            height >= floor || (act == "votes" && has_all),
            "catches up first",
            "{id} {act} at height {height}, but started after {floor}"
        );
        Ok(())
    }

    fn check_not_trailing(&self, id: ValidatorId) -> Verdict {
        let Desk { height, announced_before, .. } = self.desks[usize::from(id)];
        require!(
            height >= announced_before,
            "no answer trails a receipt",
            "{id} answers at height {height}, but announced {announced_before} before it restarted"
        );
        Ok(())
    }

    pub(super) fn check_bounded(&self, validator: &Validator) -> Verdict {
        self.progress.check_bounded(validator)
    }

    /// Looks over the running honest validators, and says whether the run has shown all that it must.
    pub(super) fn review(
        &mut self,
        now: Micros,
        running: &[(&Validator, &Disk)],
        idle_liars: Stake,
    ) -> Verdict<bool> {
        for (validator, _) in running {
            self.history.check_balances(validator.id(), validator.ledger())?;
            self.snapshots.check_proofs(validator, &self.history, &*self.cluster.verifier)?;
            self.progress.check_bounded(validator)?;
        }
        let owed = |&(validator, disk): &(&Validator, &Disk)| {
            let id = validator.id();
            let Desk { serving, trails, .. } = self.desks[usize::from(id)];
            let closed = (!serving || trails).then(|| format!("{id} serves no client"));
            let transfer = || {
                self.orders.any_at(id).map(|transfer| format!("{id} still has transfer {transfer} pending"))
            };
            closed
                .or_else(transfer)
                .or_else(|| self.barriers.owed(id, self.plan.heal_at))
                .or_else(|| snapshots::owed(validator, self.cluster.chain.snapshot_blocks()))
                .or_else(|| disk.rotten.first().map(|block| format!("{id} has not mended {block:?}")))
        };
        let liars = self.plan.byzantine.iter().map(|&id| self.committee().stake(id)).sum();
        let abstaining = if self.plan.lie.is_some_and(Lie::always_votes) { idle_liars } else { liars };
        let unreliable = abstaining + self.memory.suspect_stake(self.committee()) - liars;
        let members = running.iter().filter(|(it, _)| self.plan.stake_of([&it.id()]) > 0);
        let disks: Vec<_> = running.iter().map(|(validator, disk)| (validator.id(), *disk)).collect();
        let archives = self.archives.owed(now, &disks);
        let owed = members.into_iter().find_map(owed).or(archives);
        let ending = self.progress.review(now, unreliable, owed);
        if !matches!(ending, Ok(true) | Err(Stop::SplitForGood)) {
            return ending;
        }
        for &(validator, disk) in running {
            let id = validator.id();
            self.history.check_archive(id, disk, validator.ledger().tip().height)?;
            for evidence in &disk.evidence {
                let culprit = evidence.verify(&*self.cluster.verifier);
                let is_guilty =
                    culprit.is_ok_and(|it| self.plan.byzantine.contains(&it) || self.memory.is_excused(it));
                require!(is_guilty, "no honest culprit", "{id} keeps {evidence:?}");
            }
            self.ballots.check_one_round(id, disk, self.progress.steady_for(id)..now)?;
        }
        ending
    }

    /// A validator that a blunder has made to resume from an old log counts as Byzantine. Only its own conflicts pass.
    fn unless_excused(&self, id: ValidatorId, verdict: Verdict) -> Verdict {
        match verdict {
            Err(Stop::Violation("no conflict" | "one word", _)) if self.memory.is_excused(id) => Ok(()),
            other => other,
        }
    }

    fn check_agreement(&mut self, claim: Claim) -> Verdict {
        match self.ballots.on_certified(claim, &mut self.paths) {
            // These only herald the fork.
            Err(Stop::Violation("certificates agree", _)) if self.has_too_many_liars() => Ok(()),
            other => other,
        }
    }

    /// No seed draws such a plan. It is a test's, which is out to find a fork.
    fn has_too_many_liars(&self) -> bool {
        self.plan.stake_of(&self.plan.byzantine) > self.plan.under(20)
    }
}
