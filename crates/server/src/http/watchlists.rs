//! The sets of addresses that a follower holds for its clients, within a bound that they share.
//!
//! They are only in memory. A client whose list has gone sends it again, and gets the same id.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use futures_util::StreamExt;
use parking_lot::Mutex;
use tidewater_api::{BINARY, Code, MAX_WATCHED, Problem, Watchlist, WatchlistSummary};
use tidewater_chain::{Address, Hash};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::Shared;
use super::failure::Reply;
use crate::asker::Asker;
use crate::gate::{Gate, Pass};

/// The addresses of all lists together. Each takes up to 76 bytes.
const MAX_HELD: usize = 4 * MAX_WATCHED;
/// A list counts as at least so many addresses, which bounds the number of lists.
const LEAST_CHARGE: usize = 256;
const ADDRESS_LETTERS: usize = 63;
/// The longest list as text, with quotes, commas and indentation.
const MAX_BODY_BYTES: usize = 72 * MAX_WATCHED;
const UPLOAD_TIME: Duration = Duration::from_secs(120);
/// A list that no stream reads makes way for another, once it has not been asked for in this long.
const GRACE: Duration = Duration::from_secs(5);
/// The threads that search blocks. Clients take turns at them.
const WORKERS: usize = 2;

pub(super) struct Watchlists {
    held: Mutex<HashMap<Hash, Held>>,
    room: Gate,
    /// Their own, so that no payment waits behind an upload.
    parsers: Gate,
    pub(super) searchers: Gate,
}

struct Held {
    list: Arc<Watchlist>,
    used: Instant,
    _room: Pass,
}

impl Watchlists {
    pub(super) fn new() -> Self {
        Self {
            held: Mutex::default(),
            room: Gate::new(MAX_HELD, 1).keeping(MAX_WATCHED),
            parsers: Gate::new(1, 1),
            searchers: Gate::new(WORKERS, 1),
        }
    }

    /// It is kept for as long as the caller holds it.
    pub(super) fn get(&self, id: &Hash) -> Result<Arc<Watchlist>, Problem> {
        let mut held = self.held.lock();
        let detail = "this node does not hold that watchlist; send it to a follower with POST /v1/watchlists";
        let found = held.get_mut(id).ok_or_else(|| Problem::new(Code::NotFound, detail))?;
        found.used = Instant::now();
        Ok(found.list.clone())
    }

    /// Room for so many addresses, if need be at the cost of the lists that have been idle longest.
    fn reserve(&self, asker: Asker, addresses: usize) -> Result<Pass, Problem> {
        let take = || self.room.try_take(asker, addresses.clamp(LEAST_CHARGE, MAX_WATCHED));
        let make_room = || {
            let mut held = self.held.lock();
            let is_idle = |it: &Held| Arc::strong_count(&it.list) == 1 && it.used.elapsed() >= GRACE;
            let mut idle =
                Vec::from_iter(held.iter().filter(|it| is_idle(it.1)).map(|(id, it)| (it.used, *id)));
            idle.sort_unstable_by_key(|it| it.0);
            idle.into_iter().find_map(|(_, id)| {
                held.remove(&id);
                take()
            })
        };
        take().or_else(make_room).ok_or_else(|| {
            let detail = format!(
                "this follower watches {MAX_HELD} addresses at most, and has no room for yours; close a stream, send a \
                 shorter list, or ask another follower"
            );
            Problem::new(Code::Busy, detail).retry_after(GRACE)
        })
    }

    fn keep(&self, list: Watchlist, room: Pass) -> WatchlistSummary {
        let (summary, used) = (list.summary(), Instant::now());
        self.held.lock().entry(summary.id).or_insert(Held { list: list.into(), used, _room: room }).used =
            used;
        summary
    }
}

/// Gives a follower a set of up to a million addresses to watch.
///
/// The body is addresses with anything but letters and digits between them, such as one a line or a JSON array. As
/// `application/octet-stream` it is 32 bytes for each. The same set has the same id at every follower. A follower may
/// forget a list that nobody reads, and forgets all when it restarts: on `not_found`, send it again.
#[utoipa::path(post, path = "/v1/watchlists", tag = "follower",
    request_body(content((Vec<Address> = "application/json"), (String = "text/plain"), ("application/octet-stream"))),
    responses((status = 200, description = "The list's id", body = WatchlistSummary)))]
