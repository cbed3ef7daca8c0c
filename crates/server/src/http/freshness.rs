//! What keeps an answer from being out of date: the read barrier, `min_height`, and no caching.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, Request, State};
use axum::http::HeaderValue;
use axum::http::header::CACHE_CONTROL;
use axum::middleware::Next;
use axum::response::Response;
use tidewater_api::{Barrier, BarrierQuery, Code, MinHeightQuery};
use tidewater_chain::{Hash, SignedBarrier};
use tokio::time::timeout;

use super::Shared;
use super::failure::Reply;
use crate::backend::explain;

/// A node that is well gets a block within moments of any other. From one that is not, clients should move on.
const MIN_HEIGHT_WAIT: Duration = Duration::from_secs(1);

/// A height that covers every block that was final anywhere before this request.
///
/// The node has reached it. Pass it as `min_height` to any node, and the answer reflects every earlier payment. A node that is
/// cut off or behind says `catching_up`.
#[utoipa::path(get, path = "/v1/barrier", tag = "chain", params(BarrierQuery),
    responses((status = 200, description = "The height", body = Barrier)))]
pub(super) async fn barrier(State(api): Shared, Query(query): Query<BarrierQuery>) -> Reply<Json<Barrier>> {
    Ok(Json(Barrier { height: api.node.barrier(query).await? }))
}

/// A read barrier, signed together with a challenge. Only validators answer.
///
/// Those of a fifth of the stake prove to whoever has just drawn the challenge that the chain was no further.
#[utoipa::path(get, path = "/v1/barrier/{challenge}", tag = "chain",
    params(("challenge" = Hash, Path, description = "32 random bytes")),
    responses((status = 200, description = "The signed height", body = SignedBarrier)))]
pub(super) async fn signed_barrier(
    State(api): Shared,
    Path(challenge): Path<Hash>,
) -> Reply<Json<SignedBarrier>> {
    let keys = api.node.keys.as_ref().ok_or_else(|| explain(Code::NotFound, "a follower signs nothing"))?;
    let height = api.node.barrier(BarrierQuery::default()).await?;
    Ok(Json(SignedBarrier::new(&api.node.chain.id(), keys, &challenge, height)))
}

/// Holds a request back until the node has reached its `min_height`. A route takes one by listing [`MinHeightQuery`].
pub(super) async fn await_min_height(
    State(api): Shared,
    Query(query): Query<MinHeightQuery>,
    request: Request,
    next: Next,
) -> Reply<Response> {
    if let Some(least) = query.min_height.filter(|&least| least > api.node.height()) {
        let _ = timeout(MIN_HEIGHT_WAIT, api.node.archived(least)).await;
        let height = api.node.height();
        if height < least {
            return Err(explain(Code::CatchingUp, format!("it is at height {height}, below {least}")).into());
        }
    }
    Ok(next.run(request).await)
}

/// Without this header a browser or a proxy may reuse an answer (RFC 9111, 4.2.2).
pub(super) async fn forbid_caching(mut response: Response) -> Response {
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}
