//! Submitting one transfer, and asking after one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{FromRequest, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tidewater_api::{
    BarrierQuery, Code, LookUpQuery, MinHeightQuery, Problem, ProofQuery, SubmitQuery, TransferStatus,
};
use tidewater_chain::{Hash, Receipt, Transfer, last_height_in};
use tokio::sync::mpsc;
use tokio::time::{timeout, timeout_at};

use super::failure::Reply;
use super::{Api, Shared};
use crate::asker::Asker;
use crate::backend::{RETRY_AFTER, explain};
use crate::desk::{self, Caller, IfUnpayable, Outcome, Waiter};

/// How long the client may take over its body, and the validator over its first answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// The validator has this long for that answer, however short the client's wait.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
/// A follower may have to ask a second source, which it does only after a slot of silence.
const LEAST_FOLLOWER_PATIENCE: Duration = Duration::from_millis(900);

/// Submit a transfer, and wait for its receipt.
///
/// Sending the same transfer again, to any validator, is always safe. Only a receipt and the code `expired` are
/// definitive: after any other answer, a well-signed transfer may still take effect.
#[utoipa::path(post, path = "/v1/transfers", tag = "transfers", params(SubmitQuery, ProofQuery, MinHeightQuery),
    request_body = Transfer,
    responses((status = 200, description = "Final", body = TransferStatus),
        (status = 202, description = "Still pending when the wait ended", body = TransferStatus)))]
pub(super) async fn submit(
    State(api): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    Query(query): Query<SubmitQuery>,
    Query(form): Query<ProofQuery>,
    request: Request,
) -> Reply<Response> {
    let body = timeout(PATIENCE, Bytes::from_request(request, &())).await;
    let body = match body.map_err(|_| explain(Code::Malformed, "the body did not arrive in time"))? {
        Ok(body) => body,
        Err(rejection) => return Ok(rejection.into_response()),
    };
    let transfer: Transfer =
        serde_json::from_slice(&body).map_err(|error| explain(Code::Malformed, error))?;
    let id = transfer.id(&api.node.chain.id());
    let outcome =
        wait(&api, &caller, id, transfer, query.wait()).await.unwrap_or(Outcome::rejected(Code::Busy));
    api.node.metrics.count_answers(outcome.name(), 1);
    match outcome {
        Outcome::Pending => Ok((StatusCode::ACCEPTED, Json(TransferStatus::Pending { id })).into_response()),
        Outcome::Final(placed) => {
            if let Some(final_at) = placed.final_at {
                api.node.metrics.time_stage("reply", final_at.elapsed());
            }
            Ok(Json(paid(id, placed.into_receipt(transfer), form)).into_response())
        }
        Outcome::Expired => Err(Code::Expired.into()),
        Outcome::Undecided(code) => {
            let detail = format!(
                "the transfer was passed on and may take effect, despite `{code}`; send the same one again"
            );
            let code = if code.is_transient() { code } else { Code::Unavailable };
            Err(Problem::new(code, detail).retry_after(RETRY_AFTER).into())
        }
        Outcome::Rejected { code, retry_after: None } => Err(code.into()),
        Outcome::Rejected { code, retry_after: Some(wait) } => {
            Err(Problem::from(code).retry_after(wait).into())
        }
    }
}

fn paid(id: Hash, mut receipt: Receipt, form: ProofQuery) -> TransferStatus {
    form.abridge(&mut receipt.block);
    TransferStatus::Final { id, receipt: receipt.into() }
}

/// The last thing heard of `transfer` within `patience`, or `None` if the validator is too busy to say anything.
async fn wait(
    api: &Api,
    caller: &Arc<Caller>,
    id: Hash,
    transfer: Transfer,
    patience: Duration,
) -> Option<Outcome> {
    let (arrived, (client, mut answers)) = (Instant::now(), mpsc::unbounded_channel());
    let least = if api.node.backend.is_follower() { LEAST_FOLLOWER_PATIENCE } else { LEAST_PATIENCE };
    let verdict = timeout(patience.clamp(least, PATIENCE), async {
        let waiter = Waiter {
            id,
            transfer: transfer.into(),
            line: None,
            arrived,
            asker: Asker::current(),
            client,
            seat: api.desk.seat(caller).await,
            is_taken: false,
            if_unpayable: IfUnpayable::IsTold,
        };
        api.desk.submit(caller, vec![waiter]).await;
        answers.recv().await
    });
    match verdict.await.ok()??.outcome {
        Outcome::Pending => {
            let last = timeout_at((arrived + patience).into(), answers.recv()).await.ok().flatten();
            Some(last.map_or(Outcome::Pending, |answer| answer.outcome))
        }
        last => Some(last),
    }
}

/// A transfer's status, and its receipt however old.
///
/// A validator indexes only the blocks that it holds whole. Once it has dropped any, it answers `expiry_needed` where it
/// cannot be sure without `expires`. Any answer but a receipt is as current as a balance.
#[utoipa::path(get, path = "/v1/transfers/{id}", tag = "transfers",
    params(("id" = Hash, Path), LookUpQuery, ProofQuery, MinHeightQuery),
    responses((status = 200, description = "What this validator knows", body = TransferStatus)))]
pub(super) async fn look_up(
    State(api): Shared,
    Path(id): Path<Hash>,
    Query(query): Query<LookUpQuery>,
    Query(form): Query<ProofQuery>,
    Query(since): Query<MinHeightQuery>,
) -> Reply<Json<TransferStatus>> {
    let query = LookUpQuery { expires: query.expires.map(last_height_in) };
    // Once its last height is final, no later block can change the answer.
    let is_doubtful = api.node.needs_barrier(since) && query.expires.is_none_or(|it| it > api.node.height());
    let height = api.node.height();
    let found = find(&api, id, query, form).await?;
    if !is_doubtful || matches!(*found, TransferStatus::Final { .. }) {
        return Ok(found);
    }
    api.node.barrier(BarrierQuery::default()).await.map_err(|problem| match *found {
        TransferStatus::Pending { .. } => {
            let detail = format!("the transfer is pending here at height {height}, but {}", problem.detail);
            Problem { pending: true, detail, ..problem }
        }
        _ => problem,
    })?;
    find(&api, id, query, form).await
}

async fn find(api: &Api, id: Hash, query: LookUpQuery, form: ProofQuery) -> Reply<Json<TransferStatus>> {
    let serving = api.node.check_serving();
    // In this order, a transfer that becomes final between the two looks is found by the second.
    let pending = api.node.backend.is_pending(id).await?;
    Ok(Json(match desk::receipt(&api.node, api.node.height(), id, query.expires).await {
        Ok(Some(receipt)) => paid(id, receipt, form),
        _ if serving.is_err() => return Err(Code::CatchingUp.into()),
        Ok(None) | Err(Problem { code: Code::ExpiryNeeded, .. }) if pending => TransferStatus::Pending { id },
        Ok(None) => TransferStatus::Unknown { id },
        Err(problem) => return Err(problem.into()),
    }))
}