pub(super) async fn add_watchlist(
    State(api): Shared,
    headers: HeaderMap,
    body: Body,
) -> Reply<Json<WatchlistSummary>> {
    let is_binary = headers.get(CONTENT_TYPE).is_some_and(|kind| kind == BINARY);
    let length = body.size_hint().upper().map_or(MAX_BODY_BYTES, |it| it as usize);
    if length > MAX_BODY_BYTES {
        return Err(too_large().into());
    }
    let most = length / if is_binary { size_of::<Address>() } else { ADDRESS_LETTERS };
    let room = match api.node.backend.is_follower() {
        true => api.watchlists.reserve(Asker::current(), most),
        false => Err(Problem::new(
            Code::NotFound,
            "a validator watches nothing; ask a node that runs `tidewater follow`",
        )),
    };
    let room = match room {
        Ok(room) => room,
        Err(problem) => {
            // A client that is still sending would see a broken connection, and not the reason.
            let mut rest = body.into_data_stream();
            let _ = timeout(GRACE, async { while let Some(Ok(_)) = rest.next().await {} }).await;
            return Err(problem.into());
        }
    };
    let too_slow =
        || Problem::new(Code::Malformed, format!("a watchlist must arrive within {UPLOAD_TIME:?}"));
    let bytes = timeout(UPLOAD_TIME, to_bytes(body, MAX_BODY_BYTES)).await.map_err(|_| too_slow())?;
    let (bytes, turn) = (bytes.map_err(|_| too_large())?, api.watchlists.parsers.wait(1 + length).await);
    let keep = spawn_blocking(move || {
        let _held = turn;
        let list = parse(&bytes, is_binary)?;
        let room = room.resize(LEAST_CHARGE.max(list.summary().addresses as usize)).ok_or(Code::Busy)?;
        Ok::<_, Problem>(api.watchlists.keep(list, room))
    });
    Ok(Json(keep.await.map_err(|_| Code::Unavailable)??))
}

fn too_large() -> Problem {
    let detail =
        format!("a watchlist holds {MAX_WATCHED} addresses at most, in {MAX_BODY_BYTES} bytes; split it");
    Problem::new(Code::TooLarge, detail)
}

fn parse(bytes: &[u8], is_binary: bool) -> Result<Watchlist, Problem> {
    let malformed = |detail: String| Problem::new(Code::Malformed, detail);
    let addresses = Watchlist::read_addresses(bytes, is_binary).map_err(malformed)?;
    Watchlist::new(addresses).map_err(|bad| if bad.0 == 0 { malformed(bad.to_string()) } else { too_large() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_has_one_id_however_it_is_written() {
        let [one, two] = [1, 2].map(|byte| Address([byte; 32]));
        let binary = parse([two.0, one.0].as_flattened(), true).unwrap().summary();
        for text in [format!("\u{feff}{one}\r\n{two}\r\n{one}"), format!("[\"{two}\", \"{one}\"]")] {
            assert_eq!(parse(text.as_bytes(), false).unwrap().summary(), binary);
        }
        assert!(parse(format!("{one}\n{two}x").as_bytes(), false).unwrap_err().detail.contains("item 2"));
        assert!(parse(&[1; 33], true).is_err() && parse(b"\n", false).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_hoards_is_refused_and_only_idle_lists_make_way() {
        let lists = Watchlists::new();
        let add = |origin, byte| {
            let room = lists.reserve(Asker { origin, connection: 0 }, MAX_WATCHED)?;
            Ok::<_, Problem>(lists.keep(Watchlist::new(vec![Address([byte; 32])]).unwrap(), room).id)
        };
        let hoard = Vec::from_iter((0..9).map_while(|byte| add(1, byte).ok()));
        assert_eq!(add(1, 9).unwrap_err().code, Code::Busy);
        let _streams = Vec::from_iter(hoard.iter().map(|id| lists.get(id).unwrap()));
        let others = Vec::from_iter((10..20).map_while(|byte| add(byte.into(), byte).ok()));
        assert!(!others.is_empty() && (hoard.len() + others.len()) * MAX_WATCHED <= MAX_HELD);
        tokio::time::advance(GRACE).await;
        add(20, 20).unwrap();
        assert!(hoard.iter().all(|id| lists.get(id).is_ok()));
        assert_eq!(others.iter().filter(|id| lists.get(id).is_err()).count(), 1);
    }
}
