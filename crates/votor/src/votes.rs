//! One slot's votes (Definition 12), and the stake conditions for falling back (Definition 16).
//!
//! A vote counts as soon as it arrives: the link proves who sent it, and a voter that sends a bad signature could
//! as well have sent a good one. Signatures matter only to certificates, and wait here until one is within reach.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_chain::{
    Aggregate, BlockId, Certificate, Claim, Committee, SignedVote, Slot, Stake, ValidatorId, ValidatorSet,
    Vote, quorum,
};

use crate::check::{Check, Sifted};

/// Definition 12: the most notar-fallback votes kept of one voter.
const MAX_NOTAR_FALLBACK_VOTES: usize = 3;

/// How many searches for liars among one vote's signatures may run side by side.
const MAX_SEARCHES: usize = 4;

/// Everyone who cast one particular vote.
#[derive(Debug, Clone, Default)]
struct Tally {
    voters: ValidatorSet,
    /// The stake of `voters`. It never falls.
    claimed: Stake,
    /// Voters whose signatures nobody has looked at.
    unchecked: Vec<ValidatorId>,
    unchecked_stake: Stake,
    /// The stake of the signatures that are out being checked.
    checking_stake: Option<Stake>,
    /// Groups that a check could not sort out, waiting for a search each.
    suspects: Vec<Vec<ValidatorId>>,
    searches: usize,
    /// What searches have verified, waiting for the next check to add it to `verified`.
    cleared: Vec<Aggregate>,
    /// The stake that is waiting for a search, in one, or cleared.
    doubtful_stake: Stake,
    /// Voters whose signatures were thrown out. Each may send another, once it is listened to again.
    struck: ValidatorSet,
    /// Voters who were caught elsewhere after their signatures had gone to a check. They get no further search.
    caught: ValidatorSet,
    /// The sum of all that verified. It is never taken apart.
    verified: Option<Aggregate>,
    verified_stake: Stake,
}

impl Tally {
    /// Keeps `groups`, whose stake counts as doubtful, for a search each.
    fn suspect(&mut self, committee: &Committee, mut groups: Vec<Vec<ValidatorId>>) {
        for group in &mut groups {
            for culprit in group.extract_if(.., |voter| self.caught.contains(*voter)) {
                self.doubtful_stake -= committee.stake(culprit);
                self.struck.insert(culprit);
            }
        }
        self.suspects.extend(groups);
    }
}

/// The votes of one slot.
#[derive(Debug, Clone, Default)]
pub(crate) struct SlotVotes {
    /// Each validator's votes, by its id.
    ballots: Vec<Vec<SignedVote>>,
    tallies: BTreeMap<Vote, Tally>,
    /// Blocks with 20% of stake behind them. Liars can name hundreds of blocks, but at most 20 get in here.
    contenders: BTreeSet<BlockId>,
    /// The sum of `notar(b)` over all blocks.
    notar_sum: Stake,
    /// The largest `notar(b)`.
    notar_max: Stake,
}

impl SlotVotes {
    /// Stores and counts `signed` if Definition 12 has room for it, and says whether it did.
    pub(crate) fn insert(&mut self, committee: &Committee, voter: ValidatorId, signed: SignedVote) -> bool {
        if !has_room(self.ballot(voter), signed.vote) {
            return self.replace_struck(committee, voter, signed);
        }
        self.ballots.resize_with(committee.size(), Vec::new);
        let Some(ballot) = self.ballots.get_mut(usize::from(voter)) else { return false };
        ballot.push(signed);

        let stake = committee.stake(voter);
        let tally = self.tallies.entry(signed.vote).or_default();
        tally.voters.insert(voter);
        tally.claimed += stake;
        tally.unchecked.push(voter);
        tally.unchecked_stake += stake;
        if let Vote::Notar(_) = signed.vote {
            self.notar_sum += stake;
            self.notar_max = self.notar_max.max(tally.claimed);
        }
        if let Vote::Notar(block) | Vote::NotarFallback(block) = signed.vote
            && committee.reaches(self.support(block), quorum::SOME_HONEST)
        {
            self.contenders.insert(block);
        }
        true
    }

