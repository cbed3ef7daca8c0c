//! Certified snapshots, for a follower to start from.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tidewater_api::{BINARY, Code, Problem};
use tidewater_chain::{Height, SnapshotCertificate};
use tidewater_snapshot::Bundle;
use tokio::task::spawn_blocking;

use super::Shared;
use super::failure::Reply;

/// Of these one address gets four, which is what a follower asks for at once. Together they are about a full block, so a crowd
/// holds up no block for long, even from the same address.
pub(super) const BUNDLES_WAITING: usize = 6;

/// The certificate of the latest snapshot that this validator can serve.
#[utoipa::path(get, path = "/v1/snapshots/latest", tag = "chain",
    responses((status = 200, description = "The manifest, and who has attested to it", body = SnapshotCertificate)))]
pub(super) async fn latest_snapshot(State(api): Shared) -> Reply<Json<SnapshotCertificate>> {
    let latest = api.node.backend.snapshots().await?.into_iter().next();
    let lacking =
        || Problem::new(Code::NotFound, "no certified snapshot is here; ask a validator, or in a minute");
    Ok(Json(latest.ok_or_else(lacking)?.certificate))
}

/// 512 pages of a snapshot, with their path to its root.
///
/// A validator keeps a snapshot for a minute or two.
#[utoipa::path(get, path = "/v1/snapshots/{height}/{index}", tag = "chain",
    params(("height" = u64, Path), ("index" = u32, Path, maximum = 4_294_967_295_u32)),
    responses((status = 200, description = "The bundle", content(("application/octet-stream")))))]
pub(super) async fn bundle(
    State(api): Shared,
    Path((height, index)): Path<(Height, u32)>,
) -> Reply<Response> {
    let lacking = || Problem::new(Code::NotFound, "that is not here; /v1/snapshots/latest says what is");
    let image = async || {
        let mut images = api.node.backend.snapshots().await?.into_iter().map(|it| it.image);
        images.find(|it| it.height() == height && index < Bundle::count(&it.manifest())).ok_or_else(lacking)
    };
    // The work waits for its share of the line, so that asking and leaving costs nothing. No snapshot is kept alive meanwhile.
    image().await?;
    let turn = api.bundle_turns.enter().await?;
    let room = api.room.reserve().await?;
    api.upload.wait_to_send(Bundle::BYTES).await;
    drop(turn);
    let image = image().await?;
    let bytes = spawn_blocking(move || Some(Bundle::of(&image, index)?.encode())).await;
    let bytes = api.room.hold(bytes.ok().flatten().ok_or_else(lacking)?, Some(room))?;
    Ok(([(CONTENT_TYPE, BINARY)], bytes).into_response())
}
