//! Questions about accounts, slots and other validators' conduct.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::response::Response;
use futures_util::stream::unfold;
use tidewater_api::{
    Account, BarrierQuery, Code, Event, EvidenceList, MinHeightQuery, NDJSON, Problem, ProofQuery,
    SlotStatus, write_line,
};
use tidewater_archive::Question;
use tidewater_chain::{Address, BalanceProof, Slot};

use super::failure::Reply;
use super::{Shared, json, streaming, to_json};
use crate::backend::explain;

/// An account's final balance.
///
/// It reflects every receipt that this validator has given. Without `min_height`, a node that has passed no read barrier for six beats
/// (usually 2.4 s) first passes one, or else says `catching_up`.
#[utoipa::path(get, path = "/v1/accounts/{address}", tag = "chain",
    params(("address" = Address, Path), MinHeightQuery),
    responses((status = 200, description = "The balance", body = Account)))]
pub(super) async fn account(
    State(api): Shared,
    Path(address): Path<Address>,
    Query(query): Query<MinHeightQuery>,
) -> Reply<Json<Account>> {
    if api.node.needs_barrier(query) {
        api.node.barrier(BarrierQuery::default()).await?;
    }
    let read = || api.node.backend.account(address);
    let (least, account) = (api.node.height(), read().await?);
    if account.height >= least {
        return Ok(Json(account));
    }
    // Receipts go out before the ledger applies their block. The archive gets it after the ledger.
    api.node.read(least, |_| Ok(())).await?;
    Ok(Json(read().await?))
}

/// An account's balance in the latest certified snapshot, with its proof.
///
/// That is usually under a minute old. A balance of zero has a proof too. A `min_height` applies to the snapshot.
#[utoipa::path(get, path = "/v1/accounts/{address}/proof", tag = "chain",
    params(("address" = Address, Path), MinHeightQuery),
    responses((status = 200, description = "The page that lists the account, or would", body = BalanceProof)))]
pub(super) async fn balance_proof(
    State(api): Shared,
    Path(address): Path<Address>,
    Query(query): Query<MinHeightQuery>,
) -> Reply<Json<BalanceProof>> {
    let lacking = || {
        Problem::new(Code::NotFound, "no certified snapshot is here yet; ask another node, or in a minute")
    };
    let proof = api.node.backend.balance_proof(address).await?.ok_or_else(lacking)?;
    let height = proof.snapshot.height();
    if query.min_height.is_some_and(|least| height < least) {
        return Err(explain(Code::CatchingUp, format!("its latest snapshot is of height {height}")).into());
    }
    Ok(Json(proof))
}

/// A slot's irrevocable outcome, with its proof.
#[utoipa::path(get, path = "/v1/slots/{slot}", tag = "chain",
    params(("slot" = u64, Path, minimum = 1), ProofQuery, MinHeightQuery),
    responses((status = 200, description = "The outcome so far", body = SlotStatus)))]
pub(super) async fn slot(
    State(api): Shared,
    Path(slot): Path<Slot>,
    Query(form): Query<ProofQuery>,
) -> Reply<Json<SlotStatus>> {
    if slot == 0 {
        return Err(Problem::new(Code::NotFound, "slot 0 is the genesis, which is at /v1/genesis").into());
    }
    let serving = api.node.check_serving();
    let announced = api.node.height();
    let found = api.node.read_held(announced, move |archive| {
        archive.height_from_slot(slot)?.map(|height| Ok((height, archive.proof(height)?))).transpose()
    });
    let proof = match found.await? {
        // It is decided, and its certificates cannot be read. Those of a later block may just not be written yet.
        Ok(Some((height, None))) if height <= announced => return Err(Code::Unavailable.into()),
        Ok(found) => found.and_then(|(_, proof)| proof),
        Err(_) => Some(api.node.recall_proof(Question::Slot(slot)).await?),
    };
    let mut proof = match proof {
        Some(proof) => Some(api.node.renew(proof).await),
        None => None,
    };
    if let Some(proof) = &mut proof {
        form.abridge(proof);
    }
    Ok(Json(match proof {
        None => serving.map(|()| SlotStatus::Undecided { slot })?,
        Some(proof) if proof.header.slot == slot => SlotStatus::Final { slot, proof },
        Some(proof) if (proof.header.parent.slot + 1..proof.header.slot).contains(&slot) => {
            SlotStatus::Skipped { slot, proof }
        }
        Some(_) => return Err(Code::Unavailable.into()),
    }))
}

/// Proof of other validators' misconduct.
#[utoipa::path(get, path = "/v1/evidence", tag = "chain",
    responses((status = 200, description = "What this validator has kept", body = EvidenceList)))]
pub(super) async fn evidence(State(api): Shared) -> Response {
    let write = || to_json(&EvidenceList { evidence: api.node.evidence() });
    // It is written again after the wait, so that those who wait hold no copy.
    let bytes = write().len();
    api.documents_upload.wait_to_send(bytes).await;
    json(&write())
}

/// Certificates and final blocks, as they happen.
///
/// This is for watching, and has no memory: it ends if the client falls behind, or the node leaps over blocks.
/// `/v1/blocks` misses nothing.
/// It opens once the validator has caught up, which may be before it serves.
#[utoipa::path(get, path = "/v1/events", tag = "validator",
    responses((status = 200, description = "One event a line, without end", body = Event, content_type = NDJSON)))]
pub(super) async fn events(State(api): Shared) -> Response {
    let lines = unfold(api.node.events(), async |mut events| {
        let mut line = Vec::new();
        write_line(&*events.recv().await.ok()?, &mut line);
        Some((line.into(), events))
    });
    streaming(NDJSON, lines)
}
