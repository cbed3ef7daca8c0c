//! A watchlist's transfers, in pages and as a stream of pages. Each block is searched whole, so a list's size hardly matters.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use futures_util::stream::unfold;
use tidewater_api::{
    Code, EVENT_STREAM, Included, MAX_PAGE_TRANSFERS, NDJSON, Position, Problem, ProofQuery, WatchPage,
    WatchQuery, Watchlist, write_line,
};
use tidewater_chain::{Block, FinalityProof, Hash};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::failure::Reply;
use super::{Api, Shared, event_source, json, streaming};
use crate::backend::{PATIENCE, RETRY_AFTER};

/// A page passes over blocks of no concern for this long at most.
const PAGE_TIME: Duration = Duration::from_millis(250);
/// A page of so few needs no room among the unsent blocks.
const SHORT_PAGE_TRANSFERS: usize = 32;

/// The next transfers to or from a watchlist's addresses.
///
/// Only a follower has this route. If it does not have the block at `from`, it waits three seconds for it, and then says
/// `catching_up`. Ask again from `next`.
#[utoipa::path(get, path = "/v1/watchlists/{id}/transfers", tag = "follower",
    params(("id" = Hash, Path), WatchQuery, ProofQuery),
    responses((status = 200, description = "A page", body = WatchPage)))]
pub(super) async fn watch_page(
    State(api): Shared,
    Path(id): Path<Hash>,
    Query(query): Query<WatchQuery>,
    Query(form): Query<ProofQuery>,
) -> Reply<Response> {
    let (reader, from) =
        (Reader { list: api.watchlists.get(&id)?, form, as_events: false }, start(&api, query));
    if timeout(PATIENCE, api.node.archived(from.height)).await.is_err() {
        let detail = format!("this follower has blocks only up to height {}", api.node.height());
        return Err(Problem::new(Code::CatchingUp, detail).into());
    }
    Ok(json(&reader.read(&api, from).await?.0))
}

/// The transfers to or from a watchlist's addresses, without gaps and without end.
///
/// Only a follower has this route. Each line is a page, and each new block brings at least one. If the stream breaks off,
/// ask again, here or at another follower, from the last `next`. With `Accept: text/event-stream` each page is an event
/// whose id is its `next`.
#[utoipa::path(get, path = "/v1/watchlists/{id}/transfers/stream", tag = "follower",
    params(("id" = Hash, Path), WatchQuery, ProofQuery,
        ("Last-Event-ID" = Option<String>, Header, nullable = false, description = "Takes the place of `from`",
            pattern = r"^[0-9]{1,19}(\.[0-9]{1,9})?$")),
    responses((status = 200, description = "One page a line, or an event",
        content((WatchPage = "application/x-ndjson"), ("text/event-stream")))))]
pub(super) async fn watch(
    State(api): Shared,
    Path(id): Path<Hash>,
    Query(query): Query<WatchQuery>,
    Query(form): Query<ProofQuery>,
    headers: HeaderMap,
) -> Reply<Response> {
    let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let resumed = text("last-event-id").map(str::parse).transpose();
    let resumed = resumed.map_err(|_| Problem::new(Code::Malformed, "Last-Event-ID is not a position"))?;
    let from = start(&api, WatchQuery { from: resumed.or(query.from) });
    let as_events = event_source::is_asking(&headers);
    let reader = Reader { list: api.watchlists.get(&id)?, form, as_events };
    let pages = unfold((api, reader, from), |(api, reader, from)| async move {
        api.node.archived(from.height).await;
        loop {
            match reader.read(&api, from).await {
                Ok((page, next)) => return Some((page, (api, reader, next))),
                Err(problem) if problem.code == Code::Busy => sleep(RETRY_AFTER).await,
                Err(_) => return None,
            }
        }
    });
    Ok(streaming(if as_events { EVENT_STREAM } else { NDJSON }, pages))
}

fn start(api: &Api, query: WatchQuery) -> Position {
    query.from.unwrap_or(Position::start_of(api.node.height() + 1)).max(Position::start_of(1))
}

#[derive(Clone)]
struct Reader {
    list: Arc<Watchlist>,
    form: ProofQuery,
    as_events: bool,
}

impl Reader {
    /// The page at `from`, whose block must be there, and where the next begins.
    async fn read(&self, api: &Api, mut from: Position) -> Result<(Bytes, Position), Problem> {
        let began = Instant::now();
        loop {
            let (block, proof) = api.node.proven_block(from.height).await?;
            let turn = api.watchlists.searchers.wait(1 + block.body().transfers().len()).await;
            // Strangers can fill the room, and must not keep a deposit waiting by that.
            let (room, tip, reader) = (api.room.try_reserve(), api.node.height(), self.clone());
            let limit = if room.is_some() { MAX_PAGE_TRANSFERS as usize } else { SHORT_PAGE_TRANSFERS };
            let search = spawn_blocking(move || {
                let _held = turn;
                let (transfers, next) = reader.search(&block, from, limit);
                let more = next.height <= tip;
                let is_due = !transfers.is_empty() || !more || began.elapsed() >= PAGE_TIME;
                let page = || WatchPage { block: FinalityProof::clone(&proof), transfers, next, more };
                (is_due.then(|| reader.write(page())), next)
            });
            match search.await.map_err(|_| Code::Unavailable)? {
                (Some(bytes), next) => return Ok((api.room.hold(bytes, room)?, next)),
                (None, next) => from = next,
            }
        }
    }

    /// The list's first transfers in `block` from `from` on, and where to look for more.
    fn search(&self, block: &Block, from: Position, limit: usize) -> (Vec<Included>, Position) {
        let all = (0..).zip(block.body().transfers()).skip(from.index as usize);
        let mut found = all.filter(|(_, it)| self.list.concerns(&it.payment));
        let prove =
            |(index, &transfer)| Included { transfer, index, path: block.body().tree().path(index as usize) };
        let transfers = found.by_ref().take(limit).map(prove).collect();
        let rest = found.next().map(|(index, _)| Position { index, ..from });
        (transfers, rest.unwrap_or(Position::start_of(from.height + 1)))
    }

    fn write(&self, mut page: WatchPage) -> Vec<u8> {
        self.form.abridge(&mut page.block);
        let mut bytes =
            if self.as_events { format!("id: {}\ndata: ", page.next).into_bytes() } else { Vec::new() };
        write_line(&page, &mut bytes);
        bytes.extend(self.as_events.then_some(b'\n'));
        bytes
    }
}
