//! The HTTP API. `docs/reference/api.md` describes it for clients.

mod backlog;
mod blocks;
mod committee;
mod connection;
#[cfg(test)]
mod crowds;
mod dashboard;
mod description;
mod entrance;
mod epochs;
mod event_source;
mod excerpts;
mod failure;
mod freshness;
mod history;
mod info;
mod lanes;
mod lines;
mod parameters;
mod proposals;
mod queries;
mod room;
#[cfg(test)]
mod scene;
mod server;
mod snapshots;
mod socket;
mod statements;
mod stream;
#[cfg(test)]
mod tests;
mod transfers;
mod upload;
mod watch;
mod watchlists;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures_util::{Stream, StreamExt};
use serde::Serialize;
use tidewater_api::{Code, MAX_TRANSFER_JSON_BYTES, Problem};
use tower_http::cors::CorsLayer;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::failure::Reply;
use self::parameters::Known;
use self::proposals::Proposals;
use self::room::{Room, SMALL_BYTES};
pub use self::server::{Listener, Server, raise_file_limit};
use self::upload::Upload;
use self::watchlists::Watchlists;
use crate::desk::Desk;
use crate::gate::Gate;
use crate::service::Service;

const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(86_400);

/// What the handlers share.
struct Api {
    node: Arc<Service>,
    desk: Desk,
    room: Room,
    /// The metrics are long to write, and hundreds that the core answered together would hold up their lane.
    scrapes: entrance::Entrance,
    watchlists: Watchlists,
    proposals: Proposals,
    upload: Upload,
    /// For the bundles of snapshots that wait for `room` and `upload`.
    bundle_turns: Gate,
    loans: snapshots::Loans,
    /// Their own, so that no till waits behind a follower.
    excerpts_upload: Upload,
    proofs_upload: Upload,
    documents_upload: Upload,
    /// For a large committee it takes milliseconds to write.
    genesis: Bytes,
    committee: committee::Written,
}

impl Api {
    /// Sends an answer that is written already. That takes no work, so nothing else would keep it from filling the line: the
    /// genesis of 1,200 validators has 0.8 MB.
    async fn document(&self, text: &Bytes) -> Response {
        self.documents_upload.wait_to_send(text.len()).await;
        json(text)
    }
}

type Shared = State<Arc<Api>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Tidewater",
        description = "Submit transfers to a validator, and get receipts that anyone can check against the genesis."
    ),
    components(schemas(Problem))
)]
struct Description;

fn router(node: Arc<Service>, desk: Desk, room: Room) -> Router {
    let genesis = to_json(node.chain.genesis());
    let api = Arc::new(Api {
        upload: Upload::new(&node.chain, node.blocks_mb_per_s),
        bundle_turns: Gate::new(snapshots::BUNDLES_WAITING, 1),
        loans: snapshots::Loans::default(),
        excerpts_upload: Upload::quarter(&node.chain, node.blocks_mb_per_s),
        proofs_upload: Upload::quarter(&node.chain, node.blocks_mb_per_s),
        documents_upload: Upload::quarter(&node.chain, node.blocks_mb_per_s),
        node,
        desk,
        room,
        scrapes: entrance::Entrance::new(),
        watchlists: Watchlists::new(),
        proposals: Proposals::new(),
        genesis,
        committee: committee::Written::default(),
    });
    let of_the_chain = OpenApiRouter::new()
        .routes(routes!(transfers::submit))
        .routes(routes!(queries::evidence))
        // The routes below count their own answers.
        .route_layer(middleware::from_fn_with_state(api.clone(), within_room))
        .routes(routes!(excerpts::excerpts))
        .routes(routes!(stream::submit_many))
        .routes(routes!(freshness::barrier))
        .routes(routes!(freshness::signed_barrier))
        .routes(routes!(queries::account))
        .routes(routes!(statements::statement))
        .routes(routes!(statements::follow_account))
        .routes(routes!(statements::leaps))
        .routes(routes!(watchlists::add_watchlist))
        .routes(routes!(watch::watch_page))
        .routes(routes!(watch::watch))
        .routes(routes!(queries::balance_proof))
        .routes(routes!(snapshots::latest_snapshot))
        .routes(routes!(snapshots::bundle))
        .route_layer(middleware::from_fn_with_state(api.clone(), while_serving));
    let proven = OpenApiRouter::new()
        .routes(routes!(transfers::look_up))
        .routes(routes!(queries::slot))
        .route_layer(middleware::from_fn_with_state(api.clone(), within_room))
        .routes(routes!(blocks::block))
        .routes(routes!(blocks::follow))
        .routes(routes!(history::history))
        .route_layer(middleware::from_fn_with_state(api.clone(), also_when_behind));
    // Events say only what happens from now on, so they cannot trail a receipt.
    let live = OpenApiRouter::new()
        .routes(routes!(queries::events))
        .route_layer(middleware::from_fn_with_state(api.clone(), once_caught_up));
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(info::health))
        .routes(routes!(info::status))
        .routes(routes!(info::metrics))
        .routes(routes!(epochs::epochs))
        .routes(routes!(info::genesis))
        .routes(routes!(committee::validators))
        .routes(routes!(committee::members))
        .routes(routes!(proposals::propose))
        .merge(of_the_chain)
        .merge(proven)
        .merge(live)
        .split_for_parts();
    failure::describe(&mut description);
    let known = Arc::new(Known::new(&description));
    let description = Bytes::from(description::to_json(&description));
    router
        .merge(dashboard::routes())
        .route("/openapi.json", get(async move |State(api): Shared| api.document(&description).await))
        .route_layer(middleware::from_fn_with_state(api.clone(), freshness::await_min_height))
        .route_layer(middleware::from_fn_with_state(known, parameters::refuse_unknown))
        .layer(DefaultBodyLimit::max(MAX_TRANSFER_JSON_BYTES))
        .layer(middleware::map_response(failure::make_uniform))
        .layer(middleware::map_response(freshness::forbid_caching))
        .layer(CorsLayer::permissive().max_age(PREFLIGHT_LIFETIME))
        .layer(middleware::from_fn_with_state(api.clone(), info::judge_options_too))
        .with_state(api)
}

