//! What a validator says about itself, also while it is catching up.

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tidewater_api::{Code, Health, Phase, Problem, Stall, Status, Tally, Unanswered, Validators};
use tidewater_chain::{Chain, Genesis};
use tidewater_validator::{self as validator, Validator};

use super::failure::{Reply, explain};
use super::{Shared, json};

/// A validator is near the tip within this many slots, both of the highest that it knows to be final and of time.
const NEAR_TIP_SLOTS: u32 = 25;

/// Whether to send clients here.
///
/// Answers 200 once the validator serves clients and while blocks are becoming final, and otherwise 503 with the
/// reason.
#[utoipa::path(get, path = "/health", tag = "validator",
    responses((status = 200, description = "Healthy", body = Health)))]
pub(super) async fn health(State(api): Shared) -> Reply<Json<Health>> {
    let status = api.node.ask(Validator::status).await;
    let status = status.map_err(|_| explain(Code::Unavailable, "the validator is overloaded"))?;
    check_health(&status, &api.node.chain)?;
    Ok(Json(Health { phase: phase(status.phase), height: status.tip.height }))
}

/// How the validator is doing.
#[utoipa::path(get, path = "/v1/status", tag = "validator",
    responses((status = 200, description = "The status", body = Status)))]
pub(super) async fn status(State(api): Shared) -> Reply<Json<Status>> {
    let (chain, me) = (&api.node.chain, api.node.me);
    let status = api.node.ask(Validator::status).await?;
    let tally = |(vote, stake)| Tally { vote, stake };
    Ok(Json(Status {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        chain_id: chain.id(),
        validator: me,
        name: chain.genesis().validators[usize::from(me)].entry.name.clone(),
        phase: phase(status.phase),
        serving: status.serving,
        healthy: check_health(&status, chain).is_ok(),
        height: status.tip.height,
        slot: status.tip.slot,
        finalized_slot: status.finalized_slot,
        since_final_ms: status.since_final.as_millis() as u64,
        heard_stake: status.heard_stake,
        total_stake: chain.committee(status.tip.slot).total(),
        silent: status.silent,
        banned: status.banned,
        banned_by_stake: status.banned_by_stake,
        pending: status.pending as u64,
        stall: status.stall.map(|stall| Stall {
            slot: stall.slot,
            first_round: stall.first_round.into_iter().map(tally).collect(),
        }),
        unanswered: status.unanswered.map(|it| Unanswered {
            validators: it.validators,
            answered_stake: it.answered_stake,
            confirmed: it.is_confirmed,
        }),
    }))
}

/// Metrics for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "validator",
    responses((status = 200, description = "The metrics", body = String)))]
pub(super) async fn metrics(State(api): Shared) -> Response {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], api.node.scrape().await).into_response()
}

/// The genesis.
///
/// Receipts are only as good as the genesis that they are checked against: compare its hash with a chain id that
/// you got from someone whom you trust.
#[utoipa::path(get, path = "/v1/genesis", tag = "chain",
    responses((status = 200, description = "The genesis", body = Genesis)))]
pub(super) async fn genesis(State(api): Shared) -> Response {
    json(&api.genesis)
}

/// The validators and their stake.
#[utoipa::path(get, path = "/v1/validators", tag = "chain",
    responses((status = 200, description = "The committee", body = Validators)))]
pub(super) async fn validators(State(api): Shared) -> Response {
    json(&api.validators)
}

fn check_health(status: &validator::Status, chain: &Chain) -> Result<(), Problem> {
    let (behind, quiet) = (status.finalized_slot.saturating_sub(status.tip.slot), status.since_final);
    let percent = |stake| u128::from(stake) * 100 / u128::from(chain.committee(status.tip.slot).total());
    let heard = percent(status.heard_stake);
    if status.banned {
        Err(explain(Code::Banned, format!("{}% of the stake has banned it", percent(status.banned_by_stake))))
    } else if !status.serving || behind > NEAR_TIP_SLOTS.into() {
        Err(explain(
            Code::CatchingUp,
            format!("it hears {heard}% of the stake, and is at least {behind} slots behind"),
        ))
    } else if quiet > chain.slot_time() * NEAR_TIP_SLOTS {
        let seconds = quiet.as_secs();
        Err(explain(
            Code::Unavailable,
            format!("it hears {heard}% of the stake, and nothing has been final for {seconds} s"),
        ))
    } else {
        Ok(())
    }
}

fn phase(phase: validator::Phase) -> Phase {
    match phase {
        validator::Phase::CatchingUp => Phase::CatchingUp,
        validator::Phase::Observing => Phase::Observing,
        validator::Phase::Voting => Phase::Voting,
    }
}
