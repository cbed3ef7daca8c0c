//! Final blocks, one or all.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::stream::unfold;
use tidewater_api::{
    BINARY, BlockQuery, BlocksQuery, Code, FinalBlock, MinHeightQuery, NDJSON, Problem, abridge, write_line,
};
use tidewater_chain::{Block, FinalityProof, Height};
use tokio::time::{sleep, timeout};

use super::failure::Reply;
use super::{Api, Shared, streaming};
use crate::backend::{PATIENCE, RETRY_AFTER};

#[derive(Clone, Copy)]
struct Form {
    binary: bool,
    transfers: bool,
    descendants: u32,
}

impl Form {
    fn new(headers: &HeaderMap, transfers: Option<bool>, descendants: Option<u32>) -> Self {
        let accepted = headers.get(ACCEPT).and_then(|value| value.to_str().ok());
        Self {
            binary: accepted.is_some_and(|types| types.starts_with(BINARY)),
            transfers: transfers != Some(false),
            descendants: descendants.unwrap_or(u32::MAX),
        }
    }

    fn media_type(self, json: &'static str) -> &'static str {
        if self.binary { BINARY } else { json }
    }

    fn write(self, mut proof: FinalityProof, block: Option<&Block>) -> Vec<u8> {
        abridge(&mut proof, self.descendants);
        let (transfers, mut bytes) = (block.map(|block| block.body().transfers()), Vec::new());
        match self.binary {
            true => FinalBlock::write_frame(&proof, transfers, &mut bytes),
            false => write_line(&FinalBlock { proof, transfers: transfers.map(<[_]>::to_vec) }, &mut bytes),
        }
        bytes.shrink_to_fit();
        bytes
    }
}

/// A final block, with its proof and all its transfers.
///
/// `Accept: application/octet-stream` gives a compact binary form. That is for those who store blocks, so its proofs are never
/// renewed.
#[utoipa::path(get, path = "/v1/blocks/{height}", tag = "chain",
    params(("height" = u64, Path, minimum = 1), BlockQuery, MinHeightQuery),
    responses((status = 200, description = "The block",
        content((FinalBlock = "application/json"), ("application/octet-stream")))))]
pub(super) async fn block(
    State(api): Shared,
    Path(height): Path<Height>,
    Query(query): Query<BlockQuery>,
    headers: HeaderMap,
) -> Reply<Response> {
    let (tip, form) = (api.node.height(), Form::new(&headers, query.transfers, query.descendants));
    let bytes = if (1..=tip).contains(&height) {
        read(&api, height, form).await?
    } else if api.node.may_pass_on(height).await {
        let bytes = timeout(PATIENCE, read(&api, height, form)).await.map_err(|_| Code::CatchingUp)??;
        api.node.on_passed_on(height);
        bytes
    } else {
        let detail =
            format!("this validator's final blocks have heights from 1 to {tip}; a later one may yet come");
        return Err(Problem::new(Code::NotFound, detail).into());
    };
    Ok(([(CONTENT_TYPE, form.media_type("application/json"))], bytes).into_response())
}

/// Every final block from a height on, without gaps and without end.
///
/// If it breaks off, ask again, here or elsewhere, from the height after the last block received.
#[utoipa::path(get, path = "/v1/blocks", tag = "chain", params(BlocksQuery),
    responses((status = 200, description = "One block a line, or a frame",
        content((FinalBlock = "application/x-ndjson"), ("application/octet-stream")))))]
pub(super) async fn follow(
    State(api): Shared,
    Query(query): Query<BlocksQuery>,
    headers: HeaderMap,
) -> Reply<Response> {
    if query.from > api.node.height() {
        api.node.check_serving()?;
    }
    let form = Form::new(&headers, query.transfers, query.descendants);
    let blocks = unfold((api, query.from.max(1)), move |(api, height)| async move {
        tokio::select! {
            _ = api.node.archived(height), if form.transfers => {}
            _ = api.node.provable(height), if !form.transfers => {}
            () = api.node.retired_below(height) => return None,
        }
        loop {
            match read(&api, height, form).await {
                Ok(bytes) => return Some((bytes, (api, height + 1))),
                Err(problem) if problem.code == Code::Busy => sleep(RETRY_AFTER).await,
                Err(_) => return None,
            }
        }
    });
    Ok(streaming(form.media_type(NDJSON), blocks))
}

async fn read(api: &Api, height: Height, form: Form) -> Result<Bytes, Problem> {
    let renewed = match !form.binary && api.node.is_renewable(height) {
        true => api.node.history_proof(api.node.header(height).await?).await.ok(),
        false => None,
    };
    if !form.transfers {
        let proof = match renewed {
            Some(proof) => proof,
            None => api.node.proof(height).await?,
        };
        let bytes = api.room.hold(form.write(proof, None), None)?;
        api.proofs_upload.wait_to_send(bytes.len()).await;
        return Ok(bytes);
    }
    let write = async {
        let (room, reserved) = (api.room.clone(), api.room.reserve_for_block(&api.node.chain).await?);
        Ok(move |block: Arc<Block>, proof| {
            room.hold(form.write(renewed.unwrap_or(proof), Some(&block)), Some(reserved))
        })
    };
    let bytes = api.node.read_block(height, write).await??;
    api.upload.wait_to_send(bytes.len()).await;
    Ok(bytes)
}