    fn replace_struck(&mut self, committee: &Committee, voter: ValidatorId, signed: SignedVote) -> bool {
        let tally = self.tallies.get_mut(&signed.vote).filter(|tally| tally.struck.contains(voter));
        let Some(tally) = tally else { return false };
        tally.struck.remove(voter);
        tally.caught.remove(voter);
        tally.unchecked.push(voter);
        tally.unchecked_stake += committee.stake(voter);
        let ballot = self.ballots[usize::from(voter)].iter_mut();
        ballot.filter(|held| held.vote == signed.vote).for_each(|held| *held = signed);
        true
    }

    pub(crate) fn ballot(&self, voter: ValidatorId) -> &[SignedVote] {
        self.ballots.get(usize::from(voter)).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn voters(&self, vote: &Vote) -> ValidatorSet {
        self.tallies.get(vote).map(|tally| tally.voters.clone()).unwrap_or_default()
    }

    pub(crate) fn contenders(&self) -> impl Iterator<Item = BlockId> {
        self.contenders.iter().copied()
    }

    /// The stake behind each notar vote and behind the skip vote.
    pub(crate) fn first_round(&self) -> impl Iterator<Item = (Vote, Stake)> {
        let first_round = self.tallies.iter().filter(|(vote, _)| is_first_round(**vote));
        first_round.map(|(vote, tally)| (*vote, tally.claimed))
    }

    /// The stake that has voted for `block`, in either way.
    pub(crate) fn support(&self, block: BlockId) -> Stake {
        self.claimed(Vote::Notar(block)) + self.claimed(Vote::NotarFallback(block))
    }

    /// Definition 16: the stake condition of `SafeToNotar`.
    pub(crate) fn safe_to_notar(&self, committee: &Committee, block: BlockId) -> bool {
        let (notar, skip) = (self.claimed(Vote::Notar(block)), self.claimed(Vote::Skip(block.slot)));
        committee.reaches(notar, quorum::SOME_ALIVE)
            || (committee.reaches(skip + notar, quorum::CERTIFICATE)
                && committee.reaches(notar, quorum::SOME_HONEST))
    }

    /// Definition 16: the stake condition of `SafeToSkip`.
    pub(crate) fn safe_to_skip(&self, committee: &Committee, slot: Slot) -> bool {
        committee
            .reaches(self.claimed(Vote::Skip(slot)) + self.notar_sum - self.notar_max, quorum::SOME_ALIVE)
    }

    pub(crate) fn claimed(&self, vote: Vote) -> Stake {
        self.tallies.get(&vote).map_or(0, |tally| tally.claimed)
    }

    /// The stake whose signatures over `vote` are good, or may yet turn out so.
    pub(crate) fn usable(&self, vote: Vote) -> Stake {
        let usable = |t: &Tally| {
            t.verified_stake + t.checking_stake.unwrap_or(0) + t.unchecked_stake + t.doubtful_stake
        };
        self.tallies.get(&vote).map_or(0, usable)
    }

    pub(crate) fn is_checking(&self, vote: Vote) -> bool {
        self.tallies.get(&vote).is_some_and(|tally| tally.checking_stake.is_some())
    }

    /// Hands out the unchecked signatures over `vote`, unless others are still out, and the next suspects.
    pub(crate) fn begin_checks(&mut self, committee: &Committee, vote: Vote) -> Vec<Check> {
        let Some(tally) = self.tallies.get_mut(&vote) else { return Vec::new() };
        let signature = |voter: ValidatorId| {
            let signed = self.ballots[usize::from(voter)].iter().find(|signed| signed.vote == vote)?;
            Some((voter, signed.signature))
        };
        let mut checks = Vec::new();
        if tally.checking_stake.is_none() && !(tally.unchecked.is_empty() && tally.cleared.is_empty()) {
            let cleared: Stake = tally.cleared.iter().map(|group| committee.stake_of(&group.signers)).sum();
            tally.doubtful_stake -= cleared;
            tally.checking_stake = Some(std::mem::take(&mut tally.unchecked_stake) + cleared);
            let verified = tally.verified.iter().cloned().chain(tally.cleared.drain(..)).collect();
            checks.push(Check::votes(
                vote,
                verified,
                tally.unchecked.drain(..).filter_map(signature).collect(),
            ));
        }
        while tally.searches < MAX_SEARCHES
            && let Some(suspects) = tally.suspects.pop()
        {
            tally.searches += 1;
            checks.push(Check::search(vote, suspects.into_iter().filter_map(signature).collect()));
        }
        checks
    }

    /// Takes in the result of a check.
    pub(crate) fn end_check(&mut self, committee: &Committee, sifted: Sifted) {
        let Some(tally) = self.tallies.get_mut(&sifted.vote) else { return };
        tally.checking_stake = None;
        tally.struck.extend(sifted.culprits);
        tally.verified_stake = sifted.verified.as_ref().map_or(0, |votes| committee.stake_of(&votes.signers));
        tally.verified = sifted.verified;
        tally.doubtful_stake +=
            sifted.suspects.iter().flatten().map(|&id| committee.stake(id)).sum::<Stake>();
        tally.suspect(committee, sifted.suspects);
    }

    /// Takes in the result of a search.
    pub(crate) fn end_search(&mut self, committee: &Committee, sifted: Sifted) {
        let Some(tally) = self.tallies.get_mut(&sifted.vote) else { return };
        tally.searches -= 1;
        tally.cleared.extend(sifted.verified);
        tally.doubtful_stake -= sifted.culprits.iter().map(|&id| committee.stake(id)).sum::<Stake>();
        tally.struck.extend(sifted.culprits);
        tally.suspect(committee, sifted.suspects);
    }

    /// Stops hoping for those of `culprit`'s signatures that are waiting to be looked at.
    pub(crate) fn distrust(&mut self, committee: &Committee, culprit: ValidatorId) {
        let remove = |voters: &mut Vec<ValidatorId>| {
            voters.iter().position(|&voter| voter == culprit).map(|index| voters.swap_remove(index)).is_some()
        };
        for signed in self.ballots.get(usize::from(culprit)).into_iter().flatten() {
            let Some(tally) = self.tallies.get_mut(&signed.vote) else { continue };
            if remove(&mut tally.unchecked) {
                tally.unchecked_stake -= committee.stake(culprit);
            } else if tally.suspects.iter_mut().any(remove) {
                tally.doubtful_stake -= committee.stake(culprit);
            } else {
                tally.caught.insert(culprit);
                continue;
            }
            tally.struck.insert(culprit);
        }
    }

    /// Table 6: the certificate for `claim`, if the verified signatures are enough.
    pub(crate) fn certificate(&self, committee: &Committee, claim: Claim) -> Option<Certificate> {
        let enough = |stake| committee.reaches(stake, claim.threshold_percent());
        let stake = |tally: Option<&Tally>| tally.map_or(0, |tally| tally.verified_stake);
        let sum = |tally: Option<&Tally>| tally?.verified.clone();
        let votes = self.tallies.get(&claim.vote());
        // A certificate of one part is cheaper for everyone to check.
        let fallback_vote = claim.fallback_vote().filter(|_| !enough(stake(votes)));
        let fallback_votes = fallback_vote.and_then(|vote| self.tallies.get(&vote));
        enough(stake(votes) + stake(fallback_votes)).then(|| Certificate {
            claim,
            votes: sum(votes),
            fallback_votes: sum(fallback_votes),
        })
    }
}

pub(crate) fn is_first_round(vote: Vote) -> bool {
    matches!(vote, Vote::Notar(_) | Vote::Skip(_))
}

/// Definition 12, with one addition. No correct validator casts both a vote and the same vote's fallback
/// (Definition 16), so we keep only the first of the two, and no certificate can count a voter twice.
fn has_room(ballot: &[SignedVote], vote: Vote) -> bool {
    let held = || ballot.iter().map(|signed| signed.vote);
    let full = match vote {
        Vote::Notar(_) | Vote::Skip(_) => held().any(is_first_round),
        Vote::NotarFallback(_) => {
            held().filter(|held| matches!(held, Vote::NotarFallback(_))).count() >= MAX_NOTAR_FALLBACK_VOTES
        }
        Vote::SkipFallback(_) | Vote::Final(_) => false,
    };
    !full && held().all(|held| without_fallback(held) != without_fallback(vote))
}

fn without_fallback(vote: Vote) -> Vote {
    match vote {
        Vote::NotarFallback(block) => Vote::Notar(block),
        Vote::SkipFallback(slot) => Vote::Skip(slot),
        other => other,
    }
}
