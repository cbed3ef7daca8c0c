//! Every honest vote, and what the white paper says must then hold of votes and certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tidewater_chain::{
    Block, BlockId, Certificate, Chain, Claim, Finality, Slot, Stake, ValidatorId, Vote, Window, epoch_of,
};

use super::{Verdict, require};
use crate::disk::Disk;
use crate::paths::Paths;
use crate::plan::Plan;
use crate::{Micros, SECOND};

#[derive(Default)]
struct Tally {
    voters: BTreeMap<Vote, BTreeSet<ValidatorId>>,
    claims: BTreeSet<Claim>,
    first_vote_at: Option<Micros>,
    /// When 80% had voted for one block.
    eighty_at: Option<Micros>,
}

pub(super) struct Ballots<'a> {
    plan: &'a Plan,
    chain: Arc<Chain>,
    /// By epoch and validator.
    stakes: Vec<Vec<Stake>>,
    slots: BTreeMap<Slot, Tally>,
    /// Of the blocks that honest validators hold.
    parents: BTreeMap<BlockId, BlockId>,
}

/// Lemmas 20 and 22.
fn conflict(a: Vote, b: Vote) -> bool {
    let first_round = |vote| matches!(vote, Vote::Notar(_) | Vote::Skip(_));
    let gives_up = |vote| matches!(vote, Vote::Skip(_) | Vote::SkipFallback(_) | Vote::NotarFallback(_));
    let ends = |vote| matches!(vote, Vote::Final(_));
    (first_round(a) && first_round(b) && a != b) || (ends(a) && gives_up(b)) || (ends(b) && gives_up(a))
}

/// Lemmas 21, 24 and 26, one way round.
fn excludes(a: Claim, b: Claim) -> bool {
    match (a, b) {
        (Claim::FastFinal(_) | Claim::Final(_), Claim::Skip(_)) => true,
        (Claim::FastFinal(a), Claim::FastFinal(b) | Claim::Notar(b) | Claim::NotarFallback(b)) => a != b,
        (Claim::Notar(a), Claim::Notar(b)) => a != b,
        _ => false,
    }
}

impl<'a> Ballots<'a> {
    pub(super) fn new(plan: &'a Plan, chain: Arc<Chain>) -> Self {
        let stakes = plan.succession.as_ref().map_or_else(|| vec![plan.stakes.clone()], |it| it.stakes());
        Self { plan, chain, stakes, slots: BTreeMap::new(), parents: BTreeMap::new() }
    }

    pub(super) fn on_held(&mut self, block: &Block) {
        self.parents.insert(block.id(), block.header().parent);
    }

    pub(super) fn cast_by(&self, id: ValidatorId) -> impl Iterator<Item = Vote> {
        let votes = self.slots.values().flat_map(|tally| &tally.voters);
        votes.filter(move |(_, voters)| voters.contains(&id)).map(|(vote, _)| *vote)
    }

    fn voters(&self, vote: Vote) -> impl Iterator<Item = &ValidatorId> {
        self.slots.get(&vote.slot()).and_then(|tally| tally.voters.get(&vote)).into_iter().flatten()
    }

    fn stake(&self, vote: Vote) -> Stake {
        self.stake_in(vote.slot(), self.voters(vote))
    }

