//! Takes an approved proposal to the validator. Its approvals are all the authority that it needs, so anyone may post one.

use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use tidewater_api::{Code, Problem, ProposalTaken};
use tidewater_chain::{ApprovedProposal, Chain, Height, MAX_PROPOSAL_BYTES, ProposalError};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Shared;
use super::failure::Reply;
use crate::asker::Asker;
use crate::backend::explain;
use crate::gate::Gate;

/// Enough for the largest proposal as indented JSON.
const MAX_BODY_BYTES: usize = 8 * MAX_PROPOSAL_BYTES;
/// For the bodies of all clients together.
const ROOM_BYTES: usize = 16 * MAX_BODY_BYTES;
const UPLOAD_TIME: Duration = Duration::from_secs(10);
/// Each check is followed by a rest so many times as long. So all clients together get a twentieth of one core.
const REST_PER_WORK: u32 = 19;

pub(super) struct Proposals {
    room: Gate,
    checker: Gate,
}

impl Proposals {
    pub(super) fn new() -> Self {
        Self { room: Gate::new(ROOM_BYTES, 1).keeping(ROOM_BYTES / 2), checker: Gate::new(1, 1) }
    }

    /// Clients take turns. One that leaves does not cut the rest short.
    async fn in_turn<T: Send + 'static>(
        &self,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Code> {
        let turn = self.checker.enter().await?;
        let work = spawn_blocking(move || {
            let (began, outcome) = (Instant::now(), check());
            let rest = sleep(began.elapsed() * REST_PER_WORK);
            tokio::spawn(async move {
                rest.await;
                drop(turn);
            });
            outcome
        });
        work.await.map_err(|_| Code::Unavailable)
    }
}

/// Hands an approved proposal to a validator.
///
/// The validator passes it on to the others, and a leader announces it. It has taken effect once `/v1/epochs` has it. A
/// validator forgets it at a restart, or for another that is posted later, so post it again until then. That is always safe.
#[utoipa::path(post, path = "/v1/proposals", tag = "chain", request_body = ApprovedProposal,
    responses((status = 202, description = "It is valid, and is being passed on", body = ProposalTaken)))]
pub(super) async fn propose(State(api): Shared, body: Body) -> Reply<(StatusCode, Json<ProposalTaken>)> {
    let too_large =
        || Problem::new(Code::TooLarge, format!("a proposal has {MAX_BODY_BYTES} bytes of JSON at most"));
    let length = body.size_hint().upper().unwrap_or(MAX_BODY_BYTES as u64);
    let length = usize::try_from(length).ok().filter(|&it| it <= MAX_BODY_BYTES).ok_or_else(too_large)?;
    let _room = api.proposals.room.try_take(Asker::current(), length.max(1)).ok_or(Code::Busy)?;
    let bytes = timeout(UPLOAD_TIME, to_bytes(body, MAX_BODY_BYTES)).await;
    let bytes = bytes.map_err(|_| explain(Code::Malformed, "the body did not arrive in time"))?;
    let (bytes, node) = (bytes.map_err(|_| too_large())?, api.node.clone());
    if node.backend.is_follower() {
        return Err(
            Problem::new(Code::NotFound, "a follower takes no proposal; post it to a validator").into()
        );
    }
    // One that is behind would blame the proposal for an epoch that it has not heard of.
    node.check_serving()?;
    let approved = api.proposals.in_turn(move || check(&bytes, &node.chain, node.height())).await??;
    let proposal = approved.proposal.hash(&api.node.chain.id());
    match api.node.backend.propose(approved) {
        true => Ok((StatusCode::ACCEPTED, Json(ProposalTaken { proposal }))),
        false => Err(Code::Busy.into()),
    }
}

fn check(json: &[u8], chain: &Chain, height: Height) -> Result<ApprovedProposal, Problem> {
    let approved: ApprovedProposal =
        serde_json::from_slice(json).map_err(|it| explain(Code::Malformed, it))?;
    let checked = match approved.proposal.expires {
        expires if expires <= height => Err(ProposalError::Expired(expires)),
        _ => approved.verify(chain),
    };
    checked.map(|_| approved).map_err(|error| Problem::new(Code::BadProposal, error.to_string()))
}

#[tokio::test]
async fn checks_rest_for_most_of_the_time() {
    const WORK: Duration = Duration::from_millis(2);
    let (proposals, began) = (Proposals::new(), Instant::now());
    proposals.in_turn(|| std::thread::sleep(WORK)).await.unwrap();
    while proposals.in_turn(|| ()).await.is_err() {}
    assert!(began.elapsed() >= 20 * WORK);
}
