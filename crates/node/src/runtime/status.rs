//! The machine's status, as the API gives it.

use tidewater_api::{
    Code, Health, Lacking, Links, Membership, MoneyStatus, Phase, Problem, Stall, Status, Tally, Unanswered,
};
use tidewater_archive::Stock;
use tidewater_chain::{Chain, Stake, ValidatorId, quorum};
use tidewater_server::{NEAR_TIP_SLOTS, explain};
use tidewater_validator as validator;

pub(super) fn describe(
    status: validator::Status,
    links: Links,
    (lacking, stock): (Option<Lacking>, Stock),
    chain: &Chain,
    (me, membership): (ValidatorId, Membership),
) -> Status {
    let tally = |(vote, stake)| Tally { vote, stake };
    Status {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        chain_id: chain.id(),
        validator: Some(me),
        name: chain
            .epochs()
            .filter_map(|it| it.committee.entry(me))
            .last()
            .map(|it| it.name.clone())
            .unwrap_or_default(),
        membership: Some(membership),
        phase: phase(status.phase),
        serving: status.serving,
        healthy: check_health(&status, membership, &links, chain).is_ok(),
        height: status.tip.height,
        slot: status.tip.slot,
        unix_ms: status.tip.time.unix_ms,
        epoch: chain.epoch_at(status.tip.slot).number,
        epoch_hash: Some(chain.epoch_at(status.tip.slot).hash),
        boundary_height: chain.epoch_after(status.tip.slot).map(|next| next.first_height - 1),
        money: Some(MoneyStatus::new(chain.money_at(status.tip.height + 1), status.supply, status.accounts)),
        busiest_senders: Vec::new(),
        finalized_slot: status.finalized_slot,
        since_final_ms: status.since_final.as_millis() as u64,
        heard_stake: status.heard_stake,
        resuming_stake: status.resuming_stake,
        total_stake: status.committee.total(),
        silent: status.silent,
        banned: status.banned,
        banned_by_stake: status.banned_by_stake,
        hung_disk: status.hung_disk,
        full_disk: false,
        trailing: status.trailing,
        unheard: status.unheard,
        pending: status.pending as u64,
        stall: status.stall.map(|stall| Stall {
            slot: stall.slot,
            first_round: stall.first_round.into_iter().map(tally).collect(),
        }),
        lacks_history: status.lacks_history,
        intents: Vec::new(),
        lacks_log: status.lacks_log,
        lacks_trusted_epoch: status.lacks_trusted_epoch,
        told_of_succession: status.told_of_succession,
        awaited_epoch: status.awaited_epoch,
        unanswered: status.unanswered.map(|it| Unanswered {
            validators: it.validators,
            answered_stake: it.answered_stake,
            confirmed: it.is_confirmed,
        }),
        links: Some(links),
        lacking,
        handed_over_percent: stock.handed_on(),
        dropping_waits_at_percent: stock.held_up(),
        sources: Vec::new(),
    }
}

/// Healthy is a validator that serves, votes, keeps up and is heard, whose disk answers, and whose chain moves. All that reports on it goes by this.
pub(super) fn check_health(
    status: &validator::Status,
    membership: Membership,
    links: &Links,
    chain: &Chain,
) -> Result<Health, Problem> {
    let (behind, quiet) =
        (chain.timeline().distance(status.tip.slot, status.finalized_slot), status.since_final);
    let percent = |stake| u128::from(stake) * 100 / u128::from(status.committee.total());
    let heard = percent(status.heard_stake);
    let committee = &status.committee;
    let beyond_mtu = links.too_small_mtu.iter().map(|&peer| committee.stake(peer)).sum::<Stake>();
    if membership == Membership::Joining {
        Err(explain(Code::CatchingUp, "it has not reached its first epoch yet"))
    } else if membership.has_left() {
        Err(explain(Code::Unavailable, "its key has left the committee"))
    } else if status.banned {
        Err(explain(Code::Banned, format!("{}% of the stake has banned it", percent(status.banned_by_stake))))
    } else if status.hung_disk {
        Err(explain(Code::Unavailable, "its disk does not answer, so it casts no vote"))
    } else if status.unheard {
        Err(explain(
            Code::Unavailable,
            "its peers do not hear it, so no vote or transfer of its gets anywhere",
        ))
    } else if !committee.reaches(committee.total() - beyond_mtu, quorum::CERTIFICATE) {
        Err(explain(
            Code::Unavailable,
            format!(
                "the path's MTU is too small: long datagrams vanish on the way to {}% of the stake",
                percent(beyond_mtu)
            ),
        ))
    } else if status.lacks_trusted_epoch {
        Err(explain(Code::CatchingUp, "no peer or source has shown it an epoch with its `trusted_hash`"))
    } else if let Some(epoch) = status.awaited_epoch {
        Err(explain(
            Code::CatchingUp,
            format!("it cannot tell yet whether epoch {epoch}, of its `trusted_hash`, has begun"),
        ))
    } else if !status.serving || behind > chain.span(NEAR_TIP_SLOTS) {
        Err(explain(
            Code::CatchingUp,
            format!("it hears {heard}% of the stake, and is at least {behind} slots behind"),
        ))
    } else if quiet > chain.beat() * NEAR_TIP_SLOTS
        || status.stall.is_some()
        || !committee.reaches(status.heard_stake, quorum::CERTIFICATE)
    {
        let seconds = quiet.as_secs();
        Err(explain(
            Code::Unavailable,
            format!("it hears {heard}% of the stake, and nothing has been final for {seconds} s"),
        ))
    } else if status.trailing {
        Err(explain(Code::CatchingUp, "it trails: its machine or its line is too slow for the chain's load"))
    } else if status.phase != validator::Phase::Voting {
        Err(explain(Code::CatchingUp, "it does not vote yet"))
    } else {
        Ok(Health { phase: phase(status.phase), height: status.tip.height })
    }
}

fn phase(phase: validator::Phase) -> Phase {
    match phase {
        validator::Phase::CatchingUp => Phase::CatchingUp,
        validator::Phase::Observing => Phase::Observing,
        validator::Phase::Voting => Phase::Voting,
    }
}
