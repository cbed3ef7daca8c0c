//! An account's transfers, in pages and as a stream of pages.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::{iter, unfold};
use tidewater_api::{
    Code, Leaps, LeapsQuery, MinHeightQuery, NDJSON, Position, Problem, ProofQuery, Statement,
    StatementQuery, write_line,
};
use tidewater_chain::{Address, FinalityProof, Receipt};
use tokio::time::{sleep, timeout};

use super::failure::Reply;
use super::{Api, Shared, json, streaming};
use crate::backend::{Mentions, RETRY_AFTER};
use crate::service::Proven;

/// A full block takes many milliseconds to read, so a page ends after this many.
const MAX_PAGE_BLOCKS: usize = 16;
/// An old block can take a second, so a page also begins no block after this long. Clients wait for about twice as long.
const PAGE_TIME: Duration = Duration::from_secs(1);
/// A page of so few takes about what a connection's buffers do, and so needs no room among the unsent blocks.
const SHORT_PAGE_TRANSFERS: usize = 8;
/// A proof with so many descendants takes as much room as a receipt more.
const HEADERS_PER_RECEIPT: usize = 4;

/// An account's transfers, oldest first, each with its receipt.
///
/// Only a follower has this route. Ask again from `next` for as long as there is `more`. A `from` beyond the follower's next
/// block gets `catching_up`.
#[utoipa::path(get, path = "/v1/accounts/{address}/transfers", tag = "follower",
    params(("address" = Address, Path), StatementQuery, ProofQuery, MinHeightQuery),
    responses((status = 200, description = "A page", body = Statement)))]
pub(super) async fn statement(
    State(api): Shared,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
    Query(form): Query<ProofQuery>,
) -> Reply<Response> {
    let from = query.from.unwrap_or_default();
    // A position from another follower may be a moment ahead of ours.
    if is_ahead(&api, from) && timeout(PAGE_TIME, api.node.archived(from.height - 1)).await.is_err() {
        let (asked, height) = (from.height, api.node.height());
        let detail =
            format!("`from` is height {asked}, and this follower has blocks only up to height {height}");
        return Err(Problem::new(Code::CatchingUp, detail).retry_after(RETRY_AFTER).into());
    }
    Ok(json(&read(&api, address, from, query.limit(), form).await?.0))
}

/// An account's transfers, without gaps and without end.
///
/// Only a follower has this route. Each line is a page, and each new block brings one, even if it is empty. If the stream
/// breaks off, ask again, here or at another follower, from the last `next`.
#[utoipa::path(get, path = "/v1/accounts/{address}/transfers/stream", tag = "follower",
    params(("address" = Address, Path), StatementQuery, ProofQuery, MinHeightQuery),
    responses((status = 200, description = "One page a line", body = Statement, content_type = NDJSON)))]
pub(super) async fn follow_account(
    State(api): Shared,
    Path(address): Path<Address>,
    Query(query): Query<StatementQuery>,
    Query(form): Query<ProofQuery>,
) -> Reply<Response> {
    let from = query.from.unwrap_or_default();
    let is_reached = !is_ahead(&api, from);
    let (first, next) = read(&api, address, from, query.limit(), form).await?;
    let rest = unfold((api, next), move |(api, from)| async move {
        api.node.archived(from.height).await;
        loop {
            match read(&api, address, from, query.limit(), form).await {
                Ok((line, next)) => return Some((line, (api, next))),
                Err(problem) if problem.code == Code::Busy => sleep(RETRY_AFTER).await,
                Err(_) => return None,
            }
        }
    });
    Ok(streaming(NDJSON, iter(is_reached.then_some(first)).chain(rest)))
}

/// Where blocks' time may have leapt back.
///
/// Only a follower has this route. Between these heights dates never fall, so a date can be found by bisection. Ask again
/// from the height after `through`.
#[utoipa::path(get, path = "/v1/leaps", tag = "follower", params(LeapsQuery),
    responses((status = 200, description = "The first of them", body = Leaps)))]
pub(super) async fn leaps(State(api): Shared, Query(query): Query<LeapsQuery>) -> Reply<Json<Leaps>> {
    let Mentions { heights, through, .. } = api.node.backend.leaps_back(query.from, MAX_PAGE_BLOCKS).await?;
    Ok(Json(Leaps { heights, through }))
}

/// A page's `next` tells its reader that all blocks before it exist. So there is no page from beyond our next block.
fn is_ahead(api: &Api, from: Position) -> bool {
    from.height > api.node.height() + 1
}

/// A page as a line of JSON, and where the next begins.
async fn read(
    api: &Api,
    address: Address,
    from: Position,
    limit: usize,
    form: ProofQuery,
) -> Result<(Bytes, Position), Problem> {
    let began = Instant::now();
    let Mentions { heights, places, through } =
        api.node.backend.mentions(address, from.height, MAX_PAGE_BLOCKS).await?;
    // Strangers can fill the room, and must not keep a deposit waiting by that.
    let room = if heights.is_empty() { None } else { api.room.try_reserve() };
    let limit = if room.is_some() { limit } else { limit.min(SHORT_PAGE_TRANSFERS) };
    let (mut transfers, mut weight) = (Vec::new(), 0);
    let mut next = from.max(Position::start_of(through + 1));
    'page: for (height, places) in heights.into_iter().zip(places) {
        if !transfers.is_empty() && began.elapsed() >= PAGE_TIME {
            next = Position::start_of(height);
            break;
        }
        let mut held = None::<(Proven, Arc<FinalityProof>)>;
        let places = if places.is_empty() {
            let (block, proof) = api.node.proven_block(height).await?;
            vec![held.insert((Proven::Block(block), proof)).0.places()]
        } else {
            places
        };
        // The index gives whole runs of places, so `from` may lie in one and yet beyond the block's end.
        if height == from.height
            && from.index > 0
            && from.index >= api.node.proof(height).await?.header.transfers
        {
            continue;
        }
        for index in places.into_iter().flatten().filter(|&index| Position { height, index } >= from) {
            let (proven, proof) = match &held {
                Some((_, proof)) if index >= proof.header.transfers => break,
                Some(held) if held.0.places().contains(&index) => held,
                _ => held.insert(api.node.proven(height, index).await?),
            };
            let (transfer, place) = (proven.transfer(index), Position { height, index });
            let payment = &transfer.payment;
            if payment.sender != address && payment.receiver != address {
                continue;
            }
            if weight >= limit {
                next = place;
                break 'page;
            }
            let mut proof = (**proof).clone();
            // A gap ends the page, so that its reader need hold only one whole proof of a long stretch.
            weight += if form.abridge(&mut proof) {
                limit
            } else {
                1 + proof.descendants.len() / HEADERS_PER_RECEIPT
            };
            transfers.push(Receipt { transfer: *transfer, index, path: proven.path(index), block: proof });
        }
    }
    let mut line = Vec::new();
    write_line(&Statement { transfers, next, more: next.height <= api.node.height() }, &mut line);
    Ok((api.room.hold(line, room)?, next))
}
