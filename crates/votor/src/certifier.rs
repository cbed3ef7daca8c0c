//! Which signatures are worth checking: only those that would give the pool a certificate that it lacks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use tidewater_chain::{Certificate, Claim, Committee, Slot, ValidatorId, Vote};

use crate::certificates::implies;
use crate::check::Check;
use crate::pool::Pool;

/// How many of one peer's certificates may wait to be checked.
const MAX_WAITING_PER_PEER: usize = 128;

/// The claims that `slot`'s votes might certify and that the pool lacks, the strongest first.
fn candidates(pool: &Pool, slot: Slot) -> impl Iterator<Item = Claim> {
    let blocks = pool.votes.get(&slot).into_iter().flat_map(|votes| votes.contenders());
    let claims = blocks.flat_map(|b| [Claim::FastFinal(b), Claim::Notar(b), Claim::NotarFallback(b)]);
    claims.chain([Claim::Skip(slot), Claim::Final(slot)]).filter(|&claim| pool.wants(claim))
}

/// Definition 13: a new certificate that `slot`'s verified votes make.
pub(crate) fn next_certificate(pool: &Pool, committee: &Committee, slot: Slot) -> Option<Certificate> {
    let votes = pool.votes.get(&slot)?;
    candidates(pool, slot).find_map(|claim| votes.certificate(committee, claim))
}

/// The claims for which `slot` has enough votes if all signatures are good, without those that another implies.
fn within_reach(pool: &Pool, committee: &Committee, slot: Slot) -> Vec<(Claim, Option<Vote>)> {
    let Some(votes) = pool.votes.get(&slot) else { return Vec::new() };
    let mut reached: Vec<(Claim, Option<Vote>)> = Vec::new();
    for claim in candidates(pool, slot) {
        let enough = |stake| committee.reaches(stake, claim.threshold_percent());
        let stake = votes.usable(claim.vote());
        let fallback = claim.fallback_vote().filter(|_| !enough(stake));
        if enough(stake + fallback.map_or(0, |vote| votes.usable(vote)))
            && !reached.iter().any(|&(stronger, _)| implies(stronger, claim))
        {
            reached.push((claim, fallback));
        }
    }
    reached
}

/// Starts checking the votes that put a certificate within reach.
pub(crate) fn check_votes(pool: &mut Pool, committee: &Committee, slot: Slot) -> Vec<Check> {
    let reached = within_reach(pool, committee, slot);
    let Some(votes) = pool.votes.get_mut(&slot) else { return Vec::new() };
    let needed = reached.into_iter().flat_map(|(claim, fallback)| [Some(claim.vote()), fallback]).flatten();
    needed.flat_map(|vote| votes.begin_checks(committee, vote)).collect()
}

/// Certificates from peers, before they are verified.
///
/// A peer has one check running at a time, and after a forgery its others are dropped: so a liar costs one check.
/// A claim too has one check running at a time. Other copies wait, so that a forgery cannot crowd out the real one.
#[derive(Debug, Clone, Default)]
pub(crate) struct Inbox {
    waiting: BTreeMap<ValidatorId, VecDeque<Certificate>>,
    checking: BTreeMap<ValidatorId, Claim>,
}

impl Inbox {
    pub(crate) fn push(&mut self, from: ValidatorId, certificate: Certificate) {
        if self.checking.get(&from) == Some(&certificate.claim) {
            return;
        }
        let queue = self.waiting.entry(from).or_default();
        if queue.len() < MAX_WAITING_PER_PEER && queue.iter().all(|held| held.claim != certificate.claim) {
            queue.push_back(certificate);
        }
    }

    pub(crate) fn end_check(&mut self, from: ValidatorId, forged: bool) {
        self.checking.remove(&from);
        if forged {
            self.waiting.remove(&from);
        }
    }

    /// Drops what the pool no longer wants, and starts the checks that need not wait for another.
    pub(crate) fn begin_checks(&mut self, pool: &Pool) -> Vec<Check> {
        let mut checks = Vec::new();
        for (&from, queue) in &mut self.waiting {
            if self.checking.contains_key(&from) {
                continue;
            }
            queue.retain(|certificate| pool.wants(certificate.claim));
            let under_way = |claim: Claim| {
                pool.votes.get(&claim.slot()).is_some_and(|votes| votes.is_checking(claim.vote()))
                    || self.checking.values().any(|&other| implies(other, claim))
            };
            // One who has been away finds a backlog, and the newest certificate makes the rest of it needless.
            let lead =
                |slot: Slot| if pool.is_open(slot) { 0 } else { slot.saturating_sub(pool.vote_floor()) };
            let due = queue.iter().enumerate().filter(|(_, certificate)| !under_way(certificate.claim));
            let next = due.min_by_key(|(_, certificate)| Reverse(lead(certificate.claim.slot())));
            if let Some(certificate) = next.map(|(index, _)| index).and_then(|index| queue.remove(index)) {
                self.checking.insert(from, certificate.claim);
                checks.push(Check::certificate(from, certificate));
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
        checks
    }
}
