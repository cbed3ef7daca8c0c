//! Who the validators are, and how each is doing.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::response::Response;
use parking_lot::Mutex;
use tidewater_api::{BarrierQuery, Code, MemberStatus, Members, MinHeightQuery, Problem, Validators};
use tidewater_chain::{Epoch, EpochNumber};

use super::failure::Reply;
use super::{Shared, to_json};
use crate::backend::explain;
use crate::service::Service;

/// One table of members is given to all who ask, for so long for each member. Its ages are that much out of date, and only a large
/// one is dear to write.
const LIFETIME_PER_MEMBER: Duration = Duration::from_micros(400);

/// The latest answers, which for a large committee take milliseconds to write.
#[derive(Default)]
pub(super) struct Written {
    validators: Kept<EpochNumber>,
    members: Kept<(EpochNumber, Instant)>,
}

/// An answer, and what says whether it still holds.
type Kept<T> = Mutex<Option<(T, Bytes)>>;

/// The present validators, their keys and their stake.
///
/// It is as up to date as a balance. With `min_height=0` it is the last committee that the node knows to have begun.
#[utoipa::path(get, path = "/v1/validators", tag = "chain", params(MinHeightQuery),
    responses((status = 200, description = "The committee", body = Validators)))]
pub(super) async fn validators(State(api): Shared, Query(query): Query<MinHeightQuery>) -> Reply<Response> {
    if query.min_height.is_none() {
        api.node.check_serving()?;
    }
    if api.node.needs_barrier(query) {
        api.node.barrier(BarrierQuery::default()).await?;
    }
    let epoch = present(&api.node)?;
    let write = || (epoch.number, to_json(&Validators::from(epoch)));
    Ok(api.document(&recall(&api.committee.validators, |&number| number == epoch.number, write)).await)
}

/// What this node has seen of each member, and of those who are about to join.
#[utoipa::path(get, path = "/v1/members", tag = "validator",
    responses((status = 200, description = "The members", body = Members)))]
pub(super) async fn members(State(api): Shared) -> Reply<Response> {
    let epoch = present(&api.node)?;
    let write = || ((epoch.number, Instant::now()), to_json(&tabulate(&api.node, epoch)));
    let lifetime = LIFETIME_PER_MEMBER * epoch.committee.count() as u32;
    let holds = |&(number, at): &(_, Instant)| number == epoch.number && at.elapsed() < lifetime;
    Ok(api.document(&recall(&api.committee.members, holds, write)).await)
}

fn recall<T>(kept: &Kept<T>, holds: impl Fn(&T) -> bool, write: impl FnOnce() -> (T, Bytes)) -> Bytes {
    let mut kept = kept.lock();
    kept.take_if(|(mark, _)| !holds(mark));
    kept.get_or_insert_with(write).1.clone()
}

/// Operators need these answers most when a node does not serve, so it refuses them only if it knows that they may be old.
fn present(node: &Service) -> Result<&Epoch, Problem> {
    let (chain, epoch) = (&node.chain, node.chain.epoch_at_height(node.height() + 1));
    // One change may still lie ahead, but hardly for one that is fetching the chain anew.
    let ahead = if node.has_lost_disk() && !node.is_caught_up() { 0 } else { 1 };
    if node.is_retired() {
        Err(Problem::new(
            Code::CatchingUp,
            "it has left the committee, and no longer follows the chain; ask another node",
        ))
    } else if chain.latest_epoch().number > epoch.number + ahead {
        Err(explain(Code::CatchingUp, "the committee has changed since its last block"))
    } else {
        // An epoch's end can be known long before its last block is here.
        let number = u64::from(epoch.number);
        Ok(chain.timeline().end_of(number).and(chain.epoch(number + 1)).unwrap_or(epoch))
    }
}

fn tabulate(node: &Service, now: &Epoch) -> Members {
    let (chain, mut seen) = (&node.chain, node.backend.seen());
    let next = chain.epoch(u64::from(now.number) + 1);
    // By key, for an index may have had another holder.
    let mut evidence = BTreeMap::new();
    for entry in node.evidence().iter().filter_map(|it| it.accused(chain)) {
        *evidence.entry(entry.vote_key).or_default() += 1;
    }
    let mut rows = BTreeMap::new();
    for Epoch { committee, .. } in [now].into_iter().chain(next) {
        for (id, entry) in committee.entries() {
            let member = committee.member(id).expect("an entry is a member's");
            rows.entry((member, id)).or_insert_with(|| MemberStatus {
                member,
                id,
                name: entry.name.clone(),
                published_address: entry.address.clone(),
                stake: now.committee.stake(id),
                next_stake: next.map(|next| next.committee.stake(id)),
                evidence: evidence.remove(&entry.vote_key).unwrap_or(0),
                seen: seen.remove(&id).unwrap_or_default(),
            });
        }
    }
    let boundary_height = next.map(|next| next.first_height - 1);
    Members { epoch: now.number, boundary_height, members: rows.into_values().collect() }
}
