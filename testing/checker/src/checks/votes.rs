//! What the signatures in certificates and evidence say about each validator.

use std::collections::BTreeMap;

use foldhash::HashMap;
use rayon::prelude::*;

use super::Case;
use crate::format::{BlockId, Claim, Evidence, Finality, Signers, Vote, epoch_of};
use crate::record::{Answer, Event, Line, Purpose};
use crate::report::Rule;

pub(super) fn check_evidence(case: &Case) {
    let Case { record, findings, .. } = case;
    let mut served: HashMap<&Evidence, usize> = HashMap::default();
    for request in record.log.requests().filter(|request| record.is_honest(request.validator)) {
        if let Answer::Evidence(list) = &request.answer {
            served.extend(list.iter().map(|evidence| (evidence, request.validator)));
        }
    }
    findings.count(Rule::Evidence, served.len());
    served.par_iter().for_each(|(evidence, server)| {
        let slot = evidence.slot();
        let flaw = match evidence.culprit(&record.epochs) {
            Ok(culprit) if record.is_honest(culprit) => {
                format!("convicts honest validator {culprit}")
            }
            Ok(_) => return,
            Err(why) => format!("does not verify: {why}"),
        };
        findings.violate(Rule::Evidence, format!("validator {server}'s evidence for slot {slot} {flaw}"));
    });
}

/// A sum that verifies holds each honest signer's own signature, for nobody else can cancel a key that has a proof
/// of possession.
pub(super) fn check_honest_votes(case: &Case) {
    let seen = case.witness.seen();
    let mut by_slot: BTreeMap<u64, Vec<(&Vote, &Signers)>> = BTreeMap::new();
    seen.voters
        .iter()
        .for_each(|(vote, signers)| by_slot.entry(vote.slot()).or_default().push((vote, signers)));
    case.findings.count(Rule::HonestVotes, by_slot.len());
    for votes in by_slot.values() {
        let pairs =
            votes.iter().enumerate().flat_map(|(i, one)| votes[..i].iter().map(move |other| (one, other)));
        for ((one, voters), (other, others)) in pairs.filter(|(one, other)| one.0.conflicts_with(other.0)) {
            for id in voters.ids().filter(|id| others.contains(*id) && case.record.is_honest(*id)) {
                case.findings
                    .violate(Rule::HonestVotes, format!("validator {id} signed {other:?} and {one:?}"));
            }
        }
    }
}

pub(super) fn check_one_round(case: &Case) {
    check_one_round_forms(case);
    check_one_round_is_kept(case);
}

/// A liar's vote may have gone to one validator only, and a vote cast near a fault may have died with its voter.
fn check_one_round_forms(case: &Case) {
    let Case { record, timeline, findings, .. } = case;
    let seen = case.witness.seen();
    for (id, sighting) in &seen.blocks {
        let Some(voters) = seen.voters.get(&Vote::Notar(*id)) else { continue };
        let counts = |voter: usize| voters.contains(voter) && record.is_honest(voter);
        let committee = record.epochs.committee(id.slot);
        if !committee.reaches(committee.stake_of(counts), 80) {
            continue;
        }
        let at_us = sighting.first_us;
        let quiet = timeline.throughout(
            at_us.saturating_sub(timeline.limit_us),
            at_us + timeline.limit_us,
            |period| !period.disturbed && voters.ids().all(|voter| period.members[voter].is_voting()),
        );
        if quiet && at_us + timeline.limit_us <= timeline.end_us {
            let formed = seen.claims.contains(&Claim::FastFinal(*id));
            findings.require(Rule::OneRound, formed, || {
                format!("80% voted for {id}, and nobody has its one-round certificate")
            });
        }
    }
}

/// Validators count first-round votes for 64 slots, so a certificate that they announce is one they hold.
fn check_one_round_is_kept(case: &Case) {
    let Case { record, timeline, findings, .. } = case;
    let mut announced: BTreeMap<(usize, BlockId), u64> = BTreeMap::new();
    for (at_us, line) in &record.log.lines {
        if let Line::Event { validator, event } = line
            && let Event::Certificate { certificate } = &**event
            && let Claim::FastFinal(block) = certificate.claim
        {
            announced.entry((*validator, block)).or_insert(*at_us);
        }
    }
    for request in record.log.requests().filter(|request| request.purpose == Purpose::Audit) {
        let Answer::Block(proof) = &request.answer else { continue };
        let block = proof.header.id(&record.epochs.chain);
        let restart = timeline.at(request.at_us).members[request.validator].restart;
        let held = announced.get(&(request.validator, block)).is_some_and(|&at_us| {
            at_us + timeline.limit_us < request.sent_us
                && restart.is_none_or(|(restart_us, _)| restart_us < at_us)
        });
        // A path takes the place only of a retired committee's certificates.
        let (committee, later) = (record.epochs.committee(block.slot), epoch_of(block.slot) + 1);
        let has_retired =
            || record.epochs.known.iter().skip(later).any(|it| committee.may_be_retired_by(&it.committee));
        let kept = proof.descendants.is_empty()
            && match proof.finality {
                Finality::OneRound(_) => true,
                Finality::TwoRounds { .. } => false,
                Finality::History(_) => has_retired(),
            };
        if held && !kept && record.is_honest(request.validator) {
            findings.violate(
                Rule::OneRound,
                format!("{request}, did not keep the one-round certificate that it had announced"),
            );
        }
    }
}
