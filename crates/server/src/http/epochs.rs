//! The proofs of epoch changes. They prove themselves, so a node gives them even while it is catching up, or has retired.

use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tidewater_api::{Code, EpochsPage, EpochsQuery};

use super::failure::Reply;
use super::{Shared, to_json};

/// The changes of the committee and the parameters, each with its proof.
///
/// Check each with the committee before it, beginning with that of the genesis. A proof of a later epoch needs them all.
#[utoipa::path(get, path = "/v1/epochs", tag = "chain", params(EpochsQuery),
    responses((status = 200, description = "A page of proofs", body = EpochsPage)))]
pub(super) async fn epochs(State(api): Shared, Query(query): Query<EpochsQuery>) -> Reply<Response> {
    let mut page = EpochsPage::of(&api.node.chain, query.from.unwrap_or(1));
    // With an old or an empty disk it may lack one that it has given before, so it never says that there are no more. But the
    // blocks that it gives cannot be checked without those that it has.
    if api.node.has_lost_disk() && api.node.check_serving().is_err() {
        if page.proofs.is_empty() {
            return Err(Code::CatchingUp.into());
        }
        page.more = true;
    }
    let page = api.room.hold(to_json(&page), None)?;
    api.proofs_upload.wait_to_send(page.len()).await;
    Ok(([(CONTENT_TYPE, "application/json")], page).into_response())
}
