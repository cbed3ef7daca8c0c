//! The proof that a transfer has expired.

use axum::extract::{Path, Query, State};
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::{iter, unfold};
use tidewater_api::{Code, ExcerptsQuery, NDJSON, Problem, write_line};
use tidewater_chain::{Excerpt, Hash, last_height_in};
use tokio::time::sleep;

use super::failure::Reply;
use super::{Shared, streaming};
use crate::backend::RETRY_AFTER;
use crate::service::MAX_BLOCK_READS;

/// For each block that could hold a transfer, the page of its register that would list it.
///
/// They come from the highest block down, so each header is the parent of the one before. If none lists the transfer, it
/// has expired. If they break off, ask again, here or elsewhere, from the next height.
#[utoipa::path(get, path = "/v1/transfers/{id}/excerpts", tag = "transfers",
    params(("id" = Hash, Path), ExcerptsQuery),
    responses((status = 200, description = "One excerpt a line", body = Excerpt, content_type = NDJSON)))]
pub(super) async fn excerpts(
    State(api): Shared,
    Path(id): Path<Hash>,
    Query(ExcerptsQuery { expires, from }): Query<ExcerptsQuery>,
) -> Reply<Response> {
    let expires = last_height_in(expires);
    let (highest, tip) = (from.unwrap_or(expires).min(expires), api.node.height());
    if highest > tip {
        let detail = format!("this validator's final blocks end at height {tip}; a later one may yet come");
        return Err(Problem::new(Code::NotFound, detail).into());
    }
    let heights = (api.node.chain.first_height_for(expires)..=highest).rev();
    let node = api.node.clone();
    let read = move |height| {
        let node = node.clone();
        async move {
            loop {
                match node.excerpt(height, id).await {
                    Err(problem) if problem.code == Code::Busy => sleep(RETRY_AFTER).await,
                    excerpt => break excerpt.ok(),
                }
            }
        }
    };
    // A read that is not polled would keep its turn, so each pair ends before any of it waits for the client.
    let pairs = iter(heights).map(read).chunks(MAX_BLOCK_READS).then(join_all).flat_map(iter).boxed();
    let lines = unfold((api, pairs), move |(api, mut excerpts)| async move {
        let (excerpt, mut line) = (excerpts.next().await??, Vec::new());
        write_line(&excerpt, &mut line);
        api.excerpts_upload.wait_to_send(line.len()).await;
        Some((line.into(), (api, excerpts)))
    });
    Ok(streaming(NDJSON, lines))
}
