//! One outcome for each slot, and one chain, over all that anyone proved or said.

use std::collections::{BTreeMap, BTreeSet};

use super::Case;
use crate::format::{BlockId, Claim, Epochs, SLOTS_PER_EPOCH, epoch_of};
use crate::report::Rule;
use crate::witness::Seen;

pub(super) fn check(case: &Case) {
    let seen = case.witness.seen();
    check_slots(case, &seen);
    check_heights(case, &seen);
    let mut committees = case.record.epochs.known.iter().map(|epoch| &epoch.committee);
    if committees.any(|it| it.reaches(it.stake_of(|id| !case.record.is_honest(id)), 20)) {
        case.findings
            .note(Rule::OneOutcome, "20% of the stake or more lied, so a fork breaks no promise".into());
    }
}

/// Blocks with a header in the record, their parents, and blocks that certificates from anywhere make final.
/// What an epoch certifies after its boundary block is a suffix block, and no part of the chain.
fn final_blocks(seen: &Seen, epochs: &Epochs) -> BTreeSet<BlockId> {
    let headers = seen.blocks.values().map(|sighting| &sighting.header);
    let boundaries = Vec::from_iter(
        headers.filter(|it| epochs.number_at_height(it.height.saturating_add(1)) > epoch_of(it.slot)),
    );
    let is_suffix = |slot| boundaries.iter().any(|it| it.slot < slot && epoch_of(it.slot) == epoch_of(slot));
    let certified = seen.claims.iter().filter_map(|claim| match *claim {
        Claim::FastFinal(block) => Some(block),
        Claim::Notar(block) if seen.claims.contains(&Claim::Final(block.slot)) => Some(block),
        _ => None,
    });
    let certified = certified.filter(|block| !is_suffix(block.slot));
    seen.blocks.iter().flat_map(|(id, sighting)| [*id, sighting.header.parent]).chain(certified).collect()
}

fn check_slots(case: &Case, seen: &Seen) {
    let findings = case.findings;
    let mut by_slot: BTreeMap<u64, BlockId> = BTreeMap::new();
    for block in final_blocks(seen, &case.record.epochs) {
        if let Some(other) = by_slot.insert(block.slot, block) {
            findings.violate(Rule::OneOutcome, format!("{other} and {block} are both final"));
        }
    }
    for (id, sighting) in &seen.blocks {
        let header = &sighting.header;
        let before = by_slot.range(..header.slot).rev().map(|(_, block)| block);
        for block in before.take_while(|block| header.passes_over(block.slot)) {
            findings
                .violate(Rule::OneOutcome, format!("{block} is final, and {id} skips that slot for good"));
        }
        if sighting.validators.len() > 1 {
            findings.count(
                Rule::OneOutcome,
                header.slot.saturating_sub(header.parent.slot).min(header.slot % SLOTS_PER_EPOCH) as usize,
            );
        }
    }
}

/// The audited chain was linked block by block as it was replayed, so agreeing with it is being a prefix of it.
fn check_heights(case: &Case, seen: &Seen) {
    let mut by_height: BTreeMap<u64, (&BlockId, &BTreeSet<usize>)> = BTreeMap::new();
    for (id, sighting) in &seen.blocks {
        let (height, validators) = (sighting.header.height, &sighting.validators);
        case.findings.count(Rule::OneChain, usize::from(validators.len() > 1));
        if let Some((other, others)) = by_height.insert(height, (id, validators)) {
            let what = format!(
                "at height {height}, validators {others:?} have {other}, and {validators:?} have {id}"
            );
            case.findings.violate(Rule::OneChain, what);
        }
    }
}
