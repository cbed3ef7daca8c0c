//! The committee changes by the changes that the chain announces, and in no other way.

use super::Case;
use crate::format::{ChangeProof, Header, epoch_of};
use crate::record::{Answer, Purpose};
use crate::report::Rule;

pub(super) fn check(case: &Case) {
    let Case { record, chain, findings, .. } = case;
    let epochs = &record.epochs;
    let mut announced_at = Vec::new();
    for header @ &Header { height, slot, .. } in &chain.headers[1..] {
        findings.require(Rule::Epochs, epoch_of(slot) == epochs.number_at_height(height), || {
            format!("height {height} is in epoch {}, which no proven change puts it in", epoch_of(slot))
        });
        let Some(hash) = header.announces() else { continue };
        announced_at.push(height);
        let next = epochs.known.get(epoch_of(slot) + 1).filter(|_| announced_at.len() == epoch_of(slot) + 1);
        let is_proven = next
            .is_some_and(|it| it.hash == hash && epochs.boundary_after(height) == Some(it.first_height - 1));
        findings.require(Rule::Epochs, is_proven, || {
            format!("height {height} announces a change that is not the one approved change of its epoch")
        });
    }
    let (proven, announced) = (epochs.known.len() - 1, announced_at.len());
    if chain.complete && proven > announced {
        findings.violate(
            Rule::Epochs,
            format!("{proven} changes are proven, and the chain announces {announced}"),
        );
    }
    findings.note(Rule::Epochs, format!("{announced} changes were announced"));
    check_lists(case, &announced_at);
}

/// In the audit, a validator lists every change that had been final for a while, as it has had the time to learn of.
fn check_lists(case: &Case, announced_at: &[u64]) {
    let Case { record, timeline, findings, .. } = case;
    for request in
        record.log.requests().filter(|it| it.purpose == Purpose::Audit && record.is_honest(it.validator))
    {
        let Answer::Epochs { proofs, more: false } = &request.answer else { continue };
        let since_us = request.sent_us.saturating_sub(timeline.patience_us());
        if timeline
            .throughout(since_us, request.at_us, |now| now.live && now.members[request.validator].is_back())
        {
            let height = case.witness.seen().height_at(since_us);
            let (due, last) = (
                announced_at.partition_point(|at| *at <= height),
                proofs.last().map_or(0, ChangeProof::epoch),
            );
            findings
                .require(Rule::Epochs, last >= due, || format!("{request}, listed {last} of {due} changes"));
        }
    }
}
