//! What a validator says about itself, also while it is catching up.

use axum::Json;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tidewater_api::{Code, Health, Status};
use tidewater_chain::Genesis;

use super::Shared;
use super::failure::Reply;

/// Whether to send clients here.
///
/// Answers 200 while the validator serves clients and votes, its disk answers, and blocks are becoming final. Otherwise it
/// answers 503 with the reason.
#[utoipa::path(get, path = "/health", tag = "validator",
    responses((status = 200, description = "Healthy", body = Health)))]
pub(super) async fn health(State(api): Shared) -> Reply<Json<Health>> {
    let health = api.node.backend.health().await?;
    if api.node.trails_an_answer() {
        return Err(Code::CatchingUp.into());
    }
    Ok(Json(health))
}

/// The layer for CORS answers every OPTIONS with 200, and that is the method of HAProxy's check unless another is named.
pub(super) async fn judge_options_too(api: Shared, request: Request, next: Next) -> Response {
    let is_check = request.method() == Method::OPTIONS && request.uri().path() == "/health";
    let mut response = next.run(request).await;
    if is_check && let Err(failure) = health(api).await {
        *response.status_mut() = failure.into_response().status();
    }
    response
}

/// How the validator is doing.
#[utoipa::path(get, path = "/v1/status", tag = "validator",
    responses((status = 200, description = "The status", body = Status)))]
pub(super) async fn status(State(api): Shared) -> Reply<Json<Status>> {
    let mut status = api.node.backend.status().await?;
    if api.node.trails_an_answer() {
        (status.serving, status.healthy) = (false, false);
    }
    Ok(Json(Status { busiest_senders: api.node.busiest_senders(), ..status }))
}

/// Metrics for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "validator",
    responses((status = 200, description = "The metrics", body = String)))]
pub(super) async fn metrics(State(api): Shared) -> Response {
    let mut now = api.scrapes.pass(api.node.backend.scrape()).await;
    if let Some(bytes) = api.node.archive.free_bytes() {
        now.gauge("disk_free_bytes", "What the data folder's file system has left", bytes as f64);
    }
    let text = api.node.metrics.render(now);
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text).into_response()
}

/// The genesis.
///
/// Receipts are only as good as the genesis that they are checked against: compare its hash with a chain id that
/// you got from someone whom you trust.
#[utoipa::path(get, path = "/v1/genesis", tag = "chain",
    responses((status = 200, description = "The genesis", body = Genesis)))]
pub(super) async fn genesis(State(api): Shared) -> Response {
    api.document(&api.genesis).await
}