/// No answer may trail a receipt that the validator gave before it was restarted, or be far behind the chain.
async fn while_serving(State(api): Shared, request: Request, next: Next) -> Reply<Response> {
    api.node.check_serving()?;
    Ok(next.run(request).await)
}

/// What is proven final is never out of date, so a node gives it also when it is behind or has just started. It cannot say
/// that anything is lacking: a handler that says so with a success checks for itself.
async fn also_when_behind(State(api): Shared, request: Request, next: Next) -> Reply<Response> {
    let serving = api.node.check_serving();
    // A block that is asked for by its height says nothing of how far the chain has come.
    let is_by_height = ["/v1/blocks/", "/v1/history/"].iter().any(|it| request.uri().path().starts_with(it));
    if (api.node.has_lost_disk() && !is_by_height) || api.node.is_untied() {
        serving?;
    }
    let response = next.run(request).await;
    if !response.status().is_success() {
        serving?;
    }
    Ok(response)
}

/// A validator that is behind says nothing about the chain.
async fn once_caught_up(State(api): Shared, request: Request, next: Next) -> Reply<Response> {
    if !api.node.is_caught_up() {
        return Err(Code::CatchingUp.into());
    }
    Ok(next.run(request).await)
}

/// A long proof or a list of evidence is large, and every connection may leave one unread.
async fn within_room(State(api): Shared, request: Request, next: Next) -> Reply<Response> {
    let (head, body) = next.run(request).await.into_parts();
    if body.size_hint().lower() <= SMALL_BYTES as u64 {
        return Ok(Response::from_parts(head, body));
    }
    let bytes = to_bytes(body, usize::MAX).await.map_err(|_| Code::Unavailable)?;
    Ok(Response::from_parts(head, api.room.hold(bytes, None)?.into()))
}

fn to_json(answer: &impl Serialize) -> Bytes {
    serde_json::to_vec(answer).expect("an answer is JSON").into()
}

/// A response of JSON that is written already.
fn json(text: &Bytes) -> Response {
    ([(CONTENT_TYPE, "application/json")], text.clone()).into_response()
}

/// A response that sends `chunks` as they come.
fn streaming(media_type: &'static str, chunks: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    breakable(media_type, chunks.map(Ok))
}

/// An error cuts the connection.
fn breakable(
    media_type: &'static str,
    chunks: impl Stream<Item = std::io::Result<Bytes>> + Send + 'static,
) -> Response {
    let body = Body::from_stream(chunks);
    // The last header keeps nginx from holding receipts back.
    ([(CONTENT_TYPE, media_type)], [("x-accel-buffering", "no")], body).into_response()
}
