//! The route that renews an old proof.

use axum::Json;
use axum::extract::{Path, State};
use tidewater_api::{Code, Problem};
use tidewater_chain::{FinalityProof, Height};

use super::Shared;
use super::failure::Reply;

/// Proves a final block by its path to the root of history, which needs no signature of the block's own committee.
///
/// The root is that of the first change of committee that covers the block. Put the answer in the place of an old receipt's
/// `block`. It is `not_found` while no change that this node knows has such a root.
#[utoipa::path(get, path = "/v1/history/{height}", tag = "chain",
    params(("height" = u64, Path, minimum = 1)),
    responses((status = 200, description = "The block's header and its path", body = FinalityProof)))]
pub(super) async fn history(State(api): Shared, Path(height): Path<Height>) -> Reply<Json<FinalityProof>> {
    if height == 0 || api.node.chain.history_root_over(height).is_none() {
        let detail = "no change of committee known here has a root of history over that height; a later one may yet come";
        return Err(Problem::new(Code::NotFound, detail).into());
    }
    if height > api.node.height() {
        return Err(Code::CatchingUp.into());
    }
    let proof = api.node.history_proof(api.node.header(height).await?).await?;
    api.proofs_upload.wait_to_send(PROOF_BYTES).await;
    Ok(Json(proof))
}

/// About the size of an answer, on a chain that is some years old.
const PROOF_BYTES: usize = 2_500;
