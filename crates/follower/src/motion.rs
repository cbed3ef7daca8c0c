//! Whether a node sees the chain move, by its status.
//!
//! That blocks reach it does not show it, for they may be old. Only a validator that hears its peers can tell. A follower passes
//! that word on with its age, so among followers that name each other it grows old like any other.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_api::Status;
use tidewater_chain::{Chain, quorum};
use tidewater_node::serve::NEAR_TIP_SLOTS;

/// How long ago a validator saw the chain move, if that was lately, and this node keeps up with it.
///
/// Not `healthy`, which a node can lose for reasons that say nothing of its chain.
pub(crate) fn since_moved(status: &Status, chain: &Chain) -> Option<Duration> {
    let word_ms = match status.validator {
        Some(_) => (is_in_touch(status, chain) && status.stall.is_none()).then_some(0),
        None => status.sources.iter().filter_map(|source| source.since_moved_ms).min(),
    };
    let age = Duration::from_millis(word_ms?.max(status.since_final_ms));
    let keeps_up =
        status.serving && status.finalized_slot.saturating_sub(status.slot) <= NEAR_TIP_SLOTS.into();
    (keeps_up && age <= chain.slot_time() * NEAR_TIP_SLOTS).then_some(age)
}

/// Whether a validator has enough stake within reach to make a certificate. In a large committee it takes up to a minute to miss
/// a peer, but its links know within seconds.
fn is_in_touch(status: &Status, chain: &Chain) -> bool {
    let committee = chain.committee(status.slot);
    let troubles = status.links.iter().flat_map(|links| &links.unreachable);
    let lost = BTreeSet::from_iter(troubles.flat_map(|it| &it.validators));
    let linked = committee.ids().filter(|id| !lost.contains(id)).map(|id| committee.stake(id)).sum();
    committee.reaches(status.heard_stake.min(linked), quorum::CERTIFICATE)
}