    /// By the plan's own stakes for the epoch of `slot`.
    fn stake_in<'v>(&self, slot: Slot, validators: impl IntoIterator<Item = &'v ValidatorId>) -> Stake {
        let stakes = &self.stakes[epoch_of(slot) as usize];
        validators.into_iter().filter_map(|&id| stakes.get(usize::from(id))).sum()
    }

    fn under(&self, slot: Slot, percent: u64) -> Stake {
        (self.stakes[epoch_of(slot) as usize].iter().sum::<Stake>() * percent - 1) / 100
    }

    /// The `suspects` may have told this voter anything.
    pub(super) fn cast<'v>(
        &mut self,
        now: Micros,
        id: ValidatorId,
        vote: Vote,
        disk: &Disk,
        suspects: impl Iterator<Item = &'v ValidatorId>,
    ) -> Verdict {
        let (slot, suspect) = (vote.slot(), self.stake_in(vote.slot(), suspects));
        let is_due = self.stake_in(slot, [&id]) > 0 && disk.has_begun_epoch_of(slot);
        require!(
            is_due,
            "activation",
            "{id} casts {vote:?} as no member, or before its log has the last epoch's end"
        );
        self.slots.entry(slot).or_default().voters.entry(vote).or_default().insert(id);
        let has_eighty = self.stake(vote) > self.under(slot, 80);
        let tally = self.slots.entry(slot).or_default();
        tally.first_vote_at.get_or_insert(now);
        if matches!(vote, Vote::Notar(_)) && has_eighty {
            tally.eighty_at.get_or_insert(now);
        }
        let own = tally.voters.iter().filter(|(_, voters)| voters.contains(&id));
        let own: Vec<_> = own.map(|(vote, _)| *vote).collect();
        let earlier = own.iter().find(|&&earlier| conflict(earlier, vote));
        require!(earlier.is_none(), "no conflict", "{id} casts {vote:?} after {earlier:?}");
        if let Vote::Notar(block) = vote {
            require!(
                disk.holds_durably(block),
                "durable first",
                "{id} votes for {block:?} without it or an ancestor"
            );
        }
        require!(
            self.is_justified(vote, &own, suspect) && self.fits_window(id, vote, disk),
            "voting rules",
            "{id} casts {vote:?}, having cast {own:?}"
        );
        Ok(())
    }

    /// Whether Definition 16 or `tryFinal` could have allowed `vote`, had the suspects sent whatever helps most.
    fn is_justified(&self, vote: Vote, own: &[Vote], suspect: Stake) -> bool {
        let reaches = |stake: Stake, percent| stake + suspect > self.under(vote.slot(), percent);
        let (slot, skip) = (vote.slot(), self.stake(Vote::Skip(vote.slot())));
        // There are two only if an old disk has been excused for the second.
        let notarized = || own.iter().copied().filter(|vote| matches!(vote, Vote::Notar(_)));
        let has_notarized = notarized().next().is_some();
        match vote {
            Vote::Notar(_) | Vote::Skip(_) => true,
            Vote::Final(_) => notarized().any(|notar| reaches(self.stake(notar), 60)),
            Vote::NotarFallback(block) => {
                let notar = self.stake(Vote::Notar(block));
                let has_voted = has_notarized || own.contains(&Vote::Skip(slot));
                has_voted && (reaches(notar, 40) || (reaches(notar, 20) && reaches(notar + skip, 60)))
            }
            Vote::SkipFallback(_) => {
                let notars = self.slots[&slot].voters.keys().filter(|vote| matches!(vote, Vote::Notar(_)));
                let notars: Vec<_> = notars.map(|&vote| self.stake(vote)).collect();
                let beside_the_best = notars.iter().sum::<Stake>() - notars.iter().max().unwrap_or(&0);
                has_notarized && reaches(skip + beside_the_best, 40)
            }
        }
    }

    /// What ties a slot to those around it. A notar vote needs a ready parent, or within a window a vote for the parent. A
    /// notar-fallback vote there waits for the parent's certificate, and either fallback vote gives up the slots after it.
    fn fits_window(&self, id: ValidatorId, vote: Vote, disk: &Disk) -> bool {
        let has_cast = |vote: Vote| self.voters(vote).any(|&voter| voter == id);
        let has_voted_in = |slot| {
            let mut votes = self.slots.get(&slot).into_iter().flat_map(|tally| tally.voters.keys());
            votes.any(|&vote| matches!(vote, Vote::Notar(_) | Vote::Skip(_)) && has_cast(vote))
        };
        let is_certified = |block: &BlockId| {
            let mut claims = self.slots.get(&block.slot).into_iter().flat_map(|tally| &tally.claims);
            let has_ended_epoch = self.chain.timeline().end_of(epoch_of(block.slot)) == Some(block.slot);
            has_ended_epoch
                || block.slot <= disk.tip().slot
                || claims.any(|claim| claim.vote() == Vote::Notar(*block))
        };
        let (slot, is_first) = (vote.slot(), Window::starts_at(vote.slot()));
        let has_claim =
            |claim: Claim| self.slots.get(&claim.slot()).is_some_and(|it| it.claims.contains(&claim));
        let is_ready = |parent: &BlockId| {
            let between = self.chain.timeline().after(parent.slot).take_while(|&it| it < slot);
            is_certified(parent) && between.map(Claim::Skip).all(has_claim)
        };
        let has_given_up = || (slot..=Window::of(slot).last()).all(has_voted_in);
        match vote {
            // A final block's parent was ready for others.
            Vote::Notar(block) if is_first => {
                has_claim(Claim::Notar(block))
                    || has_claim(Claim::FastFinal(block))
                    || self.parents.get(&block).is_some_and(is_ready)
            }
            Vote::Notar(block) => self.parents.get(&block).is_some_and(|&it| has_cast(Vote::Notar(it))),
            Vote::NotarFallback(block) => {
                has_given_up() && (is_first || self.parents.get(&block).is_some_and(is_certified))
            }
            Vote::SkipFallback(_) => has_given_up(),
            Vote::Skip(_) | Vote::Final(_) => true,
        }
    }

    pub(super) fn check_durable(&self, id: ValidatorId, vote: Vote) -> Verdict {
        require!(
            self.voters(vote).any(|&voter| voter == id),
            "durable first",
            "{vote:?} of {id} is out unsynced"
        );
        Ok(())
    }

    /// The signers have the stake, and the honest ones among them did cast those votes.
    pub(super) fn check_certificate(&self, certificate: &Certificate) -> Verdict {
        let Certificate { claim, votes, fallback_votes } = certificate;
        let mut signers = BTreeSet::new();
        for (vote, part) in [(Some(claim.vote()), votes), (claim.fallback_vote(), fallback_votes)] {
            for (vote, signer) in vote.zip(part.as_ref()).iter().flat_map(|(vote, part)| {
                self.chain.committee(claim.slot()).ids_of(&part.signers).map(|id| (*vote, id))
            }) {
                signers.insert(signer);
                if !self.plan.byzantine.contains(&signer) {
                    self.check_durable(signer, vote)?;
                }
            }
        }
        let percent = if matches!(claim, Claim::FastFinal(_)) { 80 } else { 60 };
        require!(
            self.stake_in(claim.slot(), &signers) > self.under(claim.slot(), percent),
            "thresholds",
            "{claim:?} by {signers:?}"
        );
        Ok(())
    }

    pub(super) fn on_certified(&mut self, claim: Claim, paths: &mut Paths) -> Verdict {
        let claims = &mut self.slots.entry(claim.slot()).or_default().claims;
        if claims.insert(claim) {
            paths.on_certified(claim, claims);
        }
        let rival = claims.iter().find(|&&other| excludes(claim, other) || excludes(other, claim));
        require!(rival.is_none(), "certificates agree", "{claim:?} beside {rival:?}");
        Ok(())
    }

    pub(super) fn is_certified(&self, block: BlockId) -> bool {
        self.slots
            .get(&block.slot)
            .is_some_and(|it| it.claims.iter().any(|claim| claim.vote() == Vote::Notar(block)))
    }

    /// Promise 5, for the final blocks that were voted on while all was `steady`.
    pub(super) fn check_one_round(&self, id: ValidatorId, disk: &Disk, steady: Range<Micros>) -> Verdict {
        let time = SECOND + self.plan.longest_vote_wait();
        let is_owed = |block: BlockId| {
            let times =
                self.slots.get(&block.slot).and_then(|tally| tally.first_vote_at.zip(tally.eighty_at));
            times.is_some_and(|(first, eighty)| steady.contains(&first) && steady.contains(&(eighty + time)))
        };
        for stored in disk.finals().iter().filter(|stored| is_owed(stored.block.id())) {
            let kept = matches!(stored.finality, Some(Finality::OneRound(_)));
            require!(
                kept,
                "one round",
                "80% voted for {:?}, but {id} has no such certificate",
                stored.block.id()
            );
        }
        Ok(())
    }
}
